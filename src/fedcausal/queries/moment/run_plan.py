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
    PANEL_WIDTH,
    RUN_LENGTH,
    SEGMENT_WIDTH,
    VARIABLE_DTYPE,
    RunProgram,
    Workspace,
)
from fedcausal.queries.sparse_codes import NO_CODE, choose_skipped_codes

Integers = NDArray[np.int64]

# With more padding in the runs of half a chunk, a whole one is faster although it exceeds the cache.
_MAX_PADDING_SHARE = 0.4
# In multiply-adds of the dense kernel: adding a feature to a run, and sorting and copying a variable's value.
_ADDITION_COST, _VALUE_COST = 2.0, 150.0


class RunPlan(NamedTuple):
    program: RunProgram
    # For the intercept and each term: its column, and the ascending index of its feature in the Gram matrix.
    columns: NDArray[np.intp]
    feature_indices: NDArray[np.intp]


def plan_runs(tables: Sequence[NDArray[np.int16]], sample: NDArray[np.uint16]) -> RunPlan | None:
    """Return None if the dense kernel is faster on records like `sample`, which has up to half a chunk.

    The kernel's codes must skip `choose_skipped_codes(sample)`.
    """
    tables, term_counts = zip(*map(_split_features, tables), strict=True)
    histograms = [np.bincount(codes) for codes in sample]
    run_counts = [-(-counts // RUN_LENGTH) for counts in histograms]
    skipped_codes = choose_skipped_codes(sample).tolist()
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
    program = _build_program(
        [tables[index] for index in order], order.tolist(), [skipped_codes[index] for index in order]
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
    repeats = np.concatenate([[1], *term_counts])
    return RunPlan(
        program, np.concatenate([[widths.sum()], *columns]), np.arange(len(repeats)).repeat(repeats)
    )


def _split_features(table: NDArray[np.int16]) -> tuple[NDArray[np.int16], Integers]:
    """Write each feature as a sum of *terms* within MAX_MAGNITUDE. Return those, and their counts."""
    values = table.astype(np.int64)
    counts = np.maximum(-(-np.abs(values).max(axis=1) // MAX_MAGNITUDE), 1)
    terms = [
        (row + index) // count for row, count in zip(values, counts, strict=True) for index in range(count)
    ]
    return np.array(terms, np.int16), counts


def _build_program(
    tables: Sequence[NDArray[np.int16]], code_rows: Sequence[int], skipped_codes: Sequence[int]
) -> RunProgram:
    """The intercept's column follows those of `tables`."""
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
        while len(difference):
            panel, lane = divmod(column, PANEL_WIDTH)
            count, shift = min(len(difference), SEGMENT_WIDTH, PANEL_WIDTH - lane), max(lane - LAST_SLOT, 0)
            lookups.append(np.zeros((code_count, SEGMENT_WIDTH), np.int16))
            lookups[-1][: table.shape[1], shift : shift + count] = difference[:count].T
            segments.append((code_row, lane - shift, panel))
            difference, column = difference[count:], column + count
    rows, panel_count = np.array(segments, np.intp), column // PANEL_WIDTH + 1
    baseline_rows = np.zeros(panel_count * PANEL_WIDTH, np.int16)
    baseline_rows[: column + 1] = np.concatenate([*baselines, [FEATURE_UNIT]])
    return RunProgram(
        variables,
        np.concatenate(differences),
        max_squares * max_squares,
        rows[:, :2].copy(),
        np.searchsorted(rows[:, 2], np.arange(panel_count + 1)),
        np.array(lookups),
        baseline_rows.reshape(panel_count, PANEL_WIDTH),
    )


def pack_totals(plan: RunPlan, workspace: Workspace) -> NDArray[np.int64]:
    """Return the packed lower triangle of the Gram matrix of the records that were added to `workspace`."""
    baselines = plan.program.baselines.ravel().astype(np.int64)
    return _pack_totals(
        plan.columns, plan.feature_indices, baselines, workspace.column_sums.ravel(), workspace.totals
    )


@compile_kernel
def _pack_totals(
    columns: NDArray[np.intp],
    feature_indices: NDArray[np.intp],
    baselines: Integers,
    column_sums: Integers,
    totals: Integers,
) -> Integers:
    triangle = np.zeros((feature_indices[-1] + 1) * (feature_indices[-1] + 2) // 2, np.int64)
    for first in range(len(columns)):
        start = feature_indices[first] * (feature_indices[first] + 1) // 2
        for second in range(first + 1):
            row, column = max(columns[first], columns[second]), min(columns[first], columns[second])
            total = totals[column // PANEL_WIDTH, row, column % PANEL_WIDTH]
            # A feature's square has the product of two of its terms twice.
            factor = 2 if first != second and feature_indices[first] == feature_indices[second] else 1
            triangle[start + feature_indices[second]] += factor * (
                total + baselines[row] * column_sums[column]
            )
    return triangle
