"""Learns the shape of a season, or of any other effect of a variable with a flat distribution.

Polynomials cannot follow many periods. A record is in one bin of a profile, so bins do not add sensitivity.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedcausal.independence.moment.covariances import Floats
from fedcausal.numerics.eigenvectors import compute_principal_axes
from fedcausal.numerics.elementary import compute_cosine
from fedcausal.numerics.linear_algebra import compute_norm, multiply, orthonormalize_rows, solve
from fedcausal.protocol.family_queries import Spline
from fedcausal.queries.family.shapes import DAYS_PER_YEAR, list_season_features
from fedcausal.queries.profile.answer import BIN_COUNT, Profile

_MAX_SHAPE_COUNT = 3
# Over a longer range, a season has too few bins of a profile.
_MAX_RESOLVED_DAY_COUNT = 46 * DAYS_PER_YEAR
_HARMONIC_COUNT = 2
# Beside the harmonics, only these frequencies are learned. The higher ones hold aliases of the season.
_TREND_FREQUENCY_COUNT = 24
# Pure noise exceeds a singular value of its expected maximum plus this with a probability under 1e-4.
_SINGULAR_VALUE_MARGIN = 3.0
# Pure noise in 100 variables has a higher peak with a probability of about 0.002.
_MIN_PEAK_NORM = 5.6
# The noise rarely lowers a peak by more than this.
_MISSED_PEAK_Z = 2.0
# In half periods over the range. A cubic follows a slower wave.
_MIN_SINUSOID_FREQUENCY = 4


class Shapes(NamedTuple):
    """Functions of one variable, as cosine series over the range from `lower` to `upper`."""

    lower: float
    upper: float
    # Shape (function, frequency).
    coefficients: Floats

    def evaluate(self, values: Floats) -> Floats:
        positions = ((values - self.lower) / (self.upper - self.lower)).clip(0, 1)
        frequencies = np.arange(1, self.coefficients.shape[1] + 1)
        return multiply(self.coefficients, np.sqrt(2) * compute_cosine(np.outer(frequencies, positions)))

    def create_splines(self, variable_name: str) -> list[Spline]:
        knots = np.linspace(self.lower, self.upper, 4 * BIN_COUNT)
        return [
            Spline(variable_name, tuple(knots.tolist()), tuple(row))
            for row in self.evaluate(knots).round(4).tolist()
        ]


class LearnedShapes(NamedTuple):
    shapes: Shapes
    # Shape (function, variable): the correlation with each variable's first slot. `errors` is by variable.
    correlations: Floats
    errors: Floats
    # The records of the sites that released a profile of the variable.
    row_count: float
    # The last functions are annual harmonics. No profile has measured their correlations, which are set to 0.
    has_harmonics: bool = False

    @property
    def is_empty(self) -> bool:
        return not len(self.correlations)

    @property
    def undetected_effects(self) -> Floats:
        """By variable: the correlation with a sine wave below which the profiles may not show that wave."""
        return np.minimum((_MIN_PEAK_NORM + _MISSED_PEAK_Z) * self.errors, 1)

    def create_splines(self, variable_name: str) -> list[Spline]:
        harmonics = list_season_features(variable_name, _HARMONIC_COUNT) if self.has_harmonics else []
        return self.shapes.create_splines(variable_name) + harmonics


def learn_shapes(profiles: Sequence[Profile], is_date: bool = False) -> LearnedShapes | None:
    """Return the principal components of the profiles beyond a cubic, as far as they exceed the noise.

    A date with more seasons than its profiles resolve also gets the annual harmonics.
    """
    # The count gate leaves a profile without rows.
    if not (profiles := [profile for profile in profiles if profile.row_counts.any()]):
        return None
    lower, upper = np.median([profile.bin_centers[[0, -1]] for profile in profiles], axis=0).tolist()
    count = max(profile.frequency_count for profile in profiles)
    if not is_date or upper - lower <= _MAX_RESOLVED_DAY_COUNT:
        return _find_components(profiles, lower, upper, count)
    trend = _find_components(profiles, lower, upper, _TREND_FREQUENCY_COUNT)
    return trend._replace(
        correlations=np.pad(trend.correlations, ((0, 2 * _HARMONIC_COUNT), (0, 0))),
        errors=np.ones_like(trend.errors) if trend.is_empty else trend.errors,
        has_harmonics=True,
    )


def _find_components(profiles: Sequence[Profile], lower: float, upper: float, count: int) -> LearnedShapes:
    """Use the first `count` frequencies over the range from `lower` to `upper`."""
    cosines = Shapes(lower, upper, np.eye(count))
    weighted_sums, precisions = np.zeros((count, 1)), np.full(1, 1e-12)
    for profile in profiles:
        values, row_count = cosines.evaluate(profile.bin_centers), max(profile.row_counts.sum(), 1.0)
        powers = np.vander(np.linspace(-1, 1, BIN_COUNT), 4)
        weighted = powers * profile.row_counts.clip(1)[:, None]
        values -= multiply(values, weighted, solve(multiply(powers.T, weighted), powers.T))
        counts = row_count * profile.observed_shares
        weights = counts / (counts + BIN_COUNT * profile.noises**2 + 1)
        weighted_sums = weighted_sums + weights * (multiply(values, profile.sums))
        precisions = precisions + weights * counts
    z_scores = weighted_sums / np.sqrt(precisions)

    whitening = _find_residual_basis(cosines, profiles)
    z_scores = multiply(whitening, z_scores)
    coefficients = _find_principal_axes(z_scores)
    if not len(coefficients):
        coefficients = _find_sinusoid(z_scores, cosines._replace(coefficients=whitening))
    errors = 1 / np.sqrt(precisions)
    return LearnedShapes(
        cosines._replace(coefficients=multiply(coefficients, whitening)),
        multiply(coefficients, z_scores) * errors,
        errors,
        float(sum(profile.row_counts.sum() for profile in profiles)),
    )


def _find_principal_axes(z_scores: Floats) -> Floats:
    """Return as rows the combinations of basis functions that exceed the noise. `z_scores` has the axes
    (function, variable).
    """
    noise_norm = np.sqrt(len(z_scores))
    is_affected = compute_norm(z_scores, axis=0) > noise_norm + _SINGULAR_VALUE_MARGIN
    if not is_affected.any():
        return np.zeros((0, len(z_scores)))
    singular_values, vectors = compute_principal_axes(z_scores[:, is_affected].T)
    limit = noise_norm + np.sqrt(is_affected.sum() - 1) + _SINGULAR_VALUE_MARGIN
    return np.asarray(vectors[singular_values > limit][:_MAX_SHAPE_COUNT])


def _find_sinusoid(z_scores: Floats, basis: Shapes) -> Floats:
    """Like `_find_principal_axes`, for the cosine and sine at the periodogram's peak."""
    positions = (np.arange(BIN_COUNT) + 0.5) / BIN_COUNT
    values = basis.evaluate(basis.lower + (basis.upper - basis.lower) * positions)
    best_axes, best_norm = np.zeros((0, len(z_scores))), _MIN_PEAK_NORM
    for frequency in np.arange(_MIN_SINUSOID_FREQUENCY, basis.coefficients.shape[1], 0.5):
        waves = compute_cosine(frequency * positions - np.array([[0.0], [0.5]]))
        axes = orthonormalize_rows(multiply(waves, values.T))
        if (norm := float(compute_norm(multiply(axes, z_scores), axis=0).max())) > best_norm:
            best_axes, best_norm = axes, norm
    return best_axes


def _find_residual_basis(cosines: Shapes, profiles: Sequence[Profile]) -> Floats:
    """Return combinations of `cosines` that are orthonormal over the records, and orthogonal to cubics."""
    centers = np.concatenate([profile.bin_centers for profile in profiles]).clip(cosines.lower, cosines.upper)
    counts = np.concatenate([profile.row_counts for profile in profiles]).clip(0)
    roots = np.sqrt(counts / counts.sum())[:, None]
    powers = np.vander((centers - cosines.lower) / (cosines.upper - cosines.lower), 4)
    cubics = orthonormalize_rows((roots * powers).T).T
    values = roots * cosines.evaluate(centers).T
    deviations, combinations = compute_principal_axes(values - multiply(cubics, multiply(cubics.T, values)))
    # Scaling a combination up would amplify its noise, and its overlap with the cubics.
    is_kept = deviations > 0.8
    return combinations[is_kept] / deviations[is_kept, None]
