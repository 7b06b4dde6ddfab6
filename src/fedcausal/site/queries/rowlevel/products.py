"""Exact sums of products of int16 columns, at the speed of the processor's paired multiply-add."""

from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.protocol.kernels import compile_cached

Codes = NDArray[np.int16]
Sums = NDArray[np.int64]

# The length of every column. A tile of 40 columns fits the first-level cache.
TILE_ROW_COUNT = 512
# The largest magnitude whose products, summed over a tile, fit int32.
MAX_MAGNITUDE = 2047

_LANE_COUNT = 32
_GROUP_SIZE = 4

compile_kernel = compile_cached(error_model="numpy")
# For functions that only kernels call. Omitting the Python entry point saves compilation time.
compile_subroutine = numba.njit(error_model="numpy", no_cpython_wrapper=True, no_cfunc_wrapper=True)
# Without reference counting, a view of an array costs nothing. Such a function cannot allocate.
compile_leaf = numba.njit(error_model="numpy", no_cpython_wrapper=True, no_cfunc_wrapper=True, _nrt=False)


@intrinsic
def _multiply_column(typing_context: Any, left: Any, right: Any) -> Any:
    """Return the dot product of the column `left` with each of the `_GROUP_SIZE` columns in tuple `right`.

    The portable vector code compiles to pmaddwd or vpdpwssd on x86. LLVM's own vectorization of the
    plain loop is 1.7 times slower (journal/row-level-speed.md).
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        int32 = ir.IntType(32)
        narrow, wide = ir.VectorType(ir.IntType(16), _LANE_COUNT), ir.VectorType(int32, _LANE_COUNT)
        paired = ir.VectorType(int32, _LANE_COUNT // 2)
        pointers = [
            builder.bitcast(context.make_array(left)(context, builder, column).data, narrow.as_pointer())
            for column in (arguments[0], *cgutils.unpack_tuple(builder, arguments[1]))
        ]
        totals = [ir.Constant(paired, None)] * _GROUP_SIZE
        for position in range(TILE_ROW_COUNT // _LANE_COUNT):
            first, *others = (
                builder.sext(builder.load(builder.gep(pointer, [int32(position)]), align=2), wide)
                for pointer in pointers
            )
            for index, other in enumerate(others):
                products = builder.mul(first, other)
                even, odd = (
                    builder.shuffle_vector(
                        products, products, ir.Constant(paired, list(range(start, _LANE_COUNT, 2)))
                    )
                    for start in range(2)
                )
                totals[index] = builder.add(totals[index], builder.add(even, odd))
        reduce_lanes = cgutils.get_or_insert_function(
            builder.module, ir.FunctionType(int32, [paired]), f"llvm.vector.reduce.add.v{paired.count}i32"
        )
        return context.make_tuple(
            builder, signature.return_type, [builder.call(reduce_lanes, [total]) for total in totals]
        )

    return numba.types.UniTuple(numba.int32, _GROUP_SIZE)(left, right), generate_code


@compile_subroutine
def allocate_columns(column_count: int) -> Codes:
    """Return zeroed columns that start on cache lines."""
    buffer = np.zeros(column_count * TILE_ROW_COUNT + 32, np.int16)
    start = -np.int64(buffer.ctypes.data) % 64 // 2
    return buffer[start : start + column_count * TILE_ROW_COUNT].reshape(column_count, TILE_ROW_COUNT)


@compile_leaf
def _add_row(left: Codes, right: Codes, start: int | np.int64, stop: int, sums: Sums) -> None:
    last = stop - 1
    for first in range(start, stop, _GROUP_SIZE):
        group = (
            right[first],
            right[min(first + 1, last)],
            right[min(first + 2, last)],
            right[min(first + 3, last)],
        )
        totals = _multiply_column(left, group)
        for index in range(min(_GROUP_SIZE, stop - first)):
            sums[first + index] += totals[index]


@compile_leaf
def add_gram(columns: Codes, sums: Sums) -> None:
    """Add the upper triangle of the Gram matrix of `columns`."""
    for index in range(len(columns)):
        _add_row(columns[index], columns, index, len(columns), sums[index])


@compile_leaf
def add_banded_gram(columns: Codes, band_stops: Sums, sums: Sums) -> None:
    """Like `add_gram`, where column j has no overlap with the columns from j + 2 up to `band_stops[j]`."""
    for index, band_stop in enumerate(band_stops):
        start = index
        if band_stop > index + _GROUP_SIZE:
            _add_row(columns[index], columns, index, index + 2, sums[index])
            start = band_stop
        _add_row(columns[index], columns, start, len(columns), sums[index])


@compile_leaf
def add_cross_products(left: Codes, right: Codes, sums: Sums) -> None:
    for index in range(len(left)):
        _add_row(left[index], right, np.int64(0), len(right), sums[index])
