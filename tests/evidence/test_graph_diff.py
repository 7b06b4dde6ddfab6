from itertools import permutations

import pytest
from msgspec.structs import replace

from fedcausal.evidence.explanation.graph_diff import compare_graphs
from fedcausal.protocol.baseline import Baseline
from fedcausal.protocol.dictionary import Derivation, Dictionary, Subgroup, Variable, build_dictionary
from fedcausal.protocol.graph_document import TestKey as Key
from fedcausal.protocol.roster import ExcludedSite, NoisePlan, Roster, RosterCohort, RosterSite
from fedcausal.protocol.settings import Knowledge, SearchSettings, Thresholds
from testbed.graph_documents import build_document, build_edge


def parse_document(*edges, **fields):
    return build_document([build_edge(*edge.split()) for edge in edges], **fields)


def build_roster(*cohort_ids):
    cohorts = tuple(RosterCohort(cohort_id, ("a",), NoisePlan(), 100) for cohort_id in cohort_ids)
    return Roster(build_dictionary([Variable("a", "continuous")]), (RosterSite("s1", cohorts),))


def test_each_kind_of_change():
    old = parse_document("a --> b", "b o-o c", "c --> d", "a o-> e", "d --> e")
    new = parse_document(
        "b <-- a", "c o-> b", "a <-> d", "a o-> e unresolved", "a --> f", never_observed=["de"]
    )
    diff = compare_graphs(old, new)
    assert [(c.x + c.y, c.kind, c.before, c.after) for c in diff.changes] == [
        ("ad", "added", "separated", "<->"),
        ("ae", "status_changed", "o->", "o-> unresolved"),
        ("bc", "reoriented", "o-o", "<-o"),
        ("cd", "removed", "-->", "separated"),
        ("de", "status_changed", "-->", "never_observed"),
    ]
    assert (diff.unchanged_edge_count, diff.uncompared_edge_count, diff.input_changes) == (1, 1, ())


def test_moves_between_separated_and_never_observed_are_listed_apart():
    old = parse_document("a --> b", "c --> d", never_observed=["ac"])
    new = parse_document("a --> b", never_observed=["ad", "cd"])

    diff = compare_graphs(old, new)

    assert [c.x + c.y for c in diff.changes] == ["cd"]
    assert [(c.x + c.y, c.after) for c in diff.power_changes] == [
        ("ac", "separated"),
        ("ad", "never_observed"),
    ]


def test_pairs_outside_a_subset_are_not_changes():
    whole = parse_document("a --> b", "b --> c", never_observed=["ad"])
    for graphs in permutations([whole, parse_document("a --> b")]):
        diff = compare_graphs(*graphs)
        assert (diff.changes, diff.unchanged_edge_count, diff.uncompared_edge_count) == ((), 1, 1)


def test_change_has_support_grade_and_leaning_from_x_to_y():
    edge = build_edge("b", "o-o", "a", "unresolved", support=0.4, grade="possible", target_leaning="arrow")
    [change] = compare_graphs(parse_document("a --> b"), build_document([edge])).changes
    assert (change.before_support, change.before_leaning) == (None, None)
    assert (change.after_support, change.after_grade, change.after_leaning) == (0.4, "possible", "<-o")


def test_settings_that_cannot_change_the_result_are_ignored():
    old = parse_document("a --> b")
    new = replace(old, settings=SearchSettings(thresholds=Thresholds(alpha=0.5), site_timeout=1.0))
    [change] = compare_graphs(old, new).input_changes
    assert change.kind == "settings" and "alpha" in change.description and "0.5" in change.description


def test_roster_change_names_the_reason():
    old = parse_document("a --> b", sites=("s1", "s2"))
    new = replace(
        old, roster_version="r2", sites=("s1", "s3"), excluded_sites=(ExcludedSite("s2", "timeout"),)
    )
    changes = [(change.kind, change.description) for change in compare_graphs(old, new).input_changes]
    assert changes == [("roster", "Site s2 left (timeout)."), ("roster", "Site s3 joined.")]


