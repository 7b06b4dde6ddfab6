"""The family skeleton, with privacy noise, on small generators with known graphs."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.discovery.checks import pair_checks as checks
from fedcausal.discovery.checks.coverage import check_remote_sets, check_unadjusted_tests
from fedcausal.discovery.inputs import load_evidence, read_inputs
from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.skeleton.rivals import is_contradicted, remove_refuted_rivals
from fedcausal.discovery.skeleton.statuses import ALL_CHECKS, decide_skeleton
from fedcausal.discovery.support import check_support
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.dictionary import Derivation, Subgroup, Tier
from fedcausal.protocol.graph_document import encode_graph
from fedcausal.protocol.settings import Knowledge, Thresholds
from fedcausal.protocol.tester import Verdict
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import CASES, add_noise, draw_binary, hide_values
from testbed.accuracy_harness import Case, build_study, find_errors
from testbed.search.cases import format_edges

ROW_COUNTS = (100_000, 20_000, 50_000)


class Search:
    """The tiers are the dictionary's, so the plan follows them."""

    def __init__(self, case, row_counts=ROW_COUNTS, seed=1, tiers=(), thread_count=1):
        dictionary, tables = build_study(case, row_counts, seed)
        numbers = sorted((name, number) for number, names in enumerate(tiers) for name in names)
        dictionary = replace(dictionary, tiers=tuple(Tier(*item) for item in numbers))
        result = run_reference(PooledSites(dictionary, tables, seed, thread_count=thread_count))
        self.graph, self.roster, engine = (
            result.graph,
            result.inspector.roster,
            result.inspector.load_engine(),
        )
        variables, knowledge = range(len(dictionary.names)), IndexedKnowledge(Knowledge(), dictionary)
        rule = VerdictRule(len(variables), engine.compute_records, Thresholds())
        self.evidence = load_evidence(read_inputs(engine, engine.compute_records), rule, knowledge, variables)
        self.skeleton = decide_skeleton(self.evidence)

    def get_pair(self, *names):
        return self.evidence.sort_pair(*map(self.roster.dictionary.get_index, names))

    def get_status(self, *names, omitted_checks=()):
        remaining = [check for check in ALL_CHECKS if check not in omitted_checks]
        return decide_skeleton(self.evidence, remaining).statuses[self.get_pair(*names)]


@pytest.mark.parametrize("name", ["chain", "diamond", "independent", "sign_reversal", "triangle_u_shaped"])
def test_plain_study_has_no_error(name):
    assert find_errors(CASES[name], Search(CASES[name]).graph) == {}


@pytest.mark.parametrize(
    "name", ["clinic", "latent_confounder", "missing_by_own_value", "overlap_y_structure", "site_shifts"]
)
def test_hard_study_has_no_false_claim(name):
    assert find_errors(CASES[name], Search(CASES[name], (200_000,) * 3).graph).keys() <= {"unresolved"}


@pytest.mark.parametrize(("odds_ratio", "expected"), [(1.0, "separated"), (0.6, "adjacent")])
def test_logistic_family_decides_a_pair_of_rare_effects_of_shared_causes(odds_ratio, expected):
    def generate_columns(rng, row_count, site_index):
        age, severity = rng.normal(size=(2, row_count))
        drug = draw_binary(rng, -3 + severity + 0.7 * age)
        death = draw_binary(rng, -3.5 + severity + age + np.log(odds_ratio) * drug)
        return {"age": age, "severity": severity, "drug": drug, "death": death}

    tiers = (("age", "severity"), ("drug",), ("death",))
    search = Search(Case(generate_columns, ""), (250_000,) * 3, tiers=tiers)
    test = search.skeleton.tests[search.get_pair("drug", "death")]

    assert search.get_status("drug", "death") == expected
    assert test.key.regression is not None
    log_odds_ratio = test.effect * test.slope_ratio / search.evidence.summary.deviations[test.key.x]
    assert log_odds_ratio == pytest.approx(np.log(odds_ratio), abs=0.08)


def test_learned_shape_separates_the_effects_of_a_season_of_20_years():
    def generate_columns(rng, row_count, site_index):
        time = rng.uniform(2004, 2024, row_count)
        return {"time": time} | {name: add_noise(rng, 0.4 * np.cos(2 * np.pi * time)) for name in "xy"}

    case = Case(generate_columns, "time>x time>y")
    assert find_errors(case, Search(case, (100_000,) * 3).graph) == {}


def test_two_effects_of_a_season_do_not_separate_it_from_a_third():
    def generate_columns(rng, row_count, site_index):
        time = rng.uniform(2018, 2024, row_count)
        season = np.cos(2 * np.pi * time)
        b, c = (add_noise(rng, 0.7 * season) for _ in range(2))
        return {"time": time, "b": b, "c": c, "d": add_noise(rng, 0.5 * (b + c) + 0.2 * season)}

    assert Search(Case(generate_columns, ""), (100_000,) * 3).get_status("time", "d") != "separated"


def test_only_causes_that_their_tests_confirm_prove_a_common_effect():
    def generate_columns(rng, row_count, site_index):
        a, b, x = rng.normal(size=(3, row_count))
        y = add_noise(rng, 0.4 * x)
        return {"a": a, "b": b, "c": add_noise(rng, 0.6 * (a + b + x + y)), "x": x, "y": y}

    search = Search(Case(generate_columns, ""))
    evidence, (a, c) = search.evidence, search.get_pair("a", "c")
    key = evidence.tests[search.get_pair("x", "y")].key._replace(given=frozenset({c}))
    refuted_tests = {**evidence.tests, (a, c): evidence.tests[a, c]._replace(verdict=Verdict.INDEPENDENT)}

    assert is_contradicted(evidence.summary, evidence.tests, evidence.orders, key)
    assert not is_contradicted(evidence.summary, refuted_tests, evidence.orders, key)


