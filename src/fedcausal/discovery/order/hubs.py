"""Corrects the order's input for common causes that the moments adjust for only in part.

Such a cause leaves a clique among its effects, and the sampler then puts it after them, where no family can
test them given it. The corrections only change the order. Every claim still rests on tests.
See journal/hard-cases.md.
"""

from collections.abc import Iterator
from concurrent.futures import Executor
from itertools import combinations
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.bitsets import compute_closure, find_ancestors
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.matrix_repair import repair_matrix
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_covariances
from fedcausal.independence.parameters import MIN_RESIDUAL_VARIANCE
from fedcausal.numerics.conditioning import condition_on_sets
from fedcausal.protocol.tester import Correlations
from fedcausal.runtime.bounded_map import map_on_few_threads

Flags = NDArray[np.bool_]

# A variable's variance is uncertain if moments may leave this share of a path through it.
_MIN_UNADJUSTED_SHARE = 0.03
# From this share on, moments cannot tell a mediator from a common effect.
_MIN_MEDIATOR_SHARE = 0.3
# Bounds the factor by which missing or clipped values, or a subgroup, change a variance.
_MAX_VARIANCE_RATIO = 6.0
# A model fits a correlation if it leaves this share of it, or this many standard errors.
_FIT_SHARE, _FIT_Z = 0.3, 3.0
# A corrected variance must remove this many more edges than it adds.
_MIN_REMOVED_COUNT = 3
# An effect of two causes correlates this much with each, and loads this much on their omitted product.
_MIN_LOADING = 0.1
# Two causes are independent if they correlate less than this share of the path through a common neighbour,
# beyond a margin of under the second share. A path cancels an edge by chance about as often as their sum.
_MAX_PATH_SHARE, _MAX_MARGIN_SHARE = 0.02, 0.1
# So many effects with one common factor are evidence enough, even if the margin is wider.
_MIN_CLIQUE_SIZE = 6
_MAX_NEIGHBOUR_COUNT = 16
# An effect has at most this many neighbours outside its group of effects, or twice the size of that group.
_MAX_OTHER_NEIGHBOUR_COUNT = 5


class JointCauses(NamedTuple):
    causes: list[int]
    effects: list[int]
    # The graph has an effect before a cause, and is just as sparse. The moments cannot choose.
    is_tied: bool


def correct_variances(summary: Summary, is_parent: Flags, pool: Executor | None = None) -> Correlations:
    """Return `order_correlations`, with the variance of each incomplete or clipped cause that fits best.

    If z is missing by its own value, all its correlations are wrong by one factor. Each edge between two of
    its neighbours vanishes at some variance of z, and those variances agree if z is the only common cause.
    `is_parent` is [effect, cause], of one sampled graph.
    """
    starts, matrix, errors = correlations = summary.order_correlations
    is_linked, variances, corrected = is_parent | is_parent.T, np.ones(len(is_parent)), matrix.copy()
    is_ancestor = compute_closure(is_parent.T)

    def fit_hub(hub: int) -> float:
        neighbours = _select_neighbours(correlations, is_linked[hub], hub)
        return _fit_variance(correlations, is_parent, is_ancestor, hub, neighbours)

    hubs = np.flatnonzero(_measure_uncertain_shares(summary) > _MIN_UNADJUSTED_SHARE).tolist()
    hubs = [hub for hub in hubs if not summary.is_categorical(hub) and not summary.has_shapes(hub)]
    variances[hubs] = map_on_few_threads(pool, fit_hub, hubs)
    # A subgroup's variables share only the part of a common cause's variance that lies in their subgroup.
    for selector in sorted(set(summary.selectors.values())):
        is_member = np.array([summary.selectors.get(item) == selector for item in range(len(is_parent))])
        for hub in np.flatnonzero((is_linked[is_member].sum(axis=0) > 2) & ~is_member).tolist():
            members = _select_neighbours(correlations, is_linked[hub] & is_member, hub)
            rows, variance = (
                starts[members],
                _fit_variance(
                    correlations,
                    is_parent,
                    is_ancestor,
                    hub,
                    members,
                    summary.subgroup_shares[members[0], members[0]],
                ),
            )
            paths = np.outer(matrix[starts[hub], rows], matrix[starts[hub], rows]) * (1 - np.eye(len(rows)))
            corrected[np.ix_(rows, rows)] -= paths * (1 / variance - 1)
    deviations = np.sqrt(variances).repeat(np.diff(starts))
    owners = np.arange(len(variances)).repeat(np.diff(starts))
    scaled = np.where(owners[:, None] == owners, matrix, corrected / np.outer(deviations, deviations))
    if (scaled == matrix).all():
        return correlations
    identity = np.eye(len(matrix))
    repaired = repair_matrix(scaled - MIN_RESIDUAL_VARIANCE * identity, errors, pool)
    return Correlations(starts, repaired + MIN_RESIDUAL_VARIANCE * identity, errors)


