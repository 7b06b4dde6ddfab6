"""Unadjusted effects from the sites' moments: a pair's covariances determine them."""

import math
from collections.abc import Collection, Iterator, Sequence
from itertools import compress, product
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedcausal.effects import wording
from fedcausal.effects.cohorts import Consortium
from fedcausal.effects.hidden_records import (
    Displacements,
    allow_for_attenuation,
    bound_nominal_counts,
    bound_unmasked_counts,
    list_displacements,
)
from fedcausal.effects.meta_analysis import (
    NORMAL_QUANTILE,
    Array,
    Estimates,
    Intervals,
    compute_wald_intervals,
)
from fedcausal.effects.models import MAX_REPORTED_LEVEL_COUNT, Scope
from fedcausal.effects.moments import MomentTable
from fedcausal.effects.odds_ratios import estimate_log_odds_ratios
from fedcausal.effects.regression import EXPOSURE, OUTCOME, Regression, Term
from fedcausal.effects.reporting import complete_effect, convert_bounds
from fedcausal.effects.restriction import calibrate_distribution, restrict_to_pair
from fedcausal.effects.results import Effect, EffectRefusedError, Interval, Measure, SiteInterval, is_numeric
from fedcausal.effects.scales import (
    CohortVariable,
    LevelScale,
    NumericScale,
    Scale,
    build_scale,
    select_cohorts,
)
from fedcausal.effects.score_intervals import EffectCurve, compute_score_intervals
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.queries import MomentQuery
from fedcausal.queries.features import scale_feature_map

# Where this share of a covariance comes from clipped values, their unknown size decides the effect.
_MAX_CLIPPED_SHARE = 2 / 3
_MAX_EXTRAPOLATED_SHARE = 0.4
# Of a level's variance among the pair's records to that among all.
_MIN_VARIANCE_RATIO = 0.25
# A difference is not informative if suppressed levels can move the standardized slope by more than this.
_MAX_SUPPRESSED_SHIFT = 0.5
# The allowance, as a share of the estimate, is this multiple of the share's square, up to a limit.
_CLIPPED_BIAS_RATIO, _MAX_CLIPPED_BIAS_SHARE = 4.0, 0.7


class _Contrast(NamedTuple):
    measure: Measure
    # The two parts of the title: about the outcome, and about the exposure.
    title: str
    label: str
    # For each cohort. An odds ratio has the curve of its logarithm. If there are two elements, the first has
    # the allowances of the lower bound, and the second those of the upper one.
    estimates: Sequence[Estimates | EffectCurve]
    is_usable: NDArray[np.bool_]
    # The arguments of `allow_for_attenuation`.
    lost_counts: Array
    influential_counts: Array
    # The variable whose extreme values leave the contrast without an estimate.
    clipped_name: str = ""
    outcome_share: float = 0.0
    notes: tuple[str, ...] = ()


