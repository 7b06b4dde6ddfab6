"""Chooses the regressions of a family round: those that are most likely to change a pair's status.

A regression's value is about the number of statuses that it could change.
"""

from collections import defaultdict
from collections.abc import Set
from dataclasses import replace

import numpy as np

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.plan import plan_regressions
from fedcausal.discovery.skeleton.product_screen import select_screened_products
from fedcausal.discovery.skeleton.reversals import are_outcomes, needs_reversal
from fedcausal.discovery.skeleton.term_budget import compute_term_budget, select_regressions
from fedcausal.independence.family import parameters
from fedcausal.independence.family.design import Regression
from fedcausal.independence.family.verdicts import Pair, Test, TestKey, compute_notable_effect
from fedcausal.independence.moment.summary import Summary
from fedcausal.protocol.tester import Verdict

# The value of a test that repeats an independence.
_INDEPENDENCE_VALUE = 0.2


def plan_round(evidence: Evidence, is_repair: bool) -> tuple[list[Regression], list[Regression]]:
    """Return the regressions given the parents, and those given other sets, each in causal order."""
    children = [variable for variable in evidence.order if variable not in evidence.summary.inputs]
    products = {} if is_repair else select_screened_products(evidence)
    regressions = {
        item: value
        for y in children
        for item, value in _plan_parent_tests(evidence, y, is_repair, products.get(y, set())).items()
    }
    challenges = {
        item: value for y in children if is_repair for item, value in _plan_challenges(evidence, y).items()
    }
    challenges |= _plan_reversals(evidence, is_repair)
    selected = select_regressions(
        evidence.summary, challenges | regressions, compute_term_budget(evidence.summary, is_repair)
    )
    return [item for item in regressions if item in selected], [
        item for item in challenges if item in selected
    ]


def _plan_parent_tests(
    evidence: Evidence, y: int, is_repair: bool, products: Set[Pair]
) -> dict[Regression, float]:
    """Test the parents of `y`, and the earlier variables that are most likely to be further ones."""
    summary, parents = evidence.summary, evidence.parents[y]
    rivals = set().union(*map(summary.list_block_rivals, parents))
    ranks = {
        x: _rank_candidate(
            summary,
            evidence.tests[x, y],
            x in rivals or evidence.orders.edge_shares[x, y] > parameters.MIN_PLAUSIBLE_SHARE,
        )
        for x in evidence.order[: evidence.order.index(y)]
        if x not in parents and summary.observed_shares[y, x]
    }
    for x in np.flatnonzero(evidence.edge_probabilities[:, y] > parameters.CANDIDATE_PROBABILITY).tolist():
        if x in ranks:
            ranks[x] = max(
                ranks[x], parameters.CANDIDATE_Z + 10 * min(evidence.edge_probabilities[x, y], 0.2)
            )
    candidates = sorted((x for x in ranks if ranks[x] > parameters.CANDIDATE_Z), key=lambda x: -ranks[x])
    tested = [x for x in sorted(parents) if not evidence.knowledge.is_required[x, y]]
    tests = {x: evidence.tests[x, y] for x in tested + candidates[: parameters.MAX_CANDIDATE_COUNT]}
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


def _rank_candidate(summary: Summary, test: Test, is_plausible: bool) -> float:
    """Return the z-score of `test`, raised where a moment test may miss a notable effect."""
    if test.key.regression is not None:
        return (
            0.0
            if test.verdict == Verdict.INDEPENDENT
            and test.upper < compute_notable_effect(summary, *test.key.pair)
            else abs(test.effect) / test.error
        )
    if is_plausible or summary.has_shapes(test.key.x):
        return parameters.DEPENDENT_Z
    notable_effect = compute_notable_effect(summary, *test.key.pair)
    is_biased = test.lack_of_fit > parameters.CANDIDATE_BIAS_SHARE * notable_effect
    if (
        test.verdict == Verdict.INDEPENDENT
        and test.upper < parameters.CANDIDATE_SHARE * notable_effect
        and not is_biased
    ):
        return 0.0
    hidden_z = min(
        (abs(test.effect) + parameters.BIAS_SHARE * test.lack_of_fit) / test.error, parameters.INDEPENDENT_Z
    )
    return max(abs(test.effect) / test.error, hidden_z * is_biased)


def _plan_challenges(evidence: Evidence, y: int) -> dict[Regression, float]:
    """Repeat in a family the moment tests of other sets that their lack of fit leaves open."""
    tests_by_members, values = defaultdict[frozenset[int], dict[int, Test]](dict), {}
    for x in evidence.order[: evidence.order.index(y)]:
        challenges = evidence.open_challenges.get((x, y), [])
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
    for (x, y), test in evidence.tests.items():
        is_open = (
            test.verdict in (Verdict.DEPENDENT, Verdict.INCONCLUSIVE)
            and evidence.neighbourhoods.is_linked[x, y]
        )
        if not is_repair:
            is_open = x in evidence.parents[y] and are_outcomes(summary, x, y)
        if is_open and not evidence.knowledge.is_required[x, y] and needs_reversal(summary, test):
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
