"""Bounds the precision (inverse variance) with which a family answer gives the count of a cell.

An unbiased estimate of a count must follow every change of the records that raises the count by 1. If such a
change moves the sums by a vector of squared length P, in units of their noise, the estimate's variance is at
least 1 / P (Cramer-Rao). For a cell of the variables V, take the contrast that moves each variable of V
between the cell's value and a neighboring one, with all other variables drawn independently from their
marginals. Features are centered, so this moves only the sums that have every variable of V, and any other
variable twice. It moves each by at most the product of the jumps of its factors in V and the deviations of
the others. An empty V is one more record. If a required variable is "missing" in the cell, the family loses
the record, and the bound for the remaining variables applies. A feature that may not be centered
counts also against the cells without its variable, at `FeatureTable.max_mean`.

This module treats each sum as a product of features, which it is when the coefficients are 0.
`coefficient_floor.py` bounds what coefficients add. Neither counts the dependence of a clipping weight on the
record.
"""

import math
from collections.abc import Sequence
from itertools import chain, combinations
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel
from fedcausal.queries.family.answer import get_triangle_indices
from fedcausal.queries.family.features import Floats
from fedcausal.queries.family.models import Model

Indices = NDArray[np.intp]

# Of a cell's permitted precision. The information matrices get the rest, and whatever the other sums leave.
_SCORE_SHARE = 0.85
# The most for one information entry, one record count or one sum of squared residuals.
_ENTRY_SHARE = 0.2
# Of the information's part: the target for what enters through means, and the steps that approach it.
_MEAN_SHARE, _MEAN_STEP_COUNT = 0.5, 3
# Pads a set of variables.
ABSENT = 2**15 - 1


class Precisions(NamedTuple):
    """The inverse variance of the noise on each sum, in the sum's own units."""

    # For the terms of all models in turn.
    scores: Floats
    # Information entry (i, j) has `information[i] * information[j]`, and half of that on the diagonal.
    information: Floats
    # For each model.
    residual_squares: Floats
    record_counts: Floats


def split_precisions(models: Sequence[Model], precisions: Precisions) -> list[Precisions]:
    """Return each model's own part."""
    stops = np.cumsum([len(model.terms) for model in models])[:-1]
    scores, information = np.split(precisions.scores, stops), np.split(precisions.information, stops)
    return list(
        map(
            Precisions,
            scores,
            information,
            precisions.residual_squares[:, None],
            precisions.record_counts[:, None],
        )
    )


class CellLoads(NamedTuple):
    # From `encode_sets`, distinct.
    keys: NDArray[np.int64]
    precisions: Floats


class _Incidence(NamedTuple):
    """One element for each sum and each cell that moves it."""

    sums: Indices
    cells: Indices
    squared_changes: Floats


class _EntryIncidence(NamedTuple):
    """One element for each information entry and each cell that moves it."""

    first_terms: Indices
    second_terms: Indices
    cells: Indices
    squared_changes: Floats


