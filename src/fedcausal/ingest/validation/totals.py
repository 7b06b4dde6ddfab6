"""Finds a row of totals by its values, whatever its label and position."""

import numpy as np

from fedcausal.ingest.blocks import DEFAULT_THREAD_COUNT, map_blocks
from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.mapping_file import VariableMapping
from fedcausal.ingest.sources.source import MappedSource
from fedcausal.ingest.table import CohortTable, Column

# A total is at least this many times each value that it sums. By chance, hardly a value is, and matches too.
_MIN_TOTAL_RATIO = 20
_RELATIVE_TOLERANCE = 1e-4


def check_totals(source: MappedSource, records: CohortTable) -> None:
    """Raise DataError if a value is the sum of all earlier ones, or of all others.

    `records` is a copy of `source`. The first subtotal of a table is the sum of all earlier values too.
    """
    variables = map(source.dictionary.get_variable, records.variable_names)
    finders = {
        v.name: _TotalFinder(source.mapping.resolve_variable(v)) for v in variables if not v.is_discrete
    }
    for columns in map_blocks(list, records, DEFAULT_THREAD_COUNT, list(finders)):
        for finder, column in zip(finders.values(), columns, strict=True):
            finder.add_column(column)
    for name, finder in finders.items():
        if (total := finder.find_total()) is not None:
            raise DataError(
                f"{source.name}: the value {total:.7g} of variable {name!r} is the sum of other rows, so "
                "its row holds totals, not a patient; remove the row, or list the value under `valid`",
                f"the column of variable {name!r} seems to hold a total",
            )


class _TotalFinder:
    def __init__(self, mapping: VariableMapping) -> None:
        self._mapping = mapping
        self._sum = self._largest = self._second_largest = 0.0
        # Each value that far exceeds all earlier ones, with their sum.
        self._candidates: list[tuple[float, float]] = []

    def add_column(self, column: Column) -> None:
        """Totals are in the site's unit."""
        values = (column[~np.isnan(column)].astype(np.float64) - self._mapping.offset) / self._mapping.scale
        if values.max(initial=0) > _MIN_TOTAL_RATIO * self._largest:
            maxima = np.maximum.accumulate(np.r_[self._largest, values])[:-1]
            for index in np.flatnonzero((values > _MIN_TOTAL_RATIO * maxima) & (maxima > 0)).tolist():
                self._candidates.append((values[index], self._sum + values[:index].sum()))
        self._sum += values.sum()
        largest = np.r_[self._second_largest, self._largest, values[values > self._second_largest]]
        self._second_largest, self._largest = np.partition(largest, -2)[-2:]

    def find_total(self) -> float | None:
        candidates = list(self._candidates)
        if self._largest > _MIN_TOTAL_RATIO * self._second_largest > 0:
            candidates.append((self._largest, self._sum - self._largest))
        for value, expected in candidates:
            is_declared = np.isclose(value, self._mapping.valid, rtol=1e-6).any()
            if abs(value - expected) < _RELATIVE_TOLERANCE * value and not is_declared:
                return value
        return None
