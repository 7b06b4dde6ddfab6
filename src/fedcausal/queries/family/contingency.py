"""Computes the contingency tables of a family query.

A table counts the records that have a released level of each of its variables. A cohort omits a table if it
lacks one of the variables, or if one has a subgroup or a follow-up time, which depend on further columns.

Sensitivity. A record adds the integer multiplier w of a table to at most one of its cells. So the sums change
by at most sqrt(sum(w**2)). The multipliers depend only on the query and on released answers.

Floor. `contingency_floor.py` gives the highest precision of any cell, whose root is the count unit.

Gate. `apply_group_gate` tests the number of records in each table. A cell is protected by the floor.
"""

import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence, Set
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import BLOCK_ROW_COUNT, MISSING_CODE, CohortTable
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.family_queries import MAX_TABLE_CELL_COUNT, Table
from fedcausal.queries.family.complete_cases import GATE_RHO_SHARE
from fedcausal.queries.family.contingency_answer import TableCounts, encode_table_answer
from fedcausal.queries.family.contingency_floor import TablePrecision
from fedcausal.queries.group_gate import apply_group_gate
from fedcausal.queries.marginal.answer import decode_marginals
from fedcausal.queries.moment.copies import list_copy_pairs
from fedcausal.queries.passes import sum_over_blocks

Integers = NDArray[np.int64]

_SUM_RHO_SHARE = 1 - GATE_RHO_SHARE
_MAX_MULTIPLIER = 64
# Tables use their floor share divided by this, because those of several queries gain from each other.
_FLOOR_MARGIN = 2.0
# The cells of this many records are computed at a time, in the CPU's cache.
_TILE_ROW_COUNT = 2048


class TableDesign(NamedTuple):
    """Everything about the tables that is fixed before a record is read."""

    # Of the tables that the cohort can compute, in the query.
    indices: list[int]
    multipliers: Integers
    count_unit: float
    # By variable: whether each level has passed the marginals' count gate.
    is_released: Mapping[str, NDArray[np.bool_]]


def build_table_design(
    dictionary: Dictionary,
    variable_names: Sequence[str],
    marginal_answer: Arrays,
    moment_answer: Arrays,
    tables: Sequence[Table],
    mechanism: Mechanism,
) -> TableDesign:
    """A table whose cells many other tables share gets more noise, so that the rest need only rho's."""
    excluded_names = {item.name for item in dictionary.subgroups} | {
        item.name for item in dictionary.follow_ups
    }
    is_released = {
        item.variable.name: item.level_counts > 0
        for item in decode_marginals(list(map(dictionary.get_variable, variable_names)), marginal_answer)
        if item.level_counts.any() and item.variable.name not in excluded_names
    }
    indices = [index for index, table in enumerate(tables) if is_released.keys() >= set(table.variables)]
    if not indices:
        return TableDesign([], np.zeros(0, np.int64), 0.0, is_released)
    used_names = {name for index in indices for name in tables[index].variables}
    groups = _group_copies(variable_names, moment_answer, used_names)
    level_counts = {groups[name]: int(is_released[name].sum()) for name in sorted(used_names)}
    level_counts |= {group: 2 for group, count in Counter(groups.values()).items() if count > 1}
    cells = TablePrecision(
        [sorted({groups[name] for name in tables[index].variables}) for index in indices], level_counts
    )
    variance = len(indices) / (2 * _SUM_RHO_SHARE * mechanism.rho)
    limits = cells.compute_maxima(np.ones(len(indices))).clip(
        variance * mechanism.floor_share / _FLOOR_MARGIN / mechanism.min_record_count**2
    )
    multipliers = (_MAX_MULTIPLIER * np.sqrt(limits.min() / limits)).astype(np.int64).clip(1)
    count_unit = math.sqrt(_FLOOR_MARGIN * cells.compute_maxima(multipliers * multipliers).max())
    return TableDesign(indices, multipliers, count_unit * (1 + 1e-9), is_released)


