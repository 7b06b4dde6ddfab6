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
# The arguments of `unpack_family`.
PackedFamily = tuple[int, NDArray[np.intp], Floats, Floats, Flags]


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
    return [unpack_family(*item) if item else None for item in split_family_answer(query, arrays)]


def split_family_answer(query: FamilyQuery, arrays: Arrays) -> list[PackedFamily | None]:
    """Like `decode_family_answer`, but leave each family to `unpack_family`."""
    sums, deviations = arrays["sums"].astype(np.float64), arrays["deviations"].astype(np.float64)
    pair_flags = np.unpackbits(arrays["pair_flags"]).astype(np.bool_)
    families: list[PackedFamily | None] = []
    for is_released in _split_term_flags(query, arrays):
        if not (size := len(terms := is_released.nonzero()[0])):
            families.append(None)
            continue
        entry_count = size * (size + 1) // 2
        sum_count, deviation_count = 2 + size + entry_count, 2 + 2 * size
        families.append(
            (
                len(is_released),
                terms,
                sums[:sum_count],
                deviations[:deviation_count],
                pair_flags[:entry_count],
            )
        )
        sums, deviations, pair_flags = (
            sums[sum_count:],
            deviations[deviation_count:],
            pair_flags[entry_count:],
        )
    return families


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
    sizes = sizes[sizes > 0]
    entry_count = int((sizes * (sizes + 1) // 2).sum())
    layout["pair_flags"] = (np.uint8, (-(-entry_count // 8),))
    layout["sums"] = (np.float32, (int((2 + sizes).sum()) + entry_count,))
    layout["deviations"] = (np.float32, (int((2 + 2 * sizes).sum()),))
    check_layout(arrays, layout)
    for name, lower in (("sums", -math.inf), ("deviations", 0.0)):
        if not (np.isfinite(arrays[name]) & (arrays[name] >= lower)).all():
            raise InputError(f"array {name!r} of the answer has a value that is not finite, or under {lower}")


def _split_term_flags(query: FamilyQuery, arrays: Arrays) -> list[Flags]:
    return np.split(arrays["term_flags"] > 0, _list_term_starts(query)[1:])


def _list_term_starts(query: FamilyQuery) -> NDArray[np.intp]:
    """Return the index of each family's intercept in "term_flags"."""
    return np.cumsum([0, *(1 + len(family.terms) for family in query.packed_families)])[:-1]
