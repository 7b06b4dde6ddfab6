"""The terms of a fit: indicators, curves and products, in the order of their importance."""

import math
from collections.abc import Mapping, Sequence
from itertools import combinations, product

import numpy as np

from fedcausal.effects.cohorts import ReleasedCohort, pool_level_counts
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.family_queries import (
    CURVE_BASIS_SIZE,
    MAX_MAGNITUDE,
    Curve,
    Feature,
    Levels,
    Spline,
    Term,
)
from fedcausal.queries.family.shapes import list_season_features
from fedcausal.queries.marginal.answer import has_tied_median

# A line in recorded units reaches this many times the distance from the median to the outer quantiles.
_RANGE_RATIO = 1.5
# A cohort has its own limits if the common ones are within this many times the distance from its median to
# its 16% or 84% quantile, or if their range is this many times that of its own.
_CENTRAL_RANGE_RATIO, _MAX_EXCESS_RANGE = 3.0, 3.0
_CENTRAL_PROBABILITIES = np.array([0.16, 0.84])
# A cohort whose exposure's deviation differs from the median cohort's by this factor may have another unit.
_MAX_DEVIATION_RATIO = 1.8
# Where the outer quantiles may omit a tail, they are at least this many times as far as the 1% or 99% one.
_UNRESOLVED_TAIL_RATIO = 6.0
# Polynomials up to this degree precede the products of two covariates.
_EARLY_DEGREE = 3
# An ordinal covariate with more levels has polynomials in place of indicators.
_MAX_INDICATOR_COUNT = 12


def build_indicator(variable: Variable, levels: Sequence[int]) -> Levels:
    return Levels(variable.name, tuple(float(index in levels) for index in range(len(variable.levels))))


def rank_levels(
    cohorts: Sequence[ReleasedCohort], variable: Variable, permitted: Mapping[str, set[int]]
) -> list[int]:
    """Return the released levels within the subgroup. The first of two, or else the mode, is first."""
    counts = pool_level_counts(cohorts, variable.name)
    order = range(2) if len(counts) == 2 else np.argsort(-counts, kind="stable").tolist()
    return [level for level in order if counts[level] and level in permitted.get(variable.name, [level])]


def build_line(cohorts: Sequence[ReleasedCohort], variable: Variable) -> Feature:
    """Return a numeric variable in its own units, or an ordinal one in levels. It is clipped far out."""
    if variable.is_discrete:
        return Levels(variable.name, tuple(map(float, range(len(variable.levels)))))
    lowest, medians, highest = np.transpose([_get_outer_range(cohort, variable.name) for cohort in cohorts])
    weights = [cohort.get_marginal(variable.name).observed_count for cohort in cohorts]
    below, above = _RANGE_RATIO * np.quantile(
        [medians - lowest, highest - medians], 0.75, axis=1, weights=weights, method="inverted_cdf"
    )
    # The values start at 0 and end at 1, which keeps any unit within the limits of a query.
    return Spline(
        variable.name, _clip_limits(variable, medians.min() - below, medians.max() + above), (0.0, 1.0)
    )


def build_own_line(cohort: ReleasedCohort, line: Spline, factor: float = 1.0) -> Spline | None:
    """Return `line` times `factor` with the cohort's own limits, or None if `line` itself suits it.

    If the cohort has another unit, they clip most of its values, or their noise hides all of them.
    """
    marginal, (lower, upper) = cohort.get_marginal(line.variable), line.knots
    lowest, median, highest = _get_outer_range(cohort, line.variable)
    central = median + _CENTRAL_RANGE_RATIO * (marginal.get_quantiles(_CENTRAL_PROBABILITIES) - median)
    central_lower, central_upper = _clip_limits(marginal.variable, *central.clip(lowest, highest))
    knots = _clip_limits(marginal.variable, *(median + _RANGE_RATIO * (np.array([lowest, highest]) - median)))
    is_wider = central_lower < lower or central_upper > upper
    is_narrower = _MAX_EXCESS_RANGE * (knots[1] - knots[0]) < upper - lower and not has_tied_median(
        marginal.quantiles
    )
    values = tuple(factor * (knot - lower) / (upper - lower) for knot in knots)
    if not (is_wider or is_narrower or factor != 1) or max(map(abs, values)) > MAX_MAGNITUDE:
        return None
    return Spline(line.variable, knots, values)