def _measure_uncertain_shares(summary: Summary) -> Floats:
    """A tail can carry a far larger share of an effect than of the variance."""
    return np.asarray(summary.unadjusted_shares + [3 * basis.omitted_share for basis in summary.bases])


def advance_mediators(summary: Summary, order: list[int], is_parent: Flags, must_precede: Flags) -> list[int]:
    """Return an equivalent order in which an incomplete variable precedes two parents that it may separate.

    Reversing a covered edge, whose ends have the same other parents, changes no independence (Chickering,
    UAI 1995). A family can then test the two parents given the variable.
    """
    (starts, matrix, _), order, is_parent = summary.correlations, order.copy(), is_parent.copy()
    for hub in np.flatnonzero(_measure_uncertain_shares(summary) > _MIN_MEDIATOR_SHARE).tolist():
        parents = [item for item in order[: order.index(hub)] if is_parent[hub, item]]
        if len(parents) < 2:
            continue
        *others, last = parents
        row, (first, second) = matrix[starts[hub]], starts[[others[-1], last]]
        is_covered = set(np.flatnonzero(is_parent[last]).tolist()) == set(others)
        is_free = not must_precede[order[order.index(last) : order.index(hub)], hub].any()
        if (
            is_covered
            and is_free
            and _FIT_SHARE < row[first] * row[second] / matrix[first, second] < 1 / _FIT_SHARE
        ):
            order.remove(hub)
            order.insert(order.index(last), hub)
            is_parent[hub, last], is_parent[last, hub] = False, True
    return order


def _fit_variance(
    correlations: Correlations,
    is_parent: Flags,
    is_ancestor: Flags,
    hub: int,
    neighbours: list[int],
    share: float = 1.0,
) -> float:
    """`share` is that of the records in which `neighbours` vary."""
    starts, matrix, errors = correlations
    if is_parent[np.ix_(neighbours, neighbours)].sum() < _MIN_REMOVED_COUNT:
        return 1.0
    pairs = np.array(list(combinations(neighbours, 2)))
    x, y = pairs.T
    is_swapped = is_ancestor[y, x] | (~is_parent[y, hub] & ~is_parent[y, x])
    pairs[is_swapped] = pairs[is_swapped, ::-1]
    x, y = np.array(pairs[is_parent[y, x] | is_parent[y, hub]].T, order="C")
    is_given, owners = is_parent[y], np.repeat(np.arange(len(is_parent)), np.diff(starts))
    is_given[:, hub] = is_given[np.arange(len(x)), x] = False
    features = starts[np.column_stack([x, y, np.full_like(x, hub)])]
    blocks = condition_on_sets(matrix, features, is_given.take(owners, axis=1))
    covariances, paths = blocks[:, 0, 1], blocks[:, 0, 2] * blocks[:, 1, 2]
    explained = matrix[starts[hub], starts[hub]] - blocks[:, 2, 2]
    pair_errors, is_edge = errors[starts[x], starts[y]], is_parent[y, x]
    roots = explained + paths / np.where(covariances == 0, 1e-12, covariances)
    variance = float(np.median(roots))
    if not 1 / _MAX_VARIANCE_RATIO < variance / share < _MAX_VARIANCE_RATIO:
        return 1.0
    remainders = np.abs(covariances - paths / np.maximum(variance - explained, MIN_RESIDUAL_VARIANCE))
    is_removed = remainders < _FIT_SHARE * np.abs(covariances) + _FIT_Z * pair_errors
    removed_count = is_edge.sum() - (~is_removed).sum()
    return variance if removed_count >= max(_MIN_REMOVED_COUNT, is_edge.sum() / 2) else 1.0


