"""Restricts a cohort's records to the dictionary's population."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import CohortTable, Column
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.population import Condition
from fedcausal.queries.selection import SelectedTable


class PopulationTable(SelectedTable):
    """The records of `source` that are in `dictionary.population`.

    Whether a record is kept depends on that record alone, so no sensitivity changes.
    """

    def __init__(self, source: CohortTable, dictionary: Dictionary) -> None:
        assert dictionary.population
        super().__init__(source, self._find_rows)
        self._dictionary, self._population = dictionary, dictionary.population
        # By block index.
        self._row_indices: dict[int, NDArray[np.uint16]] = {}

    def _find_rows(self, block_index: int) -> NDArray[np.uint16]:
        if block_index not in self._row_indices:
            columns = self._source.read_block(block_index, self._population.variable_names)
            masks = list(map(self._evaluate_condition, self._population.conditions, columns))
            self._row_indices[block_index] = np.flatnonzero(np.all(masks, axis=0)).astype(np.uint16)
        return self._row_indices[block_index]

    def _evaluate_condition(self, condition: Condition, column: Column) -> NDArray[np.bool_]:
        """The bounds are rounded like the values, so a value that equals a cut point starts its interval."""
        if condition.levels:
            levels = self._dictionary.get_variable(condition.variable).levels
            return np.isin(column, [levels.index(level) for level in condition.levels])
        lower, upper = map(np.float32, condition.interval)
        return (column >= lower) & (column < upper)
