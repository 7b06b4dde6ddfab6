"""Improves the local optima of the order search by iterated local search with partition crossover.

An order's cost is a sum over the variables. So each strongly connected component of the union of two graphs
can take its parents from the cheaper graph, and the result is acyclic.
See journal/bugs/local-optimum-gives-wrong-marks.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.order.search import Optimum, Proposal, create_model, fit_parents, list_optima
from fedcausal.discovery.order.stepwise import Model
from fedcausal.graph.bitsets import compute_closure
from fedcausal.independence.moment.covariances import Indices
from fedcausal.independence.parameters import MIN_ORDERING_EFFECT, MIN_PROPOSED_EFFECT, ORDERING_Z
from fedcausal.numerics.randomness import draw_keys
from fedcausal.protocol.tester import Correlations

# The number of perturbations is the lesser of this count and this budget over edges times features.
_MAX_PERTURBATION_COUNT = 24
_PERTURBATION_BUDGET = 2_000_000
# Lower seeds of `draw_keys` give the starts.
_FIRST_PERTURBATION_SEED = 4
# A perturbation moves one in this many variables.
_PERTURBATION_PERIOD = 4
# Graphs whose costs differ by less than this for each exchanged edge fit equally well.
_TIE_COST = MIN_PROPOSED_EFFECT**2 / 2


def list_proposals(
    correlations: Correlations, orders: Sequence[Indices], must_precede: NDArray[np.bool_], ranks: Indices
) -> list[Proposal]:
    """Return the order to use, and then its rivals.

    Those are the best order without regard to weak edges, one of equal cost with as many other edges as
    possible, and each start's.
    """
    model = create_model(correlations)
    starts = list_optima(model, orders, must_precede, is_near_best=False)
    best, optima = starts[0], starts.copy()
    for optimum in starts[1:]:
        best = _combine_optima(best, optimum, must_precede)
    best, perturbed = _perturb_optimum(model, best, must_precede, ranks)
    optima += perturbed
    is_edge = best.is_parent | best.is_parent.T
    optima.append(_search_other_edges(model, best.order, is_edge, must_precede))
    tied, *others = (
        item._replace(costs=item.costs + _TIE_COST * (item.is_parent & is_edge).sum(axis=1))
        for item in (best, *optima)
    )
    for optimum in others:
        tied = _combine_optima(tied, optimum, must_precede)
    refined = refine_order(correlations, best.order, must_precede, ranks)
    return [refined, *(Proposal(item.order, item.is_parent) for item in (best, tied, *starts))]


def _perturb_optimum(
    model: Model,
    best: Optimum,
    must_precede: NDArray[np.bool_],
    ranks: Indices,
    allows_more_edges: bool = True,
) -> tuple[Optimum, list[Optimum]]:
    """Return `best` with the cheaper components of its perturbations, and the optimum of each of those."""
    optima = list[Optimum]()
    size = (1 + int(best.is_parent.sum())) * len(model.matrix)
    for index in range(min(_MAX_PERTURBATION_COUNT, _PERTURBATION_BUDGET // size)):
        keys = draw_keys(_FIRST_PERTURBATION_SEED + index, ranks)
        is_kept = keys % np.uint64(_PERTURBATION_PERIOD) > 0
        # The moved variables may precede their parents in odd rounds, and follow their children in even ones.
        is_parent = best.is_parent & (is_kept[:, None] if index % 2 else is_kept)
        order = _sort_topologically(best.order[np.argsort(keys[best.order])], is_parent | must_precede.T)
        optima += list_optima(model, [order], must_precede, is_near_best=True)
        best = _combine_optima(best, optima[-1], must_precede, allows_more_edges)
    return best, optima


def refine_order(
    correlations: Correlations, order: Indices, must_precede: NDArray[np.bool_], ranks: Indices | None = None
) -> Proposal:
    """Let the edges that are too weak to be proposed decide between orders of nearly equal cost.

    Such orders can be several moves apart. So if weak edges remain, `ranks` seeds perturbations.
    """
    model, weak = create_model(correlations), create_model(correlations, MIN_ORDERING_EFFECT, ORDERING_Z)
    (found,) = list_optima(weak, [order], must_precede, is_near_best=True)
    # A move without a gain would only replace `order` by an arbitrary one.
    combined = _combine_optima(fit_parents(weak, order, must_precede), found, must_precede)
    best = fit_parents(model, combined.order, must_precede)
    if ranks is not None and (combined.is_parent & ~best.is_parent).any():
        # A distant order that is cheaper with more edges fits the bias of the correlations.
        combined, _ = _perturb_optimum(weak, combined, must_precede, ranks, allows_more_edges=False)
        best = fit_parents(model, combined.order, must_precede)
    return Proposal(best.order, best.is_parent)


def _search_other_edges(
    model: Model, order: Indices, is_edge: NDArray[np.bool_], must_precede: NDArray[np.bool_]
) -> Optimum:
    """Search with a penalty on `is_edge`: a graph of nearly equal cost need not be a local optimum."""
    counts = np.diff(model.starts)
    penalties = model.penalties + _TIE_COST * is_edge.repeat(counts, axis=0).repeat(counts, axis=1)
    (found,) = list_optima(model._replace(penalties=penalties), [order], must_precede, is_near_best=True)
    return fit_parents(model, found.order, must_precede)


def _combine_optima(
    first: Optimum, second: Optimum, must_precede: NDArray[np.bool_], allows_more_edges: bool = True
) -> Optimum:
    """Take from `second` the components in which it is cheaper."""
    is_reachable = compute_closure(first.is_parent | second.is_parent | must_precede.T)
    components = (is_reachable & is_reachable.T).argmax(axis=1)
    is_taken = np.bincount(components, second.costs - first.costs)[components] < -_TIE_COST / 4
    added_counts = np.bincount(components, second.is_parent.sum(axis=1) - first.is_parent.sum(axis=1))
    is_taken &= allows_more_edges | (added_counts[components] <= 0)
    is_parent = np.where(is_taken[:, None], second.is_parent, first.is_parent)
    order = _sort_topologically(first.order, is_parent | must_precede.T)
    return Optimum(order, is_parent, np.where(is_taken, second.costs, first.costs))


def _sort_topologically(order: Indices, is_parent: NDArray[np.bool_]) -> Indices:
    """Move each variable of `order` before the first of its descendants."""
    is_ancestor = compute_closure(is_parent)[np.ix_(order, order)]
    return order[np.lexsort((is_ancestor.sum(axis=1), is_ancestor.argmax(axis=0)))]
