"""The coordinator's steps from offers to a roster, with failed, late and withdrawn sites."""

from datetime import date

import msgspec
import pytest

from experiments.epochs import commands
from experiments.epochs.collection import Pause
from experiments.epochs.plans import Plan
from experiments.epochs.simulation.nodes import DICTIONARY, EXTENDED_DICTIONARY, SimulatedCoordinator
from tests.experiments.epochs.sites import list_cohort_ids, retract_export, start_site


def create_coordinator():
    coordinator = SimulatedCoordinator({name: start_site(name=name) for name in "abcde"})
    coordinator.offers = {name: site.send_offer() for name, site in coordinator.sites.items()}
    return coordinator


@pytest.fixture
def coordinator():
    (coordinator := create_coordinator()).collect_roster()
    return coordinator


def list_charges(coordinator, names):
    return [charge for name in names for charge in coordinator.sites[name].charges]


def refresh_sites(coordinator, names, today):
    coordinator.set_date(today)
    for name in names:
        coordinator.sites[name].refresh_export(today.toordinal())


def approve_new_variable(coordinator, names):
    for name in names:
        coordinator.sites[name].dictionary = EXTENDED_DICTIONARY
        coordinator.sites[name].approve_study()


@pytest.mark.parametrize("step_count", range(5))
def test_failure_at_any_step_charges_no_other_site(coordinator, step_count):
    interrupted = create_coordinator()
    for _ in range(step_count):
        interrupted.perform_step()
    step = interrupted.collect_roster({"e"})
    assert step.exclusion_reasons == {"e": "timeout"}
    assert step.roster.list_outside_contributors() == (["e"] if step_count >= 2 else [])
    roster = interrupted.collect_roster().roster
    assert roster.plan == step.roster.plan and len(roster.cohorts) == 5
    assert len({cohort.query_ids for cohort in roster.cohorts}) == 1
    actual, expected = (
        [item.price for item in list_charges(run, "abcde")] for run in (interrupted, coordinator)
    )
    assert actual == expected


def test_new_leader_continues_from_the_committed_plan(coordinator):
    restarted = create_coordinator()
    for _ in range(5):
        restarted.perform_step()
        restarted.plan = msgspec.msgpack.decode(msgspec.msgpack.encode(restarted.plan), type=Plan | None)
    assert restarted.perform_step().roster.version == coordinator.collect_roster().roster.version


def test_collection_pauses_without_a_quorum_and_resumes_to_the_same_roster(coordinator):
    paused = create_coordinator()
    for _ in range(5):
        assert isinstance(paused.collect_roster({"d", "e"}), Pause)
        paused.perform_step()
    assert paused.collect_roster() == coordinator.collect_roster()


def test_repeat_needs_no_site(coordinator):
    assert coordinator.perform_step(set("abcde")) == coordinator.collect_roster()


def test_roster_version_covers_the_sources_of_the_plan(coordinator):
    (other := create_coordinator()).collect_roster({"e"})
    roster = coordinator.collect_roster().roster
    assert msgspec.structs.replace(roster, plan=other.plan).version != roster.version


@pytest.mark.parametrize("reason", ["withdrawn", "no_export"])
def test_departed_site_leaves_the_roster_and_the_plan_stays(coordinator, reason):
    plan, charges, site = coordinator.plan, list_charges(coordinator, "abcde"), coordinator.sites["e"]
    site.apply_command(commands.Withdraw()) if reason == "withdrawn" else retract_export(site)
    step = coordinator.perform_step()
    assert step.exclusion_reasons == {"e": reason} and step.roster.list_outside_contributors() == ["e"]
    assert (step.roster.plan, list_charges(coordinator, "abcde")) == (plan, charges)


def test_late_joiner_answers_the_committed_plan(coordinator):
    plan, charges = coordinator.plan, list_charges(coordinator, "abcde")
    coordinator.sites["f"] = start_site(name="f")
    roster = coordinator.collect_roster().roster
    assert len(roster.cohorts) == 6 and len({cohort.query_ids for cohort in roster.cohorts}) == 1
    assert (roster.plan, list_charges(coordinator, "abcde")) == (plan, charges)


def test_earlier_exports_serve_until_every_due_site_has_refreshed(coordinator):
    first = coordinator.collect_roster().roster
    refresh_sites(coordinator, "abcd", date(2027, 4, 2))
    assert coordinator.collect_roster().roster == first
    refresh_sites(coordinator, "e", date(2027, 4, 3))
    second = coordinator.collect_roster().roster
    assert second.plan.epoch == first.plan.epoch + 1 and second.plan.base is None
    assert {item.cohort_id for item in first.cohorts}.isdisjoint(item.cohort_id for item in second.cohorts)


def test_late_steward_keeps_earlier_answers_and_then_answers_the_new_plan(coordinator):
    first, charges = coordinator.collect_roster().roster, list_charges(coordinator, "e")
    refresh_sites(coordinator, "abcd", date(2027, 4, 14))
    assert coordinator.collect_roster().roster == first
    coordinator.set_date(date(2027, 4, 15))
    second = coordinator.collect_roster().roster
    assert second.plan != first.plan and second.cohorts[-1] == first.cohorts[-1]
    assert list_charges(coordinator, "e") == charges
    refresh_sites(coordinator, "e", date(2027, 5, 1))
    third = coordinator.collect_roster().roster
    assert third.plan == second.plan and len({cohort.query_ids for cohort in third.cohorts}) == 1


def test_refreshes_of_a_minority_answer_the_committed_plan(coordinator):
    plan = coordinator.plan
    refresh_sites(coordinator, "ab", date(2027, 4, 15))
    roster = coordinator.collect_roster().roster
    assert roster.plan == plan and [roster.cohorts[0].cohort_id] == list_cohort_ids(coordinator.sites["a"])


def test_lost_answer_is_requested_with_the_query_that_was_charged(coordinator):
    cohort, charges = coordinator.collect_roster().roster.cohorts[-1], list_charges(coordinator, "e")
    coordinator.stored_rounds.remove((cohort.cohort_id, "families"))
    refresh_sites(coordinator, "abcd", date(2027, 4, 15))
    assert coordinator.collect_roster().roster.cohorts[-1] == cohort
    assert list_charges(coordinator, "e") == charges


def test_site_below_the_count_gate_pays_only_for_counts(coordinator):
    coordinator.sites["f"] = start_site(9, name="f")
    assert coordinator.collect_roster().exclusion_reasons == {"f": "too_few_records"}
    assert {charge.purpose for charge in list_charges(coordinator, "f")} == {"size", "schedule", "count"}


def test_old_dictionary_serves_until_an_available_quorum_has_approved_the_new_one(coordinator):
    first, charges = coordinator.collect_roster().roster, list_charges(coordinator, "bcde")
    coordinator.dictionaries = (EXTENDED_DICTIONARY, DICTIONARY)
    approve_new_variable(coordinator, "abc")
    coordinator.sites["a"].column_names = EXTENDED_DICTIONARY.names
    refresh_sites(coordinator, "a", date(2027, 2, 1))
    assert coordinator.sites["a"].replace_export()
    assert coordinator.collect_roster().roster == first
    approve_new_variable(coordinator, "d")
    assert coordinator.collect_roster({"a"}).roster == first
    step = coordinator.collect_roster()
    assert step.roster.dictionary == EXTENDED_DICTIONARY and step.exclusion_reasons == {"e": "not_approved"}
    assert (step.roster.plan.base, step.roster.plan.variables) == (first.plan, EXTENDED_DICTIONARY.variables)
    assert list_charges(coordinator, "bcde") == charges
