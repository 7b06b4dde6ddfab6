"""Scratch arrays for a kernel's inner loop, where `np.empty` and its reference counts would take a third of
the time. Only for kernels.
"""

from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.columns import convert_address
from fedcausal.numerics.compilation import compile_subroutine

# Element 0 is the number of elements in use, including itself.
Arena = NDArray[np.int64]
# The elements of a cache line. An array needs up to this many more than its own, for its alignment.
LINE_LENGTH = 8


@compile_subroutine
def reset_arena(arena: Arena) -> None:
    """Free all arrays of `arena`."""
    arena[0] = 1


@compile_subroutine
def allocate_array(arena: Arena, shape: tuple[int, ...], dtype: type[np.generic]) -> Any:
    """Return an uninitialized array that starts at a cache line. `dtype` has 8 bytes.

    The array holds no reference, so the caller must keep `arena` alive.
    """
    address, length = np.int64(arena.ctypes.data), 1
    for dimension in shape:
        length *= dimension
    start = arena[0] + (-(address // 8 + arena[0]) & (LINE_LENGTH - 1))
    if start + length > len(arena):
        raise MemoryError("the arena is too small for its arrays")
    arena[0] = start + length
    return numba.carray(convert_address(address + 8 * start), shape, dtype)