def find_line_factor(cohort: ReleasedCohort, name: str, deviation: float) -> float:
    """Return the factor that gives the cohort's values the common `deviation`, or 1 if they are near it."""
    factor = deviation / max(math.sqrt(cohort.get_variance(name)), deviation / MAX_MAGNITUDE)
    return 1.0 if 1 / _MAX_DEVIATION_RATIO < factor < _MAX_DEVIATION_RATIO else float(f"{factor:.3g}")


def _get_outer_range(cohort: ReleasedCohort, name: str) -> tuple[float, float, float]:
    """Like `ReleasedCohort.get_range`, but wider where the quantiles may omit a tail."""
    lowest, median, highest = cohort.get_range(name).tolist()
    if not cohort.has_unresolved_tail(name):
        return lowest, median, highest
    low, high = median + _UNRESOLVED_TAIL_RATIO * (cohort.get_marginal(name).quantiles[[1, -2]] - median)
    return min(lowest, low), median, max(highest, high)


def _clip_limits(variable: Variable, lower: float, upper: float) -> tuple[float, float]:
    lower = max(lower, -np.inf if variable.lower is None else variable.lower)
    upper = min(upper, np.inf if variable.upper is None else variable.upper)
    return float(lower), float(max(upper, lower + 1e-6 * max(abs(lower), 1)))


def get_line_unit(line: Feature) -> float:
    """Return the recorded units that one unit of `build_line`'s feature stands for."""
    return line.knots[1] - line.knots[0] if isinstance(line, Spline) else 1.0


def estimate_deviation(cohorts: Sequence[ReleasedCohort], variable: Variable) -> float:
    """Return the median cohort's standard deviation, in recorded units or levels."""
    variances = [cohort.get_variance(variable.name) for cohort in cohorts]
    return max(float(np.sqrt(np.median(variances))), 1e-30)


def list_covariate_features(
    cohorts: Sequence[ReleasedCohort], variable: Variable, permitted: Mapping[str, set[int]]
) -> tuple[list[Feature], list[Feature]]:
    """Return the features that every fit needs, and the further polynomials, by ascending degree."""
    if not variable.is_discrete:
        curves = [Curve(variable.name, (0.0,) * degree + (1.0,)) for degree in range(CURVE_BASIS_SIZE)]
        is_date = variable.name in cohorts[0].dictionary.dates
        return [*curves[:1], *(list_season_features(variable.name) if is_date else ())], [*curves[1:]]
    levels = rank_levels(cohorts, variable, permitted)
    if variable.type != "ordinal" or len(levels) <= _MAX_INDICATOR_COUNT:
        return [build_indicator(variable, [level]) for level in levels[1:]], []
    counts = pool_level_counts(cohorts, variable.name)
    positions = np.arange(len(counts)).clip(min(levels), max(levels)) - min(levels)
    basis = np.polynomial.legendre.legvander(2 * positions / positions.max() - 1, CURVE_BASIS_SIZE)
    weights = np.sqrt([counts[level] / counts.sum() * (level in levels) for level in range(len(counts))])
    _, triangle = np.linalg.qr(basis * weights[:, None])
    values = (basis @ np.linalg.inv(triangle) * np.sign(triangle.diagonal())).T[1:].round(4).clip(-10, 10)
    polynomials = [Levels(variable.name, tuple(row)) for row in values.tolist()]
    return [*polynomials[:1]], [*polynomials[1:]]


def list_further_terms(
    features: Mapping[str, tuple[list[Feature], list[Feature]]], nested_pairs: set[frozenset[str]]
) -> list[Term]:
    """Return the covariates' curves and products. `features` has the strongest confounders first.

    A variable is 0 outside its subgroup, so its product with its selector, in `nested_pairs`, repeats it.
    """

    def list_curves(degrees: range) -> list[Term]:
        return [
            (further[degree - 2],)
            for degree in degrees
            for _, further in features.values()
            if degree - 2 < len(further)
        ]

    ranks = {name: rank for rank, name in enumerate(features, 1)}
    # A product is ranked by its variables, and by how rare their levels are.
    products = [
        (ranks[first] * ranks[second] * left_rank * right_rank, (left, right))
        for first, second in combinations(features, 2)
        if frozenset((first, second)) not in nested_pairs
        for (left_rank, left), (right_rank, right) in product(
            enumerate(features[first][0], 1), enumerate(features[second][0], 1)
        )
    ]
    return [
        *list_curves(range(2, _EARLY_DEGREE + 1)),
        *(term for _, term in sorted(products, key=lambda item: item[0])),
        *list_curves(range(_EARLY_DEGREE + 1, CURVE_BASIS_SIZE + 1)),
    ]