class CellPrecision:
    """The bound P of every set of variables, as a function of the `Precisions` of one cohort's models."""

    def __init__(self, models: Sequence[Model]) -> None:
        sizes = [len(model.terms) for model in models]
        owners, starts = np.repeat(np.arange(len(models)), sizes), np.cumsum(sizes) - sizes
        first, second = np.concatenate(
            [np.add(get_triangle_indices(size), start) for size, start in zip(sizes, starts, strict=True)],
            axis=1,
        )
        # Each sum is a product of two operands, which are terms or residuals. The *direct* sums come first:
        # scores, squared residuals and record counts, each of which has a precision of its own.
        residuals = len(owners) + np.arange(len(models))
        left = np.concatenate([np.arange(len(owners)), residuals, starts, first])
        right = np.concatenate([residuals[owners], residuals, starts, second])
        operands = _describe_operands(models)
        _, jumps, _, means = operands
        sums, keys, changes, uses_mean = _list_cells(
            np.concatenate([operands.mT.take(left, axis=2), operands.mT.take(right, axis=2)], axis=1)
        )
        self._keys, cells = np.unique(keys, return_inverse=True)
        self._cell_count, direct_count = len(self._keys), len(left) - len(first)
        is_direct, variances = (
            sums < direct_count,
            np.array([model.mean_variance for model in models])[owners],
        )
        self._direct = _Incidence(sums[is_direct], cells[is_direct], np.square(changes[is_direct]))
        entries = sums[~is_direct] - direct_count
        first, second = first[entries], second[entries]
        squared_changes = np.square(changes[~is_direct] * variances[first]) / (1 + (first == second))
        self._entries = _EntryIncidence(first, second, cells[~is_direct], squared_changes)
        self._mean_entries = _EntryIncidence(*(item[uses_mean[~is_direct]] for item in self._entries))
        self._has_mean = means[: len(owners)].any(axis=1)

        # Capping each sum first keeps one with a rare factor from lowering the other sums of its cells.
        squared_jumps = np.square(jumps[:, 0] * jumps[:, 1])
        weights = np.square([min(term.weight, 1.0) for model in models for term in model.terms])
        shares = np.append(_SCORE_SHARE * weights, np.full(2 * len(models), _ENTRY_SHARE))
        self._direct_caps = shares / (squared_jumps[left] * squared_jumps[right])[:direct_count]
        self._information_caps = (
            math.sqrt(_ENTRY_SHARE) * weights / (variances * squared_jumps[: len(owners)])
        )

    def compute_maximum(self, precisions: Precisions) -> float:
        """Return the bound on the precision of any cell."""
        direct = self._sum_cells(self._direct, _join_direct_sums(precisions))
        return float((direct + self._sum_information(self._entries, precisions.information)).max())

    def limit_precisions(
        self, precisions: Precisions, limit: float, other: CellLoads | None = None
    ) -> Precisions:
        """Lower the precision of the sums that, with the `other` loads, take a cell above `limit`."""
        limits = np.full(self._cell_count, limit)
        if other:
            _, own_indices, other_indices = np.intersect1d(self._keys, other.keys, return_indices=True)
            limits[own_indices] -= other.precisions[other_indices]
        direct = np.minimum(_join_direct_sums(precisions), limit * self._direct_caps)
        totals = self._sum_cells(self._direct, direct)
        factors = np.ones(len(direct))
        _lower_factors(self._direct.sums, self._direct.cells, totals, _SCORE_SHARE * limits, factors)
        direct *= factors
        remaining = limits - self._sum_cells(self._direct, direct)
        information = np.minimum(precisions.information, math.sqrt(limit) * self._information_caps)
        # Terms that may not be centered make room first, so that they do not lower all others.
        for _ in range(_MEAN_STEP_COUNT):
            factors = self._find_term_factors(self._mean_entries, information, _MEAN_SHARE * remaining)
            information = np.where(self._has_mean, information * np.sqrt(factors), information)
        factors = self._find_term_factors(self._entries, information, remaining)
        scores, residual_squares, record_counts = np.split(
            direct, [len(information), -len(precisions.record_counts)]
        )
        return Precisions(scores, information * np.sqrt(factors), residual_squares, record_counts)

    def _find_term_factors(self, entries: _EntryIncidence, information: Floats, limits: Floats) -> Floats:
        totals, factors = self._sum_information(entries, information), np.ones(len(information))
        for terms in (entries.first_terms, entries.second_terms):
            _lower_factors(terms, entries.cells, totals, limits, factors)
        return factors

    def _sum_information(self, entries: _EntryIncidence, information: Floats) -> Floats:
        totals = np.zeros(self._cell_count)
        _add_entry_loads(*entries, information, totals)
        return totals

    def _sum_cells(self, incidence: _Incidence, precisions: Floats) -> Floats:
        weights = precisions[incidence.sums] * incidence.squared_changes
        return np.bincount(incidence.cells, weights, self._cell_count).astype(np.float64)


def index_variables(models: Sequence[Model]) -> dict[str, int]:
    names = sorted({name for model in models for name in model.variable_names})
    return {name: index for index, name in enumerate(names)}


