"""The precision (inverse variance) with which several noisy tables together determine a count.

See journal/bug-tables-average-noise.md for the derivation.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class NoisyTable(NamedTuple):
    # Ascending.
    variable_names: tuple[str, ...]
    # Of one cell's noise.
    precision: float
    # A regression gives a cell of its two responses, but not their margins.
    has_margins: bool = True


class CountPrecision:
    """Bounds what any subset of `tables` reveals about one count.

    `level_counts` has each variable's released counts, with 0 for a gated level. A variable without any is
    treated as constant. `unknown_precision` is the total of further tables whose variables are unknown.
    Every cell of each of `dense_sets` is known to hold many records.
    """

    def __init__(
        self,
        tables: Sequence[NoisyTable],
        level_counts: Mapping[str, NDArray[np.int64]],
        unknown_precision: float = 0.0,
        dense_sets: Collection[tuple[str, ...]] = (),
    ) -> None:
        self._unknown_precision = unknown_precision
        # Every subset of a table's variables has an index. Bit i of a position in a row selects variable i.
        indices: dict[tuple[str, ...], int] = {(): 0}
        rows = [
            [indices.setdefault(subset, len(indices)) for subset in _list_subsets(table.variable_names)]
            for table in tables
        ]
        rows_by_size = defaultdict(list)
        for row in {row[-1]: row for row in rows}.values():
            rows_by_size[len(row)].append(row)
        self._subset_matrices = [np.array(group) for group in rows_by_size.values()]
        self._variable_counts = np.array([len(subset) for subset in indices])
        self._cell_counts, self._effective_cell_counts = _count_cells(indices, level_counts)
        self._may_be_sparse = np.array([subset not in dense_sets for subset in indices])
        # One element for each subset of each table.
        self._subsets = np.array([index for row in rows for index in row], np.int64)
        self._tables = np.repeat(np.arange(len(tables)), [len(row) for row in rows])
        full_sets = [row[-1] for row in rows]
        precisions = np.array([table.precision for table in tables])
        table_precisions = precisions * [table.has_margins for table in tables]
        self._total_precisions = table_precisions / self._cell_counts[full_sets]
        self._effective_precisions = table_precisions / self._effective_cell_counts[full_sets]
        self._regression_precisions = precisions - table_precisions

    def compute_max_precision(self, is_released: NDArray[np.bool_]) -> float:
        """Return the largest precision of a cell of several variables, or of a variable's complete cases."""

        def sum_supersets(precisions: NDArray[np.float64]) -> NDArray[np.float64]:
            weights = (precisions * is_released)[self._tables]
            return np.bincount(self._subsets, weights, len(self._cell_counts)).astype(np.float64)

        interactions = sum_supersets(self._total_precisions) + self._unknown_precision / self._cell_counts
        # This estimate omits the rare levels of other variables, which biases a small cell little.
        averages = sum_supersets(self._effective_precisions) * self._effective_cell_counts
        averages *= self._may_be_sparse
        cells = np.maximum(
            self._compute_unbiased_precisions(interactions), averages + self._unknown_precision
        )
        cells += sum_supersets(self._regression_precisions)
        precisions = np.where(self._variable_counts > 1, cells, interactions)
        return float(precisions[1:].max(initial=0.0))

    def _compute_unbiased_precisions(self, interactions: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return the precision of the best linear unbiased estimate of a cell, for each set of variables V.

        Its variance is the sum, over the subsets U of V, of prod(level_count - 1 for U) / interactions[U],
        divided by the square of V's cell count.
        """
        variances = np.ones(len(interactions))
        for subsets in self._subset_matrices:
            terms = 1 / np.maximum(interactions[subsets], 1e-100)
            for bit in range(subsets.shape[1].bit_length() - 1):
                halves = terms.reshape(len(subsets), -1, 2, 1 << bit)
                halves[:, :, 1] *= self._cell_counts[subsets[:, 1 << bit], None, None] - 1
                halves[:, :, 1] += halves[:, :, 0]
            variances[subsets] = terms
        return self._cell_counts**2 / variances


def select_excess_tables(
    precision: CountPrecision, table_count: int, released_count: int, max_precision: float
) -> list[int]:
    """Return the index of each table that would exceed `max_precision` with the accepted ones before it."""
    is_released = np.arange(table_count) < released_count

    def accept_range(start: int, stop: int) -> list[int]:
        is_released[start:stop] = True
        if start == stop or precision.compute_max_precision(is_released) <= max_precision:
            return []
        is_released[start:stop] = False
        middle = (start + stop) // 2
        return [start] if middle == start else accept_range(start, middle) + accept_range(middle, stop)

    return accept_range(released_count, table_count)


def _list_subsets(names: Sequence[str]) -> list[tuple[str, ...]]:
    subsets: list[tuple[str, ...]] = [()]
    for name in names:
        subsets += [(*subset, name) for subset in subsets]
    return subsets


def _count_cells(
    indices: Mapping[tuple[str, ...], int], level_counts: Mapping[str, NDArray[np.int64]]
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return each subset's number of released cells, and the product of its inverse Simpson indices."""
    factors = {
        name: (int(np.count_nonzero(counts)), 1 / float(np.square(counts / counts.sum()).sum()))
        for name, counts in level_counts.items()
        if counts.any()
    }
    cell_counts, effective_counts = [1.0], [1.0]
    for subset in list(indices)[1:]:
        parent, (level_count, effective_count) = indices[subset[:-1]], factors.get(subset[-1], (1, 1.0))
        cell_counts.append(cell_counts[parent] * level_count)
        effective_counts.append(effective_counts[parent] * effective_count)
    return np.array(cell_counts), np.array(effective_counts)
