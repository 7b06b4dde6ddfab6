"""Noisy histograms. A record falls in one bin of each, so every histogram has sensitivity 1.

Each variable has an equal share of the query's rho. A continuous variable spends it on fixed logarithmic
bins and then on grids that are fitted to the earlier noisy counts, so no bound or scale is needed. Only the
counts of levels, zeros and missing values are released, and each is in one histogram.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.packed import MAX_VALUE_COUNT, count_set_items
from fedcausal.ingest.table import MISSING_CODE, CohortTable
from fedcausal.numerics.compilation import compile_subroutine, count_bits
from fedcausal.numerics.kernels import compile_cached
from fedcausal.numerics.tiles import find_code
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.encoder import (
    LOGARITHMIC_BIN_COUNT,
    LOGARITHMIC_EDGES,
    BlockEncoder,
    allocate_scratch,
    index_codes,
)
from fedcausal.queries.marginal.answer import (
    MAX_UNMASKED_SHARE,
    MEDIAN_INDEX,
    QUANTILE_PROBABILITIES,
    Grid,
    Marginal,
    fit_grid,
    has_tied_median,
)
from fedcausal.queries.marginal.ties import count_tied_records
from fedcausal.queries.passes import sum_over_blocks
from fedcausal.runtime.cores import SHORT_CALL_LOCK

# Shares of a continuous variable's rho: the logarithmic histogram, then each refinement.
_LOGARITHMIC_SHARE = 0.3
# The mechanism needs a positive share also for a stage without sensitivity.
_FLOOR_RHO_SHARE = 1e-6
_REFINEMENT_SHARES = (0.2, 0.15, 0.1, 0.1, 0.15)
# A variable with more records gets more cells. With the most, its quantiles show a tie. With fewer, the peaks
# of its histogram do. With the fewest, only the tied count does, whose share is taken from the refinements.
_MIN_CELL_COUNT, _MAX_CELL_COUNT, _TIE_SHARE = 16, 128, 0.1
# Of the records: the cap of the tied count, and the least of that count or of the peaks for few values.
_TIE_CAP_SHARE, _MIN_TIED_SHARE = 1 / 16, 0.3
# In deviations of a cell's noise. With fewer records, the noise of the empty cells decides the quantiles.
_MIN_DENSE_COUNT = 40
# What one more cell must take off the squared error, in variances of the noise.
_CELL_PENALTY = 1.0
_BIN_COUNT = LOGARITHMIC_BIN_COUNT + 2
_FLAG_CODES = (0, 1, MISSING_CODE)
# Several counters for each item let consecutive increments of one item overlap.
_COUNTER_COUNT = 8


class _Estimator:
    """One variable's marginal before the count gate.

    The gate applies to its levels, or to its zeros and the values that its quantiles cover, and last to its
    missing values.
    """

    marginal: Marginal
    exact_counts: NDArray[np.int64]
    noisy_counts: NDArray[np.int64]
    deviation: float

    def __init__(
        self, variable: Variable, mechanism: Mechanism, rho_share: float, floor_share: float
    ) -> None:
        """`floor_share` is the part of the query's floor that the released counts may use."""
        self.variable = variable
        # The grid of the next histogram. None before the first, and after the last.
        self.grid: Grid | None = None
        self._mechanism = mechanism
        self._rho_share = rho_share
        self._count_unit = 1 / math.sqrt(floor_share)
        self._stage = 0
        self._is_converged = False
        self._refinement_factor, self._may_be_tied = 1.0, True

    def add_levels(self, counts: NDArray[np.int64]) -> None:
        exact = np.append(counts[: len(self.variable.levels)], counts[MISSING_CODE])
        # A record that changes its level moves two released counts.
        noisy, self.deviation = self._add_noise("levels", exact, 1.0, math.sqrt(2) * self._count_unit)
        self.exact_counts, self.noisy_counts = exact, noisy
        missing_count = _denoise_count(noisy[-1], self.deviation)
        self.marginal = Marginal(self.variable, 0, missing_count, noisy[:-1], 0, np.empty(0))

    def add_magnitudes(self, exact: NDArray[np.int64], count_answer: Arrays) -> None:
        noisy, bin_deviation = self._add_noise(
            "magnitudes", exact, _LOGARITHMIC_SHARE - _FLOOR_RHO_SHARE, 0.0
        )
        released_counts, deviation = self._raise_to_floor(noisy[-2:], bin_deviation)
        noisy = np.append(noisy[:-2], released_counts)
        record_count, count_deviation = (
            int(count_answer["record_count"][0]),
            count_answer["noise_deviation"][0],
        )
        missing_count, zero_count = _denoise_count(noisy[-2], deviation), _denoise_count(noisy[-1], deviation)
        counts = np.where(noisy[:-2] > 4 * bin_deviation, noisy[:-2], 0)
        if counts.sum() < _MIN_DENSE_COUNT * bin_deviation:
            counts = _drop_isolated_bins(counts, bin_deviation)
        observed_count = max(record_count - missing_count, int(counts.sum()) + zero_count)
        if 2 * zero_count <= observed_count:
            counts[LOGARITHMIC_BIN_COUNT // 2] += zero_count
            zero_count = 0
        # The quantiles cover the observed values, without the zeros if those are counted apart.
        excluded = slice(-2, None if zero_count else -1)
        self.exact_counts = np.array([exact[-1], exact.sum() - exact[excluded].sum(), exact[-2]])
        self.noisy_counts = np.array([noisy[-1], record_count - noisy[excluded].sum(), noisy[-2]])
        self.deviation = math.sqrt(
            len(noisy[excluded]) * deviation * deviation + count_deviation * count_deviation
        )
        quantiles = np.zeros(len(QUANTILE_PROBABILITIES))
        if counts.any():
            positions = _locate_quantiles(counts, int(counts.sum()), 0.0)
            bins = np.minimum(positions.astype(np.int64), LOGARITHMIC_BIN_COUNT - 1)
            quantiles = LOGARITHMIC_EDGES[bins] + (positions - bins) * np.diff(LOGARITHMIC_EDGES)[bins]
            count = observed_count - zero_count
            cell_count = _MIN_CELL_COUNT if count < 150 * bin_deviation else 32
            cell_count = cell_count if count < 1000 * bin_deviation else _MAX_CELL_COUNT
            self.grid = fit_grid(quantiles, cell_count, zero_count > 0)
        else:
            observed_count = 0
        self.marginal = Marginal(
            self.variable, observed_count, missing_count, np.empty(0, np.int64), zero_count, quantiles
        )

    def get_tie_cap(self) -> int:
        """Return the cap of the tied count, or 0 if the variable needs no such count."""
        if not self.grid or self.grid.cell_count > _MIN_CELL_COUNT or self.marginal.zero_count:
            return 0
        return math.ceil(_TIE_CAP_SHARE * self.marginal.observed_count)

    def add_tied_count(self, exact: int) -> None:
        """Noise can widen a grid until one cell holds all records, so a tied median needs a clear count."""
        [noisy], deviation = self._add_noise("ties", np.array([exact], np.int64), _TIE_SHARE, 0.0)
        self._refinement_factor = 1 - _TIE_SHARE / math.fsum(_REFINEMENT_SHARES)
        self._may_be_tied = noisy > 3 * deviation
        self._record_tied_count(int(noisy), deviation)

    def add_cells(self, exact: NDArray[np.int64], grid: Grid) -> None:
        """Fit the next grid to this histogram. Once its scale has settled, the next one spends the rest."""
        is_last = self._is_converged or self._stage + 1 == len(_REFINEMENT_SHARES)
        share = math.fsum(_REFINEMENT_SHARES[self._stage :]) if is_last else _REFINEMENT_SHARES[self._stage]
        share *= self._refinement_factor
        noisy, deviation = self._add_noise(f"cells {self._stage}", exact[: grid.cell_count], share, 0.0)
        count = self.marginal.observed_count - self.marginal.zero_count
        positions = _locate_quantiles(noisy, count, deviation, self._is_converged)
        quantiles = grid.decode_positions(positions)
        fitted = fit_grid(quantiles, grid.cell_count, grid.separates_zero)
        self._is_converged = 5 * grid.scale / grid.cell_count < fitted.scale < 4 * grid.scale
        # The grids narrow towards a tied value, and their outermost cells then locate no quantile.
        earlier = self.marginal.quantiles
        is_below, is_above = positions < 1, positions > grid.cell_count - 1
        is_narrowing = not self._is_converged or _is_narrowest(grid) or _is_narrowest(fitted)
        if self._stage and self._may_be_tied and is_narrowing:
            quantiles = np.where(is_below, np.minimum(earlier, quantiles), quantiles)
            quantiles = np.where(is_above, np.maximum(earlier, quantiles), quantiles)
            if is_last:
                is_tied = np.abs(positions - positions[MEDIAN_INDEX]) < 1
                quantiles[is_tied] = quantiles[MEDIAN_INDEX]
        self.marginal = replace(self.marginal, quantiles=quantiles)
        if is_last and _MIN_CELL_COUNT < grid.cell_count < _MAX_CELL_COUNT and not grid.separates_zero:
            self._record_tied_count(_sum_peaks(noisy), deviation)
        is_skewed_by_noise = count < _MIN_DENSE_COUNT * deviation and has_tied_median(quantiles)
        if is_last and not self._may_be_tied and (is_skewed_by_noise or not self._is_converged):
            # No grid has resolved the values, so their features would be constant or wrong.
            self.marginal = replace(self.marginal, observed_count=0)
        self._stage += 1
        self.grid = None if is_last else fitted

    def apply_gate(self, is_released: NDArray[np.bool_]) -> Marginal:
        counts, marginal = (self.noisy_counts * is_released)[:-1], self.marginal
        if self.variable.is_discrete:
            marginal = replace(marginal, observed_count=int(counts.sum()), level_counts=counts)
        elif not counts[1] or (marginal.zero_count and not counts[0]):
            marginal = replace(marginal, observed_count=0)
        if marginal.observed_count:
            return replace(
                marginal,
                missing_count=marginal.missing_count * bool(is_released[-1]),
                needs_mask=marginal.missing_count > MAX_UNMASKED_SHARE * marginal.observed_count,
            )
        return Marginal(
            self.variable, 0, 0, np.zeros_like(marginal.level_counts), 0, np.zeros_like(marginal.quantiles)
        )

    def _record_tied_count(self, noisy_count: int, deviation: float) -> None:
        """The floor assumes few values until `noisy_count` excludes them."""
        has_few_values = noisy_count + 2 * deviation > _MIN_TIED_SHARE * self.marginal.observed_count
        self.marginal = replace(self.marginal, has_few_values=has_few_values)

    def _raise_to_floor(
        self, noisy_counts: NDArray[np.int64], deviation: float
    ) -> tuple[NDArray[np.int64], float]:
        """Add noise to the released counts of a histogram, whose other bins stay at the site."""
        mechanism = self._mechanism
        unit_deviation = mechanism.min_record_count / math.sqrt(mechanism.floor_share)
        ratio = deviation / unit_deviation
        if (squared_unit := self._count_unit * self._count_unit - ratio * ratio) <= 0:
            return noisy_counts, deviation
        noisy_counts, added_deviation = mechanism.add_noise(
            f"floor:{self.variable.name}",
            noisy_counts,
            l2_sensitivity=1e-9,
            rho_share=_FLOOR_RHO_SHARE * self._rho_share,
            count_unit=math.sqrt(squared_unit),
        )
        return noisy_counts, math.sqrt(deviation * deviation + added_deviation * added_deviation)

    def _add_noise(
        self, stage: str, counts: NDArray[np.int64], share: float, count_unit: float
    ) -> tuple[NDArray[np.int64], float]:
        label = f"{stage}:{self.variable.name}"
        return self._mechanism.add_noise(
            label, counts, l2_sensitivity=1, rho_share=share * self._rho_share, count_unit=count_unit
        )


def estimate_marginals(
    table: CohortTable,
    variables: Sequence[Variable],
    floor_shares: Sequence[float],
    count_answer: Arrays,
    mechanism: Mechanism,
    rho_share: float,
    thread_count: int,
) -> list[Marginal]:
    """Each variable spends `rho_share` of the query's rho, and its entry of `floor_shares` of the floor."""
    estimators = [
        _Estimator(variable, mechanism, rho_share, floor_share)
        for variable, floor_share in zip(variables, floor_shares, strict=True)
    ]
    histograms = _count_values(table, estimators, thread_count)
    with SHORT_CALL_LOCK:
        for estimator, counts in zip(estimators, histograms, strict=True):
            if estimator.variable.is_discrete:
                estimator.add_levels(counts)
            else:
                estimator.add_magnitudes(counts, count_answer)
    coarse = [estimator for estimator in estimators if estimator.get_tie_cap()]
    caps = {estimator.variable.name: estimator.get_tie_cap() for estimator in coarse}
    for estimator, tied_count in zip(coarse, count_tied_records(table, caps, thread_count), strict=True):
        estimator.add_tied_count(tied_count)
    while pending := [estimator for estimator in estimators if estimator.grid]:
        histograms = _count_values(table, pending, thread_count)
        with SHORT_CALL_LOCK:
            for estimator, counts in zip(pending, histograms, strict=True):
                if estimator.grid:
                    estimator.add_cells(counts, estimator.grid)
    marginals: dict[str, Marginal] = {}
    for deviation in sorted({estimator.deviation for estimator in estimators}):
        group = [estimator for estimator in estimators if estimator.deviation == deviation]
        marginals.update((marginal.variable.name, marginal) for marginal in _apply_gate(group, mechanism))
    return [marginals[variable.name] for variable in variables]


def _apply_gate(estimators: Sequence[_Estimator], mechanism: Mechanism) -> list[Marginal]:
    """The estimators have the same deviation."""
    is_released = mechanism.apply_count_gate(
        np.concatenate([estimator.exact_counts for estimator in estimators]),
        np.concatenate([estimator.noisy_counts for estimator in estimators]),
        estimators[0].deviation,
    )
    parts = np.split(is_released, np.cumsum([len(estimator.noisy_counts) for estimator in estimators])[:-1])
    return [estimator.apply_gate(part) for estimator, part in zip(estimators, parts, strict=True)]


def _count_values(
    table: CohortTable, estimators: Sequence[_Estimator], thread_count: int
) -> NDArray[np.int64]:
    """Return each variable's next exact histogram, from one pass."""
    encoder = BlockEncoder(table, [item.variable for item in estimators], [item.grid for item in estimators])
    is_binary = np.array([len(item.variable.levels) == 2 for item in estimators], np.bool_)

    def count_blocks(block_indices: Iterator[int]) -> NDArray[np.int64]:
        counts = np.zeros((len(estimators), _BIN_COUNT), np.int64)
        for block_index in block_indices:
            block = encoder.read_block(block_index)
            _count_codes(block.layouts, block.row_count, encoder.grids, is_binary, counts)
        return counts

    return sum_over_blocks(table, count_blocks, thread_count, 2 * encoder.block_bytes)


def _is_narrowest(grid: Grid) -> bool:
    """Return whether the grid's scale is at the resolution of float32."""
    return grid.scale < abs(grid.center) * 2.0**-20


def _denoise_count(noisy_count: np.int64, deviation: float) -> int:
    return int(noisy_count) if noisy_count > 3 * deviation else 0


def _locate_quantiles(
    counts: NDArray[np.int64], total: int, deviation: float, is_fitted: bool = False
) -> NDArray[np.float64]:
    """Return the position of each quantile in a noisy histogram, where bin i spans i to i + 1.

    `is_fitted` says that the central half of the bins spans about two standard deviations on each side.
    """
    significant = np.where(counts > 3.5 * deviation, counts, 0)
    if significant.sum() >= 0.85 * total:
        # A tail that tapers off goes on below the noise. Dropping it would pull every outer quantile inward.
        first, last = np.flatnonzero(significant)[[0, -1]]
        for outward in (slice(first, None, -1), slice(last, None)):
            tail = counts[outward][: 1 + len(counts) // 16]
            if tail[0] < min(12 * deviation, total / 20):
                significant[outward][: len(tail)] = tail * np.logical_and.accumulate(tail > 0)
        cumulative = np.append(0, np.cumsum(significant)) / significant.sum()
    else:
        # The values are spread over many bins: constrain the sum, then make the cumulative counts monotone.
        start, stop = 0, len(counts)
        if total < _MIN_DENSE_COUNT * deviation:
            start, stop = _select_occupied_bins(counts, total, deviation)
            if is_fitted:
                start, stop = min(start, len(counts) // 4), max(stop, 3 * len(counts) // 4)
        edges = np.arange(len(counts) + 1).clip(start, stop) - start
        cumulative = np.append(0, np.cumsum(counts[start:stop]))[edges] / total
        cumulative = (cumulative + (1 - cumulative[-1]) * (edges / (stop - start))).clip(0, 1)
        cumulative = (np.maximum.accumulate(cumulative) + np.minimum.accumulate(cumulative[::-1])[::-1]) / 2
    upper = np.searchsorted(cumulative, QUANTILE_PROBABILITIES)
    return upper - (cumulative[upper] - QUANTILE_PROBABILITIES) / (cumulative[upper] - cumulative[upper - 1])


def _drop_isolated_bins(counts: NDArray[np.int64], deviation: float) -> NDArray[np.int64]:
    """One of the empty logarithmic bins passes 4 deviations in 1 of 120 histograms, and hardly ever 5."""
    padded = np.pad(counts, 1)
    return counts * ((counts > 5 * deviation) | (counts == counts.max()) | (padded[:-2] + padded[2:] > 0))


def _sum_peaks(counts: NDArray[np.int64]) -> int:
    """Return the records by which cells exceed both neighbours together.

    It is 0 for a smooth density, and all records if an empty cell lies between any two values.
    """
    padded = np.pad(counts.clip(0), 1)
    return int((padded[1:-1] - padded[:-2] - padded[2:]).clip(0).sum())


def _select_occupied_bins(counts: NDArray[np.int64], total: int, deviation: float) -> tuple[int, int]:
    """Return the range of bins that best explains `counts` if it holds all `total` records."""
    starts, stops = np.triu_indices(len(counts) + 1, 1)
    sums, squares = np.append(0, np.cumsum(counts)), np.append(0, np.cumsum(np.square(counts * 1.0)))
    widths, shortfalls = stops - starts, total - 1.0 * (sums[stops] - sums[starts])
    errors = shortfalls * shortfalls / widths - (squares[stops] - squares[starts])
    best = int((errors + _CELL_PENALTY * deviation * deviation * widths).argmin())
    return int(starts[best]), int(stops[best])


@compile_cached()
def _count_codes(
    layouts: NDArray[np.void],
    row_count: int,
    grids: NDArray[np.void],
    is_binary: NDArray[np.bool_],
    counts: NDArray[np.int64],
) -> None:
    """Add the histogram of each column's codes to its row of `counts`."""
    # A counter gets at most an eighth of a block's rows, and the remainder.
    scratch, counters = allocate_scratch(row_count), np.empty((MAX_VALUE_COUNT, _COUNTER_COUNT), np.uint16)
    for variable in range(len(layouts)):
        if layouts[variable].bit_width == 1:
            code, set_count = layouts[variable].code_offset, count_set_items(layouts[variable], row_count)
            counts[variable, code] += row_count - set_count
            counts[variable, (code + 1) % 256] += set_count
            continue
        items = index_codes(layouts[variable], grids[variable], scratch)
        if is_binary[variable] and _count_flags(items, counts[variable]):
            continue
        value_count = layouts[variable].value_count
        for item in range(value_count or _BIN_COUNT):
            for part in range(_COUNTER_COUNT):
                counters[item, part] = 0
        for group in range(row_count // _COUNTER_COUNT):
            for part in range(_COUNTER_COUNT):
                counters[items[_COUNTER_COUNT * group + part], part] += 1
        for row in range(row_count - row_count % _COUNTER_COUNT, row_count):
            counters[items[row], 0] += 1
        for item in range(value_count or _BIN_COUNT):
            count = 0
            for part in range(_COUNTER_COUNT):
                count += counters[item, part]
            counts[variable, scratch.codes[item] if value_count else item] += count


@compile_subroutine
def _count_flags(codes: NDArray[np.uint16], counts: NDArray[np.int64]) -> bool:
    """Add the histogram by vector comparisons, and return True, if it has only 0, 1 and MISSING_CODE."""
    words, own_counts = np.empty(-(-len(codes) // 64), np.uint64), np.zeros(len(_FLAG_CODES), np.int64)
    for index, code in enumerate(_FLAG_CODES):
        find_code(codes, code, words)
        for word in words:
            own_counts[index] += count_bits(word)
    is_complete = own_counts.sum() == len(codes)
    for index, code in enumerate(_FLAG_CODES):
        counts[code] += own_counts[index] * is_complete
    return is_complete
