"""One run of the method: on the data as released, or on one replicate."""

from collections.abc import Sequence
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.checks.colliders import check_colliders
from fedcausal.discovery.checks.finding import UnresolvedReason
from fedcausal.discovery.checks.withdrawals import replace_imprecise_separators, withdraw_claims
from fedcausal.discovery.order.recombination import list_proposals, refine_order
from fedcausal.discovery.order.sampling import create_pairwise_model, sample_orders
from fedcausal.discovery.order.search import Proposal, propose_order
from fedcausal.discovery.orientation.facts import (
    Facts,
    minimize_separators,
    plan_comparisons,
)
from fedcausal.discovery.orientation.marks import Graph
from fedcausal.discovery.row_level.outcomes import repeat_row_level_tests
from fedcausal.discovery.skeleton.parents import repeat_precise_separations, repeat_separations, test_parents
from fedcausal.discovery.skeleton.separators import NO_OBSTACLE, find_obstacles, remove_edges
from fedcausal.discovery.skeleton.state import Problem, Skeleton, Steps
from fedcausal.independence.moment.covariances import Indices
from fedcausal.numerics.randomness import draw_keys
from fedcausal.protocol.tester import Correlations

# One start of the order search can end in a local optimum, which another draw of the noise would not reach.
_START_COUNT = 4
_MAX_RIVAL_COUNT = 4
_CHAIN_COUNT = 16
# A rival's tests grow with the square of the mean degree, so a denser graph has one rival less.
_MAX_SPARSE_DEGREE = 20


class Draft(NamedTuple):
    """The edges that moment tests leave, and marks that assume all of them to exist."""

    skeleton: Skeleton
    order: Indices
    is_parent: NDArray[np.bool_]
    facts: Facts
    graph: Graph


class Run(NamedTuple):
    skeleton: Skeleton
    obstacles: NDArray[np.int16]
    # The edges with a verdict for every set that could separate them.
    is_certain: NDArray[np.bool_]


def search_orders(problem: Problem) -> list[Proposal]:
    """Return the best order, and then those of the rivals."""
    ranks = problem.ranks[problem.variables]
    keys = [ranks, -ranks, *(draw_keys(start, ranks) for start in range(2, _START_COUNT))]
    orders = [problem.knowledge.sort_variables(problem.variables[np.argsort(key)]) for key in keys]
    return list_proposals(problem.correlations, orders, problem.knowledge.must_precede, problem.ranks)


def sample_causal_orders(problem: Problem, pool: Executor | None = None) -> NDArray[np.int16]:
    """Return the positions of all chains, as [sample, variable]. `pool` has no effect on the result."""
    model, ranks = create_pairwise_model(problem.correlations), problem.ranks[problem.variables]

    def run_chain(seed: int) -> NDArray[np.int16]:
        start = problem.knowledge.sort_variables(problem.variables[np.argsort(draw_keys(seed, ranks))])
        return sample_orders(model, start, problem.knowledge.must_precede, seed)

    return np.vstack(list((pool.map if pool else map)(run_chain, range(_CHAIN_COUNT))))


def draft_graph(problem: Problem, proposal: Proposal) -> Steps[Draft]:
    skeleton = Skeleton(problem, proposal)
    is_parent = yield from test_parents(skeleton, proposal)
    return Draft(skeleton, proposal.order, is_parent, *(yield from remove_edges(skeleton, is_parent)))


def replicate_draft(original: Draft, correlations: Correlations) -> Steps[Draft]:
    """Draft a replicate, starting from the order, the separating sets and the parents of `original`."""
    problem = original.skeleton.problem
    must_precede = problem.knowledge.must_precede
    proposal = propose_order(correlations, [original.order], must_precede, is_near_best=True)
    order, is_parent = refine_order(correlations, proposal.order, must_precede)
    skeleton = Skeleton(problem, Proposal(order, is_parent))
    yield from repeat_separations(skeleton, original.skeleton)
    is_parent = yield from test_parents(skeleton, Proposal(order, is_parent | original.is_parent))
    yield from repeat_precise_separations(skeleton, original.skeleton)
    yield from repeat_row_level_tests(skeleton, original.skeleton)
    return Draft(skeleton, order, is_parent, *(yield from remove_edges(skeleton, is_parent)))


def draft_rivals(original: Draft, proposals: Sequence[Proposal]) -> Steps[list[Draft]]:
    """Draft the graphs of the other local optima, one of which another draw of the noise might select."""
    problem, rivals, seen = original.skeleton.problem, list[Draft](), [original.skeleton.is_proposed]
    is_dense = int(original.skeleton.is_proposed.sum()) > _MAX_SPARSE_DEGREE * len(problem.variables)
    for proposal in proposals:
        if len(rivals) == _MAX_RIVAL_COUNT - is_dense:
            break
        skeleton = Skeleton(problem, proposal)
        if not any(np.array_equal(skeleton.is_proposed, other) for other in seen):
            seen.append(skeleton.is_proposed)
            is_parent = yield from test_parents(skeleton, proposal)
            yield from repeat_precise_separations(skeleton, original.skeleton)
            yield from repeat_row_level_tests(skeleton, original.skeleton)
            facts, graph = yield from remove_edges(skeleton, is_parent)
            rivals.append(Draft(skeleton, proposal.order, is_parent, facts, graph))
    return rivals


def finish_graph(draft: Draft, rivals: Sequence[Draft]) -> Steps[Run]:
    """Withdraw the claims that other tests, or the graphs of other orders, contradict."""
    skeleton, facts = draft.skeleton, draft.facts
    obstacles = find_obstacles(skeleton, draft.graph)
    is_doubted = skeleton.doubtful.is_set | skeleton.doubtful.is_set.T | (obstacles != NO_OBSTACLE)
    is_doubted |= skeleton.has_skipped_test
    is_certain = skeleton.is_edge & (~is_doubted | skeleton.is_required)
    # Without both edges, only a member of a minimal separator is known to be an ancestor of an end.
    x, middle, y = facts.triples.T
    is_unproven = (
        ~facts.is_collider & (facts.strengths > 0) & ~(is_certain[x, middle] & is_certain[middle, y])
    )
    # A smaller separator may have a connector that some site holds.
    undecided = np.flatnonzero(facts.strengths == 0)
    is_unproven[undecided] = plan_comparisons(skeleton, facts.triples[undecided]).is_indirect
    is_changed = np.zeros_like(is_certain)
    is_changed[x[is_unproven], y[is_unproven]] = True
    yield from minimize_separators(skeleton, *np.nonzero(is_changed))
    yield from replace_imprecise_separators(skeleton, draft.is_parent)
    yield from withdraw_claims(skeleton, draft.is_parent, draft.graph, [rival.skeleton for rival in rivals])
    yield from check_colliders(skeleton, draft.is_parent, draft.graph)
    return Run(
        skeleton,
        obstacles,
        is_certain & (skeleton.first_reasons + skeleton.first_reasons.T == UnresolvedReason.NONE),
    )
