"""The inner loop of matrix products and eliminations. See journal/search-time.md."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_subroutine
from fedcausal.numerics.simd import REGISTER_LANE_COUNT, broadcast_value, get_array_data

# `subtract_rows` is fastest on a multiple of this many values.
ROW_ALIGNMENT = 8
_LANE_COUNTS = (4 * ROW_ALIGNMENT, 2 * ROW_ALIGNMENT, ROW_ALIGNMENT, 1)
# The sums of a tile of `add_tile_product` fill half of the vector registers.
TILE_ROW_COUNT, TILE_COLUMN_COUNT = 4, 32 if REGISTER_LANE_COUNT == 32 else 8
_TILE_LANE_COUNTS = sorted({TILE_COLUMN_COUNT, 8, 2, 1}, reverse=True)


@compile_subroutine
def align_length(length: int) -> int:
    return (length + ROW_ALIGNMENT - 1) & -ROW_ALIGNMENT


@compile_subroutine
def allocate_rows(count: int, length: int) -> NDArray[np.float64]:
    """Return an uninitialized matrix that starts at a cache line, so that no vector spans two of them."""
    values = np.empty(count * length + ROW_ALIGNMENT)
    start = -np.int64(values.ctypes.data) // 8 % ROW_ALIGNMENT
    return values[start : start + count * length].reshape(count, length)


@intrinsic
def subtract_rows(
    typing_context: Any, values: Any, matrix: Any, start: Any, rows: Any, weights: Any, count: Any
) -> Any:
    """For i under `count`, do `values -= weights[i] * matrix[rows[i], start : start + len(values)]`.

    The result has the bits of that loop, but each part of `values` stays in registers until it is complete.
    Nothing checks array bounds.
    """
    doubles = types.float64[::1]

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        values_data, matrix_data, rows_data, weights_data = (
            get_array_data(context, builder, signature, arguments, index) for index in (0, 1, 3, 4)
        )
        length, stride = (
            builder.extract_value(
                context.make_array(signature.args[index])(context, builder, arguments[index]).shape, index
            )
            for index in (0, 1)
        )
        first = length.type(0)
        for lane_count in _LANE_COUNTS:
            vector_type, step = ir.VectorType(ir.DoubleType(), lane_count), length.type(lane_count)
            stop = builder.and_(length, length.type(-lane_count))
            total = cgutils.alloca_once(builder, vector_type)
            with cgutils.for_range_slice(builder, first, stop, step) as (offset, _):
                target = builder.bitcast(builder.gep(values_data, [offset]), vector_type.as_pointer())
                column = builder.gep(matrix_data, [builder.add(arguments[2], offset)])
                builder.store(builder.load(target, align=8), total)
                with cgutils.for_range(builder, arguments[5]) as loop:
                    row, weight = (
                        builder.load(builder.gep(data, [loop.index])) for data in (rows_data, weights_data)
                    )
                    source = builder.gep(column, [builder.mul(row, stride)])
                    products = builder.fmul(
                        builder.load(builder.bitcast(source, vector_type.as_pointer()), align=8),
                        broadcast_value(builder, weight, lane_count),
                    )
                    builder.store(builder.fsub(builder.load(total), products), total)
                builder.store(builder.load(total), target, align=8)
            first = stop

    argument_types = doubles, types.float64[:, ::1], types.int64, types.int64[::1], doubles, types.int64
    return types.void(*argument_types), generate_code


@intrinsic
def add_tile_product(
    typing_context: Any, result: Any, first: Any, second: Any, row: Any, inner: Any, columns: Any
) -> Any:
    """Do `result[i, j] += first[i, k] * second[k, j]` for up to TILE_ROW_COUNT rows i from `row`.

    k ascends. `inner` and `columns` have the start and the stop of k and j. Nothing checks array bounds.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        arrays = [context.make_array(signature.args[i])(context, builder, arguments[i]) for i in range(3)]
        row_count, width = cgutils.unpack_tuple(builder, arrays[0].shape)
        depth, last_row = builder.extract_value(arrays[1].shape, 1), builder.sub(row_count, width.type(1))
        # Rows beyond the last one repeat it.
        rows = [builder.add(arguments[3], width.type(index)) for index in range(TILE_ROW_COUNT)]
        rows = [builder.select(builder.icmp_signed("<", item, last_row), item, last_row) for item in rows]
        factors = [builder.gep(arrays[1].data, [builder.mul(item, depth)]) for item in rows]
        bounds, (start, stop) = (cgutils.unpack_tuple(builder, item) for item in arguments[4:])
        for lane_count in _TILE_LANE_COUNTS:
            vector_type = ir.VectorType(ir.DoubleType(), lane_count)
            end = builder.add(start, builder.and_(builder.sub(stop, start), width.type(-lane_count)))
            totals = [cgutils.alloca_once(builder, vector_type) for _ in rows]

            def get_vector(array: Any, index: Any, column: Any, vector_type: Any = vector_type) -> Any:
                element = builder.gep(array.data, [builder.add(builder.mul(index, width), column)])
                return builder.bitcast(element, vector_type.as_pointer())

            with cgutils.for_range_slice(builder, start, end, width.type(lane_count)) as (column, _):
                targets = [get_vector(arrays[0], item, column) for item in rows]
                for target, total in zip(targets, totals, strict=True):
                    builder.store(builder.load(target, align=8), total)
                with cgutils.for_range_slice(builder, *bounds, width.type(1)) as (index, _):
                    values = builder.load(get_vector(arrays[2], index, column), align=8)
                    for own_factors, total in zip(factors, totals, strict=True):
                        factor = builder.load(builder.gep(own_factors, [index]))
                        products = builder.fmul(values, broadcast_value(builder, factor, lane_count))
                        builder.store(builder.fadd(builder.load(total), products), total)
                for target, total in zip(targets, totals, strict=True):
                    builder.store(builder.load(total), target, align=8)
            start = end

    matrix_type, bounds_type = types.float64[:, ::1], types.UniTuple(types.int64, 2)
    return types.void(*[matrix_type] * 3, types.int64, bounds_type, bounds_type), generate_code


@intrinsic
def subtract_row(typing_context: Any, matrix: Any, row: Any, source: Any, start: Any, weight: Any) -> Any:
    """Do `matrix[row, start:] -= weight * matrix[source, start:]`, on a multiple of ROW_ALIGNMENT values."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        array = context.make_array(signature.args[0])(context, builder, arguments[0])
        length, vector_type = (
            builder.extract_value(array.shape, 1),
            ir.VectorType(ir.DoubleType(), ROW_ALIGNMENT),
        )
        starts = [builder.gep(array.data, [builder.mul(index, length)]) for index in arguments[1:3]]
        weights = broadcast_value(builder, arguments[4], ROW_ALIGNMENT)
        with cgutils.for_range_slice(builder, arguments[3], length, length.type(ROW_ALIGNMENT)) as (
            offset,
            _,
        ):
            target, other = (
                builder.bitcast(builder.gep(item, [offset]), vector_type.as_pointer()) for item in starts
            )
            products = builder.fmul(weights, builder.load(other, align=8))
            builder.store(builder.fsub(builder.load(target, align=8), products), target, align=8)

    return types.void(
        types.float64[:, ::1], types.int64, types.int64, types.int64, types.float64
    ), generate_code
