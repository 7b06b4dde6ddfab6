"""Finds records that are copies of each other, whatever their identifiers say.

Distinct patients often have equal records. But where chance makes two records equal, it makes many more
equal in only half of the variables. So a copy is evident if no other record shares either half with it.
With independent halves, the expected number of such pairs is below 1 at any row count
(journal/repeated-patients.md).
"""

import hashlib
from collections.abc import Collection, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.blocks import map_packed_blocks, sample_rows
from fedcausal.ingest.errors import DataError
from fedcausal.ingest.packed import PackedBlock, read_transformed_block, wrap_columns
from fedcausal.ingest.table import CohortTable, Column, find_missing
from fedcausal.ingest.validation.record_hashes import build_hash_index, count_occurrences, hash_columns

# Fewer evident copies than this count and this share of the records can be chance.
_MIN_COPY_COUNT = 20
_MIN_COPY_SHARE = 0.001
# Beside dates: copies for each record that another matches in all dates and times, and half of the rest.
_MIN_COPIES_PER_PARTIAL_MATCH = 2
# Beside dates: records agree by chance in the other variables if a larger share has those values.
_MAX_UNTIED_VALUE_SHARE = 0.01
_MIN_DISTINCT_RECORD_COUNT = 20
_MIN_PATIENT_COUNT = 10
_MIN_CONSTANT_VARIABLE_COUNT = 4

# Of shape (hash count, row count). The first hash is of the whole record.
_Hashes = NDArray[np.uint64]
_Counts = NDArray[np.int64]
# The indices of the other hashes. Only records with tied columns have more than `_HALVES`.
_HALVES = [1, 2]
# One of these halves has all tied columns.
_GROUPED_HALVES = [3, 4]
# Each has the tied columns, and half of the others.
_EXTENDED_HALVES = [5, 6]
_UNTIED_COLUMNS = 7


class _DistinctTimesTable:
    """Outcomes share a censoring time, which must count in only one half. So a repeat is missing."""

    def __init__(self, source: CohortTable, time_names: Sequence[str]) -> None:
        self.variable_names, self.row_count, self.block_count = (
            source.variable_names,
            source.row_count,
            source.block_count,
        )
        self._source, self._time_names = source, time_names

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        columns = dict(zip(variable_names, self._source.read_block(block_index, variable_names), strict=True))
        times = self._source.read_block(block_index, self._time_names)
        for index, name in enumerate(self._time_names):
            is_repeat = np.any([times[index] == earlier for earlier in times[:index]], axis=0)
            columns[name] = np.where(is_repeat, np.float32(np.nan), times[index])
        return [columns[name] for name in variable_names]

    def read_packed_block(self, block_index: int, variable_names: Sequence[str]) -> PackedBlock:
        return read_transformed_block(self, self._source, self._time_names, block_index, variable_names)


def check_repeated_records(
    table: CohortTable,
    earlier_tables: Sequence[CohortTable] = (),
    time_names: Collection[str] = (),
    date_names: Collection[str] = (),
) -> None:
    """Raise DataError if records of `table` evidently repeat each other or those of `earlier_tables`."""
    names = sorted(
        set(table.variable_names).intersection(*(other.variable_names for other in earlier_tables))
    )
    if len(names) < 2 or not table.row_count:
        return
    if len(shared_times := [name for name in names if name in time_names]) > 1:
        table, *earlier_tables = (
            _DistinctTimesTable(item, shared_times) for item in (table, *earlier_tables)
        )
    columns = sample_rows(table, names)
    indices = _select_independent_columns(columns)
    if len(indices) < 2:
        return
    names = [names[index] for index in indices]
    # A date nearly determines a later one, and the follow-up time until a cut-off date.
    tied_names = {*date_names, *time_names} if set(date_names).intersection(names) else set()
    tied_indices = [index for index, name in enumerate(names) if name in tied_names]
    if len(tied_indices) == len(names):
        return
    probes = _hash_records(wrap_columns([columns[index] for index in indices]), tied_indices)
    own_counts = _count_matches(probes, [table], names, tied_indices)
    counts = own_counts + _count_matches(probes, earlier_tables, names, tied_indices)
    is_isolated = counts == counts[0]
    min_count = max(_MIN_COPY_COUNT, _MIN_COPY_SHARE * counts.shape[1])
    # Each has a mask of the probes whose copies count, and the least evident number of copies.
    criteria = [(is_isolated[_HALVES].all(axis=0), min_count)]
    if tied_indices:
        # The half without dates can be too coarse to isolate a record. Separated dates give chance copies,
        # but then at least as many records that agree in the dates and in only one half of the rest.
        partial_match_count = np.count_nonzero((counts[0] == 1) & (counts[_EXTENDED_HALVES].sum(axis=0) == 3))
        record_count = sum(item.row_count for item in (table, *earlier_tables))
        is_rare = counts[_UNTIED_COLUMNS] <= _MAX_UNTIED_VALUE_SHARE * record_count
        criteria = [
            (is_isolated[_GROUPED_HALVES].all(axis=0), min_count),
            (
                is_isolated[_HALVES + _EXTENDED_HALVES].all(axis=0) & is_rare,
                max(min_count, _MIN_COPIES_PER_PARTIAL_MATCH * partial_match_count),
            ),
        ]

    def estimate_copy_count(copy_weights: NDArray) -> int:
        evident_counts = (count for mask, limit in criteria if (count := copy_weights[mask].sum()) >= limit)
        return round(max(evident_counts, default=0) * table.row_count / len(copy_weights))

    if copy_count := estimate_copy_count(counts[0] > own_counts[0]):
        raise DataError(
            f"about {copy_count:,} of the cohort's {table.row_count:,} records equal one of the snapshot "
            "in every variable, too many for chance; export only new patients, or take a new snapshot"
        )
    if copy_count := estimate_copy_count(1 - 1 / own_counts[0]):
        raise DataError(
            f"about {copy_count:,} of the export's {table.row_count:,} records repeat another record in "
            "every variable, too many for chance; export one row for each patient"
        )


