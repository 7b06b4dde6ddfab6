"""Selects each variable's parents among the earlier ones: first by moment tests, then within its families."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import compress

import numpy as np

from fedcausal.discovery.order.orders import Orders
from fedcausal.discovery.skeleton.omitted_terms import OmittedTerms
from fedcausal.discovery.skeleton.reversals import are_outcomes, is_due_to_censoring, list_reversed_keys
from fedcausal.independence.family import parameters
from fedcausal.independence.family.columns import TestTable, create_table
from fedcausal.independence.family.tester import Tester, TestSteps
from fedcausal.independence.family.verdicts import Test, TestKey, choose_test, create_key
from fedcausal.independence.moment.covariances import Indices
from fedcausal.independence.moment.result_cache import cache_results
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import (
    measure_adjustments,
    measure_correlation_norm,
    measure_member_adjustments,
)
from fedcausal.protocol.tester import Verdict

Parents = dict[int, frozenset[int]]

_MAX_SWEEP_COUNT = 8


def list_moment_keys(
    summary: Summary, tested: Sequence[int], y: int, parents: frozenset[int]
) -> list[TestKey]:
    """Return the test of each of `tested` given the other `parents`, without those that only cost sites."""
    sets, indices = _list_moment_sets(summary, y, parents) if tested else ((), ())
    return [create_key((x, y, sets[indices[x]], None)) for x in tested]


def stack_moment_keys(summary: Summary, order: Sequence[int], parents: Parents) -> TestTable:
    """Like `list_moment_keys`, for each child of `parents` with all variables before it in `order`."""
    variables, positions = np.array(order, np.int64), np.argsort(order, kind="stable")
    x, all_sets, all_indices = [variables[:0]], list[frozenset[int]](), [variables[:0]]
    for y, own_parents in parents.items():
        sets, indices = _list_moment_sets(summary, y, own_parents)
        x.append(variables[: positions[y]])
        all_indices.append(indices[x[-1]] + len(all_sets))
        all_sets += sets
    children = np.array(list(parents), np.int64)
    return create_table(
        np.concatenate(x), children.repeat(positions[children]), all_sets, np.concatenate(all_indices)
    )


@cache_results
def _list_moment_sets(
    summary: Summary, y: int, parents: frozenset[int]
) -> tuple[list[frozenset[int]], Indices]:
    """Return the sets, and by variable the index of the set of its test."""
    members = sorted(parents)
    sets, indices = _trim_moment_sets(summary, y, members)
    for x in sorted(set().union(*sets)):
        if x in sets[indices[x]]:
            sets.append(sets[indices[x]] - {x})
            indices[x] = len(sets) - 1
    return sets, indices


def _trim_moment_sets(summary: Summary, y: int, members: list[int]) -> tuple[list[frozenset[int]], Indices]:
    """Like `_list_moment_sets`, but a set can have the tested variable."""
    is_costly = np.asarray((summary.is_held[:, [y]] & ~summary.is_held)[summary.row_counts > 0].any(axis=0))
    if y in summary.inputs or not is_costly[members].any():
        return [frozenset(members)], np.zeros(len(summary.bases), np.int64)
    starts, _, errors = summary.correlations
    limits = parameters.MAX_OMITTED_Z * errors[starts[y], starts[:-1]]

    adjustments = measure_adjustments(summary, y, members).T
    adjustments[members] = measure_member_adjustments(summary, y, members)
    adjustments[:, ~is_costly[members]] = adjustments[members, range(len(members))] = np.inf
    ranks, is_kept = adjustments.argsort(axis=1, kind="stable"), np.empty(adjustments.shape, np.bool_)
    rows = np.arange(len(ranks))[:, None]
    is_kept[rows, ranks] = ~(adjustments[rows, ranks].cumsum(axis=1) < limits[:, None])
    is_kept[members, range(len(members))] = False
    patterns, indices = np.unique(is_kept.view(f"V{len(members)}").ravel(), return_inverse=True)
    return [summary.add_selectors(frozenset(compress(members, item))) for item in patterns.tolist()], indices


def propose_parents(tester: Tester, orders: Orders, declared: Parents) -> Parents:
    """Grow and shrink the edges of most sampled graphs by moment tests, which fit each site by itself."""
    summary = tester.summary
    order = orders.consensus
    positions = np.argsort(order, kind="stable")
    is_parent = (orders.edge_shares > 0.5) & (positions[:, None] > positions)
    parents, active = dict(declared), [y for y in order if y not in summary.inputs]
    for y in active:
        parents[y] = _trim_parents(
            summary, y, declared[y].union(np.flatnonzero(is_parent[y]).tolist()), declared[y]
        )
    for _ in range(_MAX_SWEEP_COUNT):
        table = tester.run_table(stack_moment_keys(summary, order, {y: parents[y] for y in active}))
        is_parent[:] = False
        for y in active:
            is_parent[y, list(parents[y])] = True
        columns = table.columns
        z_scores = (columns.effects - parameters.BIAS_SHARE * columns.misfits) / columns.errors
        rows = np.flatnonzero(is_parent[columns.y, columns.x] | (z_scores > parameters.DEPENDENT_Z))
        tests = defaultdict[int, dict[Test, float]](dict)
        for test, z_score in zip(table.select_rows(rows).list_tests(), z_scores[rows].tolist(), strict=True):
            tests[test.key.y][test] = z_score
        revised = {
            y: _revise_parents(summary, own_tests, parents[y], declared[y]) for y, own_tests in tests.items()
        }
        active = [y for y in revised if revised[y] != parents[y]]
        parents |= revised
    for causes, effects, is_tied in orders.joint_causes:
        # As parents, the effects would replace the product. The first round has them as candidates.
        for y in () if is_tied else effects:
            earlier = [item for item in causes if positions[item] < positions[y]]
            parents[y] = summary.add_selectors(parents[y].difference(effects).union(earlier, declared[y]))
    for derived, inputs in summary.inputs.items():
        # With all its inputs among the parents, no test could show that `derived` alone suffices.
        if len(inputs) > 1 and not summary.is_binary(derived):
            for y in order[order.index(derived) + 1 :]:
                if y not in summary.inputs and inputs <= parents[y]:
                    parents[y] = parents[y] - {summary.main_inputs[derived]} | {derived} | declared[y]
    return parents


def select_parents(
    tester: Tester,
    child: int,
    regression_indices: Mapping[int, int],
    parents: frozenset[int],
    declared: frozenset[int],
    omitted_terms: OmittedTerms,
) -> TestSteps[tuple[frozenset[int], list[Test]]]:
    """Select stepwise from `parents`. `regression_indices` has the regression that tests each variable."""
    summary, visited = tester.summary, set()
    reversed_tests = {test.key.y: test for test in (yield list(list_reversed_keys(tester, child).values()))}
    while True:
        keys = [
            TestKey(x, child, (parents & tester.regressions[index].variables) - {x}, index)
            for x, index in sorted(regression_indices.items())
        ]
        tests = yield keys
        if parents in visited:
            return parents, tests
        visited.add(parents)
        # An outcome becomes a parent of another only once their reversed family has been answered.
        refuted = {
            x
            for x, test in zip(sorted(regression_indices), tests, strict=True)
            if are_outcomes(summary, x, child)
            and (
                x not in parents.union(reversed_tests)
                or is_due_to_censoring(summary, test, reversed_tests.get(x))
            )
        }
        if removed := refuted & parents - declared:
            parents -= removed
            continue
        added = [
            test
            for test in tests
            if test.key.x not in parents | refuted
            and test.verdict != Verdict.INDEPENDENT
            and (test.net_z > parameters.PARENT_Z or test.verdict == Verdict.DEPENDENT)
        ]
        dropped = [
            test
            for test in tests
            if test.key.x in parents - summary.add_selectors(parents - {test.key.x} | declared)
            and test.verdict == Verdict.INDEPENDENT
            and not tester.is_partial(test.key)
            and omitted_terms.partners.get(test.key.pair) not in parents
        ]
        moment_tests = yield list_moment_keys(summary, [test.key.x for test in dropped], child, parents)
        dropped = [
            test
            for test, moment_test in zip(dropped, omitted_terms.widen_tests(moment_tests), strict=True)
            if _is_needless(moment_test, test)
        ]
        if added:
            parents = summary.add_selectors(parents | {max(added, key=lambda test: test.net_z).key.x})
        elif dropped:
            parents -= {min(dropped, key=lambda test: abs(test.effect) / test.error).key.x}


def _is_needless(moment_test: Test, family_test: Test) -> bool:
    """A doubtful parent becomes a candidate, whose test is more precise because its coefficient is 0."""
    is_biased = moment_test.verdict == Verdict.INCONCLUSIVE and moment_test.lack_of_fit > moment_test.error
    if is_biased and 2 * abs(family_test.effect) < abs(moment_test.effect):
        return True
    return choose_test(moment_test, family_test).verdict == Verdict.INDEPENDENT


def _measure_pooled_effect(summary: Summary, x: int, y: int, parents: frozenset[int]) -> float:
    """The pooled correlation omits the effects that cancel between the sites."""
    return measure_correlation_norm(summary, x, y, parents - {x}, None) + summary.get_site_deviation(x, y)


def _trim_parents(
    summary: Summary, y: int, parents: frozenset[int], declared: frozenset[int]
) -> frozenset[int]:
    """Drop the weakest of `parents` until they fit in a family, and one site holds them all."""
    while parents > declared and (
        len(parents) > parameters.MAX_PARENT_COUNT or not summary.is_held[:, [y, *parents]].all(axis=1).any()
    ):
        effects = {x: _measure_pooled_effect(summary, x, y, parents) for x in sorted(parents - declared)}
        count = max((len(parents) - parameters.MAX_PARENT_COUNT) // 2, 1)
        parents -= set(sorted(effects, key=effects.__getitem__)[:count])
    return summary.add_selectors(parents)


def _revise_parents(
    summary: Summary, z_scores: Mapping[Test, float], parents: frozenset[int], declared: frozenset[int]
) -> frozenset[int]:
    """Drop the weaker half of the needless parents, and add up to two. Near copies must not go together.

    `z_scores` has the tests of `parents`, and the others whose z-score exceeds DEPENDENT_Z.
    """
    tests = sorted(z_scores, key=z_scores.__getitem__)
    # Moment tests lack the learned shapes, which the pooled matrix has.
    dropped = [
        x
        for test in tests
        if (x := test.key.x) in parents - declared
        and z_scores[test] < parameters.INDEPENDENT_Z
        and not summary.has_shapes(x)
    ]
    added = [
        test.key.x
        for test in reversed(tests[-len(parents) - 10 :])
        if test.key.x not in parents
        and test.verdict != Verdict.INDEPENDENT
        and 2 * _measure_pooled_effect(summary, test.key.x, test.key.y, parents) > abs(test.effect)
    ]
    room = min(2, max(parameters.MAX_PARENT_COUNT - len(parents), 0))
    return summary.add_selectors(parents.difference(dropped[: (len(dropped) + 1) // 2]).union(added[:room]))
