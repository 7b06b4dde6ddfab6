"""Exact integer sums over the features of a cohort's records, whatever the row order or thread count."""

import math
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import MISSING_CODE, CohortTable
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.numerics.products import add_gram, count_gram_sums, limit_row_count, list_gram_indices
from fedcausal.numerics.simd import REGISTER_LANE_COUNT
from fedcausal.numerics.tiles import (
    SEGMENT_WIDTH,
    Lookups,
    Tile,
    allocate_tile,
    build_lookups,
    look_up_features,
)
from fedcausal.protocol.dictionary import Variable
from fedcausal.queries.encoder import BlockEncoder
from fedcausal.queries.features import FEATURE_UNIT, FeatureMap
from fedcausal.queries.moment import runs
from fedcausal.queries.moment.norm_bound import NORM_BIN_COUNT, NormBound, count_squared_norms
from fedcausal.queries.moment.pair_counts import count_pairs
from fedcausal.queries.moment.run_plan import pack_totals, plan_runs
from fedcausal.queries.passes import sum_over_blocks
from fedcausal.queries.sparse_codes import SparseReader, sum_squared_norms


class FeatureReader:
    """A record's features are the intercept, then the rows of each variable's table, in order."""

    def __init__(
        self, table: CohortTable, variables: Sequence[Variable], feature_maps: Sequence[FeatureMap]
    ) -> None:
        used = [index for index, feature_map in enumerate(feature_maps) if len(feature_map.table)]
        self._table = table
        grids = [feature_maps[index].grid for index in used]
        self._encoder = BlockEncoder(table, [variables[index] for index in used], grids)
        self._missing_codes = np.array(
            [grid.cell_count if grid else MISSING_CODE for grid in grids], np.uint16
        )
        self._reader = SparseReader(self._encoder, table.block_count)
        self._tables = tables = [feature_maps[index].table for index in used]
        self.feature_count = 1 + sum(map(len, tables))
        code_count = max((table.shape[1] for table in tables), default=1)
        self._squared_norms = np.zeros((len(tables), code_count), np.int64)
        for index, values in enumerate(tables):
            self._squared_norms[index, : values.shape[1]] = (values.astype(np.int64) ** 2).sum(axis=0)
        self.max_squared_norm = FEATURE_UNIT**2 + int(self._squared_norms.max(axis=1).sum(dtype=np.int64))

    def count_squared_norms(self, thread_count: int) -> NDArray[np.int64]:
        """Return the histogram of the records' squared norms."""

        def count_blocks(block_indices: Iterator[int]) -> NDArray[np.int64]:
            counts = np.zeros(NORM_BIN_COUNT, np.int64)
            for block, sparse in self._reader.iterate_blocks(block_indices):
                counts += count_squared_norms(sum_squared_norms(sparse, block.row_count, self._squared_norms))
            return counts

        return sum_over_blocks(self._table, count_blocks, thread_count, self._reader.working_bytes)

    def compute_sums(
        self, bound: NormBound, thread_count: int
    ) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return two packed lower triangles.

        They are the Gram matrix of the scaled records, and the number of records that have each pair of
        the variables with features.
        """
        plan = plan_runs(self._tables, self._reader.sample) if self._reader.sample.size else None
        lookups = build_lookups(self._tables, range(len(self._tables)), 1)
        max_magnitude = max(int(np.abs(table).max(initial=FEATURE_UNIT)) for table in self._tables)
        max_magnitude = math.ceil(max_magnitude * math.sqrt(bound.squared_norm / bound.threshold))
        chunk_size, gram_indices = limit_row_count(max_magnitude), list_gram_indices(self.feature_count)
        needs_norms = bound.threshold < self.max_squared_norm
        pair_count = len(self._missing_codes) * (len(self._missing_codes) + 1) // 2

        def sum_blocks(block_indices: Iterator[int]) -> NDArray[np.int64]:
            tile, pair_counts = allocate_tile(self.feature_count), np.zeros(pair_count, np.int64)
            sums = np.zeros(count_gram_sums(self.feature_count), np.int64)
            workspace = runs.allocate_workspace(plan.program) if plan else None
            for block, sparse in self._reader.iterate_blocks(block_indices):
                count_pairs(sparse, block.row_count, self._missing_codes, pair_counts)
                norms, dense_block = np.zeros(block.row_count, np.int64), block
                if needs_norms:
                    norms = sum_squared_norms(sparse, block.row_count, self._squared_norms)
                if plan:
                    # The features of a scaled record are no lookups, so it needs the dense kernel.
                    rows = np.flatnonzero(norms > bound.threshold).astype(np.uint16)
                    runs.add_block(plan.program, sparse, block.row_count, rows, workspace)
                    dense_block, norms = block.select_rows(rows), norms[rows]
                codes = self._encoder.encode_values(dense_block)
                _add_block(codes, norms, bound, lookups, chunk_size, tile, sums)
            gram = sums[gram_indices]
            if plan and workspace:
                gram += pack_totals(plan, workspace)
            return np.append(gram, pair_counts)

        thread_bytes = self._reader.working_bytes + 20 * self.feature_count * (self.feature_count + 512)
        sums = sum_over_blocks(self._table, sum_blocks, thread_count, thread_bytes)
        return sums[:-pair_count], sums[-pair_count:]


@compile_kernel
def _add_block(
    codes: NDArray[np.uint16],
    squared_norms: NDArray[np.int64],
    bound: NormBound,
    lookups: Lookups,
    chunk_size: int,
    tile: Tile,
    sums: NDArray[np.int64],
) -> None:
    """The dense kernel: add the products of all features of every record."""
    feature_count = len(tile) - SEGMENT_WIDTH
    for start in range(0, len(squared_norms), chunk_size):
        row_count = min(chunk_size, len(squared_norms) - start)
        look_up_features(lookups, codes, start, start + row_count, tile)
        for row in range(row_count):
            tile[0, row] = FEATURE_UNIT
            if squared_norms[start + row] > bound.threshold:
                # Rounding toward 0 keeps the scaled record within the bound.
                factor = np.sqrt(bound.squared_norm / squared_norms[start + row])
                for column in range(feature_count):
                    tile[column, row] = np.int16(tile[column, row] * factor)
        for row in range(row_count, row_count + -row_count % REGISTER_LANE_COUNT):
            for column in range(feature_count):
                tile[column, row] = 0
        add_gram(tile, 0, feature_count, 0, row_count, sums)
