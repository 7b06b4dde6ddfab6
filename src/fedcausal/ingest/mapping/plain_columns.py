"""Converts a block's plain numeric columns in one call of a kernel, without the interpreter lock.

A column is plain if its converter only looks up small integers, or only checks the bounds of floats. A column
with any other value is left to its converter, which also describes the errors.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedcausal.ingest.buffers import allocate_array
from fedcausal.ingest.table import Column
from fedcausal.numerics.columns import convert_address
from fedcausal.numerics.compilation import compile_kernel, compile_subroutine

INVALID_CODE = 254
# Read without its sign, a negative integer of any width is at least this.
MAX_LOOKUP_SIZE = 128

_INTEGER_SIZES = {
    getattr(pa, f"{sign}int{8 * size}")().id: size for sign in ("", "u") for size in (1, 2, 4, 8)
}
_FLOAT_SIZES = {pa.float32().id: 4, pa.float64().id: 8}


class PlainRule(NamedTuple):
    # For a discrete variable: the code of a null, then those of the integers from 0 on.
    codes: NDArray[np.uint8] | None = None
    # For a continuous one, as float32.
    lower: float = 0.0
    upper: float = 0.0


def convert_plain_columns(
    rules: Sequence[PlainRule | None], arrays: Sequence[pa.Array]
) -> list[Column | None]:
    """Return None for each array that is not plain."""
    columns: list[Column | None] = [None] * len(arrays)
    indices, layouts, bounds, row_count = [], [], [], len(arrays[0]) if arrays else 0
    for index, (rule, array) in enumerate(zip(rules, arrays, strict=True)):
        if rule is None or not row_count or len(array) != row_count or array.offset % 8:
            continue
        if size := (_FLOAT_SIZES if rule.codes is None else _INTEGER_SIZES).get(array.type.id):
            validity, values = array.buffers()
            validity_address = validity.address + array.offset // 8 if array.null_count else 0
            lookup = (0, 0) if rule.codes is None else (rule.codes.ctypes.data, len(rule.codes))
            indices.append(index)
            layouts.append((values.address + size * array.offset, size, validity_address, *lookup))
            bounds.append((rule.lower, rule.upper))
    if indices:
        discrete_count = sum(layout[-1] > 0 for layout in layouts)
        codes = allocate_array((discrete_count, row_count), np.uint8)
        numbers = allocate_array((len(indices) - discrete_count, row_count), np.float32)
        is_valid = _convert_columns(np.array(layouts, np.intp), np.array(bounds, np.float32), codes, numbers)
        code_rows, number_rows = iter(codes), iter(numbers)
        for index, layout, flag in zip(indices, layouts, is_valid.tolist(), strict=True):
            column: Column = next(code_rows) if layout[-1] else next(number_rows)
            columns[index] = column if flag else None
    return columns


@compile_kernel
def _convert_columns(
    layouts: NDArray[np.intp], bounds: NDArray[np.float32], codes: Column, numbers: Column
) -> NDArray[np.bool_]:
    """A layout has the values' address and size, the bitmap's address, and the lookup's address and size."""
    row_count, discrete_count = codes.shape[1], 0
    is_valid, flag_words = np.empty(len(layouts), np.bool_), np.empty((row_count + 7) // 8, np.uint64)
    is_present = flag_words.view(np.uint8)
    for index in range(len(layouts)):
        pointer, size, lookup_size = convert_address(layouts[index, 0]), layouts[index, 1], layouts[index, 4]
        _expand_bits(layouts[index, 2], flag_words)
        if lookup_size:
            column = codes[discrete_count]
            if size == 1:
                _narrow_integers(numba.carray(pointer, row_count, np.uint8), is_present, column)
            elif size == 2:
                _narrow_integers(numba.carray(pointer, row_count, np.uint16), is_present, column)
            elif size == 4:
                _narrow_integers(numba.carray(pointer, row_count, np.uint32), is_present, column)
            else:
                _narrow_integers(numba.carray(pointer, row_count, np.uint64), is_present, column)
            lookup = numba.carray(convert_address(layouts[index, 3]), lookup_size, np.uint8)
            is_valid[index] = _look_up_codes(lookup, column)
            discrete_count += 1
        else:
            output, lower, upper = numbers[index - discrete_count], bounds[index, 0], bounds[index, 1]
            if size == 4:
                _narrow_floats(numba.carray(pointer, row_count, np.float32), is_present, output)
            else:
                _narrow_floats(numba.carray(pointer, row_count, np.float64), is_present, output)
            is_outside = False
            for row in range(row_count):
                is_outside |= (output[row] < lower) | (output[row] > upper)
            is_valid[index] = not is_outside
    return is_valid


@compile_subroutine
def _expand_bits(address: int, flag_words: NDArray[np.uint64]) -> None:
    """Make byte i of `flag_words` 0 if bit i at `address` is. Without an address, every row is present."""
    bits = numba.carray(convert_address(address), len(flag_words), np.uint8)
    for index in range(len(flag_words)):
        byte = np.uint64(bits[index] if address else np.uint8(255))
        flag_words[index] = (byte * np.uint64(0x0101010101010101)) & np.uint64(0x8040201008040201)


@compile_subroutine
def _narrow_integers(values: Column, is_present: NDArray[np.uint8], output: Column) -> None:
    """Write each row's index in the lookup."""
    for row in range(len(output)):
        index = np.uint8(min(np.uint64(values[row]), np.uint64(MAX_LOOKUP_SIZE)) + np.uint64(1))
        output[row] = index if is_present[row] else np.uint8(0)


@compile_subroutine
def _narrow_floats(values: Column, is_present: NDArray[np.uint8], output: Column) -> None:
    for row in range(len(output)):
        value = np.float32(values[row])
        output[row] = value if is_present[row] else np.float32(np.nan)


@compile_subroutine
def _look_up_codes(lookup: NDArray[np.uint8], column: Column) -> bool:
    """Replace each index by its code, and return whether all have a valid one."""
    largest = np.uint8(0)
    for row in range(len(column)):
        largest = max(largest, column[row])
    if largest >= len(lookup):
        return False
    if largest <= 2:
        # Most variables are binary, and this loop vectorizes.
        null, first, second = lookup[0], lookup[1], lookup[2]
        for row in range(len(column)):
            column[row] = null if column[row] == 0 else first if column[row] == 1 else second
    else:
        for row in range(len(column)):
            column[row] = lookup[column[row]]
    is_invalid = False
    for row in range(len(column)):
        is_invalid |= column[row] == INVALID_CODE
    return not is_invalid