def test_data_change_with_and_without_rosters():
    old = parse_document("a --> b")
    new = replace(old, roster_version="r2")
    [added] = compare_graphs(old, new, build_roster("1"), build_roster("1", "2")).input_changes
    [replaced] = compare_graphs(old, new, build_roster("1"), build_roster("2")).input_changes
    [inferred] = compare_graphs(old, new).input_changes
    assert {added.kind, replaced.kind, inferred.kind} == {"data"}
    assert "added patients" in added.description and "new snapshot" in replaced.description


@pytest.mark.parametrize(
    ("variable_names", "noise_plan", "expected_text"),
    [
        (("b",), NoisePlan(), "no longer releases a; now releases b."),
        (("a",), NoisePlan(min_record_count=20), "changed min_record_count from 10 to 20."),
        (("a",), NoisePlan(0.125 - 1e-16, 10, 0.275 + 1e-16), "changed floor_share from 0.9 to 0.275. That"),
    ],
)
def test_change_of_an_approval_is_not_called_a_new_snapshot(variable_names, noise_plan, expected_text):
    graph, old = parse_document("a --> b"), build_roster("1")
    site = replace(old.sites[0], cohorts=(RosterCohort("2", variable_names, noise_plan, 101),))
    [change] = compare_graphs(graph, graph, old, replace(old, sites=(site,))).input_changes
    assert expected_text in change.description and "snapshot" not in change.description
    assert "search_rho" not in change.description


def test_snapshot_with_a_new_variable_and_other_records_names_both():
    graph, old = parse_document("a --> b"), build_roster("1")
    site = replace(old.sites[0], cohorts=(RosterCohort("2", ("a", "b"), NoisePlan(), 60_000),))
    [change] = compare_graphs(graph, graph, old, replace(old, sites=(site,))).input_changes
    assert "has a new snapshot or more additions, and now releases b" in change.description


@pytest.mark.parametrize(
    "declaration", [{"derivations": (Derivation("a", ("b",)),)}, {"subgroups": (Subgroup("a", "b", ("1",)),)}]
)
def test_changed_declaration_is_named(declaration):
    old, roster = parse_document("a --> b"), build_roster("1")
    variables = (*roster.dictionary.variables, Variable("b", "binary", ("0", "1")))
    roster, declared = (
        replace(roster, dictionary=Dictionary(variables, **item)) for item in ({}, declaration)
    )
    [change] = compare_graphs(old, replace(old, roster_version="r2"), roster, declared).input_changes
    assert (change.kind, change.description) == ("roster", "The dictionary changed for a.")


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"skipped_tests": ()}, "1 before, 0 now"),
        ({"baseline": Baseline("r0", 1, None, (), (), (), (), ())}, "a graph of roster r0 now"),
        ({"settings": SearchSettings(kind="exploratory")}, "kind changed from official to exploratory"),
    ],
)
def test_input_besides_roster_and_thresholds_is_named(fields, expected):
    old = parse_document("a --> b", skipped_tests=(Key("a", "b", method="row_level"),))
    [change] = compare_graphs(old, replace(old, **fields)).input_changes
    assert expected in change.description


def test_order_of_the_variables_is_no_change():
    document = parse_document("a --> b")
    graphs = [replace(document, settings=SearchSettings(variables=names)) for names in permutations("ab")]
    assert compare_graphs(*graphs).input_changes == ()


def test_site_without_cohorts_is_a_change_of_data():
    old = parse_document("a --> b")
    [change] = compare_graphs(old, old, build_roster("1"), build_roster()).input_changes
    assert change.kind == "data"


def test_changed_variables_and_knowledge_are_named():
    old_knowledge = Knowledge(tiers=(("a",), ("b",)), required=(("a", "b"),))
    old = parse_document("a --> b", "b --> c", settings=SearchSettings(knowledge=old_knowledge))
    new_knowledge = Knowledge(tiers=(("a",),), forbidden=(("b", "a"),))
    new = parse_document("a --> b", settings=SearchSettings(variables=("a", "b"), knowledge=new_knowledge))
    assert {change.description for change in compare_graphs(old, new).input_changes} == {
        "The setting variables changed. Removed: c.",
        "The setting knowledge changed. Added: b may not cause a. Removed: a causes b and b in tier 2.",
    }
