"""A risk score that causes outcomes, while its main input has many more effects."""

from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import expit

from fedcausal.discovery.skeleton import rivals
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family.verdicts import Test as Record
from fedcausal.independence.family.verdicts import TestKey as Key
from fedcausal.protocol.dictionary import Derivation
from fedcausal.protocol.tester import Verdict
from testbed.accuracy_harness import Case, find_errors, search_case
from tests.support.open_bugs import check_promise, mark_open_bug

OUTCOME_COUNT, AGE_EFFECT_COUNT = 4, 8


def create_score_case(seed):
    """The score adds up age and some flags. A flag may also cause an outcome directly."""
    model_rng = np.random.default_rng(seed)
    flag_count = int(model_rng.integers(3, 6))
    weights, slopes = model_rng.uniform(0.15, 0.6, flag_count), model_rng.uniform(0.05, 0.35, OUTCOME_COUNT)
    age_slopes, intercepts = model_rng.uniform(0, 0.6, flag_count), model_rng.uniform(-4.5, -2, OUTCOME_COUNT)
    is_direct = model_rng.random((OUTCOME_COUNT, flag_count)) < 0.3
    direct_slopes = model_rng.uniform(-0.3, 0.3, is_direct.shape) * is_direct
    flag_names = [f"f{index}" for index in range(flag_count)]

    def generate_columns(rng, row_count, site_index):
        age = rng.normal(size=row_count)
        flags = np.array([rng.random(row_count) < expit(slope * age - 1.5) for slope in age_slopes])
        score = age + weights @ flags
        columns = {"age": age, "score": score, **dict(zip(flag_names, flags, strict=True))}
        columns |= {f"h{index}": 0.3 * age + rng.normal(size=row_count) for index in range(AGE_EFFECT_COUNT)}
        for index in range(OUTCOME_COUNT):
            predictor = slopes[index] * score + direct_slopes[index] @ flags
            if index % 2:
                columns[f"y{index}"] = rng.random(row_count) < expit(intercepts[index] + 2 * predictor)
            else:
                columns[f"y{index}"] = 0.4 * predictor + rng.normal(size=row_count)
        return columns

    edges = ["age>score", *(f"age>{name} {name}>score" for name in flag_names)]
    edges += [f"age>h{index}" for index in range(AGE_EFFECT_COUNT)]
    edges += [f"score>y{index}" for index in range(OUTCOME_COUNT)]
    edges += [f"f{flag}>y{outcome}" for outcome, flag in np.argwhere(is_direct)]
    return Case(generate_columns, " ".join(edges), derivations=(Derivation("score", ("age", *flag_names)),))


def test_weak_effect_of_a_score_gives_its_main_input_no_edge():
    case = create_score_case(111)

    assert "false" not in find_errors(case, search_case(case, (60_000,) * 3, 111).graph)


@pytest.mark.parametrize(
    "seed", [208, pytest.param(217, marks=mark_open_bug("a weak effect on a rare outcome is separated"))]
)
def test_score_that_the_order_puts_last_is_not_separated_from_its_effects(seed):
    case = create_score_case(seed)

    graph = search_case(case, (60_000,) * 3, seed).graph

    names = [item.y for item in graph.separated if item.x == "score" and item.y.startswith("y")]
    assert set(names) <= {"y3"}
    check_promise(not names, f"the score is separated from {names}")


def create_evidence(main_inputs):
    """Every sampled graph has the edge from variable 0 to variable 2. Variable 1 is its rival."""
    summary = SimpleNamespace(
        inputs={derived: {item} for derived, item in main_inputs.items()},
        main_inputs=main_inputs,
        notable_effects=np.full((3, 3), 0.05),
        is_fixed=lambda *_: False,
        is_binary=lambda _: False,
        add_selectors=lambda given: given,
    )
    orders = SimpleNamespace(edge_shares=np.ones((3, 3)), child_counts=np.ones(3), consensus=[0, 1, 2])
    evidence = Evidence(SimpleNamespace(summary=summary, min_effect=0.002), None, orders, {})
    vars(evidence)["selector_margins"] = {}
    return evidence


@pytest.mark.parametrize(
    ("main_inputs", "parent_error", "is_refuted"),
    [
        ({}, 0.014, True),
        ({}, 0.1, False),
        ({1: 0}, 0.014, False),
        ({0: 1}, 0.014, False),
        ({1: 0}, 0.005, True),
    ],
)
def test_only_a_precise_test_given_the_parents_refutes_a_rival(
    monkeypatch, main_inputs, parent_error, is_refuted
):
    monkeypatch.setattr(rivals, "measure_correlation_norm", lambda *_: 0.8)
    evidence, edge = (
        create_evidence(main_inputs),
        Record(Key(0, 2, frozenset()), Verdict.DEPENDENT, 0.1, 0.005),
    )
    # `tests` has the separation by a smaller set.
    for name, error in ("parent_tests", parent_error), ("tests", 0.005):
        vars(evidence)[name] = {(1, 2): Record(Key(1, 2, frozenset({0})), Verdict.INDEPENDENT, 0.0, error)}

    assert evidence._remove_rivals(edge, frozenset({1})) == (set() if is_refuted else {1})


@pytest.mark.parametrize(("main_inputs", "expected"), [({}, True), ({1: 0}, False)])
def test_main_input_needs_four_deviations_given_its_derived_variable(main_inputs, expected):
    challenge = Record(Key(0, 2, frozenset({1})), Verdict.INDEPENDENT, 0.034, 0.01)

    assert create_evidence(main_inputs)._shows_dependence(challenge) == expected
