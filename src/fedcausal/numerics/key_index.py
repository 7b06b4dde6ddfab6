"""A hash index from test keys to their positions in insertion order. See journal/decided-tests.md."""

import os
from typing import Any

import numpy as np
from llvmlite import ir
from numba import njit, types
from numba.core import cgutils
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.test_keys import MAX_REGRESSION_COUNT
from fedcausal.protocol.tester import Method, TestBatch

ABSENT = -1
_PREFETCH_DISTANCE = 32
_MAX_LOAD_FACTOR = 0.7
# Up to this size a table grows eightfold, because copying it costs more than filling it.
_FAST_GROWTH_SLOT_COUNT = 1 << 21
_POSITION_MASK = np.uint64(0xFFFFFFFF)

# A key's hash is the sum of one random 128-bit term for each of its variables, chosen by the variable's
# role: X under each method, Y, conditioner or restriction. No hash is stored or ordered, so no result
# depends on the terms.
_Y_ROLE, _GIVEN_ROLE, _RESTRICTION_ROLE, _ROLE_COUNT = range(len(Method), len(Method) + 4)
_TERM_COUNT = max(4096, MAX_REGRESSION_COUNT)
_TERMS = np.frombuffer(bytearray(os.urandom(16 * _ROLE_COUNT * _TERM_COUNT)), np.uint64)
_TERMS = _TERMS.reshape(_ROLE_COUNT, _TERM_COUNT, 2)


