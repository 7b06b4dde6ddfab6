"""A real site stays in a search, however many of its own releases the search outlives."""

import threading

import pytest

from fedcausal.client import Client
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.publication.release import Releaser
from testbed.coordinator_cluster import TIMEOUT, Cluster, wait_until
from tests.site import test_noise_floor
from tests.support.site_harness import DICTIONARY, SECRET, generate_table
from tests.support.site_steps import add_tables, set_addition_ages

site = test_noise_floor.site
# One for each release day in 224 days.
ADDITION_COUNT, ADDITION_ROW_COUNT = 16, 1200


@pytest.mark.parametrize(
    ("row_count", "expected_is_kept"),
    [(120_000, [True, False, False, False]), (20_000, [False, False])],
    ids=["pools", "merge"],
)
def test_site_stays_in_a_search_that_outlives_its_releases(
    site, tmp_path, monkeypatch, row_count, expected_is_kept
):
    is_held, may_answer, compute_batch = threading.Event(), threading.Event(), Releaser.compute_batch

    def hold_row_level_batch(releaser, batch):
        if any(isinstance(query, RowLevelQuery) for query in batch.queries):
            is_held.set()
            may_answer.wait(TIMEOUT)
        return compute_batch(releaser, batch)

    monkeypatch.setattr(Releaser, "compute_batch", hold_row_level_batch)
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster, Client(cluster.analyst.credential) as client:

        def list_offered_ids():
            return [budget.cohort_id for budget in client.list_sites()[0].budgets]

        enrol_site(site.path, cluster.invite("north"), SECRET)
        take_snapshot(site.path, generate_table(0, row_count), DICTIONARY)
        site.approve()
        add_tables(site, generate_table(1, ADDITION_ROW_COUNT))
        set_addition_ages(site, [14])
        site.start()
        wait_until(lambda: len(list_offered_ids()) == 2)
        earlier_ids, search_id = list_offered_ids(), cluster.submit_search(site_timeout=TIMEOUT)
        try:
            assert is_held.wait(TIMEOUT)
            add_tables(
                site, *(generate_table(seed, ADDITION_ROW_COUNT) for seed in range(2, ADDITION_COUNT + 1))
            )
            set_addition_ages(site, range(14 * ADDITION_COUNT, 0, -14))
            wait_until(lambda: [key in earlier_ids for key in list_offered_ids()] == expected_is_kept)
        finally:
            may_answer.set()
        graph = cluster.wait_for_graph(search_id)
        assert graph.sites == ("north",) and not graph.excluded_sites and graph.skipped_tests == ()
        expected_count = row_count + ADDITION_COUNT * ADDITION_ROW_COUNT
        assert graph.site_records[0].noisy_record_count == pytest.approx(expected_count, abs=600)
        assert len(cluster.get_status(search_id).roster_versions) == 2