def add_joint_causes(summary: Summary, is_parent: Flags, must_precede: Flags) -> Flags:
    """Return `must_precede`, with two independent causes before the effects that share their product."""
    must_precede = must_precede.copy()
    for causes, effects, is_tied in list_joint_causes(summary, is_parent):
        is_later = np.array([find_ancestors(must_precede, item)[effects] for item in causes])
        must_precede[np.ix_(causes, effects)] |= ~is_later & (not is_tied)
    return must_precede


def list_joint_causes(summary: Summary, is_parent: Flags) -> Iterator[JointCauses]:
    """Yield two independent causes, and their effects that share one further factor, such as their product.

    A variable that depends on two independent ones is an ancestor of neither, unless paths cancel. A
    cancellation would not also leave one common factor among the effects.
    """
    starts, matrix, errors = summary.order_correlations
    is_linked = is_parent | is_parent.T
    first = matrix[np.ix_(starts[:-1], starts[:-1])]
    is_strong = np.abs(first) > _MIN_LOADING
    is_strong[list(summary.inputs)] = is_strong[:, list(summary.inputs)] = False
    is_close = is_linked & is_strong
    close_counts = is_close.sum(axis=1)
    for a, b, is_effect in _list_common_effects(
        first, errors[np.ix_(starts[:-1], starts[:-1])], is_strong, is_linked
    ):
        # Each pair of a variable's other neighbours is a chance for a cancellation. Age has hundreds.
        other_counts = close_counts - is_close[:, is_effect].sum(axis=1)
        is_hub = other_counts > max(_MAX_OTHER_NEIGHBOUR_COUNT, 2 * is_effect.sum())
        is_effect &= ~is_hub
        effects = _select_neighbours(summary.order_correlations, is_effect, a)
        if _count_excess_edges(is_parent, (a, b), effects) < 0:
            continue
        # Paths can cancel the correlation of a further effect with one cause.
        is_effect |= (is_strong[a] | is_strong[b]) & (
            2 * is_linked[effects].sum(axis=0) > max(len(effects), 4)
        )
        is_effect[[a, b]] = False
        effects = _select_neighbours(summary.order_correlations, is_effect & ~is_hub, a)
        effects = _find_factor_members(summary.order_correlations, is_parent, (a, b), effects)
        if (excess_count := _count_excess_edges(is_parent, (a, b), effects)) >= 0:
            is_reversed = is_parent[np.ix_((a, b), effects)].any()
            yield JointCauses([a, b], effects, bool(is_reversed and not excess_count))


def _list_common_effects(
    correlations: Floats, errors: Floats, is_strong: Flags, is_linked: Flags
) -> Iterator[tuple[int, int, Flags]]:
    """Yield two variables with a close common neighbour, and the several others beside whose paths their
    own correlation is negligible. The matrices are by variable.
    """
    is_close = is_linked & is_strong
    for a, row in enumerate(is_close):
        others = a + 1 + np.flatnonzero(is_close[row, a + 1 :].any(axis=0))
        is_effect = is_strong[a] & is_strong[others] & (is_linked[a] | is_linked[others])
        is_effect[:, a] = is_effect[np.arange(len(others)), others] = False
        paths, margins = np.abs(correlations[a] * correlations[others]), 2 * errors[a, others, None]
        excesses = np.abs(correlations[a, others, None]) - _MAX_PATH_SHARE * paths
        is_effect &= (excesses < 2 * margins) & (margins < paths)
        is_clique = is_effect.sum(axis=1, keepdims=True) >= _MIN_CLIQUE_SIZE
        is_effect &= is_clique | (excesses < margins) & (margins < _MAX_MARGIN_SHARE * paths)
        for index in np.flatnonzero(is_effect.sum(axis=1) > 1).tolist():
            yield a, int(others[index]), is_effect[index]


