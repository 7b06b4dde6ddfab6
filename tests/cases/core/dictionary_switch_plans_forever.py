"""One site's crash in the first search under a larger dictionary makes the leader derive plans without end.

Four of five stewards approve a dictionary with one more variable, which the first site's new export has. That
site is killed after it has sent its summaries, and stays down. The stored answers of all five sites suffice
for a graph under the dictionary in service. In the control, the site is killed before its summaries.
"""

from dictionary_study import (
    SITES,
    TRUE_EDGES,
    VARIABLES,
    generate_records,
    propose_dictionary,
    submit_search_with_crash,
)
from nightly_harness import IS_CONTROL, Cluster, log_event, run_scenario, wait_until

# In seconds. The grace period is 20 s, and a search of this study takes about 3 s.
SEARCH_TIMEOUT = 70


def check_scenario():
    with Cluster(VARIABLES, "2027-02-10") as cluster:
        cluster.deploy_nodes({name: generate_records(name) for name in SITES})
        cluster.assess_search(TRUE_EDGES)
        cluster.set_date("2028-02-10")
        propose_dictionary(cluster)
        if IS_CONTROL:
            cluster.stop_process(SITES[0])
        search_id = cluster.submit_search() if IS_CONTROL else submit_search_with_crash(cluster, 2)
        first_slot = cluster.call_api("GET", "/v1/cluster")["applied_slot"]

        def get_status():
            return cluster.call_api("GET", f"/v1/searches/{search_id}")

        has_ended = wait_until(lambda: get_status()["state"] not in ("queued", "running"), SEARCH_TIMEOUT)
        status, entry_count = (
            get_status(),
            cluster.call_api("GET", "/v1/cluster")["applied_slot"] - first_slot,
        )
        log_event(status["progress"], status["excluded_sites"], status["pause_reason"], status["error"])
        finding = f"the search is {status['state']} in phase {status['progress']['phase']}"
        return not has_ended or status["state"] == "failed", f"{finding}, after {entry_count} log entries"


run_scenario(check_scenario)
