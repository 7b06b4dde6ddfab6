"""The arrays of a family answer.

term_flags   For every family and each of its `size` terms: whether the term is released.
pair_flags   For each released family, packed like its information: whether the entry is released.
sums         For each released family: its record count, its sum of squared residuals, and the scores and
             the packed lower information matrix of its released terms.
deviations   For each released family: the noise deviations of the first two sums and of the scores, and one
             factor for each term. Information entry (i, j) has the product of two factors as its deviation,
             times sqrt(2) on the diagonal. All noise is independent.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.family_queries import FamilyQuery
from fedcausal.queries.answer_checks import check_layout

Floats = NDArray[np.float64]
Flags = NDArray[np.bool_]


@dataclass(frozen=True)
class FamilySums:
    """One cohort's noisy sums for one family, in the features' own units. Index 0 is the intercept.

    Each record counts with its clipping weight w <= 1, and in `residual_square_sum` with w**2. An entry that
    is not released is 0, with a deviation of 0.
    """

    record_count: float
    residual_square_sum: float
    scores: Floats
    information: Floats
    # False for a term that is constant in the cohort, or whose records fail the count gate.
    is_released: Flags
    # False also where the records that have both terms fail the count gate.
    is_pair_released: Flags
    record_count_deviation: float
    residual_square_deviation: float
    score_deviations: Floats
    information_factors: Floats

    @property
    def information_deviations(self) -> Floats:
        deviations = np.outer(self.information_factors, self.information_factors) * self.is_pair_released
        return deviations * (1 + (math.sqrt(2) - 1) * np.eye(len(deviations)))


@cache
def get_triangle_indices(size: int) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    return np.tril_indices(size)


def encode_family_answer(query: FamilyQuery, families: Sequence[FamilySums | None]) -> Arrays:
    pair_flags: list[Flags] = [np.empty(0, np.bool_)]
    term_flags, sums, deviations = [], [np.empty(0)], [np.empty(0)]
    for family, item in zip(query.families, families, strict=True):
        term_flags.append(item.is_released if item else np.zeros(family.size, np.bool_))
        if item:
            terms = np.flatnonzero(item.is_released)
            entries = tuple(terms[indices] for indices in get_triangle_indices(len(terms)))
            pair_flags.append(item.is_pair_released[entries])
            sums += [
                np.array([item.record_count, item.residual_square_sum]),
                item.scores[terms],
                item.information[entries],
            ]
            deviations.append(np.array([item.record_count_deviation, item.residual_square_deviation]))
            deviations += [item.score_deviations[terms], item.information_factors[terms]]
    return {
        "term_flags": np.concatenate(term_flags).astype(np.uint8),
        "pair_flags": np.packbits(np.concatenate(pair_flags)),
        "sums": _convert_to_float32(np.concatenate(sums)),
        "deviations": _convert_to_float32(np.concatenate(deviations)),
    }


def _convert_to_float32(values: Floats) -> NDArray[np.float32]:
    limit = float(np.finfo(np.float32).max)
    return values.clip(-limit, limit).astype(np.float32)


def decode_family_answer(query: FamilyQuery, arrays: Arrays) -> list[FamilySums | None]:
    """Return None for each family that the cohort cannot compute, or whose complete cases fail the gate."""
    return list(map(FamilyAnswer(query, arrays).read_family, range(len(query.packed_families))))


class FamilyAnswer:
    """Unpacks one family at a time, and copies no array of the answer."""

    def __init__(self, query: FamilyQuery, arrays: Arrays) -> None:
        self._arrays, term_starts = arrays, _list_term_starts(query)
        sizes = np.add.reduceat(arrays["term_flags"] > 0, term_starts, dtype=np.int64)
        # By family, and one further row: its first index in "term_flags", and in each of the other arrays.
        self._starts = np.column_stack(
            [
                np.append(term_starts, len(arrays["term_flags"])),
                *(np.append(0, np.cumsum(counts)) for counts in _count_values(sizes)),
            ]
        )

    def read_family(self, index: int) -> FamilySums | None:
        flags, entries, sums, deviations = map(slice, *self._starts[index : index + 2].tolist())
        if entries.start == entries.stop:
            return None
        pair_flags = np.unpackbits(self._arrays["pair_flags"][entries.start // 8 : entries.stop // 8 + 1])
        return unpack_family(
            flags.stop - flags.start,
            self._arrays["term_flags"][flags].nonzero()[0],
            self._arrays["sums"][sums].astype(np.float64),
            self._arrays["deviations"][deviations].astype(np.float64),
            pair_flags[entries.start % 8 :][: entries.stop - entries.start].view(np.bool_),
        )


def _count_values(sizes: NDArray[np.int64]) -> list[NDArray[np.int64]]:
    """Return the number of pair flags, of sums and of deviations of families with `sizes` released terms."""
    entry_counts = sizes * (sizes + 1) // 2
    return [counts * (sizes > 0) for counts in (entry_counts, 2 + sizes + entry_counts, 2 + 2 * sizes)]


def unpack_family(
    size: int, terms: NDArray[np.intp], sums: Floats, deviations: Floats, pair_flags: Flags
) -> FamilySums:
    """Expand packed values over `terms` to all `size` terms, and erase what `pair_flags` does not release."""
    rows, columns = (terms[indices] for indices in get_triangle_indices(len(terms)))
    is_pair_released, information = np.zeros((size, size), np.bool_), np.zeros((size, size))
    is_pair_released[rows, columns] = is_pair_released[columns, rows] = pair_flags
    information[rows, columns] = information[columns, rows] = np.where(
        pair_flags, sums[2 + len(terms) :], 0.0
    )
    is_released, vectors = is_pair_released.diagonal(), np.zeros((3, size))
    vectors[:, terms] = [sums[2 : 2 + len(terms)], *deviations[2:].reshape(2, -1)]
    scores, score_deviations, factors = np.where(is_released, vectors, 0.0)
    return FamilySums(
        record_count=float(sums[0]),
        residual_square_sum=float(sums[1]),
        scores=scores,
        information=information,
        is_released=is_released,
        is_pair_released=is_pair_released,
        record_count_deviation=float(deviations[0]),
        residual_square_deviation=float(deviations[1]),
        score_deviations=score_deviations,
        information_factors=factors,
    )


def check_family_answer(query: FamilyQuery, arrays: Arrays) -> None:
    """Raise InputError unless `decode_family_answer` gives finite sums for `arrays`."""
    layout = {
        "term_flags": (np.uint8, (sum(family.size for family in query.families),)),
        "pair_flags": (np.uint8, None),
        "sums": (np.float32, None),
        "deviations": (np.float32, None),
    }
    check_layout(arrays, layout)
    flags, starts = arrays["term_flags"], _list_term_starts(query)
    sizes = np.add.reduceat(flags, starts, dtype=np.int64)
    if flags.max() > 1 or not flags[starts[sizes > 0]].all():
        raise InputError(
            "array 'term_flags' of the answer has a value above 1, or a family without its intercept"
        )
    entry_count, sum_count, deviation_count = (int(counts.sum()) for counts in _count_values(sizes))
    layout["pair_flags"] = (np.uint8, (-(-entry_count // 8),))
    layout["sums"] = (np.float32, (sum_count,))
    layout["deviations"] = (np.float32, (deviation_count,))
    check_layout(arrays, layout)
    for name, lower in (("sums", -math.inf), ("deviations", 0.0)):
        if not (np.isfinite(arrays[name]) & (arrays[name] >= lower)).all():
            raise InputError(f"array {name!r} of the answer has a value that is not finite, or under {lower}")


def _list_term_starts(query: FamilyQuery) -> NDArray[np.intp]:
    """Return the index of each family's intercept in "term_flags"."""
    return np.cumsum([0, *(1 + len(family.terms) for family in query.packed_families)])[:-1]
