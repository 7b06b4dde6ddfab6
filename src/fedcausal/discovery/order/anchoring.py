"""Moves a consensus order towards the one whose families were paid for, as far as the data allow."""

from collections.abc import Sequence
from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.orders import Orders, advance_derived_variables, correct_model, find_precedence
from fedcausal.discovery.order.search import fit_parents
from fedcausal.graph.bitsets import compute_closure
from fedcausal.independence.family import parameters
from fedcausal.independence.moment.summary import Summary

# An order fits as well as another if it needs at most this share more edges.
_MAX_EXCESS_SHARE = 0.01
_REPAIR_COUNT = 6


class OrderAdjuster:
    """Compares orders with the consensus of `orders`, which fit the roster and the knowledge."""

    def __init__(
        self, summary: Summary, knowledge: IndexedKnowledge, orders: Orders, pool: Executor | None
    ) -> None:
        self._summary, self._knowledge, self._orders = summary, knowledge, orders
        self._model = correct_model(summary, orders.all_positions[-1], pool)[1]
        # [cause, effect]
        self._is_edge = self._fit_edges(orders.consensus)

    def fits_as_well(self, order: Sequence[int]) -> bool:
        return self._is_sparse(self._fit_edges(order))

    def approach_order(self, preferred: Sequence[int]) -> list[int]:
        """Follow `preferred`, which may lack variables, except where that needs further edges."""
        orders, is_edge = self._orders, self._is_edge
        positions = np.argsort(orders.consensus, kind="stable")
        must_precede = find_precedence(self._summary, self._knowledge) & (positions[:, None] < positions)
        is_new = ~np.isin(np.arange(len(positions)), preferred)
        # `parent_shares[a, b]` is that of the edge from b to a.
        is_fixed = (orders.parent_shares < parameters.MIN_LINK_SHARE) | is_new[:, None] | is_new
        for _ in range(_REPAIR_COUNT):
            order = self._sort_variables(preferred, must_precede | (is_edge & is_fixed))
            order = advance_derived_variables(self._summary, order, must_precede)
            if self._is_sparse(edges := self._fit_edges(order)):
                return order
            is_added = edges & ~is_edge & ~is_edge.T
            is_affected = np.asarray((is_added | is_added.T).any(axis=0))
            is_fixed |= is_affected[:, None] | is_affected
        return orders.consensus

    def _sort_variables(self, preferred: Sequence[int], must_precede: NDArray[np.bool_]) -> list[int]:
        """Place each variable of `preferred` in turn, after those that must precede it."""
        is_ancestor = compute_closure(must_precede)
        variables = np.array(list(dict.fromkeys([*preferred, *self._orders.consensus])))
        is_placed, order, pending = np.zeros(len(variables), np.bool_), [], variables[::-1].tolist()
        np.fill_diagonal(is_ancestor, False)
        while pending:
            if len(ancestors := variables[is_ancestor[variables, pending[-1]] & ~is_placed[variables]]):
                pending.append(int(ancestors[0]))
            elif not is_placed[variable := pending.pop()]:
                is_placed[variable] = True
                order.append(variable)
        return order

    def _fit_edges(self, order: Sequence[int]) -> NDArray[np.bool_]:
        return fit_parents(self._model, np.array(order)).is_parent.T

    def _is_sparse(self, is_edge: NDArray[np.bool_]) -> bool:
        return bool(is_edge.sum() <= (1 + _MAX_EXCESS_SHARE) * self._is_edge.sum())
