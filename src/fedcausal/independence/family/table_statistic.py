"""The table test: a saturated model of discrete conditioners, which has no lack of fit.

For features f of x and g of y, a cell of the set at one site has the covariance sum
C = sum(f g) - sum(f) sum(g) / n. Its mean is 0 under independence, also with noise, because n C has no square
of a count. With a small log odds ratio b, its mean is b V and its variance V + N, where V = n var(f) var(g)
and N is from the noise. The estimate of b weights each cell by V / (V + N). Without noise, that is the test
of Mantel and Haenszel (Journal of the National Cancer Institute, 1959).
"""

import math
from collections.abc import Sequence

import numpy as np

from fedcausal.independence.family import parameters
from fedcausal.independence.family.estimates import Estimate, convert_chi_square, pool_effects
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.protocol.family_queries import Levels
from fedcausal.queries.family.contingency_answer import TableCounts

# A level's count in a cell is lowered by this many deviations, so that noise alone gives the cell no weight.
_THRESHOLD_Z = 2.0
# With less information, in records of variance 1, a site's score is not normal.
_MIN_INFORMATION = 5.0
# With a larger error of the log odds ratio between the extreme levels, a test shows no independence.
_MAX_LOG_ODDS_ERROR = 0.25
# The estimated variance of a cell may be this factor too low.
_VARIANCE_TOLERANCE = 1.25


