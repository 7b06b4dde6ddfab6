"""Noisy histograms. A record falls in one bin of each, so every histogram has sensitivity 1."""

import math
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedcausal.citest.marginals import QUANTILE_PROBABILITIES, Marginal, encode_marginals, fit_grid
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.site.table import MISSING_CODE, CohortTable

# Shares of a continuous variable's rho: the logarithmic histogram, then each refinement.
_LOGARITHMIC_SHARE = 0.3
_REFINEMENT_SHARES = (0.2, 0.15, 0.1, 0.1, 0.15)
# Logarithmic bins span a factor of 4: 128 for each sign, then one for missing values and one for 0.
_LOGARITHMIC_BIN_COUNT = 256
_POSITIVE_EDGES = np.ldexp(1.0, 2 * np.arange(129) - 127)
_LOGARITHMIC_EDGES = np.concatenate([-_POSITIVE_EDGES[:0:-1], [0.0], _POSITIVE_EDGES[1:]])


@dataclass(frozen=True)
class _Estimate:
    """A marginal before the count gate. The counts are of its levels, or of its observed values."""

    marginal: Marginal
    exact_counts: NDArray[np.int64]
    noisy_counts: NDArray[np.int64]
    deviation: float


def compute_marginal_answer(
    table: CohortTable,
    variables: Sequence[Variable],
    count_answer: Arrays,
    mechanism: Mechanism,
    thread_count: int,
) -> Arrays:
    estimator = _Estimator(table, count_answer, mechanism, 1 / max(len(variables), 1))
    with ThreadPoolExecutor(thread_count) as pool:
        estimates = list(pool.map(estimator.estimate_marginal, variables))
    marginals = [estimate.marginal for estimate in estimates]
    for is_discrete in (True, False):
        indices = [index for index, variable in enumerate(variables) if variable.is_discrete == is_discrete]
        gated = _apply_gate([estimates[index] for index in indices], mechanism)
        for index, marginal in zip(indices, gated, strict=True):
            marginals[index] = marginal
    is_noisy = any(estimate.deviation for estimate in estimates)
    return encode_marginals(marginals, 1 / math.sqrt(2 * mechanism.rho) if is_noisy else 0.0)


def _apply_gate(estimates: Sequence[_Estimate], mechanism: Mechanism) -> list[Marginal]:
    if not estimates:
        return []
    is_released = mechanism.apply_count_gate(
        np.concatenate([estimate.exact_counts for estimate in estimates]),
        np.concatenate([estimate.noisy_counts for estimate in estimates]),
        max(estimate.deviation for estimate in estimates),
    )
    marginals = []
    start = 0
    for estimate in estimates:
        stop = start + len(estimate.noisy_counts)
        counts, marginal = estimate.noisy_counts * is_released[start:stop], estimate.marginal
        if marginal.variable.is_discrete:
            marginal = replace(marginal, observed_count=int(counts.sum()), level_counts=counts)
        elif not counts[0] or not marginal.observed_count:
            marginal = replace(
                marginal, observed_count=0, zero_count=0, quantiles=np.zeros_like(marginal.quantiles)
            )
        marginals.append(marginal if marginal.observed_count else replace(marginal, missing_count=0))
        start = stop
    return marginals


