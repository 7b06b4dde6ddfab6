"""The exact Gram matrix from sums of the records that share a code. See journal/site-passes.md.

A variable's features are a lookup `table[:, code]`, so its rows of the matrix are the sum over codes of
`table[:, code]` times the sum of the feature vectors with that code. One int16 addition then replaces a
multiply-add for each feature, and the records with the variable's most frequent code are skipped.

A chunk's records are sorted by each variable's code into *runs* of RUN_LENGTH. A *panel* holds PANEL_WIDTH
features of the chunk, record by record.
"""

from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.numerics.compilation import borrow_arrays, compile_kernel, compile_shared_subroutine
from fedcausal.numerics.simd import (
    REGISTER_LANE_COUNT,
    add_paired_products,
    allocate_aligned,
    broadcast_value,
    shuffle_lanes,
)
from fedcausal.numerics.tiles import Selection, allocate_selection, find_other_codes, select_rows

PANEL_WIDTH = 32
RUN_LENGTH = 16
# The largest feature whose sum over a run fits int16.
MAX_MAGNITUDE = (2**15 - 1) // RUN_LENGTH
# The panel of a chunk of half this size fits the second-level cache. A whole one has fuller runs.
CHUNK_ROW_COUNT = 16384
# The features that one lookup copies. The segments in a panel's last columns share one slot.
SEGMENT_WIDTH = 8
LAST_SLOT = PANEL_WIDTH - SEGMENT_WIDTH
NO_CODE = 2**16 - 1
# These rows of a panel stay in the first-level cache while they are filled.
_FILL_ROW_COUNT = 128

