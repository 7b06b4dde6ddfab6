"""The precision (inverse variance) with which several noisy tables together determine a count.

See journal/bugs/tables-average-noise.md and journal/bugs/estimators-compose.md for the derivation.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

# A new table must leave each of its cells room for this share of the precision that margins add to the cell.
# Each later table with one of the cell's variables adds a little, so a cell at the limit excludes them all.
_MARGIN_RESERVE = 0.3


class NoisyTable(NamedTuple):
    # Ascending.
    variable_names: tuple[str, ...]
    # Of one cell's noise.
    precision: float
    # A regression gives a cell of its two responses, but not their margins. If that cell may be small,
    # the bound treats it as a table, which gives no less.
    has_margins: bool = True


class CountPrecision:
    """Bounds what any subset of `tables` reveals about one count.

    The bound holds for every estimate of a cell of the variables V that follows a change of V's cells,
    if the changed records have the other variables in the shares of `level_counts`. So it includes
    estimates that use margins, that omit rare levels, or both. If V is dense, it includes only those that
    follow any change of the records, and those of the records that lack one of V's variables.

    `level_counts` has each variable's released counts, with 0 for a gated level. A variable without any is
    treated as constant. `unknown_precision` is the total of further tables whose variables are unknown.
    Every cell of each of `dense_sets` is known to hold many records. Few records may lack a variable of
    `gated_missing_names`.
    """

    def __init__(
        self,
        tables: Sequence[NoisyTable],
        level_counts: Mapping[str, NDArray[np.int64]],
        unknown_precision: float = 0.0,
        dense_sets: Collection[tuple[str, ...]] = (),
        gated_missing_names: Collection[str] = (),
    ) -> None:
        self._unknown_precision = unknown_precision
        # Every subset of a table's variables has an index. Bit i of a position in a row selects variable i.
        indices: dict[tuple[str, ...], int] = {(): 0}
        rows = [
            [indices.setdefault(subset, len(indices)) for subset in _list_subsets(table.variable_names)]
            for table in tables
        ]
        self._variable_counts = np.array([len(subset) for subset in indices])
        self._cell_counts, self._effective_cell_counts = _count_cells(indices, level_counts)
        gated_sets = {(name,) for name, counts in level_counts.items() if not counts.all()}
        self._has_gated_level = np.array([subset in gated_sets for subset in indices])
        self._has_gated_missing_count = np.array(
            [len(subset) == 1 and subset[0] in gated_missing_names for subset in indices]
        )
        is_dense = np.array([subset in dense_sets for subset in indices])
        self._dense_matrices = _build_subset_matrices(rows, is_dense & (self._variable_counts > 1))
        self._sparse_matrices = _build_subset_matrices(rows, ~is_dense & (self._variable_counts > 1))
        # One element for each subset of each table.
        self._subsets = np.array([index for row in rows for index in row], np.int64)
        self._tables = np.repeat(np.arange(len(tables)), [len(row) for row in rows])
        full_sets = [row[-1] for row in rows]
        precisions = np.array([table.precision for table in tables])
        table_precisions = precisions * [table.has_margins for table in tables]
        self._total_precisions = table_precisions / self._cell_counts[full_sets]
        self._effective_precisions = precisions / self._effective_cell_counts[full_sets]
        self._effective_table_precisions = table_precisions / self._effective_cell_counts[full_sets]
        self._regression_precisions = precisions - table_precisions

    def compute_max_precision(
        self, is_released: NDArray[np.bool_], is_new: NDArray[np.bool_] | None = None
    ) -> float:
        """Return the largest precision of a cell of several variables, or of a variable's complete cases.

        With `is_new`, only counts that share a variable with one of those tables are considered, since the
        others do not depend on them. The cells of those tables then include `_MARGIN_RESERVE`.
        """

        def sum_supersets(precisions: NDArray[np.float64]) -> NDArray[np.float64]:
            weights = (precisions * is_released)[self._tables]
            return np.bincount(self._subsets, weights, len(self._cell_counts)).astype(np.float64)

        is_affected, reserve = np.ones(len(self._cell_counts), np.bool_), 0.0
        if is_new is not None:
            is_affected, reserve = sum_supersets(is_new.astype(np.float64)) > 0, _MARGIN_RESERVE
        totals, effective_totals = map(sum_supersets, (self._total_precisions, self._effective_precisions))
        regressions = sum_supersets(self._regression_precisions)
        averages = effective_totals * self._effective_cell_counts + self._unknown_precision
        table_averages = sum_supersets(self._effective_table_precisions) * self._effective_cell_counts
        table_averages += self._unknown_precision
        # Other tables' complete cases minus these give a gated level, or the records that lack the variable.
        # If that group may be small, omitting other variables' rare levels biases its estimate little.
        complete_cases = np.select(
            [self._has_gated_level, self._has_gated_missing_count],
            [averages / self._cell_counts, table_averages / self._cell_counts],
            totals + self._unknown_precision / self._cell_counts,
        )
        precisions = [complete_cases[is_affected & (self._variable_counts == 1)]]
        for matrix in self._dense_matrices:
            subsets = matrix[is_affected[matrix[:, 1:]].any(axis=1)]
            cells = self._compute_cell_precisions(subsets, totals, self._cell_counts)
            precisions.append(cells + regressions[subsets[:, -1]])
            # In a cell of a dense set's other variables, few records may lack one variable.
            variables = subsets[:, 1 << np.arange(subsets.shape[1].bit_length() - 1)]
            precisions.append(table_averages[subsets[:, -1]] / self._cell_counts[variables].min(axis=1))
        for matrix in self._sparse_matrices:
            subsets = matrix[is_affected[matrix[:, 1:]].any(axis=1)]
            cells = self._compute_cell_precisions(subsets, effective_totals, self._effective_cell_counts)
            margin_gains = cells - averages[subsets[:, -1]]
            precisions.append(cells + reserve * is_affected[subsets[:, -1]] * margin_gains)
        return float(np.concatenate(precisions).max(initial=0.0))

    def _compute_cell_precisions(
        self, subsets: NDArray[np.int32], totals: NDArray[np.float64], divisors: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        """Return the Cramer-Rao bound on the precision of a cell of V, for each row of `subsets`.

        A row lists the subsets U of one set of variables V. A table T counts as a table of the variables that
        it shares with V, with its precision divided by `divisors` of its other variables. `totals[U]` is the
        sum of precision / divisors[T] over the tables that contain U. The variance is the sum over U of
        prod(level_count - 1 for U) / interactions[U], divided by the square of V's cell count. It omits
        the empty U, which takes the number of records as known.
        """
        interactions, weights = totals[subsets], np.ones(subsets.shape)
        for bit in range(subsets.shape[1].bit_length() - 1):
            variables, shape = (
                subsets[:, 1 << bit, None, None],
                (len(subsets), subsets.shape[1] >> (bit + 1), 2, 1 << bit),
            )
            # In the tables that contain this variable of V, its level count replaces its divisor.
            halves, ratios = interactions.reshape(shape), divisors[variables] / self._cell_counts[variables]
            halves[:, :, 0] += (ratios - 1) * halves[:, :, 1]
            halves[:, :, 1] *= ratios
            # A variable with one released level stands for its gated level, which a subtraction gives.
            weights.reshape(shape)[:, :, 0] *= self._cell_counts[variables] > 1
            weights.reshape(shape)[:, :, 1] *= np.maximum(self._cell_counts[variables] - 1, 1)
        interactions += self._unknown_precision / self._cell_counts[subsets]
        variances = (weights / np.maximum(interactions, 1e-100))[:, 1:].sum(axis=1)
        return np.asarray(self._cell_counts[subsets[:, -1]] ** 2 / variances)


def select_excess_tables(
    precision: CountPrecision, table_count: int, released_count: int, max_precision: float
) -> list[int]:
    """Return the index of each table that would exceed `max_precision` with the accepted ones before it."""
    is_released = np.arange(table_count) < released_count

    def accept_range(start: int, stop: int) -> list[int]:
        is_released[start:stop] = True
        is_new = np.arange(table_count) >= start
        if start == stop or precision.compute_max_precision(is_released, is_new) <= max_precision:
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


def _build_subset_matrices(
    rows: Sequence[list[int]], is_selected: NDArray[np.bool_]
) -> list[NDArray[np.int32]]:
    """Return a row with the subsets of each selected set. `rows` has the subsets of each table."""
    is_pending, parts = is_selected.copy(), defaultdict(list)
    for size in {len(row) for row in rows}:
        matrix, positions = np.array([row for row in rows if len(row) == size], np.int32), np.arange(size)
        for position in range(size):
            sets, first_rows = np.unique(matrix[:, position], return_index=True)
            columns = np.flatnonzero(positions & position == positions)
            parts[len(columns)].append(matrix[np.ix_(first_rows[is_pending[sets]], columns)])
            is_pending[sets] = False
    return [matrix for group in parts.values() if len(matrix := np.vstack(group))]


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
