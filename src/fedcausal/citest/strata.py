"""The covariances of every stratum's features, packed for the test kernel."""

from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedcausal.citest.features import MISSING_MASK, NO_MASK
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.roster import Roster, RosterCohort

# A continuous or ordinal X or Y enters a test with one primary feature and up to this many secondary ones.
MAX_SECONDARY_COUNT = 2
# A count or a variance is used only if it exceeds this many standard deviations of its noise.
MIN_SIGNAL_TO_NOISE = 4.0

_MAX_USEFUL_NOISE = 0.15
_MIN_PRECISION_SHARE = 1e-3


@dataclass(frozen=True)
class Stratum:
    site_index: int
    site_name: str
    cohort: RosterCohort


class Strata(NamedTuple):
    """Features have unit variance. Each covariance is over the records that have both variables.

    The block of variables a >= b of a stratum starts at `block_offsets[a] + counts[a] * starts[b]` and
    has one row for each feature of a, where `counts` and `starts` are the stratum's rows of `layout`.
    """

    covariances: NDArray[np.float32]
    # Shape (stratum, variable).
    layout: NDArray[np.void]
    # For each feature: its slot, and the factor by which scaling it multiplied the noise's variance.
    slots: NDArray[np.uint8]
    noise_gains: NDArray[np.float32]
    # The record count of variables a >= b is at `pair_offset` of a plus `position` of b.
    pair_counts: NDArray[np.float32]
    # For each stratum.
    sites: NDArray[np.int64]
    record_counts: NDArray[np.float64]
    noise_deviations: NDArray[np.float64]
    # For each variable: how many slots are primary, and how many a test uses as X or Y.
    primary_slot_counts: NDArray[np.int64]
    target_slot_counts: NDArray[np.int64]
    is_continuous: NDArray[np.bool_]


LAYOUT_DTYPE = np.dtype(
    [
        ("block_offset", "<i8"),
        ("pair_offset", "<i8"),
        # Index into `slots` and `noise_gains`.
        ("feature_offset", "<i4"),
        # The number of the stratum's features, and of its variables, before this variable.
        ("start", "<i4"),
        ("position", "<i4"),
        # The number of features, 0 if the stratum has no usable data on the variable.
        ("count", "<i2"),
        ("mask_kind", "<i2"),
    ]
)


def select_strata(roster: Roster) -> list[Stratum]:
    """Return the cohorts whose moments can matter, judged from their record counts alone.

    A cohort is skipped if, on each of its variables, a far more precise cohort makes it negligible.
    """
    strata = [
        Stratum(index, site.name, cohort)
        for index, site in enumerate(roster.sites)
        for cohort in site.cohorts
    ]
    variances = np.array([_predict_variance(stratum.cohort) for stratum in strata])
    holds = np.zeros((len(strata), len(roster.dictionary.names)), bool)
    for row, stratum in zip(holds, strata, strict=True):
        row[[roster.dictionary.get_index(name) for name in stratum.cohort.variable_names]] = True
    precisions = holds / variances[:, None]
    site_indices = np.array([stratum.site_index for stratum in strata])
    is_useful = holds.copy()
    for site_index in np.unique(site_indices):
        rows = site_indices == site_index
        is_useful[rows] &= precisions[rows] >= _MIN_PRECISION_SHARE * precisions[rows].max(axis=0)
    is_outweighed = precisions < 0.01 * precisions.max(axis=0, initial=0.0)
    is_useful &= ~(is_outweighed & (variances[:, None] > _MAX_USEFUL_NOISE**2))
    return [stratum for stratum, row in zip(strata, is_useful, strict=True) if row.any()]


def _predict_variance(cohort: RosterCohort) -> float:
    """Return the approximate variance of a correlation in the cohort's moment answer."""
    count = max(cohort.noisy_record_count, 1)
    squared_norm_bound = 2.5 * len(cohort.variable_names) + 12
    return 1 / count + squared_norm_bound * squared_norm_bound / (
        2 * cohort.noise_plan.search_rho * count * count
    )


def build_strata(
    dictionary: Dictionary, strata: Sequence[Stratum], answers: Sequence[Arrays], pool: Executor
) -> Strata:
    """`answers` are the strata's moment answers."""
    layout = np.zeros((len(strata), len(dictionary.names)), LAYOUT_DTYPE)
    indices = [
        np.array([dictionary.get_index(n) for n in item.cohort.variable_names], int) for item in strata
    ]
    block_total = pair_total = feature_total = 0
    for row, variable_indices, answer in zip(layout, indices, answers, strict=True):
        counts, positions = answer["feature_counts"].astype(np.int64), np.arange(len(variable_indices))
        stops = np.cumsum(counts)
        row["count"][variable_indices] = counts
        row["mask_kind"][variable_indices] = answer["mask_kinds"]
        row["start"][variable_indices] = stops - counts
        row["position"][variable_indices] = positions
        row["feature_offset"][variable_indices] = feature_total + stops - counts
        row["block_offset"][variable_indices] = block_total + np.cumsum(counts * stops) - counts * stops
        row["pair_offset"][variable_indices] = pair_total + positions * (positions + 1) // 2
        block_total += int(counts @ stops)
        pair_total += len(positions) * (len(positions) + 1) // 2
        feature_total += int(counts.sum())
    primary_slot_counts, target_slot_counts = _count_slots(dictionary)
    packed = Strata(
        covariances=np.zeros(block_total, np.float32),
        layout=layout,
        slots=np.concatenate([np.empty(0, np.uint8), *(answer["slots"] for answer in answers)]),
        noise_gains=np.zeros(feature_total, np.float32),
        pair_counts=np.zeros(pair_total, np.float32),
        sites=np.array([stratum.site_index for stratum in strata], np.int64),
        record_counts=np.array([answer["gram"][0] for answer in answers], np.float64),
        noise_deviations=np.array([answer["noise_deviation"][0] for answer in answers], np.float64),
        primary_slot_counts=primary_slot_counts,
        target_slot_counts=target_slot_counts,
        is_continuous=np.array([not variable.is_discrete for variable in dictionary.variables]),
    )

    def fill_stratum(index: int) -> None:
        deviation = packed.noise_deviations[index]
        min_count = max(strata[index].cohort.noise_plan.min_record_count, MIN_SIGNAL_TO_NOISE * deviation)
        gram = np.array(answers[index]["gram"])
        _fill_stratum(
            gram,
            deviation,
            min_count,
            layout[index],
            packed.covariances,
            packed.noise_gains,
            packed.pair_counts,
        )

    list(pool.map(fill_stratum, range(len(strata))))
    return packed


