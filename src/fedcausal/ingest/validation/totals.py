"""Finds a row of totals by its values, whatever its label and position."""

from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.blocks import map_packed_blocks
from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.mapping_file import VariableMapping
from fedcausal.ingest.packed import PackedBlock, decode_words
from fedcausal.ingest.sources.source import MappedSource
from fedcausal.ingest.table import CohortTable, Column
from fedcausal.numerics.compilation import compile_kernel

# A total is at least this many times each value that it sums. By chance, hardly a value is, and matches too.
_MIN_TOTAL_RATIO = 20
_RELATIVE_TOLERANCE = 1e-4
# Independent sums and maxima, so that their loop vectorizes.
_LANE_COUNT = 256


def check_totals(source: MappedSource, records: CohortTable) -> None:
    """Raise DataError if a value is the sum of all earlier ones, or of all others.

    `records` is a copy of `source`. The first subtotal of a table is the sum of all earlier values too.
    """
    variables = map(source.dictionary.get_variable, records.variable_names)
    finders = {
        v.name: _TotalFinder(source.mapping.resolve_variable(v)) for v in variables if not v.is_discrete
    }
    units = np.array(
        [(finder.mapping.offset, finder.mapping.scale) for finder in finders.values()], np.float64
    )

    def summarize_block(block: PackedBlock) -> tuple[PackedBlock, list[list[float]]]:
        summaries = np.zeros((len(finders), 3))
        _summarize_columns(block.layouts, block.row_count, units, summaries)
        return block, summaries.tolist()

    for block, summaries in map_packed_blocks(summarize_block, records, list(finders)) if finders else ():
        for index, (finder, summary) in enumerate(zip(finders.values(), summaries, strict=True)):
            finder.add_column(partial(block.unpack_column, index), *summary)
    for name, finder in finders.items():
        if (total := finder.find_total()) is not None:
            raise DataError(
                f"{source.name}: the value {total:.7g} of variable {name!r} is the sum of other rows, so "
                "its row holds totals, not a patient; remove the row, or list the value under `valid`",
                f"the column of variable {name!r} seems to hold a total",
            )


@compile_kernel
def _summarize_columns(
    layouts: NDArray[np.void], row_count: int, units: NDArray[np.float64], summaries: NDArray[np.float64]
) -> None:
    """Write each column's sum, and its two largest values or else 0, in the site's unit."""
    totals, largests, second_largests = np.empty(_LANE_COUNT), np.empty(_LANE_COUNT), np.empty(_LANE_COUNT)
    column = np.empty(row_count, np.float32)
    for index in range(len(layouts)):
        decode_words(layouts[index], column.view(np.uint32))
        offset, factor = units[index, 0], 1 / units[index, 1]
        for lane in range(_LANE_COUNT):
            totals[lane] = largests[lane] = second_largests[lane] = 0.0
        for start in range(0, row_count, _LANE_COUNT):
            part = column[start : start + _LANE_COUNT]
            for lane in range(len(part)):
                value = (np.float64(part[lane]) - offset) * factor
                value = value if value == value else 0.0
                totals[lane] += value
                second_largests[lane] = max(second_largests[lane], min(largests[lane], value))
                largests[lane] = max(largests[lane], value)
        total = largest = second_largest = 0.0
        for lane in range(_LANE_COUNT):
            total += totals[lane]
            second_largest = max(second_largest, second_largests[lane], min(largest, largests[lane]))
            largest = max(largest, largests[lane])
        summaries[index, 0], summaries[index, 1], summaries[index, 2] = total, largest, second_largest


class _TotalFinder:
    def __init__(self, mapping: VariableMapping) -> None:
        self.mapping = mapping
        self._sum = self._largest = self._second_largest = 0.0
        # Each value that far exceeds all earlier ones, with their sum.
        self._candidates: list[tuple[float, float]] = []

    def add_column(
        self, read_column: Callable[[], Column], total: float, largest: float, second_largest: float
    ) -> None:
        """Totals are in the site's unit."""
        if largest > _MIN_TOTAL_RATIO * self._largest:
            values = (read_column().astype(np.float64) - self.mapping.offset) / self.mapping.scale
            # No value far exceeds one that is this close to the largest.
            values = values[: np.argmax(values > 2 * largest / _MIN_TOTAL_RATIO) + 1]
            values = values[~np.isnan(values)]
            maxima = np.maximum.accumulate(np.r_[self._largest, values])[:-1]
            for index in np.flatnonzero((values > _MIN_TOTAL_RATIO * maxima) & (maxima > 0)).tolist():
                self._candidates.append((values[index], self._sum + values[:index].sum()))
        self._sum += total
        ascending = sorted([self._second_largest, self._largest, second_largest, largest])
        self._second_largest, self._largest = ascending[-2:]

    def find_total(self) -> float | None:
        candidates = list(self._candidates)
        if self._largest > _MIN_TOTAL_RATIO * self._second_largest > 0:
            candidates.append((self._largest, self._sum - self._largest))
        for value, expected in candidates:
            is_declared = np.isclose(value, self.mapping.valid, rtol=1e-6).any()
            if abs(value - expected) < _RELATIVE_TOLERANCE * value and not is_declared:
                return value
        return None
