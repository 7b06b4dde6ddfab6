"""Adjusted odds ratios, slopes and differences from the answers of a row-level test.

Each is the common effect of all sites, with site-specific adjustment for the conditioners. Its interval
counts sampling error and privacy noise.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Literal

import numpy as np
import scipy  # Loads scipy.optimize on first use; only a description needs it.
from scipy.special import ndtr

from fedcausal.citest.description import INTERVAL_Z, AdjustedEffect
from fedcausal.citest.rowlevel.answers import PROBABILITY_BIN_COUNT, is_binary_pair
from fedcausal.citest.rowlevel.correlations import Matrix, compute_whitener, get_strata
from fedcausal.citest.rowlevel.responses import (
    get_ordinal_splits,
    get_residual_feature_count,
    has_level_features,
)
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.encoding import Arrays

MAX_EFFECT_COUNT = 16
_MAX_LOG_ODDS_RATIO = 12.0


def estimate_effects(x: Variable, y: Variable, answers: Sequence[Arrays]) -> tuple[AdjustedEffect, ...]:
    """Return at most MAX_EFFECT_COUNT effects. One that the answers cannot estimate is left out."""
    effects: Iterator[AdjustedEffect]
    if not answers:
        return ()
    if "counts" in answers[0]:
        effects = _estimate_table_odds_ratios(x, y, answers)
    elif is_binary_pair(x, y):
        effects = _estimate_regression_odds_ratio(x, y, answers)
    else:
        outcomes = [index for index in (1, 0) if not (x, y)[index].is_discrete] or [1]
        effects = itertools.chain(*(_estimate_slopes((x, y), outcome, answers) for outcome in outcomes))
    return tuple(itertools.islice(effects, MAX_EFFECT_COUNT))


def _name_contrast(variable: Variable, level: int) -> str:
    return f"{variable.name} = {variable.levels[level]} versus {variable.levels[0]}"


def _estimate_table_odds_ratios(
    x: Variable, y: Variable, answers: Sequence[Arrays]
) -> Iterator[AdjustedEffect]:
    """Yield Mantel-Haenszel odds ratios over all strata, with the Robins-Breslow-Greenland variance."""
    tables, deviations = zip(*map(get_strata, answers), strict=True)
    strata, noise = np.concatenate(tables), np.repeat(deviations, [len(table) for table in tables])
    for x_level, y_level in itertools.product(range(1, len(x.levels)), range(1, len(y.levels))):
        a, b, c, d = (strata[:, row, column] for row in (x_level, 0) for column in (y_level, 0))
        totals = a + b + c + d
        weights = (totals > np.maximum(8 * noise, 1)) / np.maximum(totals, 1)
        concordant, discordant = a * d * weights, b * c * weights
        if min(concordant.sum(), discordant.sum()) <= 0:
            continue
        concordant_shares, discordant_shares = concordant / concordant.sum(), discordant / discordant.sum()
        sampling = (
            ((a + d) / concordant.sum() + (b + c) / discordant.sum())
            * (concordant_shares + discordant_shares)
            * weights
            / 2
        )
        gradient = (a * a + d * d) / concordant.sum() ** 2 + (b * b + c * c) / discordant.sum() ** 2
        margin = INTERVAL_Z * math.sqrt(max(sampling.sum(), 0) + (gradient * (noise * weights) ** 2).sum())
        ratio, factor = float(concordant.sum() / discordant.sum()), math.exp(min(margin, _MAX_LOG_ODDS_RATIO))
        contrasts = _name_contrast(y, y_level), _name_contrast(x, x_level)
        yield AdjustedEffect("odds_ratio", *contrasts, ratio, ratio / factor, ratio * factor)


def _compute_binary_covariances(p: Matrix, q: Matrix, odds_ratio: float) -> Matrix:
    """Return the covariance of two indicators with means `p` and `q` and the given odds ratio."""
    linear = 1 + (p + q) * (odds_ratio - 1)
    root = np.sqrt(np.maximum(linear * linear - 4 * odds_ratio * (odds_ratio - 1) * p * q, 0))
    return 2 * odds_ratio * p * q / (linear + root) - p * q


def _get_fitted_distribution(answer: Arrays) -> tuple[Matrix, Matrix, Matrix] | None:
    """Return for each bin the fitted probability of x, that of y, and the bin's share of the records."""
    counts, covariance = answer["probability_counts"], answer["covariance"]
    # The most negative count shows the range of the noise.
    counts = counts * (counts > -counts.min())
    if counts.sum() <= 0 or min(covariance[0, 0], covariance[1, 1]) <= 0:
        return None
    centers = (np.arange(PROBABILITY_BIN_COUNT) + 0.5) / PROBABILITY_BIN_COUNT
    x_odds, y_odds = np.outer(answer["reference_odds"].clip(1e-9), centers / (1 - centers))
    p, q = np.meshgrid(x_odds / (1 + x_odds), y_odds / (1 + y_odds), indexing="ij")
    shares = counts / counts.sum()
    # The residual variances correct for the difference between a bin's center and its mean.
    correction = (
        covariance[0, 0] / (shares * p * (1 - p)).sum() * covariance[1, 1] / (shares * q * (1 - q)).sum()
    )
    return p, q, shares * correction


