"""Sets of variables as rows of 64-bit words, and the sites that hold them."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.graph.bitsets import pack_words
from fedcausal.independence.moment.covariances import Indices
from fedcausal.numerics.compilation import compile_subroutine, count_bits
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.tester import NO_VARIABLE

# Shape (count, word), as `pack_words` gives.
Sets = NDArray[np.uint64]


def create_singletons(variables: Indices, word_count: int) -> Sets:
    sets = np.zeros((len(variables), word_count), np.uint64)
    sets[np.arange(len(variables)), variables >> 6] = np.uint64(1) << (variables & 63).astype(np.uint64)
    return sets


def find_members(sets: Sets, variables: Indices) -> NDArray[np.bool_]:
    """Return whether each set has the variable of its row."""
    return sets[np.arange(len(sets)), variables >> 6] >> (variables & 63).astype(np.uint64) & np.uint64(1) > 0


def count_members(sets: Sets) -> Indices:
    return np.bitwise_count(sets).sum(axis=-1, dtype=np.int64)


def convert_to_rows(sets: Sets) -> NDArray[np.int16]:
    """Lay out `sets` like `TestBatch.z`."""
    rows = np.full((len(sets), count_members(sets).max(initial=0)), NO_VARIABLE, np.int16)
    _list_members(np.ascontiguousarray(sets), rows)
    return rows


class SiteCoverage:
    """Which sets of variables are observed together."""

    def __init__(self, site_variables: NDArray[np.bool_]) -> None:
        # Sites with the same variables count once, and those with the most come first.
        distinct = site_variables[np.sort(np.unique(site_variables, axis=0, return_index=True)[1])]
        self.site_variables = distinct[np.argsort(-distinct.sum(axis=1), kind="stable")]
        self._site_sets, self._holders = pack_words(self.site_variables), pack_words(self.site_variables.T)

    def restrict_sets(self, x: Indices, y: Indices, sets: Sets) -> Sets:
        """Return the largest part of each set that one site holds together with x and y."""
        return _restrict_sets(self._site_sets, self.site_variables, x, y, sets)

    def count_holders(self, x: Indices, y: Indices, sets: Sets) -> Indices:
        return _count_holders(self._holders, x, y, sets)


@compile_subroutine
def _find_lowest_bit(word: np.uint64) -> int:
    return count_bits(~word & (word - np.uint64(1)))


@compile_cached()
def _list_members(sets: Sets, rows: NDArray[np.int16]) -> None:
    for row in range(len(sets)):
        column = 0
        for index in range(sets.shape[1]):
            word = sets[row, index]
            while word:
                rows[row, column] = 64 * index + _find_lowest_bit(word)
                word &= word - np.uint64(1)
                column += 1


@compile_cached()
def _restrict_sets(
    site_sets: Sets, site_variables: NDArray[np.bool_], x: Indices, y: Indices, sets: Sets
) -> Sets:
    restricted = np.empty_like(sets)
    for row in range(len(sets)):
        best_site, least_count = 0, 1 << 30
        for site in range(len(site_sets)):
            if least_count and site_variables[site, x[row]] and site_variables[site, y[row]]:
                lost_count = 0
                for index in range(sets.shape[1]):
                    lost_count += count_bits(sets[row, index] & ~site_sets[site, index])
                if lost_count < least_count:
                    best_site, least_count = site, lost_count
        for index in range(sets.shape[1]):
            restricted[row, index] = sets[row, index] & site_sets[best_site, index]
    return restricted


@compile_cached()
def _count_holders(holders: Sets, x: Indices, y: Indices, sets: Sets) -> Indices:
    """`holders` has the set of the sites of each variable."""
    counts = np.zeros(len(sets), np.int64)
    for row in range(len(sets)):
        for column in range(holders.shape[1]):
            sites = holders[x[row], column] & holders[y[row], column]
            for index in range(sets.shape[1]):
                word = sets[row, index]
                while word:
                    sites &= holders[64 * index + _find_lowest_bit(word), column]
                    word &= word - np.uint64(1)
            counts[row] += count_bits(sites)
    return counts
