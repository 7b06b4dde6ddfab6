"""numba options for kernels. None uses `fastmath`, which would make results depend on the CPU."""

from collections.abc import Callable
from typing import Any

from numba import njit, types
from numba.core import cgutils
from numba.extending import intrinsic

from fedcausal.numerics.kernels import compile_cached

compile_kernel = compile_cached(error_model="numpy")
# For a kernel that takes some microseconds. It keeps the interpreter lock, which takes longer to get back.
compile_short_kernel = compile_cached(error_model="numpy", nogil=False)
# For a large subroutine with one caller, whose callees would otherwise be optimized once more.
compile_inline = njit(inline="always")


def compile_subroutine(function: Callable[..., Any]) -> Any:
    """For a function that only kernels call. It is cached with its callers.

    Wrappers for Python would take most of its compilation time, and a real call would copy hundreds of words
    of array descriptors.
    """
    return _compile_without_wrappers(function, forceinline=True)


def compile_shared_subroutine(function: Callable[..., Any]) -> Any:
    """Like `compile_subroutine`, for a function that is too large to copy into each of its callers."""
    return _compile_without_wrappers(function, forceinline=False)


def _compile_without_wrappers(function: Callable[..., Any], forceinline: bool) -> Any:
    """Compile once for all constant arguments. numba would compile again for each value."""
    subroutine = njit(
        error_model="numpy", forceinline=forceinline, no_cpython_wrapper=True, no_cfunc_wrapper=True
    )(function)
    compile_with_numba = subroutine.compile

    def compile_signature(signature: tuple[Any, ...]) -> object:
        return compile_with_numba(
            tuple(item.literal_type if isinstance(item, types.Literal) else item for item in signature)
        )

    subroutine.compile = compile_signature
    return subroutine


@intrinsic
def borrow_arrays(typing_context: Any, values: Any) -> Any:
    """Return the nested tuple `values` with arrays that count no references, like those of `numba.carray`.

    Otherwise each view of an array, and each call that passes it, takes two atomic operations. The caller
    of the kernel must own the arrays, and the kernel must not return them.
    """

    def borrow_value(context: Any, builder: Any, value_type: Any, value: Any) -> Any:
        if isinstance(value_type, types.Array):
            index = context.data_model_manager[value_type].get_field_position("meminfo")
            return builder.insert_value(value, cgutils.get_null_value(value.type.elements[index]), index)
        members = cgutils.unpack_tuple(builder, value) if isinstance(value_type, types.BaseTuple) else []
        for index, member in enumerate(members):
            borrowed = borrow_value(context, builder, value_type[index], member)
            value = builder.insert_value(value, borrowed, index)
        return value

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return borrow_value(context, builder, values, arguments[0])

    return values(values), generate_code


@intrinsic
def count_bits(typing_context: Any, word: Any) -> Any:
    """Return the number of set bits of a uint64."""
    return types.int64(types.uint64), lambda context, builder, signature, words: builder.ctpop(words[0])