def test_pair_that_another_set_cancels_is_unresolved():
    def generate_columns(rng, row_count, site_index):
        a, hidden, d = rng.normal(size=(3, row_count))
        return {
            "a": a,
            "b": add_noise(rng, 0.6 * a + 0.7 * hidden),
            "c": add_noise(rng, 0.7 * hidden + 0.6 * d),
            "d": d,
        }

    search = Search(Case(generate_columns, ""), (10_000,) * 3, tiers=(("a", "d"), ("b",), ("c",)))

    assert search.get_status("a", "c") == "unresolved"
    omitted_checks = checks.check_other_sets, check_remote_sets, check_unadjusted_tests, check_support
    assert search.get_status("a", "c", omitted_checks=omitted_checks) == "adjacent"


def test_bound_of_a_separation_by_another_set_covers_the_effect_given_the_parents():
    search = Search(CASES["latent_confounder"], (400_000,) * 3, tiers=(("a", "d"), ("b",), ("c",)))
    pair = search.get_pair("a", "c")
    parent_test = search.evidence.tests[pair]

    assert parent_test.verdict == Verdict.DEPENDENT and search.get_status("a", "c") == "separated"
    assert search.skeleton.bounds[pair] > abs(parent_test.effect) > 10 * search.skeleton.tests[pair].upper


def test_near_copy_does_not_separate_a_cause_from_its_weak_effect():
    def generate_columns(rng, row_count, site_index):
        x = rng.normal(size=row_count)
        return {"x": x, "copy": add_noise(rng, x, 0.15), "y": add_noise(rng, 0.05 * x)}

    search = Search(Case(generate_columns, ""), tiers=(("x", "copy"), ("y",)))

    assert {search.get_status(name, "y") for name in ("x", "copy")} == {"unresolved"}


def test_derived_variable_does_not_replace_two_inputs_with_effects():
    def generate_columns(rng, row_count, site_index):
        a, b = rng.normal(size=(2, row_count))
        return {"a": a, "b": b, "total": a + 0.7 * b, "y": add_noise(rng, 0.3 * a + 0.1 * b)}

    search = Search(Case(generate_columns, "", derivations=(Derivation("total", ("a", "b")),)))

    assert search.get_status("total", "y") == "unresolved"
    assert "separated" not in {search.get_status(name, "y") for name in "ab"}


def test_selector_gets_no_edge_from_the_effect_of_its_subgroups_variable():
    def generate_columns(rng, row_count, site_index):
        is_male = rng.random(row_count) < 0.5
        has_disease = is_male & (rng.random(row_count) < 0.3)
        disease = hide_values(has_disease.astype(float), ~is_male)
        return {"male": is_male, "disease": disease, "y": add_noise(rng, 0.8 * has_disease)}

    search = Search(
        Case(
            generate_columns, "", {"disease": ("binary", 2)}, subgroups=(Subgroup("disease", "male", ("1",)),)
        ),
        tiers=(("male", "disease"), ("y",)),
    )

    assert [search.get_status(name, "y") for name in ("disease", "male")] == ["adjacent", "unresolved"]
    assert search.get_status("male", "y", omitted_checks=(checks.check_selectors,)) == "adjacent"


def test_graph_and_tests_depend_on_the_answers_alone():
    first, second = (Search(CASES["clinic"], thread_count=count) for count in (1, 3))
    keys = [key for findings in first.skeleton.findings.values() for item in findings for key in item.tests]
    keys += first.evidence.parent_keys
    second.evidence.tester._tests.clear()

    assert encode_graph(first.graph) == encode_graph(second.graph)
    assert first.evidence.tester.run_tests(keys) == second.evidence.tester.run_tests(keys[::-1])[::-1]
    assert (decide_skeleton(first.evidence, ALL_CHECKS[::-1]).statuses == first.skeleton.statuses).all()


def test_collider_and_the_tail_that_follows_from_it_are_marked():
    def generate_columns(rng, row_count, site_index):
        a, b, c_noise, d_noise = rng.normal(size=(4, row_count))
        c = 0.6 * a + 0.5 * b + c_noise
        return {"a": a, "b": b, "c": c, "d": 0.5 * c + d_noise > 1}

    graph = Search(Case(generate_columns, "a>c b>c c>d"), (60_000,) * 3).graph

    assert format_edges(graph.edges) == {"a o-> c", "b o-> c", "c --> d"}


@pytest.mark.parametrize(("cause", "is_refuted"), [("age", True), ("score", False)])
def test_inputs_of_a_risk_score_show_whether_it_replaces_age(cause, is_refuted):
    """The score has no test with the outcome if the order puts one of its inputs last."""
    conditions = [f"condition{index}" for index in range(4)]

    def generate_columns(rng, row_count, site_index):
        age = rng.normal(size=row_count)
        columns = {name: draw_binary(rng, age - 2) for name in conditions}
        columns |= {"age": age, "score": np.round(2 * age) + sum(columns.values())}
        return columns | {"outcome": add_noise(rng, 0.2 * columns[cause] / columns[cause].std())}

    case = Case(generate_columns, "", derivations=(Derivation("score", ("age", *conditions)),))
    search = Search(case, tiers=(["age"], ["outcome"], conditions))
    evidence, score = search.evidence, frozenset([search.roster.dictionary.get_index("score")])
    edge = evidence.tests[search.get_pair("age", "outcome")]

    given = remove_refuted_rivals(evidence.summary, evidence.tests, evidence.orders, edge, score)

    assert given == (frozenset() if is_refuted else score)
