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
from fedcausal.queries.features import FEATURE_UNIT
from fedcausal.queries.sparse_codes import NO_CODE, TILE_ROW_COUNT, SparseCodes

PANEL_WIDTH = 32
RUN_LENGTH = 16
# The largest feature whose sum over a run fits int16.
MAX_MAGNITUDE = (2**15 - 1) // RUN_LENGTH
# The panel of a chunk of half this size fits the second-level cache. A whole one has fuller runs.
CHUNK_ROW_COUNT = 16384
# The features that one lookup copies. The segments in a panel's last columns share one slot.
SEGMENT_WIDTH = 8
LAST_SLOT = PANEL_WIDTH - SEGMENT_WIDTH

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
    # By (segment, code, feature): the differences again.
    lookups: NDArray[np.int16]
    # By (panel, column of the panel): the feature of the skipped code, or 0. The intercept is last.
    baselines: NDArray[np.int16]
    chunk_row_count: int = CHUNK_ROW_COUNT // 2


class Workspace(NamedTuple):
    # For each variable: the rows of its runs, padded with the index of a row of zeros.
    run_rows: NDArray[np.uint16]
    # From the row of a variable's first column: its runs' differences, by (run pair, feature, 2).
    coefficients: NDArray[np.int16]
    run_pair_counts: NDArray[np.int64]
    # The number of records with each code, and each code's next index in `run_rows`.
    counters: NDArray[np.uint32]
    panel: NDArray[np.int16]
    run_sums: NDArray[np.int16]
    # By (panel, column, column of the panel): the sums of a difference times a feature.
    totals: NDArray[np.int64]
    # By (panel, column of the panel): the sum of the feature.
    column_sums: NDArray[np.int64]


def allocate_workspace(program: RunProgram) -> Workspace:
    variable_count, code_count = program.max_squares.shape[:2]
    column_count = 1 + int(program.variables["width"].sum())
    run_count = CHUNK_ROW_COUNT // RUN_LENGTH + code_count + 2
    return Workspace(
        np.zeros((variable_count, run_count * RUN_LENGTH), np.uint16),
        np.zeros((column_count, run_count), np.int16),
        np.zeros(variable_count, np.int64),
        np.zeros((2, code_count), np.uint32),
        allocate_aligned((CHUNK_ROW_COUNT + 1, PANEL_WIDTH), np.int16),
        allocate_aligned((run_count, PANEL_WIDTH), np.int16),
        allocate_aligned((len(program.segment_starts) - 1, column_count, PANEL_WIDTH), np.int64),
        np.zeros(program.baselines.shape, np.int64),
    )


def _get_pointer(builder: Any, address: Any, offset: int, value_type: Any) -> Any:
    pointer = builder.gep(builder.inttoptr(address, cgutils.voidptr_t), [_INT64(offset)])
    return builder.bitcast(pointer, value_type.as_pointer())


