"""The inner loop of matrix products and eliminations. See journal/search-time.md."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_subroutine
from fedcausal.numerics.simd import broadcast_value, get_array_data

# `subtract_rows` is fastest on a multiple of this many values.
ROW_ALIGNMENT = 8
_LANE_COUNTS = (4 * ROW_ALIGNMENT, 2 * ROW_ALIGNMENT, ROW_ALIGNMENT, 1)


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
