"""What a test's features leave of the sites' own profiles, and the bias that this can give the test.

Such a residual is a hidden common cause: a wave that reaches each site at another date, or the records beyond
the range on which a plan's shapes were learned.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.profile_model import WeightedProfile, fit_shared_slopes
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.numerics.linear_algebra import multiply
from fedcausal.numerics.sweep import condition_matrix
from fedcausal.protocol.family_queries import Spline
from fedcausal.protocol.tester import NO_VARIABLE, Correlations

# A variable has a residual from this z-score on.
_MIN_RESIDUAL_Z = 3.5
# A site has half of the full weight if a residual of this variance equals its errors.
_TYPICAL_VARIANCE = 0.02
# For each degree of freedom. With less, a profile is noise, and an error in that noise's variance would count
# as a residual with many times the variance of its variable.
_MIN_INFORMATION = 2.0


class ProfileResiduals(NamedTuple):
    """The covariances of the residual profiles, averaged over the sites and net of their errors."""

    # By variable: its row of `covariances`, or NO_VARIABLE without a credible residual.
    rows: Indices
    covariances: Floats

    def measure_deviations(
        self, correlations: Correlations, x: NDArray[np.int16], y: NDArray[np.int16], z: NDArray[np.int16]
    ) -> Floats:
        """Return [end, test]: the correlation of `x`, and of `y`, with its residual profile given `z`.

        Their product bounds the mean absolute bias of the sites' partial correlations (Cauchy-Schwarz).
        """
        if not len(self.covariances):
            return np.zeros((2, len(x)))
        return _measure_deviations(correlations.starts, correlations.matrix, *self, x, y, z)

    def measure_pair(self, correlations: Correlations, x: int, y: int, given: frozenset[int]) -> list[float]:
        """Like `measure_deviations`, for one test."""
        if not len(self.covariances):
            return [0.0, 0.0]
        key = np.array([[x, y, *sorted(given)]], np.int16)
        return list(self.measure_deviations(correlations, key[0, :1], key[0, 1:2], key[:, 2:])[:, 0].tolist())


@dataclass(frozen=True)
class SiteProfiles:
    """One owner's profiles after a cubic, of the variables that have a credible residual there."""

    # By variable: its column in `profiles` and `signs`, or NO_VARIABLE.
    columns: Indices
    profiles: list[WeightedProfile]
    signs: Floats
    # The selections of `select_variables` share the first, whose rows are by column.
    _residuals: dict[tuple[Spline, ...], ProfileResiduals] = field(default_factory=dict)
    _fits: dict[tuple[Spline, ...], ProfileResiduals] = field(default_factory=dict, init=False)

    def select_variables(self, variables: Sequence[int]) -> "SiteProfiles":
        return replace(self, columns=self.columns[list(variables)])

    def fit_shapes(self, splines: tuple[Spline, ...]) -> ProfileResiduals:
        """`splines` may be those of a plan that was derived from other records.

        A site's own slopes stay in the residuals: the noise on a spline's information is so large that a
        family's fit hardly moves them from the pooled ones.
        """
        if fit := self._fits.get(splines):
            return fit
        if splines not in self._residuals:
            self._residuals[splines] = measure_residuals(
                fit_shared_slopes(self.profiles, splines), self.signs
            )
        rows, covariances = self._residuals[splines]
        fit = self._fits[splines] = ProfileResiduals(np.append(rows, NO_VARIABLE)[self.columns], covariances)
        return fit


def select_profiles(profiles: Sequence[WeightedProfile], signs: Floats) -> SiteProfiles:
    """`signs` is as in `measure_residuals`."""
    profiles = [item for item in profiles if item.information > _MIN_INFORMATION * item.degrees_of_freedom]
    columns = measure_residuals(profiles, signs).rows
    is_kept = columns != NO_VARIABLE
    kept = [item._replace(values=item.values[:, is_kept], gains=item.gains[is_kept]) for item in profiles]
    return SiteProfiles(columns, kept, signs[is_kept])


def measure_residuals(profiles: Sequence[WeightedProfile], signs: Floats) -> ProfileResiduals:
    """`signs` has each variable's first pooled feature as a multiple of its first slot, or else 0."""
    size = len(signs)
    excesses, variances, totals = np.zeros(size), np.zeros(size), np.full(size, 1e-12)
    weights = [
        item.information / (item.information + item.degrees_of_freedom / _TYPICAL_VARIANCE)
        for item in profiles
    ]
    for weight, profile in zip(weights, profiles, strict=True):
        counts = profile.degrees_of_freedom * (profile.gains > 0)
        excesses += weight * (np.square(profile.values).sum(axis=0) - counts)
        variances += 2 * weight**2 * counts
        totals += weight * profile.information * profile.gains**2
    variables = np.flatnonzero(excesses > _MIN_RESIDUAL_Z * np.sqrt(variances))
    covariances, rows = np.zeros((len(variables),) * 2), np.full(size, NO_VARIABLE, np.int64)
    rows[variables] = np.arange(len(variables))
    for weight, profile in zip(weights, profiles, strict=True):
        values = profile.values[:, variables] * signs[variables]
        covariances += weight * multiply(values.T, values)
    np.fill_diagonal(covariances, excesses[variables])
    return ProfileResiduals(rows, covariances / np.sqrt(np.outer(totals[variables], totals[variables])))


@compile_kernel
def _measure_deviations(
    starts: Indices,
    matrix: Floats,
    rows: Indices,
    covariances: Floats,
    x: NDArray[np.int16],
    y: NDArray[np.int16],
    z: NDArray[np.int16],
) -> Floats:
    """A conditioner removes the part of an end's residual profile that passes through it, or adds its own."""
    width = 2 + z.shape[1]
    deviations, swept = np.zeros((2, len(x))), np.empty((width, width))
    features, own_rows = np.empty(width, np.int64), np.empty(width, np.int64)
    for test in range(len(x)):
        size = 0
        for column in range(-2, z.shape[1]):
            variable = x[test] if column == -2 else y[test] if column == -1 else z[test, column]
            if variable != NO_VARIABLE:
                features[size], own_rows[size], size = starts[variable], rows[variable], size + 1
        if own_rows[:size].max() == NO_VARIABLE:
            continue
        condition_matrix(matrix, features[:size], 2, 1.0, swept)
        for end in range(2):
            variance = 0.0
            for i in range(size):
                for j in range(size if own_rows[i] != NO_VARIABLE else 0):
                    if own_rows[j] != NO_VARIABLE:
                        first = -swept[i, end] if i > 1 else 1.0 * (i == end)
                        second = -swept[j, end] if j > 1 else 1.0 * (j == end)
                        variance += first * second * covariances[own_rows[i], own_rows[j]]
            deviations[end, test] = math.sqrt(min(max(variance, 0.0) / max(swept[end, end], 1e-3), 1.0))
    return deviations
