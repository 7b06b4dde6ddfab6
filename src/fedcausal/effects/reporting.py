"""Turns the cohorts' Newton steps into effects, by site and combined."""

import math
from collections.abc import Iterable, Iterator, Sequence
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedcausal.effects import wording
from fedcausal.effects.fit_records import Estimand, ModelCohort
from fedcausal.effects.meta_analysis import (
    NORMAL_QUANTILE,
    Array,
    Estimates,
    Intervals,
    compute_wald_intervals,
)
from fedcausal.effects.results import (
    AbsentSite,
    Effect,
    EffectSource,
    Interval,
    Measure,
    SiteInterval,
    is_ratio,
)
from fedcausal.effects.sensitivity import compute_e_value


class CohortEstimate(NamedTuple):
    """One cohort's contrasts. One that it cannot estimate has an infinite variance."""

    cohort: ModelCohort
    record_count: float
    values: Array
    covariances: Array
    predicted_covariances: Array
    # The part of the diagonal of `covariances` that is not privacy noise.
    sampling_variances: Array
    is_usable: np.ndarray
    # The allowance for the error of one Newton step.
    biases: Array
    # The contrasts before the step.
    starts: Array
    # The noise on each contrast's score, relative to its information if the exposure had no effect.
    relative_noises: Array


def combine_contrast(estimates: Sequence[CohortEstimate], weights: Array) -> Intervals | None:
    """Combine one weighted sum of the contrasts. Its site indices count the sorted names of the sites."""
    is_usable = np.asarray(np.array([item.is_usable for item in estimates])[:, weights != 0].all(axis=1))
    if not is_usable.any():
        return None
    values = np.array([item.values for item in estimates]) @ weights
    biases = np.array([item.biases for item in estimates]) @ np.abs(weights) / np.abs(weights).sum()
    variances = weights @ np.array([item.covariances for item in estimates]) @ weights
    predicted = weights @ np.array([item.predicted_covariances for item in estimates]) @ weights
    site_indices = np.unique([item.cohort.site for item in estimates], return_inverse=True)[1]
    cohorts = Estimates(values, np.where(is_usable, variances, np.inf), biases)
    return compute_wald_intervals(cohorts, site_indices, predicted)


def build_effects(
    estimand: Estimand,
    estimates: Sequence[CohortEstimate],
    absent_sites: Sequence[AbsentSite],
    source: EffectSource,
    outcome_shares: Sequence[float] = (),
    max_growth: float = 1.0,
) -> Iterator[Effect]:
    """Yield the contrasts that some cohort estimates. `absent_sites` are those without any of `estimates`.

    `outcome_shares` has the outcome's share in each contrast's records. The default is the estimand's.
    `max_growth` is the result of `bound_coefficient_growth`.
    """
    question, names = estimand.question, sorted({item.cohort.site for item in estimates})
    by_site: dict[str, list[CohortEstimate]] = {name: [] for name in names}
    for item in estimates:
        by_site[item.cohort.site].append(item)
    p_value, notes = _test_interaction(estimand, estimates), list(estimand.notes)
    if any(any(item.cohort.tail_biases) for item in estimates):
        notes.append(wording.describe_suppressed_levels(question.outcome))
    for index, contrast in enumerate(estimand.contrasts):
        if not (intervals := combine_contrast(estimates, np.eye(len(estimand.contrasts))[index])):
            continue
        if is_ratio(estimand.measure) and contrast.size == 1:
            intervals = _allow_for_small_cell(intervals, estimates, index, estimand.outcome_share)
        if max_growth > 1:
            intervals = _allow_for_growth(intervals, max_growth)
        rows = [
            _build_site_row(
                estimand.measure,
                bounds,
                [item for item in by_site[names[site]] if item.is_usable[index]],
            )
            for site, bounds in zip(intervals.site_indices.tolist(), intervals.sites, strict=True)
        ]
        silent_sites = set(names) - {row.site for row in rows}
        absent = [*absent_sites, *(wording.describe_absence(site, (), (), False) for site in silent_sites)]
        effect = Effect(
            measure=estimand.measure,
            exposure=question.exposure,
            outcome=question.outcome,
            title=contrast.title,
            given=question.given,
            sites=tuple(rows),
            absent_sites=tuple(sorted(absent, key=lambda item: item.site)),
            combined=Interval(*convert_bounds(estimand.measure, intervals.combined)),
            prediction=None
            if intervals.prediction is None
            else Interval(*convert_bounds(estimand.measure, intervals.prediction)),
            sentence="",
            source=source,
            contrast=contrast.label,
            interaction_p_value=p_value,
        )
        yield complete_effect(
            effect, outcome_shares[index] if outcome_shares else estimand.outcome_share, notes
        )


