"""Chooses the regressions of a family round: those that are most likely to change a pair's status.

A regression's value is about the number of statuses that it could change.
"""

from collections import defaultdict
from collections.abc import Iterable, Set
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.plan import plan_regressions
from fedcausal.discovery.skeleton.product_screen import select_screened_products
from fedcausal.discovery.skeleton.reversals import are_outcomes, needs_reversal
from fedcausal.discovery.skeleton.term_budget import compute_term_budget, select_regressions
from fedcausal.independence.family import parameters
from fedcausal.independence.family.columns import NO_REGRESSION, TestTable
from fedcausal.independence.family.design import Regression
from fedcausal.independence.family.verdicts import (
    Pair,
    Test,
    TestKey,
    compute_notable_effects,
)
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.protocol.tester import Verdict

# The value of a test that repeats an independence.
_INDEPENDENCE_VALUE = 0.2


def plan_round(evidence: Evidence, is_repair: bool) -> tuple[list[Regression], list[Regression]]:
    """Return the regressions given the parents, and those given other sets, each in causal order."""
    children = [variable for variable in evidence.order if variable not in evidence.summary.inputs]
    products = {} if is_repair else select_screened_products(evidence)
    candidates = _select_candidates(evidence)
    regressions = {
        item: value
        for y in children
        for item, value in _plan_parent_tests(
            evidence, y, candidates[y], is_repair, products.get(y, set())
        ).items()
    }
    challenged = defaultdict[int, list[int]](list)
    for x, y in _sort_pairs(evidence, evidence.open_challenges if is_repair else ()):
        challenged[y].append(x)
    challenges = {
        item: value for y in children for item, value in _plan_challenges(evidence, y, challenged[y]).items()
    }
    challenges |= _plan_reversals(evidence, is_repair)
    selected = select_regressions(
        evidence.summary, challenges | regressions, compute_term_budget(evidence.summary, is_repair)
    )
    return [item for item in regressions if item in selected], [
        item for item in challenges if item in selected
    ]


def _sort_pairs(evidence: Evidence, pairs: Iterable[Pair]) -> list[Pair]:
    """Return those of `pairs` whose variables are in causal order, in the order of `evidence.tests`."""
    return sorted(filter(evidence.tests.__contains__, pairs), key=evidence.tests.find_row)


def _plan_parent_tests(
    evidence: Evidence, y: int, candidates: list[int], is_repair: bool, products: Set[Pair]
) -> dict[Regression, float]:
    """Test the parents of `y`, and its `candidates`."""
    summary, parents = evidence.summary, evidence.parents[y]
    tested = [x for x in sorted(parents) if not evidence.knowledge.is_required[x, y]]
    tests = {x: evidence.tests[x, y] for x in tested + candidates}
    tests |= {x: evidence.tests[x, y] for pair in sorted(products) for x in pair if x not in parents}
    if is_repair:
        tests = {x: test for x, test in tests.items() if not _is_settled(evidence, test)}
    return {
        replace(item, screened_products=frozenset(filter(item.variables.issuperset, products))): sum(
            _rate_parent_test(tests[x]) for x in sorted(item.tested)
        )
        for item in plan_regressions(summary, y, parents, tests)
    }


def _is_settled(evidence: Evidence, test: Test) -> bool:
    """A family with all of the current parents shows a dependence by a wide margin."""
    x, y, _, index = test.key
    return (
        index is not None
        and evidence.parents[y] - {x} <= evidence.tester.regressions[index].members
        and test.verdict == Verdict.DEPENDENT
        and _rate_parent_test(test) < parameters.SETTLED_VALUE
    )


def _rate_parent_test(test: Test) -> float:
    if test.verdict == Verdict.INDEPENDENT:
        return _INDEPENDENCE_VALUE
    threshold = parameters.MOMENT_BIAS_RATIO * test.lack_of_fit + parameters.DEPENDENT_Z * test.error
    return threshold / max(abs(test.effect), threshold)


def _select_candidates(evidence: Evidence) -> dict[int, list[int]]:
    """Return by variable the earlier ones that are most likely to be further parents, the likeliest first."""
    summary, order = evidence.summary, np.array(evidence.order)
    y, x = (order[positions] for positions in np.tril_indices(len(order), -1))
    is_parent, is_rival = np.zeros((2, len(order), len(order)), np.bool_)
    for child, parents in evidence.parents.items():
        is_parent[child, list(parents)] = True
        is_rival[child, list(set().union(*map(summary.list_block_rivals, parents)))] = True
    is_plausible = is_rival[y, x] | (evidence.orders.edge_shares[x, y] > parameters.MIN_PLAUSIBLE_SHARE)
    ranks = _rank_candidates(summary, evidence.tests.table, is_plausible)
    probabilities = evidence.edge_probabilities[x, y]
    raised = np.maximum(ranks, parameters.CANDIDATE_Z + 10 * np.minimum(probabilities, 0.2))
    ranks = np.where(probabilities > parameters.CANDIDATE_PROBABILITY, raised, ranks)
    is_eligible = ~is_parent[y, x] & (summary.observed_shares[y, x] != 0)
    rows = np.flatnonzero(is_eligible & (ranks > parameters.CANDIDATE_Z))
    rows = rows[np.argsort(-ranks[rows], kind="stable")]
    candidates: dict[int, list[int]] = {child: [] for child in evidence.order}
    for candidate, child in zip(x[rows].tolist(), y[rows].tolist(), strict=True):
        candidates[child].append(candidate)
    return {child: items[: parameters.MAX_CANDIDATE_COUNT] for child, items in candidates.items()}


