"""Exact per-column counts for the steward. They are not private and never leave the site."""

from dataclasses import dataclass
from functools import reduce

import numpy as np

from fedcausal.ingest.blocks import DEFAULT_THREAD_COUNT, map_blocks
from fedcausal.ingest.table import CohortTable, Column, find_missing
from fedcausal.protocol.dictionary import Dictionary, Variable


@dataclass(frozen=True)
class ColumnSummary:
    name: str
    missing_count: int
    # None for a discrete column and for one without values.
    minimum: float | None
    maximum: float | None
    # One count for each declared level.
    level_counts: tuple[int, ...]


@dataclass(frozen=True)
class TableSummary:
    row_count: int
    columns: tuple[ColumnSummary, ...]


def summarize_table(
    table: CohortTable, dictionary: Dictionary, thread_count: int = DEFAULT_THREAD_COUNT
) -> TableSummary:
    """Read every value once, which validates a source, without writing anything."""
    variables = [dictionary.get_variable(name) for name in table.variable_names]

    def summarize_block(columns: list[Column]) -> TableSummary:
        return TableSummary(len(columns[0]), tuple(map(_summarize_column, variables, columns)))

    def merge_summaries(first: TableSummary, second: TableSummary) -> TableSummary:
        columns = tuple(map(_merge_columns, first.columns, second.columns))
        return TableSummary(first.row_count + second.row_count, columns)

    empty = tuple(
        ColumnSummary(variable.name, 0, None, None, (0,) * len(variable.levels)) for variable in variables
    )
    return reduce(merge_summaries, map_blocks(summarize_block, table, thread_count), TableSummary(0, empty))


def _summarize_column(variable: Variable, column: Column) -> ColumnSummary:
    missing_count = int(np.count_nonzero(find_missing(column)))
    if variable.is_discrete:
        level_counts = np.bincount(column, minlength=len(variable.levels))[: len(variable.levels)]
        return ColumnSummary(variable.name, missing_count, None, None, tuple(level_counts.tolist()))
    if missing_count == len(column):
        return ColumnSummary(variable.name, missing_count, None, None, ())
    return ColumnSummary(variable.name, missing_count, float(np.nanmin(column)), float(np.nanmax(column)), ())


def _merge_columns(first: ColumnSummary, second: ColumnSummary) -> ColumnSummary:
    extremes = [
        value for side in (first, second) for value in (side.minimum, side.maximum) if value is not None
    ]
    return ColumnSummary(
        first.name,
        first.missing_count + second.missing_count,
        min(extremes, default=None),
        max(extremes, default=None),
        tuple(map(sum, zip(first.level_counts, second.level_counts, strict=True))),
    )
