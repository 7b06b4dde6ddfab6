"""Reduces sampled causal orders to one order for the plan, and to the graphs that compete with it."""

from collections.abc import Callable
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.order.hubs import (
    JointCauses,
    add_joint_causes,
    advance_mediators,
    correct_variances,
    list_joint_causes,
)
from fedcausal.discovery.order.sampling import (
    FULL_CHAIN,
    PILOT_CHAIN,
    ChainLength,
    continue_chain,
    create_pairwise_model,
    sample_orders,
)
from fedcausal.discovery.order.search import fit_parents
from fedcausal.discovery.order.stepwise import Model
from fedcausal.graph.bitsets import compute_closure, find_ancestors
from fedcausal.independence.family import parameters
from fedcausal.independence.moment.covariances import Indices
from fedcausal.independence.moment.result_cache import cache_results
from fedcausal.independence.moment.summary import Summary
from fedcausal.numerics.randomness import draw_keys
from fedcausal.runtime.bounded_map import map_with_caller, run_side_tasks

# The number of samples whose parents are fitted.
_GRAPH_COUNT = 48
_SWEEP_COUNT = 5
_CHAIN_COUNT = 8
# A chain is stuck if its cost exceeds the median by this share.
_MAX_EXCESS_SHARE = 0.04
_REFINEMENT_SAMPLE_COUNT = 15
# A second consensus replaces the first if it needs this many fewer edges.
_MIN_REMOVED_COUNT = 5
# The bias share rises to this, as the share of the edges that it would remove crosses the range.
_MAX_BIAS_SHARE, _REMOVED_SHARE_RANGE = 0.28, (0.06, 0.12)
# A smaller graph counts as this many edges, so that a few cannot raise the bias share.
_MIN_EDGE_COUNT = 150
# One factor fits any three variables.
_MIN_FACTOR_SIZE = 4


@dataclass(frozen=True)
class Orders:
    # Every variable, the likely causes first.
    consensus: list[int]
    # Shape (sample, variable), and (sample, effect, cause).
    positions: NDArray[np.int16]
    is_parent: NDArray[np.bool_]
    # Like `positions`, with the samples whose parents are not fitted too.
    all_positions: NDArray[np.int16]
    # Those with so many effects that their common factor is evident, and those that tie with the graph.
    joint_causes: list[JointCauses]

    @cached_property
    def parent_shares(self) -> NDArray[np.float64]:
        """[effect, cause]: the share of the sampled graphs that have each directed edge."""
        return np.asarray(self.is_parent.mean(axis=0))

    @cached_property
    def edge_shares(self) -> NDArray[np.float64]:
        """Symmetric: the share of the sampled graphs that have each edge."""
        return self.parent_shares + self.parent_shares.T

    @cached_property
    def child_counts(self) -> NDArray[np.float64]:
        """By variable: its mean number of children in the sampled graphs."""
        return np.asarray(self.is_parent.sum(axis=(0, 1)) / len(self.is_parent))

    @cached_property
    def certain_causes(self) -> list[frozenset[int]]:
        """By variable: its parents in every sampled graph."""
        return [frozenset(np.flatnonzero(row).tolist()) for row in np.asarray(self.is_parent.all(axis=0))]

    def list_separating_sets(self, x: int, y: int) -> list[frozenset[int]]:
        """Return the other parents of the later variable, for each sample without the pair's edge."""
        if self.edge_shares[x, y] == 1:
            return []
        samples = np.flatnonzero(~(self.is_parent[:, y, x] | self.is_parent[:, x, y]))
        children = np.where(self.positions[samples, x] < self.positions[samples, y], y, x)
        return [frozenset(np.flatnonzero(row).tolist()) - {x, y} for row in self.is_parent[samples, children]]


def find_orders(summary: Summary, knowledge: IndexedKnowledge, pool: Executor | None = None) -> Orders:
    """Sample one graph, correct the input for the cliques in it, and sample the orders."""
    must_precede = find_precedence(summary, knowledge)
    key = find_orders, np.packbits(must_precede).tobytes()
    orders: Orders = summary.results.get_value(key, partial(_sample_orders, summary, must_precede, pool))
    return orders


