"""Applies the answered rounds: one tests the proposed parents, and one repairs and challenges them."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.orders import Orders
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.omitted_terms import OmittedTerms
from fedcausal.discovery.skeleton.parent_selection import propose_parents, select_parents
from fedcausal.independence.family import parameters
from fedcausal.independence.family.design import Regression
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.family.verdicts import Pair, TestKey
from fedcausal.independence.moment.surrogate import compute_shifts
from fedcausal.protocol.tester import Verdict

# The predicted shifts have sampling errors too. A lost test has no other regression, so it allows for those.
_MAX_LOST_SHIFT_Z = 2.0


def gather_evidence(tester: Tester, knowledge: IndexedKnowledge, orders: Orders) -> Evidence:
    """Select the parents by moment tests, and then within the families of each round that the plan has."""
    declared = {y: _list_declared(knowledge, y) for y in orders.consensus}
    proposed = Evidence(tester, knowledge, orders, propose_parents(tester, orders, declared))
    evidence = _apply_rounds(proposed)
    if refuted := _find_refuted_parents(evidence):
        parents = {
            y: tester.summary.add_selectors(frozenset(x for x in own if (x, y) not in refuted) | declared[y])
            for y, own in proposed.parents.items()
        }
        evidence = _apply_rounds(replace(proposed, parents=parents))
    return _replace_lost_tests(evidence)


def _apply_rounds(evidence: Evidence) -> Evidence:
    tester = evidence.tester
    for round_index in sorted({item.round_index for item in tester.coverage.rounds.values()}):
        indices = [index for index, item in tester.coverage.rounds.items() if item.round_index == round_index]
        evidence = _apply_round(evidence, {index: tester.regressions[index] for index in indices})
    return evidence


def _find_refuted_parents(evidence: Evidence) -> set[Pair]:
    """Return the lost pairs that the moments join, and that a family separates given its own members.

    Such a parent keeps the families of its child from being used, because they lack it.
    """
    tester, positions, keys = evidence.tester, np.argsort(evidence.order, kind="stable").tolist(), []
    for index, regression in tester.regressions.items() if evidence.lost_pairs else ():
        for tested in () if regression.is_challenge else sorted(regression.tested):
            x, y = sorted((tested, regression.child), key=positions.__getitem__)
            if (
                (x, y) in evidence.lost_pairs
                and x in evidence.parents[y]
                and tester.coverage.has_answers(index)
            ):
                given = frozenset(item for item in regression.members if positions[item] < positions[y])
                keys.append(TestKey(x, y, given - {x}, index))
    return {
        test.key.pair
        for test in tester.run_tests(keys)
        if test.verdict == Verdict.INDEPENDENT
        and not tester.is_partial(test.key)
        and test.key.pair not in evidence.omitted_terms.partners
        and abs(test.effect) + parameters.PRECISION_Z * test.error
        < abs(evidence.moment_tests[test.key.pair].effect)
    }


def _list_declared(knowledge: IndexedKnowledge, y: int) -> frozenset[int]:
    return frozenset(np.flatnonzero(knowledge.is_required[:, y]).tolist())


def _apply_round(evidence: Evidence, regressions: Mapping[int, Regression]) -> Evidence:
    """`regressions` are by index, and can be of several plans. The one that fits best tests each pair."""
    positions, coverage = np.argsort(evidence.order, kind="stable").tolist(), evidence.tester.coverage
    candidates, challenge_keys = defaultdict[Pair, list[int]](list), list(evidence.challenge_keys)
    regressions = {index: item for index, item in regressions.items() if coverage.has_answers(index)}
    for index, regression in regressions.items():
        y = regression.child
        for x in sorted(regression.tested):
            if regression.is_challenge:
                challenge_keys.append(TestKey(x, y, regression.members - {x}, index))
            elif positions[x] < positions[y] and _has_parents(evidence, regression, (x, y)):
                candidates[x, y].append(index)
    regression_indices = defaultdict[int, dict[int, int]](dict)
    for (x, y), indices in candidates.items():
        regression_indices[y][x] = _choose_regression(evidence, indices, (x, y))
    parents, parent_keys = dict(evidence.parents), list(evidence.parent_keys)
    # A family measures the products of its members, whether or not this search can use its tests.
    term_indices = [index for index, item in regressions.items() if not item.is_challenge]
    omitted_terms = OmittedTerms(evidence.tester, evidence.order, term_indices)
    selections = {
        y: select_parents(
            evidence.tester, y, own_indices, parents[y], _list_declared(evidence.knowledge, y), omitted_terms
        )
        for y, own_indices in regression_indices.items()
        if own_indices
    }
    for y, (own_parents, tests) in evidence.tester.run_steps(selections).items():
        parents[y] = own_parents
        parent_keys += [test.key for test in tests]
    return replace(evidence, parents=parents, parent_keys=parent_keys, challenge_keys=challenge_keys)


def _choose_regression(evidence: Evidence, indices: Sequence[int], pair: Pair) -> int:
    """Prefer one that most of the pair's cohorts have answered, then the newest plan's, then the latest."""
    coverage = evidence.tester.coverage
    return max(
        indices,
        key=lambda index: (coverage.measure_share(index, *pair), -coverage.rounds[index].plan_index, index),
    )


def _replace_lost_tests(evidence: Evidence) -> Evidence:
    """Test the pairs whose planned regression does not fit this search in any other that has their variables.

    A test of independence is symmetric, so the earlier variable of the pair can be the child.
    """
    tester, summary, keys = evidence.tester, evidence.summary, []
    indices_by_child = defaultdict[int, list[int]](list)
    for index, regression in tester.regressions.items():
        indices_by_child[regression.child].append(index)
    for x, y in sorted(evidence.lost_pairs):
        indices = [
            index
            for child, other in ((y, x), (x, y))
            # Only the family of a rate allows for the censoring, and no family has the shapes of its child.
            if (summary.has_follow_up(child) or not summary.has_follow_up(other))
            and (child == y or not summary.has_shapes(child))
            for index in indices_by_child[child]
            if other in tester.regressions[index].variables
            and tester.coverage.is_covered(index, x, y)
            and _has_parents(evidence, tester.regressions[index], (x, y), _MAX_LOST_SHIFT_Z)
        ]
        if indices:
            index = _choose_regression(evidence, indices, (x, y))
            keys.append(
                TestKey(x, y, (evidence.parents[y] & tester.regressions[index].variables) - {x}, index)
            )
    return replace(evidence, parent_keys=[*evidence.parent_keys, *keys]) if keys else evidence


def _has_parents(evidence: Evidence, regression: Regression, pair: Pair, max_z_score: float = 1.0) -> bool:
    """Return whether `regression` has all parents that move the test of `pair` by `max_z_score` errors."""
    (x, y), summary = pair, evidence.summary
    given = evidence.parents[y] - {x}
    if not (omitted := sorted(given - regression.variables)):
        return True
    starts, _, errors = summary.correlations
    shift = np.abs(compute_shifts(summary, x, y, given, omitted)).sum()
    return bool(shift < max_z_score * errors[starts[x], starts[y]])
