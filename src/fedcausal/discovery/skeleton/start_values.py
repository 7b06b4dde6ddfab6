"""The coefficients at which sites evaluate a family. An error in them biases a test only to second order."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from fedcausal.independence.family.statistic import FamilyFit
from fedcausal.independence.family.terms import MASK_POSITION, FeatureId, Term
from fedcausal.independence.moment.summary import Summary
from fedcausal.numerics.elementary import compute_log, compute_logit
from fedcausal.numerics.linear_algebra import solve

Coefficients = defaultdict[Term, float]

# Bounds the odds ratio of a regressor whose cell is empty or within the noise.
_MAX_RISK_RATIO = 40.0


def estimate_coefficients(
    summary: Summary, response: FeatureId, members: frozenset[int], fits: Sequence[FamilyFit]
) -> Coefficients:
    """Convert the pooled correlations, and correct them by the first of `fits` with most of `members`."""
    coefficients = _convert_correlations(summary, response, members)
    if fits:
        fit = max(
            fits,
            key=lambda item: (len(item.family.variables & members), -len(item.family.required - members)),
        )
        shared = fit.family.variables & members
        if fitted := _update_coefficients(summary, fit, shared):
            for term, value in _convert_correlations(summary, response, shared).items():
                coefficients[term] -= value
            for term, value in fitted.items():
                coefficients[term] += value
    return coefficients


def _convert_correlations(summary: Summary, response: FeatureId, members: frozenset[int]) -> Coefficients:
    starts, matrix, _ = summary.correlations
    child, rows = response.variable, summary.list_rows(sorted(members))
    features = [
        FeatureId(item, index) for item in sorted(members) for index in range(starts[item + 1] - starts[item])
    ]
    owners, shares = [feature.variable for feature in features], summary.subgroup_shares
    # The pooled matrix extends a subgroup's variable to all rows, and a family does not.
    factors = np.minimum(np.sqrt(shares[child, child] * shares[owners, owners]) / shares[child, owners], 10)
    correlations = matrix[rows, starts[child] + response.position]
    slopes = solve(matrix[np.ix_(rows, rows)] + 0.002 * np.eye(len(rows)), correlations) * factors
    coefficients: Coefficients = defaultdict(float)
    risk, deviation = summary.prevalences[child], summary.deviations[child]
    for feature, slope, correlation in zip(features, slopes, correlations * factors, strict=True):
        if summary.has_follow_up(child) and not summary.is_binary(child):
            # A count is taken to vary like a geometric one.
            variation = np.sqrt(1 + 1 / summary.bases[child].outcome_mean)
            if feature.position < summary.bases[feature.variable].main_count:
                unit = summary.deviations[feature.variable]
                ratio = np.clip(1 + slope * variation / unit, 1 / 3, 3)
                value = (
                    unit * compute_log(ratio) if summary.is_binary(feature.variable) else slope * variation
                )
                coefficients[feature,] = value = float(np.clip(value, -1, 1))
                coefficients[()] -= value * np.clip(correlation * variation, -1, 1) / 2
        elif not summary.is_binary(child):
            coefficients[feature,] = slope
        elif summary.is_binary(feature.variable):
            share, unit = summary.prevalences[feature.variable], summary.deviations[feature.variable]
            log_odds_ratio, offset = _convert_table(
                risk, share, slope * deviation / unit, correlation * deviation / unit
            )
            coefficients[feature,] = log_odds_ratio * unit
            coefficients[()] += offset
        elif feature.position < summary.bases[feature.variable].main_count:
            # Linear discriminant analysis. A polynomial's linear coefficient mostly reflects the link.
            coefficients[feature,] = value = float(
                np.clip(slope / deviation / max(1 - slope * correlation, 0.3), -3, 3)
            )
            coefficients[()] -= value * np.clip(correlation / deviation, -3, 3) * (1 - 2 * risk) / 2
    return coefficients


def _convert_table(
    risk: float, share: float, adjusted_difference: float, crude_difference: float
) -> tuple[float, float]:
    """Return the log odds ratio of a binary regressor, and the offset that keeps the mean risk at `risk`."""
    if share > 0.5:
        log_odds_ratio, offset = _convert_table(risk, 1 - share, -adjusted_difference, -crude_difference)
        return -log_odds_ratio, offset
    exposed_risk = risk + (1 - share) * crude_difference
    risks = np.clip(
        [exposed_risk - adjusted_difference, exposed_risk],
        risk / _MAX_RISK_RATIO,
        1 - (1 - risk) / _MAX_RISK_RATIO,
    )
    # The odds o of the unexposed solve share * r o / (1 + r o) + (1 - share) * o / (1 + o) = risk.
    ratio = risks[1] * (1 - risks[0]) / (risks[0] * (1 - risks[1]))
    linear = (share - risk) * ratio + 1 - share - risk
    root = np.sqrt(linear * linear + 4 * ratio * (1 - risk) * risk)
    odds = 2 * risk / (linear + root) if linear > 0 else (root - linear) / (2 * ratio * (1 - risk))
    log_odds_ratio = float(compute_log(ratio))
    return log_odds_ratio, float(compute_log(odds) + share * log_odds_ratio - compute_logit(risk))


def _update_coefficients(summary: Summary, fit: FamilyFit, members: frozenset[int]) -> dict[Term, float]:
    """Take one Newton step, without the curves and products that are within their errors."""
    family = fit.family
    indices = [
        index
        for index in fit.list_terms(members)
        if not index or family.terms[index][0].position != MASK_POSITION
    ]
    if (result := fit.fit_coefficients(indices)) is None:
        return {}
    is_significant = np.abs(family.coefficients[indices] + result[0]) > 3 * result[1]
    indices = [
        index
        for index, flag in zip(indices, is_significant, strict=True)
        if flag or not index or (len(family.terms[index]) == 1 and family.terms[index][0].position == 0)
    ]
    steps, _ = fit.fit_coefficients(indices) or result
    if not family.is_linear:
        # The step of a level is its relative change in risk, which overshoots the log odds ratio of a
        # rare event.
        skew = fit.variance_slope + 1e-6

        def damp_step(step: float) -> float:
            return float(compute_log(max(1 + skew * step, 0.2)) / skew)

        baseline, centering = steps[0], 0.0
        for position, index in enumerate(indices):
            if len(term := family.terms[index]) == 1 and summary.is_binary(term[0].variable):
                share, unit = summary.prevalences[term[0].variable], summary.deviations[term[0].variable]
                distance = (share - round(share)) / unit
                baseline -= distance * steps[position]
                steps[position] = unit * damp_step(steps[position] / unit)
                centering += distance * steps[position]
        steps = steps.clip(-1, 1)
        steps[0] = damp_step(baseline) + centering
    return {
        family.terms[index]: float(family.coefficients[index] + step)
        for index, step in zip(indices, steps, strict=True)
    }
