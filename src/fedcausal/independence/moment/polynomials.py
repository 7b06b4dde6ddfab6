"""Pools the correlations of all released polynomials, also of those that no single stratum keeps."""

from collections.abc import Iterable, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Covariances, Floats, Indices
from fedcausal.independence.moment.moments import MAX_TARGET_DEGREE
from fedcausal.independence.moment.shapes import find_truncated_bases
from fedcausal.independence.parameters import (
    CREDIBLE_Z,
    MIN_IRREGULAR_RATIO,
    MIN_PROPOSED_EFFECT,
    NOTABLE_Z,
    VARIANCE_TOLERANCE,
)
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.roster import Cohort
from fedcausal.queries.features import MAX_BASIS_SIZE

# The slots that show a step, in two groups. A smooth effect has little in the second, which noisy sites lack.
_STEP_SLOTS = (range(2, 4), range(4, MAX_BASIS_SIZE))
_FIRST_STEP_SLOT, _FIRST_HIGH_SLOT = (slots.start for slots in _STEP_SLOTS)

# A slot counts as released if it has this share of the quadratic's precision. Its noise has up to five times
# that variance, so that takes about half of the records.
_MIN_PRECISION_SHARE = 0.1


class LastCurves(NamedTuple):
    """The correlations of a variable's last polynomials: those from degree 5, or else the last two."""

    slots: Indices
    # Both have the axes (slot, variable).
    correlations: Floats
    errors: Floats

    @property
    def is_credible(self) -> NDArray[np.bool_]:
        """By variable: one of the polynomials correlates with it."""
        return np.asarray((np.abs(self.correlations) > CREDIBLE_Z * self.errors).any(axis=0))

    def select_variables(self, variables: Sequence[int]) -> "LastCurves":
        return LastCurves(self.slots, self.correlations[:, list(variables)], self.errors[:, list(variables)])


class PolynomialCells(NamedTuple):
    """One stratum's correlations of some polynomials, the rows, with one feature of each other variable."""

    # The variable and the slot of each row, and the variable of each column.
    row_variables: Indices
    row_slots: Indices
    column_variables: Indices
    # Shape (2, row, column): each correlation times its precision, and its precision.
    values: NDArray[np.float32]


def select_polynomial_cells(
    dictionary: Dictionary, cohort: Cohort, covariances: Covariances
) -> tuple[PolynomialCells, ...]:
    """Pair each polynomial with all first features. A further slot pairs the quadratics with each other."""
    owners, slots = covariances.owners, covariances.slots
    variables = np.array(list(map(dictionary.get_index, cohort.variable_names)), np.int64)[owners]
    is_polynomial = np.array([item.type != "categorical" for item in dictionary.variables])
    polynomials = np.flatnonzero(find_truncated_bases(dictionary)[variables])
    squares = np.flatnonzero(is_polynomial[variables] & (slots == 1))
    arrays = covariances.matrix, covariances.pair_counts, owners, covariances.noise_gains
    return tuple(
        PolynomialCells(
            variables[rows],
            row_slots,
            variables[columns],
            _weigh_cells(*arrays, covariances.noise_deviation, rows, columns),
        )
        for rows, row_slots, columns in (
            (polynomials, slots[polynomials], np.flatnonzero(slots == 0)),
            (squares, np.full_like(squares, MAX_BASIS_SIZE), squares),
        )
    )


@compile_kernel
def _weigh_cells(
    matrix: NDArray[np.float32],
    pair_counts: Floats,
    owners: Indices,
    gains: Floats,
    deviation: float,
    rows: Indices,
    columns: Indices,
) -> NDArray[np.float32]:
    values = np.empty((2, len(rows), len(columns)), np.float32)
    for i, row in enumerate(rows):
        for j, column in enumerate(columns):
            count = pair_counts[owners[row], owners[column]]
            inverse = (count > 0 and owners[row] != owners[column]) / max(count, 1.0)
            noise = gains[row] * gains[column] * ((deviation * inverse) * (deviation * inverse))
            precision = (inverse > 0) / max(inverse + noise, 1e-30)
            values[0, i, j], values[1, i, j] = precision * matrix[row, column], precision
    return values