def _count_excess_edges(is_parent: Flags, causes: tuple[int, int], effects: list[int]) -> int:
    """Return how many more edges the graph has among the variables than the causes and a factor need."""
    variables = [*causes, *effects]
    parameter_count = 2 * len(effects) + min(len(effects), len(effects) * (len(effects) - 1) // 2)
    return int(is_parent[np.ix_(variables, variables)].sum()) - parameter_count if len(effects) > 1 else -1


def _find_factor_members(
    correlations: Correlations, is_parent: Flags, causes: tuple[int, ...], effects: list[int]
) -> list[int]:
    """Return those of `effects` that load on a common factor given `causes`, if one factor fits them."""
    starts, matrix, errors = correlations
    is_shared = 2 * is_parent[effects].sum(axis=0) > len(effects)
    given = sorted({*causes, *np.flatnonzero(is_shared).tolist()} - set(effects))
    covariances = compute_covariances(matrix, starts[effects].tolist(), _list_rows(starts, given))
    deviations = np.sqrt(covariances.diagonal())
    is_pair = ~np.eye(len(effects), dtype=np.bool_)
    partials = covariances / np.outer(deviations, deviations) * is_pair
    loadings = _fit_loadings(partials)
    best = int(np.abs(loadings).argmax())
    is_other = is_pair & (np.arange(len(effects)) != best) & (np.arange(len(effects)) != best)[:, None]
    remainders = (partials - np.outer(partials[best], partials[best]))[is_other]
    if len(remainders) and np.median(np.abs(remainders)) < _FIT_SHARE * np.median(np.abs(partials[is_other])):
        # That variable is the factor itself: a third cause.
        others = effects[:best] + effects[best + 1 :]
        return _find_factor_members(correlations, is_parent, (*causes, effects[best]), others)
    fitted = np.outer(loadings, loadings)
    tolerances = _FIT_Z * errors[np.ix_(starts[effects], starts[effects])] / np.outer(deviations, deviations)
    is_member = np.abs(loadings) > _MIN_LOADING
    is_pair &= np.outer(is_member, is_member)
    is_fitted = np.abs(partials - fitted) < _FIT_SHARE * np.abs(fitted) + tolerances
    is_evident = np.abs(fitted) > tolerances
    # A few effects may also cause each other.
    if not is_pair.any() or (is_fitted & is_evident)[is_pair].mean() < 0.75:
        return []
    return [effect for effect, flag in zip(effects, is_member, strict=True) if flag]


def _fit_loadings(partials: Floats) -> Floats:
    """Fit one factor by the median of the tetrad ratios, which ignores a few direct effects."""
    size = len(partials)
    squares = np.abs(partials).max(axis=1)
    for index in range(size if size > 2 else 0):
        first, second = np.array(list(combinations([item for item in range(size) if item != index], 2))).T
        products, others = partials[index, first] * partials[index, second], partials[first, second]
        squares[index] = max(np.median(products * others / (others**2 + 1e-12)), 0)
    anchor = int(squares.argmax())
    return np.asarray(np.sqrt(squares.clip(0, 1)) * np.where(partials[anchor] < 0, -1, 1))


def _select_neighbours(correlations: Correlations, is_neighbour: Flags, variable: int) -> list[int]:
    """Return the neighbours that correlate most with `variable`."""
    starts, matrix, _ = correlations
    neighbours = np.flatnonzero(is_neighbour)
    ranks = np.argsort(-np.abs(matrix[starts[variable], starts[neighbours]]), kind="stable")
    return sorted(neighbours[ranks[:_MAX_NEIGHBOUR_COUNT]].tolist())


def _list_rows(starts: NDArray[np.int64], variables: list[int]) -> list[int]:
    return [row for variable in variables for row in range(starts[variable], starts[variable + 1])]
