"""Finds tied follow-up times, from the probes in a fit's first round. No marginal resolves them.

See journal/baseline-hazard.md.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from fedcausal.effects.baseline_hazard import Baseline, list_time_units, raise_first_hazard
from fedcausal.effects.equations import CohortSums
from fedcausal.effects.fit_records import FitPlan
from fedcausal.effects.meta_analysis import Array

_MIN_Z_SCORE = 4.0
# Of the wave over the events after the first tied time. It is near 1 for rounded times, and near 0 otherwise.
_MIN_WAVE_MEAN = 0.5
_MIN_PRIOR_SHARE = 0.001
# Of the events. The polynomials follow a smaller excess at the first tied time.
_MIN_FIRST_SHARE, _MAX_FIRST_SHARE = 0.03, 0.9
# A cohort has the share of all cohorts, unless its own differs by this many deviations of its noise.
_MAX_POOLED_Z_SCORE = 2.0


def find_time_units(plan: FitPlan, items: Mapping[int, CohortSums]) -> list[float]:
    """Return for each cohort the largest unit to which its events' times are rounded, or 0 if there is none.

    `items` are the answers to a round with probes, by the cohort's index. Only events count, since censoring
    can be tied by design.
    """
    *indices, indicator = plan.family.time_term_indices
    # By unit, and for each cohort: the wave's sum over the events, the variance of its noise, and the events
    # after the first time.
    probes = defaultdict[float, Array](lambda: np.zeros((3, len(plan.cohorts))))
    for row, (cohort, sums, *_) in items.items():
        event_sums, own_units = sums.scores + sums.information[0], list_time_units(cohort.time_quantiles[-1])
        variances = sums.score_deviations**2 + sums.information_deviations[0] ** 2
        for unit, index in zip(reversed(own_units), reversed(indices), strict=False):
            if sums.is_pair_released[0, index]:
                count = max(event_sums[0] - event_sums[indicator], 0.0)
                probes[unit][:, row] = event_sums[index], variances[index], count
    units = np.zeros(len(plan.cohorts))
    for unit, (wave_sums, variances, counts) in sorted(probes.items()):
        if wave_sums.sum() <= _MIN_Z_SCORE * math.sqrt(variances.sum()):
            continue
        # The share of all events with rounded times is the prior, which decides for a noisy or absent cohort.
        share = np.clip(wave_sums.sum() / max(counts.sum(), 1.0), _MIN_PRIOR_SHARE, 1 - _MIN_PRIOR_SHARE)
        log_ratios = counts * (wave_sums - _MIN_WAVE_MEAN * counts) / variances.clip(1e-9)
        units[log_ratios + math.log(share / (1 - share)) > 0] = unit
    return list(map(float, units))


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
    pooled_share = weights @ shares / weights.sum()
    pooled_share *= pooled_share * math.sqrt(weights.sum()) > _MIN_Z_SCORE
    is_own = (
        np.abs(shares - pooled_share) > (_MAX_POOLED_Z_SCORE if pooled_share else _MIN_Z_SCORE) * deviations
    )
    shares = np.where(is_own, shares, pooled_share).clip(0, _MAX_FIRST_SHARE)
    if shares.max() < _MIN_FIRST_SHARE:
        return None
    # All records are at risk at the first time, and the other events come from this share of the follow-up.
    followed_shares = [np.mean(item.time_quantiles) / item.time_quantiles[-1] for item in plan.cohorts]
    first_values = shares / (shares + (1 - shares) / np.maximum(followed_shares, 0.01))
    return tuple(map(raise_first_hazard, baselines, first_values.tolist()))
