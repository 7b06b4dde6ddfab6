"""Pools the correlations of all released polynomials, also of those that no single stratum keeps."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Covariances, Floats, Indices
from fedcausal.independence.moment.moments import MAX_TARGET_DEGREE
from fedcausal.independence.moment.shapes import find_truncated_bases
from fedcausal.independence.parameters import CREDIBLE_Z, MIN_IRREGULAR_RATIO, MIN_PROPOSED_EFFECT, NOTABLE_Z
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.features import MAX_BASIS_SIZE


class _Features(NamedTuple):
    matrix: NDArray[np.float32]
    # For each feature: its variable's position in the cohort and index in the dictionary, and its noise gain.
    owners: Indices
    variables: Indices
    gains: Floats
    inverse_counts: Floats


@compile_kernel
def _add_cells(
    features: _Features,
    deviation: float,
    rows: Indices,
    slots: Indices,
    columns: Indices,
    sums: Floats,
    precisions: Floats,
) -> None:
    """Add each correlation times its precision to `sums`, and its precision to `precisions`."""
    matrix, owners, variables, gains, inverse_counts = features
    for row in rows:
        for column in columns:
            inverse = inverse_counts[owners[row], owners[column]]
            noise = gains[row] * gains[column] * ((deviation * inverse) * (deviation * inverse))
            precision, cell = (
                (inverse > 0) / max(inverse + noise, 1e-30),
                (variables[row], slots[row], variables[column]),
            )
            sums[cell] += np.float32(precision * matrix[row, column])
            precisions[cell] += np.float32(precision)


class PolynomialPool:
    def __init__(self, dictionary: Dictionary) -> None:
        self._dictionary, size = dictionary, len(dictionary.names)
        self._derived = [dictionary.get_index(item.name) for item in dictionary.derivations]
        self._is_truncated = find_truncated_bases(dictionary)
        self._is_polynomial = np.array([item.type != "categorical" for item in dictionary.variables])
        # A variable, its slot, and another's first feature. A further slot pairs the two quadratics instead.
        self._sums, self._precisions = np.zeros((2, size, MAX_BASIS_SIZE + 1, size))

    def add_stratum(self, cohort: Cohort, covariances: Covariances) -> None:
        owners, slots = covariances.owners, covariances.slots
        variables = np.array(list(map(self._dictionary.get_index, cohort.variable_names)), np.int64)[owners]
        inverse_counts = (covariances.pair_counts > 0) / np.maximum(covariances.pair_counts, 1)
        np.fill_diagonal(inverse_counts, 0)
        features = _Features(covariances.matrix, owners, variables, covariances.noise_gains, inverse_counts)
        squares = np.flatnonzero(self._is_polynomial[variables] & (slots == 1))
        for rows, row_slots, columns in (
            (np.flatnonzero(self._is_truncated[variables]), slots, np.flatnonzero(slots == 0)),
            (squares, np.full_like(slots, MAX_BASIS_SIZE), squares),
        ):
            _add_cells(
                features, covariances.noise_deviation, rows, row_slots, columns, self._sums, self._precisions
            )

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
