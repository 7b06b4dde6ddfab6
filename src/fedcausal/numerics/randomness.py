"""Pseudorandom numbers for replicates: functions of integer keys, with the same bits on any machine."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_subroutine
from fedcausal.numerics.kernels import compile_cached


def assign_draw_keys(is_usable: NDArray[np.bool_]) -> NDArray[np.int64]:
    """Number only the usable items, so that an empty or constant column changes no other variable's draws."""
    return np.cumsum(is_usable, dtype=np.int64) - is_usable


@compile_subroutine
def mix_key(state: np.uint64, key: int) -> np.uint64:
    """Return the SplitMix64 output for `state` advanced by `key` + 1 steps."""
    value = np.uint64(state) + np.uint64(key + 1) * np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


@compile_subroutine
def convert_to_normal(bits: np.uint64) -> float:
    """Return the standardized sum of the eight bytes, which is nearly normal."""
    total = 0
    for shift in range(0, 64, 8):
        total += int(np.int64((bits >> np.uint64(shift)) & np.uint64(255)))
    return (total - 1020) / 209.02


@compile_cached()
def draw_keys(replicate: int, keys: NDArray[np.int64]) -> NDArray[np.uint64]:
    bits = np.empty(len(keys), np.uint64)
    for index in range(len(keys)):
        bits[index] = mix_key(mix_key(np.uint64(0), replicate), keys[index])
    return bits
