"""A hash index from test keys to their positions in insertion order."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.kernels import compile_cached
from fedcausal.protocol.tester import TestBatch

ABSENT = -1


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
        return _find_positions(self._slots, self._hashes, hashes)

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
        for variable in z[row]:
            if variable >= 0:
                low, high = _absorb_value(low, high, np.int64(variable))
        for variable in restriction[row]:
            if variable >= 0:
                low, high = _absorb_value(low, high, np.int64(variable) | (1 << 16))
        hashes[row, 0], hashes[row, 1] = low, high
    return hashes


@compile_cached()
def _find_slot(slots: NDArray[np.int32], stored: NDArray[np.uint64], low: np.uint64, high: np.uint64) -> int:
    """Return the slot that holds the hash, or else the empty slot that ends its probe sequence."""
    mask = len(slots) - 1
    slot = int(low >> np.uint64(1)) & mask
    while slots[slot] != ABSENT and (stored[slots[slot], 0] != low or stored[slots[slot], 1] != high):
        slot = (slot + 1) & mask
    return slot


@compile_cached()
def _insert_positions(slots: NDArray[np.int32], stored: NDArray[np.uint64], start: int, stop: int) -> None:
    for position in range(start, stop):
        slot = _find_slot(slots, stored, stored[position, 0], stored[position, 1])
        if slots[slot] == ABSENT:
            slots[slot] = position


@compile_cached()
def _find_positions(
    slots: NDArray[np.int32], stored: NDArray[np.uint64], hashes: NDArray[np.uint64]
) -> NDArray[np.int32]:
    positions = np.empty(len(hashes), np.int32)
    for row in range(len(hashes)):
        positions[row] = slots[_find_slot(slots, stored, hashes[row, 0], hashes[row, 1])]
    return positions
