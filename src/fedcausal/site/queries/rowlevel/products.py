"""Exact sums of products of int16 columns, at the speed of the processor's paired multiply-add."""

import itertools
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.protocol.kernels import compile_cached
from fedcausal.site.queries.rowlevel.lanes import FLOAT_LANES, LANE_COUNT, broadcast_value

Codes = NDArray[np.int16]
Sums = NDArray[np.int64]

# The length of every column. A tile of 40 columns fits the first-level cache.
TILE_ROW_COUNT = 512
# The largest magnitude whose products, summed over a tile, fit int32.
MAX_MAGNITUDE = 2047

# The int16 values of one 512-bit register.
_STEP_ROW_COUNT = 32
# One call of `_multiply_columns` covers this many left and right columns.
_LEFT_COUNT, _RIGHT_COUNT = 2, 4

compile_kernel = compile_cached(error_model="numpy")
# For functions that only kernels call. Omitting the Python entry point saves compilation time.
compile_subroutine = numba.njit(error_model="numpy", no_cpython_wrapper=True, no_cfunc_wrapper=True)
# Without reference counting, a view of an array costs nothing. Such a function cannot allocate.
compile_leaf = numba.njit(error_model="numpy", no_cpython_wrapper=True, no_cfunc_wrapper=True, _nrt=False)
compile_inline = numba.njit(inline="always")


def _split_lanes(builder: Any, first: Any, second: Any) -> list[Any]:
    """Return the even lanes and the odd lanes of the concatenation of two vectors."""
    count = first.type.count
    mask_type = ir.VectorType(ir.IntType(32), count)
    return [
        builder.shuffle_vector(first, second, ir.Constant(mask_type, list(range(start, 2 * count, 2))))
        for start in range(2)
    ]


