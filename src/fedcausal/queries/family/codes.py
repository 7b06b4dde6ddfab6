"""A block's codes. The levels of discrete variables stay packed until the kernel reads a tile.

All codes of a block take 30 MB at 300 variables, so they would go to memory and back.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numba
import numpy as np
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedcausal.ingest.packed import LAYOUT_DTYPE, read_packed_block
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.numerics.columns import convert_address
from fedcausal.numerics.compilation import compile_subroutine
from fedcausal.numerics.simd import CACHE_LINE_SIZE, prefetch_memory
from fedcausal.queries.encoder import BlockEncoder
from fedcausal.queries.family.features import (
    CELL_COUNT,
    MISSING_CELL,
    OUTSIDE_CODE,
    UNKNOWN_CODE,
    FeatureTables,
)
from fedcausal.queries.subgroups import INSIDE, OUTSIDE, UNKNOWN, SubgroupTable

# A variable, and the period of its codes or 0.
Source = tuple[str, float]


class BlockCodes(NamedTuple):
    row_count: int
    # For each source, as in `PackedBlock`. A continuous source's items are its uint16 codes.
    layouts: NDArray[np.void]
    # For each source: the address of each record's uint8 state with respect to its subgroup, or 0.
    state_addresses: NDArray[np.intp]


class CodeReader:
    def __init__(self, table: SubgroupTable, tables: FeatureTables, sources: Sequence[Source]) -> None:
        self._table, self._kept_levels, self._source_count = table, tables.kept_levels, len(sources)
        self._indices = {name: index for index, (name, period) in enumerate(sources) if not period}
        self._periodic_sources = [(index, *source) for index, source in enumerate(sources) if source[1]]
        variables = [tables.marginals[name].variable for name in self._indices]
        continuous = [item for item in variables if not item.is_discrete]
        self._discrete = {item.name: self._indices[item.name] for item in variables if item.is_discrete}
        self._continuous_indices = [self._indices[item.name] for item in continuous]
        self._encoder = BlockEncoder(
            table.source, continuous, [tables.get_grid(item.name) for item in continuous]
        )
        # The levels of one block and of the block before it, each with a selection of its rows.
        self.working_bytes = self._encoder.working_bytes + 4 * BLOCK_ROW_COUNT * len(self._discrete)

    def read_block(self, block_index: int) -> tuple[BlockCodes, list[Any]]:
        """Also return the arrays that hold the memory at the addresses, which the caller must keep."""
        layouts, buffers, row_count = np.zeros(self._source_count, LAYOUT_DTYPE), list[Any](), 0
        layouts["bit_width"] = 16
        if self._discrete:
            buffers.append(levels := read_packed_block(self._table.source, block_index, list(self._discrete)))
            layouts[list(self._discrete.values())], row_count = levels.layouts, levels.row_count
        if self._continuous_indices:
            buffers.append(cells := self._encoder.encode_block(block_index))
            row_count = cells.shape[1]
            offsets = np.arange(len(cells)) * row_count * cells.itemsize
            layouts["address"][self._continuous_indices] = cells.ctypes.data + offsets
        for index, name, period in self._periodic_sources:
            buffers.append(phases := _encode_phases(self._table.read_block(block_index, [name])[0], period))
            layouts["address"][index] = phases.ctypes.data
        state_addresses = np.zeros(self._source_count, np.intp)
        for name, states in self._read_states(block_index).items():
            buffers.append(states)
            state_addresses[self._indices[name]] = states.ctypes.data
        return BlockCodes(row_count, layouts, state_addresses), buffers

    def _read_states(self, block_index: int) -> dict[str, NDArray[np.uint8]]:
        """A record that a filter does not keep is UNKNOWN, also outside the variable's subgroup."""
        states = dict(self._table.read_states(block_index, list(self._indices)))
        for name, is_kept in self._kept_levels.items():
            is_used = np.isin(self._table.read_block(block_index, [name])[0], np.flatnonzero(is_kept))
            states[name] = np.where(is_used, np.uint8(INSIDE), np.uint8(UNKNOWN))
        return states


def _encode_phases(values: NDArray[np.float32], period: float) -> NDArray[np.uint16]:
    cycles = values.astype(np.float64) / period
    cells = np.minimum((cycles - np.floor(cycles)) * CELL_COUNT, CELL_COUNT - 1)
    return np.nan_to_num(cells, nan=MISSING_CELL).astype(np.uint16)


@compile_subroutine
def _locate_item(layout: Any, row_count: int, row: int) -> tuple[int, int, int]:
    """Return the item's address, its first bit, and the number of consecutive items at that bit."""
    if layout.bit_width >= 8:
        return layout.address + row * layout.bit_width // 8, 0, row_count - row
    plane_size = (row_count * layout.bit_width + 63) // 64 * 8
    offset = row % plane_size
    return layout.address + offset, row // plane_size * layout.bit_width, plane_size - offset


@compile_subroutine
def prefetch_codes(block: BlockCodes, source: int, start: int, row_count: int) -> None:
    layout = block.layouts[source]
    items = numba.carray(convert_address(_locate_item(layout, block.row_count, start)[0]), 0, np.uint8)
    for offset in range(0, row_count * max(layout.bit_width // 8, 1), CACHE_LINE_SIZE):
        prefetch_memory(items, offset)


@compile_subroutine
def decode_codes(block: BlockCodes, source: int, start: int, codes: NDArray[np.uint16]) -> None:
    """Fill `codes` for the records from `start` on."""
    layout, filled_count = block.layouts[source], 0
    mask, code_offset = (1 << layout.bit_width) - 1, layout.code_offset
    while filled_count < len(codes):
        address, first_bit, count = _locate_item(layout, block.row_count, start + filled_count)
        output = codes[filled_count : filled_count + count]
        if layout.is_discrete:
            items = numba.carray(convert_address(address), count, np.uint8)
            for row in range(len(output)):
                output[row] = _extract_level(items[row], first_bit, mask, code_offset)
        else:
            cells = numba.carray(convert_address(address), count, np.uint16)
            for row in range(len(output)):
                output[row] = cells[row]
        filled_count += count
    if block.state_addresses[source]:
        states = numba.carray(convert_address(block.state_addresses[source] + start), len(codes), np.uint8)
        for row in range(len(codes)):
            code = np.uint16(UNKNOWN_CODE) if states[row] == UNKNOWN else codes[row]
            codes[row] = np.uint16(OUTSIDE_CODE) if states[row] == OUTSIDE else code


@intrinsic
def _extract_level(typing_context: Any, byte: Any, first_bit: Any, mask: Any, offset: Any) -> Any:
    """Return `((byte >> first_bit & mask) + offset) % 256`. numba's operators would use lanes of 64 bits."""

    def generate_code(context: Any, builder: Any, signature: Any, operands: Any) -> Any:
        item = builder.and_(builder.lshr(*operands[:2]), operands[2])
        return builder.and_(builder.add(item, operands[3]), item.type(255))

    return numba.uint16(*[numba.uint16] * 4), generate_code
