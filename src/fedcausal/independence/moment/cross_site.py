"""The moment test of a pair and a set that no cohort holds together.

Each correlation is a random-effects mean over the cohorts that hold its two variables, as in the first stage
of a meta-analytic structural equation model (Cheung and Chan, Psychological Methods 2005). That assumes
similar slopes at all sites. If they differ, an independent pair looks dependent, but an edge vanishes only by
a cancellation. So this test can only show independence, and any other result stays untestable.

Like every moment test, it reads only the cohorts that hold two of its variables.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family import parameters
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.moments import ABSENT, Moments, SlotCounts
from fedcausal.independence.parameters import MIN_RESIDUAL_VARIANCE, NEGLIGIBLE_CORRELATION
from fedcausal.independence.records import RECORD_DTYPE, Records
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.numerics.sweep import condition_matrix
from fedcausal.protocol.tester import NO_VARIABLE, TestBatch

# A variable with more slots is in no such test.
_MAX_SLOT_COUNT = 8
# The standard deviation of a correlation of two main features that no cohort measures.
_UNOBSERVED_ERROR = 0.5


def compute_cross_site_records(
    strata: Sequence[Moments], sites: Indices, slot_counts: SlotCounts, batch: TestBatch
) -> Records:
    """A test that one stratum holds, or that shows an effect, gets the record of an untestable one.

    `sites` has the site of each stratum.
    """
    records, keys = np.zeros(len(batch), RECORD_DTYPE), np.column_stack(batch.get_columns()[:3])
    is_candidate = np.append(slot_counts.target <= _MAX_SLOT_COUNT, True)[keys].all(axis=1)
    for moments in strata:
        is_candidate &= ~np.append(moments.positions != ABSENT, True)[keys].all(axis=1)
    rows, keys = np.flatnonzero(is_candidate), keys[is_candidate]
    if not len(rows):
        return records
    counts = slot_counts.target * np.isin(np.arange(len(slot_counts.target)), keys)
    starts = np.append(0, counts.cumsum())
    matrix, variances, noise_variances = _average_correlations(strata, starts, slot_counts.primary)
    effects, errors, noise_shares, explained = _condition_pairs(
        starts, slot_counts.primary, matrix, variances, noise_variances, keys
    )
    # [stratum, test]: the records of the pair.
    record_counts = np.array([_count_records(moments, keys[:, 0], keys[:, 1]) for moments in strata])
    is_null = (errors > 0) & record_counts.any(axis=0)
    filled = np.zeros(len(rows), RECORD_DTYPE)
    filled["effect"] = filled["all_sites_effect"] = effects
    filled["z_score"] = filled["all_sites_z_score"] = effects / np.where(is_null, errors, 1)
    filled["standard_error"], filled["noise_share"] = errors, noise_shares
    filled["misfit"] = parameters.CROSS_SITE_BIAS_SHARE * explained
    filled["record_count"] = record_counts.cumsum(axis=0)[-1]
    filled["site_count"] = sum(record_counts[sites == site].any(axis=0) for site in np.unique(sites))
    records[rows[is_null]] = filled[is_null]
    return records


def _count_records(moments: Moments, x: NDArray[np.int16], y: NDArray[np.int16]) -> Floats:
    first, second = moments.positions[x], moments.positions[y]
    counts, is_held = np.zeros(len(x)), (first != ABSENT) & (second != ABSENT)
    inverse_counts = moments.inverse_counts[first[is_held], second[is_held]].astype(np.float64)
    counts[is_held] = 1 / np.where(inverse_counts > 0, inverse_counts, np.inf)
    return counts


def _average_correlations(strata: Sequence[Moments], starts: Indices, primary_counts: Indices) -> Floats:
    """Return the mean correlation of each two slots, its variance, and the part of that from the noise.

    Variable v has the slots from `starts[v]` to `starts[v + 1]`.
    """
    owners = np.repeat(np.arange(len(primary_counts)), np.diff(starts))
    sums = np.zeros((6, len(owners), len(owners)))
    for moments in strata:
        _add_stratum(moments, starts, sums)
    counts, totals, weighted, squares, squared_precisions, noises = sums
    totals, freedoms = np.where(counts > 0, totals, np.inf), np.maximum(counts - 1, 0)
    means, concentrations = weighted / totals, squared_precisions / totals**2
    # DerSimonian and Laird, with one deviation of Cochran's Q allowed for chance.
    excesses = np.maximum(squares - means * weighted - freedoms - np.sqrt(2 * freedoms), 0) * (counts > 1)
    variances = (1 + concentrations * excesses / np.maximum(1 - concentrations, 0.1)) / totals
    # A cohort drops a polynomial that has no credible correlation.
    is_main = np.arange(len(owners)) - starts[owners] < primary_counts[owners]
    priors = np.where(np.outer(is_main, is_main), _UNOBSERVED_ERROR, NEGLIGIBLE_CORRELATION) ** 2
    is_measured = counts > 0
    variances = np.where(is_measured, variances, priors * (owners[:, None] != owners))
    return np.array([means + np.eye(len(owners)), variances, noises / totals**2])


@compile_kernel
def _add_stratum(moments: Moments, starts: Indices, sums: Floats) -> None:
    """Add to the sums of 1, p, p r, p r^2, p^2 and p^2 times the noise's variance, for the precision p."""
    # For each feature of the stratum: its slot's index in `sums` or -1, and its variable's position.
    indices, positions = np.full(len(moments.slots), -1), np.zeros(len(moments.slots), np.int64)
    for variable, position in enumerate(moments.positions):
        if position != ABSENT:
            for feature in range(moments.starts[position], moments.starts[position + 1]):
                if moments.slots[feature] < starts[variable + 1] - starts[variable]:
                    indices[feature], positions[feature] = starts[variable] + moments.slots[feature], position
    features = np.flatnonzero(indices >= 0)
    for a in features:
        for b in features:
            inverse_count = np.float64(moments.inverse_counts[positions[a], positions[b]])
            value = np.float64(moments.matrix[a, b])
            if inverse_count and positions[a] != positions[b] and abs(value) < np.inf:
                gain = moments.noise_gains[a] * moments.noise_gains[b]
                noise = (moments.noise_deviation * inverse_count) ** 2 * gain
                precision, cell = 1 / (inverse_count + noise), sums[:, indices[a], indices[b]]
                cell[0] += 1
                cell[1] += precision
                cell[2] += precision * value
                cell[3] += precision * value * value
                cell[4] += precision * precision
                cell[5] += precision * precision * noise