def _allow_for_growth(intervals: Intervals, max_growth: float) -> Intervals:
    """Extend a positive upper bound and a negative lower one. `max_growth` can be infinite."""

    def extend_bounds(bounds: Array) -> Array:
        sizes, signs = np.abs(bounds), np.sign(bounds)
        grown = np.maximum(sizes, max_growth * np.minimum(sizes, sizes[..., :1]).clip(1e-300))
        return np.asarray(signs * np.where(signs * [0, -1, 1] > 0, grown, sizes))

    return intervals._replace(
        sites=extend_bounds(intervals.sites),
        combined=extend_bounds(intervals.combined),
        prediction=None if intervals.prediction is None else extend_bounds(intervals.prediction),
    )


def _allow_for_small_cell(
    intervals: Intervals, estimates: Sequence[CohortEstimate], index: int, outcome_share: float
) -> Intervals:
    """Extend the bound that is further from the null, where one Newton step understates the distance.

    If a cell's count must fall by the share t, the step is t, but the ratio's logarithm moves by -log(1 - t).
    So the bound is infinite if the cell may be empty. The information of such a cell is mostly its prior,
    which ignores the effect, so the count that the estimate implies is compared with the noise too.
    """
    used = [item for item in estimates if item.is_usable[index]]
    precisions = np.array([1 / item.covariances[index, index] for item in used])
    start = float(np.average([item.starts[index] for item in used], weights=precisions))
    bias = float(np.average([item.biases[index] for item in used], weights=precisions))

    noise_precisions = np.array([1 / max(item.relative_noises[index], 1e-9) ** 2 for item in used])

    def extend_bound(bounds: Array, precision: float, noise_precision: float) -> Array:
        side = 1 if bounds[0] > 0 else -1
        is_within_noise = (side > 0) == (outcome_share > 0.5) and (
            math.exp(-abs(bounds[0])) * math.sqrt(noise_precision) < NORMAL_QUANTILE
        )
        share = max(side * (bounds[0] - start) + NORMAL_QUANTILE / math.sqrt(precision), 0.0)
        extension = -math.log1p(-share) - share if share + bias < 1 and not is_within_noise else math.inf
        return bounds + np.where([False, side < 0, side > 0], side * extension, 0.0)

    site_indices = np.unique([item.cohort.site for item in used], return_inverse=True)[1]
    site_precisions = (np.bincount(site_indices, values) for values in (precisions, noise_precisions))
    return intervals._replace(
        sites=np.array(list(map(extend_bound, intervals.sites, *site_precisions))),
        combined=extend_bound(intervals.combined, precisions.sum(), noise_precisions.sum()),
    )


def complete_effect(effect: Effect, outcome_share: float, notes: Sequence[str] = ()) -> Effect:
    """Add the E-value and the sentence."""
    effect = replace(effect, e_value=compute_e_value(effect.measure, effect.combined, outcome_share))
    return replace(effect, sentence=" ".join([wording.describe_effect(effect), *notes]))


def convert_bounds(measure: Measure, bounds: Array) -> tuple[float, float, float]:
    """Return an estimate with its lower and upper bound, on the scale of `measure`."""
    values = bounds.tolist()
    if is_ratio(measure):
        values = [math.exp(value if math.isinf(value) else min(max(value, -700), 700)) for value in values]
    elif measure in ("correlation", "risk_difference"):
        values = [min(max(value, -1), 1) for value in values]
    estimate, lower, upper = [float(f"{value:.5g}") for value in values]
    return estimate, lower, upper


def _build_site_row(measure: Measure, bounds: Array, estimates: Sequence[CohortEstimate]) -> SiteInterval:
    def sum_totals(values: Sequence[float | None]) -> float | None:
        return None if None in values else float(f"{sum(filter(None, values)):.4g}")

    return SiteInterval(
        *convert_bounds(measure, bounds),
        estimates[0].cohort.site,
        max(round(sum(item.record_count for item in estimates)), 0),
        sum_totals([item.cohort.event_count for item in estimates]),
        sum_totals([item.cohort.person_time for item in estimates]),
    )


def _test_interaction(estimand: Estimand, estimates: Sequence[CohortEstimate]) -> float | None:
    """Compare each level of `by` with the first, within each site."""
    identity = np.eye(len(estimand.contrasts))
    differences = (
        identity[index] - identity[contrast.reference_index]
        for index, contrast in enumerate(estimand.contrasts)
        if contrast.reference_index is not None
    )
    return compute_p_value(combine_contrast(estimates, weights) for weights in differences)


def compute_p_value(differences: Iterable[Intervals | None]) -> float | None:
    """Test that all combined `differences` are 0, with Bonferroni's correction."""
    p_values = []
    for intervals in differences:
        if intervals:
            mean, _, upper = intervals.combined.tolist()
            p_values.append(2 * NormalDist().cdf(-NORMAL_QUANTILE * math.fabs(mean) / (upper - mean)))
    return float(f"{min(len(p_values) * min(p_values), 1.0):.2g}") if p_values else None
