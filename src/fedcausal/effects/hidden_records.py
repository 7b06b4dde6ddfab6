"""Allowances for the records that a search's answers miscode, because the count gate hides their number.

The records of a suppressed level get the features of the commonest level, and those with an unmasked missing
value get average features. See journal/hidden-records.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from fedcausal.effects.cohorts import ReleasedCohort
from fedcausal.effects.meta_analysis import Array, Intervals
from fedcausal.effects.models import Exposure, Scope
from fedcausal.effects.results import is_numeric
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.queries.marginal.answer import MAX_UNMASKED_SHARE, Marginal

# A site takes a noisy count of missing values for 0 up to 3 deviations, and the true count can be higher.
_UNMASKED_TO_NOISE = 4.0
# A continuous variable spends only 0.3 of its rho on the histogram that has its counts.
CONTINUOUS_NOISE_RATIO = 1.8
_MAX_LOST_SHARE = 0.75
# In standard deviations: the most that the records of a suppressed level differ in a numeric variable.
MAX_LEVEL_DISTANCE = 3.0


def bound_suppressed_counts(cohorts: Sequence[ReleasedCohort], name: str) -> Array:
    """Return each cohort's records on suppressed levels."""
    has_suppressed_level = [cohort.has_suppressed_level(name) for cohort in cohorts]
    return _bound_uncounted_records(cohorts, name, has_suppressed_level)


def bound_nominal_counts(cohorts: Sequence[ReleasedCohort], name: str) -> Array:
    """Like `bound_suppressed_counts`, but 0 for an ordinal variable, which has `list_displacements`."""
    is_ordinal = cohorts[0].get_marginal(name).variable.type == "ordinal"
    return np.zeros(len(cohorts)) if is_ordinal else bound_suppressed_counts(cohorts, name)


class Displacements(NamedTuple):
    """What changes if all records of an ordinal variable's suppressed levels lie on one of those levels.

    The axes are the cohort and that level. A released level changes nothing.
    """

    # The signed change of the variable's mean, in levels.
    mean_shifts: Array
    # The variance of the released levels, as a share of the true one.
    variance_shares: Array

    def bound_covariance_changes(self, covariances: Array, other_values: Array, exponent: float) -> Array:
        """Return the most by which each cohort's covariance with another variable falls, then rises.

        The records can have any of the centered `other_values`. The covariance is rescaled to the variance of
        the released levels, with `exponent` 1 for a slope and 0.5 for a correlation.
        """
        extremes = np.array([other_values.min(axis=1), other_values.max(axis=1)])[:, :, None]
        true_values = self.variance_shares**exponent * (covariances[:, None] + self.mean_shifts * extremes)
        changes = true_values - covariances[:, None]
        return np.array([-changes.min(axis=(0, 2)), changes.max(axis=(0, 2))])


def list_displacements(cohorts: Sequence[ReleasedCohort], name: str) -> Displacements | None:
    """Return None unless the variable is ordinal, and a cohort can have records on a suppressed level."""
    if cohorts[0].get_marginal(name).variable.type != "ordinal":
        return None
    if not (suppressed_counts := bound_suppressed_counts(cohorts, name)).any():
        return None
    counts = np.array([cohort.get_marginal(name).level_counts for cohort in cohorts], np.float64)
    levels, totals = np.arange(counts.shape[1]), counts.sum(axis=1, keepdims=True)
    nearest_levels = np.array(
        [
            released[np.abs(levels[:, None] - released).argmin(axis=1)]
            for released in map(np.flatnonzero, counts)
        ]
    )
    shares, means = suppressed_counts[:, None] / totals, (counts @ levels)[:, None] / totals
    variances = (counts * (levels - means) ** 2).sum(axis=1, keepdims=True) / totals + 1e-12
    added_variances = shares * ((levels - means) ** 2 - (nearest_levels - means) ** 2).clip(0)
    return Displacements(shares * (levels - nearest_levels), variances / (variances + added_variances))


def find_receiving_levels(marginal: Marginal) -> NDArray[np.bool_]:
    """Return whether the records of a suppressed level may count as each level."""
    counts = marginal.level_counts
    if marginal.variable.type != "ordinal":
        return np.asarray(np.arange(len(counts)) == counts.argmax())
    is_suppressed = np.pad(counts == 0, 1)
    return np.asarray((counts > 0) & (is_suppressed[:-2] | is_suppressed[2:]))


def bound_unmasked_counts(cohorts: Sequence[ReleasedCohort], name: str) -> Array:
    """Return each cohort's records that lack the variable, and that the moments take for average ones."""
    marginals = [cohort.get_marginal(name) for cohort in cohorts]
    is_unmasked = [not marginal.needs_mask for marginal in marginals]
    is_discrete = marginals[0].variable.is_discrete
    noises = np.array([item.count_noise if is_discrete else _get_continuous_noise(item) for item in cohorts])
    limits = is_unmasked * np.maximum(
        _UNMASKED_TO_NOISE * noises, [MAX_UNMASKED_SHARE * item.observed_count for item in marginals]
    )
    return np.minimum(limits, _bound_uncounted_records(cohorts, name, is_unmasked)) if is_discrete else limits


def _get_continuous_noise(cohort: ReleasedCohort) -> float:
    """Return the noise on a continuous variable's count. Its smaller rho does not raise the floor's noise."""
    plan = cohort.cohort.noise_plan
    rho = get_round_price(plan.price, "marginals", plan.min_record_count).rho
    return max(cohort.count_noise, CONTINUOUS_NOISE_RATIO * math.sqrt(len(cohort.all_marginals) / (2 * rho)))


