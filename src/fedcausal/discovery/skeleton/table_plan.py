"""Chooses the contingency tables of a round, if nearly all variables of the study are discrete.

Discrete causes can interact in any pattern. An additive test then misses what a conditioner explains, and the
pooled matrix predicts no separating set. See journal/contingency-tables.md.
"""

import math
from collections.abc import Iterator, Set

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.design import Regression
from fedcausal.independence.family.verdicts import Test
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_correlations
from fedcausal.numerics.linear_algebra import compute_norm
from fedcausal.protocol.family_queries import MAX_TABLE_CELL_COUNT, MAX_TABLE_VARIABLE_COUNT
from fedcausal.protocol.tester import Verdict

# With fewer such variables, a few tables would need a large part of the price.
_MIN_TABULAR_SHARE = 0.9
# Additive tests are saturated with fewer conditioners.
_MIN_GIVEN_COUNT = 2
_MAX_LEVEL_COUNT = 8
# For each round.
_MAX_TABLE_COUNT, _MAX_CELL_COUNT = 1000, 250_000
# For each pair.
_MAX_ADDED_COUNT = 3
_MAX_SUBSTITUTE_VARIANCE = 0.7


def plan_tables(evidence: Evidence) -> list[Regression]:
    """Return the tables of the tests given the parents, and then those of other sets."""
    summary = evidence.summary
    tabular = frozenset(item for item in evidence.order if _is_tabular(summary, item))
    if len(tabular) < _MIN_TABULAR_SHARE * len(evidence.order):
        return []
    answered = {
        (item.child, x, item.variables)
        for item in evidence.tester.regressions.values()
        for x in item.tested
        if item.is_table
    }
    tables, sizes = [], dict[frozenset[int], int]()
    for item in dict.fromkeys(_propose_tables(evidence)):
        variables = item.variables | {item.child}
        size = _count_cells(summary, variables)
        is_affordable = len(sizes) < _MAX_TABLE_COUNT and sum(sizes.values()) + size <= _MAX_CELL_COUNT
        if (
            variables <= tabular
            and len(item.variables) > _MIN_GIVEN_COUNT
            and _fits_table(summary, variables)
            and (is_affordable or variables in sizes)
            and not all((item.child, x, item.variables) in answered for x in item.tested)
            and summary.estimate_row_count(variables)
            > parameters.MIN_ROW_SHARE * summary.estimate_row_count({item.child, *item.tested})
        ):
            tables.append(item)
            sizes[variables] = size
    return tables


def _count_cells(summary: Summary, variables: Set[int]) -> int:
    return math.prod(len(summary.dictionary.variables[item].levels) for item in variables)


def _is_tabular(summary: Summary, variable: int) -> bool:
    level_count = len(summary.dictionary.variables[variable].levels)
    return (
        0 < level_count <= _MAX_LEVEL_COUNT
        and variable not in summary.selectors
        and not summary.has_follow_up(variable)
    )


def _create_table(y: int, members: Set[int], tested: Set[int], is_challenge: bool = False) -> Regression:
    variables = frozenset({*members, *tested})
    return Regression(y, frozenset(members), frozenset(tested), variables, 0.0, is_challenge, is_table=True)


def _propose_tables(evidence: Evidence) -> Iterator[Regression]:
    """Yield the most useful tables first."""
    children = [y for y in evidence.order if y not in evidence.summary.inputs]
    for y in children:
        yield _create_table(y, evidence.parents[y], evidence.parents[y])
    tests = [
        test
        for (x, y), test in evidence.tests.items()
        if y in children
        and not evidence.knowledge.is_required[x, y]
        and evidence.summary.observed_shares[x, y]
    ]
    joined = [test for test in tests if test.verdict != Verdict.INDEPENDENT]
    doubted = [
        test
        for test in tests
        if evidence.edge_probabilities[test.key.pair] > parameters.CANDIDATE_PROBABILITY
        or abs(test.effect) > parameters.DEPENDENT_Z * test.error
    ]
    for x, y in (test.key.pair for test in joined + doubted):
        if x not in evidence.parents[y]:
            yield _create_table(y, evidence.parents[y], {x})
    sets = [list(dict.fromkeys(_list_other_sets(evidence, test))) for test in joined]
    for rank in range(max(map(len, sets), default=0)):
        for test, own_sets in zip(joined, sets, strict=True):
            for given in own_sets[rank : rank + 1]:
                members = _trim_set(evidence.summary, test, given) | {test.key.x}
                yield _create_table(test.key.y, members, {test.key.x}, is_challenge=True)


def _trim_set(summary: Summary, test: Test, given: frozenset[int]) -> frozenset[int]:
    """Drop the members of the set of `test` that matter least to its later variable, until a table fits."""
    x, y = test.key.pair
    while not _fits_table(summary, given | {x, y}) and (members := sorted(given & test.key.given)):
        effects = {
            item: compute_norm(compute_correlations(summary, item, y, given - {item})) for item in members
        }
        given -= {min(effects, key=effects.__getitem__)}
    return given


def _fits_table(summary: Summary, variables: Set[int]) -> bool:
    return (
        len(variables) <= MAX_TABLE_VARIABLE_COUNT
        and _count_cells(summary, variables) <= MAX_TABLE_CELL_COUNT
    )


def _list_other_sets(evidence: Evidence, test: Test) -> Iterator[frozenset[int]]:
    """Yield the sets that moment tests leave open, and those with common neighbours of the pair."""
    x, y = test.key.pair
    given, (is_linked, _, is_excluded) = evidence.parents[y] - {x}, evidence.neighbourhoods
    challenges = evidence.open_challenges.get((x, y), [])[: parameters.MAX_CHALLENGE_COUNT]
    yield from (item.key.given for item in challenges)
    starts, matrix, _ = evidence.summary.correlations
    squares = np.add.reduceat(matrix[evidence.summary.list_rows([x])] ** 2, starts[:-1], axis=1).sum(axis=0)
    squares *= np.add.reduceat(matrix[evidence.summary.list_rows([y])] ** 2, starts[:-1], axis=1).sum(axis=0)
    is_common = is_linked[x] & is_linked[y] & ~(is_excluded[:, x] & is_excluded[:, y])
    # The parents of y explain much of these neighbours of x, so their own tests can miss an edge.
    is_substitute = (
        is_linked[x] & (evidence.residual_variances[y] < _MAX_SUBSTITUTE_VARIANCE) & ~is_excluded[:, y]
    )

    def select_strongest(flags: NDArray[np.bool_], count: int) -> list[int]:
        variables = set(np.flatnonzero(flags).tolist()) - given - {y}
        return sorted(variables, key=lambda item: (-squares[item], item))[:count]

    added = select_strongest(is_common, _MAX_ADDED_COUNT)
    extended, remaining = given, select_strongest(is_common, len(is_common))
    for _ in added:
        # A common cause shrinks the additive effect, although an interaction leaves a part of it.
        effects = {
            item: compute_norm(compute_correlations(evidence.summary, x, y, extended | {item}))
            for item in remaining
            if item not in extended
        }
        extended |= {min(effects, key=effects.__getitem__)}
        yield extended
    yield from (given | {item} for item in select_strongest(is_substitute & ~is_common, 1) + added)
    if colliders := given.intersection(np.flatnonzero(is_common).tolist()):
        yield given - colliders
    if added:
        yield evidence.parents[x].union(added)
