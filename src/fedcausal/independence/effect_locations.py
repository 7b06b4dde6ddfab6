"""Decides from a stratum's moments whether a dependence lies outside another site's range of a variable.

It does if the correlations with the variable's features fit a function that is constant on that range. The
moments are unadjusted, so a dependence through any other path within the range also fails.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.moments import ABSENT
from fedcausal.independence.strata import Stratum
from fedcausal.independence.stratum_loading import LoadedStratum
from fedcausal.numerics.linear_algebra import compute_norm, multiply, orthonormalize_rows, solve
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.queries.features import build_feature_maps
from fedcausal.queries.marginal.answer import decode_marginals
from fedcausal.queries.profile.answer import decode_profiles

# The probabilities of the quantiles that stand for the values of a date.
_DATE_PROBABILITIES = (np.arange(128) + 0.5) / 128
# The penalty on the variance of the fitted function. A large enough function fits any polynomials of a date.
_LEVEL_RIDGE, _DATE_RIDGE = 0.005, 0.05
# The largest norm of the fit's residual, as a share of the effect.
_MAX_RESIDUAL_SHARE = 0.3
# A linear trend lies in every range, but few polynomials cannot show that for a short one.
_MIN_NONLINEAR_SHARE = 0.25
# This many bins of a profile form one period. The periods' means differ from this z-score on.
_PERIOD_BIN_COUNT, _MAX_PROFILE_Z = 4, 2.0


class EffectLocator:
    def __init__(
        self, dictionary: Dictionary, strata: Sequence[Stratum], loaded_strata: Sequence[LoadedStratum]
    ) -> None:
        self._dictionary, self._strata, self._loaded_strata = dictionary, strata, loaded_strata
        self._level_starts = np.cumsum([0, *(len(item.levels) for item in dictionary.variables)])
        # By stratum and variable: the result of `_build_projections`.
        self._projections: dict[tuple[int, int], tuple[Indices, Floats]] = {}
        # By stratum, date and other variable: the result of `_find_flat_profiles`.
        self._flat_profiles: dict[tuple[int, int, int], NDArray[np.bool_]] = {}

    def find_unaffected_strata(
        self, stratum: int, variable: int, other: int, effect: float
    ) -> NDArray[np.bool_]:
        """Return the strata whose site has only values of `variable` over which `other` is constant.

        The answers of `stratum` decide. `effect` is its partial correlation of the pair.
        """
        moments = self._loaded_strata[stratum].moments
        if ABSENT in (positions := moments.positions[[variable, other]]):
            return np.zeros(len(self._strata), np.bool_)
        rows, columns = (slice(*moments.starts[item : item + 2]) for item in positions)
        if (stratum, variable) not in self._projections:
            self._projections[stratum, variable] = self._build_projections(
                stratum, variable, moments.slots[rows]
            )
        slots, projections = self._projections[stratum, variable]
        block = moments.matrix[rows, columns].astype(np.float64)
        # The moments omit the polynomials without a credible effect.
        correlations = np.zeros(len(slots))
        correlations[np.isin(slots, moments.slots[rows])] = block[:, np.argmax(compute_norm(block, axis=0))]
        norm, residuals = (
            compute_norm(correlations),
            compute_norm(multiply(projections, correlations), axis=1),
        )
        is_unaffected = np.asarray(residuals < _MAX_RESIDUAL_SHARE * min(effect, norm))
        if self._dictionary.variables[variable].is_discrete or not is_unaffected.any():
            return is_unaffected
        if compute_norm(correlations[1:]) < _MIN_NONLINEAR_SHARE * norm:
            return np.zeros_like(is_unaffected)
        if (key := (stratum, variable, other)) not in self._flat_profiles:
            self._flat_profiles[key] = self._find_flat_profiles(*key)
        return is_unaffected & self._flat_profiles[key]

    def _find_flat_profiles(self, stratum: int, date: int, other: int) -> NDArray[np.bool_]:
        """Return the strata over whose site's dates the profile of `stratum` shows no change in `other`.

        A profile has more noise than the polynomials, but resolves a short period.
        """
        names, answer = (
            self._strata[stratum].cohort.variable_names,
            self._loaded_strata[stratum].profile_answer,
        )
        profile = decode_profiles(self._dictionary, names, answer, date).get(date)
        if profile is None or not (share := profile.observed_shares[other]):
            return np.zeros(len(self._strata), np.bool_)
        counts, sums = (
            multiply(item.reshape(-1, _PERIOD_BIN_COUNT), np.ones(_PERIOD_BIN_COUNT))
            for item in (profile.row_counts * share, profile.sums[:, other])
        )
        counts, is_held = counts.clip(1), self._find_held_values(date, profile.bin_centers)
        precisions = counts * counts / (counts + _PERIOD_BIN_COUNT * profile.noises[other] ** 2)
        periods = np.asarray(is_held.reshape(len(is_held), -1, _PERIOD_BIN_COUNT).all(axis=2))
        return np.array([_are_means_equal(sums[own] / counts[own], precisions[own]) for own in periods])

    def _build_projections(self, stratum: int, variable: int, used_slots: Indices) -> tuple[Indices, Floats]:
        """Return the slots of `variable`, and by stratum the map from correlations to the residual."""
        declared, names = self._dictionary.variables[variable], self._strata[stratum].cohort.variable_names
        answer, position = self._loaded_strata[stratum].marginal_answer, names.index(declared.name)
        marginals = decode_marginals(list(map(self._dictionary.get_variable, names)), answer)
        [feature_map], marginal = build_feature_maps(marginals, answer, [position]), marginals[position]
        if feature_map.grid:
            values = marginal.get_quantiles(_DATE_PROBABILITIES)
            codes, counts = feature_map.grid.encode_values(values), np.ones(len(values))
        else:
            codes = np.flatnonzero(marginal.level_counts)
            values, counts = codes.astype(np.float64), marginal.level_counts[codes].astype(np.float64)
        rows = np.flatnonzero(np.isin(feature_map.slots, used_slots) | (declared.type != "categorical"))
        table = np.vstack([np.ones(len(codes)), feature_map.table[np.ix_(rows, codes)]])
        features = orthonormalize_rows(table * np.sqrt(counts / counts.sum()))[1:]
        ridge = (_LEVEL_RIDGE if declared.is_discrete else _DATE_RIDGE) * np.eye(len(rows))
        grams = [
            multiply(features * ~is_held, features.T) + ridge
            for is_held in self._find_held_values(variable, values)
        ]
        return feature_map.slots[rows], np.array([solve(gram, ridge) for gram in grams])

    def _find_held_values(self, variable: int, values: Floats) -> NDArray[np.bool_]:
        """Return [stratum, value]: a cohort of the stratum's site has that level, or spans that date."""
        sites = np.array([item.site_index for item in self._strata])
        is_held = np.zeros((sites[-1] + 1, len(values)), np.bool_)
        for site, item in zip(sites, self._loaded_strata, strict=True):
            if marginal := item.date_marginals.get(variable):
                is_held[site] |= (marginal.quantiles[1] <= values) & (values <= marginal.quantiles[-2])
            elif self._dictionary.variables[variable].is_discrete:
                is_held[site] |= item.level_counts[self._level_starts[variable] + values.astype(np.int64)] > 0
        return is_held[sites]


def _are_means_equal(means: Floats, precisions: Floats) -> bool:
    """Apply Cochran's Q."""
    if (freedom := len(means) - 1) < 1:
        return True
    differences = means - math.fsum(means * precisions) / math.fsum(precisions)
    return math.fsum(differences * differences * precisions) <= freedom + _MAX_PROFILE_Z * math.sqrt(
        2 * freedom
    )
