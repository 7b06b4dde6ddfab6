"""Pools the correlations of all released polynomials, also of those that no single stratum keeps."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Covariances, Floats, Indices
from fedcausal.independence.moment.moments import MAX_TARGET_DEGREE
from fedcausal.independence.moment.shapes import find_truncated_bases
from fedcausal.independence.parameters import CREDIBLE_Z, MIN_IRREGULAR_RATIO, MIN_PROPOSED_EFFECT, NOTABLE_Z
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.features import MAX_BASIS_SIZE


class PolynomialCells(NamedTuple):
    """One stratum's cells. The first axis has the correlation times its precision, then the precision."""

    # Flat indices into the pool's shape.
    indices: Indices
    values: NDArray[np.float32]


def _get_pool_shape(dictionary: Dictionary) -> tuple[int, int, int]:
    """A variable, its slot, and another's first feature. A further slot pairs the two quadratics instead."""
    return len(dictionary.names), MAX_BASIS_SIZE + 1, len(dictionary.names)


def read_polynomial_cells(
    dictionary: Dictionary, cohort: Cohort, covariances: Covariances
) -> PolynomialCells:
    owners, slots, gains = covariances.owners, covariances.slots, covariances.noise_gains
    variables = np.array([dictionary.get_index(name) for name in cohort.variable_names], np.int64)[owners]
    is_polynomial = np.array([item.type != "categorical" for item in dictionary.variables])[variables]
    inverse_counts = (covariances.pair_counts > 0) / np.maximum(covariances.pair_counts, 1)
    np.fill_diagonal(inverse_counts, 0)

    def read_cells(
        rows: Indices, row_slots: Indices, columns: Indices
    ) -> tuple[Indices, NDArray[np.float32]]:
        inverses = inverse_counts[np.ix_(owners[rows], owners[columns])]
        noises = np.outer(gains[rows], gains[columns]) * (covariances.noise_deviation * inverses) ** 2
        precisions = (inverses > 0) / np.maximum(inverses + noises, 1e-30)
        values = np.array([precisions * covariances.matrix[np.ix_(rows, columns)], precisions], np.float32)
        cells = variables[rows, None], row_slots[:, None], variables[columns]
        return (np.ravel_multi_index(cells, _get_pool_shape(dictionary)).ravel(), values.reshape(2, -1))

    rows, squares = (
        np.flatnonzero(find_truncated_bases(dictionary)[variables]),
        np.flatnonzero(is_polynomial & (slots == 1)),
    )
    first = read_cells(rows, slots[rows], np.flatnonzero(slots == 0))
    second = read_cells(squares, np.full_like(squares, MAX_BASIS_SIZE), squares)
    return PolynomialCells(np.append(first[0], second[0]), np.hstack([first[1], second[1]]))


class PolynomialPool:
    def __init__(self, dictionary: Dictionary) -> None:
        self._derived = [dictionary.get_index(item.name) for item in dictionary.derivations]
        self._sums, self._precisions = np.zeros((2, *_get_pool_shape(dictionary)))

    def add_cells(self, cells: PolynomialCells) -> None:
        self._sums.reshape(-1)[cells.indices] += cells.values[0]
        self._precisions.reshape(-1)[cells.indices] += cells.values[1]

    def find_periodic_effects(self) -> NDArray[np.bool_]:
        """Return [a, b]: the effect of a on b is spread over all degrees, as that of many periods is."""
        chi_squares, counts, low, high = np.zeros((4, *self._sums[:, 0].shape))
        for slot in range(MAX_BASIS_SIZE):
            is_held, precisions = self._precisions[:, slot] > 0, np.maximum(self._precisions[:, slot], 1e-30)
            terms = self._sums[:, slot] ** 2 / precisions
            (low if slot < MAX_TARGET_DEGREE else high)[:] += (terms - is_held) / precisions
            if slot >= MAX_TARGET_DEGREE:
                chi_squares += terms
                counts += is_held
        # Fisher's approximation.
        z_scores = np.sqrt(2 * chi_squares) - np.sqrt(2 * counts)
        is_spread = (z_scores > NOTABLE_Z - 1) & (high > MIN_IRREGULAR_RATIO * low)
        is_spread[:, self._derived] = False
        # The two strongest effects are tested together, against about 4 times the log of the pair count.
        strongest = np.sort(z_scores * is_spread)[:, -2:]
        limit = NOTABLE_Z**2 + 3 * int(np.count_nonzero(counts)).bit_length()
        return np.asarray(is_spread & ((strongest**2).sum(axis=1, keepdims=True) > limit))

    def measure_square_correlations(self) -> Floats:
        """Return the absolute correlations of the quadratics, or 0 where they are not credible."""
        sums, precisions = np.abs(self._sums[:, -1]), self._precisions[:, -1]
        is_credible = sums > MIN_PROPOSED_EFFECT * precisions + CREDIBLE_Z * np.sqrt(precisions)
        return np.asarray(np.divide(sums, precisions, out=np.zeros_like(sums), where=is_credible))
