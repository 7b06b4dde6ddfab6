"""Turns the features of a family query into integer lookup tables, from a cohort's released marginals alone.

A value maps to a *code*: its level, its cell of the variable's grid, or its cell of a period. A table maps
the code to an integer of magnitude at most `MAX_INTEGER`.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import accumulate, compress, pairwise

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import MISSING_CODE
from fedcausal.numerics.products import MAX_MAGNITUDE as MAX_INTEGER
from fedcausal.protocol.dictionary import FollowUp
from fedcausal.protocol.family_queries import CURVE_BASIS_SIZE, Curve, Feature, Levels, Missing, Spline
from fedcausal.queries.features import (
    build_continuous_map,
    compute_scores,
    estimate_cell_weights,
    estimate_skew_ratio,
)
from fedcausal.queries.marginal.answer import (
    MAX_UNMASKED_SHARE,
    QUANTILE_PROBABILITIES,
    Grid,
    Marginal,
    fit_feature_grid,
    has_tied_median,
)
from fedcausal.queries.subgroups import Selectors

Floats = NDArray[np.float64]

CELL_COUNT = 1024
# The codes that follow a continuous variable's cells.
MISSING_CELL, ZERO_CELL = CELL_COUNT, CELL_COUNT + 1
# For any variable: the record is outside its subgroup, or lacks its selector. Every feature is 0 on both.
OUTSIDE_CODE, UNKNOWN_CODE = CELL_COUNT + 2, CELL_COUNT + 3
CODE_COUNT = CELL_COUNT + 4
# A feature with a smaller range is constant.
_MIN_RANGE = 1e-9
# Of `_ContinuousBasis.intervals`: those between the quantiles, and then the two beyond them.
_INTERVAL_PROBABILITIES = np.append(np.diff(QUANTILE_PROBABILITIES), [QUANTILE_PROBABILITIES[0]] * 2)
# The intervals between released quantiles under the 5% quantile.
_TAIL_INTERVAL_COUNT = 2
# In standard deviations; 0.8 for a normal variable. A wider interval may end at an isolated value.
_MAX_SMOOTH_TAIL_WIDTH = 1.5
# A narrower central interval indicates a tied value. Those of a uniform variable have at least 0.3.
_MAX_TIED_WIDTH = 0.15
_LN_2_LOWER_BOUND = 0.693


@dataclass(frozen=True, eq=False)
class FeatureTable:
    """The centered feature is `unit * integers[code]`. The other numbers are in the feature's own units."""

    variable: str
    period: float
    integers: NDArray[np.int16]
    unit: float
    # What centering subtracted: the mean, rounded to `unit`.
    center: float
    mean: float
    deviation: float
    # The most that the feature changes if a record moves to a neighboring value; at least `deviation`.
    # For the floor, it is larger if the variable has copies.
    jump: float
    # The most that the centered feature's mean over the records of a cell may differ from 0 by design. A
    # coordinator can draw a spline that is constant on every value that really occurs.
    max_mean: float = 0.0
    # The same over all records. It is 0 for a missing indicator, which the released counts center.
    max_offset: float = 0.0
    # The factor by which the variable's copies have raised `jump`.
    copy_factor: float = 1.0

    @cached_property
    def magnitude(self) -> float:
        return self.unit * int(np.abs(self.integers).max())


@dataclass(frozen=True)
class _ContinuousBasis:
    """Each array has one entry for each code up to `ZERO_CELL`."""

    marginal: Marginal
    skew_ratio: float
    values: Floats
    probabilities: Floats
    # The codes between adjacent released quantiles, both included. Each quantile is a value of some record.
    intervals: list[NDArray[np.intp]]
    # Without those in the tails of a variable with many values, which 8 smooth curves cannot single out.
    curve_intervals: list[NDArray[np.intp]]
    has_ties: bool

    @cached_property
    def curves(self) -> list[Floats]:
        """The features of the moment answer, with unit variance and always in full number."""
        table = build_continuous_map(self.marginal, CURVE_BASIS_SIZE, self.skew_ratio, 1.0).table
        return [row / math.sqrt(sum_in_order(self.probabilities * row * row)) for row in table]


