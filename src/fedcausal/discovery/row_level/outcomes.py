"""The keys of row-level tests, and what their outcomes do to the edges."""

from collections.abc import Collection, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.sets import Sets, convert_to_rows, count_members
from fedcausal.discovery.skeleton.state import PairTests, Request, Skeleton, Steps, order_pairs, select_least
from fedcausal.graph.bitsets import pack_words
from fedcausal.independence.moment.covariances import Indices
from fedcausal.independence.parameters import NOTABLE_Z
from fedcausal.protocol.rowlevel_queries import MAX_CONDITIONER_COUNT
from fedcausal.protocol.tester import Method, TestOutcomes, Verdict, create_batch


class RowLevelKey(NamedTuple):
    x: int
    y: int
    given: frozenset[int]
    # The table's other variables, which the test sums over.
    restriction: frozenset[int] = frozenset()


def mark_members(members: Sequence[Collection[int]], variable_count: int) -> NDArray[np.bool_]:
    is_member = np.zeros((len(members), variable_count), np.bool_)
    for row, variables in enumerate(members):
        is_member[row, list(variables)] = True
    return is_member


def pack_sets(members: Sequence[Collection[int]], variable_count: int) -> Sets:
    return pack_words(mark_members(members, variable_count))


def list_set_members(words: Sets) -> frozenset[int]:
    return frozenset(convert_to_rows(words[None])[0].tolist())


def convert_keys(keys: Sequence[RowLevelKey], variable_count: int) -> tuple[Indices, Indices, Sets]:
    x, y = np.array([key[:2] for key in keys], np.int64).reshape(-1, 2).T.copy()
    return x, y, pack_sets([key.given for key in keys], variable_count)


def request_keys(keys: Sequence[RowLevelKey], variable_count: int, method: Method) -> Request:
    x, y, sets = convert_keys(keys, variable_count)
    restrictions = convert_to_rows(pack_sets([key.restriction for key in keys], variable_count))
    return Request(create_batch(x, y, convert_to_rows(sets), restrictions, method), "row_level")


def _store_keys(
    tests: PairTests, keys: Sequence[RowLevelKey], outcomes: TestOutcomes, is_stored: NDArray[np.bool_]
) -> tuple[Indices, Indices]:
    """Store one selected test for each pair, and return those pairs.

    That is the weakest dependent test, or the smallest set that leaves no trace of an effect.
    """
    x, y, sets = convert_keys(keys, len(tests.is_set))
    rows = np.flatnonzero(is_stored)
    sizes = count_members(sets) + (MAX_CONDITIONER_COUNT + 1) * (outcomes.effect > 2 * outcomes.error)
    ranks = np.where(
        outcomes.verdict == Verdict.DEPENDENT, outcomes.effect_lower, outcomes.effect_upper + sizes
    )
    rows = rows[select_least(x[rows], y[rows], ranks[rows])]
    tests.store_tests(x[rows], y[rows], sets[rows], outcomes.select_rows(rows), Method.ROW_LEVEL)
    for key in map(keys.__getitem__, rows.tolist()):
        tests.restrictions[min(key[:2]), max(key[:2])] = key.restriction
    return x[rows], y[rows]


def _set_edges(skeleton: Skeleton, pairs: tuple[Indices, Indices], is_edge: bool) -> None:
    skeleton.is_edge[pairs] = skeleton.is_edge[pairs[::-1]] = is_edge