class KeyIndex:
    """Identifies a key by 96 bits of its hash: among 10^8 keys, a collision has probability 10^-13."""

    def __init__(self) -> None:
        self._count = 0
        # Open addressing with linear probing. A slot holds a hash whose lowest 32 bits are replaced by
        # its position plus 1, or zeros. So a probe reads one cache line.
        self._slots = np.zeros((2, 2), np.uint64)

    def __len__(self) -> int:
        return self._count

    def find_positions(self, hashes: NDArray[np.uint64]) -> NDArray[np.intp]:
        positions = np.empty(len(hashes), np.intp)
        _find_positions(self._slots, hashes, positions)
        return positions

    def add_hashes(self, hashes: NDArray[np.uint64]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Give each new hash the next position. Return each row's position, and the rows that took one."""
        start = self._count
        positions, new_rows = self._insert_hashes(hashes, counts_repeats=False)
        return positions, new_rows[: self._count - start]

    def append_hashes(self, hashes: NDArray[np.uint64]) -> None:
        """Give each row the next position. A repeated hash is still found at its first position."""
        self._insert_hashes(hashes, counts_repeats=True)

    def truncate_positions(self, count: int) -> None:
        """Remove the hashes whose position is `count` or more."""
        self._count = min(self._count, count)
        self._rebuild_slots(len(self._slots))

    def _insert_hashes(
        self, hashes: NDArray[np.uint64], counts_repeats: bool
    ) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        min_slot_count = int((self._count + len(hashes)) / _MAX_LOAD_FACTOR) + 1
        if min_slot_count > len(self._slots):
            min_slot_count = max(min_slot_count, min(8 * len(self._slots), _FAST_GROWTH_SLOT_COUNT))
            self._rebuild_slots(1 << (min_slot_count - 1).bit_length())
        positions, new_rows = np.empty(len(hashes), np.intp), np.empty(len(hashes), np.intp)
        self._count = _insert_hashes(self._slots, self._count, hashes, counts_repeats, positions, new_rows)
        return positions, new_rows

    def _rebuild_slots(self, slot_count: int) -> None:
        slots = np.zeros((slot_count, 2), np.uint64)
        _copy_slots(self._slots, self._count, slots)
        self._slots = slots


def hash_keys(batch: TestBatch) -> NDArray[np.uint64]:
    """Return shape (count, 2). The hash does not depend on the padding width, and differs by process."""
    hashes = np.empty((len(batch), 2), np.uint64)
    _hash_keys(_TERMS, int(batch.method), *batch.get_columns(), hashes)
    return hashes


@compile_cached()
def _hash_keys(
    terms: NDArray[np.uint64],
    method: int,
    x: NDArray[np.int16],
    y: NDArray[np.int16],
    z: NDArray[np.int16],
    restriction: NDArray[np.int16],
    hashes: NDArray[np.uint64],
) -> None:
    # The mask keeps the variables of a damaged segment within `terms`.
    mask = _TERM_COUNT - 1
    for row in range(len(x)):
        first = terms[method, x[row] & mask, 0] + terms[_Y_ROLE, y[row] & mask, 0]
        second = terms[method, x[row] & mask, 1] + terms[_Y_ROLE, y[row] & mask, 1]
        for column in range(z.shape[1]):
            if z[row, column] < 0:
                break
            first += terms[_GIVEN_ROLE, z[row, column] & mask, 0]
            second += terms[_GIVEN_ROLE, z[row, column] & mask, 1]
        for column in range(restriction.shape[1]):
            if restriction[row, column] < 0:
                break
            first += terms[_RESTRICTION_ROLE, restriction[row, column] & mask, 0]
            second += terms[_RESTRICTION_ROLE, restriction[row, column] & mask, 1]
        hashes[row, 0], hashes[row, 1] = first, second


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
def _get_home_slot(first: np.uint64, slot_count: int) -> int:
    """The slot rises with the hash, so copying to a larger table reads and writes in order."""
    return np.intp((first >> np.uint64(32)) * np.uint64(slot_count) >> np.uint64(32))  # type: ignore[return-value]


@njit(inline="always")
def _find_slot(slots: NDArray[np.uint64], first: np.uint64, second: np.uint64) -> int:
    """Return the slot that holds the hash, or else the empty slot that ends its probe sequence."""
    slot = _get_home_slot(first, len(slots))
    while slots[slot, 1] and (slots[slot, 0] != first or slots[slot, 1] ^ second > _POSITION_MASK):
        slot = (slot + 1) & (len(slots) - 1)
    return slot


@compile_cached()
def _insert_hashes(
    slots: NDArray[np.uint64],
    count: int,
    hashes: NDArray[np.uint64],
    counts_repeats: bool,
    positions: NDArray[np.intp],
    new_rows: NDArray[np.intp],
) -> int:
    """Return the number of positions in use, which was `count`."""
    new_count = 0
    for row in range(len(hashes)):
        later_row = min(row + _PREFETCH_DISTANCE, len(hashes) - 1)
        _prefetch_row(slots, _get_home_slot(hashes[later_row, 0], len(slots)))
        slot = _find_slot(slots, hashes[row, 0], hashes[row, 1])
        if slots[slot, 1]:
            count += counts_repeats
        else:
            count += 1
            slots[slot, 0] = hashes[row, 0]
            slots[slot, 1] = hashes[row, 1] & ~_POSITION_MASK | np.uint64(count)
            new_rows[new_count] = row
            new_count += 1
        positions[row] = np.intp(slots[slot, 1] & _POSITION_MASK) - 1
    return count


@compile_cached()
def _find_positions(
    slots: NDArray[np.uint64], hashes: NDArray[np.uint64], positions: NDArray[np.intp]
) -> None:
    for row in range(len(hashes)):
        later_row = min(row + _PREFETCH_DISTANCE, len(hashes) - 1)
        _prefetch_row(slots, _get_home_slot(hashes[later_row, 0], len(slots)))
        slot = _find_slot(slots, hashes[row, 0], hashes[row, 1])
        positions[row] = np.intp(slots[slot, 1] & _POSITION_MASK) - 1


@compile_cached()
def _copy_slots(source: NDArray[np.uint64], count: int, target: NDArray[np.uint64]) -> None:
    """Copy the slots whose position is under `count`."""
    for index in range(len(source)):
        if 0 < np.intp(source[index, 1] & _POSITION_MASK) <= count:
            slot = _find_slot(target, source[index, 0], source[index, 1])
            target[slot, 0], target[slot, 1] = source[index, 0], source[index, 1]