def _group_copies(
    variable_names: Sequence[str], moment_answer: Arrays, used_names: Set[str]
) -> dict[str, int]:
    """Return a number for each of `used_names`. Variables that a chain of copies joins have the same."""
    groups = np.arange(len(variable_names))
    for first, second in zip(*list_copy_pairs(variable_names, moment_answer, used_names), strict=True):
        groups[groups == groups[first]] = groups[second]
    return {
        name: int(group) for name, group in zip(variable_names, groups, strict=True) if name in used_names
    }


def compute_table_answer(
    records: CohortTable,
    tables: Sequence[Table],
    design: TableDesign,
    mechanism: Mechanism,
    thread_count: int = 1,
) -> Arrays:
    answers: list[TableCounts | None] = [None] * len(tables)
    if not (used := [tables[index] for index in design.indices]):
        return encode_table_answer(answers)
    sizes = np.array([table.cell_count for table in used])
    starts, counts = np.cumsum(sizes) - sizes, count_cells(records, used, design.is_released, thread_count)
    noisy_counts, deviation = mechanism.add_noise(
        "cells",
        counts * design.multipliers.repeat(sizes),
        l2_sensitivity=math.sqrt(int(np.square(design.multipliers).sum())) * (1 + 1e-9),
        rho_share=_SUM_RHO_SHARE,
        count_unit=design.count_unit,
    )
    has_passed = apply_group_gate("record", np.add.reduceat(counts, starts), mechanism, GATE_RHO_SHARE)
    parts = np.split(noisy_counts, starts[1:])
    for index, part, multiplier, flag in zip(
        design.indices, parts, design.multipliers, has_passed, strict=True
    ):
        if flag:
            answers[index] = TableCounts(part / multiplier, deviation / int(multiplier))
    return encode_table_answer(answers)


def count_cells(
    records: CohortTable,
    tables: Sequence[Table],
    is_released: Mapping[str, NDArray[np.bool_]],
    thread_count: int,
) -> Integers:
    """Return the cells of each table in turn. The last variable's level changes fastest."""
    names = sorted({name for table in tables for name in table.variables})
    rows = {name: row for row, name in enumerate(names)}
    # Any other code puts a record beyond the last cell.
    lookups = np.full((len(names), MISSING_CODE + 1), MAX_TABLE_CELL_COUNT, np.uint16)
    for lookup, name in zip(lookups, names, strict=True):
        levels = np.flatnonzero(is_released[name])
        lookup[levels] = levels
    axes = np.array(
        [
            (rows[name], size)
            for table in tables
            for name, size in zip(table.variables, table.level_counts, strict=True)
        ]
    )
    axis_starts = np.cumsum([0, *(len(table.variables) for table in tables)])
    # Each table has one further cell, for the records that it omits.
    cell_starts = np.cumsum([0, *(table.cell_count + 1 for table in tables)])

    def sum_blocks(block_indices: Iterator[int]) -> Integers:
        counts = np.zeros(cell_starts[-1], np.int64)
        for block_index in block_indices:
            columns = records.read_block(block_index, names)
            codes = np.array([lookup[column] for lookup, column in zip(lookups, columns, strict=True)])
            _add_block(codes, axes, axis_starts, cell_starts, counts)
        return counts

    counts = sum_over_blocks(records, sum_blocks, thread_count, 5 * len(names) * BLOCK_ROW_COUNT)
    return np.delete(counts, cell_starts[1:] - 1)


@compile_kernel
def _add_block(
    codes: NDArray[np.uint16], axes: Integers, axis_starts: Integers, cell_starts: Integers, counts: Integers
) -> None:
    cells = np.empty(_TILE_ROW_COUNT, np.uint32)
    for start in range(0, codes.shape[1], _TILE_ROW_COUNT):
        row_count = min(_TILE_ROW_COUNT, codes.shape[1] - start)
        for table in range(len(axis_starts) - 1):
            cells[:] = 0
            for axis in range(axis_starts[table], axis_starts[table + 1]):
                own_codes, size = codes[axes[axis, 0], start : start + row_count], np.uint32(axes[axis, 1])
                for row in range(row_count):
                    cells[row] = cells[row] * size + own_codes[row]
            own_counts = counts[cell_starts[table] : cell_starts[table + 1]]
            last_cell = np.uint32(len(own_counts) - 1)
            for row in range(row_count):
                own_counts[min(cells[row], last_cell)] += 1
