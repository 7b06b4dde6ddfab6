"""Finds each family's complete cases, and applies the count gate to every group of records that a sum covers.

A sum covers the family's complete cases that also have its *partial* variables: the optional ones with
missing values, and those with a subgroup. A record adds 0 or 1 to the count of each such group.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel, compile_subroutine, count_bits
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


class CompleteCases:
    def __init__(self, models: Sequence[Model], tables: FeatureTables) -> None:
        self.variable_names = sorted({name for model in models for name in model.variable_names})
        self._missing_codes = np.array(
            [tables.get_missing_code(name) for name in self.variable_names], np.uint16
        )
        # Bitmap 2 i marks the records that have variable i, and 2 i + 1 also those outside its subgroup.
        bitmaps = {name: 2 * index for index, name in enumerate(self.variable_names)}
        instructions, name_counts = [], list[int]()
        # For each model and packed information entry: the index of its group.
        self._entry_groups = []
        for position, model in enumerate(models):
            required = [bitmaps[name] for name in model.outcome_names]
            required += [bitmaps[name] + 1 for name in model.required_names]
            instructions += [(_INTERSECT, bitmap, 0, 0, 0) for bitmap in required]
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
            instructions.append((_RESET, 0, 0, 0, 0))
        self._instructions, self._name_counts = np.array(instructions, np.int64), np.array(name_counts)
        self.group_count = len(name_counts)

    def find_complete_rows(self, codes: NDArray[np.uint16], counts: Integers) -> Bitmaps:
        """Return each model's bitmap, and add to `counts`. `codes` starts with `variable_names`."""
        return _intersect_bitmaps(
            codes, self._missing_codes, len(self._entry_groups), self._instructions, counts
        )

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
def _build_bitmaps(codes: NDArray[np.uint16], missing_codes: NDArray[np.uint16], word_count: int) -> Bitmaps:
    bitmaps, found = (
        np.empty((2 * len(missing_codes), word_count), np.uint64),
        np.empty(word_count, np.uint64),
    )
    is_record = np.zeros(word_count, np.uint64)
    for row in range(0, codes.shape[1], 64):
        is_record[row // 64] = ~np.uint64(0) >> np.uint64(max(row + 64 - codes.shape[1], 0))
    for index in range(len(missing_codes)):
        has_value, is_known = bitmaps[2 * index], bitmaps[2 * index + 1]
        find_code(codes[index], missing_codes[index], is_known)
        find_code(codes[index], UNKNOWN_CODE, found)
        find_code(codes[index], OUTSIDE_CODE, has_value)
        for word in range(word_count):
            is_known[word] = is_record[word] & ~(is_known[word] | found[word])
            has_value[word] = is_known[word] & ~has_value[word]
    return bitmaps


@compile_kernel
def _intersect_bitmaps(
    codes: NDArray[np.uint16],
    missing_codes: NDArray[np.uint16],
    model_count: int,
    instructions: Integers,
    counts: Integers,
) -> Bitmaps:
    word_count = -(-codes.shape[1] // TILE_ROW_COUNT) * (TILE_ROW_COUNT // 64)
    bitmaps = _build_bitmaps(codes, missing_codes, word_count)
    complete, rows = np.empty((model_count, word_count), np.uint64), np.full(word_count, ~np.uint64(0))
    group = 0
    for operation, first, second, third, fourth in instructions:
        if operation == _INTERSECT:
            for word in range(word_count):
                rows[word] &= bitmaps[first, word]
        elif operation == _STORE:
            for word in range(word_count):
                complete[first, word] = rows[word]
        elif operation == _COUNT:
            count = 0
            for word in range(word_count):
                members = bitmaps[first, word] & bitmaps[second, word] & bitmaps[third, word]
                count += count_bits(rows[word] & members & bitmaps[fourth, word])
            counts[group] += count
            group += 1
        else:
            rows[:] = ~np.uint64(0)
    return complete
