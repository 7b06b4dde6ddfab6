"""SIMD types for kernels: `LANE_COUNT` values of float32 or of uint16 that stay in registers.

Every operation is one IEEE or integer operation for each lane, so results have the same bits on any
processor. A scalar operand is converted and broadcast. Nothing checks array bounds.
"""

import math
import operator
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable
from numpy.typing import DTypeLike, NDArray

from fedcausal.numerics.kernels import CPU_FEATURES

# The int16 values of one register. Wider vectors would spill the 16 registers of AVX2. No sum depends on it.
REGISTER_LANE_COUNT = 32 if "+avx512bw" in CPU_FEATURES else 16
LANE_COUNT = 2 * REGISTER_LANE_COUNT
CACHE_LINE_SIZE = 64
# pmulhrsw, which LLVM does not derive from portable code.
_ROUNDED_PRODUCT_NAME = (
    "llvm.x86.avx512.pmul.hr.sw.512"
    if "+avx512bw" in CPU_FEATURES
    else "llvm.x86.avx2.pmul.hr.sw"
    if "+avx2" in CPU_FEATURES
    else None
)

# The annotation of a value of either type.
Lanes = Any


class _LanesType(types.Type):
    def __init__(self, element_type: Any) -> None:
        super().__init__(f"{element_type}x{LANE_COUNT}")
        self.element_type = element_type


@register_model(_LanesType)
class _LanesModel(models.PrimitiveModel):
    def __init__(self, manager: Any, lanes_type: _LanesType) -> None:
        element_type = manager.lookup(lanes_type.element_type).get_value_type()
        super().__init__(manager, lanes_type, ir.VectorType(element_type, LANE_COUNT))


FLOAT_LANES, SHORT_LANES = _LanesType(types.float32), _LanesType(types.uint16)
_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
_SHORTS, _INTEGERS = (ir.VectorType(ir.IntType(width), LANE_COUNT) for width in (16, 32))


