"""The quorum counts a missing site by what it has stored, also if its current cohorts have no answers."""

import re

import numpy as np
import pytest

from fedcausal.coordinator.sites import dispatch
from fedcausal.coordinator.state.commands.searches import DeleteSearch
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.settings import Quorum
from testbed.coordinator_cluster import wait_until
from testbed.scripted_site import DICTIONARY, create_table
from tests.coordinator.test_roster_life_cycle import start_sites

ALL_VARIABLES = ("*",)


@pytest.fixture(autouse=True)
def retry_refusals_soon(monkeypatch):
    """A site that only repeats its offer is otherwise asked again after 30 s."""
    monkeypatch.setattr(dispatch, "REFUSAL_RETRY_INTERVAL", 1.0)


def replace_cohorts_and_fail(site, *tables):
    site.choose_action = lambda batch: "site_error"
    site.set_tables(*tables)
    site.send_offer()


@pytest.mark.parametrize("kept_count", [0, 1])
def test_site_that_fails_after_a_refresh_or_addition_counts_with_all_its_records(
    cluster, create_site, kept_count
):
    tables = [create_table(index) for index in range(3)]
    sites = [create_site(create_table(3, 20_000)), create_site(*tables)]
    start_sites(sites)
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    replace_cohorts_and_fail(
        sites[1], *tables[:kept_count], create_table(kept_count, 10_000 * (3 - kept_count))
    )
    status = cluster.wait_for_state(cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.6)), "paused")
    assert re.match(r"the available sites hold (39|40)\.\d% of the records", status.pause_reason)


def create_table_with_constant(seed):
    names = DICTIONARY.names
    columns = dict(zip(names, create_table(seed, 8000).read_block(0, names), strict=True))
    return MemoryTable(columns | {names[0]: np.zeros_like(columns[names[0]])})


@pytest.mark.parametrize("kept_count", [0, 1])
def test_constant_column_does_not_replace_a_lost_variable(cluster, create_site, kept_count):
    names = DICTIONARY.names
    sites = [create_site(create_table_with_constant(0)), create_site(create_table(1))]
    start_sites(sites)
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    replace_cohorts_and_fail(sites[1], *sites[1].tables[:kept_count], create_table(2))
    settings = {"max_depth": 0, "quorum": Quorum(0.5, 0.1, ALL_VARIABLES)}
    status = cluster.wait_for_state(cluster.submit_search(**settings), "paused")
    assert status.pause_reason.startswith(f"no available site holds {names[0]}.")
    graph = cluster.wait_for_graph(cluster.submit_search(**settings, variables=names[1:]))
    assert graph.sites == (sites[0].name,)


def test_site_that_lost_its_approval_still_counts_with_its_variables(cluster, create_site):
    sites = [create_site(create_table(0, variable_names=DICTIONARY.names[1:])), create_site()]
    start_sites(sites)
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    sites[1].send_offer("not_approved")
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.1, ALL_VARIABLES))
    reason = cluster.wait_for_state(search_id, "paused").pause_reason
    assert reason.startswith(f"no available site holds {DICTIONARY.names[0]}.")
    sites[1].send_offer()
    assert len(cluster.wait_for_graph(search_id).sites) == 2


def test_unusable_column_stays_unusable_after_a_refresh_until_an_answer_shows_otherwise(cluster, create_site):
    sites = [create_site(create_table_with_constant(seed)) for seed in range(2)]
    start_sites(sites)
    settings = {"max_depth": 0, "quorum": Quorum(0.5, 0.1, ALL_VARIABLES)}

    def lacks_variable(graph):
        return any("No evidence" in note and DICTIONARY.names[0] in note for note in graph.notes)

    assert lacks_variable(cluster.wait_for_graph(cluster.submit_search(**settings)))
    replace_cohorts_and_fail(sites[1], create_table(2))
    search_id = cluster.submit_search(**settings)
    wait_until(lambda: cluster.get_status(search_id).state in ("paused", "published"))
    assert cluster.get_status(search_id).state == "published"
    assert lacks_variable(cluster.wait_for_graph(search_id))
    sites[1].choose_action = lambda batch: "answer"
    assert not lacks_variable(cluster.wait_for_graph(cluster.submit_search(**settings)))