def check_patient_count(table: CohortTable) -> None:
    """Raise DataError if most variables are constant within fewer than 10 large groups of records.

    The groups are the values of a continuous variable. Variables derived from it are constant too, so
    unless all are constant, a second continuous one with another order must be. Attributes of a few
    districts can meet this rule, so it is only for exports without identifiers.
    """
    if len(table.variable_names) < _MIN_CONSTANT_VARIABLE_COUNT or not table.row_count:
        return
    columns = sample_rows(table, table.variable_names)
    value_counts = [len(np.unique(column)) for column in columns]
    varying_count = sum(count > 1 for count in value_counts)
    coarse_columns = [
        column for column, count in zip(columns, value_counts, strict=True) if 1 < count < _MIN_PATIENT_COUNT
    ]
    for key in (column for column in coarse_columns if column.dtype != np.uint8):
        _, first_rows, groups, sizes = np.unique(key, True, True, True)
        if sizes.min() < _MIN_COPY_COUNT:
            continue
        reference_rows = first_rows[groups]
        constants = [
            column
            for column in coarse_columns
            if np.array_equal(column, column[reference_rows], equal_nan=True)
        ]
        if len(constants) < _MIN_CONSTANT_VARIABLE_COUNT or 2 * len(constants) <= varying_count:
            continue
        orders = {_hash_order(column[first_rows]) for column in constants if column.dtype != np.uint8}
        if len(orders) > 1 or len(constants) == varying_count:
            raise DataError(
                f"the export's {table.row_count:,} records seem to belong to {len(sizes)} patients: "
                f"{len(constants)} variables are constant within {len(sizes)} groups of records; export one "
                "row for each patient, or declare patient_id in the mapping file if they are distinct"
            )


def _select_independent_columns(columns: list[Column]) -> list[int]:
    """Leave out a column that has the order of an earlier one, or its reverse, as birth year has that of age.

    With such a pair, the halves are not independent. In a few distinct records, orders agree by chance.
    """
    if len(np.unique(_hash_halves(wrap_columns(columns))[0])) < _MIN_DISTINCT_RECORD_COUNT:
        return list(range(len(columns)))
    indices: dict[bytes, int] = {}
    for index, column in enumerate(columns):
        indices.setdefault(_hash_order(column), index)
    return list(indices.values())


def _hash_order(column: Column) -> bytes:
    """Return a digest that is equal for columns with the same or the reverse order."""
    if column.dtype == np.uint8:
        ranks = (np.cumsum(np.bincount(column) > 0, dtype=np.int32) - 1).take(column)
    else:
        ranks = np.unique(column, return_inverse=True)[1].astype(np.int32)
    # A missing value is last in both orders.
    is_missing = find_missing(column)
    reverse_ranks = np.where(is_missing, ranks, ranks.max() - np.int32(is_missing.any()) - ranks)
    return min(hashlib.sha256(part.tobytes()).digest() for part in (ranks, reverse_ranks))


def _hash_halves(block: PackedBlock, excluded_indices: Sequence[int] = ()) -> _Hashes:
    # Both halves get the same number of continuous variables, which tell patients apart best.
    ordered = np.argsort(-block.layouts["is_discrete"], kind="stable").tolist()
    ordered = [index for index in ordered if index not in excluded_indices]
    first, second = (hash_columns(block, ordered[half::2], half) for half in range(2))
    return np.stack([first + second, first, second])


def _hash_records(block: PackedBlock, tied_indices: Sequence[int]) -> _Hashes:
    """The columns at `tied_indices` depend on each other."""
    if not tied_indices:
        return _hash_halves(block)
    untied, *halves = _hash_halves(block, tied_indices)
    tied = hash_columns(block, list(tied_indices), 2)
    # The tied columns count as the next continuous variable.
    tied_half = (len(block.layouts) - len(tied_indices)) % 2
    extended = [half + tied for half in halves]
    return np.stack([*_hash_halves(block), extended[tied_half], halves[1 - tied_half], *extended, untied])


def _count_matches(
    probes: _Hashes, tables: Sequence[CohortTable], names: Sequence[str], tied_indices: Sequence[int]
) -> _Counts:
    """Return, for each hash in `probes`, the number of records in `tables` that have it."""
    keys, inverses = zip(*(np.unique(hashes, return_inverse=True) for hashes in probes), strict=True)

    indices = list(map(build_hash_index, keys))

    def count_block(block: PackedBlock) -> list[NDArray[np.int32]]:
        return list(map(count_occurrences, indices, _hash_records(block, tied_indices)))

    totals = [np.zeros(len(key), np.int64) for key in keys]
    for table in tables:
        for block_counts in map_packed_blocks(count_block, table, names):
            for total, counts in zip(totals, block_counts, strict=True):
                total += counts
    return np.stack([total[inverse] for total, inverse in zip(totals, inverses, strict=True)])
