"""Computes a cohort's profiles: for each owner and bin, the noisy sum of every variable's first feature.

Sensitivity. A record has one integer vector f of features, and `_sum_bins` scales it, by its own values
alone and rounding toward 0, so that its squared norm with the count's `FEATURE_UNIT` is at most
`squared_bound`. It is added to one bin of each owner that the record has, with the count in place of the
owner's own feature. So the sums change by at most sqrt(owner_count * squared_bound). The owners, their bins,
the features and the bound are functions of the released marginals. The cosine coefficients are computed from
the noisy sums.

Floor. Let J be the largest jump of a feature between levels, together with its copies, and at least the
count's 1. The contrast for an owner's value and a level moves a record to another value, which may be in any
bin. That changes two sums by J with opposite signs. Owners that are copies, as an age and a date of birth
are, repeat that change. The count unit is the largest norm of the released frequencies of all those changes.
The contrast for a level alone spreads J over each owner's bins, which has a norm under J unless a bin has
over 1 / MAX_OWNER_COUNT of the records.

Gate. A coefficient covers the records that have the owner and the variable, and `apply_group_gate` tests
them.
"""

import math
from collections.abc import Collection, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import MISSING_CODE, Column
from fedcausal.numerics.compilation import borrow_arrays, compile_kernel
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.encoder import BlockEncoder
from fedcausal.queries.features import FEATURE_UNIT, FeatureMap
from fedcausal.queries.group_gate import apply_group_gate
from fedcausal.queries.marginal.answer import LOWER_INDEX, UPPER_INDEX, Marginal
from fedcausal.queries.moment.copies import bound_copy_count, count_copies
from fedcausal.queries.moment.pair_counts import count_pairs
from fedcausal.queries.passes import sum_over_blocks
from fedcausal.queries.profile.answer import (
    BIN_COUNT,
    COSINE_UNIT,
    FREQUENCY_COUNTS,
    MAX_OWNER_COUNT,
    Floats,
    get_cosine_basis,
)
from fedcausal.queries.sparse_codes import NO_CODE, SparseCodes, SparseReader, sum_squared_norms
from fedcausal.queries.summed_features import SummedFeatures

Integers = NDArray[np.int64]

_GATE_RHO_SHARE = 0.08
# Beyond this range, a season and the frequencies for its phase exceed the first of `FREQUENCY_COUNTS`.
_MAX_SHORT_DAY_COUNT = 29 * 365
_SUM_RHO_SHARE = 1 - _GATE_RHO_SHARE
# The central 98% of a uniform distribution are 1.44 times as wide as the central 68%; of a normal one, 2.34.
_MAX_WIDTH_RATIO = 1.7
# The bound on a record's squared norm is this multiple of its expected value, plus the offset.
_NORM_FACTOR, _NORM_OFFSET = 1.5, 10.0
# The features of this many records are transposed at a time, in the CPU's cache.
_TILE_ROW_COUNT = 128


def compute_profile_answer(
    features: SummedFeatures,
    date_names: Collection[str],
    moment_answer: Arrays,
    mechanism: Mechanism,
    thread_count: int,
) -> Arrays:
    marginals, variable_count = features.marginals, len(features.marginals)
    owners = _choose_owners(marginals, features.maps, date_names)
    ranges = np.array([_choose_range(marginals[owner]) for owner in owners]).reshape(-1, 2)
    is_date = np.array([marginals[owner].variable.name in date_names for owner in owners], np.bool_)
    basis = get_cosine_basis(FREQUENCY_COUNTS[bool((np.diff(ranges[is_date]) > _MAX_SHORT_DAY_COUNT).any())])
    coefficients = np.zeros((len(owners), len(basis), variable_count), np.int64)
    observed_shares, units = (
        np.zeros((len(owners), variable_count)),
        np.full(variable_count, 1.0 * FEATURE_UNIT),
    )
    deviation = 0.0
    if owners:
        # A categorical variable's first slot is the indicator of its first level, which may be suppressed.
        used = [index for index, item in enumerate(features.maps) if len(item.slots) and not item.slots[0]]
        maps, own_columns = [features.maps[index] for index in used], np.searchsorted(used, owners)
        shares = np.array([_get_observed_share(marginals[index]) for index in used])
        names = [item.name for item in features.variables]
        copy_counts = count_copies(names, moment_answer, set(names))
        counts = np.array([copy_counts.get(features.variables[index].name, 1) for index in used])
        observed_counts = [marginals[owner].observed_count for owner in owners]
        bin_change = _bound_bin_change(basis, bound_copy_count(moment_answer, owners, observed_counts))
        scales, jump, squared_bound = _choose_scales(maps, shares, counts, len(owners), bin_change, mechanism)
        exact_sums, pair_counts = _sum_bins(
            features, used, scales, own_columns, ranges, squared_bound, thread_count
        )
        noisy_sums, deviation = mechanism.add_noise(
            "sums",
            exact_sums,
            l2_sensitivity=math.sqrt(len(owners) * squared_bound) * (1 + 1e-9),
            rho_share=_SUM_RHO_SHARE,
            count_unit=jump * bin_change,
        )
        is_released = apply_group_gate("pair", pair_counts.ravel(), mechanism, _GATE_RHO_SHARE)
        is_released = is_released.reshape(pair_counts.shape)
        coefficients[:, :, used] = basis @ noisy_sums // COSINE_UNIT * is_released[:, None]
        observed_shares[:, used] = shares * is_released
        observed_shares[range(len(owners)), owners] = 0
        units[used] *= scales * [item.deviation for item in maps]
    return {
        "owners": np.array(owners, np.int64),
        "ranges": ranges,
        "coefficients": coefficients.astype(np.float32),
        "observed_shares": observed_shares,
        "units": units,
        "noise_deviation": np.array([deviation]),
    }


