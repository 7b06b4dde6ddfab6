"""The graph of a study whose plan has outlasted its sites, its variables or its order."""

import dataclasses
from datetime import date

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.discovery.pipeline import run_analysis
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Tier
from fedcausal.protocol.settings import Knowledge, SearchSettings
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, build_study, find_errors
from testbed.plan_history import PlanHistory
from tests.accuracy.test_censoring import STROKE, draw_end, draw_event_days, record_event
from tests.support.open_bugs import check_promise, mark_open_bug

OWN_CAUSES = {"haemoglobin": "iron", "density": "calcium", "urate": "purine"}
EFFECTS = tuple(OWN_CAUSES)


def generate_columns(rng, row_count, site_index):
    """A test that omits the product of `age` and `female` joins any two of its effects."""
    age, female = rng.normal(size=row_count), rng.random(row_count) < 0.5
    columns = {"age": age, "female": female}
    for effect, cause in OWN_CAUSES.items():
        columns[cause] = rng.normal(size=row_count)
        columns[effect] = add_noise(rng, 0.4 * age + 0.3 * female + 0.6 * age * female + 0.5 * columns[cause])
    return columns


CASE = Case(generate_columns, " ".join(f"age>{y} female>{y} {x}>{y}" for y, x in OWN_CAUSES.items()))


def create_study(site_count=5, seed=1):
    return build_study(CASE, (60_000,) * site_count, seed)


def drop_columns(table, names):
    return MemoryTable({name: column for name, column in table.columns.items() if name not in names})


def list_family_site_counts(graph):
    tests = [edge.weakest_test for edge in graph.edges if edge.weakest_test]
    return [test.site_count for test in tests if test.key.method == "family"]


def list_adjacent_pairs(graph):
    return {frozenset((edge.source, edge.target)) for edge in graph.edges if edge.status == "adjacent"}


def test_hidden_members_leave_the_family_tests():
    graph = PlanHistory(*create_study()).search_graph(variables=("age", "female", *EFFECTS))

    assert find_errors(CASE, graph) == {}


@pytest.mark.parametrize("effects", [EFFECTS, EFFECTS[::-1], (EFFECTS[1], EFFECTS[2], EFFECTS[0])])
def test_tiers_that_the_plan_lacks_leave_the_family_tests(effects):
    tiers = (("age", "female", *OWN_CAUSES.values()), *((name,) for name in effects))

    graph = PlanHistory(*create_study()).search_graph(knowledge=Knowledge(tiers=tiers))

    assert find_errors(CASE, graph) == {}


@pytest.mark.parametrize("is_founder", [False, True])
def test_departure_of_the_only_holder_of_some_causes_leaves_the_other_sites_families(is_founder):
    dictionary, tables = create_study()
    *names, holder = tables
    founders = {name: drop_columns(tables[name], OWN_CAUSES.values()) for name in names}
    history = PlanHistory(dictionary, founders | ({holder: tables[holder]} if is_founder else {}))
    first = history.collect_roster()
    if not is_founder:
        history.refresh_export(holder, tables[holder])
        assert find_errors(CASE, history.search_graph()).keys() <= {"unresolved"}
    history.withdrawn_names.add(holder)

    graph = history.search_graph()

    remaining_case = dataclasses.replace(CASE, unreleased_variables=tuple(OWN_CAUSES.values()))
    assert find_errors(remaining_case, graph) == {} and history.roster.plan == first.plan


def test_removed_variable_leaves_the_answers_of_the_sites_without_it():
    dictionary, tables = create_study()
    *names, holder = tables
    tables |= {name: drop_columns(tables[name], ["iron"]) for name in names}
    history = PlanHistory(dictionary, tables)
    history.collect_roster()
    history.dictionary = dictionary.select_variables([name for name in dictionary.names if name != "iron"])

    without_holder = history.search_graph()
    history.refresh_export(holder, drop_columns(tables[holder], ["iron"]))
    graph = history.search_graph()

    assert find_errors(CASE, without_holder) == find_errors(CASE, graph) == {}
    assert (max(list_family_site_counts(without_holder)), max(list_family_site_counts(graph))) == (4, 5)


def test_site_that_keeps_its_export_keeps_the_families_of_its_own_variables():
    dictionary, tables = create_study()
    holder, *names = tables
    history = PlanHistory(dictionary, tables | {name: drop_columns(tables[name], EFFECTS) for name in names})
    first = history.collect_roster()
    history.today = date(2028, 1, 20)
    for name in names:
        history.refresh_export(name, drop_columns(create_study(seed=2)[1][name], EFFECTS))

    graph = history.search_graph()

    assert find_errors(CASE, graph).keys() <= {"unresolved"} and history.roster.earlier_plans == (first.plan,)
    assert len(list_adjacent_pairs(graph)) == len(CASE.list_edges())
    assert any(f"{holder!r} have answered an earlier query plan" in note for note in graph.notes)
    assert graph.outside_contributors == tuple(names)


