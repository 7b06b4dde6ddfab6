"""From a roster's stored answers to the effects of one variable on another."""

import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import compress, product
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedcausal.effects import wording
from fedcausal.effects.meta_analysis import Array, Estimates, compute_wald_intervals
from fedcausal.effects.missingness import bound_variance_errors, discount_explained_shifts
from fedcausal.effects.moments import (
    MIN_SIGNAL_TO_NOISE,
    Moments,
    MomentTable,
    Subgroups,
    create_subgroups,
)
from fedcausal.effects.odds_ratios import LogisticModel, estimate_log_odds_ratios
from fedcausal.effects.outside_variation import OutsideVariation, measure_outside_variation
from fedcausal.effects.regression import EXPOSURE, OUTCOME, Regression, Term, is_exposure_fixed
from fedcausal.effects.restriction import calibrate_distribution, restrict_to_pair
from fedcausal.effects.results import (
    AbsentSite,
    Effect,
    EffectRefusedError,
    Interval,
    Measure,
    SiteInterval,
)
from fedcausal.effects.scales import (
    MAX_REPORTED_LEVEL_COUNT,
    CohortVariable,
    LevelScale,
    NumericScale,
    Scale,
    build_scale,
    fit_indicator,
    is_numeric,
    select_cohorts,
)
from fedcausal.effects.score_intervals import EffectCurve, compute_score_intervals
from fedcausal.effects.shapes import (
    COVARIATE_DEGREE,
    OmittedCovariances,
    estimate_omitted_covariances,
)
from fedcausal.independence.moment.subgroups import measure_subgroup_shares
from fedcausal.independence.strata import select_strata
from fedcausal.protocol.answers import AnswerKey, AnswerSource
from fedcausal.protocol.dictionary import Subgroup, Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import MarginalQuery, MomentQuery, Query
from fedcausal.protocol.roster import Roster
from fedcausal.queries.features import build_feature_maps
from fedcausal.queries.marginal.answer import Marginal, decode_marginals

MAX_CONTRAST_COUNT = 100
_MAX_FEATURE_COUNT = 2000
# Where this share of a covariance comes from clipped values, their unknown size decides the effect.
_MAX_CLIPPED_SHARE = 2 / 3
_MAX_EXTRAPOLATED_SHARE = 0.4
# The allowance, as a share of the estimate, is this multiple of the share's square, up to a limit.
_CLIPPED_BIAS_RATIO, _MAX_CLIPPED_BIAS_SHARE = 4.0, 0.7
# A variable exists only in its subgroup if it has under this share of the records outside.
_MAX_OUTSIDE_SHARE = 0.1
# A variable can have this share of its values in records without its checkbox.
_MAX_UNCHECKED_SHARE = 0.02
# A smaller excess of values can also come from a checkbox that is missing within the subgroup.
_MIN_FILL_RATE = 2 / 3
# A selector is missing at random if the records without it differ by under this many standard deviations.
_MAX_RANDOM_DIFFERENCE = 0.1
# Beyond this mean of `Moments.uncorrected_shifts`, the bias can exceed any useful interval.
_MAX_UNCORRECTED_SHIFT = 0.2


class _Contrast(NamedTuple):
    measure: Measure
    title: str
    # For each cohort. An odds ratio has the curve of its logarithm.
    estimates: Estimates | EffectCurve
    is_usable: NDArray[np.bool_]
    # The variable whose extreme values leave the contrast without an estimate.
    clipped_name: str = ""