class TableFit:
    """The answers of all sites to one table, whose axes are `variables`."""

    def __init__(
        self, summary: Summary, variables: Sequence[int], answers: Sequence[TableCounts | None]
    ) -> None:
        self._summary, self._variables = summary, list(variables)
        self._strata = np.array([index for index, item in enumerate(answers) if item], np.int64)
        self._counts = np.array([item.counts for item in answers if item])
        self._deviations = np.array([item.deviation for item in answers if item])

    def estimate_effects(self, x: int, y: int, given: frozenset[int]) -> list[tuple[int, Estimate]]:
        """Return the estimate of each pair of tested features, with the position of that of `y`."""
        if not len(self._strata):
            return []
        axes = [1 + self._variables.index(item) for item in (*sorted(given), x, y)]
        others = [axis for axis in range(1, self._counts.ndim) if axis not in axes]
        moved = self._counts.transpose(0, *axes, *others)
        other_count = math.prod(moved.shape[1 + len(axes) :])
        # Shape (site, cell, level of x, level of y).
        counts = moved.reshape(len(moved), -1, *moved.shape[len(axes) - 1 : len(axes) + 1], other_count).sum(
            axis=-1
        )
        noise_variances = (other_count * self._deviations**2)[:, None]
        estimates = [
            (y_position, self._estimate_feature(x_position, counts, noise_variances, x_values, y_values))
            for y_position, y_values in enumerate(self._list_features(y))
            for x_position, x_values in enumerate(self._list_features(x))
        ]
        if defined := [(position, item) for position, item in estimates if item]:
            # The first feature decides unless another shows an effect.
            return sorted(defined, key=lambda pair: -pair[1].lack_of_fit)
        # The set fixes one of the variables, as far as the noise shows. It may or may not separate them.
        ones, totals = np.ones(len(counts)), counts.sum(axis=(1, 2, 3)).clip(1)
        error = 1 / math.sqrt(totals.sum())
        return [
            (0, Estimate(0, 0.0, error, 0.0, 1.0, 1.0, 0 * ones, 1 / np.sqrt(totals), self._strata, totals))
        ]

    def _list_features(self, variable: int) -> list[Floats]:
        basis = self._summary.bases[variable]
        return [
            np.array(item.values) for item in basis.features[: basis.tested_count] if isinstance(item, Levels)
        ]

    def _estimate_feature(
        self, position: int, counts: Floats, noise_variances: Floats, x_values: Floats, y_values: Floats
    ) -> Estimate | None:
        x_counts, y_counts = counts.sum(axis=3), counts.sum(axis=2)
        totals = x_counts.sum(axis=2)
        x_squares, x_spreads = _measure_spreads(x_counts, x_values, noise_variances * len(y_values))
        y_squares, y_spreads = _measure_spreads(y_counts, y_values, noise_variances * len(x_values))
        divisors = np.maximum(totals, np.sqrt(noise_variances * len(x_values) * len(y_values)) + 1)
        products = (counts * np.outer(x_values, y_values)).sum(axis=(2, 3))
        covariances = (
            totals * products - (x_counts * x_values).sum(axis=2) * (y_counts * y_values).sum(axis=2)
        ) / divisors
        information = x_squares[0] * y_squares[0] / divisors
        credible = x_squares[1] * y_squares[1] / divisors
        noises = noise_variances * x_spreads * y_spreads
        weights = credible / np.maximum(credible + noises, 1e-30)
        site_information = (weights * information).sum(axis=1)
        if not (is_used := (credible * (weights > 0)).sum(axis=1) > _MIN_INFORMATION).any():
            return None
        site_information, weights = site_information[is_used], weights[is_used]
        # Each site's partial correlation for each unit of the slope.
        factors = information[is_used].sum(axis=1) / np.sqrt(
            x_squares[0, is_used].sum(axis=1) * y_squares[0, is_used].sum(axis=1)
        )
        noise_errors = factors * np.sqrt((weights**2 * noises[is_used]).sum(axis=1)) / site_information
        errors = (
            factors * np.sqrt((weights**2 * (information + noises)[is_used]).sum(axis=1)) / site_information
        )
        effects = factors * (weights * covariances[is_used]).sum(axis=1) / site_information
        effect, error = map(float, pool_effects(effects, 1 / errors**2))
        shares, shared_error = 1 / errors**2 / (1 / errors**2).sum(), 1 / math.sqrt((1 / errors**2).sum())
        is_null = abs(effect) < parameters.DEPENDENT_Z * shared_error
        # Where the set nearly fixes one variable, even a strong effect leaves a small correlation.
        slope_error = 1 / math.sqrt(((factors / errors) ** 2).sum())
        if is_null and slope_error * np.ptp(x_values) * np.ptp(y_values) > _MAX_LOG_ODDS_ERROR:
            return None
        is_visible = credible[is_used] > _MIN_INFORMATION
        squares = covariances[is_used][is_visible] ** 2 / (information + noises)[is_used][is_visible]
        return Estimate(
            position,
            min(max(effect, -1.0), 1.0),
            error,
            math.sqrt(((shares * noise_errors) ** 2).sum()),
            float(is_null and _shows_cell_effects(squares)),
            math.sqrt(y_squares[0, is_used].sum() / x_squares[0, is_used].sum()),
            effects,
            errors,
            self._strata[is_used],
            totals[is_used].sum(axis=1).clip(1),
        )


def _shows_cell_effects(squares: Floats) -> bool:
    """`squares` has each cell's squared z-score. The weighted mean misses effects of both signs, and an
    effect in a few small cells. The test then has no verdict.
    """
    squares = squares / _VARIANCE_TOLERANCE
    largest_z = math.sqrt(squares.max(initial=0.0))
    return len(squares) > 0 and (
        max(convert_chi_square(squares.sum(), len(squares)), largest_z) > parameters.PARENT_Z
    )


def _measure_spreads(level_counts: Floats, values: Floats, noise_variances: Floats) -> tuple[Floats, Floats]:
    """Return the sums of squares about each cell's mean: as counted, and beyond the noise. Also return the
    unweighted sum over the levels, which multiplies the noise.
    """
    thresholds = _THRESHOLD_Z * np.sqrt(noise_variances)[:, :, None]
    counts = np.array([level_counts, level_counts - thresholds]).clip(0)
    means = (counts * values).sum(axis=3, keepdims=True) / counts.sum(axis=3, keepdims=True).clip(1e-9)
    squares = (values - means) ** 2
    return (counts * squares).sum(axis=3), squares[0].sum(axis=2)
