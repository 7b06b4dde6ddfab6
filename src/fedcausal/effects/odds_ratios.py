"""Unadjusted odds ratios. A covariance and two marginal distributions fix one."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.covariance_curves import (
    MAX_LOG_ODDS_RATIO,
    MAX_STANDARDIZED_SLOPE,
    Prediction,
    predict_logistic_covariances,
    predict_table_covariances,
)
from fedcausal.effects.meta_analysis import Array, Estimates
from fedcausal.effects.moments import Moments
from fedcausal.effects.regression import EXPOSURE, OUTCOME, Regression, Term
from fedcausal.effects.scales import LevelScale, NumericScale, Scale
from fedcausal.effects.score_intervals import EffectCurve

# An allowance for bias, as a share of the estimate, where the outcome has further levels. The exposure's
# distribution within the two compared levels is then unknown.
_FURTHER_LEVEL_BIAS_SHARE = 0.12
_CALIBRATION_BIAS_RATIO = 0.4
_EXTREME_SCORE = 3.2
# A Newton step longer than this share of `LogOddsRatios.limit` says nothing about the size of the effect.
_MAX_TANGENT_SHARE = 0.05


class LogOddsRatios(NamedTuple):
    """How each cohort's covariance depends on the log odds ratio. The last axis is the cohort."""

    # Maps log odds ratios to the covariances that they predict.
    predict_covariances: Callable[[Array], Prediction]
    is_usable: NDArray[np.bool_]
    record_counts: Array
    # Of the privacy noise on the covariance, and on the shares of the exposure's and the outcome's level.
    noise_variances: Array
    share_noise_variances: Array
    # Allowances for bias: in the covariance, and as a share of the log odds ratio.
    covariance_biases: Array
    bias_shares: Array
    # As in `EffectCurve`.
    limit: float

    def build_curve(self, step: float = 1.0) -> EffectCurve:
        """The curve's effects are per `step` units of the exposure."""
        null_sensitivities = self.predict_covariances(np.zeros(len(self.is_usable))).share_sensitivities

        def linearize(effects: Array) -> Estimates:
            residuals, derivatives, sensitivities = self.predict_covariances(effects / step)
            # By Woolf's formula, a record's variance equals the derivative of the covariance.
            variances = derivatives / self.record_counts + self.noise_variances + self.record_counts**-2.0
            variances += ((sensitivities - null_sensitivities) ** 2 * self.share_noise_variances).sum(axis=-1)
            changes, max_change = residuals / derivatives, _MAX_TANGENT_SHARE * self.limit
            magnitudes = np.abs(effects / step + changes.clip(-max_change, max_change))
            return Estimates(
                effects + step * changes,
                np.where(self.is_usable, variances * (step / derivatives) ** 2, np.inf),
                step * (self.covariance_biases / derivatives + self.bias_shares * magnitudes),
            )

        return EffectCurve(linearize, step * self.limit)


def estimate_log_odds_ratios(
    regression: Regression,
    terms: tuple[Term, Term],
    scales: tuple[Scale, LevelScale],
    levels: tuple[int, int],
) -> LogOddsRatios:
    """Each tuple holds the exposure, then the outcome."""
    (x, y), moments = terms, regression.moments
    covariances = moments.covariances[:, moments.blocks[EXPOSURE], moments.blocks[OUTCOME]]
    y_indicators, y_shares, y_noise_variances = _select_levels(scales[1], levels[1], moments, OUTCOME)
    covariance = regression.compute_covariances(x, y)
    within_variances = regression.condition_on_other_levels(x, y) - covariance**2 / y.variances
    is_usable = x.is_usable & y.is_usable & (within_variances > 0)
    bias_shares = np.full(len(is_usable), _FURTHER_LEVEL_BIAS_SHARE * (len(scales[1].levels) > 2))
    if isinstance(scale := scales[0], NumericScale):
        means = (scale.coefficients[:, None, :] @ covariances @ y_indicators.mT)[:, 0] / y_shares
        differences, prevalences = means[:, 1] - means[:, 0], y_shares[:, 1] / y_shares.sum(axis=1)
        # The exposure's standard deviation among the records with the outcome's two levels.
        deviations = np.sqrt(
            np.where(is_usable, within_variances, 1.0) + prevalences * (1 - prevalences) * differences**2
        )
        targets = differences * y_shares[:, 0] * prevalences * is_usable
        predict = partial(predict_logistic_covariances, scale, y_shares, deviations, targets)
        x_noise_variances, limit = np.zeros(len(is_usable)), MAX_STANDARDIZED_SLOPE / scale.deviation
        bias_shares += _CALIBRATION_BIAS_RATIO * scale.calibration_distances
        # A logistic slope depends on the outcomes at extreme values, of which a covariance says little.
        bias_shares += (scale.weights * scale.points**2 * (np.abs(scale.points) > _EXTREME_SCORE)).sum(axis=1)
    else:
        x_indicators, x_shares, x_noise_variances = _select_levels(scale, levels[0], moments, EXPOSURE)
        expected_cells = x_shares[:, :, None] * y_shares[:, None, :]
        cells = expected_cells + x_indicators @ covariances @ y_indicators.mT
        # A single observed cell decides nothing here, or the noise would select the cohorts.
        is_usable &= (np.hstack([cells, cells.mT]).sum(axis=2) > 0).all(1)
        predict = partial(predict_table_covariances, np.where(is_usable[:, None, None], cells, 0.25))
        limit = MAX_LOG_ODDS_RATIO
    return LogOddsRatios(
        predict_covariances=predict,
        is_usable=is_usable,
        record_counts=np.maximum(moments.record_counts, 1),
        noise_variances=regression.compute_noise_variances(x.coefficients, y.coefficients),
        share_noise_variances=np.column_stack([x_noise_variances, y_noise_variances]),
        covariance_biases=regression.compute_bias_shares(x._replace(residual_share=0.0), y)
        * np.abs(covariance),
        bias_shares=bias_shares + x.residual_share,
        limit=limit,
    )


def _select_levels(scale: LevelScale, level: int, moments: Moments, side: int) -> tuple[Array, Array, Array]:
    """Return the coefficients and means of the indicators of the reference and of `level`.

    Also return the variance of the privacy noise on the mean of `level`.
    """
    coefficients, block = scale.coefficients[:, [0, level]], moments.blocks[side]
    shares = scale.intercepts[:, [0, level]] + (coefficients @ moments.pair_means[:, block, None])[:, :, 0]
    noise_variances = ((coefficients[:, 1] * moments.pair_mean_noise[:, block]) ** 2).sum(axis=1)
    return coefficients, np.maximum(shares, 1e-12), noise_variances
