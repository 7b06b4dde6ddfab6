"""Two more operations for `numerics.simd`, which they join when the family query moves into the package."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from fedcausal.numerics.simd import _FLOATS, FLOAT_LANES, LANE_COUNT, _call_llvm, _create_generator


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
