"""Samples causal orders in proportion to how sparsely they explain the pooled correlations.

Each pair of features contributes min(r^2 / threshold^2, 1) to the cost of an order, where r is its partial
correlation given the parents of the later feature. That approximates the negative log likelihood of r under a
spike-and-slab prior, in units of one edge. Unlike the Gaussian likelihood, it weighs each pair by its own
error, so that no imprecise or biased pair counts for more than one edge.

A Gibbs step draws one variable's position given the order of the others, with a uniform prior over orders
(Friedman and Koller, Machine Learning 2003). See journal/order-sampling.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.order.search import create_model, fit_order, move_variable
from fedcausal.discovery.order.stepwise import PARENT, Fits, Model, copy_fit, create_fits, pad_model
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.numerics.compilation import borrow_arrays, compile_kernel, compile_subroutine
from fedcausal.numerics.matrices import compute_whitening
from fedcausal.numerics.randomness import mix_key
from fedcausal.numerics.simd import prefetch_memory
from fedcausal.protocol.tester import Correlations

# A pair's squared threshold is the sum of the squares of: this partial correlation, this many standard
# errors, and this share of the correlation that the parents explain.
_MIN_EFFECT = 0.004
_THRESHOLD_Z = 3.5
_BIAS_SHARE = 0.15
# The log odds against one more edge: half of a typical log Bayes factor, because pairs share their biases.
_EDGE_LOG_ODDS = 2.5
# A random order needs many weak edges. So the first sweeps see only the edges above each of these effects.
_COARSE_EFFECTS = (0.16, 0.08, 0.03)
_COARSE_SWEEP_COUNT = 4
# A variable is not tried beyond a position that is worse than its best by these log odds, plus this share of
# the cost of its edges.
_BARRIER_LOG_ODDS = 10.0
_BARRIER_SHARE = 0.25
_MAX_VARIANCE_INFLATION = 50.0


class ChainLength(NamedTuple):
    # The log odds rise linearly from 1 during these sweeps, whose orders are discarded.
    annealing_count: int
    sample_count: int


FULL_CHAIN = ChainLength(20, 30)
# Enough for one good order. See journal/coordinator-speed.md.
PILOT_CHAIN = ChainLength(10, 2)


def create_pairwise_model(correlations: Correlations) -> Model:
    """Return the model whose cost is the pairwise score."""
    model = create_model(correlations)
    variances = np.where(correlations.errors < np.inf, correlations.errors, 1.0) ** 2
    # Conditioning amplifies the error of a feature that the others predict well.
    whitening = compute_whitening(model.matrix)
    inflations = np.cumsum(whitening * whitening, axis=0)[-1] * correlations.matrix.diagonal()
    gains = np.sqrt(inflations.clip(1, _MAX_VARIANCE_INFLATION))
    penalties = _MIN_EFFECT**2 + _THRESHOLD_Z**2 * variances * np.outer(gains, gains)
    return pad_model(model._replace(penalties=penalties, bias_share=_BIAS_SHARE, is_pairwise=True))


def sample_orders(
    model: Model, start: Indices, must_precede: NDArray[np.bool_], seed: int, length: ChainLength = FULL_CHAIN
) -> NDArray[np.int16]:
    """Run one chain from the order `start`, which obeys `must_precede`.

    Return [sample, variable]: the variable's position, or 0 if `start` lacks it.
    """
    order, is_ordered = start.copy(), must_precede | must_precede.T
    for effect in _COARSE_EFFECTS:
        coarse = pad_model(model._replace(penalties=model.penalties + effect**2))
        schedule = np.full(_COARSE_SWEEP_COUNT, _EDGE_LOG_ODDS)
        _run_sweeps(coarse, order, is_ordered, create_fits(model), schedule, seed)
    progress = np.minimum(np.arange(sum(length)) / length.annealing_count, 1)
    schedule = 1 + (_EDGE_LOG_ODDS - 1) * progress
    return _run_sweeps(model, order, is_ordered, create_fits(model), schedule, seed)[-length.sample_count :]


def continue_chain(
    model: Model, start: Indices, must_precede: NDArray[np.bool_], seed: int, sample_count: int
) -> NDArray[np.int16]:
    """Like `sample_orders`, from an order that is already good."""
    schedule = np.full(sample_count, _EDGE_LOG_ODDS)
    return _run_sweeps(model, start.copy(), must_precede | must_precede.T, create_fits(model), schedule, seed)


@compile_kernel
def _run_sweeps(
    model: Model,
    order: Indices,
    is_ordered: NDArray[np.bool_],
    fits: Fits,
    schedule: Floats,
    seed: int,
) -> NDArray[np.int16]:
    """`schedule` has the log odds of an edge in each sweep. Return the positions after each sweep."""
    model, order, is_ordered, fits = borrow_arrays((model, order, is_ordered, fits))
    starts, size, variables = model.starts, len(model.matrix), order.copy()
    positions, changes = np.zeros((len(schedule), len(is_ordered)), np.int16), np.empty(len(order))
    state = mix_key(np.uint64(3), seed)
    fit_order(model, order, fits)
    for sweep, log_odds in enumerate(schedule):
        for variable in variables:
            position, barrier, first = 0, _BARRIER_LOG_ODDS / log_odds, starts[variable]
            for index in range(len(order)):
                changes[index] = np.inf
                position = index if order[index] == variable else position
            changes[position] = 0.0
            for feature in range(first, starts[variable + 1]):
                for other in range(size):
                    # Each swap reads one row's entry, and would otherwise wait for memory.
                    prefetch_memory(fits.pair_costs, (other, feature))
                    if fits.roles[feature, other] == PARENT or fits.roles[other, feature] == PARENT:
                        barrier += _BARRIER_SHARE
                copy_fit(fits, feature, size + feature - first, True)
            for stop in (0, len(order) - 1):
                if stop != position:
                    move_variable(model, order, position, stop, barrier, is_ordered, fits, True, changes)
                    for feature in range(first, starts[variable + 1]):
                        copy_fit(fits, size + feature - first, feature, True)
            state = mix_key(state, 0)
            drawn = _draw_position(changes, log_odds, (state >> np.uint64(11)) / 2.0**53)
            if drawn != position:
                move_variable(model, order, position, drawn, np.inf, is_ordered, fits, False, changes)
        for index, variable in enumerate(order):
            positions[sweep, variable] = index
    return positions


@compile_subroutine
def _draw_position(changes: Floats, log_odds: float, quantile: float) -> int:
    """Return the index at `quantile` of the weights exp(-`log_odds` * `changes`). Overwrites `changes`."""
    least, total = 0.0, 0.0
    for change in changes:
        least = min(least, change)
    for index in range(len(changes)):
        # (1 - x / 256)^256 stands in for exp(-x), whose last bits vary by machine.
        weight = max(1 - log_odds * (changes[index] - least) / 256, 0.0)
        for _ in range(8):
            weight *= weight
        total += weight
        changes[index] = total
    drawn = 0
    while changes[drawn] <= quantile * total:
        drawn += 1
    return drawn


def compute_precedence_shares(positions: NDArray[np.int16]) -> Floats:
    """Return [a, b]: the share of the samples in which a precedes b."""
    size = positions.shape[1]
    first, second = np.divmod(np.arange(size * size), size)
    return measure_collider_shares(positions, np.column_stack((first, second, first))).reshape(size, size)


def measure_collider_shares(positions: NDArray[np.int16], triples: Indices) -> Floats:
    """Return for each triple the share of the samples in which its middle follows both ends."""
    counts: Indices = _count_late_middles(positions.T.copy(), triples.copy())
    return counts / len(positions)


@compile_kernel
def _count_late_middles(positions: NDArray[np.int16], triples: Indices) -> Indices:
    """`positions` is [variable, sample]."""
    counts = np.zeros(len(triples), np.int64)
    for row in range(len(triples)):
        x, middle, y, count = triples[row, 0], triples[row, 1], triples[row, 2], 0
        for sample in range(positions.shape[1]):
            count += positions[middle, sample] > max(positions[x, sample], positions[y, sample])
        counts[row] = count
    return counts
