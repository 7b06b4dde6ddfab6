"""Adjusted odds ratios from covariances.

A covariance and two marginal distributions fix a crude odds ratio. The adjusted log odds ratio is that of
the observed covariance, less that of the covariance that the covariates explain, on the scale of the
variances that the covariates leave. `LogisticModel` then removes the bias of that approximation.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.covariance_curves import (
    MAX_LOG_ODDS_RATIO,
    MAX_STANDARDIZED_SLOPE,
    Prediction,
    compute_log_odds_ratios,
    fit_logistic_slopes,
    predict_logistic_covariances,
    predict_table_covariances,
)
from fedcausal.effects.meta_analysis import Array, Estimates
from fedcausal.effects.moments import Moments, build_exact_moments
from fedcausal.effects.population import MAX_COVARIATE_COUNT, build_population
from fedcausal.effects.regression import EXPOSURE, OUTCOME, Regression, Term
from fedcausal.effects.scales import LevelScale, NumericScale, Scale, select_cohorts
from fedcausal.effects.score_intervals import EffectCurve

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
# A Newton step longer than this share of `LogOddsRatios.limit` says nothing about the size of the effect.
_MAX_TANGENT_SHARE = 0.05


class LogOddsRatios(NamedTuple):
    """How each cohort's covariance depends on the adjusted log odds ratio. The last axis is the cohort."""

    # Maps crude log odds ratios to the covariances that they predict.
    predict_covariances: Callable[[Array], Prediction]
    # The crude log odds ratios of the observed covariance, and of the one that the covariates explain.
    observed: Array
    explained: Array
    # An adjusted log odds ratio is `inflations * (crude - explained) - corrections`.
    inflations: Array
    corrections: Array
    is_usable: NDArray[np.bool_]
    record_counts: Array
    # Of the privacy noise on the covariance, and on the shares of the exposure's and the outcome's level.
    noise_variances: Array
    share_noise_variances: Array
    # Allowances for bias: in the covariance, in the log odds ratio, and as a share of the latter.
    covariance_biases: Array
    biases: Array
    bias_shares: Array
    # As in `EffectCurve`.
    limit: float

    def build_curve(self, step: float = 1.0) -> EffectCurve:
        """The curve's effects are per `step` units of the exposure."""
        null_sensitivities = self.predict_covariances(self.explained).share_sensitivities

        def linearize(effects: Array) -> Estimates:
            uncorrected = effects / step + self.corrections
            prediction = self.predict_covariances(self.explained + uncorrected / self.inflations)
            # By Woolf's formula, a record's variance equals the derivative of the covariance.
            derivatives = prediction.derivatives / self.inflations
            variances = derivatives / self.record_counts + self.noise_variances + self.record_counts**-2.0
            sensitivities = prediction.share_sensitivities - null_sensitivities
            variances += (sensitivities**2 * self.share_noise_variances).sum(axis=-1)
            changes, max_change = prediction.residuals / derivatives, _MAX_TANGENT_SHARE * self.limit
            magnitudes = np.abs(uncorrected + changes.clip(-max_change, max_change))
            biases = self.covariance_biases / derivatives + self.biases + self.bias_shares * magnitudes
            return Estimates(
                effects + step * changes,
                np.where(self.is_usable, variances * (step / derivatives) ** 2, np.inf),
                step * biases,
            )

        return EffectCurve(linearize, step * self.limit)

    def linearize_at_null(self) -> Estimates:
        """The variances rank the cohorts by precision, whatever the noise on their covariances."""
        return self.build_curve().linearize(np.zeros(len(self.observed)))