def apply_row_level_tests(skeleton: Skeleton, keys: Sequence[RowLevelKey], outcomes: TestOutcomes) -> None:
    """Remove, doubt, confirm or restore edges. To change one, a test must exclude the earlier estimate."""
    x, y, sets = convert_keys(keys, len(skeleton.is_edge))
    is_edge, weakest = skeleton.is_edge[x, y], skeleton.weakest.get_tests(x, y)[1]
    effects = np.where(outcomes.verdict == Verdict.UNTESTABLE, 1, outcomes.effect + 2 * outcomes.error)
    skeleton.row_level_effects.update(zip((key[:3] for key in keys), effects.tolist(), strict=True))
    shown = np.where(weakest.verdict == Verdict.DEPENDENT, weakest.effect, weakest.effect_upper / 2)
    # An edge of the proposed order needs more power.
    limits = np.maximum(shown, skeleton.problem.marginals.effect[x, y]) / (1 + skeleton.is_proposed[x, y])
    limits = np.minimum(shown, limits) - outcomes.bias - NOTABLE_Z * outcomes.error
    is_contrary = is_edge & np.isin(outcomes.verdict, (Verdict.INDEPENDENT, Verdict.INCONCLUSIVE))
    # Where a test has the power to remove an edge, another draw of its noise might.
    is_contrary &= (2 * outcomes.effect < shown) | (limits > 0) & ~outcomes.is_significant
    # Leaving out a site is too little evidence against moments.
    is_removed = is_contrary & (outcomes.verdict == Verdict.INDEPENDENT) & ~outcomes.site_specific
    is_removed &= outcomes.effect < np.minimum(shown / 2, limits)
    is_removed &= ~skeleton.find_remainders(x, y, outcomes)
    is_removed &= np.array([key[:3] not in skeleton.doubting_tests for key in keys], np.bool_)
    is_removed &= ~_find_mutual_removals(keys, is_removed)
    is_tighter = (outcomes.verdict == Verdict.INDEPENDENT) & (outcomes.effect_upper < weakest.effect_upper)
    is_removed |= is_tighter & ~is_edge
    # The spread of residuals can differ for other reasons than an edge.
    is_shown = (outcomes.verdict == Verdict.DEPENDENT) & ~outcomes.is_nonlinear
    np.bitwise_or.at(skeleton.confirming_sets, order_pairs(x[is_shown], y[is_shown]), sets[is_shown])
    for key in compress(keys, is_shown):
        skeleton.confirming_tests[min(key[:2]), max(key[:2])].append(key.given)
    is_refuted = np.zeros_like(skeleton.is_edge)
    is_missing = ~is_shown | (outcomes.effect_lower <= weakest.effect_upper - weakest.bias)
    is_refuted[x[is_missing], y[is_missing]] = True
    is_restored = ~is_edge & ~is_refuted[x, y]
    is_settled = is_shown & is_edge & skeleton.doubtful.is_set[order_pairs(x, y)]
    is_settled &= (skeleton.doubtful.get_tests(x, y)[0] == sets).all(axis=1)
    skeleton.doubtful.is_set[order_pairs(x[is_settled], y[is_settled])] = False
    is_weaker = (weakest.verdict != Verdict.DEPENDENT) | (outcomes.effect_lower < weakest.effect_lower)
    is_stored = is_restored | is_settled & is_weaker
    _set_edges(skeleton, _store_keys(skeleton.weakest, keys, outcomes, is_stored), True)
    skeleton.is_restored[order_pairs(x[is_restored], y[is_restored])] = True
    _store_keys(skeleton.doubtful, keys, outcomes, is_contrary)
    _set_edges(skeleton, _store_keys(skeleton.weakest, keys, outcomes, is_removed), False)


def _find_mutual_removals(keys: Sequence[RowLevelKey], is_removed: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Two near copies each separate the other from a third variable, although it depends on one of them."""
    needed: dict[tuple[int, int], frozenset[int]] = {}
    for x, y, given, _ in compress(keys, is_removed):
        needed[x, y] = needed[y, x] = needed.get((x, y), given) & given
    pairs = {
        (a, b) for (a, b), members in needed.items() if any(b in needed.get((a, c), ()) for c in members)
    }
    return np.array([(x, y) in pairs or (y, x) in pairs for x, y, *_ in keys], np.bool_)


def repeat_row_level_tests(skeleton: Skeleton, original: Skeleton) -> Steps[None]:
    """In a replicate, repeat the row-level tests that `original` rests on."""
    for tests in (original.weakest, original.doubtful):
        x, y = np.nonzero(tests.is_set & (tests.methods == Method.ROW_LEVEL))
        keys = [
            RowLevelKey(*pair, list_set_members(tests.sets[pair]), tests.restrictions[pair])
            for pair in zip(x.tolist(), y.tolist(), strict=True)
        ]
        outcomes = yield request_keys(keys, len(skeleton.is_edge), Method.ROW_LEVEL)
        is_dependent = outcomes.verdict == Verdict.DEPENDENT
        if tests is original.doubtful:
            _store_keys(skeleton.doubtful, keys, outcomes, ~is_dependent)
            continue
        skeleton.doubtful.is_set[x[is_dependent], y[is_dependent]] = False
        skeleton.is_restored[x, y] = is_dependent & original.is_restored[x, y]
        _set_edges(skeleton, _store_keys(skeleton.weakest, keys, outcomes, is_dependent), True)
        is_removed = ~original.is_edge[x, y] & (outcomes.verdict == Verdict.INDEPENDENT)
        _set_edges(skeleton, _store_keys(skeleton.weakest, keys, outcomes, is_removed), False)