def encode_sets(members: NDArray[np.integer]) -> NDArray[np.int64]:
    """Return one key for each row of up to four distinct variable indices."""
    columns: list[Any] = [*members.T, *[ABSENT] * (4 - members.shape[1])]
    # A sorting network. `np.sort` would make a call for each row.
    for low, high in ((0, 1), (2, 3), (0, 2), (1, 3), (1, 2)):
        columns[low], columns[high] = (
            np.minimum(columns[low], columns[high]),
            np.maximum(columns[low], columns[high]),
        )
    keys = np.zeros(len(members), np.int64)
    for column in reversed(columns):
        keys = keys << 15 | column
    return keys


def _join_direct_sums(precisions: Precisions) -> Floats:
    return np.concatenate([precisions.scores, precisions.residual_squares, precisions.record_counts])


@compile_kernel
def _add_entry_loads(
    first_terms: Indices,
    second_terms: Indices,
    cells: Indices,
    squared_changes: Floats,
    information: Floats,
    totals: Floats,
) -> None:
    for index in range(len(cells)):
        precision = information[first_terms[index]] * information[second_terms[index]]
        totals[cells[index]] += precision * squared_changes[index]


@compile_kernel
def _lower_factors(owners: Indices, cells: Indices, totals: Floats, limits: Floats, factors: Floats) -> None:
    """Lower the factor of each of `owners` to the one that brings the total of its cell down to the limit."""
    for index in range(len(cells)):
        total, limit = totals[cells[index]], limits[cells[index]]
        factors[owners[index]] = min(factors[owners[index]], limit / max(total, limit))


def _describe_operands(models: Sequence[Model]) -> Floats:
    """Return the variable, jump, deviation and `max_mean` of two factors for each term and residual."""
    indices = index_variables(models)
    operands = [
        *(term.factors for model in models for term in model.terms),
        *((model.response,) for model in models),
    ]
    # Row 0 stands for an absent factor.
    rows = {item: row for row, item in enumerate(dict.fromkeys(chain.from_iterable(operands)), 1)}
    values = [
        (ABSENT, 1.0, 1.0, 0.0),
        *((indices[item.variable], item.jump, item.deviation, item.max_mean) for item in rows),
    ]
    pairs = np.array([(*map(rows.__getitem__, factors), 0, 0)[:2] for factors in operands])
    return np.array(values).T[:, pairs]


def _list_cells(factors: Floats) -> tuple[NDArray[Any], ...]:
    """Return each sum and cell that moves it: the sum, the cell's key, the change, and whether by a mean.

    `factors` has the axes (field, factor, sum), with four factors. A cell may omit a variable that occurs
    twice in the sum, or whose feature may not be centered.
    """
    variables, (jumps, deviations, means) = factors[0].astype(np.int16), factors[1:]
    is_equal = variables[:, None] == variables
    is_first = np.array([~is_equal[index, :index].any(axis=0) for index in range(4)])
    is_repeated = is_equal.sum(axis=0, dtype=np.uint8) > 1
    may_omit = (variables != ABSENT) & is_first & (is_repeated | (means > 0))
    omitted_values = np.maximum(means, deviations * is_repeated)
    is_mean, distinct_variables = omitted_values == means, np.where(is_first, variables, ABSENT)
    parts = []
    for omitted in (list(subset) for size in range(5) for subset in combinations(range(4), size)):
        sums = np.flatnonzero(may_omit[omitted].all(axis=0))
        is_omitted = is_equal[omitted].take(sums, axis=2).any(axis=0)
        keys = encode_sets(np.where(is_omitted, ABSENT, distinct_variables.take(sums, axis=1)).T)
        values = np.where(is_omitted, omitted_values.take(sums, axis=1), jumps.take(sums, axis=1))
        uses_mean = (is_omitted & is_mean.take(sums, axis=1)).any(axis=0)
        parts.append((sums, keys, (values[0] * values[1]) * (values[2] * values[3]), uses_mean))
    return tuple(map(np.concatenate, zip(*parts, strict=True)))