class FeatureTables:
    """Builds and caches one cohort's tables. `selectors` is that of its `SubgroupTable`."""

    def __init__(
        self,
        marginals: Sequence[Marginal],
        noise_factor: float,
        selectors: Selectors,
        time_marginals: Sequence[Marginal] = (),
        filters: Sequence[Levels] = (),
        copy_counts: Mapping[str, int] | None = None,
        follow_ups: Sequence[FollowUp] = (),
    ) -> None:
        # A variable that fails the marginals' count gate is treated as absent.
        self.marginals = {
            item.variable.name: item for item in (*marginals, *time_marginals) if item.observed_count
        }
        # By variable: whether its filter keeps each level.
        self.kept_levels = {item.variable: np.array(item.values) > 0 for item in filters}
        for name in self.kept_levels.keys() & self.marginals.keys():
            if (marginal := _exclude_levels(self.marginals.pop(name), self.kept_levels[name])).observed_count:
                self.marginals[name] = marginal
        self._count_noise = noise_factor * math.sqrt(len(marginals))
        self.selectors, self._copy_counts = selectors, copy_counts or {}
        # Those that end before the dictionary's horizon. No spline of their times changes beyond that end.
        self.follow_ups = follow_ups
        self._tables: dict[Feature, FeatureTable | None] = {}
        self._bases: dict[str, _ContinuousBasis] = {}

    def get_table(self, feature: Feature) -> FeatureTable | None:
        """Return None if the cohort lacks the variable, or if the feature is constant there."""
        if feature not in self._tables:
            table = self._build_table(feature) if feature.variable in self.marginals else None
            if table and (copy_count := self._copy_counts.get(feature.variable)):
                # The cells of all subsets of k copies are one cell. If each member divides a cell's limit by
                # c >= k / ln(2), they have at most (1 + 1 / c)**k - 1 <= 1 limits together.
                factor = math.sqrt(copy_count / _LN_2_LOWER_BOUND)
                table = replace(table, jump=table.jump * factor, copy_factor=factor)
            self._tables[feature] = table
        return self._tables[feature]

    def add_tables(self, tables: Iterable[tuple[Feature, FeatureTable | None]]) -> None:
        """Keep results of `get_table` from another process."""
        self._tables.update(tables)

    def load_tables(self, features: Iterable[Feature]) -> list[FeatureTable | None]:
        """Like `get_table` of each, but keep no basis, which is 40 times as large as a table."""
        tables = list(map(self.get_table, features))
        self._bases.clear()
        return tables

    def get_grid(self, name: str) -> Grid | None:
        marginal = self.marginals[name]
        if marginal.variable.is_discrete:
            return None
        return fit_feature_grid(marginal.quantiles, CELL_COUNT, marginal.zero_count > 0)

    def get_missing_code(self, name: str) -> int:
        return MISSING_CODE if self.marginals[name].variable.is_discrete else MISSING_CELL

    def get_observed_share(self, name: str) -> float:
        marginal = self.marginals[name]
        return marginal.observed_count / (marginal.observed_count + marginal.missing_count)

    def get_missing_share(self, name: str) -> float:
        """Return the share of the records that lack the variable although it applies to them."""
        return max(1 - self.get_observed_share(name) - self._get_outside_share(name), 0.0)

    def list_selectors(self, name: str) -> list[str]:
        """Return the variable's selector, that selector's own, and so on."""
        if name not in self.selectors:
            return []
        selector, _ = self.selectors[name]
        return [selector, *self.list_selectors(selector)]

    def are_exclusive(self, names: Sequence[str]) -> bool:
        """Return whether the dictionary lets no record have all of these variables."""
        is_outside: dict[str, NDArray[np.bool_]] = {}
        for name in names:
            if name in self.selectors:
                selector, flags = self.selectors[name]
                is_outside[selector] = flags | is_outside.get(selector, False)
        return any(flags.all() for flags in is_outside.values())

    def _get_outside_share(self, name: str) -> float:
        if name not in self.selectors or self.selectors[name][0] not in self.marginals:
            return 0.0
        selector, is_outside = self.selectors[name]
        counts = self.marginals[selector].level_counts
        share = int(counts[is_outside[: len(counts)]].sum()) / int(counts.sum())
        return share * self.get_observed_share(selector) + self._get_outside_share(selector)

    def _build_table(self, feature: Feature) -> FeatureTable | None:
        name = feature.variable
        match feature:
            case Levels():
                return _build_level_table(feature, self.marginals[name])
            case Missing():
                return self._build_missing_table(name)
            case Spline(period=period) if period:
                values = evaluate_spline(feature, (np.arange(CELL_COUNT) + 0.5) * (period / CELL_COUNT))
                probabilities = np.full(CELL_COUNT, 1 / CELL_COUNT)
                # The marginal does not show which phases occur, so any two of them may be neighbors.
                return _quantize_values(name, values, probabilities, float(np.ptp(values)), math.inf, period)
        basis = self._get_basis(name)
        if isinstance(feature, Curve):
            values = np.zeros(len(basis.values))
            for loading, curve in zip(feature.loadings, basis.curves, strict=False):
                values += loading * curve
        else:
            horizon = min((item.horizon for item in self.follow_ups if item.time == name), default=math.inf)
            values = evaluate_spline(feature, np.minimum(basis.values, horizon))
        values[MISSING_CELL] = values[CELL_COUNT // 2]
        if not self.marginals[name].zero_count:
            values[ZERO_CELL] = values[CELL_COUNT // 2]
        intervals = basis.curve_intervals if isinstance(feature, Curve) else basis.intervals
        jump = float(_measure_ranges(values, intervals).max())
        max_mean = 0.0
        # Polynomials, too, can be constant on a few values. The score alone is monotone.
        if isinstance(feature, Spline) or (basis.has_ties and any(feature.loadings[1:])):
            ranges = _measure_ranges(values, basis.intervals[: len(_INTERVAL_PROBABILITIES)])
            max_mean = sum_in_order(_INTERVAL_PROBABILITIES * ranges) * (1 - basis.probabilities[ZERO_CELL])
        return _quantize_values(name, values, basis.probabilities, jump, max_mean)

    def _build_missing_table(self, name: str) -> FeatureTable | None:
        share = self.get_missing_share(name)
        if share <= MAX_UNMASKED_SHARE:
            return None
        share /= share + self.get_observed_share(name)
        offset, deviation = round(share * MAX_INTEGER), math.sqrt(share * (1 - share))
        integers = np.zeros(CODE_COUNT, np.int16)
        integers[:OUTSIDE_CODE] = (
            np.arange(OUTSIDE_CODE) == self.get_missing_code(name)
        ) * MAX_INTEGER - offset
        # A family that requires the variable selects the same records without this feature.
        return FeatureTable(
            name,
            0.0,
            integers,
            1 / MAX_INTEGER,
            offset / MAX_INTEGER,
            share,
            deviation,
            jump=1.0,
            max_mean=1.0,
        )

    def _get_basis(self, name: str) -> _ContinuousBasis:
        if name not in self._bases:
            self._bases[name] = _build_basis(self.marginals[name], self._count_noise)
        return self._bases[name]


def _measure_ranges(values: Floats, intervals: Sequence[NDArray[np.intp]]) -> Floats:
    """Return the range of `values` on each of `intervals`, none of which is empty."""
    selected, starts = (
        values[np.concatenate(intervals)],
        list(accumulate(map(len, intervals[:-1]), initial=0)),
    )
    return np.maximum.reduceat(selected, starts) - np.minimum.reduceat(selected, starts)


def uncenter_table(table: FeatureTable) -> FeatureTable:
    """Return the table of a time term: the feature before centering, described by its worst case.

    The sums multiply it by the exposure, which is another function of the same variable. No change of that
    variable moves the product by over twice the magnitude, and no cell gives it a mean above the magnitude.
    """
    values = table.center + table.unit * table.integers[:OUTSIDE_CODE]
    size = float(np.abs(values).max())
    integers = np.zeros(CODE_COUNT, np.int16)
    integers[:OUTSIDE_CODE] = np.rint(values * (MAX_INTEGER / size))
    integers[MISSING_CELL] = 0
    return replace(
        table,
        integers=integers,
        unit=size / MAX_INTEGER,
        center=0.0,
        deviation=size,
        jump=2 * size * table.copy_factor,
        max_mean=size,
        max_offset=size,
    )


def _exclude_levels(marginal: Marginal, is_kept: NDArray[np.bool_]) -> Marginal:
    """Return the marginal in which the other levels are missing."""
    counts = marginal.level_counts * is_kept
    observed_count = int(counts.sum())
    missing_count = marginal.missing_count + marginal.observed_count - observed_count
    return replace(marginal, level_counts=counts, observed_count=observed_count, missing_count=missing_count)


def _build_basis(marginal: Marginal, count_noise: float) -> _ContinuousBasis:
    skew_ratio = estimate_skew_ratio(marginal, count_noise)
    grid = fit_feature_grid(marginal.quantiles, CELL_COUNT, marginal.zero_count > 0)
    values = grid.decode_positions(np.arange(CELL_COUNT) + 0.5)
    scores, quantile_scores = (
        compute_scores((items - grid.center) / (grid.scale / 2), skew_ratio)
        for items in (values, marginal.quantiles)
    )
    zero_share = marginal.zero_count / marginal.observed_count
    cell_probabilities = estimate_cell_weights(scores, quantile_scores, 0.05)
    probabilities = np.append(cell_probabilities * (1 - zero_share), [0.0, zero_share])
    quantile_codes = np.sort(np.searchsorted(values, marginal.quantiles).clip(0, CELL_COUNT - 1))
    intervals = [np.arange(max(low - 1, 0), high + 1) for low, high in pairwise(quantile_codes)]
    widths = np.diff(np.sort(quantile_scores))
    has_ties = marginal.has_few_values or bool(
        widths[_TAIL_INTERVAL_COUNT:-_TAIL_INTERVAL_COUNT].min() < _MAX_TIED_WIDTH
    )
    is_kept = widths > _MAX_SMOOTH_TAIL_WIDTH
    is_kept[_TAIL_INTERVAL_COUNT:-_TAIL_INTERVAL_COUNT] = True
    central_intervals = list(compress(intervals, is_kept))
    intervals += [np.arange(quantile_codes[0] + 1), np.arange(quantile_codes[-1], CELL_COUNT)]
    if zero_share:
        intervals.append(np.array([ZERO_CELL, quantile_codes[np.abs(marginal.quantiles).argmin()]]))
    curve_intervals = intervals if zero_share or has_tied_median(marginal.quantiles) else central_intervals
    return _ContinuousBasis(
        marginal,
        skew_ratio,
        np.append(values, [0.0, 0.0]),
        probabilities,
        intervals,
        curve_intervals,
        has_ties,
    )


def _build_level_table(feature: Levels, marginal: Marginal) -> FeatureTable | None:
    """A level that fails the count gate gets the value of a released one, so no sum covers it alone."""
    counts = marginal.level_counts
    levels, released_levels, mode = np.arange(len(counts)), np.flatnonzero(counts), int(counts.argmax())
    if marginal.variable.type == "categorical":
        sources = np.where(counts > 0, levels, mode)
    else:
        sources = released_levels[np.abs(levels[:, None] - released_levels).argmin(axis=1)]
    values = np.array(feature.values, np.float64)[sources]
    jump = float(np.abs(values - values[mode]).max())
    return _quantize_values(feature.variable, values, counts / counts.sum(), jump)


def evaluate_spline(spline: Spline, arguments: Floats) -> Floats:
    """`np.interp` may fuse a multiplication and an addition, and so round differently on another CPU."""
    knots, values = np.array(spline.knots, np.float64), np.array(spline.values, np.float64)
    upper = np.searchsorted(knots, arguments).clip(1, len(knots) - 1)
    fractions = ((arguments - knots[upper - 1]) / (knots[upper] - knots[upper - 1])).clip(0, 1)
    return values[upper - 1] + fractions * (values[upper] - values[upper - 1])


def _quantize_values(
    name: str, values: Floats, probabilities: Floats, jump: float, max_mean: float = 0.0, period: float = 0.0
) -> FeatureTable | None:
    """The least and the greatest value are represented exactly, and so is every indicator."""
    least, value_range = float(values.min()), float(np.ptp(values))
    if value_range < _MIN_RANGE:
        return None
    unit = value_range / MAX_INTEGER
    steps = np.rint((values - least) / unit)
    mean = sum_in_order(probabilities * steps)
    deviation = unit * max(math.sqrt(sum_in_order(probabilities * (steps - mean) * (steps - mean))), 1.0)
    integers = np.zeros(CODE_COUNT, np.int16)
    integers[: len(steps)] = steps - round(mean)
    integers[MISSING_CELL] = 0
    center, max_mean = least + unit * round(mean), min(max_mean, unit * int(np.abs(integers).max()))
    return FeatureTable(
        name,
        period,
        integers,
        unit,
        center,
        least + unit * mean,
        deviation,
        max(jump, deviation),
        max_mean,
        max_mean,
    )


def sum_in_order(values: Floats) -> float:
    """Add from left to right. The order of `np.sum`, and so its rounding, may depend on the CPU."""
    return float(np.cumsum(values)[-1]) if len(values) else 0.0
