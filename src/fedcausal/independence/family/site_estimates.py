"""Judges the estimates of family tests by their sites' own effects, and converts them to test records."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.added_cohorts import compute_difference_deviations
from fedcausal.independence.family import parameters
from fedcausal.independence.family.estimates import (
    Estimates,
    convert_chi_square,
    estimate_between_variances,
    sum_columns,
)
from fedcausal.independence.family.verdicts import judge_intervals
from fedcausal.independence.kernel.cells import Cells
from fedcausal.independence.kernel.replication import write_replication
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
# A sum of many squared z-scores exposes any error in their variances, which may be this factor too low.
_VARIANCE_TOLERANCE = 1.25


def judge_estimates(estimates: Estimates, notable_effects: Floats) -> Indices:
    """Return `Verdict` codes of the mean effect, and of the sites' own effects, which may cancel in it."""
    verdicts, (is_heterogeneous, is_replicated) = (
        _judge_means(estimates, notable_effects),
        _judge_sites(estimates),
    )
    site_verdicts = np.where(is_replicated, Verdict.DEPENDENT, Verdict.INCONCLUSIVE)
    return np.where(is_heterogeneous & (verdicts != Verdict.DEPENDENT), site_verdicts, verdicts)


def _judge_sites(estimates: Estimates) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return where some sites show an effect by themselves, and where most do."""
    counts = estimates.site_counts
    limits = np.maximum(estimates.misfits, parameters.MIN_EFFECT)[:, None]
    squares = np.maximum(np.abs(estimates.site_effects) - limits, 0) ** 2 * estimates.site_precisions
    # The zeros of the absent sites come first.
    sums = (np.sort(squares, axis=1) / _VARIANCE_TOLERANCE).cumsum(axis=1)
    is_heterogeneous = convert_chi_square(sums[:, -1], counts) >= parameters.DEPENDENT_Z
    # A partial conjunction test (Benjamini and Heller, Biometrics 2008): most sites show an effect of
    # any sign.
    lower_sums = sums[np.arange(len(sums)), -1 - counts // 2]
    is_replicated = convert_chi_square(lower_sums, (counts + 1) // 2) > parameters.INDEPENDENT_Z
    return is_heterogeneous, is_heterogeneous & is_replicated


def select_deciding_rows(owners: Indices, estimates: Estimates, notable_effects: Floats) -> Indices:
    """Of the features of each of the ascending `owners`, return the row of the most dependent, or of the
    first if all are independent.
    """
    verdicts, sizes = judge_estimates(estimates, notable_effects), np.abs(estimates.effects)
    is_first = np.diff(owners, prepend=-1) > 0
    # Only the first feature has to be precise. The variance between sites can hide their effects in a mean.
    is_match = is_first | (sizes > parameters.INDEPENDENT_Z * estimates.errors) | _judge_sites(estimates)[0]
    is_match &= verdicts != Verdict.INDEPENDENT
    net_z_scores = np.where(is_match, (sizes - estimates.misfits) / estimates.errors, 0)
    return np.lexsort((-net_z_scores, ~(is_match & (verdicts == Verdict.DEPENDENT)), ~is_match, owners))[
        is_first
    ]


def find_contradicted_rows(
    estimates: Estimates, site_indices: Indices, is_export: NDArray[np.bool_], notable_effects: Floats
) -> NDArray[np.bool_]:
    """Return where the full exports show no effect, and less than all cohorts do. Columns are strata."""
    is_present = estimates.site_precisions > 0
    is_contradicted = np.asarray((is_present & is_export).any(axis=1) & (is_present & ~is_export).any(axis=1))
    if not len(rows := np.flatnonzero(is_contradicted)):
        return is_contradicted
    estimates = estimates.select_rows(rows)
    exports, sites = (
        item.group_by_site(site_indices) for item in (estimates.select_sites(is_export), estimates)
    )
    has_export = exports.site_precisions > 0
    deviations = compute_difference_deviations(
        *(1 / np.sqrt(np.where(has_export, item.site_precisions, 1)) for item in (sites, exports))
    )
    squares = ((sites.site_effects - exports.site_effects) / deviations) ** 2 * has_export
    is_different = convert_chi_square(sum_columns(squares), exports.site_counts) > parameters.INDEPENDENT_Z
    is_contradicted[rows] = is_different & (
        judge_estimates(exports, notable_effects[rows]) == Verdict.INDEPENDENT
    )
    return is_contradicted


def build_records(overall: Estimates, notable_effects: Floats) -> Records:
    """Return records without positions. Under the default thresholds they get `judge_estimates`."""
    records, verdicts = (
        np.zeros(len(notable_effects), RECORD_DTYPE),
        judge_estimates(overall, notable_effects),
    )
    records["all_sites_effect"] = np.abs(overall.effects)
    records["all_sites_z_score"] = np.abs(overall.effects) / overall.errors
    rows, columns, others = _find_outliers(overall, verdicts, notable_effects)
    estimates, verdicts[rows] = overall.select_rows(np.arange(len(records))), Verdict.INDEPENDENT
    estimates.store_rows(rows, others)
    excesses = np.abs(overall.site_effects[rows, columns]) - overall.misfits[rows]
    records["all_sites_effect"][rows] = excesses
    records["all_sites_z_score"][rows] = excesses * np.sqrt(overall.site_precisions[rows, columns])

    effects, errors, sizes = np.abs(estimates.effects), estimates.errors, np.abs(estimates.site_effects)
    mean_verdicts, counts = _judge_means(estimates, notable_effects), estimates.site_counts
    is_sign_free = (verdicts == Verdict.DEPENDENT) & (mean_verdicts != Verdict.DEPENDENT)
    # The zeros of the absent sites come first.
    middles = np.take_along_axis(np.sort(sizes, axis=1), -(np.column_stack([counts + 1, counts + 2]) // 2), 1)
    # The variance between sites can leave the mean near its threshold, although most sites show the effect.
    lowered = estimates._replace(effects=np.maximum(effects - parameters.PRECISION_Z * errors, 0))
    needs_sites = (verdicts == Verdict.DEPENDENT) & (
        _judge_means(lowered, notable_effects) != Verdict.DEPENDENT
    )
    needs_sites &= _judge_sites(estimates)[1] & (counts >= _MIN_OUTLIER_SITE_COUNT)
    records["sign_free_effect"] = middles.mean(axis=1) * (is_sign_free | needs_sites)
    records["component"] = is_sign_free
    limitations = np.where(mean_verdicts == Verdict.DEPENDENT, CANNOT_CONFIRM, CANNOT_SEPARATE)
    records["limitations"] = limitations * ((verdicts != mean_verdicts) & ~is_sign_free)
    between_variances = estimate_between_variances(estimates.site_effects, estimates.site_precisions)
    credible_effects = estimates.site_effects * (_compute_site_z_scores(estimates) > parameters.DEPENDENT_Z)
    records["effect"], records["z_score"], records["standard_error"] = effects, effects / errors, errors
    records["misfit"], records["slope_ratio"] = estimates.misfits, coarsen_values(estimates.slope_ratios)
    records["record_count"], records["site_count"] = sum_columns(overall.record_counts), overall.site_counts
    records["heterogeneity"] = between_variances / np.maximum(between_variances + effects**2, 1e-30)
    records["noise_share"] = np.minimum(estimates.noise_errors / errors, 1) ** 2
    records["has_opposite_signs"] = (credible_effects > 0).any(axis=1) & (credible_effects < 0).any(axis=1)
    records["notable_effect"], records["is_negative"] = notable_effects, estimates.effects < 0
    _write_replication(overall, records)
    return records


def _write_replication(estimates: Estimates, records: Records) -> None:
    """Each site is a stratum with one cell, whose bias bound is the lack of fit."""
    effects, precisions = (
        item.T.astype(np.float32, order="C") for item in (estimates.site_effects, estimates.site_precisions)
    )
    figures = np.zeros((*effects.shape, 4), np.float32)
    figures[:, :, 0], figures[:, :, 2] = estimates.misfits, precisions > 0
    cell_starts, sites = np.arange(len(records) + 1), np.arange(len(effects))
    if len(records):
        write_replication(
            Cells(effects, precisions, figures), cell_starts, np.diff(cell_starts), sites, records
        )


def _find_outliers(
    estimates: Estimates, verdicts: Indices, notable_effects: Floats
) -> tuple[Indices, Indices, Estimates]:
    """Return the rows in which only one site has a dependence, and the others exclude an effect of its size.

    Also return the column of that site, and the estimates of the others.
    """
    z_scores = _compute_site_z_scores(estimates)
    rows = np.flatnonzero(
        (verdicts == Verdict.INCONCLUSIVE)
        & (estimates.site_counts >= _MIN_OUTLIER_SITE_COUNT)
        & (z_scores.max(axis=1) >= parameters.DEPENDENT_Z)
    )
    columns, notable_effects = z_scores[rows].argmax(axis=1), notable_effects[rows]
    others = estimates.select_rows(rows).omit_sites(columns)
    excesses = np.abs(estimates.site_effects[rows, columns]) - others.misfits
    uppers = np.abs(others.effects) + others.misfits + parameters.INDEPENDENT_Z * others.errors
    is_outlier = uppers < np.minimum(OUTLIER_RATIO * excesses, notable_effects)
    is_outlier &= judge_estimates(others, notable_effects) == Verdict.INDEPENDENT
    return rows[is_outlier], columns[is_outlier], others.select_rows(is_outlier)


def _compute_site_z_scores(estimates: Estimates) -> Floats:
    """Return each site's z-score beyond the lack of fit."""
    excesses = np.abs(estimates.site_effects) - estimates.misfits[:, None]
    return np.asarray(excesses * np.sqrt(estimates.site_precisions))


def _judge_means(estimates: Estimates, notable_effects: Floats) -> Indices:
    _, effects, errors, noise_errors, misfits, *_ = estimates
    return np.asarray(judge_intervals(effects, errors, noise_errors, misfits, notable_effects))
