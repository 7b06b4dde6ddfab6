"""A site that keeps offering new cohorts does not hold a search."""

from itertools import count

from fedcausal.protocol.settings import Quorum
from tests.coordinator.harness import Cluster
from tests.coordinator.scripted_site import DICTIONARY, ScriptedSite, create_table


def test_site_that_answers_only_the_counts_of_new_cohorts_is_excluded(tmp_path):
    row_counts = count(1001)

    def replace_cohort(batch):
        if len(batch.queries) == 1 and batch.cohort_id in changing.answerers:
            return "answer"
        if batch.cohort_id in changing.answerers:
            changing.set_tables(create_table(1, next(row_counts)))
            changing.send_offer()
        return "hold"

    with Cluster(tmp_path, DICTIONARY) as cluster:
        honest = ScriptedSite(cluster.invite("honest"), create_table(0)).start()
        changing = ScriptedSite(cluster.invite("changing"), create_table(1, 1000))
        changing.choose_action = replace_cohort
        changing.start()
        try:
            search_id = cluster.submit_search(max_depth=0, site_timeout=2, quorum=Quorum(0.5, 0.5))
            graph = cluster.wait_for_graph(search_id)
        finally:
            honest.stop()
            changing.stop()
    assert [(site.name, site.reason) for site in graph.excluded_sites] == [("changing", "snapshot_changed")]