class EffectEstimator:
    """Reads no answer of `withheld_sites`, so no result depends on one."""

    def __init__(self, roster: Roster, source: AnswerSource, withheld_sites: Collection[str] = ()) -> None:
        self._roster, self._source, self._withheld_sites = roster, source, withheld_sites
        self._site_variables = {site.name: site.variable_names for site in roster.sites}
        self._strata = [s for s in select_strata(roster) if s.site_name not in withheld_sites]
        self._site_indices = np.array([stratum.site_index for stratum in self._strata], np.intp)
        self._scales: dict[str, Scale] = {}
        self._subgroups = {subgroup.name: subgroup for subgroup in roster.dictionary.subgroups}

    def estimate_effects(
        self, exposure: str, outcome: str, given: Sequence[str] = (), max_count: int = MAX_CONTRAST_COUNT
    ) -> list[Effect]:
        """Return the partial correlation, if the pair has one contrast, then each contrast's effect."""
        names = [exposure, outcome, *sorted(set(given))]
        if len(set(names)) < len(names):
            raise InputError(
                f"the effect of {exposure!r} on {outcome!r} given {list(given)} repeats a variable"
            )
        dictionary = self._roster.dictionary
        cohorts = np.flatnonzero(self._get_feature_counts(names).all(axis=1))
        if not len(cohorts):
            return []
        # For each site with a cohort that is left out: the variable that has values outside its subgroup.
        filled_sites: dict[str, str] = {}
        for side, name in enumerate(names[:2]):
            is_filled = self._find_filled_cohorts(names, side, cohorts)
            if is_filled.all():
                raise EffectRefusedError(wording.describe_outside_values(self._subgroups[name]))
            filled_sites |= {self._strata[row].site_name: name for row in cohorts[is_filled]}
            cohorts = cohorts[~is_filled]
        covariates = self._add_selectors(names, cohorts)
        self._check_exposure_gap(names, cohorts)
        all_names = [exposure, outcome, *covariates]
        widths = self._get_feature_counts(all_names).max(axis=0).tolist()
        for index, name in enumerate(covariates, start=2):
            if dictionary.get_variable(name).type != "categorical":
                widths[index] = min(widths[index], COVARIATE_DEGREE)
        if sum(widths) > _MAX_FEATURE_COUNT:
            raise EffectRefusedError(
                f"the variables have {sum(widths)} features; the limit is {_MAX_FEATURE_COUNT}"
            )
        self.load_scales(all_names)
        variables, subgroups = (
            list(map(dictionary.get_index, all_names)),
            self._find_subgroups(all_names, cohorts),
        )
        scales = [select_cohorts(self._scales[name], cohorts) for name in all_names]
        moments = self._table.read_moments(cohorts, variables, widths, subgroups, scales)
        moments = discount_explained_shifts(moments)
        _check_selective_covariates(moments, all_names)
        omitted_covariances = self._estimate_omitted_covariances(all_names, cohorts, subgroups, scales)
        variance_errors = bound_variance_errors(moments, scales)
        scales[EXPOSURE] = calibrate_distribution(moments, EXPOSURE, scales[EXPOSURE])
        moments, scales = restrict_to_pair(moments, scales)
        regression = Regression(moments, scales, omitted_covariances, variance_errors)
        contrasts = list(self._list_contrasts(regression, exposure, outcome, scales, max_count))
        suffix = wording.describe_restrictions(self._list_restrictions(names, cohorts))
        contrasts = [contrast._replace(title=contrast.title + suffix) for contrast in contrasts]
        effects = (
            self._combine_cohorts(contrast, cohorts, moments.record_counts, names, filled_sites)
            for contrast in contrasts
            if not contrast.clipped_name
        )
        clipped_name = next((contrast.clipped_name for contrast in contrasts if contrast.clipped_name), "")
        contrast_count = math.prod(map(_count_contrasts, map(dictionary.get_variable, names[:2])))
        estimated = _note_omissions([effect for effect in effects if effect], contrast_count, clipped_name)
        if not estimated and (fixed_names := list(compress(names, regression.find_fixed_ends()))):
            raise EffectRefusedError(wording.describe_fixed_ends(fixed_names))
        if not estimated and filled_sites:
            subgroup = self._subgroups[min(filled_sites.values())]
            raise EffectRefusedError(wording.describe_outside_values(subgroup))
        return estimated

    def _check_exposure_gap(self, names: Sequence[str], cohorts: NDArray[np.intp]) -> None:
        """Refuse a numeric exposure that a selector or a binary covariate nearly fixes, as zeros can.

        Its features resolve the gap between the two groups, but not the variance within them.
        """
        dictionary, exposure = self._roster.dictionary, names[EXPOSURE]
        if not is_numeric(dictionary.get_variable(exposure)):
            return
        candidates = [self._subgroups[name].selector for name in names[:2] if name in self._subgroups]
        candidates += [name for name in names[2:] if len(dictionary.get_variable(name).levels) == 2]
        self.load_scales([exposure])
        for name in dict.fromkeys(candidates):
            counts = self._get_feature_counts([exposure, name])
            held = cohorts[counts[cohorts].all(axis=1)]
            if name != exposure and len(held):
                variables = list(map(dictionary.get_index, (exposure, name)))
                moments = self._table.read_moments(
                    held, variables, counts.max(axis=0).tolist(), create_subgroups(len(held), 2)
                )
                if is_exposure_fixed(moments, select_cohorts(self._scales[exposure], held)):
                    raise EffectRefusedError(wording.describe_exposure_gap(exposure, name))

    def _estimate_omitted_covariances(
        self, names: Sequence[str], cohorts: NDArray[np.intp], subgroups: Subgroups, scales: Sequence[Scale]
    ) -> OmittedCovariances | None:
        """Return None if no covariate is numeric."""
        dictionary, counts = self._roster.dictionary, self._get_feature_counts(names)
        max_degrees = counts[cohorts, 2:] * np.array([isinstance(s, NumericScale) for s in scales[2:]], bool)
        if not max_degrees.any():
            return None
        variables, widths = list(map(dictionary.get_index, names)), counts.max(axis=0).tolist()
        moments = self._table.read_moments(cohorts, variables, widths, subgroups, scales)
        return estimate_omitted_covariances(moments, max_degrees, scales)

    def _get_feature_counts(self, names: Sequence[str]) -> NDArray[np.intp]:
        return self._table.feature_counts[:, list(map(self._roster.dictionary.get_index, names))]

    def _add_selectors(self, names: Sequence[str], cohorts: NDArray[np.intp]) -> list[str]:
        """Return the covariates, with the selector of each that exists only in a subgroup.

        The exposure or outcome needs its selector if an export has values of it outside the subgroup.
        """
        names = list(names)
        # A selector that is appended can have a selector itself.
        for index, name in enumerate(names):
            if subgroup := self._subgroups.get(name):
                if subgroup.selector in names[:2] and (index > OUTCOME or len(subgroup.levels) == 1):
                    raise EffectRefusedError(wording.describe_fixed_selector(subgroup))
                is_needed = index > OUTCOME or bool(self._find_outside_values(name, subgroup, cohorts).any())
                is_needed &= index != OUTCOME or not self._is_outcome_unrestricted(names, cohorts)
                is_new = is_needed and subgroup.selector not in names
                if is_new and self._get_feature_counts([subgroup.selector])[cohorts].any():
                    names.append(subgroup.selector)
        # The subgroup of the exposure or outcome can leave its selectors constant among the pair's records.
        constant_names = set()
        for name in names[:2]:
            subgroup = self._subgroups.get(name)
            while subgroup:
                if subgroup.selector in names and self._is_selector_constant(name, subgroup, cohorts):
                    constant_names.add(subgroup.selector)
                subgroup = self._subgroups.get(subgroup.selector)
        return [name for name in names[2:] if name not in constant_names]

    def _is_outcome_unrestricted(self, names: Sequence[str], cohorts: NDArray[np.intp]) -> bool:
        """Return whether every cohort has the outcome outside its subgroup, and no name needs its selector.

        The effect is then that over all records, since the selector may be a mediator and a collider.
        """
        subgroup = self._subgroups[names[OUTCOME]]
        others = [names[EXPOSURE], *names[2:]]
        others += [self._subgroups[name].selector for name in others if name in self._subgroups]
        if subgroup.selector in others:
            return False
        shares, selector_shares = (
            self._measure_observed_shares(n)[cohorts] for n in (subgroup.name, subgroup.selector)
        )
        has_features = self._get_feature_counts([subgroup.selector])[cohorts, 0] > 0
        # A selector that is no emptier than elsewhere is no checkbox: its other level is rare or absent, and
        # the cohort cannot show what its site exports there.
        usual_share = np.median(selector_shares[has_features]) if has_features.any() else np.inf
        is_usual = (np.abs(selector_shares - usual_share) < _MAX_OUTSIDE_SHARE / 2) & (selector_shares > 0)
        is_unknown = ~has_features & (is_usual | (selector_shares == 1))
        is_filled = np.where(
            has_features,
            self._find_outside_values(subgroup.name, subgroup, cohorts),
            self._find_excess_values(subgroup, cohorts)
            | (selector_shares > 0) & (shares - selector_shares > _MIN_FILL_RATE * (1 - selector_shares)),
        )
        fill_rates = self._measure_checkbox_fill_rates(subgroup)[cohorts[~is_unknown]]
        return bool(
            (is_filled | is_unknown).all()
            and (not fill_rates.any() or np.median(fill_rates[fill_rates != 0]) > _MIN_FILL_RATE)
        )

    def _list_restrictions(self, names: Sequence[str], cohorts: NDArray[np.intp]) -> list[Subgroup]:
        """Return the subgroups that the effect is estimated in, unless no selector shows other records."""
        return [
            subgroup
            for index, name in enumerate(names[:2])
            if (subgroup := self._subgroups.get(name))
            and any(0 < s < 1 for s in self._measure_observed_shares(subgroup.selector, subgroup.levels))
            and (index != OUTCOME or not self._is_outcome_unrestricted(names, cohorts))
        ]

    def _is_selector_constant(self, name: str, subgroup: Subgroup, cohorts: NDArray[np.intp]) -> bool:
        """Return whether it is, in the records that have `name`."""
        return len(subgroup.levels) == 1 and not self._find_outside_values(name, subgroup, cohorts).any()

    def _find_outside_values(
        self, name: str, subgroup: Subgroup, cohorts: NDArray[np.intp]
    ) -> NDArray[np.bool_]:
        """Return which cohorts have values of `name` outside `subgroup`, such as exported zeros."""
        remaining, total, margins = self._measure_outside_shares(name, subgroup, cohorts)
        return np.asarray(remaining > _MAX_OUTSIDE_SHARE * total + margins)

    def _measure_outside_shares(self, name: str, subgroup: Subgroup, cohorts: NDArray[np.intp]) -> Array:
        """Return the share outside `subgroup` of the records with `name`, that of all records, and a margin.

        The margin of error is that of the first share. It is infinite without moments of the two variables.
        """
        dictionary, names = self._roster.dictionary, [subgroup.selector, name]
        results = np.outer([0, 0, np.inf], np.ones(len(cohorts)))
        has_moments = np.asarray(self._get_feature_counts(names)[cohorts].all(axis=1))
        if not len(cohorts := cohorts[has_moments]):
            return results
        self.load_scales([subgroup.selector])
        scale = select_cohorts(self._scales[subgroup.selector], cohorts)
        is_outside = ~np.isin(dictionary.get_variable(subgroup.selector).levels, subgroup.levels)
        intercepts, coefficients, misfits = fit_indicator(scale, is_outside)
        moments = self._table.read_moments(
            cohorts,
            list(map(dictionary.get_index, names)),
            [coefficients.shape[1], 1],
            create_subgroups(len(cohorts), 2),
        )
        block = moments.blocks[0]
        remaining, total = (
            intercepts + (coefficients * means[:, block]).sum(axis=1)
            for means in (moments.pair_means, moments.own_means)
        )
        noise = MIN_SIGNAL_TO_NOISE * np.linalg.norm(coefficients * moments.pair_mean_noise[:, block], axis=1)
        results[:, has_moments] = (
            remaining,
            total,
            np.where(moments.record_counts > 0, noise + misfits, np.inf),
        )
        return results

    def _find_unresolved_outside_values(
        self, subgroup: Subgroup, cohorts: NDArray[np.intp]
    ) -> NDArray[np.bool_]:
        """Return the cohorts that are likely to have values outside `subgroup`, unseen by their moments.

        Either their counts of values and of records outside overlap, or most other cohorts have such values.
        """
        remaining, total, margins = self._measure_outside_shares(subgroup.name, subgroup, cohorts)
        is_filled = self._find_outside_values(subgroup.name, subgroup, cohorts)
        is_empty = ~is_filled & (remaining < total - margins)
        shares, selector_shares = map(self._measure_observed_shares, (subgroup.name, subgroup.selector))
        outside_shares = selector_shares - self._measure_observed_shares(subgroup.selector, subgroup.levels)
        overlaps = (shares + outside_shares - 1 > np.minimum(shares, outside_shares) / 2)[cohorts]
        follows_others = (selector_shares[cohorts] > 0) & (is_filled.sum() > is_empty.sum())
        return np.asarray(~is_filled & ~is_empty & (overlaps | follows_others))

    def _find_excess_values(self, subgroup: Subgroup, cohorts: NDArray[np.intp]) -> NDArray[np.bool_]:
        """Return which cohorts have more values in records without the selector than the subgroup explains.

        A cohort that lacks the selector is compared with the others. If no cohort has both variables, the
        values must be nearly complete or mostly 0.
        """
        shares, selector_shares = map(self._measure_observed_shares, (subgroup.name, subgroup.selector))
        exceeds_checkbox = self._measure_checkbox_fill_rates(subgroup)[cohorts] > 0
        if (selector_shares[cohorts] > 1 - _MAX_OUTSIDE_SHARE).all():
            return exceeds_checkbox
        if len(references := np.flatnonzero(shares * selector_shares)):
            has_outside_values = self._find_outside_values(subgroup.name, subgroup, references)
            has_outside_values &= ~self._find_checkboxes(subgroup)[references]
            outside_shares = 1 - self._measure_observed_shares(subgroup.selector, subgroup.levels)[references]
            subgroup_shares = self._estimate_selected_shares(subgroup)[references]
            inside_shares = shares[references] - outside_shares * has_outside_values
            expected = np.median(np.minimum(inside_shares, subgroup_shares))
            has_excess = shares > expected + _MAX_OUTSIDE_SHARE * (1 - expected)
            has_excess[references] = inside_shares > subgroup_shares + _MAX_OUTSIDE_SHARE
        else:
            has_excess = shares > 1 - _MAX_OUTSIDE_SHARE
            for row, marginal in self._list_marginals(subgroup.name):
                has_excess[row] |= marginal.zero_count > 0
        return np.asarray(has_excess[cohorts] | exceeds_checkbox)

    def _measure_checkbox_fill_rates(self, subgroup: Subgroup) -> Array:
        """Return each cohort's count of values less the subgroup's, as a share of the other records.

        It is 0 if the counts are about equal, or unless the selector is one level or empty. Such a
        selector has no features, so the moments do not show which records have it.
        """
        shares = self._measure_observed_shares(subgroup.name)
        inside_shares = self._measure_observed_shares(subgroup.selector, subgroup.levels)
        tolerances = _MAX_UNCHECKED_SHARE * shares
        for row, (marginals, noise_factor) in enumerate(self._marginals):
            noise = noise_factor * math.sqrt(2 * len(marginals))
            tolerances[row] += (
                MIN_SIGNAL_TO_NOISE * noise / max(self._strata[row].cohort.noisy_record_count, 1)
            )
        is_measured = (inside_shares > 0) & (self._get_feature_counts([subgroup.selector])[:, 0] == 0)
        is_measured &= (inside_shares < 1) & (np.abs(shares - inside_shares) > tolerances)
        return np.where(is_measured, (shares - inside_shares) / np.maximum(1 - inside_shares, tolerances), 0)

    def _find_checkboxes(self, subgroup: Subgroup) -> NDArray[np.bool_]:
        """Return which cohorts have hardly any value of the selector outside the levels of `subgroup`.

        The subgroup is merely large if its variable has the same mean in the records without the selector.
        """
        shares, selector_shares = map(self._measure_observed_shares, (subgroup.name, subgroup.selector))
        inside_shares = self._measure_observed_shares(subgroup.selector, subgroup.levels)
        shifts, errors = self._measure_selector_shifts(subgroup)
        is_random = (shifts + 2 * errors) * shares < _MAX_RANDOM_DIFFERENCE * (shares - selector_shares)
        return np.asarray((inside_shares > (1 - _MAX_OUTSIDE_SHARE) * selector_shares) & ~is_random)

    def _measure_selector_shifts(self, subgroup: Subgroup) -> tuple[Array, Array]:
        """Return how far the variable's mean moves in the records with the selector, and the standard error.

        The unit is a standard deviation. A cohort without moments of the pair has an error of 1.
        """
        names = [subgroup.name, subgroup.selector]
        shifts, errors = np.zeros(len(self._strata)), np.ones(len(self._strata))
        if len(cohorts := np.flatnonzero(self._get_feature_counts(names).all(axis=1))):
            variables = list(map(self._roster.dictionary.get_index, names))
            moments = self._table.read_moments(cohorts, variables, [1, 1], create_subgroups(len(cohorts), 2))
            rows = np.flatnonzero((moments.record_counts > 0) & (moments.own_variances[:, 0] > 0))
            deviations = np.sqrt(moments.own_variances[rows, 0])
            shifts[cohorts[rows]] = np.abs(moments.mask_shifts[rows, 0, 1]) / deviations
            errors[cohorts[rows]] = np.sqrt(moments.mask_shift_variances[rows, 0, 1]) / deviations
        return shifts, errors

    def _estimate_selected_shares(self, subgroup: Subgroup) -> Array:
        """Return each cohort's share of records in `subgroup` by its selector, or 1 if it lacks that.

        An empty selector is missing at random, unless it is a checkbox or outside its own subgroup.
        """
        inside_shares = self._measure_observed_shares(subgroup.selector, subgroup.levels)
        observed_shares = self._measure_observed_shares(subgroup.selector)
        outer = self._subgroups.get(subgroup.selector)
        applicable_shares = np.maximum(self._estimate_selected_shares(outer) if outer else 1, observed_shares)
        shares = np.ones(len(self._strata))
        np.divide(inside_shares * applicable_shares, observed_shares, out=shares, where=observed_shares > 0)
        return np.where(self._find_checkboxes(subgroup), inside_shares, shares)

    def _measure_observed_shares(self, name: str, levels: Sequence[str] = ()) -> Array:
        """Return the share of each cohort's records that have `name`, with one of `levels` if given."""
        shares = np.zeros(len(self._strata))
        for row, marginal in self._list_marginals(name):
            count = marginal.observed_count
            if levels:
                count = int(marginal.level_counts[np.isin(marginal.variable.levels, levels)].sum())
            shares[row] = count / max(marginal.observed_count + marginal.missing_count, 1)
        return shares

    def _list_marginals(self, name: str) -> Iterator[tuple[int, Marginal]]:
        """Yield the index and the marginal of each cohort that holds `name`."""
        for row, (stratum, (marginals, _)) in enumerate(zip(self._strata, self._marginals, strict=True)):
            if name in stratum.cohort.variable_names:
                yield row, marginals[stratum.cohort.variable_names.index(name)]

    def _find_filled_cohorts(
        self, names: Sequence[str], side: int, cohorts: NDArray[np.intp]
    ) -> NDArray[np.bool_]:
        """Return the cohorts whose values of `names[side]` outside its subgroup would bias the effect.

        As a covariate, the selector removes their mean. But the slope on any other covariate is 0 outside
        the subgroup, so an additive fit removes only part of its confounding. A numeric outcome's slope on
        the exposure shrinks in the same way, if the exposure varies there. Nothing removes values that vary
        outside the subgroup themselves.
        """
        subgroup, own = self._subgroups.get(names[side]), self._subgroups.get(names[EXPOSURE])
        if not subgroup:
            return np.zeros(len(cohorts), bool)
        is_shared = own and own.selector == subgroup.selector and {*own.levels} <= {*subgroup.levels}
        is_biased = subgroup.selector in names[:2] or (
            not is_shared and is_numeric(self._roster.dictionary.get_variable(subgroup.name))
        )
        # An odds ratio per unit also depends on the exposure's distribution, which the zeros distort.
        exposure, outcome = map(self._roster.dictionary.get_variable, names[:2])
        is_biased |= side == EXPOSURE and is_numeric(exposure) and not is_numeric(outcome)
        has_outside_values = self._find_outside_values(subgroup.name, subgroup, cohorts)
        is_varying, may_vary = np.zeros((2, len(cohorts)), bool)
        if has_outside_values.any():
            variation = self._measure_outside_variation(subgroup, cohorts[has_outside_values])
            is_varying[has_outside_values] = variation.find_varying_cohorts()
            may_vary[has_outside_values] = ~variation.find_constant_cohorts()
        if side == OUTCOME and not is_biased and self._is_outcome_unrestricted(names, cohorts):
            return is_varying
        is_filled = self._find_excess_values(subgroup, cohorts)
        if is_filled.mean() > 0.5 and (self._measure_checkbox_fill_rates(subgroup)[cohorts] < 0).any():
            # Missing values can hide the zeros that most cohorts have.
            return np.ones(len(cohorts), bool)
        if has_outside_values.any() and not is_biased and {*names[2:]} <= {subgroup.selector}:
            # A selector that is missing mostly inside or outside the subgroup removes only part of the mean.
            shifts, errors = self._measure_selector_shifts(subgroup)
            has_outside_values &= (shifts > MIN_SIGNAL_TO_NOISE * errors)[cohorts]
        return (
            is_filled
            | has_outside_values
            | may_vary
            | self._find_unresolved_outside_values(subgroup, cohorts)
        )

    def _measure_outside_variation(self, subgroup: Subgroup, cohorts: NDArray[np.intp]) -> OutsideVariation:
        """Each of `cohorts` must have features of the variable and of its selector."""
        dictionary, names = self._roster.dictionary, [subgroup.selector, subgroup.name]
        self.load_scales(names)
        selector, variable = (select_cohorts(self._scales[name], cohorts) for name in names)
        moments = self._table.read_moments(
            cohorts,
            list(map(dictionary.get_index, names)),
            self._get_feature_counts(names).max(axis=0).tolist(),
            create_subgroups(len(cohorts), 2),
        )
        is_outside = ~np.isin(dictionary.get_variable(subgroup.selector).levels, subgroup.levels)
        return measure_outside_variation(moments, selector, variable, is_outside)

    def _find_subgroups(self, names: Sequence[str], cohorts: NDArray[np.intp]) -> Subgroups:
        subgroups = create_subgroups(len(cohorts), len(names))
        for name in names[:2]:
            subgroup = self._subgroups.get(name)
            if subgroup and len(subgroup.levels) == 1 and subgroup.selector in names[2:]:
                is_constant = ~self._find_outside_values(name, subgroup, cohorts)
                subgroups.is_constant[:, names.index(subgroup.selector)] |= is_constant
        for index, name in enumerate(names):
            if index > OUTCOME and (subgroup := self._subgroups.get(name)):
                subgroups.shares[:, index] = [self._subgroup_shares[row].get(name, 1.0) for row in cohorts]
                if subgroup.selector in names:
                    subgroups.has_selector[:, index] = self._get_feature_counts([subgroup.selector])[
                        cohorts, 0
                    ]
        return subgroups

    @cached_property
    def _subgroup_shares(self) -> list[dict[str, float]]:
        """For each cohort and variable: the share of the records for which the variable exists."""
        dictionary, shares = self._roster.dictionary, []
        for stratum, answer in zip(self._strata, self._read_answers(MarginalQuery()), strict=True):
            names = stratum.cohort.variable_names
            values = measure_subgroup_shares(
                dictionary.subgroups, list(map(dictionary.get_variable, names)), answer
            )
            shares.append(dict(zip(names, values.tolist(), strict=True)))
        return shares

    @cached_property
    def _table(self) -> MomentTable:
        cohorts = [stratum.cohort for stratum in self._strata]
        return MomentTable(self._roster.dictionary, cohorts, self._read_answers(MomentQuery()))

    @cached_property
    def _marginals(self) -> list[tuple[list[Marginal], float]]:
        """Each cohort's marginals and noise factor."""
        get_variable = self._roster.dictionary.get_variable
        return [
            (
                decode_marginals(list(map(get_variable, stratum.cohort.variable_names)), answer),
                float(answer["noise_factor"][0]),
            )
            for stratum, answer in zip(self._strata, self._read_answers(MarginalQuery()), strict=True)
        ]

    def _read_answers(self, query: Query) -> list[Arrays]:
        keys = [AnswerKey(stratum.site_name, stratum.cohort.cohort_id, query) for stratum in self._strata]
        return self._source.get_answers(keys) if keys else []

    def load_scales(self, names: Collection[str]) -> None:
        """One call for many variables is faster than the calls that `estimate_effects` would make."""
        new_names = set(names) - self._scales.keys()
        if not new_names:
            return
        columns: dict[str, list[CohortVariable | None]] = {n: [None] * len(self._strata) for n in new_names}
        answers = self._read_answers(MarginalQuery())
        for row, (marginals, noise_factor) in enumerate(self._marginals):
            indices = [i for i, marginal in enumerate(marginals) if marginal.variable.name in new_names]
            cohort, count_noise = self._strata[row].cohort, noise_factor * math.sqrt(len(marginals))
            for index, feature_map in zip(
                indices, build_feature_maps(marginals, answers[row], indices), strict=True
            ):
                if len(feature_map.slots):
                    marginal = marginals[index]
                    columns[marginal.variable.name][row] = CohortVariable(
                        marginal,
                        feature_map,
                        count_noise,
                        cohort.noisy_record_count,
                        cohort.noise_plan.min_record_count,
                    )
        for name, column in columns.items():
            if width := max((len(cohort.feature_map.slots) for cohort in column if cohort), default=0):
                self._scales[name] = build_scale(self._roster.dictionary.get_variable(name), column, width)

    def _list_contrasts(
        self, regression: Regression, exposure: str, outcome: str, scales: list[Scale], max_count: int
    ) -> Iterator[_Contrast]:
        x, y = map(self._roster.dictionary.get_variable, (exposure, outcome))
        x_scale, y_scale = scales[:2]
        model: LogisticModel | None = None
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
            x_contrast, y_contrast = _get_level_pair(x_scale, x_level), _get_level_pair(y_scale, y_level)
            if len(x_levels) == len(y_levels) == 1:
                title = wording.describe_correlation(x, y)
                correlations = regression.estimate_correlations(*terms)
                yield _Contrast("correlation", title, correlations, np.isfinite(correlations.variances))
            title = wording.describe_contrast(x, x_contrast, step, y, y_contrast)
            if isinstance(y_scale, LevelScale):
                ratios = estimate_log_odds_ratios(regression, terms, (x_scale, y_scale), (x_level, y_level))
                if len(scales) > 2 and ratios.is_usable.any():
                    model = model or LogisticModel(regression, scales, ratios)
                    ratios = model.correct_estimates(ratios, (x_level, y_level))
                bias_shares, clipped_name = _assess_clipping(
                    regression, terms, scales, (exposure, outcome), ratios.is_usable
                )
                curve = ratios._replace(bias_shares=ratios.bias_shares + bias_shares).build_curve(step)
                yield _Contrast("odds_ratio", title, curve, ratios.is_usable, clipped_name)
            else:
                # The outcome's variance enters only the sampling error of a slope.
                terms = terms[EXPOSURE], regression.build_term(OUTCOME, y_scale, y_level, allows_bound=True)
                values, variances, biases = regression.estimate_slopes(*terms)
                is_usable = np.isfinite(variances)
                bias_shares, clipped_name = _assess_clipping(
                    regression, terms, scales, (exposure, outcome), is_usable
                )
                biases = biases + bias_shares * np.abs(values)
                slopes = Estimates(step * values, step**2 * variances, step * biases)
                yield _Contrast("slope", title, slopes, is_usable, clipped_name)

    def _combine_cohorts(
        self,
        contrast: _Contrast,
        cohorts: NDArray[np.intp],
        record_counts: Array,
        names: Sequence[str],
        filled_sites: Mapping[str, str],
    ) -> Effect | None:
        measure, title, estimates, is_usable, _ = contrast
        if not is_usable.any():
            return None
        site_indices = self._site_indices[cohorts]
        intervals = (
            compute_score_intervals(estimates, site_indices)
            if isinstance(estimates, EffectCurve)
            else compute_wald_intervals(estimates, site_indices)
        )
        site_counts = np.bincount(site_indices, record_counts * is_usable)
        rows = tuple(
            SiteInterval(
                *_convert_bounds(measure, bounds), self._roster.sites[index].name, round(site_counts[index])
            )
            for index, bounds in zip(intervals.site_indices.tolist(), intervals.sites, strict=True)
        )
        combined, prediction = Interval(*_convert_bounds(measure, intervals.combined)), None
        if intervals.prediction is not None:
            prediction = Interval(*_convert_bounds(measure, intervals.prediction))
        return Effect(
            measure=measure,
            exposure=names[EXPOSURE],
            outcome=names[OUTCOME],
            title=title,
            given=tuple(names[2:]),
            sites=rows,
            absent_sites=tuple(self._list_absent_sites({row.site for row in rows}, names, filled_sites)),
            combined=combined,
            prediction=prediction,
            sentence=wording.describe_combination(measure, combined, prediction, len(rows)),
        )

    def _list_absent_sites(
        self, present_sites: Collection[str], names: Sequence[str], filled_sites: Mapping[str, str]
    ) -> Iterator[AbsentSite]:
        for site, held_names in self._site_variables.items():
            if site in filled_sites and site not in present_sites:
                subgroup = self._subgroups[filled_sites[site]]
                yield wording.describe_filled_site(site, subgroup, subgroup.selector in held_names)
            elif site not in present_sites:
                lacking = [name for name in names if name not in held_names]
                yield wording.describe_absence(site, lacking, names[:2], site in self._withheld_sites)


