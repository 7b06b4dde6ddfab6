"""Which sums of a pass get noise, with which sensitivity and which share of the query's rho.

A pass yields matrices of products, over the design columns followed by the features, and some totals.
A part is a set of their entries. One call of the mechanism serves all parts of a pass: each is multiplied
by an integer gain, so that noise of one scale divides the pass's rho between them as intended.

The kernels enforce bounds on the norm of one record's design row (`Design.max_squared_norm`) and of its
features and residuals (`Response`), whatever the coefficients are. A sum of outer products u v' then has
an L2 sensitivity of |u| |v|.
"""

import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel, compile_shared_subroutine
from fedcausal.numerics.products import BLOCK_SIZE, Sums, plan_blocks
from fedcausal.queries.regression.design import DESIGN_UNIT, Design
from fedcausal.queries.regression.kernels import (
    COUNT_UNIT,
    MOMENT_PASS,
    NEWTON_PASS,
    PRODUCT_PASS,
    VARIANCE_PRODUCT_UNIT,
    PassPlan,
)
from fedcausal.queries.regression.linear_algebra import Matrix
from fedcausal.queries.regression.residuals import GAUSSIAN, LOGIT, NORM_STEP, RESIDUAL_UNIT
from fedcausal.queries.regression.tiles import (
    FAMILY,
    FEATURE_UNIT,
    INDICATOR_UNIT,
    LEVEL_COUNT,
    START,
    STOP,
    Indices,
    Layout,
)
from fedcausal.queries.row_level.answer import PROBABILITY_BIN_COUNT

# The parts of each kind of pass, and their relative shares of the query's rho.
COUNTS, GRAM, RESPONSES, SQUARES = range(4)
_MOMENT_RHO_WEIGHTS = 4, 30, 12, 1
SCORES, INFORMATION = range(2)
_NEWTON_RHO_WEIGHTS = 6, 8
FINAL_SCORES, PRODUCTS, X_VARIANCES, Y_VARIANCES, FOURTH_MOMENT, VARIANCE_PRODUCT, PROBABILITIES = range(7)
_PRODUCT_RHO_WEIGHTS = 18, 26, 3, 3, 1, 1, 2
# Above the share of the query's rho that PRODUCTS has if both responses are discrete.
MAX_PRODUCT_RHO_SHARE = 0.27

# The gain of the part that needs the most noise. A larger one would bring sums nearer to overflow.
_MIN_GAIN = 4
# The matrix index of a total.
_TOTALS = -1


class Entries(NamedTuple):
    # One row (matrix, row, column) for each released sum.
    indices: NDArray[np.int32]
    # For each part: where its sums end, its gain, and the real value of 1 after the gain.
    stops: Indices
    gains: Indices
    scales: Matrix


class Release(NamedTuple):
    plan: PassPlan
    entries: Entries
    # For each part, before the gain.
    squared_sensitivities: list[int]
    # Of all parts together, after the gains.
    l2_sensitivity: int
    count_unit: int
    rho_weight: int


class NoisySums(NamedTuple):
    """In real units: a record with design values and features of 1 adds 1."""

    # Symmetric. An entry that was not released is 0.
    matrices: Matrix
    totals: Matrix
    # For each part.
    deviations: Matrix


class _Part(NamedTuple):
    indices: NDArray[np.int32]
    squared_sensitivity: int
    # The integer that represents 1.
    unit: int


def _select_entries(rows: Sequence[int], columns: Sequence[int]) -> NDArray[np.int32]:
    """Return a block of matrix 0, or its upper triangle if it is on the diagonal."""
    entries = np.zeros((len(rows), len(columns), 3), np.int32)
    entries[..., 1], entries[..., 2] = np.array(rows)[:, None], columns
    return entries[entries[..., 1] <= entries[..., 2]] if rows == columns else entries.reshape(-1, 3)


def _select_grams(design: Design, matrices: range) -> NDArray[np.int32]:
    rows, columns = design.overlaps.nonzero()
    entries = np.empty((len(matrices), len(rows), 3), np.int32)
    entries[..., 0], entries[..., 1], entries[..., 2] = np.array(matrices)[:, None], rows, columns
    return entries.reshape(-1, 3)


def _select_totals(start: int, stop: int) -> NDArray[np.int32]:
    return np.array([(_TOTALS, 0, index) for index in range(start, stop)], np.int32).reshape(-1, 3)


def _mark_basis_products(layout: Layout) -> NDArray[np.bool_]:
    """Return which products of basis columns the kernels sum. `_complete_splines` derives the other ones."""
    is_needed = np.arange(layout.basis_size)[:, None] <= np.arange(layout.basis_size)
    for start, count, is_continuous in layout.conditioners.tolist():
        # Columns of different groups are never nonzero together.
        groups = np.arange(count) // (count // 2 if is_continuous and layout.weighted_norm else 1)
        is_needed[start : start + count, start : start + count] &= groups == groups[:, None]
    return is_needed


