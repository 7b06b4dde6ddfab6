"""Decides from a stratum's moments whether a dependence lies in the levels that another site lacks.

It does if the correlations with the variable's features fit a function that is constant on the other levels.
The moments are unadjusted, so a dependence through any other path within those levels also fails.
"""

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

# The penalty on the variance of the fitted function.
_RIDGE = 0.005
# The largest norm of the fit's residual, as a share of the effect.
_MAX_RESIDUAL_SHARE = 0.3


class EffectLocator:
    def __init__(
        self, dictionary: Dictionary, strata: Sequence[Stratum], loaded_strata: Sequence[LoadedStratum]
    ) -> None:
        self._dictionary, self._strata, self._loaded_strata = dictionary, strata, loaded_strata
        self._level_starts = np.cumsum([0, *(len(item.levels) for item in dictionary.variables)])
        # By stratum and variable: the result of `_build_projections`.
        self._projections: dict[tuple[int, int], tuple[Indices, Floats]] = {}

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
        return np.asarray(residuals < _MAX_RESIDUAL_SHARE * min(effect, norm))

    def _build_projections(self, stratum: int, variable: int, used_slots: Indices) -> tuple[Indices, Floats]:
        """Return the slots of `variable`, and by stratum the map from correlations to the residual."""
        declared, names = self._dictionary.variables[variable], self._strata[stratum].cohort.variable_names
        answer, position = self._loaded_strata[stratum].marginal_answer, names.index(declared.name)
        marginals = decode_marginals(list(map(self._dictionary.get_variable, names)), answer)
        [feature_map], marginal = build_feature_maps(marginals, answer, [position]), marginals[position]
        codes = np.flatnonzero(marginal.level_counts)
        counts = marginal.level_counts[codes].astype(np.float64)
        rows = np.flatnonzero(np.isin(feature_map.slots, used_slots) | (declared.type != "categorical"))
        table = np.vstack([np.ones(len(codes)), feature_map.table[np.ix_(rows, codes)]])
        features = orthonormalize_rows(table * np.sqrt(counts / counts.sum()))[1:]
        ridge = _RIDGE * np.eye(len(rows))
        grams = [
            multiply(features * ~is_held, features.T) + ridge
            for is_held in self._find_held_levels(variable, codes)
        ]
        return feature_map.slots[rows], np.array([solve(gram, ridge) for gram in grams])

    def _find_held_levels(self, variable: int, codes: Indices) -> NDArray[np.bool_]:
        """Return [stratum, level]: a cohort of the stratum's site has that level."""
        sites = np.array([item.site_index for item in self._strata])
        is_held = np.zeros((sites[-1] + 1, len(codes)), np.bool_)
        for site, item in zip(sites, self._loaded_strata, strict=True):
            is_held[site] |= item.level_counts[self._level_starts[variable] + codes] > 0
        return is_held[sites]