def _choose_owners(
    marginals: Sequence[Marginal], maps: Sequence[FeatureMap], date_names: Collection[str]
) -> list[int]:
    """Return the dates, and then the variables whose released quantiles are most nearly uniform."""
    ranks = {}
    for index, (marginal, feature_map) in enumerate(zip(marginals, maps, strict=True)):
        if feature_map.grid and not feature_map.count_unit:
            quantiles, is_date = marginal.quantiles, marginal.variable.name in date_names
            width, central_width = (
                quantiles[-2] - quantiles[1],
                quantiles[UPPER_INDEX] - quantiles[LOWER_INDEX],
            )
            if min(width, central_width) > 0 and (is_date or width < _MAX_WIDTH_RATIO * central_width):
                ranks[index] = (not is_date, width / central_width)
    return sorted(sorted(ranks, key=ranks.__getitem__)[:MAX_OWNER_COUNT])


def _choose_range(marginal: Marginal) -> tuple[float, float]:
    """Extend the central 98% to the ends of a uniform distribution. The outer bins hold what lies beyond."""
    lower, upper = marginal.quantiles[[1, -2]]
    return 1.01 * lower - 0.01 * upper, 1.01 * upper - 0.01 * lower


def _get_observed_share(marginal: Marginal) -> float:
    return marginal.observed_count / (marginal.observed_count + marginal.missing_count)


def _bound_bin_change(basis: Integers, owner_count: int) -> float:
    """Return the most that the coefficients change if `owner_count` owners move 1 between any two bins."""
    products = basis.T @ basis
    squared_distances = products.diagonal()[:, None] + products.diagonal() - 2 * products
    return math.sqrt(owner_count * int(squared_distances.max())) / COSINE_UNIT


def _choose_scales(
    maps: Sequence[FeatureMap],
    shares: Floats,
    copy_counts: Integers,
    owner_count: int,
    bin_change: float,
    mechanism: Mechanism,
) -> tuple[Floats, float, int]:
    """Return the factor on each feature, the largest jump, and the bound on a record's squared norm.

    Jumps are scaled down to the size at which the floor needs no more noise than rho does.
    """
    deviations = np.array([item.deviation for item in maps])
    jumps = np.array([min(math.sqrt(item.count_unit), float(np.ptp(item.table[0]))) for item in maps])
    jumps *= np.sqrt(copy_counts)

    def compute_bound(scales: Floats) -> int:
        mean = math.fsum(shares * np.square(scales * deviations))
        return math.ceil(FEATURE_UNIT**2 * (_NORM_FACTOR * mean + _NORM_OFFSET))

    noise = math.sqrt(owner_count * compute_bound(np.ones(len(maps))) / (2 * _SUM_RHO_SHARE * mechanism.rho))
    max_jump = max(
        noise * math.sqrt(mechanism.floor_share) / mechanism.min_record_count / bin_change, FEATURE_UNIT
    )
    scales = max_jump / np.maximum(jumps, max_jump)
    # Rounding the scaled features adds at most 1 to the jump of each copy.
    return (
        scales,
        max(float((scales * jumps + np.sqrt(copy_counts)).max()), FEATURE_UNIT),
        compute_bound(scales),
    )


