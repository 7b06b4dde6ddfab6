"""The two rounds of family queries: one tests the proposed parents, and one repairs and challenges them."""

from collections import defaultdict
from dataclasses import replace

import numpy as np

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.orders import Orders
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.parent_selection import propose_parents, select_parents
from fedcausal.discovery.skeleton.plan import Regression, plan_regressions
from fedcausal.independence.family import parameters
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.family.verdicts import Test, TestKey, compute_notable_effect
from fedcausal.independence.moment.summary import Summary
from fedcausal.protocol.tester import Verdict


def gather_evidence(tester: Tester, knowledge: IndexedKnowledge, orders: Orders, rho: float) -> Evidence:
    """Ask both rounds, for `rho` together."""
    order = orders.consensus
    declared = {y: frozenset(np.flatnonzero(knowledge.is_required[:, y]).tolist()) for y in order}
    evidence = Evidence(tester, knowledge, orders, propose_parents(tester, orders, declared))
    children = [variable for variable in order if variable not in tester.summary.inputs]
    for is_repair, share in enumerate((parameters.FIRST_ROUND_SHARE, 1 - parameters.FIRST_ROUND_SHARE)):
        regressions = [item for y in children for item in _plan_parent_tests(evidence, y)]
        challenges = [item for y in children for item in _plan_challenges(evidence, y)] if is_repair else []
        indices = tester.ask_round([*regressions, *challenges], rho * share)
        regression_indices = defaultdict[int, dict[int, int]](dict)
        for index, regression in zip(indices, regressions, strict=False):
            regression_indices[regression.child] |= dict.fromkeys(regression.tested, index)
        parents, parent_keys = dict(evidence.parents), list(evidence.parent_keys)
        for y, own_indices in regression_indices.items():
            parents[y], tests = select_parents(tester, y, own_indices, parents[y], declared[y])
            parent_keys += [test.key for test in tests]
        challenge_keys = [
            TestKey(x, regression.child, regression.members - {x}, index)
            for index, regression in zip(indices[len(regressions) :], challenges, strict=True)
            for x in sorted(regression.tested)
        ]
        evidence = replace(evidence, parents=parents, parent_keys=parent_keys, challenge_keys=challenge_keys)
    return evidence


def _plan_parent_tests(evidence: Evidence, y: int) -> list[Regression]:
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
    candidates = sorted((x for x in ranks if ranks[x] > parameters.CANDIDATE_Z), key=lambda x: -ranks[x])
    tested = [x for x in parents if not evidence.knowledge.is_required[x, y]] + candidates[
        : parameters.MAX_CANDIDATE_COUNT
    ]
    return plan_regressions(summary, y, parents, {x: evidence.tests[x, y] for x in tested})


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


def _plan_challenges(evidence: Evidence, y: int) -> list[Regression]:
    """Repeat in a family the moment tests of other sets that their lack of fit leaves open."""
    tests_by_members = defaultdict[frozenset[int], dict[int, Test]](dict)
    for x in evidence.order[: evidence.order.index(y)]:
        for test in evidence.open_challenges.get((x, y), [])[: parameters.MAX_CHALLENGE_COUNT]:
            # Moments cannot test a flag given its inputs, but a family can.
            is_flag = evidence.summary.is_binary(x) and x in evidence.summary.inputs
            if is_flag or abs(evidence.tests[x, y].effect) > parameters.MIN_CHALLENGE_Z * test.error:
                tests_by_members[test.key.given | {x}][x] = test._replace(
                    effect=evidence.tests[x, y].effect / 2
                )
    return [
        item
        for members, tests in tests_by_members.items()
        for item in plan_regressions(evidence.summary, y, members, tests)
    ]
