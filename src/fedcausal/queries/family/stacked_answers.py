"""The answers of many cohorts to one family query, decoded together. `answer.py` describes the arrays."""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.family_queries import FamilyQuery
from fedcausal.queries.family.answer import Flags, Floats, get_triangle_indices


class StackedSums(NamedTuple):
    """The `FamilySums` of one family, with one row for each cohort. A row without an answer is 0."""

    record_counts: Floats
    residual_square_sums: Floats
    scores: Floats
    # Both are packed: `get_entry_indices` has the column of each pair of terms.
    information: NDArray[np.float32]
    is_pair_released: Flags
    residual_square_deviations: Floats
    score_deviations: Floats
    information_factors: Floats

    def select_rows(self, rows: NDArray[np.int64]) -> "StackedSums":
        return StackedSums._make(column.take(rows, axis=0) for column in self)


@cache
def get_entry_indices(size: int) -> NDArray[np.int64]:
    """Return [i, j]: the index of an entry of a symmetric matrix in its packed lower triangle."""
    rows, columns = get_triangle_indices(size)
    indices = np.zeros((size, size), np.int64)
    indices[rows, columns] = indices[columns, rows] = np.arange(len(rows))
    return indices


def stack_family_answers(query: FamilyQuery, answers: Sequence[Arrays]) -> list[StackedSums]:
    """Return one element for each family of `query`."""
    sizes = [family.size for family in query.families]
    if not sizes:
        return []
    # For each value of an answer that releases all terms: the two terms that it belongs to.
    sum_parts, deviation_parts, entry_parts = [], [], []
    for size, first_term in zip(sizes, np.cumsum([0, *sizes]), strict=False):
        terms = np.append([0, 0], np.arange(size))
        sum_parts.append(first_term + np.hstack([[terms, terms], get_triangle_indices(size)]))
        entry_parts.append(np.arange(sum_parts[-1].shape[1]) >= len(terms))
        deviation_parts.append(first_term + np.append(terms, terms[2:]))
    (first, second), is_entry = np.hstack(sum_parts), np.concatenate(entry_parts)
    deviation_terms = np.concatenate(deviation_parts)
    sums, is_released = (np.zeros((len(answers), len(first)), dtype) for dtype in (np.float32, np.bool_))
    deviations = np.zeros((len(answers), len(deviation_terms)))
    for row, arrays in enumerate(answers):
        has_term = arrays["term_flags"] > 0
        has_value = has_term[first] & has_term[second]
        sums[row][has_value], deviations[row][has_term[deviation_terms]] = (
            arrays["sums"],
            arrays["deviations"],
        )
        has_value &= is_entry
        is_released[row][has_value] = np.unpackbits(arrays["pair_flags"], count=np.count_nonzero(has_value))
    sum_bounds, deviation_bounds = (
        np.cumsum([item.shape[-1] for item in parts[:-1]], dtype=np.int64)
        for parts in (sum_parts, deviation_parts)
    )
    return list(
        map(
            _split_columns,
            sizes,
            np.split(sums, sum_bounds, axis=1),
            np.split(is_released, sum_bounds, axis=1),
            np.split(deviations, deviation_bounds, axis=1),
        )
    )


def _split_columns(
    size: int, sums: NDArray[np.float32], is_released: Flags, deviations: Floats
) -> StackedSums:
    """Erase what the pair flags `is_released` do not release."""
    stop = 2 + size
    is_pair_released, information = is_released[:, stop:], sums[:, stop:]
    has_term, vectors = is_pair_released[:, get_entry_indices(size).diagonal()], sums[:, :stop].astype(float)
    information *= is_pair_released
    return StackedSums(
        record_counts=vectors[:, 0],
        residual_square_sums=vectors[:, 1],
        scores=vectors[:, 2:] * has_term,
        information=information,
        is_pair_released=is_pair_released,
        residual_square_deviations=deviations[:, 1],
        score_deviations=deviations[:, 2:stop] * has_term,
        information_factors=deviations[:, stop:] * has_term,
    )