class MomentEstimator:
    def __init__(self, consortium: Consortium) -> None:
        self._consortium = consortium
        self._table: MomentTable | None = None
        self.scales: dict[str, Scale] = {}

    def estimate_effects(self, scope: Scope, max_count: int) -> list[Effect]:
        """Return the correlation, if the pair has one contrast, then each contrast's effect."""
        names, dictionary = scope.question.names[:2], self._consortium.dictionary
        variables = list(map(dictionary.get_index, names))
        table = self.load_answers()
        counts = table.feature_counts[:, variables]
        is_selected = np.array([cohort in scope.cohorts for cohort in self._consortium.cohorts])
        if not len(rows := np.intersect1d(table.find_value_cohorts(variables), np.flatnonzero(is_selected))):
            return []
        self.load_scales(names)
        scales = [select_cohorts(self.scales[name], rows) for name in names]
        moments = table.read_moments(rows, variables, counts.max(axis=0).tolist(), scales)
        scales[EXPOSURE] = calibrate_distribution(moments, EXPOSURE, scales[EXPOSURE])
        moments, scales = restrict_to_pair(moments, scales)
        contrasts = list(self._list_contrasts(Regression(moments, scales), names, rows, scales, max_count))
        effects = [
            self._combine_cohorts(scope, contrast, rows, moments.record_counts)
            for contrast in contrasts
            if contrast.is_usable.any() and not contrast.clipped_name
        ]
        clipped_name = next((contrast.clipped_name for contrast in contrasts if contrast.clipped_name), "")
        contrast_count = math.prod(map(_count_contrasts, map(dictionary.get_variable, names)))
        return _note_omissions(effects, contrast_count, dictionary.find_variable(clipped_name))

    def load_answers(self) -> MomentTable:
        if self._table is None:
            cohorts = self._consortium.cohorts
            answers = self._consortium.read_answers(cohorts, MomentQuery())
            self._table = MomentTable(self._consortium.dictionary, [item.cohort for item in cohorts], answers)
        return self._table

    def load_scales(self, names: Collection[str]) -> None:
        """One call for many variables is faster than the calls that `estimate_effects` would make."""
        if not (new_names := set(names) - self.scales.keys()):
            return
        cohorts = self._consortium.cohorts
        columns: dict[str, list[CohortVariable | None]] = {name: [None] * len(cohorts) for name in new_names}
        answers = self.load_answers().answers
        for row, item in enumerate(cohorts):
            cohort = item.cohort
            for name in new_names & item.variable_indices.keys():
                index = item.variable_indices[name]
                if len((feature_map := item.feature_maps.build_map(index)).slots):
                    columns[name][row] = CohortVariable(
                        self._consortium.get_distribution(item, name),
                        scale_feature_map(feature_map, answers[row]["feature_scales"][index]),
                        item.count_noise,
                        cohort.noisy_record_count,
                        cohort.noise_plan.min_record_count,
                    )
        for name, column in columns.items():
            if width := max((len(cohort.feature_map.slots) for cohort in column if cohort), default=0):
                self.scales[name] = build_scale(self._consortium.dictionary.get_variable(name), column, width)

    def _list_contrasts(
        self,
        regression: Regression,
        names: Sequence[str],
        rows: NDArray[np.intp],
        scales: list[Scale],
        max_count: int,
    ) -> Iterator[_Contrast]:
        (exposure, outcome), cohorts = names, [self._consortium.cohorts[row] for row in rows]
        suppressed_counts = [bound_nominal_counts(cohorts, name) for name in names]
        x_unmasked, y_unmasked = [bound_unmasked_counts(cohorts, name) for name in names]
        displacements = [list_displacements(cohorts, name) for name in names]
        # A difference in an ordinal outcome has `tail_biases`, and a note of its own.
        is_merged = (
            suppressed_counts[EXPOSURE].any() or displacements[EXPOSURE],
            suppressed_counts[OUTCOME].any(),
        )
        merged_names = list(compress(names, is_merged))
        merged_notes = (wording.describe_merged_levels(merged_names),) if merged_names else ()
        x, y = map(self._consortium.dictionary.get_variable, (exposure, outcome))
        x_scale, y_scale = scales
        x_levels, y_levels = (
            range(1, min(len(scale.levels), MAX_REPORTED_LEVEL_COUNT) if isinstance(scale, LevelScale) else 2)
            for scale in (x_scale, y_scale)
        )
        step = (
            wording.choose_step(x_scale.deviation)
            if isinstance(x_scale, NumericScale) and not x.levels
            else 1
        )
        for x_level, y_level in sorted(product(x_levels, y_levels), key=math.prod)[:max_count]:
            terms = (
                regression.build_term(EXPOSURE, x_scale, x_level),
                regression.build_term(OUTCOME, y_scale, y_level),
            )
            x_contrast = (
                (x_scale.levels[x_level], x_scale.levels[0]) if isinstance(x_scale, LevelScale) else None
            )
            # A missing value of one variable matters most in a record on a rare level of the other one.
            x_counts, y_counts = map(regression.count_influential_records, (EXPOSURE, OUTCOME), scales, terms)
            counts = np.minimum(x_counts, y_counts)
            lost_shares = y_unmasked / x_counts.clip(1) + x_unmasked / y_counts.clip(1)
            attenuation = lost_shares * counts, counts
            merged_covariances = regression.bound_merged_covariances(terms, scales, suppressed_counts)
            if len(x_levels) == len(y_levels) == 1:
                title = wording.describe_correlation(x, y)
                correlations = regression.estimate_correlations(*terms)
                is_usable = np.isfinite(correlations.variances)
                changes = _bound_displaced_covariances(regression, terms, scales, displacements, 0.5)
                changes /= np.sqrt(terms[EXPOSURE].variances * terms[OUTCOME].variances)
                bounded = [correlations._replace(biases=correlations.biases + row) for row in changes]
                yield _Contrast("correlation", title, "", bounded, is_usable, *attenuation)
            trend_changes = _bound_displaced_covariances(regression, terms, scales, displacements[:1], 1.0)
            label = wording.describe_exposure(x, x_contrast, step)
            if isinstance(y_scale, LevelScale):
                ratios = estimate_log_odds_ratios(regression, terms, (x_scale, y_scale), (x_level, y_level))
                bias_shares, clipped_name = _assess_clipping(
                    regression, terms, scales, (exposure, outcome), ratios.is_usable
                )
                curves = [
                    ratios._replace(
                        bias_shares=ratios.bias_shares + bias_shares,
                        covariance_biases=ratios.covariance_biases + merged_covariances + row,
                    ).build_curve(step)
                    for row in trend_changes
                ]
                title = wording.describe_level_outcome(
                    "odds_ratio", y, y_scale.levels[y_level], y_scale.levels[0]
                )
                shares = y_scale.weights[:, [0, y_level]].sum(axis=0)
                yield _Contrast(
                    "odds_ratio",
                    title,
                    label,
                    curves,
                    ratios.is_usable,
                    *attenuation,
                    clipped_name,
                    shares[1] / max(shares.sum(), 1e-12),
                    merged_notes,
                )
            else:
                # The outcome's variance enters only the sampling error of a slope.
                terms = terms[EXPOSURE], regression.build_term(OUTCOME, y_scale, y_level, allows_bound=True)
                values, variances, biases = regression.estimate_slopes(*terms)
                is_usable = np.isfinite(variances)
                change, change_noise = regression.estimate_variance_change(terms[EXPOSURE], x_scale)
                if abs(change) > NORMAL_QUANTILE * change_noise:
                    factor = 1 / max(1 + change, _MIN_VARIANCE_RATIO)
                    values, variances = factor * values, factor**2 * variances
                biases += min(abs(change), NORMAL_QUANTILE * change_noise) * np.abs(values)
                biases += merged_covariances / terms[EXPOSURE].variances
                bias_shares, clipped_name = _assess_clipping(
                    regression, terms, scales, (exposure, outcome), is_usable
                )
                tail_biases = regression.bound_suppressed_biases(terms[EXPOSURE], x_scale, y_scale)
                shifts = tail_biases * np.sqrt(terms[EXPOSURE].variances) / y_scale.deviation
                if is_usable.any() and np.median(shifts[is_usable]) > _MAX_SUPPRESSED_SHIFT:
                    clipped_name = outcome
                biases = biases + bias_shares * np.abs(values) + tail_biases
                # Such a cohort's slope is that of the clipped values, and its small variance would dominate.
                for side, scale in enumerate(scales):
                    is_usable &= regression.bound_clipped_shares(side, scale) <= _MAX_CLIPPED_SHARE
                variances = np.where(is_usable, variances, np.inf)
                slopes = [
                    Estimates(step * values, step**2 * variances, step * (biases + row))
                    for row in trend_changes / terms[EXPOSURE].variances
                ]
                notes = (wording.describe_suppressed_levels(outcome),) * bool(tail_biases.any())
                title = wording.describe_difference(y)
                yield _Contrast(
                    "slope",
                    title,
                    label,
                    slopes,
                    is_usable,
                    *attenuation,
                    clipped_name,
                    0.0,
                    notes + merged_notes,
                )

    def _combine_cohorts(
        self, scope: Scope, contrast: _Contrast, rows: NDArray[np.intp], record_counts: Array
    ) -> Effect:
        measure, question = contrast.measure, scope.question
        cohorts = self._consortium.cohorts
        site_names, site_indices = np.unique([cohorts[row].site for row in rows], return_inverse=True)
        intervals = _compute_intervals(contrast.estimates, site_indices)
        influential_counts = contrast.influential_counts * contrast.is_usable
        intervals = allow_for_attenuation(intervals, contrast.lost_counts, influential_counts, site_indices)
        site_counts = np.bincount(site_indices, record_counts * contrast.is_usable)
        sites = tuple(
            SiteInterval(*convert_bounds(measure, bounds), str(site_names[index]), round(site_counts[index]))
            for index, bounds in zip(intervals.site_indices.tolist(), intervals.sites, strict=True)
        )
        effect = Effect(
            measure=measure,
            exposure=question.exposure,
            outcome=question.outcome,
            title=f"{contrast.title} {contrast.label}".strip() + scope.describe_restrictions(),
            given=question.given,
            sites=sites,
            absent_sites=tuple(
                self._consortium.iterate_absent_sites({row.site for row in sites}, question.names)
            ),
            combined=Interval(*convert_bounds(measure, intervals.combined)),
            prediction=None
            if intervals.prediction is None
            else Interval(*convert_bounds(measure, intervals.prediction)),
            sentence="",
            contrast=contrast.label,
        )
        return complete_effect(effect, contrast.outcome_share, contrast.notes)


