"""Finds the edges that an interaction could induce through a collider.

In X --> T --> Y, let two causes interact in both T and Y. To an additive test their product is a hidden
cause of both, so X and Y are dependent without T and also given it. A row-level test given T and both causes
fits the product. See journal/bugs/interaction-at-collider.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.checks.finding import UnresolvedReason
from fedcausal.discovery.checks.omissions import convert_to_slopes
from fedcausal.discovery.orientation.marks import ARROW, Graph
from fedcausal.discovery.row_level.outcomes import RowLevelKey, list_set_members, pack_sets
from fedcausal.discovery.sets import Sets, count_members, create_singletons
from fedcausal.discovery.skeleton.state import (
    Skeleton,
    Steps,
    order_pairs,
    request_tests,
    select_least_in_groups,
)
from fedcausal.graph.bitsets import pack_words
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.protocol.rowlevel_queries import MAX_CONDITIONER_COUNT
from fedcausal.protocol.tester import Method, Verdict

# The largest dependence that a product leaves between T and Y, relative to the paths through its two factors.
# A cause that acts in only one sex gives about 1.
_MAX_PRODUCT_RATIO = 1.5
# Slopes with opposite signs exceed that ratio, so an edge up to this one is a candidate for a regression.
_MAX_PROBED_RATIO = 8.0
# Paths that further conditioners shrink by more than this factor are mostly indirect.
_MAX_SHRINKAGE = 2.0
# An edge is examined with this many colliders in each direction, neighbours of Y first.
_MAX_PATH_COUNT = 2


class ColliderProbe(NamedTuple):
    key: RowLevelKey
    collider: int
    # The dependence between T and Y that would induce the edge, relative to the paths through both causes.
    product_ratio: float
    # That is under `_MAX_PRODUCT_RATIO`, and no moment test separates T from Y, which takes a cancellation.
    is_plausible: bool


def list_collider_probes(
    skeleton: Skeleton, is_parent: NDArray[np.bool_], graph: Graph
) -> Steps[list[ColliderProbe]]:
    """Return a row-level test for each path that could induce its edge, by ascending `product_ratio`.

    A path is omitted if a row-level test given T and both causes has confirmed the edge.
    """
    paths = _list_paths(skeleton, graph)
    rows, sets, effects = yield from _test_given_colliders(skeleton, is_parent, paths)
    paths = paths[rows]
    products = yield from _measure_paths(paths, sets)
    # Other effects of the causes in `sets` shrink the paths more than they shrink the induced effect.
    minimal = yield from _measure_paths(paths, pack_sets(paths[:, 2:].tolist(), len(is_parent)))
    products = np.clip(minimal, products, _MAX_SHRINKAGE * products)
    ratios = effects / np.maximum(products, 1e-12)
    # If T acts through a mediator, a row-level test may have removed the false edge between T and Y.
    pairs = order_pairs(paths[:, 1], paths[:, 2])
    is_plausible = skeleton.is_edge[pairs] | (skeleton.weakest.methods[pairs] == Method.ROW_LEVEL)
    is_plausible &= ratios < _MAX_PRODUCT_RATIO
    probes, associations = list[ColliderProbe](), skeleton.problem.marginals.effect
    tests = select_least_in_groups(rows, ratios)
    for row in tests[ratios[tests] < _MAX_PROBED_RATIO].tolist():
        x, y, collider, a, b = paths[row].tolist()
        pair = min(x, y), max(x, y)
        if any(tested >= {collider, a, b} for tested in skeleton.confirming_tests[pair]):
            continue
        others = np.array(sorted(list_set_members(sets[row]) - {collider, a, b}), np.int64)
        scores = associations[y] * (associations[x] + associations[x, collider] * associations[collider])
        given = [collider, a, b, *others[np.argsort(-scores[others], kind="stable")].tolist()]
        key = RowLevelKey(*pair, frozenset(given[:MAX_CONDITIONER_COUNT]))
        probes.append(ColliderProbe(key, collider, float(ratios[row]), bool(is_plausible[row])))
    return sorted(probes, key=lambda probe: probe.product_ratio)


def check_colliders(skeleton: Skeleton, is_parent: NDArray[np.bool_], graph: Graph) -> Steps[None]:
    """Doubt the edges of the plausible probes that the regressions have left undecided."""
    for key, collider, _, is_plausible in (yield from list_collider_probes(skeleton, is_parent, graph)):
        if is_plausible:
            skeleton.add_findings(np.array([key.x]), np.array([key.y]), UnresolvedReason.COLLIDER, collider)


def _list_paths(skeleton: Skeleton, graph: Graph) -> Indices:
    """Return rows of X, Y, T and the two strongest possible causes of both T and Y. This needs no test."""
    weakest, marginals = skeleton.weakest.outcomes, skeleton.problem.marginals
    # [effect, cause]. A false edge adds arrowheads, so those of a bidirected edge exclude nothing.
    may_cause = skeleton.is_edge & ((graph.marks != ARROW) | (graph.marks.T == ARROW))
    # A product changes the spread of its effects, which a variable with only linear relations does not show.
    may_cause &= skeleton.problem.omissions.curvatures[:, None] > 0
    effects = (weakest.effect + weakest.effect.T).astype(np.float64) * may_cause
    # A weakest test may have an effect of both ends in its set, and then understates the edge.
    strengths = np.maximum(effects, marginals.effect) * may_cause
    is_shown = (weakest.verdict == Verdict.DEPENDENT) & ~skeleton.is_required
    is_shown |= is_shown.T
    is_related = skeleton.is_edge | (marginals.verdict == Verdict.DEPENDENT)
    paths = [np.zeros((0, 5), np.int64)]
    for y in np.flatnonzero(may_cause.sum(axis=1) > 2).tolist():
        colliders, members = np.flatnonzero(is_related[y]), np.flatnonzero(may_cause[y])
        cells = np.ix_(colliders, members)
        slopes = strengths[cells]
        products = slopes * strengths[y, members]
        rows, ends = np.nonzero((slopes > 0) & is_shown[y, members])
        # A proxy of a cause has large slopes too, but small effects given that cause.
        causes = np.argsort(-products * effects[cells] * effects[y, members], axis=1, kind="stable")[rows, :3]
        order = np.argsort(causes == ends[:, None], axis=1, kind="stable")
        causes = np.take_along_axis(causes, order[:, :2], axis=1)
        first, second = products[rows[:, None], causes].T
        limits = _MAX_PROBED_RATIO * slopes[rows, ends] * (first + second)
        variables = members[ends], np.full_like(ends, y), colliders[rows], members[causes]
        # Effects of 0 tie in the ranking, which can then put T itself among its causes.
        is_open = (first > 0) & (second > 0) & (effects[y, members[ends]] < limits)
        scores = np.zeros_like(slopes)
        scores[rows, ends] = is_open * (limits + skeleton.is_edge[y, colliders[rows]])
        is_open &= scores[rows, ends] >= np.sort(scores, axis=0)[-_MAX_PATH_COUNT, ends]
        paths.append(np.column_stack(variables)[is_open])
    return np.concatenate(paths)


def _test_given_colliders(
    skeleton: Skeleton, is_parent: NDArray[np.bool_], paths: Indices
) -> Steps[tuple[Indices, Sets, NDArray[np.float32]]]:
    """Add T and the causes to the weakest test's set, and to the parents of Y. The draft may omit T in both.

    Return each test's row of `paths`, its set and its effect.
    """
    problem, size, rows = skeleton.problem, len(is_parent), np.tile(np.arange(len(paths)), 2)
    x, y = paths[:, 0], paths[:, 1]
    sets = np.vstack((skeleton.weakest.get_tests(x, y)[0], pack_words(is_parent)[y]))
    ends, required = (pack_sets(columns.tolist(), size)[rows] for columns in (paths[:, :2], paths[:, 2:]))
    sets = problem.coverage.restrict_sets(x[rows], y[rows], (sets | required) & ~ends)
    is_valid = (sets & required == required).all(axis=1) & (count_members(sets) <= problem.max_depth)
    is_valid &= ~(skeleton.find_determined(x[rows], sets) | skeleton.find_determined(y[rows], sets))
    rows, sets = rows[is_valid], sets[is_valid]
    outcomes = yield request_tests(x[rows], y[rows], sets, "separators")
    return rows, sets, np.where(outcomes.verdict == Verdict.UNTESTABLE, np.inf, outcomes.effect)


def _measure_paths(paths: Indices, sets: Sets) -> Steps[Floats]:
    """Return the effect of X on T, times the paths from T to Y through the two causes, all given `sets`."""
    x, y, colliders, a, b = paths.T
    first, second = np.concatenate((x, a, b, a, b)), np.concatenate((colliders, colliders, colliders, y, y))
    ends = create_singletons(first, sets.shape[1]) | create_singletons(second, sets.shape[1])
    outcomes = yield request_tests(first, second, np.tile(sets, (5, 1)) & ~ends, "separators")
    slopes = convert_to_slopes((outcomes.effect * outcomes.is_significant).astype(np.float64)).reshape(5, -1)
    return np.asarray(slopes[0] * (slopes[1] * slopes[3] + slopes[2] * slopes[4]))
