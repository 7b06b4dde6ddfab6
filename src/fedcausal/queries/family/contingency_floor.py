"""The precision (inverse variance) with which a set of noisy contingency tables gives the count of any cell.

Split the joint counts into their orthogonal interactions, one for each set U of variables, as in an analysis
of variance. A table T with noise of precision p on each of its c(T) cells measures every interaction with U
in T, and these measurements are independent. So U has the precision

    l(U) = sum(p / c(T) for the tables T that have U).

A cell of the variables V is a sum over the interactions with U in V. By the Gauss-Markov theorem, its best
unbiased estimate has the variance

    sum(d(U) / l(U) for U in V) / c(V)**2,   d(U) = prod(L - 1 for each variable of U with L levels).

That allows the estimator to know all records with a missing value or a suppressed level. A cell in which a
variable is missing is no more precise than the cell of its other variables, because only the tables without
that variable count its records. Copies of a variable are one variable, of whose joint levels all but two are
taken to be known.

The precisions of two queries can exceed their sum, because each can measure the interactions that limit the
other. MAX_TABLE_VARIABLE_COUNT limits that gain to 1.7 in the best known plan, and `contingency.py` allows
for a factor of 2: see journal/privacy-review-of-0.9.0.md.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.randomness import draw_keys
from fedcausal.queries.family.features import Floats


class TablePrecision:
    def __init__(self, tables: Sequence[Sequence[int]], level_counts: Mapping[int, int]) -> None:
        """Each of `tables` lists distinct variables. Arrays have one entry for each subset of each table."""
        variable_keys = draw_keys(0, np.arange(max(level_counts) + 1)).astype(np.uint64)
        keys, freedoms, cell_counts = [], [], []
        for variables in tables:
            # A variable with one released level has no interactions.
            members = [item for item in variables if level_counts[item] > 1]
            sizes = np.array([level_counts[item] for item in members], np.int64)
            is_member = np.arange(1 << len(members))[:, None] >> np.arange(len(members)) & 1 > 0
            # Two sets with equal keys would add their precisions, which only raises the bound.
            keys.append(np.bitwise_xor.reduce(variable_keys[members] * is_member, axis=1))
            freedoms.append(np.where(is_member, sizes - 1, 1).prod(axis=1))
            cell_counts.append(np.where(is_member, sizes, 1).prod(axis=1))
        self._subset_counts = np.array([len(item) for item in keys])
        self._stops = np.cumsum(self._subset_counts)
        self._sets = np.unique(np.concatenate(keys), return_inverse=True)[1]
        self._freedoms, self._cell_counts = np.concatenate(freedoms), np.concatenate(cell_counts)

    def compute_maxima(self, precisions: Floats | NDArray[np.int64]) -> Floats:
        """Return for each table the highest precision of a cell of some of its variables."""
        shares = (precisions / self._cell_counts[self._stops - 1]).repeat(self._subset_counts)
        parts = self._freedoms / np.bincount(self._sets, shares)[self._sets]
        maxima = []
        for own_parts, cell_counts in zip(
            np.split(parts, self._stops[:-1]), np.split(self._cell_counts, self._stops[:-1]), strict=True
        ):
            sums = own_parts.reshape((2,) * (len(own_parts).bit_length() - 1))
            for axis in range(sums.ndim):
                sums = sums.cumsum(axis)
            maxima.append((cell_counts * cell_counts / sums.ravel()).max())
        return np.array(maxima)
