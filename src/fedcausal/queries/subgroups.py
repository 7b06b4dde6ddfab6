"""Applies the dictionary's `applies_if` to each record, whatever the export holds outside the subgroup."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.packed import PackedBlock, read_transformed_block
from fedcausal.ingest.table import MISSING_CODE, CohortTable, Column
from fedcausal.numerics.compilation import compile_short_kernel
from fedcausal.protocol.dictionary import Dictionary, FollowUp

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

    def __init__(
        self, source: CohortTable, selectors: Selectors, follow_ups: Sequence[FollowUp] = ()
    ) -> None:
        self.source, self.selectors = source, selectors
        # By column of time: its outcomes, if each has a subgroup. The time exists wherever one of them does.
        self._outcome_names: dict[str, list[str]] = {}
        unrestricted_times = {item.time for item in follow_ups if item.name not in selectors}
        for item in follow_ups:
            if item.time not in unrestricted_times:
                self._outcome_names.setdefault(item.time, []).append(item.name)
        self.variable_names = source.variable_names
        self.block_count = source.block_count

    @property
    def row_count(self) -> int:
        return self.source.row_count

    def read_block(self, block_index: int, variable_names: Sequence[str]) -> list[Column]:
        columns = self.source.read_block(block_index, variable_names)
        states = dict(self.read_states(block_index, variable_names))
        for time_name in self._outcome_names.keys() & variable_names:
            # `INSIDE` is the least state.
            outcome_states = self.read_states(block_index, self._outcome_names[time_name])
            states[time_name] = np.minimum.reduce(list(outcome_states.values()))
        return [
            _remove_values(column, states[name]) if name in states else column
            for name, column in zip(variable_names, columns, strict=True)
        ]

    def read_packed_block(self, block_index: int, variable_names: Sequence[str]) -> PackedBlock:
        names = self.selectors.keys() | self._outcome_names.keys()
        return read_transformed_block(self, self.source, names, block_index, variable_names)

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
                own = _find_states(codes[selector], is_outside)
                if selector in inherited:
                    _inherit_states(inherited[selector], own)
                by_subgroup[key] = own
            states[name] = by_subgroup[key]
        return states


def _remove_values(column: Column, states: NDArray[np.uint8]) -> Column:
    result = _keep_inside(
        column, states, np.uint8(MISSING_CODE) if column.itemsize == 1 else np.float32(np.nan)
    )
    result.flags.writeable = False
    return result


@compile_short_kernel
def _keep_inside(column: Column, states: NDArray[np.uint8], missing_value: float) -> Column:
    result = np.empty_like(column)
    for row in range(len(column)):
        value = column[row]
        result[row] = value if states[row] == INSIDE else missing_value
    return result


@compile_short_kernel
def _find_states(codes: NDArray[np.uint8], is_outside: NDArray[np.bool_]) -> NDArray[np.uint8]:
    """A loop for each level vectorizes, and a lookup for each record does not."""
    states = np.full(len(codes), UNKNOWN, np.uint8)
    for level in range(len(is_outside)):
        code, state = np.uint8(level), np.uint8(OUTSIDE if is_outside[level] else INSIDE)
        for row in range(len(codes)):
            earlier_state = states[row]
            states[row] = state if codes[row] == code else earlier_state
    return states


@compile_short_kernel
def _inherit_states(inherited: NDArray[np.uint8], states: NDArray[np.uint8]) -> None:
    for row in range(len(states)):
        own_state = states[row]
        states[row] = own_state if inherited[row] == INSIDE else inherited[row]
