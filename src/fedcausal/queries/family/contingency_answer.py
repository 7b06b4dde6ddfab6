"""The further arrays of the answer to a family query that has tables.

table_flags       For each table: whether it is released.
table_counts      For each released table in turn: its noisy cells. The last variable's level changes fastest.
table_deviations  For each released table: the deviation of the independent noise on a cell.
"""

from collections.abc import Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.family_queries import Table
from fedcausal.queries.answer_checks import MAX_MAGNITUDE, check_layout, check_range

TABLE_ARRAY_NAMES = frozenset({"table_flags", "table_counts", "table_deviations"})


class TableCounts(NamedTuple):
    counts: NDArray[np.float64]
    deviation: float


def encode_table_answer(answers: Sequence[TableCounts | None]) -> Arrays:
    released = [item for item in answers if item]
    return {
        "table_flags": np.array([item is not None for item in answers], np.uint8),
        "table_counts": np.concatenate([np.empty(0), *(item.counts for item in released)]).astype(np.float32),
        "table_deviations": np.array([item.deviation for item in released], np.float32),
    }


def decode_table_answer(tables: Sequence[Table], arrays: Arrays) -> list[TableCounts | None]:
    """Each table's counts have one axis for each of its variables."""
    answers: list[TableCounts | None] = [None] * len(tables)
    indices, start = np.flatnonzero(arrays["table_flags"]).tolist(), 0
    for index, deviation in zip(indices, arrays["table_deviations"].tolist(), strict=True):
        counts = arrays["table_counts"][start : start + tables[index].cell_count]
        answers[index] = TableCounts(counts.astype(np.float64).reshape(tables[index].level_counts), deviation)
        start += len(counts)
    return answers


def check_table_answer(tables: Sequence[Table], arrays: Arrays) -> None:
    """Raise InputError unless `arrays` are exactly those of an answer to `tables`."""
    flag_layout = {"table_flags": (np.uint8, (len(tables),))}
    check_layout(
        arrays, {"table_counts": (np.float32, None), "table_deviations": (np.float32, None), **flag_layout}
    )
    check_range(arrays, "table_flags", 0, 1)
    sizes = [table.cell_count for table in compress(tables, arrays["table_flags"])]
    check_layout(
        arrays,
        {
            "table_counts": (np.float32, (sum(sizes),)),
            "table_deviations": (np.float32, (len(sizes),)),
            **flag_layout,
        },
    )
    check_range(arrays, "table_counts", -MAX_MAGNITUDE, MAX_MAGNITUDE)
    check_range(arrays, "table_deviations", 0, MAX_MAGNITUDE)
