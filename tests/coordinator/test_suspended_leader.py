import time

from fedcausal.protocol.settings import Quorum
from testbed.coordinator_cluster import wait_until

SITE_TIMEOUT = 10.0


def test_suspension_of_the_leader_is_no_silence_of_a_site(cluster, sites):
    async def suspend_event_loop():
        time.sleep(SITE_TIMEOUT + 1)

    sites[0].choose_action = lambda batch: "hold"
    for site in sites:
        site.start()
    # Afterwards the other sites owe no summaries.
    cluster.wait_for_graph(cluster.submit_search(max_depth=0, site_timeout=3, quorum=Quorum(0.8, 0.7)))
    search_id = cluster.submit_search(max_depth=0, site_timeout=SITE_TIMEOUT, quorum=Quorum(0.8, 0.7))
    wait_until(lambda: cluster.get_status(search_id).progress.pending_sites == (sites[0].name,))
    # No poll may wait in the leader's socket, where it would precede the next check.
    sites[0].stop()
    cluster.run_coroutine(suspend_event_loop())
    time.sleep(1)
    sites[0].choose_action = lambda batch: "answer"
    sites[0].start()
    assert len(cluster.wait_for_graph(search_id).sites) == len(sites)
