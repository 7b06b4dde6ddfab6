"""Removes the members of a separating set that the pair does not need, by the pooled correlations.

A test uses only the sites that hold its whole set, so each needless member costs precision. The criterion is
how far a member moves the partial covariance, not whether the result is near 0: that would select for sets in
which the noise, or another path, cancels an effect.
"""

from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.sets import Sets
from fedcausal.graph.bitsets import pack_words, unpack_words
from fedcausal.independence.moment.covariances import Indices
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.numerics.sweep import ROUNDING_ERROR, condition_matrix, sweep_matrix
from fedcausal.protocol.tester import Correlations

# All removals together may move the partial covariance by this many standard errors.
_MAX_SHIFT_Z = 1.0
# The sets of one task of a thread.
_CHUNK_SIZE = 1000


def prune_separators(
    correlations: Correlations, x: Indices, y: Indices, sets: Sets, pool: Executor | None = None
) -> Sets:
    """Return a subset of each of `sets` from which no further member can be removed."""

    def prune_chunk(start: int) -> Sets:
        rows = slice(start, start + _CHUNK_SIZE)
        is_member = np.ascontiguousarray(unpack_words(sets[rows], len(correlations.starts) - 1))
        _remove_members(correlations, x[rows].copy(), y[rows].copy(), is_member)
        return pack_words(is_member)

    return np.concatenate(
        [sets[:0], *(pool.map if pool else map)(prune_chunk, range(0, len(x), _CHUNK_SIZE))]
    )


@compile_kernel
def _remove_members(correlations: Correlations, x: Indices, y: Indices, is_member: NDArray[np.bool_]) -> None:
    """In each row of `is_member`, remove the member with the least shift while that is within the limit."""
    starts, matrix, errors = correlations
    features, offsets = np.empty(len(matrix), np.int64), np.zeros(len(starts) + 1, np.int64)
    variables, trial = np.empty(len(starts), np.int64), np.empty((0, 0))
    swept = np.empty((0, 0))
    for row in range(len(x)):
        variables[0], variables[1], count = x[row], y[row], 2
        for variable in range(is_member.shape[1]):
            if is_member[row, variable]:
                variables[count], count = variable, count + 1
        for index in range(count):
            first = starts[variables[index]]
            offsets[index + 1] = offsets[index] + starts[variables[index] + 1] - first
            for offset in range(offsets[index], offsets[index + 1]):
                features[offset] = first + offset - offsets[index]
        if offsets[count] > len(swept):
            swept, trial = (
                np.empty((offsets[count], offsets[count])),
                np.empty((offsets[count], offsets[count])),
            )
        condition_matrix(matrix, features[: offsets[count]], offsets[2], 1.0, swept)
        original = swept[: offsets[1], : offsets[2]].copy()
        limit = (_MAX_SHIFT_Z * errors[starts[x[row]], starts[y[row]]] + ROUNDING_ERROR) ** 2
        while True:
            best, least_shift = -1, limit
            for index in range(2, count):
                if is_member[row, variables[index]]:
                    size = offsets[2] + offsets[index + 1] - offsets[index]
                    for offset in range(size):
                        features[offset] = offset + (offsets[index] - offsets[2]) * (offset >= offsets[2])
                    condition_matrix(swept, features[:size], offsets[2], -1.0, trial)
                    shift = 0.0
                    for i in range(offsets[1]):
                        for j in range(offsets[1], offsets[2]):
                            shift += (trial[i, j] - original[i, j]) ** 2
                    if shift < least_shift:
                        best, least_shift = index, shift
            if best < 0:
                break
            is_member[row, variables[best]] = False
            for pivot in range(offsets[best], offsets[best + 1]):
                sweep_matrix(swept, offsets[count], pivot, -1.0)