class _Estimator:
    def __init__(
        self, table: CohortTable, count_answer: Arrays, mechanism: Mechanism, rho_share: float
    ) -> None:
        self._table = table
        self._record_count = int(count_answer["record_count"][0])
        self._count_deviation = float(count_answer["noise_deviation"][0])
        self._mechanism = mechanism
        self._rho_share = rho_share
        self._lock = threading.Lock()

    def estimate_marginal(self, variable: Variable) -> _Estimate:
        return self._estimate_levels(variable) if variable.is_discrete else self._estimate_quantiles(variable)

    def _add_noise(
        self, label: str, counts: NDArray[np.int64], share: float
    ) -> tuple[NDArray[np.int64], float]:
        with self._lock:
            return self._mechanism.add_noise(
                label, counts, l2_sensitivity=1, rho_share=share * self._rho_share
            )

    def _read_column(self, variable: Variable, block_index: int) -> NDArray:
        return self._table.read_block(block_index, [variable.name])[0]

    def _estimate_levels(self, variable: Variable) -> _Estimate:
        counts = np.zeros(MISSING_CODE + 1, np.int64)
        for block_index in range(self._table.block_count):
            _count_codes(self._read_column(variable, block_index), counts)
        exact = np.append(counts[: len(variable.levels)], counts[MISSING_CODE])
        noisy, deviation = self._add_noise(f"levels:{variable.name}", exact, 1.0)
        marginal = Marginal(variable, 0, _denoise_count(noisy[-1], deviation), noisy[:-1], 0, np.empty(0))
        return _Estimate(marginal, exact[:-1], noisy[:-1], deviation)

    def _estimate_quantiles(self, variable: Variable) -> _Estimate:
        exact = np.zeros(_LOGARITHMIC_BIN_COUNT + 2, np.int64)
        for block_index in range(self._table.block_count):
            _count_magnitudes(self._read_column(variable, block_index).view(np.uint32), exact)
        noisy, deviation = self._add_noise(f"magnitudes:{variable.name}", exact, _LOGARITHMIC_SHARE)
        missing_count = _denoise_count(noisy[-2], deviation)
        observed_count = max(self._record_count - missing_count, 0)
        counts = np.where(noisy[:-2] > 4 * deviation, noisy[:-2], 0)
        zero_count = min(_denoise_count(noisy[-1], deviation), observed_count)
        if 2 * zero_count <= observed_count:
            counts[_LOGARITHMIC_BIN_COUNT // 2] += zero_count
            zero_count = 0
        quantiles = np.zeros(len(QUANTILE_PROBABILITIES))
        if counts.any():
            positions = _locate_quantiles(counts, int(counts.sum()), 0.0, QUANTILE_PROBABILITIES)
            bins = np.minimum(positions.astype(np.int64), _LOGARITHMIC_BIN_COUNT - 1)
            quantiles = _LOGARITHMIC_EDGES[bins] + (positions - bins) * np.diff(_LOGARITHMIC_EDGES)[bins]
            count = max(observed_count - zero_count, int(counts.sum()))
            quantiles = self._refine_quantiles(variable, quantiles, count, zero_count > 0, deviation)
            observed_count = count + zero_count
        elif not zero_count:
            observed_count = 0
        marginal = Marginal(
            variable, observed_count, missing_count, np.empty(0, np.int64), zero_count, quantiles
        )
        exact_count, noisy_count = self._table.row_count - exact[-2:-1], self._record_count - noisy[-2:-1]
        gate_deviation = math.sqrt(deviation * deviation + self._count_deviation * self._count_deviation)
        return _Estimate(marginal, exact_count, noisy_count, gate_deviation)

    def _refine_quantiles(
        self,
        variable: Variable,
        quantiles: NDArray[np.float64],
        count: int,
        separates_zero: bool,
        deviation: float,
    ) -> NDArray[np.float64]:
        """Fit the grid to the latest quantiles until its scale stops shrinking, then spend the rest."""
        cell_count = 16 if count < 150 * deviation else 32 if count < 1000 * deviation else 128
        grid = fit_grid(quantiles, cell_count, separates_zero)
        is_converged = False
        for stage, share in enumerate(_REFINEMENT_SHARES):
            exact = np.zeros(cell_count + 2, np.int64)
            for block_index in range(self._table.block_count):
                values = self._read_column(variable, block_index)
                codes = np.empty(len(values), np.uint16)
                grid.encode_values(values, codes)
                _count_codes(codes, exact)
            share = math.fsum(_REFINEMENT_SHARES[stage:]) if is_converged else share
            noisy, deviation = self._add_noise(f"cells {stage}:{variable.name}", exact[:cell_count], share)
            quantiles = grid.decode_positions(
                _locate_quantiles(noisy, count, deviation, QUANTILE_PROBABILITIES)
            )
            if is_converged:
                break
            previous_scale, grid = grid.scale, fit_grid(quantiles, cell_count, separates_zero)
            is_converged = previous_scale < grid.scale * cell_count / 5 and grid.scale < 4 * previous_scale
        return quantiles


def _denoise_count(noisy_count: np.int64, deviation: float) -> int:
    return int(noisy_count) if noisy_count > 3 * deviation else 0


def _locate_quantiles(
    counts: NDArray[np.int64], total: int, deviation: float, probabilities: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the position of each quantile in a noisy histogram, where bin i spans i to i + 1."""
    significant = np.where(counts > 3.5 * deviation, counts, 0)
    if significant.sum() >= 0.85 * total:
        cumulative = np.append(0, np.cumsum(significant)) / significant.sum()
    else:
        # The values are spread over many bins: constrain the sum, then make the cumulative counts monotone.
        cumulative = np.append(0, np.cumsum(counts)) / total
        cumulative = (cumulative + (1 - cumulative[-1]) * (np.arange(len(cumulative)) / len(counts))).clip(
            0, 1
        )
        cumulative = (np.maximum.accumulate(cumulative) + np.minimum.accumulate(cumulative[::-1])[::-1]) / 2
    upper = np.searchsorted(cumulative, probabilities)
    return upper - (cumulative[upper] - probabilities) / (cumulative[upper] - cumulative[upper - 1])


@njit(cache=True, nogil=True)
def _count_codes(codes: NDArray[np.uint8] | NDArray[np.uint16], counts: NDArray[np.int64]) -> None:
    # Four sets of counters let consecutive increments of one bin overlap.
    partial_counts = np.zeros((4, len(counts)), np.int64)
    for index in range(len(codes)):
        partial_counts[index & 3, codes[index]] += 1
    for part in range(4):
        for code in range(len(counts)):
            counts[code] += partial_counts[part, code]


@njit(cache=True, nogil=True)
def _count_magnitudes(bits: NDArray[np.uint32], counts: NDArray[np.int64]) -> None:
    """Count float32 values, given as their bits, by sign and the upper seven bits of the exponent."""
    for index in range(len(bits)):
        magnitude = np.int64(bits[index]) & 0x7FFFFFFF
        code = 127 - (magnitude >> 24) if bits[index] >> 31 else 128 + (magnitude >> 24)
        code = _LOGARITHMIC_BIN_COUNT if magnitude > 0x7F800000 else code
        counts[_LOGARITHMIC_BIN_COUNT + 1 if magnitude == 0 else code] += 1