def _check_selective_covariates(moments: Moments, names: Sequence[str]) -> None:
    """Refuse if the cohorts' largest uncorrected shifts exceed the limit. Those can be of different names."""
    shifts = moments.uncorrected_shifts
    if moments.record_counts @ (shifts.max(axis=1) - _MAX_UNCORRECTED_SHIFT) > 0:
        is_selective = shifts[moments.record_counts > 0].max(axis=0) > _MAX_UNCORRECTED_SHIFT
        raise EffectRefusedError(wording.describe_selective_covariates(list(compress(names, is_selective))))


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
        shares = regression.measure_clipped_shares(side, scales[side], *terms)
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


def _note_omissions(effects: list[Effect], contrast_count: int, clipped_name: str) -> list[Effect]:
    if clipped_name and not effects:
        raise EffectRefusedError(wording.describe_clipping(clipped_name))
    if clipped_name:
        note = f"There is no estimate in units: {wording.describe_clipping(clipped_name)}."
    elif 0 < len(effects) < contrast_count:
        note = f"Only {len(effects)} of the {contrast_count} contrasts, those of common levels, are shown."
    elif [effect.measure for effect in effects] == ["correlation"]:
        note = "There is no odds ratio: a combination of the variables' values has too few records, or none."
    else:
        return effects
    return [*effects[:-1], replace(effects[-1], sentence=f"{effects[-1].sentence} {note}")]


def _get_level_pair(scale: Scale, level: int) -> tuple[int, int] | None:
    return (scale.levels[level], scale.levels[0]) if isinstance(scale, LevelScale) else None


def _convert_bounds(measure: Measure, bounds: Array) -> tuple[float, float, float]:
    """Return an estimate with its lower and upper bound, on the scale of `measure`."""
    if measure == "odds_ratio":
        with np.errstate(over="ignore"):
            bounds = np.exp(bounds)
    elif measure == "correlation":
        bounds = bounds.clip(-1, 1)
    estimate, lower, upper = (float(f"{value:.5g}") for value in bounds.tolist())
    return estimate, lower, upper
