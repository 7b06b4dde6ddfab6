"""Converts blocks of records to integer codes."""

from collections.abc import Iterator, Sequence
from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import BLOCK_ROW_COUNT, CohortTable
from fedcausal.numerics.columns import convert_address, list_addresses
from fedcausal.numerics.compilation import compile_kernel, compile_subroutine
from fedcausal.protocol.dictionary import Variable
from fedcausal.queries.marginal.answer import Grid

# Logarithmic bins span a factor of 4: 128 for each sign. The next two codes are a missing value and 0.
LOGARITHMIC_BIN_COUNT = 256
_POSITIVE_EDGES = np.ldexp(1.0, 2 * np.arange(129) - 127)
LOGARITHMIC_EDGES = np.concatenate([-_POSITIVE_EDGES[:0:-1], [0.0], _POSITIVE_EDGES[1:]])

# With fewer columns in a call, 8 threads spend much of their time passing the interpreter lock.
_GROUP_SIZE = 64
# The memory of one group's values and codes, and of the group before it.
GROUP_BYTES = 12 * _GROUP_SIZE * BLOCK_ROW_COUNT
# A cell count of 0 selects logarithmic bins.
_GRID_DTYPE = np.dtype(
    [("center", "f4"), ("inverse_scale", "f4"), ("cell_count", "i4"), ("separates_zero", "?")]
)


class BlockEncoder:
    """Codes a discrete value by its level, and a continuous one by its grid, or else by its magnitude."""

    def __init__(
        self, table: CohortTable, variables: Sequence[Variable], grids: Sequence[Grid | None]
    ) -> None:
        self._table = table
        self._names = [variable.name for variable in variables]
        self._grids = np.array(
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
        self._groups = [slice(start, start + _GROUP_SIZE) for start in range(0, len(variables), _GROUP_SIZE)]

    def encode_block(self, block_index: int) -> NDArray[np.uint16]:
        """Return one row of codes for each variable."""
        codes = np.empty((len(self._names), 0), np.uint16)
        for group in self._groups:
            columns = self._table.read_block(block_index, self._names[group])
            if not codes.size:
                codes = np.empty((len(self._names), len(columns[0])), np.uint16)
            _encode_columns(list_addresses(columns), self._grids[group], codes[group])
        return codes

    def encode_groups(self, block_index: int) -> Iterator[tuple[slice, NDArray[np.uint16]]]:
        """Yield some variables' indices and codes at a time, in one buffer that stays in the CPU's cache."""
        buffer = np.empty(0, np.uint16)
        for group in self._groups:
            columns = self._table.read_block(block_index, self._names[group])
            if not buffer.size:
                buffer = np.empty((len(columns), len(columns[0])), np.uint16)
            _encode_columns(list_addresses(columns), self._grids[group], buffer[: len(columns)])
            yield group, buffer[: len(columns)]


@compile_kernel
def _encode_columns(addresses: NDArray[np.intp], grids: NDArray[np.void], codes: NDArray[np.uint16]) -> None:
    for index in range(len(addresses)):
        pointer, output = convert_address(addresses[index, 0]), codes[index]
        if addresses[index, 1] == 1:
            levels = numba.carray(pointer, len(output), np.uint8)
            for row in range(len(levels)):
                output[row] = levels[row]
        elif grids[index].cell_count:
            _encode_cells(numba.carray(pointer, len(output), np.float32), grids[index], output)
        else:
            _encode_magnitudes(numba.carray(pointer, len(output), np.uint32), output)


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
