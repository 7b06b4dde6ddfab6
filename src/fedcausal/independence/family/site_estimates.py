"""Combines the estimates of cohorts and of sites, and converts them to test records."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.added_cohorts import compute_difference_deviations
from fedcausal.independence.family import parameters
from fedcausal.independence.family.statistic import Estimate
from fedcausal.independence.family.verdicts import convert_chi_square, judge_estimate, judge_interval
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import OUTLIER_RATIO
from fedcausal.independence.records import (
    CANNOT_CONFIRM,
    CANNOT_SEPARATE,
    RECORD_DTYPE,
    Records,
    coarsen_values,
)
from fedcausal.protocol.tester import Verdict

# Two sites cannot show which of them is the exception.
_MIN_OUTLIER_SITE_COUNT = 3


def merge_estimates(estimates: Sequence[Estimate]) -> Estimate:
    """Pool the estimates of one feature from disjoint cohorts, which answered different plans."""
    if len(estimates) == 1:
        return estimates[0]
    effects, errors, noise_errors, misfits = np.array(
        [(item.effect, item.error, item.noise_error, item.lack_of_fit) for item in estimates]
    ).T
    effect, error = pool_effects(effects, errors)
    shares = 1 / errors**2 / (1 / errors**2).sum()
    return estimates[0]._replace(
        effect=effect,
        error=error,
        noise_error=float(np.sqrt(((shares * noise_errors) ** 2).sum())),
        lack_of_fit=float((shares * misfits).sum()),
        site_effects=np.concatenate([item.site_effects for item in estimates]),
        site_errors=np.concatenate([item.site_errors for item in estimates]),
        strata=np.concatenate([item.strata for item in estimates]),
        record_counts=np.concatenate([item.record_counts for item in estimates]),
    )


def group_by_site(estimate: Estimate, site_indices: Indices) -> Estimate:
    """Return one row for each site, whose index replaces those of its cohorts in `strata`."""
    sites, rows = np.unique(site_indices[estimate.strata], return_inverse=True)
    weights = 1 / estimate.site_errors**2
    precisions = np.bincount(rows, weights)
    return estimate._replace(
        site_effects=np.bincount(rows, weights * estimate.site_effects) / precisions,
        site_errors=1 / np.sqrt(precisions),
        strata=sites,
        record_counts=np.bincount(rows, estimate.record_counts).astype(np.float64),
    )


def is_contradicted_by_exports(
    estimate: Estimate, site_indices: Indices, is_export: NDArray[np.bool_], notable_effect: float
) -> bool:
    """Return whether the full exports show no effect, and less than all cohorts do."""
    is_kept = is_export[estimate.strata]
    if is_kept.all() or not is_kept.any():
        return False
    exports, sites = (
        group_by_site(_select_rows(estimate, is_kept), site_indices),
        group_by_site(estimate, site_indices),
    )
    rows = np.searchsorted(sites.strata, exports.strata)
    deviations = compute_difference_deviations(sites.site_errors[rows], exports.site_errors)
    z_score = convert_chi_square(((sites.site_effects[rows] - exports.site_effects) / deviations) ** 2)
    return (
        z_score > parameters.INDEPENDENT_Z and judge_estimate(exports, notable_effect) == Verdict.INDEPENDENT
    )


def omit_site(estimate: Estimate, row: int) -> Estimate | None:
    """Return the estimate of the other sites, with the same lack of fit, or None if there is no other."""
    is_kept = np.arange(len(estimate.strata)) != row
    return _select_rows(estimate, is_kept) if is_kept.any() else None


def _select_rows(estimate: Estimate, is_kept: NDArray[np.bool_]) -> Estimate:
    effects, errors = estimate.site_effects[is_kept], estimate.site_errors[is_kept]
    effect, error = pool_effects(effects, errors)
    precision_ratio = (1 / estimate.site_errors**2).sum() / (1 / errors**2).sum()
    return estimate._replace(
        effect=effect,
        error=error,
        noise_error=estimate.noise_error * float(np.sqrt(precision_ratio)),
        site_effects=effects,
        site_errors=errors,
        strata=estimate.strata[is_kept],
        record_counts=estimate.record_counts[is_kept],
    )


def build_record(estimate: Estimate, notable_effect: float) -> Records:
    """Return one record, without its positions. Under the default thresholds it gets `judge_estimate`."""
    record, overall, verdict = np.zeros(1, RECORD_DTYPE), estimate, judge_estimate(estimate, notable_effect)
    record["all_sites_effect"] = abs(overall.effect)
    record["all_sites_z_score"] = abs(overall.effect) / overall.error
    if verdict == Verdict.INCONCLUSIVE and (outlier := _find_outlier(overall, notable_effect)):
        (row, estimate), verdict = outlier, Verdict.INDEPENDENT
        record["all_sites_effect"] = excess = abs(overall.site_effects[row]) - overall.lack_of_fit
        record["all_sites_z_score"] = excess / overall.site_errors[row]
    effect, error, sizes = abs(estimate.effect), estimate.error, np.abs(estimate.site_effects)
    interval_verdict = judge_interval(
        effect, error, estimate.noise_error, estimate.lack_of_fit, notable_effect
    )
    if verdict == Verdict.DEPENDENT != interval_verdict:
        record["sign_free_effect"], record["component"] = np.median(sizes), 1
    elif verdict != interval_verdict:
        record["limitations"] = CANNOT_CONFIRM if interval_verdict == Verdict.DEPENDENT else CANNOT_SEPARATE
    between_variance = _estimate_between_variance(estimate.site_effects, estimate.site_errors)
    is_credible = sizes - estimate.lack_of_fit > parameters.DEPENDENT_Z * estimate.site_errors
    record["effect"], record["z_score"], record["standard_error"] = effect, effect / error, error
    record["misfit"], record["slope_ratio"] = estimate.lack_of_fit, coarsen_values(estimate.slope_ratio)
    record["record_count"], record["site_count"] = overall.record_counts.sum(), len(overall.strata)
    record["heterogeneity"] = between_variance / max(between_variance + effect * effect, 1e-30)
    record["noise_share"] = min(estimate.noise_error / error, 1) ** 2
    record["has_opposite_signs"] = len(np.unique(np.sign(estimate.site_effects[is_credible]))) > 1
    record["notable_effect"], record["is_negative"] = notable_effect, estimate.effect < 0
    return record


def _find_outlier(estimate: Estimate, notable_effect: float) -> tuple[int, Estimate] | None:
    """Return the row of the only site with a dependence, if the others exclude an effect of its size."""
    excesses = np.abs(estimate.site_effects) - estimate.lack_of_fit
    z_scores = excesses / estimate.site_errors
    row = int(z_scores.argmax())
    if len(z_scores) < _MIN_OUTLIER_SITE_COUNT or z_scores[row] < parameters.DEPENDENT_Z:
        return None
    others = omit_site(estimate, row)
    if others is None or judge_estimate(others, notable_effect) != Verdict.INDEPENDENT:
        return None
    upper = abs(others.effect) + others.lack_of_fit + parameters.INDEPENDENT_Z * others.error
    return (row, others) if upper < min(OUTLIER_RATIO * excesses[row], notable_effect) else None


def _estimate_between_variance(effects: Floats, errors: Floats) -> float:
    """DerSimonian and Laird (Controlled Clinical Trials, 1986)."""
    precisions = 1 / errors**2
    shares = precisions / precisions.sum()
    excess = (precisions * (effects - (shares * effects).sum()) ** 2).sum() - (len(effects) - 1)
    return float(max(excess, 0) / (precisions.sum() * max(1 - (shares**2).sum(), 0.1)))


def pool_effects(effects: Floats, errors: Floats) -> tuple[float, float]:
    """Return the precision-weighted mean, and its error with the variance between the rows."""
    precisions = 1 / errors**2
    shares = precisions / precisions.sum()
    variance = 1 / precisions.sum() + (shares**2).sum() * _estimate_between_variance(effects, errors)
    return float((shares * effects).sum()), float(np.sqrt(variance))