def _multiply_pairs(builder: Any, first: Any, second: Any) -> Any:
    """Return the sums of adjacent products. This portable code compiles to pmaddwd or vpdpwssd on x86."""
    products, count = builder.mul(first, second), first.type.count
    mask_type = ir.VectorType(ir.IntType(32), count // 2)
    masks = (ir.Constant(mask_type, list(range(start, count, 2))) for start in range(2))
    return builder.add(*(builder.shuffle_vector(products, products, mask) for mask in masks))


@intrinsic
def _multiply_columns(
    typing_context: Any, left: Any, left_indices: Any, right: Any, right_indices: Any
) -> Any:
    """Return the dot products of the selected columns of `left` and `right`, in row-major order."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        int32, int64 = ir.IntType(32), ir.IntType(64)
        narrow, wide = ir.VectorType(ir.IntType(16), _STEP_ROW_COUNT), ir.VectorType(int32, _STEP_ROW_COUNT)
        step_count, pointers = TILE_ROW_COUNT // _STEP_ROW_COUNT, []
        for array_type, array, indices in ((left, *arguments[:2]), (right, *arguments[2:])):
            data = builder.bitcast(
                context.make_array(array_type)(context, builder, array).data, narrow.as_pointer()
            )
            for index in cgutils.unpack_tuple(builder, indices):
                pointers.append(builder.gep(data, [builder.mul(index, int64(step_count))]))
        zeros = ir.Constant(ir.VectorType(int32, _STEP_ROW_COUNT // 2), None)
        slots = [cgutils.alloca_once_value(builder, zeros) for _ in range(_LEFT_COUNT * _RIGHT_COUNT)]
        with cgutils.for_range(builder, int64(step_count)) as loop:
            values = [
                builder.sext(builder.load(builder.gep(pointer, [loop.index]), align=2), wide)
                for pointer in pointers
            ]
            pairs = itertools.product(values[:_LEFT_COUNT], values[_LEFT_COUNT:])
            for slot, pair in zip(slots, pairs, strict=True):
                builder.store(builder.add(builder.load(slot), _multiply_pairs(builder, *pair)), slot)
        # One tree reduces all accumulators. Each level halves the lanes that an accumulator occupies.
        totals = [builder.load(slot) for slot in slots]
        while len(totals) > 1:
            totals = [
                builder.add(*_split_lanes(builder, *totals[start : start + 2]))
                for start in range(0, len(totals), 2)
            ]
        total = builder.add(*_split_lanes(builder, totals[0], totals[0]))
        results = [builder.extract_element(total, int32(index)) for index in range(len(slots))]
        return context.make_tuple(builder, signature.return_type, results)

    result_type = numba.types.UniTuple(numba.int32, _LEFT_COUNT * _RIGHT_COUNT)
    return result_type(left, left_indices, right, right_indices), generate_code


def pack_coefficients(coefficients: NDArray[np.float64]) -> tuple[NDArray[np.int16], NDArray[np.float32]]:
    """Return each row as the int16 `coefficients` of `combine_columns`, and the value of their unit.

    The largest coefficient of a row becomes 2**15 - 1.
    """
    units = np.maximum(np.abs(coefficients).max(axis=1), 1e-20) / (2**15 - 1)
    packed = np.zeros((*coefficients.shape, 4), np.int16)
    packed[..., 0] = packed[..., 3] = np.rint(coefficients / units[:, None])
    return packed, units.astype(np.float32)


@intrinsic
def combine_columns(typing_context: Any, columns: Any, row: Any, coefficients: Any) -> Any:
    """Return a linear combination of `columns`, as float32 lanes for the records from `row` on.

    `coefficients` holds (c, 0, 0, c) for each column: a paired multiply-add with the first pair gives the
    even rows, and with the second the odd rows. The sum is exact while it fits int32.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        int32, int64 = ir.IntType(32), ir.IntType(64)
        narrow, wide = ir.VectorType(ir.IntType(16), LANE_COUNT), ir.VectorType(int32, LANE_COUNT)
        array = context.make_array(columns)(context, builder, arguments[0])
        pairs = context.make_array(coefficients)(context, builder, arguments[2]).data
        pairs = builder.bitcast(pairs, int32.as_pointer())
        zeros = ir.Constant(ir.VectorType(int32, LANE_COUNT // 2), None)
        slots = [cgutils.alloca_once_value(builder, zeros) for _ in range(2)]
        with cgutils.for_range(builder, builder.extract_value(array.shape, 0)) as loop:
            offset = builder.add(builder.mul(loop.index, int64(TILE_ROW_COUNT)), arguments[1])
            pointer = builder.bitcast(builder.gep(array.data, [offset]), narrow.as_pointer())
            values = builder.sext(builder.load(pointer, align=2), wide)
            for parity, slot in enumerate(slots):
                pair = builder.load(
                    builder.gep(pairs, [builder.add(builder.shl(loop.index, int64(1)), int64(parity))]),
                    align=2,
                )
                factors = builder.sext(
                    builder.bitcast(broadcast_value(builder, pair, LANE_COUNT // 2), narrow), wide
                )
                builder.store(
                    builder.add(builder.load(slot), _multiply_pairs(builder, values, factors)), slot
                )
        order = [index // 2 + index % 2 * (LANE_COUNT // 2) for index in range(LANE_COUNT)]
        totals = builder.shuffle_vector(*map(builder.load, slots), ir.Constant(wide, order))
        return builder.sitofp(totals, context.get_value_type(FLOAT_LANES))

    return FLOAT_LANES(columns, numba.int64, coefficients), generate_code


@compile_subroutine
def allocate_columns(column_count: int, dtype: Any) -> NDArray[Any]:
    """Return zeroed columns that start on cache lines."""
    buffer = np.zeros(column_count * TILE_ROW_COUNT + 32, dtype)
    start = -np.int64(buffer.ctypes.data) % 64 // buffer.itemsize
    return buffer[start : start + column_count * TILE_ROW_COUNT].reshape(column_count, TILE_ROW_COUNT)


@compile_leaf
def _add_products(left: Codes, right: Codes, band_stops: Sums, sums: Sums) -> None:
    """Add left @ right.T. If `band_stops` is not empty, only the upper triangle is complete."""
    last_row, last = len(left) - 1, len(right) - 1
    for row in range(0, len(left), _LEFT_COUNT):
        column = row if len(band_stops) else 0
        while column <= last:
            columns = column, min(column + 1, last), min(column + 2, last), min(column + 3, last)
            totals = _multiply_columns(left, (row, min(row + 1, last_row)), right, columns)
            for row_offset in range(_LEFT_COUNT):
                for offset in range(_RIGHT_COUNT):
                    if row + row_offset <= last_row and column + offset <= last:
                        position = np.uint64(row + row_offset), np.uint64(column + offset)
                        sums[position] += totals[row_offset * _RIGHT_COUNT + offset]
            column += _RIGHT_COUNT
            if len(band_stops):
                column = max(column, band_stops[row])


@compile_inline
def add_banded_gram(columns: Codes, band_stops: Sums, sums: Sums) -> None:
    """Add the Gram matrix of `columns`. Only the upper triangle of `sums` is valid.

    Column j has no overlap with the columns from j + 2 up to `band_stops[j]`, which never decreases.
    """
    _add_products(columns, columns, band_stops, sums)


@compile_inline
def add_cross_products(left: Codes, right: Codes, sums: Sums) -> None:
    _add_products(left, right, sums[0][:0], sums)
