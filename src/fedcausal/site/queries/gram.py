"""Exact integer sums over the features of a cohort's records, whatever the row order or thread count."""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.features import FEATURE_UNIT, FeatureMap
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.kernels import compile_cached
from fedcausal.site.queries.encoder import GROUP_BYTES, BlockEncoder
from fedcausal.site.queries.panels import (
    PANEL_WIDTH,
    add_products,
    allocate_panels,
    allocate_tiles,
    pack_triangle,
)
from fedcausal.site.queries.passes import sum_over_blocks
from fedcausal.site.table import CohortTable

# A squared norm falls in the bin given by the exponent and two mantissa bits of its float32 value.
NORM_BIN_COUNT = 1024
_NORM_BIN_SHIFT = 21


def get_norm_bin_edges() -> NDArray[np.float32]:
    """Return the lower edge of every bin of squared norms."""
    return (np.arange(NORM_BIN_COUNT, dtype=np.uint32) << _NORM_BIN_SHIFT).view(np.float32)


class FeatureReader:
    """A record's features are the intercept, then the rows of each variable's table, in order."""

    def __init__(
        self, table: CohortTable, variables: Sequence[Variable], feature_maps: Sequence[FeatureMap]
    ) -> None:
        used = [index for index, feature_map in enumerate(feature_maps) if len(feature_map.table)]
        self._table = table
        self._encoder = BlockEncoder(
            table, [variables[index] for index in used], [feature_maps[index].grid for index in used]
        )
        tables = [feature_maps[index].table for index in used]
        self.feature_count = 1 + sum(map(len, tables))
        code_count = max((table.shape[1] for table in tables), default=1)
        self._values = np.zeros((self.feature_count, code_count), np.int16)
        self._squared_norms = np.zeros((len(tables), code_count), np.int32)
        self._starts = np.cumsum([1, *map(len, tables)])
        for index, values in enumerate(tables):
            self._values[self._starts[index] : self._starts[index + 1], : values.shape[1]] = values
            self._squared_norms[index, : values.shape[1]] = (values.astype(np.int32) ** 2).sum(axis=0)
        self.max_squared_norm = FEATURE_UNIT**2 + int(self._squared_norms.max(axis=1).sum(dtype=np.int64))

    def count_squared_norms(self, thread_count: int) -> NDArray[np.int64]:
        """Return the histogram of the records' squared norms."""

        def count_blocks(block_indices: Iterator[int]) -> NDArray[np.int64]:
            counts = np.zeros(NORM_BIN_COUNT, np.int64)
            for block_index in block_indices:
                squared_norms = np.int64(FEATURE_UNIT**2)
                for indices, codes in self._encoder.encode_groups(block_index):
                    squared_norms = squared_norms + _sum_squared_norms(codes, self._squared_norms[indices])
                bits = squared_norms.astype(np.float32).view(np.int32)
                counts += np.bincount(bits >> _NORM_BIN_SHIFT, minlength=NORM_BIN_COUNT)
            return counts

        return sum_over_blocks(self._table, count_blocks, thread_count, GROUP_BYTES)

    def compute_gram(self, squared_norm_bound: int, thread_count: int) -> NDArray[np.int64]:
        """Return the packed lower triangle of the Gram matrix, with each record scaled to the bound."""
        max_magnitude = max(FEATURE_UNIT, int(self._values.max()), -int(self._values.min()))

        def sum_blocks(block_indices: Iterator[int]) -> NDArray[np.int64]:
            panels = allocate_panels(self.feature_count, max_magnitude)
            tiles = allocate_tiles(len(panels))
            for block_index in block_indices:
                codes = self._encoder.encode_block(block_index)
                squared_norms = np.zeros(codes.shape[1], np.int64)
                if squared_norm_bound < self.max_squared_norm:
                    squared_norms = FEATURE_UNIT**2 + _sum_squared_norms(codes, self._squared_norms)
                _add_block(
                    codes, squared_norms, squared_norm_bound, self._values, self._starts, panels, tiles
                )
            return tiles

        thread_bytes = self._encoder.working_bytes + 4 * self.feature_count * (self.feature_count + 256)
        tiles = sum_over_blocks(self._table, sum_blocks, thread_count, thread_bytes)
        return pack_triangle(tiles, self.feature_count)


@compile_cached()
def _sum_squared_norms(codes: NDArray[np.uint16], squared_norms: NDArray[np.int32]) -> NDArray[np.int64]:
    sums = np.zeros(codes.shape[1], np.int64)
    for variable in range(len(codes)):
        variable_codes, lookup = codes[variable], squared_norms[variable]
        for row in range(len(sums)):
            sums[row] += lookup[variable_codes[row]]
    return sums


@compile_cached(error_model="numpy", _nrt=False)
def _add_block(
    codes: NDArray[np.uint16],
    squared_norms: NDArray[np.int64],
    squared_norm_bound: int,
    values: NDArray[np.int16],
    feature_starts: NDArray[np.int64],
    panels: NDArray[np.int16],
    tiles: NDArray[np.int64],
) -> None:
    for start in range(0, len(squared_norms), 2 * panels.shape[1]):
        row_count = min(2 * panels.shape[1], len(squared_norms) - start)
        for pair in range(panels.shape[1]):
            panels[0, pair, 0, 0] = panels[0, pair, 0, 1] = FEATURE_UNIT
        for variable in range(len(codes)):
            chunk_codes = codes[variable, start : start + row_count]
            for feature in range(feature_starts[variable], feature_starts[variable + 1]):
                lookup, output = values[feature], panels[feature // PANEL_WIDTH]
                lane = np.uintp(feature % PANEL_WIDTH)
                for pair in range(np.uintp(row_count // 2)):
                    output[pair, lane, 0] = lookup[chunk_codes[pair + pair]]
                    output[pair, lane, 1] = lookup[chunk_codes[pair + pair + np.uintp(1)]]
                if row_count % 2:
                    output[row_count // 2, lane, 0] = lookup[chunk_codes[row_count - 1]]
        for row in range(row_count + row_count % 2):
            # The record that completes the last pair is scaled to 0.
            if row == row_count or squared_norms[start + row] > squared_norm_bound:
                factor = 0.0 if row == row_count else np.sqrt(squared_norm_bound / squared_norms[start + row])
                for panel in range(len(panels)):
                    for index in range(PANEL_WIDTH):
                        # Rounding toward 0 keeps the scaled record within the bound.
                        value = panels[panel, row // 2, index, row % 2]
                        panels[panel, row // 2, index, row % 2] = np.int16(value * factor)
        add_products(panels, (row_count + 1) // 2, tiles)
