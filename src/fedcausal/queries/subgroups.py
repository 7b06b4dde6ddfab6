"""Applies the dictionary's `applies_if` to each record, whatever the export holds outside the subgroup."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import MISSING_CODE, CohortTable, Column
from fedcausal.numerics.columns import replace_flagged
from fedcausal.protocol.dictionary import Dictionary

# By variable: its selector, and for each level of the selector whether it is outside the subgroup.
Selectors = Mapping[str, tuple[str, NDArray[np.bool_]]]
# The states of a record with respect to a subgroup. It is unknown if the selector is missing.
INSIDE, OUTSIDE, UNKNOWN = range(3)


def find_selectors(dictionary: Dictionary, variable_names: Sequence[str]) -> Selectors:
    """Only a cohort's approved `variable_names` are read, also as selectors."""
    selectors = {}
    for subgroup in dictionary.subgroups:
        if subgroup.name in variable_names and subgroup.selector in variable_names:
            levels = dictionary.get_variable(subgroup.selector).levels
            is_outside = np.array([level not in subgroup.levels for level in levels])
            selectors[subgroup.name] = (subgroup.selector, is_outside)
    return selectors


class SubgroupTable:
    """A `CohortTable` in which a variable has a value only in the records known to be in its subgroup.

    Exports that hold 0, "no" or nothing elsewhere then give the same sums. A cohort without the selector
    keeps its values. Each output record depends on one input record, so no sensitivity changes.
    """

    def __init__(self, source: CohortTable, selectors: Selectors) -> None:
        self.source, self.selectors = source, selectors
        self.variable_names = source.variable_names
        self.block_count = source.block_count

    @property
    def row_count(self) -> int:
        return self.source.row_count

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        columns = self.source.read_block(block_index, variable_names)
        states = self.read_states(block_index, variable_names)
        return [
            _remove_values(column, states[name]) if name in states else column
            for name, column in zip(variable_names, columns, strict=True)
        ]

    def read_states(self, block_index: int, names: Sequence[str]) -> Mapping[str, NDArray[np.uint8]]:
        """Return each record's state for those of `names` with a selector, whose own subgroup applies too."""
        selectors = {name: self.selectors[name] for name in names if name in self.selectors}
        if not selectors:
            return {}
        selector_names = sorted({selector for selector, _ in selectors.values()})
        codes = dict(zip(selector_names, self.source.read_block(block_index, selector_names), strict=True))
        inherited, states = self.read_states(block_index, selector_names), {}
        # Most variables share a few subgroups.
        by_subgroup: dict[tuple[str, bytes], NDArray[np.uint8]] = {}
        for name, (selector, is_outside) in selectors.items():
            if (key := (selector, is_outside.tobytes())) not in by_subgroup:
                by_code = np.full(MISSING_CODE + 1, UNKNOWN, np.uint8)
                by_code[: len(is_outside)] = np.where(is_outside, OUTSIDE, INSIDE)
                own = by_code.take(codes[selector])
                if selector in inherited:
                    own = np.where(inherited[selector] == INSIDE, own, inherited[selector])
                by_subgroup[key] = own
            states[name] = by_subgroup[key]
        return states


def _remove_values(column: Column, states: NDArray[np.uint8]) -> Column:
    """INSIDE is 0, so `states` flags the other records."""
    result = np.array(column)
    replace_flagged(result, states, np.uint8(MISSING_CODE) if column.itemsize == 1 else np.float32(np.nan))
    result.flags.writeable = False
    return result