def _bound_displaced_covariances(
    regression: Regression,
    terms: tuple[Term, Term],
    scales: Sequence[Scale],
    displacements: Sequence[Displacements | None],
    exponent: float,
) -> Array:
    """Sum `bound_covariance_changes` over the sides. Without any displacement, return one row of zeros."""
    changes = np.zeros((1, len(regression.moments.record_counts)))
    for side, item in enumerate(displacements):
        if item:
            other_values = regression.compute_values(1 - side, scales[1 - side], terms[1 - side])
            covariances = regression.compute_covariances(*terms)
            changes = changes + item.bound_covariance_changes(covariances, other_values, exponent)
    return changes


def _compute_intervals(
    estimates: Sequence[Estimates | EffectCurve], site_indices: NDArray[np.intp]
) -> Intervals:
    """`estimates` are those of `_Contrast`."""
    intervals = [
        compute_score_intervals(item, site_indices)
        if isinstance(item, EffectCurve)
        else compute_wald_intervals(item, site_indices)
        for item in estimates
    ]
    first, last, is_upper = intervals[0], intervals[-1], np.array([False, False, True])
    return first._replace(
        sites=np.where(is_upper, last.sites, first.sites),
        combined=np.where(is_upper, last.combined, first.combined),
        prediction=None
        if first.prediction is None or last.prediction is None
        else np.where(is_upper, last.prediction, first.prediction),
    )