def _sample_orders(summary: Summary, must_precede: NDArray[np.bool_], pool: Executor | None) -> Orders:
    model, ranks = _get_plain_model(summary), _rank_variables(summary)
    map_tasks = partial(map_with_caller, pool)
    pilot = _run_chain(model, must_precede, ranks, _CHAIN_COUNT, PILOT_CHAIN)[-1]
    is_parent, model = correct_model(summary, pilot, pool)
    must_precede = add_joint_causes(summary, is_parent, must_precede)
    chains = map_tasks(partial(_run_chain, model, must_precede, ranks), range(_CHAIN_COUNT))
    positions = np.vstack(_restart_stuck_chains(model, chains, must_precede, map_tasks))
    first = _find_consensus(summary, positions, _fit_graphs(summary, positions, pool)[1], must_precede)
    # This caches the joint causes, which do not depend on the consensus.
    with run_side_tasks(pool, [partial(build_orders, summary, positions, first)]):
        # Votes can combine parts of different chains, which needs extra edges. One more chain removes those.
        refined = continue_chain(model, np.array(first), must_precede, _CHAIN_COUNT, _REFINEMENT_SAMPLE_COUNT)
    second = _find_consensus(summary, refined, _fit_graphs(summary, refined, pool)[1], must_precede)
    counts = map_tasks(lambda order: fit_parents(model, np.array(order)).is_parent.sum(), (first, second))
    consensus = second if counts[0] - counts[1] >= _MIN_REMOVED_COUNT else first
    return build_orders(summary, positions, consensus, pool)


@cache_results
def _get_plain_model(summary: Summary) -> Model:
    return create_pairwise_model(summary.order_correlations)


def correct_model(
    summary: Summary, positions: NDArray[np.int16], pool: Executor | None
) -> tuple[NDArray[np.bool_], Model]:
    """Return the graph of one order, and the model that is corrected for its cliques."""
    model = _get_plain_model(summary)
    is_parent = _fit_graph(model, positions)
    if (corrected := correct_variances(summary, is_parent, pool)) is not summary.order_correlations:
        model = create_pairwise_model(corrected)
    return is_parent, _fit_bias_share(model, positions, pool)


def _restart_stuck_chains(
    model: Model,
    chains: list[NDArray[np.int16]],
    must_precede: NDArray[np.bool_],
    map_tasks: Callable[..., Any],
) -> list[NDArray[np.int16]]:
    """Replace a chain that has a hub after its effects. Its samples would count against most true facts."""
    ends = [np.argsort(chain[-1], kind="stable") for chain in chains]
    costs = np.array(list(map_tasks(lambda order: fit_parents(model, order).costs.sum(), ends)))
    limit = np.median(costs) + _MAX_EXCESS_SHARE * max(np.median(costs), _MIN_EDGE_COUNT)

    def restart_chain(seed: int) -> NDArray[np.int16]:
        if costs[seed] > limit:
            return continue_chain(model, ends[costs.argmin()], must_precede, seed, len(chains[seed]))
        return chains[seed]

    return list(map_tasks(restart_chain, range(len(chains))))


def _fit_bias_share(model: Model, positions: NDArray[np.int16], pool: Executor | None) -> Model:
    """Raise the model's bias share if many edges of the order `positions` are small beside their paths.

    Curved risks, and slopes that differ by site, leave many such edges. A linear model has few.
    """
    tolerant = model._replace(bias_share=_MAX_BIAS_SHARE)
    edge_count, remaining_count = map_with_caller(
        pool, lambda item: int(_fit_graph(item, positions).sum()), (model, tolerant)
    )
    removed_share = (edge_count - remaining_count) / max(edge_count, _MIN_EDGE_COUNT)
    lower, upper = _REMOVED_SHARE_RANGE
    weight = min(max((removed_share - lower) / (upper - lower), 0.0), 1.0)
    return model._replace(bias_share=model.bias_share + weight * (_MAX_BIAS_SHARE - model.bias_share))


def _rank_variables(summary: Summary) -> Indices:
    """Rank by total association. The chains' starts and ties follow this, so that names decide nothing."""
    starts, matrix, _ = summary.order_correlations
    totals = np.sort(np.abs(matrix[starts[:-1]])).sum(axis=1).round(9)
    return totals.argsort(kind="stable").argsort(kind="stable")


def _run_chain(
    model: Model, must_precede: NDArray[np.bool_], ranks: Indices, seed: int, length: ChainLength = FULL_CHAIN
) -> NDArray[np.int16]:
    """Return [sample, variable]: the position of each variable in each sampled order."""
    depths = compute_closure(must_precede).sum(axis=0)
    start = np.lexsort((draw_keys(seed, ranks), depths))
    return sample_orders(model, start, must_precede, seed, length)


def _fit_graph(model: Model, positions: NDArray[np.int16]) -> NDArray[np.bool_]:
    """Return [effect, cause] for one order."""
    return fit_parents(model, np.argsort(positions, kind="stable")).is_parent


