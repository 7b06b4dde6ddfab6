"""Adjusted odds ratios from covariances.

A covariance and two marginal distributions fix a crude odds ratio. The adjusted log odds ratio is that of
the observed covariance, less that of the covariance that the covariates explain, on the scale of the
variances that the covariates leave. `LogisticModel` then removes the bias of that approximation.
"""

import numpy as np

from fedcausal.effects.meta_analysis import Array, Estimates
from fedcausal.effects.moments import build_exact_moments
from fedcausal.effects.population import MAX_COVARIATE_COUNT, build_population
from fedcausal.effects.regression import EXPOSURE, OUTCOME, Regression, Term
from fedcausal.effects.scales import LevelScale, NumericScale, Scale, select_cohorts

# A table's expected cells must exceed this many standard deviations of their error.
_MIN_CELL_TO_ERROR = 1.0
_MAX_NEWTON_STEP_COUNT = 25
# Allowances for bias, as shares of what the covariates change, and of the estimate where the outcome has
# further levels. With those, the exposure's distribution within the two compared levels is unknown.
_CONVERSION_BIAS_SHARE, _FURTHER_LEVEL_BIAS_SHARE = 0.1, 0.12
_CORRECTION_BIAS_SHARE = 0.2
_CALIBRATION_BIAS_RATIO = 0.4
_MODELLED_COHORT_COUNT = 4
# A larger error of a log odds ratio, per level or deviation, shows that the population's fit has diverged.
_MAX_CORRECTION = 2.5
# So does a larger log odds ratio, where noise has emptied a rare cell.
_MAX_POPULATION_LOG_ODDS_RATIO = 7.0
_EXTREME_SCORE = 3.2


def estimate_log_odds_ratios(
    regression: Regression,
    terms: tuple[Term, Term],
    scales: tuple[Scale, LevelScale],
    levels: tuple[int, int],
) -> Estimates:
    """Each tuple holds the exposure, then the outcome."""
    (x, y), moments = terms, regression.moments
    x_block, y_block = moments.blocks[EXPOSURE], moments.blocks[OUTCOME]
    total = moments.covariances[:, x_block, y_block]
    # The first axis is the observed covariance, then the explained one.
    covariances = np.stack([total, total - regression.partial_covariances[:, x_block, y_block]])
    y_indicators, y_shares = _select_levels(scales[1], levels[1], moments.pair_means[:, y_block])
    record_counts = np.maximum(moments.record_counts, 1)
    noise_variances = regression.compute_noise_variances(x.residual, y.residual)
    covariance, x_variances, x_partial_variances = regression.condition_on_other_levels(x, y)
    partial = regression.compute_covariances(x, y)[0]
    product, explained = x_variances * y.unadjusted_variances, covariance - partial
    # Linear discriminant analysis gives the log odds ratio c / (v_x v_y - c**2). This is its adjusted value,
    # over the difference of its two crude values.
    factors = [product - covariance**2, product - explained**2]
    factors += [product + covariance * explained, x_partial_variances * y.variances - partial**2]
    is_usable = x.is_usable & y.is_usable & (np.min(factors, axis=0) > 0)
    first, second, third, fourth = np.where(is_usable, factors, 1.0)
    inflation = first * second / (third * fourth)
    if isinstance(scales[0], NumericScale):
        differences = (scales[0].coefficients[:, None, :] @ covariances @ y_indicators.mT)[:, :, 0] / y_shares
        differences, prevalences = (
            differences[..., 1] - differences[..., 0],
            y_shares[:, 1] / y_shares.sum(axis=1),
        )
        # The exposure's standard deviation among the records with the outcome's two levels.
        within_variances = first / y.unadjusted_variances
        deviations = np.sqrt(within_variances + prevalences * (1 - prevalences) * differences[0] ** 2)
        crude, information = _fit_logistic(scales[0], prevalences, differences / deviations)
        crude, derivative = crude / deviations, 1 / (information * y_shares.sum(axis=1) * deviations**2)
        sampling_variances = derivative / record_counts
        is_usable &= np.isfinite(crude).all(axis=0)
    else:
        x_indicators, x_shares = _select_levels(scales[0], levels[0], moments.pair_means[:, x_block])
        cells = x_shares[:, :, None] * y_shares[:, None, :] + x_indicators @ covariances @ y_indicators.mT
        errors = np.sqrt(noise_variances + 1 / record_counts**2)
        is_usable &= cells[1].min(axis=(1, 2)) > _MIN_CELL_TO_ERROR * errors
        logarithms = np.log(np.maximum(cells, errors[:, None, None] / 2))
        crude = logarithms[..., 0, 0] + logarithms[..., 1, 1] - logarithms[..., 0, 1] - logarithms[..., 1, 0]
        # Woolf's variance.
        derivative = np.exp(-logarithms[0]).sum(axis=(1, 2))
        sampling_variances = derivative / record_counts
    crude = np.where(is_usable, crude, 0.0)
    values = inflation * (crude[0] - crude[1])
    variances = inflation * sampling_variances + (inflation * derivative) ** 2 * noise_variances
    biases = regression.compute_biases(values, crude[1], x, y)
    biases += inflation * derivative * regression.bound_omitted_covariances(x, y)
    biases += _CONVERSION_BIAS_SHARE * (np.abs(crude[1]) + np.abs(values) * np.abs(1 - 1 / inflation))
    biases += _FURTHER_LEVEL_BIAS_SHARE * (len(scales[1].levels) > 2) * np.abs(values)
    if isinstance(scales[0], NumericScale):
        biases += _CALIBRATION_BIAS_RATIO * scales[0].calibration_distances * np.abs(values)
        # A logistic slope depends on the outcomes at extreme values, of which a covariance says little.
        points = scales[0].points
        biases += (scales[0].weights * points**2 * (np.abs(points) > _EXTREME_SCORE)).sum(axis=1) * np.abs(
            values
        )
    return Estimates(values, np.where(is_usable, variances, np.inf), biases)