_INT16, _INT32, _INT64 = map(ir.IntType, (16, 32, 64))
_WORDS = ir.VectorType(_INT16, REGISTER_LANE_COUNT)
_SUMS = ir.VectorType(_INT32, REGISTER_LANE_COUNT // 2)
_REGISTER_SIZE = 2 * REGISTER_LANE_COUNT

VARIABLE_DTYPE = np.dtype(
    [(name, "i8") for name in ("code_row", "code_count", "skipped_code", "first_column", "width", "offset")]
)


class RunProgram(NamedTuple):
    # In the order of their columns.
    variables: NDArray[np.void]
    # From a variable's `offset`: its features minus those of its skipped code, by (code, feature).
    differences: NDArray[np.int16]
    # By (variable, code): the largest square among those differences, and among the features.
    max_squares: NDArray[np.int64]
    # For each segment: its row of the codes, and its first column in its panel.
    segments: NDArray[np.intp]
    # For each panel its first segment, and then the number of segments.
    segment_starts: NDArray[np.intp]
    # By (segment, code, feature).
    lookups: NDArray[np.int16]
    chunk_row_count: int = CHUNK_ROW_COUNT // 2


class Workspace(NamedTuple):
    # For each variable: the rows of its runs, padded with the index of a row of zeros.
    run_rows: NDArray[np.uint16]
    # From the row of a variable's first column: its runs' differences, by (run pair, feature, 2).
    coefficients: NDArray[np.int16]
    run_pair_counts: NDArray[np.int64]
    # The records of a chunk that do not have a variable's skipped code.
    bitmap: NDArray[np.uint64]
    selection: Selection
    # The number of records with each code, and each code's next index in `run_rows`.
    counters: NDArray[np.uint32]
    panel: NDArray[np.int16]
    run_sums: NDArray[np.int16]
    # By (panel, column, column of the panel): the sums of a difference times a feature.
    totals: NDArray[np.int64]


def allocate_workspace(program: RunProgram) -> Workspace:
    variable_count, code_count = program.max_squares.shape[:2]
    column_count = int(program.variables["width"].sum())
    run_count = CHUNK_ROW_COUNT // RUN_LENGTH + code_count + 2
    return Workspace(
        np.zeros((variable_count, run_count * RUN_LENGTH), np.uint16),
        np.zeros((column_count, run_count), np.int16),
        np.zeros(variable_count, np.int64),
        np.zeros(CHUNK_ROW_COUNT // 64, np.uint64),
        allocate_selection(CHUNK_ROW_COUNT),
        np.zeros((2, code_count), np.uint32),
        allocate_aligned((CHUNK_ROW_COUNT + 1, PANEL_WIDTH), np.int16),
        allocate_aligned((run_count, PANEL_WIDTH), np.int16),
        allocate_aligned((len(program.segment_starts) - 1, column_count, PANEL_WIDTH), np.int64),
    )


def _get_pointer(builder: Any, address: Any, offset: int, value_type: Any) -> Any:
    pointer = builder.gep(builder.inttoptr(address, cgutils.voidptr_t), [_INT64(offset)])
    return builder.bitcast(pointer, value_type.as_pointer())


@intrinsic
def _copy_segment(typing_context: Any, source_address: Any, target_address: Any, is_added: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        segment_type = ir.VectorType(_INT16, SEGMENT_WIDTH)
        source, target = (_get_pointer(builder, address, 0, segment_type) for address in arguments[:2])
        values = builder.load(source, align=2)
        with builder.if_else(arguments[2]) as (addition, replacement):
            with addition:
                builder.store(builder.add(values, builder.load(target, align=2)), target, align=2)
            with replacement:
                builder.store(values, target, align=2)

    return types.void(types.int64, types.int64, types.boolean), generate_code


@intrinsic
def _sum_run_pair(typing_context: Any, panel_address: Any, rows_address: Any, output_address: Any) -> Any:
    """Sum two runs of a panel's rows, and store the two sums interleaved."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        panel, rows, output = arguments
        offsets, run_sums = range(0, 2 * PANEL_WIDTH, _REGISTER_SIZE), []
        for run in range(2):
            sums = [ir.Constant(_WORDS, None)] * len(offsets)
            for index in range(run * RUN_LENGTH, (run + 1) * RUN_LENGTH):
                row = builder.zext(builder.load(_get_pointer(builder, rows, 2 * index, _INT16)), _INT64)
                address = builder.add(panel, builder.mul(row, _INT64(2 * PANEL_WIDTH)))
                sums = [
                    builder.add(total, builder.load(_get_pointer(builder, address, offset, _WORDS), align=32))
                    for total, offset in zip(sums, offsets, strict=True)
                ]
            run_sums.append(sums)
        lanes = [lane + start for lane in range(_WORDS.count) for start in (0, _WORDS.count)]
        for first, second, offset in zip(run_sums[0], run_sums[1], offsets, strict=True):
            pairs = shuffle_lanes(builder, first, second, lanes)
            builder.store(pairs, _get_pointer(builder, output, 2 * offset, pairs.type), align=32)

    return types.void(*[types.int64] * 3), generate_code


def _create_run_multiplier(feature_count: int) -> Any:
    """Return a function that adds coefficients times run sums to `feature_count` rows of the totals."""
    # The sums must stay in registers, of which AVX2 has 16.
    vector_count = PANEL_WIDTH // _SUMS.count if feature_count == 1 else 2
    totals_type = ir.VectorType(_INT64, _SUMS.count)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        run_sums, coefficients, coefficient_stride, pair_count, totals = arguments
        for start in range(0, 4 * PANEL_WIDTH, vector_count * _REGISTER_SIZE):
            slots = {
                (feature, offset): cgutils.alloca_once_value(builder, ir.Constant(_SUMS, None))
                for feature in range(feature_count)
                for offset in range(start, start + vector_count * _REGISTER_SIZE, _REGISTER_SIZE)
            }
            with cgutils.for_range(builder, pair_count) as loop:
                sum_row = builder.add(run_sums, builder.mul(loop.index, _INT64(4 * PANEL_WIDTH)))
                coefficient_row = builder.add(coefficients, builder.mul(loop.index, coefficient_stride))
                for (feature, offset), slot in slots.items():
                    pair = builder.load(_get_pointer(builder, coefficient_row, 4 * feature, _INT32), align=2)
                    factors = builder.bitcast(broadcast_value(builder, pair, _SUMS.count), _WORDS)
                    values = builder.load(_get_pointer(builder, sum_row, offset, _WORDS), align=32)
                    add_paired_products(builder, slot, factors, values)
            for (feature, offset), slot in slots.items():
                target = _get_pointer(builder, totals, 8 * PANEL_WIDTH * feature + 2 * offset, totals_type)
                total = builder.sext(builder.load(slot), totals_type)
                builder.store(builder.add(builder.load(target, align=8), total), target, align=8)

    return intrinsic(
        lambda typing_context, run_sums, coefficients, coefficient_stride, pair_count, totals: (
            types.void(*[types.int64] * 5),
            generate_code,
        )
    )


_multiply_one_feature, _multiply_four_features = _create_run_multiplier(1), _create_run_multiplier(4)


@compile_kernel
def add_block(
    program: RunProgram, codes: NDArray[np.uint16], is_omitted: NDArray[np.bool_], workspace: Workspace
) -> None:
    """Add the records of `codes`, except those that `is_omitted` marks, to `workspace.totals`."""
    program, codes, is_omitted, workspace = borrow_arrays((program, codes, is_omitted, workspace))
    start = 0
    while start < codes.shape[1]:
        row_count = min(program.chunk_row_count, codes.shape[1] - start)
        # With features within MAX_MAGNITUDE, 256 records always fit.
        while not _sort_rows(program, codes, start, row_count, workspace):
            row_count //= 2
        for panel_index in range(len(workspace.totals)):
            _fill_panel(program, codes, is_omitted, start, row_count, panel_index, workspace.panel)
            _multiply_panel(program, panel_index, workspace)
        start += row_count


@compile_shared_subroutine
def _sort_rows(
    program: RunProgram, codes: NDArray[np.uint16], start: int, row_count: int, workspace: Workspace
) -> bool:
    """List each variable's runs. Return whether every sum of the chunk fits int32.

    The partial sums may wrap. By the Cauchy-Schwarz inequality, a whole sum is at most the root of the
    largest sum of squared differences times the largest sum of squared features.
    """
    counts, cursors, selected_rows = workspace.counters[0], workspace.counters[1], workspace.selection.rows
    bitmap = workspace.bitmap[: (row_count + 63) // 64]
    max_difference_sum = max_feature_sum = 0
    for index in range(len(program.variables)):
        variable, run_rows = program.variables[index], workspace.run_rows[index]
        column, width = codes[variable.code_row, start : start + row_count], variable.width
        skipped_code = np.uint16(variable.skipped_code)
        selected_count = np.uint64(find_other_codes(column, skipped_code, bitmap))
        select_rows(bitmap.view(np.uint8), workspace.selection)
        for code in range(variable.code_count):
            counts[code] = 0
        for position in range(selected_count):
            counts[column[selected_rows[position]]] += 1
        coefficients = workspace.coefficients[variable.first_column :].ravel()
        differences, max_squares = program.differences[variable.offset :], program.max_squares[index]
        run = difference_sum = 0
        feature_sum = (row_count - np.int64(selected_count)) * max_squares[skipped_code % len(counts), 1]
        for code in range(variable.code_count):
            if counts[code]:
                difference_sum += counts[code] * max_squares[code, 0]
                feature_sum += counts[code] * max_squares[code, 1]
                cursors[code] = run * RUN_LENGTH
                for _ in range((counts[code] + RUN_LENGTH - 1) // RUN_LENGTH):
                    first, source = np.uint64((run & ~1) * width + (run & 1)), np.uint64(code * width)
                    for feature in range(np.uint64(width)):
                        coefficients[first + feature + feature] = differences[source + feature]
                    run += 1
                # This also pads the next run, which completes the last pair.
                for position in range(2 * RUN_LENGTH):
                    run_rows[np.uint64((run - 1) * RUN_LENGTH + position)] = CHUNK_ROW_COUNT
        workspace.run_pair_counts[index] = (run + 1) // 2
        max_difference_sum = max(max_difference_sum, difference_sum)
        max_feature_sum = max(max_feature_sum, feature_sum)
        for position in range(selected_count):
            selected_row = selected_rows[position]
            cursor = cursors[column[selected_row]]
            cursors[column[selected_row]], run_rows[cursor] = cursor + 1, selected_row
    return float(max_difference_sum) * float(max_feature_sum) < (2.0**31 - 1) ** 2


@compile_shared_subroutine
def _fill_panel(
    program: RunProgram,
    codes: NDArray[np.uint16],
    is_omitted: NDArray[np.bool_],
    start: int,
    row_count: int,
    panel_index: int,
    panel: NDArray[np.int16],
) -> None:
    """A store may overrun its segment, and the next segment overwrites the excess."""
    target, segments = np.int64(panel.ctypes.data), program.segments
    for first_row in range(0, row_count, _FILL_ROW_COUNT):
        rows = range(np.uint64(first_row), np.uint64(min(first_row + _FILL_ROW_COUNT, row_count)))
        for row in rows:
            for lane in range(LAST_SLOT, PANEL_WIDTH):
                panel[row, lane] = 0
        for segment in range(program.segment_starts[panel_index], program.segment_starts[panel_index + 1]):
            column, lane = codes[segments[segment, 0], start:], segments[segment, 1]
            lookup = np.int64(program.lookups[segment].ctypes.data)
            for row in rows:
                source = lookup + 2 * SEGMENT_WIDTH * np.int64(column[row])
                _copy_segment(source, target + 2 * (np.int64(row) * PANEL_WIDTH + lane), lane == LAST_SLOT)
        for row in rows:
            if is_omitted[np.uint64(start) + row]:
                for lane in range(PANEL_WIDTH):
                    panel[row, lane] = 0


@compile_shared_subroutine
def _multiply_panel(program: RunProgram, panel_index: int, workspace: Workspace) -> None:
    """Add the panel's products with each variable that has a column in it or after it."""
    panel, run_sums = np.int64(workspace.panel.ctypes.data), np.int64(workspace.run_sums.ctypes.data)
    for index in range(len(program.variables)):
        first, width = program.variables[index].first_column, program.variables[index].width
        if first + width <= panel_index * PANEL_WIDTH:
            continue
        pair_count, rows = workspace.run_pair_counts[index], np.int64(workspace.run_rows[index].ctypes.data)
        for pair in range(pair_count):
            _sum_run_pair(panel, rows + 4 * RUN_LENGTH * pair, run_sums + 4 * PANEL_WIDTH * pair)
        coefficients = np.int64(workspace.coefficients[first].ctypes.data)
        totals = np.int64(workspace.totals[panel_index, first].ctypes.data)
        for feature in range(0, width - 3, 4):
            target = totals + 8 * PANEL_WIDTH * feature
            _multiply_four_features(run_sums, coefficients + 4 * feature, 4 * width, pair_count, target)
        for feature in range(width & ~3, width):
            target = totals + 8 * PANEL_WIDTH * feature
            _multiply_one_feature(run_sums, coefficients + 4 * feature, 4 * width, pair_count, target)
