"""Orders the variables for the kernel of `runs.py`, and turns its totals into the Gram matrix.

The plan affects the time of a pass and never its sums, so it may use exact data.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel
from fedcausal.queries.features import FEATURE_UNIT
from fedcausal.queries.moment.runs import (
    CHUNK_ROW_COUNT,
    LAST_SLOT,
    MAX_MAGNITUDE,
    NO_CODE,
    PANEL_WIDTH,
    RUN_LENGTH,
    SEGMENT_WIDTH,
    VARIABLE_DTYPE,
    RunProgram,
)

Integers = NDArray[np.int64]

# Skipping a rarer code saves little, and the differences from it would enlarge the sums.
_MIN_SKIPPED_SHARE = 0.2
# With more padding in the runs of half a chunk, a whole one is faster although it exceeds the cache.
_MAX_PADDING_SHARE = 0.4
# In multiply-adds of the dense kernel: adding a feature to a run, and sorting and copying a variable's value.
_ADDITION_COST, _VALUE_COST = 2.0, 150.0


class RunPlan(NamedTuple):
    program: RunProgram
    # For the intercept and each feature: its column.
    columns: NDArray[np.intp]
    # By column: the feature of the skipped code, or 0.
    baselines: NDArray[np.int64]


def plan_runs(tables: Sequence[NDArray[np.int16]], sample: NDArray[np.uint16]) -> RunPlan | None:
    """Return None if the dense kernel is faster on records like `sample`, which must not be empty.

    The kernel must omit each record that has a feature beyond MAX_MAGNITUDE.
    """
    tables = [table.clip(-MAX_MAGNITUDE, MAX_MAGNITUDE) for table in tables]
    sample = sample[:, : CHUNK_ROW_COUNT // 2]
    histograms = [np.bincount(codes) for codes in sample]
    run_counts = [-(-counts // RUN_LENGTH) for counts in histograms]
    skipped_codes = [
        int(counts.argmax()) if counts.max() > _MIN_SKIPPED_SHARE * sample.shape[1] else NO_CODE
        for counts in histograms
    ]
    widths = np.array([len(table) for table in tables])
    # A variable's cost for each column up to its own.
    costs = (RUN_LENGTH * _ADDITION_COST + widths) * [
        (counts.sum() - counts[code : code + 1].sum() + 1) / sample.shape[1]
        for counts, code in zip(run_counts, skipped_codes, strict=True)
    ]
    # This order minimizes the sum of the costs.
    order = np.argsort(widths / costs, kind="stable")
    cost = (costs[order] * (widths[order].cumsum() + PANEL_WIDTH / 2) + _VALUE_COST).sum()
    if cost > widths.sum() ** 2 / 2:
        return None
    # The intercept is a constant feature of the variable with the fewest runs, and is last. So its totals
    # are the sums of all columns.
    carrier = int(np.argmin([counts.sum() for counts in run_counts]))
    intercept = np.full((1, tables[carrier].shape[1]), FEATURE_UNIT, np.int16)
    program, baselines = _build_program(
        [*(tables[index] for index in order), intercept],
        [*order, carrier],
        [*(skipped_codes[index] for index in order), NO_CODE],
    )
    padding = sum(int(counts.sum()) * RUN_LENGTH for counts in run_counts) - sample.size
    skipped_count = sum(
        int(item[code : code + 1].sum()) for item, code in zip(histograms, skipped_codes, strict=True)
    )
    if padding > _MAX_PADDING_SHARE * (sample.size - skipped_count):
        program = program._replace(chunk_row_count=CHUNK_ROW_COUNT)
    starts = program.variables["first_column"]
    columns = [
        start + np.arange(width) for start, width in zip(starts[np.argsort(order)], widths, strict=True)
    ]
    return RunPlan(program, np.concatenate([starts[-1:], *columns]), baselines)


def _build_program(
    tables: Sequence[NDArray[np.int16]], code_rows: Sequence[int], skipped_codes: Sequence[int]
) -> tuple[RunProgram, NDArray[np.int64]]:
    code_count = max(table.shape[1] for table in tables)
    variables = np.zeros(len(tables), VARIABLE_DTYPE)
    max_squares = np.zeros((len(tables), code_count, 2), np.int64)
    baselines, differences, segments, lookups, column, offset = [], [], [], [], 0, 0
    for index, (table, code_row, code) in enumerate(zip(tables, code_rows, skipped_codes, strict=True)):
        variables[index] = code_row, table.shape[1], code, column, len(table), offset
        baselines.append(0 * table[:, 0] if code == NO_CODE else table[:, code])
        difference = table - baselines[-1][:, None]
        max_squares[index, : table.shape[1]] = np.abs([difference, table]).max(axis=1).T
        differences.append(difference.T.ravel())
        offset += table.size
        while len(table):
            panel, lane = divmod(column, PANEL_WIDTH)
            count, shift = min(len(table), SEGMENT_WIDTH, PANEL_WIDTH - lane), max(lane - LAST_SLOT, 0)
            lookups.append(np.zeros((code_count, SEGMENT_WIDTH), np.int16))
            lookups[-1][: table.shape[1], shift : shift + count] = table[:count].T
            segments.append((code_row, lane - shift, panel))
            table, column = table[count:], column + count
    rows = np.array(segments, np.intp)
    program = RunProgram(
        variables,
        np.concatenate(differences),
        max_squares * max_squares,
        rows[:, :2].copy(),
        np.searchsorted(rows[:, 2], np.arange(rows[-1, 2] + 2)),
        np.array(lookups),
    )
    return program, np.concatenate(baselines).astype(np.int64)


def pack_totals(plan: RunPlan, totals: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the packed lower triangle of the Gram matrix, from the totals of a `Workspace`."""
    return _pack_totals(plan.columns, plan.baselines, totals[:, -1].ravel() // FEATURE_UNIT, totals)


@compile_kernel
def _pack_totals(
    columns: NDArray[np.intp], baselines: Integers, column_sums: Integers, totals: Integers
) -> Integers:
    triangle = np.empty(len(columns) * (len(columns) + 1) // 2, np.int64)
    for first in range(len(columns)):
        for second in range(first + 1):
            row, column = max(columns[first], columns[second]), min(columns[first], columns[second])
            total = totals[column // PANEL_WIDTH, row, column % PANEL_WIDTH]
            triangle[first * (first + 1) // 2 + second] = total + baselines[row] * column_sums[column]
    return triangle
