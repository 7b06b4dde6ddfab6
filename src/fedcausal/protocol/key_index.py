"""A hash index from test keys to their positions in insertion order."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import njit, types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.protocol.kernels import compile_cached
from fedcausal.protocol.tester import TestBatch

ABSENT = -1
_PREFETCH_DISTANCE = 12


class KeyIndex:
    """Identifies a key by a 128-bit hash: among 10^9 keys, a collision has probability 10^-21."""

    def __init__(self) -> None:
        self._hashes = np.empty((0, 2), np.uint64)
        self._count = 0
        # Open addressing with linear probing. A slot holds a position in `_hashes`, or ABSENT.
        self._slots = np.full(1, ABSENT, np.int32)

    def __len__(self) -> int:
        return self._count

    def find_positions(self, hashes: NDArray[np.uint64]) -> NDArray[np.int32]:
        positions = np.empty(len(hashes), np.int32)
        _find_positions(self._slots, self._hashes, hashes, positions)
        return positions

    def append_hashes(self, hashes: NDArray[np.uint64]) -> None:
        """Give each hash the next position. A repeated hash is still found at its first position."""
        start, stop = self._count, self._count + len(hashes)
        if stop > len(self._hashes):
            capacity = 1 << (stop - 1).bit_length()
            grown = np.empty((capacity, 2), np.uint64)
            grown[:start] = self._hashes[:start]
            self._hashes = grown
            self._slots = np.full(2 * capacity, ABSENT, np.int32)
            _insert_positions(self._slots, self._hashes, 0, start)
        self._hashes[start:stop] = hashes
        _insert_positions(self._slots, self._hashes, start, stop)
        self._count = stop


def hash_keys(batch: TestBatch) -> NDArray[np.uint64]:
    """Return shape (count, 2). The hash does not depend on the padding width."""
    # Copies give the kernel one signature for sliced, unaligned and read-only arrays alike.
    columns = (np.array(part, np.int16, order="C") for part in (batch.x, batch.y, batch.z, batch.restriction))
    return _hash_keys(int(batch.method), *columns)


def find_first_occurrences(hashes: NDArray[np.uint64]) -> NDArray[np.intp]:
    index = KeyIndex()
    index.append_hashes(hashes)
    return np.flatnonzero(index.find_positions(hashes) == np.arange(len(hashes)))


@compile_cached()
def _absorb_value(low: np.uint64, high: np.uint64, value: int) -> tuple[np.uint64, np.uint64]:
    """Two rounds of a Feistel network, so the 128-bit state stays a bijection of the previous one."""
    low ^= np.uint64(value + 2)
    for _ in range(2):
        mixed = (low ^ (low >> np.uint64(31))) * np.uint64(0x9E3779B97F4A7C15)
        mixed = (mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xD6E8FEB86659FD93)
        low, high = high ^ mixed ^ (mixed >> np.uint64(32)), low
    return low, high


@compile_cached()
def _hash_keys(
    method: int,
    x: NDArray[np.int16],
    y: NDArray[np.int16],
    z: NDArray[np.int16],
    restriction: NDArray[np.int16],
) -> NDArray[np.uint64]:
    hashes = np.empty((len(x), 2), np.uint64)
    for row in range(len(x)):
        pair = (method << 32) | (np.int64(x[row]) << 16) | np.int64(y[row])
        low, high = _absorb_value(np.uint64(0x243F6A8885A308D3), np.uint64(0x13198A2E03707344), pair)
        for column in range(z.shape[1]):
            if z[row, column] >= 0:
                low, high = _absorb_value(low, high, np.int64(z[row, column]))
        for column in range(restriction.shape[1]):
            if restriction[row, column] >= 0:
                low, high = _absorb_value(low, high, np.int64(restriction[row, column]) | (1 << 16))
        hashes[row, 0], hashes[row, 1] = low, high
    return hashes


@intrinsic
def _prefetch_row(typing_context: Any, array_type: Any, row_type: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        array = context.make_array(array_type)(context, builder, arguments[0])
        offset = builder.mul(arguments[1], builder.extract_value(array.strides, 0))
        address = builder.gep(builder.bitcast(array.data, cgutils.voidptr_t), [offset])
        function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        # A read, of data, into every level of the cache. No address can fault.
        builder.call(function, [address, *map(cgutils.int32_t, (0, 3, 1))])
        return context.get_dummy_value()

    return types.void(array_type, types.intp), generate_code


@njit(inline="always")
def _prefetch_probes(
    slots: NDArray[np.int32], stored: NDArray[np.uint64], hashes: NDArray[np.uint64], row: int, stop: int
) -> None:
    """A probe misses the cache twice, at its slot and at the stored hash. Start both loads of later rows."""
    far, near = min(row + 2 * _PREFETCH_DISTANCE, stop - 1), min(row + _PREFETCH_DISTANCE, stop - 1)
    _prefetch_row(slots, _get_home_slot(hashes[far, 0], len(slots)))
    _prefetch_row(stored, slots[_get_home_slot(hashes[near, 0], len(slots))])


@njit(inline="always")
def _get_home_slot(low: np.uint64, slot_count: int) -> int:
    return np.intp(low >> np.uint64(1)) & (slot_count - 1)  # type: ignore[return-value]


@njit(inline="always")
def _find_slot(slots: NDArray[np.int32], stored: NDArray[np.uint64], low: np.uint64, high: np.uint64) -> int:
    """Return the slot that holds the hash, or else the empty slot that ends its probe sequence."""
    mask = len(slots) - 1
    slot = _get_home_slot(low, len(slots))
    while slots[slot] != ABSENT and (stored[slots[slot], 0] != low or stored[slots[slot], 1] != high):
        slot = (slot + 1) & mask
    return slot


@compile_cached(_nrt=False)
def _insert_positions(slots: NDArray[np.int32], stored: NDArray[np.uint64], start: int, stop: int) -> None:
    for position in range(start, stop):
        _prefetch_probes(slots, stored, stored, position, stop)
        slot = _find_slot(slots, stored, stored[position, 0], stored[position, 1])
        if slots[slot] == ABSENT:
            slots[slot] = position


@compile_cached(_nrt=False)
def _find_positions(
    slots: NDArray[np.int32],
    stored: NDArray[np.uint64],
    hashes: NDArray[np.uint64],
    positions: NDArray[np.int32],
) -> None:
    for row in range(len(hashes)):
        _prefetch_probes(slots, stored, hashes, row, len(hashes))
        positions[row] = slots[_find_slot(slots, stored, hashes[row, 0], hashes[row, 1])]