@compile_kernel
def _condition_pairs(
    starts: Indices,
    primary_counts: Indices,
    matrix: Floats,
    variances: Floats,
    noise_variances: Floats,
    keys: NDArray[np.int16],
) -> Floats:
    """Each row of `keys` has x, y and the set. Return as rows the absolute partial correlation, its error,
    the share of its variance from the noise, and the correlation that the set explains.

    They belong to the main cell with the widest bound. The error is 0 if any cell shows an effect.
    """
    width = keys.shape[1] * _MAX_SLOT_COUNT
    figures, features, swept = np.zeros((4, len(keys))), np.empty(width, np.int64), np.empty((width, width))
    for row, key in enumerate(keys):
        size = 0
        for variable in key:
            if variable != NO_VARIABLE:
                for feature in range(starts[variable], starts[variable + 1]):
                    features[size], size = feature, size + 1
        x_count = starts[key[0] + 1] - starts[key[0]]
        end_count = x_count + starts[key[1] + 1] - starts[key[1]]
        condition_matrix(matrix, features[:size], end_count, 1.0, swept)
        largest_bound, is_null = 0.0, True
        for x in range(x_count):
            for y in range(x_count, end_count):
                is_x_main, is_y_main = x < primary_counts[key[0]], y - x_count < primary_counts[key[1]]
                if not (is_x_main or is_y_main):
                    continue
                # Each residual weighs its own end by 1, and a conditioner by its slope.
                variance, noise = (
                    variances[features[x], features[y]],
                    noise_variances[features[x], features[y]],
                )
                for i in range(end_count, size):
                    for end, weight in ((x, swept[i, y]), (y, swept[i, x])):
                        variance += weight * weight * variances[features[i], features[end]]
                        noise += weight * weight * noise_variances[features[i], features[end]]
                    for j in range(end_count, i):
                        weight = swept[i, x] * swept[j, y] + swept[j, x] * swept[i, y]
                        variance += weight * weight * variances[features[i], features[j]]
                        noise += weight * weight * noise_variances[features[i], features[j]]
                is_null &= min(swept[x, x], swept[y, y]) > MIN_RESIDUAL_VARIANCE
                is_null &= swept[x, y] ** 2 <= parameters.INDEPENDENT_Z**2 * variance
                if is_null and is_x_main and is_y_main:
                    scale = math.sqrt(swept[x, x] * swept[y, y])
                    effect, error = abs(swept[x, y]) / scale, math.sqrt(variance) / scale
                    if effect + parameters.INDEPENDENT_Z * error > largest_bound:
                        largest_bound = effect + parameters.INDEPENDENT_Z * error
                        figures[0, row], figures[1, row], figures[2, row] = effect, error, noise / variance
                        figures[3, row] = abs(matrix[features[x], features[y]] - swept[x, y]) / scale
        if not (is_null and largest_bound < parameters.MAX_UNDETECTED_EFFECT):
            figures[:, row] = 0.0
    return figures