def _plan_pass(design: Design, kind: int, indices: NDArray[np.int32]) -> PassPlan:
    layout, (column_count, basis_size) = design.layout, design.transform.shape
    size, information_count = basis_size + len(layout.feature_levels) + 2, int(indices[:, 0].max())
    is_needed, information_blocks = np.zeros((size, size), np.bool_), np.empty((0, 2, BLOCK_SIZE), np.int32)
    # Products with a design column take those with the whole basis.
    is_needed[:basis_size, basis_size : size - 2] = True
    features = indices[(indices[:, 0] == 0) & (indices[:, 1] >= column_count), 1:] + (
        basis_size - column_count
    )
    is_needed[features.min(axis=1), features.max(axis=1)] = True
    if kind == MOMENT_PASS:
        is_needed[:basis_size, :basis_size] = _mark_basis_products(layout)
    elif kind == PRODUCT_PASS:
        is_needed[:basis_size, size - 2 :] = layout.responses[:, FAMILY] == GAUSSIAN
    elif information_count:
        information_blocks = plan_blocks(_mark_basis_products(layout))
    total_count = int(np.count_nonzero(indices[:, 0] == _TOTALS))
    return PassPlan(kind, plan_blocks(is_needed), information_blocks, information_count, total_count)


def _create_release(design: Design, kind: int, parts: Sequence[_Part], rho_weights: Sequence[int]) -> Release:
    """A part without entries costs nothing."""
    weights = [weight * (len(part.indices) > 0) for part, weight in zip(parts, rho_weights, strict=True)]
    scales = [
        math.sqrt(part.squared_sensitivity / weight) if weight else 0.0
        for part, weight in zip(parts, weights, strict=True)
    ]
    gains = [round(_MIN_GAIN * max(scales) / scale) if scale else 0 for scale in scales]
    units = [gain * part.unit for gain, part in zip(gains, parts, strict=True)]
    squared_sensitivities = [part.squared_sensitivity for part in parts]
    total = sum(gain**2 * bound for gain, bound in zip(gains, squared_sensitivities, strict=True))
    entries = Entries(
        np.concatenate([part.indices for part in parts]),
        np.array(list(itertools.accumulate(len(part.indices) for part in parts))),
        np.array(gains),
        np.array([1 / max(unit, 1) for unit in units]),
    )
    plan = _plan_pass(design, kind, entries.indices)
    return Release(plan, entries, squared_sensitivities, math.isqrt(total - 1) + 1, max(units), sum(weights))


def _list_features(design: Design, response: int) -> range:
    fields = design.layout.responses[response].tolist()
    return range(len(design.transform) + fields[START], len(design.transform) + fields[STOP])


def _select_scores(design: Design, features: Sequence[int], squared_norm: int, unit: int) -> _Part:
    indices = _select_entries(range(len(design.transform)), features)
    return _Part(indices, design.max_squared_norm * squared_norm, DESIGN_UNIT * unit)


def plan_moment_release(design: Design) -> Release:
    level_counts = design.layout.responses[:, LEVEL_COUNT].tolist()
    features = [_list_features(design, response) for response in range(2)]
    scores = [own[0] for own, level_count in zip(features, level_counts, strict=True) if not level_count]
    feature_norm = sum(response.max_squared_feature_norm for response in design.responses)
    parts = [
        # A record adds to the total and to one level of each discrete response.
        _Part(_select_totals(0, 1 + sum(level_counts)), (3 - len(scores)) * COUNT_UNIT**2, COUNT_UNIT),
        _Part(_select_grams(design, range(1)), design.max_squared_norm**2, DESIGN_UNIT**2),
        _select_scores(design, [*features[0], *features[1]], feature_norm, FEATURE_UNIT),
        _Part(
            np.array([(0, score, score) for score in scores], np.int32).reshape(-1, 3),
            len(scores) * FEATURE_UNIT**4,
            FEATURE_UNIT**2,
        ),
    ]
    return _create_release(design, MOMENT_PASS, parts, _MOMENT_RHO_WEIGHTS)


def plan_newton_release(design: Design) -> Release:
    features = [*_list_features(design, 0), *_list_features(design, 1)]
    residual_norm = sum(response.max_squared_residual_norm for response in design.responses)
    count = sum(len(response.feature_levels) for response in design.responses if response.family >= LOGIT)
    parts = [
        _select_scores(design, features, residual_norm, RESIDUAL_UNIT),
        _Part(
            _select_grams(design, range(1, 1 + count)),
            count * design.max_squared_information_norm**2,
            DESIGN_UNIT**2,
        ),
    ]
    return _create_release(design, NEWTON_PASS, parts, _NEWTON_RHO_WEIGHTS)


def list_residual_features(design: Design, response: int) -> list[int]:
    """Return their rows in the matrix of a product pass. The magnitudes follow the features of y."""
    is_continuous = design.layout.responses[response, FAMILY] == GAUSSIAN
    return [
        *_list_features(design, response),
        *[_list_features(design, 1).stop + response][: int(is_continuous)],
    ]


