"""Exact integer sums over the features of a cohort's records, whatever the row order or thread count."""

from collections.abc import Iterator, Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import ThreadpoolController

from fedcausal.citest.features import FEATURE_UNIT, FeatureMap
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.kernels import compile_cached
from fedcausal.site.queries.encoder import BlockEncoder
from fedcausal.site.queries.passes import sum_over_blocks
from fedcausal.site.table import CohortTable

# A squared norm falls in the bin given by the exponent and two mantissa bits of its float32 value.
NORM_BIN_COUNT = 1024
_NORM_BIN_SHIFT = 21
# float32 holds every integer up to this.
_MAX_EXACT_SUM = 2**24
_CHUNK_ROW_COUNT = 2048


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
        self._values = np.zeros((self.feature_count, code_count), np.float32)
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
                bits = self._read_codes(block_index)[1].astype(np.float32).view(np.int32)
                counts += np.bincount(bits >> _NORM_BIN_SHIFT, minlength=NORM_BIN_COUNT)
            return counts

        return sum_over_blocks(self._table, count_blocks, thread_count, self._encoder.working_bytes)

    def compute_gram(self, squared_norm_bound: int, thread_count: int) -> NDArray[np.int64]:
        """Return the packed lower triangle of the Gram matrix, with each record scaled to the bound."""

        def sum_blocks(block_indices: Iterator[int]) -> NDArray[np.int64]:
            accumulator = _GramAccumulator(self.feature_count)
            buffer = np.empty((self.feature_count, _CHUNK_ROW_COUNT + 16), np.float32)
            for block_index in block_indices:
                codes, squared_norms = self._read_codes(block_index)
                for start in range(0, len(squared_norms), _CHUNK_ROW_COUNT):
                    norms = squared_norms[start : start + _CHUNK_ROW_COUNT]
                    _fill_features(
                        codes, start, norms, squared_norm_bound, self._values, self._starts, buffer
                    )
                    accumulator.add_records(buffer[:, : len(norms)])
            return accumulator.sums

        matrix_bytes = 4 * self.feature_count * (2 * self.feature_count + _CHUNK_ROW_COUNT)
        thread_bytes = self._encoder.working_bytes + matrix_bytes
        with _get_blas_controller().limit(limits=1, user_api="blas"):
            return sum_over_blocks(self._table, sum_blocks, thread_count, thread_bytes)

    def _read_codes(self, block_index: int) -> tuple[NDArray[np.uint16], NDArray[np.int64]]:
        """Return the block's codes, with one row for each variable, and each record's squared norm."""
        codes = self._encoder.encode_block(block_index)
        return codes, _sum_squared_norms(codes, self._squared_norms)


class _GramAccumulator:
    def __init__(self, feature_count: int) -> None:
        self.sums = np.zeros(feature_count * (feature_count + 1) // 2, np.int64)
        self._product = np.empty((feature_count, feature_count), np.float32)

    def add_records(self, features: NDArray[np.float32]) -> None:
        """`features` holds integers, with one column for each record.

        By the Cauchy-Schwarz inequality no partial sum exceeds the largest diagonal entry. While that
        is below 2**24, float32 arithmetic is exact in any order of summation.
        """
        np.matmul(features, features.T, out=self._product)
        if self._product.diagonal().max() < _MAX_EXACT_SUM:
            _add_lower_triangle(self._product, self.sums)
        else:
            half = features.shape[1] // 2
            self.add_records(features[:, :half])
            self.add_records(features[:, half:])


@cache
def _get_blas_controller() -> ThreadpoolController:
    return ThreadpoolController()


@compile_cached()
def _sum_squared_norms(codes: NDArray[np.uint16], squared_norms: NDArray[np.int32]) -> NDArray[np.int64]:
    sums = np.full(codes.shape[1], FEATURE_UNIT**2, np.int64)
    for variable in range(len(codes)):
        variable_codes, lookup = codes[variable], squared_norms[variable]
        for row in range(len(sums)):
            sums[row] += lookup[variable_codes[row]]
    return sums


@compile_cached(error_model="numpy")
def _fill_features(
    codes: NDArray[np.uint16],
    start: int,
    squared_norms: NDArray[np.int64],
    squared_norm_bound: int,
    values: NDArray[np.float32],
    feature_starts: NDArray[np.int64],
    features: NDArray[np.float32],
) -> None:
    row_count = len(squared_norms)
    for row in range(row_count):
        features[0, row] = FEATURE_UNIT
    for variable in range(len(codes)):
        chunk_codes = codes[variable, start : start + row_count]
        for feature in range(feature_starts[variable], feature_starts[variable + 1]):
            lookup, output = values[feature], features[feature]
            for row in range(row_count):
                output[row] = lookup[chunk_codes[row]]
    for row in range(row_count):
        if squared_norms[row] > squared_norm_bound:
            # Rounding toward 0 keeps the scaled record within the bound.
            factor = np.sqrt(squared_norm_bound / squared_norms[row])
            for feature in range(len(features)):
                features[feature, row] = np.trunc(features[feature, row] * factor)


@compile_cached()
def _add_lower_triangle(product: NDArray[np.float32], sums: NDArray[np.int64]) -> None:
    for row in range(len(product)):
        source, target = product[row], sums[row * (row + 1) // 2 :]
        for column in range(row + 1):
            target[column] += np.int32(source[column])
