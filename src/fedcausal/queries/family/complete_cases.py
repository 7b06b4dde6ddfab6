"""Finds each family's complete cases, and applies the count gate to every group of records that a sum covers.

A sum covers the family's complete cases that also have its *partial* variables: the optional ones with
missing values, and those with a subgroup. A record adds 0 or 1 to the count of each such group.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_subroutine, count_bits
from fedcausal.numerics.tiles import TILE_ROW_COUNT, find_code
from fedcausal.privacy.interface import Mechanism
from fedcausal.queries.family.answer import get_triangle_indices
from fedcausal.queries.family.features import OUTSIDE_CODE, UNKNOWN_CODE, FeatureTables
from fedcausal.queries.family.models import Model
from fedcausal.queries.group_gate import apply_group_gate

Integers = NDArray[np.int64]
Bitmaps = NDArray[np.uint64]

# The operations on a bitmap of rows. Each instruction has four operands.
_INTERSECT, _STORE, _COUNT, _RESET = range(4)
# Stands for variables of disjoint subgroups. Their sums are 0 for any records, so they need no gate.
_EMPTY_GROUP = -1

GATE_RHO_SHARE = 0.08
# The words of one tile's bitmap.
WORD_COUNT = TILE_ROW_COUNT // 64


class CaseProgram(NamedTuple):
    # For each of `CompleteCases.variable_names`.
    missing_codes: NDArray[np.uint16]
    instructions: Integers


class CompleteCases:
    def __init__(self, models: Sequence[Model], tables: FeatureTables) -> None:
        self.variable_names = sorted({name for model in models for name in model.variable_names})
        missing_codes = np.array([tables.get_missing_code(name) for name in self.variable_names], np.uint16)
        # Bitmap 2 i marks the records that have variable i, and 2 i + 1 also those outside its subgroup.
        bitmaps = {name: 2 * index for index, name in enumerate(self.variable_names)}
        instructions, name_counts = [], list[int]()
        # For each model and packed information entry: the index of its group.
        self._entry_groups = []
        for position, model in enumerate(models):
            required = [bitmaps[name] for name in model.outcome_names]
            required += [bitmaps[name] + 1 for name in model.required_names]
            instructions += [(_RESET, 0, 0, 0, 0), *((_INTERSECT, bitmap, 0, 0, 0) for bitmap in required)]
            instructions.append((_STORE, position, 0, 0, 0))
            # Requiring the nearly complete optional variables in every count gives a lower bound on each.
            instructions += [
                (_INTERSECT, bitmaps[name], 0, 0, 0)
                for name in model.optional_names
                if name not in model.partial_names
            ]
            name_sets, entry_sets = _list_partial_sets(model)
            groups = np.full(len(name_sets), _EMPTY_GROUP)
            for index, names in enumerate(name_sets):
                if not tables.are_exclusive([*names, *model.outcome_names]):
                    groups[index] = len(name_counts)
                    name_counts.append(len(names))
                    operands = [bitmaps[name] for name in names] + required[:1] * (4 - len(names))
                    instructions.append((_COUNT, operands[0], operands[1], operands[2], operands[3]))
            self._entry_groups.append(groups[entry_sets])
        self.program = CaseProgram(missing_codes, np.array(instructions, np.int64))
        self._name_counts, self.group_count = np.array(name_counts), len(name_counts)

    def apply_gate(self, counts: Integers, mechanism: Mechanism) -> list[NDArray[np.bool_]]:
        """Return for each model which packed information entries pass. A score has its diagonal's group.

        Groups with several partial variables are the most often empty, so they are tested apart.
        """
        has_passed = np.ones(len(counts) + 1, np.bool_)
        for label, is_member in (("single", self._name_counts <= 1), ("joint", self._name_counts > 1)):
            if is_member.any():
                has_passed[:-1][is_member] = apply_group_gate(
                    f"{label} group", counts[is_member], mechanism, GATE_RHO_SHARE / 2
                )
        return [has_passed[groups] for groups in self._entry_groups]


def _list_partial_sets(model: Model) -> tuple[list[tuple[str, ...]], NDArray[np.intp]]:
    """Return the distinct sets of partial variables, and the index of each packed information entry's set."""
    term_sets: dict[frozenset[str], int] = {}
    partial_names = frozenset(model.partial_names)
    term_indices = np.array(
        [
            term_sets.setdefault(
                partial_names.intersection(item.variable for item in term.factors), len(term_sets)
            )
            for term in model.terms
        ]
    )
    unions: dict[tuple[str, ...], int] = {}
    matrix = np.array(
        [[unions.setdefault(tuple(sorted(a | b)), len(unions)) for b in term_sets] for a in term_sets]
    )
    rows, columns = get_triangle_indices(len(model.terms))
    return list(unions), matrix[term_indices[rows], term_indices[columns]]


@compile_subroutine
def mark_known_rows(
    codes: NDArray[np.uint16], missing_code: int, has_states: bool, has_value: Bitmaps, is_known: Bitmaps
) -> None:
    """Write one variable's two bitmaps, for its `codes` in a tile."""
    find_code(codes, np.int64(missing_code), is_known)
    if has_states:
        find_code(codes, UNKNOWN_CODE, has_value)
        for word in range(WORD_COUNT):
            is_known[word] |= has_value[word]
        find_code(codes, OUTSIDE_CODE, has_value)
    for word in range(WORD_COUNT):
        count = min(len(codes) - 64 * word, 64)
        is_record = ~np.uint64(0) >> np.uint64(64 - count) if count > 0 else np.uint64(0)
        is_known[word] = is_record & ~is_known[word]
        has_value[word] = is_known[word] & ~has_value[word] if has_states else is_known[word]


@compile_subroutine
def intersect_bitmaps(instructions: Integers, bitmaps: Bitmaps, complete: Bitmaps, counts: Integers) -> None:
    """Write each model's bitmap of complete records to `complete`, and add to `counts`.

    The last row of `complete` is overwritten too.
    """
    rows, group = complete[-1], 0
    for index in range(len(instructions)):
        operation, operand = instructions[index, 0], instructions[index, 1]
        if operation == _RESET:
            for word in range(WORD_COUNT):
                rows[word] = ~np.uint64(0)
        elif operation == _INTERSECT:
            first = bitmaps[operand]
            for word in range(WORD_COUNT):
                rows[word] &= first[word]
        elif operation == _STORE:
            target = complete[operand]
            for word in range(WORD_COUNT):
                target[word] = rows[word]
        else:
            first, second, count = bitmaps[operand], bitmaps[instructions[index, 2]], 0
            third, fourth = bitmaps[instructions[index, 3]], bitmaps[instructions[index, 4]]
            for word in range(WORD_COUNT):
                count += count_bits(rows[word] & first[word] & second[word] & third[word] & fourth[word])
            counts[group] += count
            group += 1
