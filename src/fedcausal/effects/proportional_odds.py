"""The odds ratio of a proportional-odds model, from one logistic fit at each cut of an ordinal outcome.

The cuts are combined within each cohort, and the cohorts afterwards, so that the variance between sites is
that of the common odds ratio. See journal/fitted-effects.md.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from fedcausal.effects import wording
from fedcausal.effects.fit_records import CutEstimate, Fit, FitPlan
from fedcausal.effects.meta_analysis import (
    NORMAL_QUANTILE,
    Array,
    Estimates,
    Intervals,
    compute_wald_intervals,
)
from fedcausal.effects.reporting import CohortEstimate, complete_effect, compute_p_value, convert_bounds
from fedcausal.effects.results import Effect, Interval, SiteInterval


def list_cut_estimates(plan: FitPlan, estimates: Sequence[CohortEstimate]) -> tuple[CutEstimate, ...]:
    def round_numbers(*numbers: float) -> Iterator[float]:
        return (float(f"{number:.6g}") for number in numbers)

    return tuple(
        CutEstimate(
            plan.cohorts.index(item.cohort),
            index,
            *round_numbers(
                item.record_count,
                item.values[index],
                item.sampling_variances[index],
                max(item.covariances[index, index] - item.sampling_variances[index], 0.0),
                item.predicted_covariances[index, index],
                item.biases[index],
            ),
        )
        for item in estimates
        for index in np.flatnonzero(item.is_usable).tolist()
    )


def combine_cuts(fits: Sequence[Fit]) -> Iterator[Effect]:
    """Yield the common odds ratio of each contrast that all cuts estimate. `fits` are in ascending order."""
    results = [{item.contrast: item for item in fit.result.effects} if fit.result else {} for fit in fits]
    shares = np.array([fit.plan.estimand.outcome_share for fit in fits])
    # With these weights, the mean is the maximum-likelihood estimate to first order (McCullagh, 1980), also
    # if the odds are not proportional. The last factor is the share of the two levels beside the cut.
    padded = np.concatenate([[1.0], shares, [0.0]])
    weights = shares * (1 - shares) * (padded[:-2] - padded[2:])
    for contrast in fits[0].plan.estimand.contrasts:
        if all(contrast.label in result for result in results):
            effects = [result[contrast.label] for result in results]
            yield _build_effect(_Cuts(fits, effects, shares), weights / weights.sum())


class _Cuts:
    """One contrast's estimates. The axes are the cohort and the cut."""

    def __init__(self, fits: Sequence[Fit], effects: Sequence[Effect], shares: Array) -> None:
        self.effects, self.shares, self.notes = effects, shares, fits[0].plan.estimand.notes
        columns = list(map(_read_cut, fits, effects))
        keys = sorted({key for column in columns for key in column})
        self.site_names, self.site_indices = np.unique([site for site, _ in keys], return_inverse=True)
        self.is_estimated = np.array([[key in column for column in columns] for key in keys])
        table = np.array([[column.get(key, (0.0,) * 6) for column in columns] for key in keys])
        self.record_counts, self._values, self._sampling, self._noise, self._predicted, self._biases = (
            table.transpose(2, 0, 1)
        )
        # That of two cuts' sampling errors without covariates, which only lower it.
        log_odds = np.log(shares / (1 - shares))
        self._correlations = np.exp(-np.abs(log_odds[:, None] - log_odds) / 2)

    def combine_sum(self, weights: Array) -> Intervals | None:
        """Combine each cohort's weighted sum of its cuts. A cohort that lacks one of them is left out."""
        weights = np.broadcast_to(weights, self._values.shape)
        if not (is_usable := (self.is_estimated | (weights == 0)).all(axis=1)).any():
            return None
        deviations = weights * np.sqrt(self._sampling)
        variances = (deviations @ self._correlations * deviations + weights**2 * self._noise).sum(axis=1)
        # Lower correlations raise the variance of a difference, at most to that of independent cuts.
        variances = np.maximum(variances, (weights**2 * (self._sampling + self._noise)).sum(axis=1))
        cohorts = Estimates(
            (weights * self._values).sum(axis=1),
            np.where(is_usable, variances, np.inf),
            (np.abs(weights) * self._biases).sum(axis=1),
        )
        return compute_wald_intervals(cohorts, self.site_indices, (weights**2 * self._predicted).sum(axis=1))