def _estimate_regression_odds_ratio(
    x: Variable, y: Variable, answers: Sequence[Arrays]
) -> Iterator[AdjustedEffect]:
    """Yield the odds ratio at which the fitted probabilities imply the residuals' covariance."""
    terms, score, information = [], 0.0, 0.0
    for answer in answers:
        if (distribution := _get_fitted_distribution(answer)) is None:
            continue
        (p, q, shares), covariance = distribution, answer["covariance"][0, 1]
        # The derivative of the covariance by the log odds ratio, at independence.
        slope = (shares * p * (1 - p) * q * (1 - q)).sum()
        sampling = max(answer["fourth_moment"][0] - covariance**2, slope) / max(answer["record_count"][0], 1)
        weight = slope / (sampling + answer["product_deviations"][0, 0] ** 2)
        terms.append((p, q, weight * shares))
        score += weight * covariance
        information += weight * slope
    if not terms:
        return
    p, q, weights = np.stack(terms, axis=1)

    def solve_odds_ratio(target: float) -> float:
        def compute_excess(log_ratio: float) -> float:
            return float((weights * _compute_binary_covariances(p, q, math.exp(log_ratio))).sum() - target)

        limit = _MAX_LOG_ODDS_RATIO
        if compute_excess(-limit) >= 0 or compute_excess(limit) <= 0:
            return math.exp(math.copysign(limit, target))
        return math.exp(scipy.optimize.brentq(compute_excess, -limit, limit))

    margin = INTERVAL_Z * math.sqrt(information)
    ratios = (solve_odds_ratio(score + offset) for offset in (0, -margin, margin))
    yield AdjustedEffect("odds_ratio", _name_contrast(y, 1), _name_contrast(x, 1), *ratios)


def _undo_clipping(clipped_variance: float) -> tuple[float, float]:
    """For a normal residual clipped to [-1, 1], return its variance before, and the share not clipped."""
    bounds = np.linspace(8, 0.5, 300)
    shares = 2 * ndtr(bounds) - 1
    densities = np.exp(-bounds * bounds / 2) / math.sqrt(2 * math.pi)
    variances = (shares - 2 * bounds * densities) / bounds**2 + 1 - shares
    variance_ratio = np.interp(clipped_variance, variances, 1 / (bounds**2 * variances))
    return float(clipped_variance * variance_ratio), float(np.interp(clipped_variance, variances, shares))


def _select_features(variable: Variable, offset: int) -> tuple[list[int], list[str]]:
    """Return the indices in the covariance of the features that effects are reported for, and their names."""
    if not variable.is_discrete:
        return [offset], [f"{variable.name}, in standard deviations"]
    if has_level_features(variable):
        levels = range(1, len(variable.levels))
        return [offset + level for level in levels], [
            f"{variable.name} = {variable.levels[level]}" for level in levels
        ]
    splits = get_ordinal_splits(len(variable.levels))
    relation = "=" if len(variable.levels) == 2 else ">="
    names = [f"{variable.name} {relation} {variable.levels[split]}" for split in splits]
    return list(range(offset, offset + len(splits))), names


def _estimate_slopes(
    pair: tuple[Variable, Variable], outcome: int, answers: Sequence[Arrays]
) -> Iterator[AdjustedEffect]:
    """Yield least-squares coefficients of the features of `pair[outcome]` on those of the other variable."""
    exposure, offsets = 1 - outcome, (0, get_residual_feature_count(pair[0]))
    outcome_features, outcome_names = _select_features(pair[outcome], offsets[outcome])
    features, names = _select_features(pair[exposure], offsets[exposure])
    weighted_sums, precisions = np.zeros((2, len(features), len(outcome_features)))
    for answer in answers:
        covariance, units = answer["covariance"], answer["residual_units"]
        whitener = compute_whitener(
            covariance[np.ix_(features, features)], answer["variance_deviations"][exposure]
        )
        outcome_variances = np.diag(covariance)[outcome_features]
        # Without one of the exposure's levels, the other contrasts would have a different reference.
        if not whitener.any(axis=1).all() or outcome_variances.min() <= 0:
            continue
        inverse, products = whitener.T @ whitener, covariance[np.ix_(features, outcome_features)]
        slopes, scale = inverse @ products, units[outcome] / units[exposure]
        # Undoing the clipping uses the noisy variances, so their noise enters the slopes once more.
        exposure_deviation, outcome_error = answer["variance_deviations"][exposure], 0.0
        if not pair[outcome].is_discrete:
            share, shifted_share = (
                _undo_clipping(outcome_variances[0] + shift)[1]
                for shift in (0, answer["variance_deviations"][outcome])
            )
            scale, outcome_error = scale / share, shifted_share / share - 1
        if not pair[exposure].is_discrete:
            denominator, shifted_denominator = (
                math.prod(_undo_clipping(1 / inverse[0, 0] + shift)) for shift in (0, exposure_deviation)
            )
            scale /= inverse[0, 0] * denominator
            exposure_deviation = (shifted_denominator / denominator - 1) / inverse[0, 0]
        residual_variances = np.maximum(
            outcome_variances - (slopes * products).sum(axis=0), 0.01 * outcome_variances
        )
        noise = answer["product_deviations"].max() ** 2 + (exposure_deviation * slopes) ** 2
        variances = np.outer(np.diag(inverse), residual_variances) / answer["record_count"][0]
        variances += inverse**2 @ noise + (outcome_error * slopes) ** 2
        weighted_sums += slopes / (scale * variances)
        precisions += 1 / (scale * scale * variances)
    if has_level_features(pair[exposure]):
        names = [f"{name} versus {pair[exposure].levels[0]}" for name in names]
    measure: Literal["risk_difference", "slope"] = "risk_difference" if pair[outcome].is_discrete else "slope"
    for row, column in np.argwhere(precisions > 0).tolist():
        slope = float(weighted_sums[row, column] / precisions[row, column])
        margin = INTERVAL_Z / math.sqrt(precisions[row, column])
        yield AdjustedEffect(
            measure, outcome_names[column], names[row], slope, slope - margin, slope + margin
        )