def _rank_candidates(summary: Summary, table: TestTable, is_plausible: NDArray[np.bool_]) -> Floats:
    """Return the z-score of each test, raised where a moment test may miss a notable effect."""
    tests, notable_effects = table.columns, compute_notable_effects(summary, table.columns.x, table.columns.y)
    z_scores, uppers = tests.effects / tests.errors, tests.uppers
    is_independent = tests.verdicts == Verdict.INDEPENDENT
    has_shapes = np.array(list(map(summary.has_shapes, range(len(summary.bases)))))
    is_biased = tests.misfits > parameters.CANDIDATE_BIAS_SHARE * notable_effects
    hidden_z_scores = np.minimum(
        (tests.effects + parameters.BIAS_SHARE * tests.misfits) / tests.errors, parameters.INDEPENDENT_Z
    )
    return np.select(
        [
            table.fields["regression"] != NO_REGRESSION,
            is_plausible | has_shapes[tests.x],
            is_independent & (uppers < parameters.CANDIDATE_SHARE * notable_effects) & ~is_biased,
        ],
        [np.where(is_independent & (uppers < notable_effects), 0.0, z_scores), parameters.DEPENDENT_Z, 0.0],
        np.maximum(z_scores, hidden_z_scores * is_biased),
    )


def _plan_challenges(evidence: Evidence, y: int, challenged: list[int]) -> dict[Regression, float]:
    """Repeat in a family the moment tests of other sets that their lack of fit leaves open."""
    tests_by_members, values = defaultdict[frozenset[int], dict[int, Test]](dict), {}
    for x in challenged:
        challenges = evidence.open_challenges[x, y]
        for test in challenges[: parameters.MAX_CHALLENGE_COUNT]:
            # Moments cannot test a flag given its inputs, but a family can.
            is_flag = evidence.summary.is_binary(x) and x in evidence.summary.inputs
            if is_flag or abs(evidence.tests[x, y].effect) > parameters.MIN_CHALLENGE_Z * test.error:
                members = test.key.given | {x}
                tests_by_members[members][x] = test._replace(effect=evidence.tests[x, y].effect / 2)
                values[members, x] = min(map(_rate_challenge, challenges)) / len(challenges)
    return {
        item: sum(values[members, x] for x in sorted(item.tested))
        for members, tests in tests_by_members.items()
        for item in plan_regressions(evidence.summary, y, members, tests)
    }


def _plan_reversals(evidence: Evidence, is_repair: bool) -> dict[Regression, float]:
    """Make the earlier variable of an edge the response, where only a response gets the right model.

    A family is unbiased if the model of either end is right. The first round reverses only an outcome that is
    a parent of another, because the second must have the right parents.
    """
    summary, values = evidence.summary, dict[Regression, float]()
    if is_repair:
        tests = evidence.tests.select_verdicts(Verdict.DEPENDENT, Verdict.INCONCLUSIVE)
        pairs = [pair for pair in tests if evidence.neighbourhoods.is_linked[pair]]
    else:
        pairs = [(x, y) for y, own in evidence.parents.items() for x in own if are_outcomes(summary, x, y)]
    for x, y in _sort_pairs(evidence, pairs):
        test = evidence.tests[x, y]
        if not evidence.knowledge.is_required[x, y] and needs_reversal(summary, test):
            # A rate that lacks a cause of its own depends on the censoring.
            given = test.key.given | evidence.parents[x] if are_outcomes(summary, x, y) else test.key.given
            reverse = test._replace(key=TestKey(y, x, given), positions=(0, 0))
            values |= dict.fromkeys(plan_regressions(summary, x, given | {y}, {y: reverse}), 1.0)
    return values


def _rate_challenge(test: Test) -> float:
    """Return about the probability that a family shows the dependence which the moment test does not."""
    margin = abs(test.effect) - parameters.PARENT_Z * test.error
    if margin > 0 or test.verdict == Verdict.UNTESTABLE:
        return 1.0
    return _INDEPENDENCE_VALUE * (1 if margin + test.lack_of_fit > 0 else _INDEPENDENCE_VALUE)