@intrinsic
def _add_segment(typing_context: Any, source_address: Any, target_address: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        segment_type = ir.VectorType(_INT16, SEGMENT_WIDTH)
        source, target = (_get_pointer(builder, address, 0, segment_type) for address in arguments)
        builder.store(
            builder.add(builder.load(source, align=2), builder.load(target, align=2)), target, align=2
        )

    return types.void(types.int64, types.int64), generate_code


@intrinsic
def _copy_row(typing_context: Any, source_address: Any, target_address: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        row_type = ir.VectorType(_INT16, PANEL_WIDTH)
        source, target = (_get_pointer(builder, address, 0, row_type) for address in arguments)
        builder.store(builder.load(source, align=2), target, align=2)

    return types.void(types.int64, types.int64), generate_code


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


@intrinsic
def _add_column_sums(typing_context: Any, panel_address: Any, row_count: Any, sums_address: Any) -> Any:
    """Add the panel's first rows to the int64 sums. Those of one chunk fit int32."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        row_type, sum_type, total_type = (
            ir.VectorType(item, PANEL_WIDTH) for item in (_INT16, _INT32, _INT64)
        )
        slot = cgutils.alloca_once_value(builder, ir.Constant(sum_type, None))
        with cgutils.for_range(builder, arguments[1]) as loop:
            address = builder.add(arguments[0], builder.mul(loop.index, _INT64(2 * PANEL_WIDTH)))
            values = builder.load(_get_pointer(builder, address, 0, row_type), align=32)
            builder.store(builder.add(builder.load(slot), builder.sext(values, sum_type)), slot)
        target = _get_pointer(builder, arguments[2], 0, total_type)
        total = builder.sext(builder.load(slot), total_type)
        builder.store(builder.add(builder.load(target, align=8), total), target, align=8)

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
    program: RunProgram,
    sparse: SparseCodes,
    row_count: int,
    omitted_rows: NDArray[np.uint16],
    workspace: Workspace,
) -> None:
    """Add a block's records, except the ascending `omitted_rows`, to the sums of `workspace`."""
    program, sparse, omitted_rows, workspace = borrow_arrays((program, sparse, omitted_rows, workspace))
    start = omitted_start = 0
    while start < row_count:
        size = program.chunk_row_count
        # With features within MAX_MAGNITUDE, one tile always fits.
        while not _sort_rows(program, sparse, start, min(start + size, row_count), workspace):
            size //= 2
        stop, omitted_stop = min(start + size, row_count), omitted_start
        while omitted_stop < len(omitted_rows) and omitted_rows[omitted_stop] < stop:
            omitted_stop += 1
        for panel_index in range(len(workspace.totals)):
            _fill_panel(program, sparse, start, stop, panel_index, workspace.panel)
            for row in omitted_rows[omitted_start:omitted_stop]:
                for lane in range(PANEL_WIDTH):
                    workspace.panel[row - start, lane] = 0
            _multiply_panel(program, panel_index, stop - start, workspace)
        start, omitted_start = stop, omitted_stop


@compile_shared_subroutine
def _sort_rows(program: RunProgram, sparse: SparseCodes, start: int, stop: int, workspace: Workspace) -> bool:
    """List each variable's runs among the rows `start` to `stop`. Return whether all their sums fit int32.

    The partial sums may wrap. By the Cauchy-Schwarz inequality, a whole sum is at most the root of the
    largest sum of squared differences times the largest sum of squared features.
    """
    counts, cursors = workspace.counters[0], workspace.counters[1]
    max_difference_sum, max_feature_sum = 0, (stop - start) * FEATURE_UNIT**2
    for index in range(len(program.variables)):
        variable, run_rows = program.variables[index], workspace.run_rows[index]
        starts, width = sparse.starts[variable.code_row], variable.width
        first_entry, stop_entry = starts[start // TILE_ROW_COUNT], starts[-(-stop // TILE_ROW_COUNT)]
        rows, codes = sparse.rows[first_entry:stop_entry], sparse.codes[first_entry:stop_entry]
        for code in range(variable.code_count):
            counts[code] = 0
        for entry in range(len(codes)):
            counts[codes[entry]] += 1
        coefficients = workspace.coefficients[variable.first_column :].ravel()
        differences, max_squares = program.differences[variable.offset :], program.max_squares[index]
        run = difference_sum = 0
        feature_sum = 0
        if variable.skipped_code != NO_CODE:
            feature_sum = (stop - start - len(codes)) * max_squares[variable.skipped_code, 1]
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
        for entry in range(len(codes)):
            code = codes[entry]
            cursor = cursors[code]
            cursors[code], run_rows[cursor] = cursor + 1, rows[entry] - start
    return float(max_difference_sum) * float(max_feature_sum) < (2.0**31 - 1) ** 2


@compile_shared_subroutine
def _fill_panel(
    program: RunProgram,
    sparse: SparseCodes,
    start: int,
    stop: int,
    panel_index: int,
    panel: NDArray[np.int16],
) -> None:
    """Start each record with the baselines, and add its entries' differences. A tile stays in the cache."""
    row_size, baselines = 2 * PANEL_WIDTH, np.int64(program.baselines[panel_index].ctypes.data)
    origin, segments = np.int64(panel.ctypes.data) - start * row_size, program.segments
    for tile in range(start // TILE_ROW_COUNT, -(-stop // TILE_ROW_COUNT)):
        for row in range(tile * TILE_ROW_COUNT, (tile + 1) * TILE_ROW_COUNT):
            _copy_row(baselines, origin + row * row_size)
        for segment in range(program.segment_starts[panel_index], program.segment_starts[panel_index + 1]):
            starts, target = sparse.starts[segments[segment, 0]], origin + 2 * segments[segment, 1]
            lookup = np.int64(program.lookups[segment].ctypes.data)
            for entry in range(starts[tile], starts[tile + 1]):
                source = lookup + 2 * SEGMENT_WIDTH * np.int64(sparse.codes[entry])
                _add_segment(source, target + np.int64(sparse.rows[entry]) * row_size)


@compile_shared_subroutine
def _multiply_panel(program: RunProgram, panel_index: int, row_count: int, workspace: Workspace) -> None:
    """Add the panel's column sums, and its products with each variable with a column in it or after it."""
    panel, run_sums = np.int64(workspace.panel.ctypes.data), np.int64(workspace.run_sums.ctypes.data)
    _add_column_sums(panel, row_count, np.int64(workspace.column_sums[panel_index].ctypes.data))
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