def estimate_log_odds_ratios(
    regression: Regression,
    terms: tuple[Term, Term],
    scales: tuple[Scale, LevelScale],
    levels: tuple[int, int],
) -> LogOddsRatios:
    """Each tuple holds the exposure, then the outcome."""
    (x, y), moments = terms, regression.moments
    x_block, y_block = moments.blocks[EXPOSURE], moments.blocks[OUTCOME]
    total = moments.covariances[:, x_block, y_block]
    # The first axis is the observed covariance, then the explained one.
    covariances = np.stack([total, total - regression.partial_covariances[:, x_block, y_block]])
    y_indicators, y_shares, y_noise_variances = _select_levels(scales[1], levels[1], moments, OUTCOME)
    record_counts = np.maximum(moments.record_counts, 1)
    noise_variances = regression.compute_noise_variances(x.residual, y.residual)
    covariance, x_variances, x_partial_variances = regression.condition_on_other_levels(x, y)
    adjusted = regression.compute_covariances(x, y)[0]
    product, explained = x_variances * y.unadjusted_variances, covariance - adjusted
    # Linear discriminant analysis gives the log odds ratio c / (v_x v_y - c**2). This is its adjusted value,
    # over the difference of its two crude values.
    factors = [product - covariance**2, product - explained**2]
    factors += [product + covariance * explained, x_partial_variances * y.variances - adjusted**2]
    is_usable = x.is_usable & y.is_usable & (np.min(factors, axis=0) > 0)
    first, second, third, fourth = np.where(is_usable, factors, 1.0)
    inflation = first * second / (third * fourth)
    bias_shares = _CONVERSION_BIAS_SHARE * np.abs(1 - 1 / inflation)
    bias_shares += _FURTHER_LEVEL_BIAS_SHARE * (len(scales[1].levels) > 2)
    if isinstance(scale := scales[0], NumericScale):
        means = (scale.coefficients[:, None, :] @ covariances @ y_indicators.mT)[:, :, 0] / y_shares
        differences, prevalences = means[..., 1] - means[..., 0], y_shares[:, 1] / y_shares.sum(axis=1)
        # The exposure's standard deviation among the records with the outcome's two levels.
        within_variances = first / y.unadjusted_variances
        deviations = np.sqrt(within_variances + prevalences * (1 - prevalences) * differences[0] ** 2)
        targets = differences * y_shares[:, 0] * prevalences * is_usable
        predict = partial(predict_logistic_covariances, scale, y_shares, deviations, targets[0])
        crude = fit_logistic_slopes(scale, y_shares, deviations, targets)
        is_usable &= np.isfinite(crude[1])
        x_noise_variances, limit = np.zeros(len(is_usable)), MAX_STANDARDIZED_SLOPE / scale.deviation
        bias_shares += _CALIBRATION_BIAS_RATIO * scale.calibration_distances
        # A logistic slope depends on the outcomes at extreme values, of which a covariance says little.
        bias_shares += (scale.weights * scale.points**2 * (np.abs(scale.points) > _EXTREME_SCORE)).sum(axis=1)
    else:
        x_indicators, x_shares, x_noise_variances = _select_levels(scale, levels[0], moments, EXPOSURE)
        cells = x_shares[:, :, None] * y_shares[:, None, :] + x_indicators @ covariances @ y_indicators.mT
        # The observed cells decide nothing here, or the noise would select the cohorts.
        is_usable &= (cells[1].min(axis=(1, 2)) > 0) & (
            np.hstack([cells[0], cells[0].mT]).sum(axis=2) > 0
        ).all(1)
        cells = np.where(is_usable[:, None, None], cells, 0.25)
        predict = partial(predict_table_covariances, cells[0])
        crude, limit = compute_log_odds_ratios(cells), MAX_LOG_ODDS_RATIO
    crude, zeros = np.where(is_usable, crude, 0.0), np.zeros(len(is_usable))
    return LogOddsRatios(
        predict_covariances=predict,
        observed=crude[0],
        explained=crude[1],
        inflations=inflation,
        corrections=zeros,
        is_usable=is_usable,
        record_counts=record_counts,
        noise_variances=noise_variances,
        share_noise_variances=np.column_stack([x_noise_variances, y_noise_variances]),
        covariance_biases=regression.compute_biases(adjusted, zeros, x._replace(residual_share=0.0), y)
        + regression.bound_omitted_covariances(x, y),
        biases=regression.compute_biases(zeros, crude[1], x, y) + _CONVERSION_BIAS_SHARE * np.abs(crude[1]),
        bias_shares=bias_shares + x.residual_share,
        limit=limit,
    )


class LogisticModel:
    """Corrects log odds ratios by their bias in synthetic populations that resemble the precise cohorts."""

    def __init__(self, regression: Regression, scales: list[Scale], estimates: LogOddsRatios) -> None:
        """`estimates` are those of the commonest contrast."""
        moments, variances = regression.moments, estimates.linearize_at_null().variances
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

    def correct_estimates(self, estimates: LogOddsRatios, levels: tuple[int, int]) -> LogOddsRatios:
        variances, biases = estimates.linearize_at_null().variances, estimates.biases
        x_count, y_count = self._log_odds_ratios.shape[1:]
        is_modelled = levels[1] <= y_count
        errors = self._measure_errors((min(levels[0], x_count), levels[1] if is_modelled else 1))
        is_known = np.isfinite(errors) & np.isfinite(variances[self._cohorts])
        if not is_known.any():
            return estimates._replace(is_usable=np.zeros(len(variances), bool))
        cohorts, errors = self._cohorts[is_known], errors[is_known]
        if not is_modelled:
            return estimates._replace(biases=biases + np.abs(errors).max())
        mean = np.average(errors, weights=1 / variances[cohorts])
        corrections = np.full(len(variances), mean)
        spreads = np.full(len(variances), np.sqrt(np.mean((errors - mean) ** 2)))
        corrections[cohorts], spreads[cohorts] = errors, 0.0
        biases = biases + _CORRECTION_BIAS_SHARE * np.abs(corrections) + spreads
        return estimates._replace(corrections=corrections, biases=biases)

    def _measure_errors(self, levels: tuple[int, int]) -> Array:
        """Return the error of the estimate in each population, or NaN where there is no estimate."""
        x_scale, y_scale = self._scales
        assert isinstance(y_scale, LevelScale)
        terms = (
            self._regression.build_term(EXPOSURE, x_scale, levels[0]),
            self._regression.build_term(OUTCOME, y_scale, levels[1]),
        )
        estimates = estimate_log_odds_ratios(self._regression, terms, (x_scale, y_scale), levels)
        values = estimates.inflations * (estimates.observed - estimates.explained)
        expected = self._log_odds_ratios[:, levels[0] - 1, levels[1] - 1]
        unit = x_scale.deviation if isinstance(x_scale, NumericScale) else 1.0
        is_known = estimates.is_usable & (unit * np.abs(values - expected) < _MAX_CORRECTION)
        if isinstance(x_scale, LevelScale):
            is_known &= np.abs(expected) < _MAX_POPULATION_LOG_ODDS_RATIO
        return np.where(is_known, values - expected, np.nan)


def _select_levels(scale: LevelScale, level: int, moments: Moments, side: int) -> tuple[Array, Array, Array]:
    """Return the coefficients and means of the indicators of the reference and of `level`.

    Also return the variance of the privacy noise on the mean of `level`.
    """
    coefficients, block = scale.coefficients[:, [0, level]], moments.blocks[side]
    shares = scale.intercepts[:, [0, level]] + (coefficients @ moments.pair_means[:, block, None])[:, :, 0]
    noise_variances = ((coefficients[:, 1] * moments.pair_mean_noise[:, block]) ** 2).sum(axis=1)
    return coefficients, np.maximum(shares, 1e-12), noise_variances