def plan_product_release(design: Design) -> Release:
    x, y = list_residual_features(design, 0), list_residual_features(design, 1)
    x_norm, y_norm = (response.max_squared_product_norm for response in design.responses)
    unit, is_binary_pair = RESIDUAL_UNIT**2, (design.layout.responses[:, LEVEL_COUNT] == 2).all()
    parts = [
        _select_scores(design, x + y, x_norm + y_norm, RESIDUAL_UNIT),
        _Part(_select_entries(x, y), x_norm * y_norm, unit),
        _Part(_select_entries(x, x), x_norm**2, unit),
        _Part(_select_entries(y, y), y_norm**2, unit),
        # The kernel rounds both norms, and their product in float32.
        _Part(_select_totals(0, 1), ((x_norm + NORM_STEP) * (y_norm + NORM_STEP) // unit + 2) ** 2, unit),
        _Part(_select_totals(1, 1 + is_binary_pair), VARIANCE_PRODUCT_UNIT**2, VARIANCE_PRODUCT_UNIT),
        # A record adds to one bin.
        _Part(_select_totals(2, 2 + PROBABILITY_BIN_COUNT**2 * is_binary_pair), COUNT_UNIT**2, COUNT_UNIT),
    ]
    return _create_release(design, PRODUCT_PASS, parts, _PRODUCT_RHO_WEIGHTS)


@compile_shared_subroutine
def _complete_splines(layout: Layout, products: Sums) -> None:
    """Where max(code - knot, 0) is not 0, the column of a lower knot exceeds it by the knots' distance."""
    for conditioner in range(len(layout.conditioners)):
        start, count, is_continuous = layout.conditioners[conditioner]
        for upper in range(start, start + count * is_continuous):
            total = products[upper, layout.basis_size - 1] // INDICATOR_UNIT
            for lower in range(upper - (upper - start) % (count // 2), upper):
                distance = np.int64(layout.knots[upper]) - np.int64(layout.knots[lower])
                products[lower, upper] = products[upper, lower] = products[upper, upper] + distance * total


@compile_shared_subroutine
def _transform_rows(transform: Indices, products: Sums) -> Sums:
    """Return the transpose of `products`, after replacing the rows of the basis by those of the design."""
    column_count, basis_size = transform.shape
    result = np.zeros((products.shape[1], column_count + len(products) - basis_size), np.int64)
    for row in range(result.shape[1]):
        for source in range(basis_size if row < column_count else 1):
            gain = transform[row, source] if row < column_count else 1
            values = products[source if row < column_count else row - column_count + basis_size]
            for column in range(len(values) if gain else 0):
                result[column, row] += gain * values[column]
    return result


@compile_kernel
def collect_sums(
    sums: Sums, totals: Sums, layout: Layout, transform: Indices, plan: PassPlan, entries: Entries
) -> Sums:
    """Return the exact value of each entry, times its gain, from the results of `sum_block`."""
    size, values = (
        layout.basis_size + len(layout.feature_levels) + 2,
        np.empty(len(entries.indices), np.int64),
    )
    for index in range(len(values)):
        if entries.indices[index, 0] == _TOTALS:
            values[index] = totals[entries.indices[index, 2]]
    offset = 0
    for matrix in range(1 + plan.information_count):
        products, blocks = (
            np.zeros((size, size), np.int64),
            plan.information_blocks if matrix else plan.blocks,
        )
        for block in range(len(blocks)):
            for index in range(BLOCK_SIZE):
                left, right = blocks[block, 0, index], blocks[block, 1, index]
                products[left, right] = products[right, left] = sums[offset + block, index]
        offset += len(blocks)
        if plan.kind == MOMENT_PASS and not layout.weighted_norm:
            _complete_splines(layout, products)
        products = _transform_rows(transform, _transform_rows(transform, products))
        for index in range(len(values)):
            if entries.indices[index, 0] == matrix:
                values[index] = products[entries.indices[index, 1], entries.indices[index, 2]]
    for part in range(len(entries.stops)):
        for index in range(entries.stops[part - 1] if part else 0, entries.stops[part]):
            values[index] *= entries.gains[part]
    return values


@compile_shared_subroutine
def spread_sums(values: Sums, deviation: float, entries: Entries, matrix_count: int, size: int) -> NoisySums:
    """The inverse of the selection in `collect_sums`, for its result with noise."""
    sums = NoisySums(
        np.zeros((matrix_count, size, size)), np.zeros(len(values)), np.zeros(len(entries.stops))
    )
    for part in range(len(entries.stops)):
        sums.deviations[part] = deviation * entries.scales[part]
        for index in range(entries.stops[part - 1] if part else 0, entries.stops[part]):
            matrix, row, column = entries.indices[index]
            value = values[index] * entries.scales[part]
            if matrix == _TOTALS:
                sums.totals[column] = value
            else:
                sums.matrices[matrix, row, column] = sums.matrices[matrix, column, row] = value
    return sums