def _sum_bins(
    features: SummedFeatures,
    used: Sequence[int],
    scales: Floats,
    own_columns: NDArray[np.intp],
    ranges: Floats,
    squared_bound: int,
    thread_count: int,
) -> tuple[Integers, Integers]:
    """Return the sums by (owner, bin, variable of `used`), and the record counts by (owner, variable)."""
    table, maps = features.table, [features.maps[index] for index in used]
    variables = [features.variables[index] for index in used]
    encoder = BlockEncoder(table, variables, [item.grid for item in maps])
    missing_codes = np.array(
        [item.grid.cell_count if item.grid else MISSING_CODE for item in maps], np.uint16
    )
    lookups = np.zeros((len(maps), max(item.table.shape[1] for item in maps)), np.int16)
    for lookup, item, scale in zip(lookups, maps, scales, strict=True):
        lookup[: item.table.shape[1]] = np.rint(item.table[0] * scale)
    reader, squared_norms = SparseReader(encoder, table.block_count), np.square(lookups.astype(np.int64))
    # The row after an owner's bins takes the records that lack it.
    shape, pair_count = (len(own_columns), BIN_COUNT + 1, len(maps)), math.comb(len(maps) + 1, 2)

    def sum_blocks(block_indices: Iterator[int]) -> Integers:
        sums, pair_counts = np.zeros(shape, np.int64), np.zeros(pair_count, np.int64)
        for block, sparse in reader.iterate_blocks(block_indices):
            count_pairs(sparse, block.row_count, missing_codes, pair_counts)
            bins = np.array(list(map(_find_bins, map(block.unpack_column, own_columns), ranges)))
            norms = sum_squared_norms(sparse, block.row_count, squared_norms)
            rows = np.flatnonzero(norms > squared_bound).astype(np.uint16)
            codes, factors = (
                encoder.encode_values(block.select_rows(rows)),
                np.sqrt(squared_bound / norms[rows]),
            )
            _add_scaled_records(codes, lookups, bins.take(rows, axis=1), own_columns, factors, sums)
            bins[:, rows] = BIN_COUNT
            _add_records(sparse, lookups, bins, own_columns, sums)
        return np.append(sums, pair_counts)

    totals = sum_over_blocks(table, sum_blocks, thread_count, reader.working_bytes)
    first, second = (choose.outer(own_columns, np.arange(len(maps))) for choose in (np.maximum, np.minimum))
    sums, pair_counts = totals[:-pair_count].reshape(shape), totals[-pair_count:]
    return np.ascontiguousarray(sums[:, :BIN_COUNT]), pair_counts[first * (first + 1) // 2 + second]


def _find_bins(values: Column, edges: Floats) -> NDArray[np.uint8]:
    """Return BIN_COUNT for a missing value."""
    positions = (values.astype(np.float64) - edges[0]) * (BIN_COUNT / (edges[1] - edges[0]))
    return np.fmin(positions.clip(0, BIN_COUNT - 1), BIN_COUNT).astype(np.uint8)


@compile_kernel
def _add_records(
    sparse: SparseCodes,
    lookups: NDArray[np.int16],
    bins: NDArray[np.uint8],
    own_columns: NDArray[np.intp],
    sums: Integers,
) -> None:
    """Add the features of each skipped code for all records, and each entry's difference from them."""
    sparse, lookups, bins = borrow_arrays((sparse, lookups, bins))
    for owner in range(len(bins)):
        own_bins, counts = bins[owner], np.zeros(BIN_COUNT + 1, np.int64)
        differences = np.zeros(BIN_COUNT + 1, np.int64)
        for row in range(len(own_bins)):
            counts[own_bins[row]] += 1
        for variable in range(len(lookups)):
            lookup, skipped_code = lookups[variable], sparse.skipped_codes[variable]
            baseline = FEATURE_UNIT
            if variable != own_columns[owner]:
                baseline = 0 if skipped_code == NO_CODE else lookup[skipped_code]
                for entry in range(sparse.starts[variable, 0], sparse.starts[variable, -1]):
                    differences[own_bins[sparse.rows[entry]]] += lookup[sparse.codes[entry]] - baseline
            for index in range(BIN_COUNT + 1):
                sums[owner, index, variable] += counts[index] * baseline + differences[index]
                differences[index] = 0


@compile_kernel
def _add_scaled_records(
    codes: NDArray[np.uint16],
    lookups: NDArray[np.int16],
    bins: NDArray[np.uint8],
    own_columns: NDArray[np.intp],
    factors: Floats,
    sums: Integers,
) -> None:
    variable_count = len(codes)
    tile = np.zeros((_TILE_ROW_COUNT, variable_count), np.int16)
    for start in range(0, codes.shape[1], _TILE_ROW_COUNT):
        row_count = min(_TILE_ROW_COUNT, codes.shape[1] - start)
        for variable in range(variable_count):
            own_codes, lookup = codes[variable, start : start + row_count], lookups[variable]
            for row in range(row_count):
                tile[row, variable] = lookup[own_codes[row]]
        for row in range(row_count):
            values, factor = tile[row], factors[start + row]
            for variable in range(variable_count):
                values[variable] = np.int16(values[variable] * factor)
            for owner in range(len(bins)):
                target = sums[owner, bins[owner, start + row]]
                for variable in range(variable_count):
                    target[variable] += values[variable]
                target[own_columns[owner]] += int(FEATURE_UNIT * factor) - values[own_columns[owner]]
