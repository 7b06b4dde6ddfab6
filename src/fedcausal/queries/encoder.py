"""Converts blocks of records to integer codes."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.packed import (
    GROUP_SIZE,
    MAX_VALUE_COUNT,
    PackedBlock,
    get_byte_items,
    read_packed_block,
)
from fedcausal.ingest.table import BLOCK_ROW_COUNT, CohortTable
from fedcausal.numerics.columns import convert_address
from fedcausal.numerics.compilation import compile_kernel, compile_shared_subroutine, compile_subroutine
from fedcausal.protocol.dictionary import Variable
from fedcausal.queries.marginal.answer import Grid

# Logarithmic bins span a factor of 4: 128 for each sign. The next two codes are a missing value and 0.
LOGARITHMIC_BIN_COUNT = 256
_POSITIVE_EDGES = np.ldexp(1.0, 2 * np.arange(129) - 127)
LOGARITHMIC_EDGES = np.concatenate([-_POSITIVE_EDGES[:0:-1], [0.0], _POSITIVE_EDGES[1:]])

# The memory of one group's values, of a selection of them, and of the group before it.
GROUP_BYTES = 12 * GROUP_SIZE * BLOCK_ROW_COUNT
# A cell count of 0 selects logarithmic bins.
_GRID_DTYPE = np.dtype(
    [("center", "f4"), ("inverse_scale", "f4"), ("cell_count", "i4"), ("separates_zero", "?")]
)


class Scratch(NamedTuple):
    """The buffers of `index_codes`."""

    # One element for each row.
    byte_items: NDArray[np.uint8]
    items: NDArray[np.uint16]
    # The code of each distinct value.
    codes: NDArray[np.uint16]


class BlockEncoder:
    """Codes a discrete value by its level, and a continuous one by its grid, or else by its magnitude."""

    def __init__(
        self, table: CohortTable, variables: Sequence[Variable], grids: Sequence[Grid | None]
    ) -> None:
        self._table = table
        self._names = [variable.name for variable in variables]
        self.grids = np.array(
            [
                (grid.center, 1 / grid.scale, grid.cell_count, grid.separates_zero)
                if grid
                else (0, 0, 0, False)
                for grid in grids
            ],
            _GRID_DTYPE,
        )
        # The memory of one block's codes, and of the block before it.
        self.working_bytes = 4 * BLOCK_ROW_COUNT * len(variables)
        # The most memory of a result of `read_block`.
        self.block_bytes = BLOCK_ROW_COUNT * sum(1 if variable.is_discrete else 4 for variable in variables)

    def read_block(self, block_index: int) -> PackedBlock:
        return read_packed_block(self._table, block_index, self._names)

    def encode_block(self, block_index: int) -> NDArray[np.uint16]:
        """Return one row of codes for each variable."""
        codes = np.empty((len(self._names), 0), np.uint16)
        for start in range(0, len(self._names), GROUP_SIZE):
            group = slice(start, start + GROUP_SIZE)
            block = read_packed_block(self._table, block_index, self._names[group])
            if not codes.size:
                codes = np.empty((len(self._names), block.row_count), np.uint16)
            _encode_columns(block.layouts, self.grids[group], codes[group])
        return codes

    def encode_values(self, block: PackedBlock) -> NDArray[np.uint16]:
        """Like `encode_block`, for the result of `read_block` or a selection of its rows."""
        codes = np.empty((len(self._names), block.row_count), np.uint16)
        _encode_columns(block.layouts, self.grids, codes)
        return codes


@compile_kernel
def _encode_columns(layouts: NDArray[np.void], grids: NDArray[np.void], codes: NDArray[np.uint16]) -> None:
    byte_items, item_codes = np.empty(codes.shape[1], np.uint8), np.empty(MAX_VALUE_COUNT, np.uint16)
    for index in range(len(layouts)):
        output = codes[index]
        items = index_codes(layouts[index], grids[index], Scratch(byte_items, output, item_codes))
        for row in range(len(output) if layouts[index].value_count else 0):
            output[row] = item_codes[items[row]]


@compile_subroutine
def allocate_scratch(row_count: int) -> Scratch:
    return Scratch(
        np.empty(row_count, np.uint8), np.empty(row_count, np.uint16), np.empty(MAX_VALUE_COUNT, np.uint16)
    )


@compile_shared_subroutine
def index_codes(layout: Any, grid: Any, scratch: Scratch) -> NDArray[np.uint16]:
    """Return each row's index in `scratch.codes`, so that each distinct value is coded once.

    If `layout.value_count` is 0, return `scratch.items` with the rows' codes themselves.
    """
    items = scratch.items
    if not layout.is_discrete:
        address, codes = layout.address, items
        if layout.value_count:
            address, codes = layout.value_address, scratch.codes[: layout.value_count]
        if grid.cell_count:
            _encode_cells(numba.carray(convert_address(address), len(codes), np.float32), grid, codes)
        else:
            _encode_magnitudes(numba.carray(convert_address(address), len(codes), np.uint32), codes)
    if layout.bit_width == 16:
        items = numba.carray(convert_address(layout.address), len(items), np.uint16)
    elif layout.bit_width <= 8:
        byte_items = get_byte_items(layout, scratch.byte_items)
        for row in range(len(items)):
            items[row] = byte_items[row]
    return items


@compile_subroutine
def _encode_cells(values: NDArray[np.float32], grid: Any, codes: NDArray[np.uint16]) -> None:
    center, inverse_scale, separates_zero = grid.center, grid.inverse_scale, grid.separates_zero
    half, limit = np.float32(grid.cell_count / 2), np.float32(1e4)
    missing_code, zero_code = np.float32(grid.cell_count), np.float32(grid.cell_count + 1)
    for index in range(len(values)):
        value = values[index]
        scaled = min(max((value - center) * inverse_scale, -limit), limit)
        position = half + half * scaled / (np.float32(1) + abs(scaled))
        position = position if value == value else missing_code
        position = zero_code if separates_zero & (value == 0) else position
        codes[index] = np.int32(position)


@compile_subroutine
def _encode_magnitudes(bits: NDArray[np.uint32], codes: NDArray[np.uint16]) -> None:
    """Code float32 values, given as their bits, by sign and the upper seven bits of the exponent."""
    for index in range(len(bits)):
        magnitude = bits[index] & np.uint32(0x7FFFFFFF)
        exponent = np.int32(magnitude >> np.uint32(24))
        code = 128 + exponent if magnitude == bits[index] else 127 - exponent
        special_code = LOGARITHMIC_BIN_COUNT + (magnitude == 0)
        codes[index] = special_code if (magnitude == 0) | (magnitude > 0x7F800000) else code
