"""A block's columns in their stored form, so that a kernel can decode each one within the CPU's cache.

Decoded columns are three times as large, and every pass would write them to memory and read them back.
"""

from collections.abc import Container, Sequence
from typing import Any, NamedTuple

import numba
import numpy as np
from llvmlite import ir
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.ingest.table import CohortTable, Column
from fedcausal.numerics.columns import convert_address, list_addresses
from fedcausal.numerics.compilation import (
    compile_kernel,
    compile_shared_subroutine,
    compile_subroutine,
    count_bits,
)
from fedcausal.numerics.simd import broadcast_value

# A column has one *item* of `bit_width` bits for each row, from `address` on. A discrete item is the level
# code minus `code_offset`. A continuous item is a float32 if it has 32 bits, and otherwise an index among the
# `value_count` float32 values at `value_address`.
LAYOUT_DTYPE = np.dtype(
    [
        (name, "i8")
        for name in ("address", "bit_width", "is_discrete", "code_offset", "value_address", "value_count")
    ]
)
MAX_VALUE_COUNT = 1 << 14
# Reading this many columns at a time bounds the memory of a table that converts an export. With fewer, 8
# threads spend much of their time passing the interpreter lock.
GROUP_SIZE = 64

_BYTE_ONES = 0x0101010101010101


