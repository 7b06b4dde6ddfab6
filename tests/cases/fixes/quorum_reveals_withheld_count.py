"""The quorum check gives a population's count at a site that withholds its evidence (docs/evidence.md).

North withholds its evidence, and east has not approved the population. An analyst bisects
`quorum.record_fraction` over free searches, each of which pauses or publishes.
With --control, east approves the population, so no search pauses.
"""

import math

from harness import (
    IS_CONTROL,
    Cluster,
    generate_records,
    log_event,
    run_scenario,
    wait_until,
)

STEP_COUNT = 26
# The constants of `find_quorum_failure`, for 3 sites.
ALLOWANCE = 40 * math.sqrt(3)


def generate_site(index):
    return generate_records(index, 40_000, diabetes_intercept=-0.1 if index == 0 else -1.0)


def run_search(cluster, search_id, record_fraction):
    """Return whether the search is published. A paused one is cancelled."""
    quorum = {"site_fraction": 0.5, "record_fraction": record_fraction}
    settings = {"population": "diabetic", "kind": "exploratory", "quorum": quorum, "max_depth": 0}
    status, _ = cluster.call_api("PUT", f"/v1/searches/{search_id}", settings)
    if status != 200:
        return None

    def get_final_state():
        state = cluster.get_json(f"/v1/searches/{search_id}")["state"]
        return state if state in ("published", "paused", "failed") else None

    state = wait_until(get_final_state, 90, 0.05)
    if state == "paused":
        cluster.call_api("POST", f"/v1/searches/{search_id}/cancel")
    return state == "published"


def read_counts(cluster):
    records = cluster.get_json("/v1/graphs/first")["graph"]["site_records"]
    return {item["name"]: item["noisy_record_count"] for item in records}


def check_concealment():
    true_count = int(generate_site(0)["diabetes"].sum())
    with Cluster(site_count=3, generate=generate_site) as cluster:
        cluster.deploy_nodes()
        cluster.run_command("population", "define", "diabetic", "--where", "diabetes = 1")
        cluster.run_command("site", "approve", "north", "--yes", "--no-evidence")
        for name in cluster.sites if IS_CONTROL else ("north", "south"):
            cluster.run_command("site", "approve", name, "--yes", "--population", "diabetic")
        cluster.wait_for_sites()
        assert run_search(cluster, "first", 0.5), cluster.get_json("/v1/searches/first")
        counts = read_counts(cluster)
        log_event("the graph's counts:", counts)
        assert counts["north"] == 0, "the graph does not conceal north's count"

        lower, upper = 0.5, 1.0
        for step in range(STEP_COUNT):
            fraction = (lower + upper) / 2
            is_published = run_search(cluster, f"step-{step}", fraction)
            if is_published is None:
                return False, f"a search with record_fraction {fraction} is refused"
            lower, upper = (fraction, upper) if is_published else (lower, fraction)
        # East is assumed to have the mean count, so the threshold is (kept + allowance) / (kept + kept // 2).
        candidates = [
            kept - counts["south"]
            for kept in range(counts["south"], counts["south"] + 40_000)
            if lower <= (kept + ALLOWANCE) / (kept + kept // 2) <= upper
        ]
        log_event(f"the threshold is in [{lower:.9f}, {upper:.9f}]; north's count is one of {candidates}")
        cluster.run_command("site", "approve", "north", "--yes", "--evidence")
        concealed_count = wait_until(lambda: read_counts(cluster)["north"], 30)
        if concealed_count not in candidates or len(candidates) > 5:
            return False, f"the pauses do not give north's count of {concealed_count}"
        return (
            True,
            f"{STEP_COUNT} free searches give north's count as {candidates} (concealed: "
            f"{concealed_count}, true: {true_count})",
        )


run_scenario(check_concealment)
