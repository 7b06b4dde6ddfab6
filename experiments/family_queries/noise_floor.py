"""Bounds the precision (inverse variance) with which a family answer gives the count of a cell.

An unbiased estimate of a count must follow every change of the records that raises the count by 1. If such a
change moves the sums by a vector of squared length P, in units of their noise, the estimate's variance is at
least 1 / P (Cramer-Rao). For a cell of the variables V, take the contrast that moves each variable of V
between the cell's value and a neighboring one, with all other variables drawn independently from their
marginals. Features are centered, so this moves only the sums that have every variable of V, and any other
variable twice. It moves each by at most the product of the jumps of its factors in V and the deviations of
the others. An empty V is one more record. If a required variable is "missing" in the cell, the family loses
the record, and the bound for the remaining variables applies.

This module treats each sum as a product of features, which it is when the coefficients are 0.
`coefficient_floor.py` bounds what coefficients add.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from experiments.family_queries.answer import get_triangle_indices
from experiments.family_queries.features import Floats
from experiments.family_queries.models import Model

Indices = NDArray[np.intp]

# Of a cell's permitted precision. The information matrices get the rest, and whatever the other sums leave.
_SCORE_SHARE = 0.85
# The most for one information entry, one record count or one sum of squared residuals.
_ENTRY_SHARE = 0.2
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


class CellPrecision:
    """The bound P of every set of variables, as a function of the `Precisions` of one cohort's models."""

    def __init__(self, models: Sequence[Model]) -> None:
        sizes = [len(model.terms) for model in models]
        owners, starts = np.repeat(np.arange(len(models)), sizes), np.cumsum(sizes) - sizes
        self._first, self._second = np.concatenate(
            [np.add(get_triangle_indices(size), start) for size, start in zip(sizes, starts, strict=True)],
            axis=1,
        )
        # Each sum is a product of two operands, which are terms or residuals. The *direct* sums come first:
        # scores, squared residuals and record counts, each of which has a precision of its own.
        residuals = len(owners) + np.arange(len(models))
        left = np.concatenate([np.arange(len(owners)), residuals, starts, self._first])
        right = np.concatenate([residuals[owners], residuals, starts, self._second])
        variables, jumps, deviations = _describe_operands(models)
        sums, keys, changes = _list_cells(
            *(np.hstack([item[left], item[right]]) for item in (variables, jumps, deviations))
        )
        self._keys, cells = np.unique(keys, return_inverse=True)
        self._cell_count, direct_count = len(self._keys), len(left) - len(self._first)
        is_direct, variances = (
            sums < direct_count,
            np.array([model.mean_variance for model in models])[owners],
        )
        self._direct = _Incidence(sums[is_direct], cells[is_direct], np.square(changes[is_direct]))
        entries = sums[~is_direct] - direct_count
        squared_changes = np.square(changes[~is_direct] * variances[self._first[entries]])
        self._entries = _Incidence(
            entries, cells[~is_direct], squared_changes / (1 + (self._first == self._second)[entries])
        )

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
        return float((direct + self._sum_information(precisions.information)).max())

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
        direct *= _find_least_factors(self._direct, totals, _SCORE_SHARE * limits, len(direct))
        remaining = limits - self._sum_cells(self._direct, direct)
        information = np.minimum(precisions.information, math.sqrt(limit) * self._information_caps)
        totals, factors = self._sum_information(information), np.ones(len(information))
        entry_factors = _find_least_factors(self._entries, totals, remaining, len(self._first))
        for terms in (self._first, self._second):
            np.minimum.at(factors, terms, entry_factors)
        scores, residual_squares, record_counts = np.split(
            direct, [len(information), -len(precisions.record_counts)]
        )
        return Precisions(scores, information * np.sqrt(factors), residual_squares, record_counts)

    def _sum_information(self, information: Floats) -> Floats:
        return self._sum_cells(self._entries, information[self._first] * information[self._second])

    def _sum_cells(self, incidence: _Incidence, precisions: Floats) -> Floats:
        weights = precisions[incidence.sums] * incidence.squared_changes
        return np.bincount(incidence.cells, weights, self._cell_count).astype(np.float64)


def index_variables(models: Sequence[Model]) -> dict[str, int]:
    names = sorted({name for model in models for name in model.variable_names})
    return {name: index for index, name in enumerate(names)}


def encode_sets(members: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return one key for each row of up to four distinct variable indices."""
    padded = np.pad(members, ((0, 0), (0, 4 - members.shape[1])), constant_values=ABSENT)
    return (np.sort(padded, axis=1) << [0, 15, 30, 45]).sum(axis=1)


def _join_direct_sums(precisions: Precisions) -> Floats:
    return np.concatenate([precisions.scores, precisions.residual_squares, precisions.record_counts])


def _find_least_factors(
    incidence: _Incidence, totals: Floats, limits: Floats | float, sum_count: int
) -> Floats:
    """Return for each sum the factor that brings the fullest of its cells down to its limit, at most 1."""
    factors = np.ones(sum_count)
    np.minimum.at(factors, incidence.sums, (limits / np.maximum(totals, limits))[incidence.cells])
    return factors


def _describe_operands(models: Sequence[Model]) -> tuple[NDArray[np.int64], Floats, Floats]:
    """Return the variables, jumps and deviations of the two factors of each term, then of each residual."""
    indices = index_variables(models)
    operands = [
        [(indices[item.variable], item.jump, item.deviation) for item in term.factors]
        or [(ABSENT, term.jump, term.deviation)]
        for model in models
        for term in model.terms
    ]
    for model in models:
        index = indices[model.response.variable]
        operands.append([(index, model.response.jump, model.response.deviation)])
    values = np.array([[*factors, (ABSENT, 1.0, 1.0)][:2] for factors in operands])
    return values[:, :, 0].astype(np.int64), values[:, :, 1], values[:, :, 2]


def _list_cells(
    variables: NDArray[np.int64], jumps: Floats, deviations: Floats
) -> tuple[NDArray[np.int64], ...]:
    """Return the sums, keys of cells and changes, given four factors for each sum.

    A variable that occurs once in a sum is in each of its cells. One that occurs twice may be left out.
    """
    is_repeated = (variables[:, :2, None] == variables[:, None, 2:]).any(axis=2) & (
        variables[:, :2] != ABSENT
    )
    parts = []
    for omitted in ([], [0], [1], [0, 1]):
        sums = np.flatnonzero(is_repeated[:, omitted].all(axis=1))
        is_omitted = (variables[sums][:, :, None] == variables[sums][:, None, omitted]).any(axis=2)
        members = np.sort(np.where(is_omitted, ABSENT, variables[sums]), axis=1)
        members[:, 1:][members[:, 1:] == members[:, :-1]] = ABSENT
        keys = encode_sets(members)
        factors = np.where(is_omitted, deviations[sums], jumps[sums]).T
        parts.append((sums, keys, (factors[0] * factors[1]) * (factors[2] * factors[3])))
    return tuple(map(np.concatenate, zip(*parts, strict=True)))