@pytest.mark.parametrize("has_earlier_snapshot", [False, True])
def test_constant_column_does_not_replace_that_of_an_unanswered_cohort(
    cluster, create_site, has_earlier_snapshot
):
    """No answer describes the missing site's column, since its earlier snapshot lacks it."""
    earlier_table = create_table(1, 8000, variable_names=DICTIONARY.names[1:])
    sites = [create_site(create_table_with_constant(0)), create_site(earlier_table)]
    start_sites(sites)
    if has_earlier_snapshot:
        cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    replace_cohorts_and_fail(sites[1], create_table(2))
    status = cluster.wait_for_state(
        cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.1, ALL_VARIABLES)), "paused"
    )
    assert status.pause_reason.startswith(f"no available site holds {DICTIONARY.names[0]}.")


@pytest.mark.parametrize("has_earlier_snapshot", [False, True])
def test_refresh_of_an_uncounted_cohort_makes_up_for_no_loss(cluster, create_site, has_earlier_snapshot):
    sites = [create_site(create_table(seed, 5000)) for seed in range(3)]
    start_sites(sites)
    if has_earlier_snapshot:
        cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    choose_action = sites[1].choose_action
    for seed in (1, 2):
        replace_cohorts_and_fail(sites[seed], create_table(2 + seed, 5000))
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(0.6, 0.8))
    first_reason = cluster.wait_for_state(search_id, "paused").pause_reason
    assert first_reason.startswith("1 of 3 sites")
    sites[1].set_tables(create_table(5, 30_000))
    sites[1].send_offer()
    sites[1].choose_action = choose_action
    wait_until(lambda: not cluster.get_status(search_id).pause_reason.startswith("1 of 3 sites"))
    assert re.match(r"the available sites hold 6\d\.\d%", cluster.get_status(search_id).pause_reason)
    sites[2].set_tables(create_table(6, 2000))
    sites[2].send_offer()
    sites[2].choose_action = choose_action
    assert len(cluster.wait_for_graph(search_id).sites) == 3


def test_site_that_stays_unconfirmed_after_a_restore_counts_with_its_offer(cluster, create_site):
    sites = [create_site(create_table(0, variable_names=DICTIONARY.names[1:])), create_site()]
    start_sites(sites)
    sites[1].stop()
    # As `mark_restored` leaves it.
    cluster.nodes["replica-1"].store.state.sites[sites[1].name].is_offer_unconfirmed = True
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.1, ALL_VARIABLES), site_timeout=3)
    expected_reason = f"no available site holds {DICTIONARY.names[0]}."
    wait_until(lambda: cluster.wait_for_state(search_id, "paused").pause_reason.startswith(expected_reason))


def test_missing_site_counts_as_in_its_last_roster_after_that_search_is_archived(cluster, create_site):
    sites = [create_site(create_table(3, 20_000)), create_site(*map(create_table, range(3)))]
    start_sites(sites)
    search_id = cluster.submit_search(kind="exploratory", max_depth=0)
    cluster.wait_for_graph(search_id)
    cluster.commit(DeleteSearch(search_id))
    replace_cohorts_and_fail(sites[1], create_table(0, 30_000))
    status = cluster.wait_for_state(cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.6)), "paused")
    assert re.match(r"the available sites hold (39|40)\.\d% of the records", status.pause_reason)


@pytest.mark.parametrize(
    ("reason", "required_variables"),
    [
        ("over_budget", ALL_VARIABLES),
        ("over_budget", ()),
        ("site_error", ()),
        pytest.param(
            "site_error",
            ALL_VARIABLES,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only its answer can show that a column is empty"
            ),
        ),
    ],
)
def test_column_that_is_constant_everywhere_pauses_no_search(
    cluster, create_site, reason, required_variables
):
    sites = [create_site(create_table_with_constant(seed)) for seed in range(2)]
    sites[1].choose_action = lambda batch: reason
    start_sites(sites)
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.1, required_variables))
    wait_until(lambda: cluster.get_status(search_id).state in ("paused", "published"))
    assert cluster.get_status(search_id).state == "published"