def _assess_clipping(
    regression: Regression,
    terms: tuple[Term, Term],
    scales: Sequence[Scale],
    pair_names: tuple[str, str],
    is_usable: NDArray[np.bool_],
) -> tuple[Array, str]:
    """Return each cohort's allowance for clipping, as a share of the effect, and `_Contrast.clipped_name`."""
    weights = regression.moments.record_counts * is_usable
    bias_shares, clipped_name = np.zeros(len(weights)), ""
    for side, name in enumerate(pair_names):
        shares = np.maximum(
            regression.measure_clipped_shares(side, scales[side], *terms),
            regression.bound_clipped_shares(side, scales[side]),
        )
        # A cohort whose noisy quantiles miss the tail seems both precise and unclipped.
        mean_share = np.minimum(shares, 1) @ weights / max(weights.sum(), 1)
        squares = np.maximum(shares, mean_share) ** 2
        bias_shares += np.minimum(_CLIPPED_BIAS_RATIO * squares, _MAX_CLIPPED_BIAS_SHARE)
        if mean_share > _MAX_CLIPPED_SHARE or (side == OUTCOME and _is_tail_unknown(scales[side], weights)):
            clipped_name = name
    return bias_shares, clipped_name


def _is_tail_unknown(scale: Scale, weights: Array) -> bool:
    """No answer shows how an exposure moves an ordinal outcome among its suppressed levels."""
    return isinstance(scale, NumericScale) and bool(
        weights @ (scale.extrapolated_shares - _MAX_EXTRAPOLATED_SHARE) > 0
    )


def _count_contrasts(variable: Variable) -> int:
    return 1 if is_numeric(variable) else len(variable.levels) - 1


def _note_omissions(effects: list[Effect], contrast_count: int, clipped: Variable | None) -> list[Effect]:
    if clipped and not effects:
        raise EffectRefusedError(wording.describe_clipping(clipped))
    if clipped:
        note = f"There is no estimate in units: {wording.describe_clipping(clipped)}."
    elif 0 < len(effects) < contrast_count:
        note = f"Only {len(effects)} of the {contrast_count} contrasts, those of common levels, are shown."
    elif [effect.measure for effect in effects] == ["correlation"]:
        note = "There is no odds ratio: a combination of the variables' values has too few records, or none."
    else:
        return effects
    return [*effects[:-1], replace(effects[-1], sentence=f"{effects[-1].sentence} {note}")]
