"""A real site stays in a search that outlives its additions and the days of its calendar."""

import threading
from datetime import date

import pytest

from fedcausal.client import Client
from fedcausal.protocol.family_queries import FamilyQuery
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.publication.release import Releaser
from testbed.calendar import set_date, simulate_calendar
from testbed.coordinator_cluster import TIMEOUT, Cluster, wait_until
from tests.site import test_noise_floor
from tests.support.site_harness import DICTIONARY, SECRET, generate_table
from tests.support.site_steps import add_tables

site = test_noise_floor.site
ROW_COUNT, ADDITION_ROW_COUNT = 20_000, 2000
COUNT_DATES = (date(2030, 1, 11), date(2030, 2, 1), date(2030, 4, 1))


def test_site_stays_in_a_search_that_outlives_its_releases(site, tmp_path, monkeypatch):
    is_held, may_answer, compute_batch = threading.Event(), threading.Event(), Releaser.compute_batch

    def hold_family_batch(releaser, batch):
        if any(isinstance(query, FamilyQuery) for query in batch.queries):
            is_held.set()
            may_answer.wait(TIMEOUT)
        return compute_batch(releaser, batch)

    monkeypatch.setattr(Releaser, "compute_batch", hold_family_batch)
    with (
        simulate_calendar(tmp_path / "date"),
        Cluster(tmp_path / "cluster", DICTIONARY) as cluster,
        Client(cluster.analyst.credential) as client,
    ):
        enrol_site(site.path, cluster.invite("north"), SECRET)
        take_snapshot(site.path, generate_table(0, ROW_COUNT), DICTIONARY)
        site.approve()
        site.start()
        wait_until(lambda: client.list_sites()[0].cohorts)
        search_id = cluster.submit_search(site_timeout=TIMEOUT)
        try:
            assert is_held.wait(TIMEOUT)
            for seed, day in enumerate(COUNT_DATES, 1):
                add_tables(site, generate_table(seed, ADDITION_ROW_COUNT))
                set_date(day)
                wait_until(lambda count=seed + 1: len(client.list_sites()[0].cohorts) == count)
        finally:
            may_answer.set()
        graph = cluster.wait_for_graph(search_id)
        assert graph.sites == ("north",) and not graph.excluded_sites
        expected_count = ROW_COUNT + len(COUNT_DATES) * ADDITION_ROW_COUNT
        assert client.run_search().document.site_records[0].noisy_record_count == pytest.approx(
            expected_count, abs=600
        )
        site.stop()