def _read_cut(fit: Fit, effect: Effect) -> dict[tuple[str, str], tuple[float, ...]]:
    """Return the numbers of `CutEstimate`, from `record_count` on, by site and cohort id."""
    assert fit.result
    contrast_index = [item.label for item in fit.plan.estimand.contrasts].index(effect.contrast)
    rows: dict[tuple[str, str], tuple[float, ...]] = {}
    for item in fit.result.cut_estimates or ():
        if item.contrast_index == contrast_index:
            cohort = fit.plan.cohorts[item.cohort_index]
            variances = item.sampling_variance, item.noise_variance, item.predicted_variance
            rows[cohort.site, cohort.cohort_id] = (item.record_count, item.value, *variances, item.bias)
    # A fit of a release before 0.10.0 has only its sites' intervals.
    cohort_ids = {cohort.site: cohort.cohort_id for cohort in fit.plan.cohorts}
    for row in () if rows else effect.sites:
        variance = (_measure_margins(row).min() / NORMAL_QUANTILE) ** 2
        numbers = row.record_count, math.log(row.estimate), variance, 0.0, variance, 0.0
        rows[row.site, cohort_ids[row.site]] = numbers
    return rows


def _build_effect(cuts: _Cuts, weights: Array) -> Effect:
    # A cohort that suppresses a rare level has the mean of its other cuts.
    own_weights = weights * cuts.is_estimated
    intervals = cuts.combine_sum(own_weights / own_weights.sum(axis=1, keepdims=True))
    assert intervals
    rows, sites = [{row.site: row for row in effect.sites} for effect in cuts.effects], []
    record_counts = np.bincount(cuts.site_indices, cuts.record_counts.max(axis=1))
    for index, bounds in zip(intervals.site_indices, intervals.sites, strict=True):
        name = str(cuts.site_names[index])
        extended = _extend_bounds(bounds, [item.get(name) for item in rows], weights)
        sites.append(SiteInterval(*extended, name, max(round(record_counts[index]), 0)))
    first, prediction = cuts.effects[0], intervals.prediction
    effect = replace(
        first,
        title=wording.describe_common_odds_ratio(first.title, first.outcome),
        sites=tuple(sites),
        absent_sites=tuple(item for item in first.absent_sites if item.site not in cuts.site_names),
        combined=Interval(
            *_extend_bounds(intervals.combined, [item.combined for item in cuts.effects], weights)
        ),
        prediction=None if prediction is None else Interval(*convert_bounds("odds_ratio", prediction)),
        interaction_p_value=None,
    )
    p_value = compute_p_value(cuts.combine_sum(high - low) for low, high in pairwise(np.eye(len(weights))))
    return complete_effect(
        effect, float(weights @ cuts.shares), [wording.describe_common_odds(p_value), *cuts.notes]
    )


def _extend_bounds(
    bounds: Array, cuts: Sequence[Interval | None], weights: Array
) -> tuple[float, float, float]:
    """Add the mean of what small cells have added to the bounds of `cuts`, and return odds ratios."""
    margins = np.array([_measure_margins(cut) for cut in cuts if cut])
    extensions = margins - np.nan_to_num(margins.min(axis=1, keepdims=True), posinf=0.0)
    below, above = np.average(extensions, axis=0, weights=weights[[cut is not None for cut in cuts]])
    return convert_bounds("odds_ratio", bounds + np.array([0.0, -below, above]))


def _measure_margins(interval: Interval) -> Array:
    """Return the distances of a ratio's two bounds from the estimate, in logarithms."""
    with np.errstate(divide="ignore"):
        return np.asarray(np.abs(np.log(np.array([interval.lower, interval.upper]) / interval.estimate)))
