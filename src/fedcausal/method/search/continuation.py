"""Continues a search from a baseline, so that a graph changes only where the new tests say so.

A new search is chaotic: orders of equal cost give other separating sets, and those give other marks. Here the
baseline proposes the order and the sets, and every one is tested again. See journal/nightly-stability.md.
"""

from collections.abc import Sequence
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from fedcausal.method.covariances import Floats, Indices
from fedcausal.method.search.allowance import Allowance
from fedcausal.method.search.marks import ARROW, TAIL
from fedcausal.method.search.order import Proposal, propose_order
from fedcausal.method.search.parents import test_parents
from fedcausal.method.search.row_level import mark_members, pack_sets
from fedcausal.method.search.run import Draft
from fedcausal.method.search.separators import remove_edges
from fedcausal.method.search.skeleton import Problem, Skeleton, Steps, request_tests
from fedcausal.method.search.support import Support
from fedcausal.protocol.baseline import Baseline, SearchState, Variables
from fedcausal.protocol.errors import InputError

# A mark or a separation that the baseline lacks needs this much more support than MIN_SUPPORT.
_SUPPORT_MARGIN = 0.15


def resume_draft(problem: Problem, baseline: Baseline) -> Steps[Draft]:
    """Like `draft_graph`. The order is the baseline's; the proposed edges follow the current correlations."""
    _check_baseline(problem, baseline)
    size, order = len(problem.is_observed), np.array(baseline.state.order, np.int64)
    proposal = propose_order(problem.correlations, [order], problem.knowledge.must_precede, is_near_best=True)
    skeleton = Skeleton(problem, Proposal(order, proposal.is_parent))
    sets = pack_sets([given for given, _ in baseline.separators], size)
    sets = sets.repeat([len(pairs) // 2 for _, pairs in baseline.separators], axis=0)
    x, y = _split_pairs(tuple(chain.from_iterable(pairs for _, pairs in baseline.separators)))
    rows = np.flatnonzero(skeleton.is_edge[x, y])
    x, y, sets = x[rows], y[rows], sets[rows]
    skeleton.record_separations(x, y, sets, (yield request_tests(x, y, sets, "parents")))
    is_parent = yield from test_parents(skeleton, Proposal(order, mark_members(baseline.state.parents, size)))
    return Draft(skeleton, order, is_parent, *(yield from remove_edges(skeleton, is_parent)))


def resume_rivals(problem: Problem, baseline: Baseline) -> list[Proposal]:
    """Keep the rivals' orders too. New ones would dispute other marks every night."""
    orders = [np.array(order, np.int64) for order in baseline.state.rival_orders]
    return [
        propose_order(problem.correlations, [order], problem.knowledge.must_precede, True)._replace(
            order=order
        )
        for order in orders
    ]


def describe_state(draft: Draft, rival_orders: Sequence[Indices], allowance: Allowance) -> SearchState:
    parents = tuple(tuple(np.flatnonzero(row).tolist()) for row in draft.is_parent)
    tables = tuple(tuple(sorted(table)) for table in allowance.tables)
    regressions = tuple((key.x, key.y, *sorted(key.given)) for key in allowance.regressions)
    rivals = tuple(tuple(order.tolist()) for order in rival_orders)
    return SearchState(tuple(draft.order.tolist()), parents, tables, regressions, rivals)


def read_claims(baseline: Baseline | None, size: int) -> tuple[NDArray[np.bool_], NDArray[np.int8]]:
    """Return the pairs that `baseline` separates, and its mark at b for [a, b]."""
    is_separated, marks = np.zeros((size, size), np.bool_), np.zeros((size, size), np.int8)
    if baseline:
        for pairs in (baseline.row_level_separations, *(pairs for _, pairs in baseline.separators)):
            is_separated[_split_pairs(pairs)] = True
        is_separated[_split_pairs((*baseline.edges, *baseline.edges[::-1]))] = False
        marks[_split_pairs(baseline.arrows)], marks[_split_pairs(baseline.tails)] = ARROW, TAIL
    return is_separated | is_separated.T, marks


def add_hysteresis(support: Support, baseline: Baseline | None) -> Support:
    """Shift the shares against each claim that the baseline lacks, so that none flickers at its threshold.

    No claim needs less than without a baseline.
    """
    if baseline is None:
        return support

    def shift_shares(shares: Floats, pairs: Variables, inside: float, outside: float) -> Floats:
        shifts = np.full(shares.shape, outside)
        shifts[_split_pairs(pairs)] = inside
        # Rounding keeps a share that lands on a threshold there.
        return np.round(shares + shifts, 6)

    edges = (*baseline.edges, *baseline.edges[::-1])
    return Support(
        listed=shift_shares(support.listed, edges, 2 * _SUPPORT_MARGIN, 0.0),
        dependent=shift_shares(support.dependent, edges, _SUPPORT_MARGIN, 0.0),
        clear=support.clear,
        arrows=shift_shares(support.arrows, baseline.arrows, 0.0, -_SUPPORT_MARGIN),
        tails=shift_shares(support.tails, baseline.tails, 0.0, -_SUPPORT_MARGIN),
    )


def _split_pairs(pairs: Variables) -> tuple[Indices, Indices]:
    return np.array(pairs[::2], np.int64), np.array(pairs[1::2], np.int64)


def _check_baseline(problem: Problem, baseline: Baseline) -> None:
    """A baseline can come from a bundle or a graph file, and compiled kernels do not check their indices."""
    state, variables = baseline.state, problem.variables.tolist()
    pair_lists = [
        baseline.edges,
        baseline.row_level_separations,
        baseline.arrows,
        baseline.tails,
        *(pairs for _, pairs in baseline.separators),
    ]
    queries = [*state.tables, *state.regressions]
    groups = [
        *queries,
        *pair_lists,
        *state.parents,
        *(given for given, _ in baseline.separators),
    ]
    if not (
        all(sorted(order) == sorted(variables) for order in (state.order, *state.rival_orders))
        and len(state.parents) == len(problem.is_observed)
        and set(chain.from_iterable(groups)) <= set(variables)
        and all(len(set(query)) == len(query) >= 2 for query in queries)
        and all(len(pairs) % 2 == 0 for pairs in pair_lists)
        and all(
            set(given).isdisjoint(pairs) and len(given) <= problem.max_depth
            for given, pairs in baseline.separators
        )
    ):
        raise InputError("the graph's baseline does not fit the variables and max_depth of the search")
