"""Open limits of the privacy and integrity guarantees. Each has a file in journal/."""

import numpy as np
import pytest

from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.roster import NoisePlan
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from testbed.moment_studies import Study
from tests.site.test_cohort_identity import add_tables, create_patient, restart_site
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import (
    DICTIONARY,
    ROW_LEVEL_QUERIES,
    SCREENING_QUERIES,
    SECRET,
    generate_columns,
)


class PrivacyLimitError(Exception):
    """Not an AssertionError, so that a timeout or a failed precondition is no expected failure."""


def mark_open_limit(reason, raises=PrivacyLimitError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@mark_open_limit("a table's levels are gated, but not its cells")
def test_cell_of_three_records_is_not_released():
    rows = np.arange(20_000)
    columns = {"diabetes": (rows < 10_000).view(np.uint8), "event": (rows >= 9_997).view(np.uint8)}
    keys, query = SiteKeys(SECRET), RowLevelQuery("diabetes", "event")
    cohort = keys.describe_cohort("digest", DICTIONARY, DICTIONARY.names, NoisePlan())
    table = MemoryTable(generate_columns() | columns)
    bodies = CohortAnswerer(table, DICTIONARY, cohort, create_keyed_factory(keys)).compute_bodies([query], {})
    if noisy_count := decode_arrays(bodies[query])["counts"][1, 1]:
        raise PrivacyLimitError(f"the cell of 3 records was released as {noisy_count}")


@mark_open_limit("an addition is offered and charged as soon as it is frozen")
def test_offer_does_not_show_that_one_patient_was_added(network, coordinator):
    site = network.create_site()
    earlier_count = len(restart_site(site, coordinator).frozen_cohorts)
    site.stop()
    add_tables(site, create_patient(50))
    if (cohort_count := len(restart_site(site, coordinator).frozen_cohorts)) != earlier_count:
        raise PrivacyLimitError(f"the offer lists {cohort_count} frozen cohorts, not {earlier_count}")


def request_until_refused(coordinator, queries, kind="official", expected_reason="quota_exhausted"):
    """Return the first query that is refused."""
    for query in queries:
        if reason := get_refusal_reason(coordinator.request_answers([query], kind=kind)):
            assert reason == expected_reason
            return query
    raise AssertionError("no query was refused")


def test_hidden_entries_do_not_let_a_wiped_site_exceed_its_budget(network, coordinator):
    site = network.create_site(lifetime_rho=0.08).start()
    coordinator.request_answers(SCREENING_QUERIES)
    visible_count = len(coordinator.entries)
    request_until_refused(coordinator, ROW_LEVEL_QUERIES)
    site.stop()
    charges, coordinator.offer = coordinator.charges, None
    del coordinator.entries[visible_count:]
    network.create_site(lifetime_rho=0.08).start()
    request_until_refused(coordinator, reversed(ROW_LEVEL_QUERIES), expected_reason="spending_unconfirmed")
    total_rho = sum({charge.query_id: charge.rho for charge in charges + coordinator.charges}.values())
    if total_rho > 0.08:
        raise PrivacyLimitError(f"rho {total_rho} was released under a lifetime_rho of 0.08")


@mark_open_limit(
    "without a checkpoint, a secret of which the coordinator shows nothing looks like an unused one"
)
def test_coordinator_that_hides_everything_gets_no_charge_from_a_wiped_site(network, coordinator):
    site = network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES)
    site.stop()
    coordinator.entries, coordinator.history, coordinator.offer = [], None, None
    network.create_site().start()
    if not get_refusal_reason(coordinator.request_answers(ROW_LEVEL_QUERIES[:1])):
        raise PrivacyLimitError("the site charges as if it had spent nothing")


@mark_open_limit("a site takes the kind of a batch from the coordinator")
def test_exploratory_query_cannot_be_relabelled_as_official(network, coordinator):
    network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES)
    query = request_until_refused(coordinator, ROW_LEVEL_QUERIES, "exploratory")
    if not get_refusal_reason(coordinator.request_answers([query], kind="official")):
        raise PrivacyLimitError(f"{query} was refused as exploratory, and answered as official")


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


@mark_open_limit("an unchanged refresh is the same input as a recovery, which must keep its paid cohort")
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
