"""One site's profile as a weighted linear regression on functions of its owner.

If a variable has the mean m(t) along the owner, the profile's sums are the lowest frequencies of counts * m,
plus sampling error and privacy noise. Each bin is divided by the deviation of those errors.
"""

from collections.abc import Iterable, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np

from fedcausal.independence.moment.covariances import Floats
from fedcausal.numerics.linear_algebra import multiply, orthonormalize_rows, solve
from fedcausal.protocol.family_queries import Spline
from fedcausal.queries.family.features import evaluate_spline
from fedcausal.queries.profile.answer import BIN_COUNT, COSINE_UNIT, Profile, get_cosine_basis

# A frequency of the record counts under this z-score counts as 0. Noisy regressors would attenuate the fit.
_MIN_COUNT_Z = 3.0
# A spline's mean over a bin is taken at this many points.
_POINTS_PER_BIN = 8
# Every family has a cubic in each of its continuous conditioners.
_POWER_COUNT = 4


class WeightedProfile(NamedTuple):
    bin_centers: Floats
    row_counts: Floats
    frequency_count: int
    # By bin: the deviation of the error on a complete variable's sum.
    deviations: Floats
    # Shape (bin, variable), with errors of variance 1. Its expectation is `gains` times the design of m.
    values: Floats
    # By variable: about 1 if it is complete, and 0 if the site lacks it.
    gains: Floats
    # The orthonormal designs of the functions that have been fitted. `values` is their residual.
    fitted: Floats

    @property
    def information(self) -> float:
        """The number of records without privacy noise that would give the same precision."""
        return float(np.square(self.row_counts / self.deviations).sum())

    @property
    def degrees_of_freedom(self) -> int:
        return max(self.frequency_count - int(self.fitted.any(axis=1).sum()), 1)

    @property
    def bounds(self) -> tuple[float, float]:
        first, last = self.bin_centers[[0, -1]].tolist()
        margin = (last - first) / (BIN_COUNT - 1) / 2
        return first - margin, last + margin

    def build_design(self, means: Floats) -> Floats:
        """Return the regressors of `means` [function, bin], less their fit by the earlier functions."""
        design = multiply(means * self.row_counts, _get_filter(self.frequency_count)) / self.deviations
        return np.asarray(design - multiply(design, self.fitted.T, self.fitted))

    def average_splines(self, splines: Sequence[Spline]) -> Floats:
        """Return [spline, bin]."""
        (lower, upper), count = self.bounds, _POINTS_PER_BIN * BIN_COUNT
        points = lower + (upper - lower) * ((np.arange(count) + 0.5) / count)
        values = [evaluate_spline(item, points % item.period if item.period else points) for item in splines]
        return np.reshape(values, (len(splines), BIN_COUNT, _POINTS_PER_BIN)).mean(axis=2)

    def fit_functions(self, means: Floats) -> "WeightedProfile":
        """Return the residual after `means` [function, bin], for which the site has its own slopes."""
        design = multiply(means * self.row_counts, _get_filter(self.frequency_count)) / self.deviations
        fitted = orthonormalize_rows(np.vstack([self.fitted, design]))
        added = fitted[len(self.fitted) :]
        return self._replace(
            values=self.values - multiply(added.T, multiply(added, self.values)), fitted=fitted
        )

    def fit_splines(self, splines: Sequence[Spline]) -> "WeightedProfile":
        return self.fit_functions(self.average_splines(splines)) if splines else self


def weigh_profiles(profiles: Iterable[Profile]) -> list[WeightedProfile]:
    """Return the residuals after a cubic. A profile that the count gate leaves without rows is omitted."""
    powers = np.vander(np.linspace(-1, 1, BIN_COUNT), _POWER_COUNT, increasing=True).T
    return [_weigh_profile(item).fit_functions(powers) for item in profiles if item.row_counts.sum() > 1]


def fit_shared_slopes(
    profiles: Sequence[WeightedProfile], splines: Sequence[Spline]
) -> list[WeightedProfile]:
    """Return the residuals after `splines`, on which each variable has the same slopes at all sites."""
    if not splines:
        return list(profiles)
    designs = [item.build_design(item.average_splines(splines)) for item in profiles]
    # The ridge has the weight of one record.
    grams, sums = np.eye(len(splines)), 0.0
    for profile, design in zip(profiles, designs, strict=True):
        grams = grams + profile.gains[:, None, None] ** 2 * multiply(design, design.T)
        sums = sums + (multiply(design, profile.values) * profile.gains).T[:, :, None]
    slopes = solve(grams, sums)[:, :, 0].T
    return [
        item._replace(values=item.values - multiply(design.T, slopes) * item.gains)
        for item, design in zip(profiles, designs, strict=True)
    ]


def _weigh_profile(profile: Profile) -> WeightedProfile:
    basis, noise = get_cosine_basis(profile.frequency_count) / COSINE_UNIT, float(np.median(profile.noises))
    coefficients = multiply(basis, profile.row_counts)
    coefficients[1:] *= np.abs(coefficients[1:]) > _MIN_COUNT_Z * noise
    counts = multiply(coefficients, basis).clip(0)
    variances, shares = counts + noise**2 + 1, profile.observed_shares
    # By variable: the error variance of its sums, relative to `variances`.
    ratios = shares * np.mean(counts / variances) + (profile.noises**2 + 1) * np.mean(1 / variances)
    scales, deviations = (shares > 0) / np.sqrt(ratios), np.sqrt(variances)
    return WeightedProfile(
        profile.bin_centers,
        counts,
        profile.frequency_count,
        deviations,
        profile.sums * scales / deviations[:, None],
        shares * scales,
        np.zeros((0, BIN_COUNT)),
    )


@cache
def _get_filter(frequency_count: int) -> Floats:
    """Return the projection on the frequencies that a site releases."""
    basis = get_cosine_basis(frequency_count) / COSINE_UNIT
    return np.asarray(multiply(basis.T, basis))
