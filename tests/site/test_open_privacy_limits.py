"""Open limits of the privacy and integrity guarantees. Each has a file in journal/."""

import numpy as np
import pytest

from fedcausal.ingest.table import MemoryTable
from fedcausal.site.lifecycle.snapshots import take_snapshot
from testbed.moment_studies import Study
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import (
    DICTIONARY,
    FIT_QUERIES,
    PLAN_QUERIES,
    SCREENING_QUERIES,
    build_event_query,
    generate_columns,
)
from tests.support.site_steps import restart_site


class PrivacyLimitError(Exception):
    """Not an AssertionError, so that a timeout or a failed precondition is no expected failure."""


def mark_open_limit(reason, raises=PrivacyLimitError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def test_hidden_entries_do_not_let_a_wiped_site_exceed_its_budget(network, coordinator):
    site = network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES)
    visible_count = len(coordinator.entries)
    coordinator.request_answers([*PLAN_QUERIES, build_event_query("fit", 0, coordinator.offer.fit_remaining)])
    site.stop()
    coordinator.offer = None
    del coordinator.entries[visible_count:]
    network.create_site().start()
    for query in (build_event_query("families", 1), FIT_QUERIES[0]):
        assert get_refusal_reason(coordinator.request_answers([query])) == "spending_unconfirmed"
    assert len(coordinator.entries) == visible_count


@mark_open_limit(
    "without a checkpoint, a secret of which the coordinator shows nothing looks like an unused one"
)
def test_coordinator_that_hides_everything_gets_no_charge_from_a_wiped_site(network, coordinator):
    site = network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES)
    site.stop()
    coordinator.entries, coordinator.history, coordinator.offer = [], None, None
    network.create_site().start()
    if not get_refusal_reason(coordinator.request_answers(FIT_QUERIES[:1])):
        raise PrivacyLimitError("the site charges as if it had spent nothing")


@mark_open_limit("answers computed from fabricated records cannot be told from true ones")
def test_one_site_with_fabricated_records_does_not_remove_an_edge():
    generator = np.random.default_rng(0)

    def sample_site(slope, row_count):
        x, noise, z = generator.normal(size=(3, row_count))
        return {"x": x, "y": slope * x + noise, "z": z}

    def list_adjacent_pairs(sites):
        edges = Study(sites).search_graph().edges
        return [(edge.source, edge.target) for edge in edges if edge.status == "adjacent"]

    honest_sites = [sample_site(0.06, 20_000) for _ in range(3)]
    assert list_adjacent_pairs(honest_sites) == [("x", "y")]
    if not list_adjacent_pairs([*honest_sites, sample_site(0.0, 600_000)]):
        raise PrivacyLimitError("the edge x-y of three honest sites is no longer adjacent")


@mark_open_limit("an unchanged export must keep its cohort, because fresh noise on it would average out")
def test_offer_does_not_show_whether_a_refresh_changed_a_record(network, coordinator):
    def is_id_kept(age_change):
        columns, earlier = generate_columns(), restart_site(site, coordinator).cohorts
        columns["age"][0] += age_change
        site.stop()
        take_snapshot(site.path, MemoryTable(columns), DICTIONARY)
        return restart_site(site, coordinator).cohorts == earlier

    site = network.create_site()
    if is_id_kept(0) != is_id_kept(1):
        raise PrivacyLimitError("the cohort's id shows whether one patient's age has changed")