def test_dependence_at_the_only_site_of_an_extension_decides_no_pair():
    def generate_drift(rng, row_count, site_index):
        drift = 0.6 * rng.normal(size=row_count) * (site_index == 6)
        columns = {name: add_noise(rng, drift) for name in ("albumin", "ferritin", "sodium")}
        # Without an edge, the first plan would have no query, and all sites would answer the extension.
        for index in range(8):
            columns[f"cause{index}"] = rng.normal(size=row_count)
            columns[f"effect{index}"] = add_noise(rng, 0.4 * columns[f"cause{index}"])
        return columns | ({"frailty": rng.normal(size=row_count)} if site_index == 6 else {})

    case = Case(generate_drift, " ".join(f"cause{index}>effect{index}" for index in range(8)))
    dictionary, tables = build_study(case, (*[100_000] * 6, 140_000), 1)
    history = PlanHistory(dictionary, tables)
    history.collect_roster(failed_names=["site06"])

    graph = history.search_graph()

    assert history.roster.plan.base and find_errors(case, graph).keys() <= {"unresolved"}
    edges = [edge for edge in graph.edges if edge.source in ("albumin", "ferritin")]
    assert {(edge.adjusted_test or edge.weakest_test.key).method for edge in edges} <= {"moment"}


def test_corrected_export_is_not_spent_on_the_plan_of_the_retracted_one():
    dictionary, tables = build_study(CASE, (300_000, *[30_000] * 4), 1)
    columns = tables["site00"].columns
    swapped = MemoryTable(dict(columns) | {"age": columns["urate"], "urate": columns["age"]})
    history = PlanHistory(dictionary, tables | {"site00": swapped})
    wrong = history.collect_roster()
    history.retract_export("site00")
    history.refresh_export("site00", tables["site00"])

    graph = history.search_graph()

    assert history.roster.plan != wrong.plan and find_errors(CASE, graph).keys() <= {"unresolved"}
    assert len(list_adjacent_pairs(graph)) == len(CASE.list_edges())
    assert any("'site00' that have since been replaced or retracted" in note for note in graph.notes)


def search_without_answers(history, answered_count):
    """Only the first `answered_count` sites keep their answers to the plan."""
    roster = history.collect_roster()
    sites = [
        replace(site, cohorts=(replace(site.cohorts[0], query_ids=()),)) if index >= answered_count else site
        for index, site in enumerate(roster.sites)
    ]
    return run_analysis(replace(roster, sites=tuple(sites)), (), SearchSettings(), history, DecidedTests())


def test_moments_alone_confirm_no_effect_of_an_event_with_follow_up():
    def generate_event(rng, row_count, site_index):
        event = record_event(
            "stroke", draw_event_days(rng, np.full(row_count, 0.5)), draw_end(rng, row_count)
        )
        return event | {"cost": add_noise(rng, 1.0 * event["stroke"])}

    dictionary, tables = build_study(Case(generate_event, "", follow_ups=(STROKE,)), (60_000,) * 4, 1)
    history = PlanHistory(replace(dictionary, tiers=(Tier("cost", 1), Tier("stroke", 0))), tables)

    [answered], [unanswered] = history.search_graph().edges, search_without_answers(history, 0).edges

    assert answered.status == "adjacent" and "no answered query plan" in unanswered.status_reason


@pytest.mark.parametrize("answered_count", [0, 1])
def test_lost_answers_make_no_claim_stronger(answered_count):
    history = PlanHistory(*create_study())

    complete, graph = history.search_graph(), search_without_answers(history, answered_count)

    assert list_adjacent_pairs(graph) <= list_adjacent_pairs(complete)
    reasons = [edge.status_reason for edge in graph.edges if {edge.source, edge.target} <= set(EFFECTS)]
    assert len(reasons) == 3 and all("query plan" in reason for reason in reasons)
    assert any("'site04' have no usable answer" in note for note in graph.notes)


@pytest.mark.parametrize(
    ("row_count", "swapped_name"), [(600_000, "urate"), (200_000, "urate"), (600_000, "age")]
)
def test_departure_of_a_large_site_with_a_wrong_export_leaves_no_false_edge(row_count, swapped_name):
    """A swap of `age` with itself is the control, which must lose no edge."""
    dictionary, tables = build_study(CASE, (row_count, *[30_000] * 5), 1)
    name, table = next(iter(tables.items()))
    tables[name] = MemoryTable(
        {**table.columns, "age": table.columns[swapped_name], swapped_name: table.columns["age"]}
    )
    history = PlanHistory(dictionary, tables)
    history.collect_roster()
    history.withdrawn_names.add(name)

    errors = find_errors(CASE, history.search_graph())

    assert errors.keys() <= {"unresolved"}
    assert swapped_name != "age" or all(item.endswith("(no edge)") for item in errors.get("unresolved", ()))


@mark_open_bug("a plan is shared only if its sources have a quarter of the records")
def test_two_sites_share_a_plan_if_the_small_one_refreshes_first():
    row_counts = 15_000, 100_000
    history = PlanHistory(*build_study(CASE, row_counts, 1))
    history.collect_roster()
    for day, (name, table) in enumerate(build_study(CASE, row_counts, 2)[1].items(), 20):
        history.today = date(2028, 1, day)
        history.refresh_export(name, table)
        roster = history.collect_roster()

    query_ids = {cohort.query_ids for site in roster.sites for cohort in site.cohorts}
    assert len(roster.sites) == 2
    check_promise(len(query_ids) == 1, "the two sites answer different plans")