@compile_kernel
def _add_cells(cells: PolynomialCells, sums: Floats, precisions: Floats, step_terms: Floats) -> None:
    for i, variable in enumerate(cells.row_variables):
        for j, other in enumerate(cells.column_variables):
            sums[variable, cells.row_slots[i], other] += cells.values[0, i, j]
            precisions[variable, cells.row_slots[i], other] += cells.values[1, i, j]
            if _FIRST_STEP_SLOT <= cells.row_slots[i] < MAX_BASIS_SIZE and cells.values[1, i, j] > 0:
                value, group = np.float64(cells.values[0, i, j]), int(cells.row_slots[i] >= _FIRST_HIGH_SLOT)
                step_terms[group, 0, variable, other] += value * value / cells.values[1, i, j]
                step_terms[group, 1, variable, other] += 1


class PolynomialPool:
    def __init__(self, dictionary: Dictionary, strata: Iterable[Iterable[PolynomialCells]]) -> None:
        size = len(dictionary.names)
        self._derived = [dictionary.get_index(item.name) for item in dictionary.derivations]
        # Shape (variable, slot, other variable).
        self._sums, self._precisions = np.zeros((2, size, MAX_BASIS_SIZE + 1, size))
        # For each group of _STEP_SLOTS: the sum of the strata's squared z-scores, and their number.
        self._step_terms = np.zeros((len(_STEP_SLOTS), 2, size, size))
        for cells in chain.from_iterable(strata):
            _add_cells(cells, self._sums, self._precisions, self._step_terms)

    def measure_site_curves(self) -> dict[int, Floats]:
        """Return, for each variable whose effects have a step that differs between the strata, its size in
        each other variable: the deviation between the strata of the correlation with one high polynomial.
        """
        low, high = (self._measure_deviations(group) for group in range(len(_STEP_SLOTS)))
        low_counts, high_counts = self._step_terms[:, 1]
        deviations = np.where(2 * high_counts > low_counts, high, np.maximum(low, high))
        # A confounder needs two effects.
        variables = np.flatnonzero(np.count_nonzero(deviations, axis=1) > 1).tolist()
        return dict(zip(variables, deviations[variables], strict=True))

    def measure_last_curves(self) -> dict[int, LastCurves]:
        """Return the variables whose last polynomials credibly correlate with two others."""
        curves, totals = {}, self._precisions[:, 1:MAX_BASIS_SIZE].sum(axis=2)
        for variable in np.flatnonzero(totals[:, 0]).tolist():
            slots = 1 + np.flatnonzero(totals[variable] > _MIN_PRECISION_SHARE * totals[variable, 0])
            slots = slots[-max(int(np.count_nonzero(slots >= _FIRST_HIGH_SLOT)), 2) :]
            precisions = np.maximum(self._precisions[variable, slots], 1)
            item = LastCurves(slots, self._sums[variable, slots] / precisions, 1 / np.sqrt(precisions))
            if item.is_credible.sum() > 1:
                curves[variable] = item
        return curves

    def _measure_deviations(self, group: int) -> Floats:
        """Return [a, b] from Cochran's Q over a group of _STEP_SLOTS, or 0 where Q is not credible."""
        chi_squares, counts = self._step_terms[group].copy()
        totals = np.full(counts.shape, 1e-30)
        for slot in _STEP_SLOTS[group]:
            chi_squares -= self._sums[:, slot] ** 2 / np.maximum(self._precisions[:, slot], 1e-30)
            counts -= self._precisions[:, slot] > 0
            totals += self._precisions[:, slot]
        excesses = chi_squares - (1 + VARIANCE_TOLERANCE) * counts
        is_credible = (counts > 0) & (excesses > CREDIBLE_Z * (np.sqrt(2 * counts) + 2))
        return np.asarray(np.sqrt(np.where(is_credible, excesses, 0) / totals))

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