def _count_slots(dictionary: Dictionary) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    primary_counts, target_counts = [], []
    for variable in dictionary.variables:
        contrast_count = len(variable.levels) - 1 if variable.is_discrete else 1 + MAX_SECONDARY_COUNT
        is_categorical = variable.type == "categorical"
        primary_counts.append(contrast_count if is_categorical else 1)
        target_counts.append(
            contrast_count if is_categorical else min(contrast_count, 1 + MAX_SECONDARY_COUNT)
        )
    return np.array(primary_counts, np.int64), np.array(target_counts, np.int64)


@njit(cache=True, nogil=True, error_model="numpy")
def _read_gram(gram: NDArray[np.float32], first: int, second: int) -> float:
    row, column = max(first, second), min(first, second)
    return np.float64(gram[row * (row + 1) // 2 + column])


@njit(cache=True, nogil=True, error_model="numpy")
def _sum_observed(gram: NDArray[np.float32], feature: int, mask_feature: int, mask_kind: int) -> float:
    """Return the sum of `feature` over the records that have the variable with the given mask."""
    total = _read_gram(gram, feature, 0)
    if mask_kind == NO_MASK:
        return total
    masked = _read_gram(gram, feature, mask_feature)
    return total - masked if mask_kind == MISSING_MASK else masked


@njit(cache=True, nogil=True, error_model="numpy")
def _fill_stratum(
    gram: NDArray[np.float32],
    deviation: float,
    min_count: float,
    layout: NDArray[np.void],
    covariances: NDArray[np.float32],
    noise_gains: NDArray[np.float32],
    pair_counts: NDArray[np.float32],
) -> None:
    """Convert one Gram matrix, and set `count` to 0 for a variable whose variance is within the noise."""
    # The index in `gram` of each variable's first feature. Its mask follows its features.
    gram_starts = np.empty(len(layout), np.int64)
    scales = np.zeros(len(layout) + int(np.sqrt(2 * len(gram))))
    means = np.empty(256)
    gram_start = 1
    for a in range(len(layout)):
        first = layout[a]
        if first.count == 0:
            continue
        gram_starts[a], mask = gram_start, gram_start + first.count
        gram_start = mask + (first.mask_kind != NO_MASK)
        observed_count = _sum_observed(gram, 0, mask, first.mask_kind)
        has_variance = False
        for i in range(first.count if observed_count >= min_count else 0):
            feature = gram_starts[a] + i
            mean = _read_gram(gram, feature, 0) / observed_count
            variance = _read_gram(gram, feature, feature) / observed_count - mean * mean
            noise = 1.43 * deviation * (1 + mean * mean) / observed_count
            has_variance |= variance > MIN_SIGNAL_TO_NOISE * noise + 1e-6 * mean * mean + 1e-12
            variance = max(variance, 2 * noise + 1e-6 * mean * mean + 1e-12)
            scales[feature] = 1 / np.sqrt(variance)
            noise_gains[first.feature_offset + i] = (1 + mean * mean) / variance
        if not has_variance:
            first.count = 0
            continue
        for b in range(a + 1):
            second = layout[b]
            if second.count == 0:
                continue
            other_mask = gram_starts[b] + second.count
            count = other_count = _sum_observed(gram, 0, other_mask, second.mask_kind)
            if first.mask_kind != NO_MASK and a != b:
                masked = _sum_observed(gram, mask, other_mask, second.mask_kind)
                count = other_count - masked if first.mask_kind == MISSING_MASK else masked
            if count < min_count:
                continue
            pair_counts[first.pair_offset + second.position] = count
            # A variable's features are 0 where it is missing, so only the other variable's mask applies.
            first_kind, second_kind = (NO_MASK, NO_MASK) if a == b else (first.mask_kind, second.mask_kind)
            for j in range(second.count):
                means[j] = _sum_observed(gram, gram_starts[b] + j, mask, first_kind) / count
            offset = first.block_offset + first.count * second.start
            for i in range(first.count):
                row = gram_starts[a] + i
                mean = _sum_observed(gram, row, other_mask, second_kind) / count
                for j in range(second.count):
                    column = gram_starts[b] + j
                    covariance = _read_gram(gram, row, column) / count - mean * means[j]
                    covariances[offset + i * second.count + j] = covariance * scales[row] * scales[column]