def test_unanswered_addition_does_not_make_a_constant_column_count_as_lost(cluster, create_site):
    sites = [create_site(create_table_with_constant(seed)) for seed in range(2)]
    start_sites(sites)
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    site = sites[1]
    site.choose_action = lambda batch: "site_error"
    site.set_tables(*site.tables, create_table_with_constant(2))
    site.send_offer()
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.1, ALL_VARIABLES))
    wait_until(lambda: cluster.get_status(search_id).state in ("paused", "published"))
    assert cluster.get_status(search_id).state == "published"


@pytest.mark.parametrize(("is_constant", "expected_state"), [(True, "published"), (False, "paused")])
def test_column_that_only_a_missing_site_has_counts_unless_its_answer_shows_it_constant(
    cluster, create_site, is_constant, expected_state
):
    create_holder_table = create_table_with_constant if is_constant else create_table
    holder = create_site(create_holder_table(1))
    start_sites([create_site(create_table(0, variable_names=DICTIONARY.names[1:])), holder])
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    replace_cohorts_and_fail(holder, *holder.tables, create_holder_table(2))
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.1, ALL_VARIABLES))
    wait_until(lambda: cluster.get_status(search_id).state in ("paused", "published"))
    assert cluster.get_status(search_id).state == expected_state


def test_constant_column_does_not_replace_one_that_a_remaining_site_has_lost(cluster, create_site):
    sites = [create_site(create_table_with_constant(0)), create_site(create_table(1, 8000))]
    start_sites(sites)
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    choose_action = sites[0].choose_action
    replace_cohorts_and_fail(sites[0], create_table_with_constant(2))
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(1.0, 0.1, ALL_VARIABLES))
    assert cluster.wait_for_state(search_id, "paused").pause_reason.startswith("1 of 2 sites")
    sites[1].set_tables(create_table_with_constant(3))
    sites[1].send_offer()
    sites[0].choose_action = choose_action
    sites[0].send_offer()
    wait_until(lambda: not re.match(r"\d of 2 sites", cluster.get_status(search_id).pause_reason or ""))
    reason = cluster.get_status(search_id).pause_reason or ""
    assert reason.startswith(f"no available site holds {DICTIONARY.names[0]}")


@pytest.mark.parametrize("is_new_site", [False, True])
@pytest.mark.parametrize("has_constant_column", [False, True])
def test_variable_that_is_offered_after_the_submission_makes_up_for_no_loss(
    cluster, create_site, is_new_site, has_constant_column
):
    narrow_table = create_table(0, variable_names=DICTIONARY.names[1:])
    tables = (
        create_table(1),
        narrow_table,
        create_table_with_constant(2) if has_constant_column else narrow_table,
    )
    holder, other, last = sites = list(map(create_site, tables))
    for site in (holder, last):
        site.choose_action = lambda batch: "site_error"
    start_sites(sites)
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(0.6, 0.1, ALL_VARIABLES))
    assert cluster.wait_for_state(search_id, "paused").pause_reason.startswith("1 of 3 sites")
    if is_new_site:
        create_site(create_table(3)).start()
    else:
        other.set_tables(create_table(3))
        other.send_offer()
    last.choose_action = lambda batch: "answer"
    last.send_offer()
    wait_until(lambda: not re.match(r"\d of 3 sites", cluster.get_status(search_id).pause_reason or ""))
    reason = cluster.get_status(search_id).pause_reason or ""
    assert reason.startswith(f"no available site holds {DICTIONARY.names[0]}.")
    holder.choose_action = lambda batch: "answer"
    holder.send_offer()
    assert holder.name in cluster.wait_for_graph(search_id).sites


@pytest.mark.parametrize("is_refreshed", [False, True])
def test_variable_that_only_a_replaced_cohort_measured_counts_as_lost(cluster, create_site, is_refreshed):
    first = create_table_with_constant(1)
    sites = [create_site(create_table_with_constant(0)), create_site(first, create_table(2))]
    start_sites(sites)
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    site = sites[1]
    site.choose_action = lambda batch: "site_error"
    site.set_tables(*([] if is_refreshed else [first]), create_table(2, 20_000))
    site.send_offer()
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.1, ALL_VARIABLES))
    wait_until(lambda: cluster.get_status(search_id).state in ("paused", "published"))
    reason = cluster.get_status(search_id).pause_reason
    assert reason and reason.startswith(f"no available site holds {DICTIONARY.names[0]}.")