def _bound_uncounted_records(cohorts: Sequence[ReleasedCohort], name: str, is_used: Sequence[bool]) -> Array:
    """Return each cohort's records in no released count of a discrete variable, or 0 unless `is_used`.

    An interval allows for the cohorts' mean, so each count is raised by the noise on that mean.
    """
    counts = np.zeros(len(cohorts))
    for index in np.flatnonzero(is_used).tolist():
        cohort, marginal = cohorts[index], cohorts[index].get_marginal(name)
        noise = cohort.count_noise * math.sqrt((np.count_nonzero(marginal.level_counts) + 2) / sum(is_used))
        counts[index] = (
            cohort.cohort.noisy_record_count - marginal.observed_count - marginal.missing_count + noise
        )
    return counts.clip(0)


def bound_merged_scores(scope: Scope, exposure: Exposure) -> tuple[dict[tuple[str, str], Array], list[str]]:
    """Return the most that suppressed levels add to each contrast, times the intercept's information.

    The keys are each cohort's site and id. Also return the variables that have such levels.
    """
    question, cohorts = scope.question, scope.cohorts
    counts = {name: bound_nominal_counts(cohorts, name) for name in (question.outcome, question.exposure)}
    counts |= {name: bound_suppressed_counts(cohorts, name) for name in scope.covariates}
    if displacements := list_displacements(cohorts, question.exposure):
        counts[question.exposure] = bound_suppressed_counts(cohorts, question.exposure)
    bounds = {(item.site, item.cohort.cohort_id): np.zeros(len(exposure.features)) for item in cohorts}
    for index in np.flatnonzero(sum(counts.values())):
        cohort, leverages = cohorts[index], np.zeros(len(exposure.features))
        for column, table in enumerate(cohort.tables.load_tables(exposure.features)):
            if table:
                limit = MAX_LEVEL_DISTANCE * table.deviation
                is_level = not is_numeric(scope.get_variable(question.exposure))
                distance = table.magnitude if is_level else min(table.magnitude, limit)
                leverages[column] = exposure.step * distance / table.deviation**2
        scores = leverages * sum(item[index] for name, item in counts.items() if name != question.exposure)
        level_counts = cohort.get_marginal(question.exposure).level_counts
        if displacements:
            shift = np.abs(displacements.mean_shifts[index] * displacements.variance_shares[index]).max()
            scores += shift * level_counts.sum() / max(cohort.get_variance(question.exposure), 1e-12)
        elif own_count := counts[question.exposure][index]:
            # These records lie on the exposure's commonest level.
            scores += own_count * level_counts.sum() / level_counts.max()
        bounds[cohort.site, cohort.cohort.cohort_id] = _bound_residual(scope, cohort) * scores
    return bounds, [name for name, item in counts.items() if item.any()]


def bound_unfiltered_residuals(scope: Scope) -> Array:
    """Return the most that the residuals of each cohort's `Scope.list_merged_names` levels sum to."""
    merged_names, sums = list(map(scope.list_merged_names, scope.cohorts)), np.zeros(len(scope.cohorts))
    for name in sorted(set().union(*merged_names)):
        sums += _bound_uncounted_records(scope.cohorts, name, [name in names for names in merged_names])
    for index in np.flatnonzero(sums):
        sums[index] *= _bound_residual(scope, scope.cohorts[index])
    return sums


def _bound_residual(scope: Scope, cohort: ReleasedCohort) -> float:
    """Return the largest mean residual of the records on a suppressed level, in the outcome's units."""
    if not is_numeric(outcome := scope.get_variable(scope.question.outcome)):
        return 1.0
    return max(
        MAX_LEVEL_DISTANCE * math.sqrt(cohort.get_variance(outcome.name)),
        float(bool(cohort.dictionary.get_follow_up(outcome.name))),
    )


def compute_attenuation_bias(lost_share: float) -> float:
    """Return the bias, relative to the estimate, if `lost_share` of a group's records count as average."""
    return 1 / (1 - min(lost_share, _MAX_LOST_SHARE)) - 1


def allow_for_attenuation(
    intervals: Intervals, lost_counts: Array, record_counts: Array, site_indices: NDArray[np.intp]
) -> Intervals:
    """Extend each bound that is further from the null, since average values only shrink an effect.

    Each cohort's effect rests on `record_counts` records, of which up to `lost_counts` count as average ones.
    """

    def extend_bound(bounds: Array, lost_count: float, record_count: float) -> list[float]:
        bias = compute_attenuation_bias(lost_count / max(record_count, 1.0))
        extended, side = bounds.tolist(), 2 if bounds[0] > 0 else 1
        estimate = extended[0]
        distance = math.hypot(extended[side] - estimate, estimate * bias)
        extended[side] = estimate + math.copysign(distance, side - 1.5)
        return list(extended)

    counts = [np.where(record_counts > 0, item, 0.0) for item in (lost_counts, record_counts)]
    site_counts = (np.bincount(site_indices, item)[intervals.site_indices].tolist() for item in counts)
    combined, prediction = (
        None if bounds is None else np.array(extend_bound(bounds, *map(np.sum, counts)))
        for bounds in (intervals.combined, intervals.prediction)
    )
    sites = np.array(list(map(extend_bound, intervals.sites, *site_counts)))
    return intervals._replace(sites=sites, combined=cast(Array, combined), prediction=prediction)
