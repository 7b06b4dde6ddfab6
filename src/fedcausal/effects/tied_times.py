"""Decides which follow-up times are tied, from the probes in a fit's first Newton round.

See journal/baseline-hazard.md.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.baseline_hazard import (
    Baseline,
    build_wave,
    is_regular_spacing,
    raise_first_hazard,
    tie_times,
)
from fedcausal.effects.equations import CohortSums, build_contrast_weights
from fedcausal.effects.fit_records import FitPlan
from fedcausal.effects.meta_analysis import Array

_MIN_Z_SCORE, _MIN_UNTIED_Z_SCORE = 4.0, 3.0
# Of the events after the first tied time: the share on the shared times, above which those are tied.
_MIN_TIED_SHARE = 0.5
_MIN_PRIOR_SHARE = 0.001
# Irregularly spaced times stay untied above this share of events between them. The second share is for over
# `_MAX_PEAK_COUNT` times, which are usually visits, of which the spectrum can miss the small ones.
_MAX_PEAK_COUNT, _MAX_UNTIED_SHARES = 2, (0.15, 0.35)
# Of the events: about the least share between the tied times that the wave detects at large sites.
_MISPLACED_SHARE = 0.04
# Of the events. The polynomials follow a smaller excess at the first tied time.
_MIN_FIRST_SHARE, _MAX_FIRST_SHARE = 0.03, 0.9
# A cohort has the share of all cohorts, unless its own differs by this many deviations of its noise.
_MAX_POOLED_Z_SCORE = 2.0


def tie_shared_times(
    plan: FitPlan, baselines: Sequence[Baseline], items: Mapping[int, CohortSums]
) -> tuple[Baseline, ...]:
    """Tie the shared times of each cohort whose events have them too. Censoring alone can be tied by design.

    `items` are the answers to a round with probes, by the cohort's index.
    """
    *_, wave, indicator = plan.family.time_term_indices
    # For each cohort: the excess of events on the shared times, the variance of its noise, and the events
    # after the first time.
    tied_counts, variances, counts = np.zeros((3, len(baselines)))
    for index, (_, sums, *_) in items.items():
        if baselines[index].shared_times and sums.is_pair_released[0, wave]:
            knots, values = build_wave(baselines[index])
            continuous_mean = np.trapezoid(values, knots) / (knots[-1] - knots[0])
            event_sums = sums.scores + sums.information[0]
            counts[index] = max(event_sums[0] - event_sums[indicator], 0.0)
            tied_counts[index] = (event_sums[wave] - continuous_mean * counts[index]) / (1 - continuous_mean)
            variance = sums.score_deviations[wave] ** 2 + sums.information_deviations[0, wave] ** 2
            variances[index] = variance / (1 - continuous_mean) ** 2
    share = tied_counts.sum() / max(counts.sum(), 1.0)
    if share < _MIN_TIED_SHARE and tied_counts.sum() <= _MIN_Z_SCORE * math.sqrt(variances.sum()):
        return tuple(baselines)
    # The share of all events is the prior, which decides for a noisy or absent cohort.
    share = np.clip(share, _MIN_PRIOR_SHARE, 1 - _MIN_PRIOR_SHARE)
    log_ratios = counts * (tied_counts - _MIN_TIED_SHARE * counts) / variances.clip(1e-9)
    is_tied = log_ratios + math.log(share / (1 - share)) > 0
    untied_shares = _estimate_untied_shares(counts - tied_counts, variances, counts, is_tied).tolist()
    return tuple(
        _tie_cohort_times(baseline, untied_shares[index]) if is_tied[index] else baseline
        for index, baseline in enumerate(baselines)
    )


def _tie_cohort_times(baseline: Baseline, untied_share: float) -> Baseline:
    """Irregular times with many events between them stay untied: they can be peaks of a continuous hazard.

    The events between many irregular times are usually at undetected visits, and get no continuous hazard.
    """
    if not baseline.shared_times:
        return baseline
    if is_regular_spacing((*baseline.shared_times, baseline.knots[-1])):
        return tie_times(baseline, untied_share)
    has_visits = len(baseline.shared_times) > _MAX_PEAK_COUNT
    if untied_share > _MAX_UNTIED_SHARES[has_visits]:
        return baseline
    return tie_times(baseline, 0.0 if has_visits else untied_share)


def bound_misplacement_bias(item: CohortSums, mean_products: Array) -> Array:
    """Return each contrast's allowance for hazard that the baseline has at a wrong time.

    Unless the tied times form a regular series, a few events can be at times that no probe detects. Their
    bias grows with the difference in follow-up between the exposure's groups. That is the shift of the
    exposure's mean from the records to the fitted values, beyond what the coefficients explain.
    """
    times = (item.baseline.tied_times or ())[1:] if item.baseline else ()
    weights = np.abs(build_contrast_weights(item.cohort, len(item.start)))
    if not times or (len(times) > _MAX_PEAK_COUNT and is_regular_spacing(times)):
        return np.zeros(len(weights))
    covariances = mean_products - np.outer(mean_products[0], mean_products[0])
    shifts = (mean_products[0] - covariances @ item.start) / covariances.diagonal().clip(1e-300)
    return np.asarray(_MISPLACED_SHARE * weights @ np.where(weights.any(axis=0), np.abs(shifts), 0.0))


def _estimate_untied_shares(
    untied_counts: Array, variances: Array, counts: Array, is_tied: NDArray[np.bool_]
) -> Array:
    """Return each cohort's share of events between its shared times, or 0 unless that is significant.

    It is the share of all cohorts with `is_tied`, as far as the noise on the cohort's own share allows.
    """
    total, variance, count = (item[is_tied].sum() for item in (untied_counts, variances, counts))
    pooled_share = total / max(count, 1.0) * (total > _MIN_UNTIED_Z_SCORE * math.sqrt(variance))
    margins = _MIN_UNTIED_Z_SCORE * np.sqrt(variances)
    shares = np.clip(pooled_share * counts, untied_counts - margins, untied_counts + margins) / counts.clip(1)
    return np.where(counts > 0, shares, pooled_share).clip(0, _MIN_TIED_SHARE)


def raise_first_hazards(
    plan: FitPlan, baselines: Sequence[Baseline], items: Mapping[int, CohortSums]
) -> tuple[Baseline, ...] | None:
    """Return the baselines with each cohort's excess of events at its first time, or None without any.

    `items` are the answers to a round with probes, by the cohort's index.
    """
    indicator = plan.family.time_term_indices[-1]
    excesses, totals, variances = (
        np.zeros(len(baselines)),
        np.ones(len(baselines)),
        np.full(len(baselines), np.inf),
    )
    for index, (cohort, sums, *_) in items.items():
        if sums.is_released[indicator]:
            excesses[index], variances[index] = sums.scores[indicator], sums.score_deviations[indicator] ** 2
            totals[index] = max(sums.scores[0] + sums.information[0, 0], cohort.scales[0] ** 2 / 4)
    if not np.isfinite(variances).any():
        return None
    shares, deviations = excesses / totals, np.sqrt(variances) / totals
    weights = deviations**-2.0
    pooled_share, pooled_deviation = weights @ shares / weights.sum(), 1 / math.sqrt(weights.sum())
    # All records are at risk at the first time, and the other events come from this share of the follow-up.
    followed_shares = [
        max(np.mean(item.time_quantiles) / item.time_quantiles[-1], 0.01) for item in plan.cohorts
    ]
    event_share = plan.estimand.outcome_share
    priors = [
        _predict_first_share(item, event_share, share)
        for item, share in zip(baselines, followed_shares, strict=True)
    ]
    if pooled_share <= _MIN_Z_SCORE * pooled_deviation:
        prior = weights @ priors / weights.sum()
        pooled_share = prior * (prior - pooled_share < _MAX_POOLED_Z_SCORE * pooled_deviation)
    is_own = (
        np.abs(shares - pooled_share) > (_MAX_POOLED_Z_SCORE if pooled_share else _MIN_Z_SCORE) * deviations
    )
    shares = np.where(is_own, shares, pooled_share).clip(0, _MAX_FIRST_SHARE)
    if shares.max() < _MIN_FIRST_SHARE:
        return None
    first_values = shares / (shares + (1 - shares) / followed_shares)
    return tuple(map(raise_first_hazard, baselines, first_values.tolist()))


def _predict_first_share(baseline: Baseline, event_share: float, followed_share: float) -> float:
    """Return the share of the events at the first time, if its records all have one or its hazard is typical.

    A time among other tied times has the hazard of the next one.
    """
    assert baseline.tied_times
    share = (baseline.first_share or 0.0) / max(event_share, 1e-9)
    if len(baseline.tied_times) == 1:
        return min(share, _MAX_FIRST_SHARE)
    interval = baseline.tied_times[1] / baseline.tied_times[-1]
    return min(share, interval / (interval + followed_share))