class LogisticModel:
    """Corrects log odds ratios by their bias in synthetic populations that resemble the precise cohorts."""

    def __init__(self, regression: Regression, scales: list[Scale], variances: Array) -> None:
        """`variances` are those of each cohort's estimate for the commonest contrast."""
        moments = regression.moments
        cohorts = np.argsort(variances, kind="stable")[:_MODELLED_COHORT_COUNT]
        self._cohorts = cohorts = cohorts[np.isfinite(variances[cohorts])]
        covariates = sorted(regression.rank_covariates(cohorts)[:MAX_COVARIATE_COUNT])
        covariances, means, self._log_odds_ratios = map(
            np.array,
            zip(*(build_population(moments, scales, cohort, covariates) for cohort in cohorts), strict=True),
        )
        blocks = [moments.blocks[index] for index in (EXPOSURE, OUTCOME, *covariates)]
        self._scales = select_cohorts(scales[EXPOSURE], cohorts), select_cohorts(scales[OUTCOME], cohorts)
        self._regression = Regression(build_exact_moments(covariances, means, blocks), self._scales)

    def correct_estimates(self, estimates: Estimates, levels: tuple[int, int]) -> Estimates:
        values, variances, biases = estimates
        x_count, y_count = self._log_odds_ratios.shape[1:]
        is_modelled = levels[1] <= y_count
        errors = self._measure_errors((min(levels[0], x_count), levels[1] if is_modelled else 1))
        is_known = np.isfinite(errors) & np.isfinite(variances[self._cohorts])
        if not is_known.any():
            return Estimates(values, np.full(len(values), np.inf), biases)
        cohorts, errors = self._cohorts[is_known], errors[is_known]
        if not is_modelled:
            return Estimates(values, variances, biases + np.abs(errors).max())
        mean = np.average(errors, weights=1 / variances[cohorts])
        corrections = np.full(len(values), mean)
        spreads = np.full(len(values), np.sqrt(np.mean((errors - mean) ** 2)))
        corrections[cohorts], spreads[cohorts] = errors, 0.0
        biases = biases + _CORRECTION_BIAS_SHARE * np.abs(corrections) + spreads
        return Estimates(values - corrections, variances, biases)

    def _measure_errors(self, levels: tuple[int, int]) -> Array:
        """Return the error of the estimate in each population, or NaN where there is no estimate."""
        x_scale, y_scale = self._scales
        assert isinstance(y_scale, LevelScale)
        terms = (
            self._regression.build_term(EXPOSURE, x_scale, levels[0]),
            self._regression.build_term(OUTCOME, y_scale, levels[1]),
        )
        values, variances, _ = estimate_log_odds_ratios(self._regression, terms, (x_scale, y_scale), levels)
        expected = self._log_odds_ratios[:, levels[0] - 1, levels[1] - 1]
        unit = x_scale.deviation if isinstance(x_scale, NumericScale) else 1.0
        is_known = np.isfinite(variances) & (unit * np.abs(values - expected) < _MAX_CORRECTION)
        if isinstance(x_scale, LevelScale):
            is_known &= np.abs(expected) < _MAX_POPULATION_LOG_ODDS_RATIO
        return np.where(is_known, values - expected, np.nan)


def _select_levels(scale: LevelScale, level: int, means: Array) -> tuple[Array, Array]:
    """Return the coefficients and the means of the indicators of the reference and of `level`."""
    coefficients = scale.coefficients[:, [0, level]]
    shares = scale.intercepts[:, [0, level]] + (coefficients @ means[:, :, None])[:, :, 0]
    return coefficients, np.maximum(shares, 1e-12)


def _fit_logistic(scale: NumericScale, prevalences: Array, differences: Array) -> tuple[Array, Array]:
    """Return the slopes on the standardized exposure that give these differences of its mean by outcome.

    Also return the information on the slope of the first difference. A slope is NaN if no finite one fits.
    """
    points, variances = scale.points, prevalences * (1 - prevalences) + 1e-300
    intercepts, slopes = (
        np.log(prevalences**2 / variances) + np.zeros_like(differences),
        np.zeros_like(differences),
    )
    for _ in range(_MAX_NEWTON_STEP_COUNT):
        risks = (1 + np.tanh((intercepts[..., None] + slopes[..., None] * points) / 2)) / 2
        weighted = risks * scale.weights
        curvatures = weighted * (1 - risks) + 1e-18
        total = curvatures.sum(axis=-1)
        centers = (curvatures * points).sum(axis=-1) / total
        information = (curvatures * (points - centers[..., None]) ** 2).sum(axis=-1) + 1e-18
        excess = prevalences - weighted.sum(axis=-1)
        steps = (differences * variances - (weighted * points).sum(axis=-1) - centers * excess) / information
        is_converged = np.abs(steps) + np.abs(excess / total) < 1e-5
        if is_converged.all():
            break
        steps = steps.clip(-0.5, 0.5)
        intercepts += (excess / total).clip(-1, 1) - centers * steps
        slopes += steps
    return np.where(is_converged, slopes, np.nan), information[0]