def find_precedence(summary: Summary, knowledge: IndexedKnowledge) -> NDArray[np.bool_]:
    """A variable also precedes those that follow its learned shape: no family models it as their effect."""
    (starts, matrix, errors), must_precede = summary.correlations, knowledge.must_precede.copy()
    for variable in filter(summary.has_shapes, range(len(must_precede))):
        rows = slice(starts[variable], starts[variable] + summary.bases[variable].main_count)
        z_scores = np.abs(matrix[rows] / errors[rows].clip(1e-15))[:, starts[:-1]]
        # A profile can miss a shape that a family shows. A variable without any correlation is no cause.
        is_affected = (z_scores[1:] > parameters.DEPENDENT_Z).any(axis=0)
        is_affected |= z_scores[0] < parameters.INDEPENDENT_Z
        is_affected[variable] = False
        must_precede[variable] |= is_affected & ~find_ancestors(must_precede, variable)
    for variable, basis in enumerate(summary.bases):
        if basis.is_irregular:
            features = summary.list_rows([variable])
            is_affected = np.abs(matrix[features]) > parameters.DEPENDENT_Z * errors[features]
            must_precede[variable] |= is_affected[1:, starts[:-1]].any(axis=0) & ~find_ancestors(
                must_precede, variable
            )
    return must_precede


def build_orders(
    summary: Summary, positions: NDArray[np.int16], consensus: list[int], pool: Executor | None = None
) -> Orders:
    """`positions` has the position of each variable in each sampled order."""
    pilot, is_parent = _fit_graphs(summary, positions, pool)
    joint_causes = summary.results.get_value(
        (list_joint_causes, pilot.tobytes()), lambda: list(list_joint_causes(summary, pilot))
    )
    joint_causes = [item for item in joint_causes if len(item.effects) >= _MIN_FACTOR_SIZE or item.is_tied]
    return Orders(consensus, _select_samples(positions), is_parent, positions, joint_causes)


def _select_samples(positions: NDArray[np.int16]) -> NDArray[np.int16]:
    return positions[:: -(-len(positions) // _GRAPH_COUNT)]


def _fit_graphs(
    summary: Summary, positions: NDArray[np.int16], pool: Executor | None
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return the uncorrected graph of the last sample, and `Orders.is_parent`."""

    def fit_samples() -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        pilot, model = correct_model(summary, positions[-1], pool)
        graphs = map_with_caller(pool, partial(_fit_graph, model), _select_samples(positions))
        is_parent = np.array(graphs)
        for derived, inputs in summary.inputs.items():
            is_parent[:, derived] = np.isin(np.arange(len(pilot)), list(inputs))
        return pilot, is_parent

    pilot, is_parent = summary.results.get_value((_fit_graphs, positions.tobytes()), fit_samples)
    return pilot, is_parent


def _find_consensus(
    summary: Summary,
    positions: NDArray[np.int16],
    is_parent: NDArray[np.bool_],
    must_precede: NDArray[np.bool_],
) -> list[int]:
    """Return the order that agrees with most of the sampled edges."""
    size = len(must_precede)
    samples, effects, causes = np.unravel_index(np.flatnonzero(is_parent), is_parent.shape)
    # [effect, cause]: the samples with each directed edge, and those with only that direction.
    counts, single_counts = (
        np.bincount(effects * size + causes, weights, size * size).astype(np.int64).reshape(size, size)
        for weights in (None, ~is_parent[samples, causes, effects])
    )
    # [a, b]: the votes for b before a, less those against.
    votes = counts + must_precede.T * is_parent.size
    order = _apply_votes(votes - votes.T, np.lexsort((_rank_variables(summary), positions.sum(axis=0))))
    is_earlier = np.argsort(order, kind="stable")[:, None] > np.argsort(order, kind="stable")
    is_edge = 2 * (counts + single_counts.T) > len(is_parent)
    order = advance_mediators(summary, order, is_edge & is_earlier, must_precede)
    return advance_derived_variables(summary, order, must_precede)


def _apply_votes(votes: Indices, order: Indices) -> list[int]:
    """Move each variable a to where the sum of `votes[a, b]` over the earlier b is highest."""
    gains = np.zeros(len(order), np.int64)
    for variable in order.tolist() * _SWEEP_COUNT:
        is_other = order != variable
        previous, others = is_other.argmin(), order[is_other]
        votes[variable].take(others).cumsum(out=gains[1:])
        if gains[previous] < gains[best := gains.argmax()]:
            order = np.insert(others, best, variable)
    return list(order.tolist())


def advance_derived_variables(
    summary: Summary, order: list[int], must_precede: NDArray[np.bool_]
) -> list[int]:
    """Its inputs separate a derived variable from all earlier ones, so it must be as early as it can."""
    for derived in [variable for variable in order if variable in summary.inputs]:
        order.remove(derived)
        order.insert(1 + max(map(order.index, np.flatnonzero(must_precede[:, derived]).tolist())), derived)
    return order