class PackedBlock(NamedTuple):
    row_count: int
    # One entry of LAYOUT_DTYPE for each column.
    layouts: NDArray[np.void]
    # The arrays that hold the memory at the layouts' addresses.
    buffers: Sequence[NDArray[Any]]

    def select_rows(self, rows: NDArray[np.uint16]) -> "PackedBlock":
        """Each of `rows` must be under `row_count`."""
        layouts = self.layouts.copy()
        item_bytes = int(np.maximum(layouts["bit_width"] // 8, 1).sum())
        buffer = np.empty(item_bytes * len(rows) + 8 * len(layouts), np.uint8)
        _select_items(layouts, self.row_count, rows, buffer)
        return PackedBlock(len(rows), layouts, [*self.buffers, buffer])

    def unpack_column(self, index: int) -> Column:
        return self._replace(layouts=self.layouts[index : index + 1]).unpack_columns()[0]

    def unpack_columns(self) -> list[Column]:
        """Return what `CohortTable.read_block` does."""
        is_discrete = self.layouts["is_discrete"].tolist()
        discrete_count = sum(is_discrete)
        codes = np.empty((discrete_count, self.row_count), np.uint8)
        values = np.empty((len(is_discrete) - discrete_count, self.row_count), np.float32)
        _unpack_columns(self.layouts, codes, values.view(np.uint32))
        codes.flags.writeable = values.flags.writeable = False
        code_rows, value_rows = iter(codes), iter(values)
        return [next(code_rows if flag else value_rows) for flag in is_discrete]


def wrap_columns(columns: Sequence[Column]) -> PackedBlock:
    """Describe decoded columns, without a copy."""
    addresses, layouts = list_addresses(columns), np.zeros(len(columns), LAYOUT_DTYPE)
    layouts["address"], layouts["bit_width"] = addresses[:, 0], 8 * addresses[:, 1]
    layouts["is_discrete"] = addresses[:, 1] == 1
    return PackedBlock(len(columns[0]) if columns else 0, layouts, columns)


def read_packed_block(table: CohortTable, block_index: int, variable_names: Sequence[str]) -> PackedBlock:
    """Return the values of `table.read_block`. They are packed if `table` has a method with this name."""
    if hasattr(table, "read_packed_block"):
        block: PackedBlock = table.read_packed_block(block_index, variable_names)
        return block
    groups = (
        variable_names[start : start + GROUP_SIZE] for start in range(0, len(variable_names), GROUP_SIZE)
    )
    return wrap_columns([column for names in groups for column in table.read_block(block_index, names)])


def read_transformed_block(
    table: CohortTable,
    source: CohortTable,
    transformed_names: Container[str],
    block_index: int,
    variable_names: Sequence[str],
) -> PackedBlock:
    """Read from a `table` whose columns are those of `source`, except for `transformed_names`."""
    own_names = [name for name in variable_names if name in transformed_names]
    if not own_names:
        return read_packed_block(source, block_index, variable_names)
    own = wrap_columns(table.read_block(block_index, own_names))
    other_names = [name for name in variable_names if name not in transformed_names]
    if not other_names:
        return own
    others = read_packed_block(source, block_index, other_names)
    is_own = np.array([name in transformed_names for name in variable_names])
    layouts = np.empty(len(variable_names), LAYOUT_DTYPE)
    layouts[is_own], layouts[~is_own] = own.layouts, others.layouts
    return PackedBlock(own.row_count, layouts, [*own.buffers, *others.buffers])


@compile_kernel
def _unpack_columns(layouts: NDArray[np.void], codes: NDArray[np.uint8], words: NDArray[np.uint32]) -> None:
    discrete_count = 0
    for index in range(len(layouts)):
        if layouts[index].is_discrete:
            decode_levels(layouts[index], codes[discrete_count])
            discrete_count += 1
        else:
            decode_words(layouts[index], words[index - discrete_count])


@compile_shared_subroutine
def decode_words(layout: Any, words: NDArray[np.uint32]) -> None:
    """Write the bits of a continuous column's float32 values."""
    pointer = convert_address(layout.address)
    values = numba.carray(convert_address(layout.value_address), layout.value_count, np.uint32)
    if layout.bit_width == 8:
        _gather_items(values, numba.carray(pointer, len(words), np.uint8), words)
    elif layout.bit_width == 16:
        _gather_items(values, numba.carray(pointer, len(words), np.uint16), words)
    else:
        items = numba.carray(pointer, len(words), np.uint32)
        for row in range(len(words)):
            words[row] = items[row]


@compile_kernel
def _select_items(
    layouts: NDArray[np.void], row_count: int, rows: NDArray[np.uint16], buffer: NDArray[np.uint8]
) -> None:
    """Copy the items of `rows` to `buffer`, and make `layouts` describe the copies."""
    levels, address = np.empty(row_count, np.uint8), np.int64(buffer.ctypes.data)
    for layout in layouts:
        source, target = convert_address(layout.address), convert_address(address)
        if layout.bit_width <= 8:
            items = get_byte_items(layout, levels)
            _gather_items(items, rows, numba.carray(target, len(rows), np.uint8))
            layout.bit_width, layout.code_offset = 8, 0
        elif layout.bit_width == 16:
            indices = numba.carray(source, row_count, np.uint16)
            _gather_items(indices, rows, numba.carray(target, len(rows), np.uint16))
        else:
            words = numba.carray(source, row_count, np.uint32)
            _gather_items(words, rows, numba.carray(target, len(rows), np.uint32))
        layout.address = address
        address += (len(rows) * layout.bit_width + 63) // 64 * 8


@compile_subroutine
def _gather_items(source: Column, indices: Column, output: Column) -> None:
    for index in range(len(indices)):
        output[index] = source[indices[index]]


@compile_subroutine
def get_byte_items(layout: Any, scratch: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Return the level codes or the indices of a column whose items have at most 8 bits.

    `scratch` has one element for each row, and may hold the result.
    """
    if layout.bit_width == 8 and not layout.code_offset:
        return numba.carray(convert_address(layout.address), len(scratch), np.uint8)
    decode_levels(layout, scratch)
    return scratch


@compile_subroutine
def count_set_items(layout: Any, row_count: int) -> int:
    """Return the number of rows whose item is 1, in a column with items of 1 bit."""
    words, count = numba.carray(convert_address(layout.address), (row_count + 63) // 64, np.uint64), 0
    for index in range(len(words)):
        count += count_bits(words[index])
    return count


@intrinsic
def _gather_bits(typing_context: Any, source_address: Any, mask: Any, target_address: Any) -> Any:
    """Store 64 bits, of which bit i says whether byte i of the source has a bit of `mask`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        bytes_type, word_type = ir.VectorType(ir.IntType(8), 64), ir.IntType(64)
        values = builder.load(builder.inttoptr(arguments[0], bytes_type.as_pointer()), align=1)
        masked = builder.and_(values, broadcast_value(builder, arguments[1], 64))
        bits = builder.bitcast(builder.icmp_unsigned("!=", masked, ir.Constant(bytes_type, None)), word_type)
        builder.store(bits, builder.inttoptr(arguments[2], word_type.as_pointer()), align=1)

    return numba.void(numba.int64, numba.uint8, numba.int64), generate_code


@compile_subroutine
def find_set_items(layout: Any, bitmap: NDArray[np.uint64]) -> None:
    """Set the bits of the rows whose item is 1, in a column with items of 1 bit. `bitmap` must just fit."""
    word_count, target = len(bitmap), np.int64(bitmap.ctypes.data)
    words, output = (
        numba.carray(convert_address(layout.address), word_count, np.uint64),
        bitmap.view(np.uint8),
    )
    for plane_index in range(8):
        start = plane_index * word_count
        for index in range(0, word_count - 7, 8):
            _gather_bits(layout.address + 8 * index, np.uint8(1 << plane_index), target + start + index)
        for index in range(word_count & ~7, word_count):
            # The product has the lowest bit of each byte in its highest byte.
            lowest_bits = words[index] >> np.uint64(plane_index) & np.uint64(_BYTE_ONES)
            output[start + index] = lowest_bits * np.uint64(0x0102040810204080) >> np.uint64(56)


@compile_shared_subroutine
def decode_levels(layout: Any, codes: NDArray[np.uint8]) -> None:
    """Byte i of the items holds rows i, i + byte_count and so on, where byte_count is a multiple of 8.

    The 8 bytes of a word are decoded together. LLVM would give each byte a 64-bit lane of its own.
    """
    bit_width, offset, pointer = layout.bit_width, layout.code_offset, convert_address(layout.address)
    word_count, mask = (len(codes) * bit_width + 63) // 64, (1 << bit_width) - 1
    packed, words = (
        numba.carray(pointer, 8 * word_count, np.uint8),
        numba.carray(pointer, word_count, np.uint64),
    )
    masks, offsets = np.uint64(mask) * np.uint64(_BYTE_ONES), np.uint64(offset) * np.uint64(_BYTE_ONES)
    high_bits = np.uint64(_BYTE_ONES) << np.uint64(7)
    for plane_index in range(8 // bit_width):
        plane, shift = (
            codes[plane_index * len(packed) : (plane_index + 1) * len(packed)],
            plane_index * bit_width,
        )
        plane_words = numba.carray(convert_address(np.int64(plane.ctypes.data)), len(plane) // 8, np.uint64)
        for index in range(len(plane_words)):
            values = (words[index] >> np.uint64(shift)) & masks
            # Without the high bits, no byte carries into the next.
            sums = (values & ~high_bits) + (offsets & ~high_bits)
            plane_words[index] = sums ^ ((values ^ offsets) & high_bits)
        for index in range(8 * len(plane_words), len(plane)):
            plane[index] = ((packed[index] >> shift) & mask) + offset