def allocate_aligned(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """Return zeros that start on a cache line."""
    size = math.prod(shape) * np.dtype(dtype).itemsize
    memory = np.zeros(size + CACHE_LINE_SIZE, np.uint8)
    start = -memory.ctypes.data % CACHE_LINE_SIZE
    return memory[start : start + size].view(dtype).reshape(shape)


def broadcast_value(builder: Any, scalar: Any, lane_count: int = LANE_COUNT) -> Any:
    vector = ir.Constant(ir.VectorType(scalar.type, lane_count), None)
    vector = builder.insert_element(vector, scalar, ir.IntType(32)(0))
    return builder.shuffle_vector(
        vector, vector, ir.Constant(ir.VectorType(ir.IntType(32), lane_count), None)
    )


def shuffle_lanes(builder: Any, first: Any, second: Any, order: Sequence[int]) -> Any:
    indices = ir.Constant(ir.VectorType(ir.IntType(32), len(order)), list(order))
    return builder.shuffle_vector(first, second, indices)


def add_paired_products(builder: Any, slot: Any, first: Any, second: Any) -> None:
    """Add first[2i] * second[2i] + first[2i + 1] * second[2i + 1], of int16 lanes, to the int32 `slot[i]`.

    This portable code becomes one instruction on x86, pmaddwd or vpdpwssd.
    """
    count = first.type.count
    wide_type = ir.VectorType(ir.IntType(32), count)
    products = builder.mul(builder.sext(first, wide_type), builder.sext(second, wide_type))
    halves = (shuffle_lanes(builder, products, products, range(start, count, 2)) for start in (0, 1))
    builder.store(builder.add(builder.load(slot), builder.add(*halves)), slot)


def emit_prefetch(builder: Any, pointer: Any) -> None:
    function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    builder.call(function, [builder.bitcast(pointer, cgutils.voidptr_t), *map(cgutils.int32_t, (0, 3, 1))])


def get_array_data(context: Any, builder: Any, signature: Any, arguments: Any, index: int) -> Any:
    """Return the pointer to the first element of the array `arguments[index]`."""
    return context.make_array(signature.args[index])(context, builder, arguments[index]).data


def _create_generator(generate: Callable[..., Any], lanes_type: _LanesType) -> Callable[..., Any]:
    """Return a code generator that calls `generate` with an IR builder and operands of `lanes_type`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        operands = [
            value
            if value_type == lanes_type
            else broadcast_value(builder, context.cast(builder, value, value_type, lanes_type.element_type))
            for value_type, value in zip(signature.args, arguments, strict=True)
        ]
        return generate(builder, *operands)

    return generate_code


def _define_operator(function: Callable[..., Any], generate: Callable[..., Any]) -> None:
    """Overload the binary operator `function` for float32 lanes."""

    @type_callable(function)
    def create_typer(context: Any) -> Any:
        return lambda first, second: FLOAT_LANES if FLOAT_LANES in (first, second) else None

    for operands in ((_LanesType, _LanesType), (_LanesType, types.Number), (types.Number, _LanesType)):
        lower_builtin(function, *operands)(_create_generator(generate, FLOAT_LANES))


def _create_unary(generate: Callable[..., Any], operand_type: _LanesType, result_type: Any) -> Any:
    generate_code = _create_generator(generate, operand_type)
    return intrinsic(lambda typing_context, values: (result_type(values), generate_code))


def _create_binary(generate: Callable[..., Any], lanes_type: _LanesType) -> Any:
    generate_code = _create_generator(generate, lanes_type)
    return intrinsic(lambda typing_context, first, second: (lanes_type(first, second), generate_code))


def _call_llvm(name: str, return_type: Any) -> Callable[..., Any]:
    def generate(builder: Any, *operands: Any) -> Any:
        function_type = ir.FunctionType(return_type, [operand.type for operand in operands])
        suffix = f"v{LANE_COUNT}{operands[0].type.element.intrinsic_name}"
        function = cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}.{suffix}")
        return builder.call(function, operands)

    return generate


def _select_first(comparison: str) -> Callable[..., Any]:
    return lambda builder, a, b: builder.select(builder.fcmp_ordered(comparison, a, b), a, b)


def _truncate_floats(builder: Any, values: Any) -> Any:
    return builder.trunc(builder.fptosi(values, _INTEGERS), _SHORTS)


def emit_rounded_product(builder: Any, first: Any, second: Any) -> Any:
    """Return `(first * second + 2**14) >> 15` for the int16 lanes of one or two registers."""
    count = first.type.count
    if not _ROUNDED_PRODUCT_NAME:
        wide_type = ir.VectorType(ir.IntType(32), count)
        products = builder.mul(builder.sext(first, wide_type), builder.sext(second, wide_type))
        products = builder.add(products, ir.Constant(wide_type, [2**14] * count))
        return builder.trunc(builder.ashr(products, ir.Constant(wide_type, [15] * count)), first.type)
    if count > REGISTER_LANE_COUNT:
        halves = (
            emit_rounded_product(
                builder, *(shuffle_lanes(builder, item, item, lanes) for item in (first, second))
            )
            for lanes in (range(count // 2), range(count // 2, count))
        )
        return shuffle_lanes(builder, next(halves), next(halves), range(count))
    function_type = ir.FunctionType(first.type, [first.type] * 2)
    function = cgutils.get_or_insert_function(builder.module, function_type, _ROUNDED_PRODUCT_NAME)
    return builder.call(function, [first, second])


_define_operator(operator.add, ir.IRBuilder.fadd)
_define_operator(operator.iadd, ir.IRBuilder.fadd)
_define_operator(operator.sub, ir.IRBuilder.fsub)
_define_operator(operator.mul, ir.IRBuilder.fmul)
_define_operator(operator.truediv, ir.IRBuilder.fdiv)

broadcast_float = _create_unary(lambda builder, values: values, FLOAT_LANES, FLOAT_LANES)
round_lanes = _create_unary(_call_llvm("rint", _FLOATS), FLOAT_LANES, FLOAT_LANES)
compute_square_roots = _create_unary(_call_llvm("sqrt", _FLOATS), FLOAT_LANES, FLOAT_LANES)
# Both return the second operand if either is NaN.
select_smaller = _create_binary(_select_first("<"), FLOAT_LANES)
select_larger = _create_binary(_select_first(">"), FLOAT_LANES)

# These lanes hold int16 in two's complement. The product gives the lower 16 bits.
multiply_low = _create_binary(ir.IRBuilder.mul, SHORT_LANES)
add_saturated = _create_binary(_call_llvm("sadd.sat", _SHORTS), SHORT_LANES)
multiply_rounded = _create_binary(emit_rounded_product, SHORT_LANES)


@intrinsic
def prefetch_memory(typing_context: Any, array: Any, index: Any) -> Any:
    """Start loading the cache line of an element. `index` may be out of bounds."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        emit_prefetch(builder, _get_pointer(context, builder, signature, arguments))

    return types.void(array, index), generate_code


def _get_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    """Return a vector pointer to arguments[0][arguments[1]]. The index is an integer or a tuple."""
    array_type, index_type = signature.args[:2]
    if not isinstance(index_type, types.Integer):
        indices = cgutils.unpack_tuple(builder, arguments[1])
    else:
        indices = [arguments[1]]
    array = context.make_array(array_type)(context, builder, arguments[0])
    pointer = cgutils.get_item_pointer(context, builder, array_type, array, indices)
    vector_type = ir.VectorType(context.get_data_type(array_type.dtype), LANE_COUNT)
    return builder.bitcast(pointer, vector_type.as_pointer())


def _is_supported(array: Any) -> bool:
    return array.layout == "C" and array.dtype in (types.float32, types.int16)


@intrinsic
def load_lanes(typing_context: Any, array: Any, index: Any) -> Any:
    """Return the `LANE_COUNT` elements from `index` on, of a contiguous float32 or int16 array."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        values = builder.load(_get_pointer(context, builder, signature, arguments), align=1)
        return values if array.dtype == types.float32 else builder.sitofp(values, _FLOATS)

    return (FLOAT_LANES(array, index), generate_code) if _is_supported(array) else None


@intrinsic
def load_shorts(typing_context: Any, array: Any, index: Any) -> Any:
    """Like `load_lanes` for an int16 array, without the conversion to float32."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_pointer(context, builder, signature, arguments), align=1)

    return (SHORT_LANES(array, index), generate_code) if _is_supported(array) else None


@intrinsic
def store_lanes(typing_context: Any, array: Any, index: Any, values: Any) -> Any:
    """For an int16 array, `values` must be within its range, and are truncated."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        stored = arguments[2]
        if array.dtype == types.int16 and values == FLOAT_LANES:
            stored = _truncate_floats(builder, stored)
        builder.store(stored, _get_pointer(context, builder, signature, arguments), align=1)

    return (types.void(array, index, values), generate_code) if _is_supported(array) else None


@intrinsic
def multiply_add(typing_context: Any, first: Any, second: Any, addend: Any) -> Any:
    """IEEE's fused operation, which rounds once. A CPU without it computes the same bits in software."""
    return FLOAT_LANES(first, second, addend), _create_generator(_call_llvm("fma", _FLOATS), FLOAT_LANES)


@intrinsic
def unpack_bits(typing_context: Any, word: Any) -> Any:
    """Return bit i of a uint64 in lane i, as 0.0 or 1.0."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        bits = builder.trunc(arguments[0], ir.IntType(LANE_COUNT))
        return builder.uitofp(builder.bitcast(bits, ir.VectorType(ir.IntType(1), LANE_COUNT)), _FLOATS)

    return FLOAT_LANES(types.uint64), generate_code
