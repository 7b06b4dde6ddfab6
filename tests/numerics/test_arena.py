import numpy as np
import pytest
from numba import njit

from fedcausal.numerics.arena import LINE_LENGTH, allocate_array, reset_arena


@njit
def fill_arrays(arena, lengths):
    """Fill each array with its length, and return their addresses."""
    reset_arena(arena)
    addresses = np.empty(len(lengths), np.int64)
    for index in range(len(lengths)):
        array = allocate_array(arena, (lengths[index],), np.int64)
        addresses[index] = array.ctypes.data
        for position in range(len(array)):
            array[position] = len(array)
    return addresses


@pytest.mark.parametrize("offset", range(LINE_LENGTH))
def test_arrays_are_aligned_and_disjoint(offset):
    lengths = np.array([3, 0, 8, 9, 1])
    arena = np.zeros(offset + lengths.sum() + (len(lengths) + 1) * LINE_LENGTH, np.int64)[offset:]
    assert not (fill_arrays(arena, lengths) % 64).any()
    assert arena[1:][arena[1:] > 0].tolist() == lengths.repeat(lengths).tolist()


def test_array_beyond_the_arena_is_refused():
    memory = np.zeros(64, np.int64)
    with pytest.raises(MemoryError, match="arena is too small"):
        fill_arrays(memory[:32], np.array([16, 16]))
    assert not memory[32:].any()
