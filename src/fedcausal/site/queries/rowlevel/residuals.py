"""Computes a tile's fitted means and clipped, quantized residuals, with the arithmetic of `tiles`."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.rowlevel.responses import RESIDUAL_CLIP
from fedcausal.site.queries.rowlevel.lanes import (
    LANE_COUNT,
    broadcast_float,
    compute_magnitudes,
    compute_square_roots,
    load_lanes,
    mask_lanes,
    round_lanes,
    select_smaller,
    store_lanes,
)
from fedcausal.site.queries.rowlevel.products import TILE_ROW_COUNT, Codes, combine_columns, compile_leaf
from fedcausal.site.queries.rowlevel.tiles import Floats, Tile, clamp_lanes

# The integer that represents a feature of 1, a residual probability of 1, and a clipped continuous residual.
RESPONSE_UNIT = 1024
# The magnitude of a continuous residual is clipped and centered at these numbers of standard deviations.
MAGNITUDE_CLIP = 1.7
MAGNITUDE_CENTER = 0.8
_MAGNITUDE_UNIT = RESPONSE_UNIT / RESIDUAL_CLIP

# Model families. A response has one linear predictor for each of its features.
GAUSSIAN, LINEAR_PROBABILITY, LOGIT, SOFTMAX = range(4)


class Fit(NamedTuple):
    """The models of x and y. Response r owns the features from `offsets[r]` to `offsets[r + 1]`."""

    families: NDArray[np.int64]
    offsets: NDArray[np.int64]
    # For integer design columns, as `pack_coefficients` returns them: one row for each feature.
    coefficients: Codes
    coefficient_units: Floats
    # For each response, the factor applied to its residuals before they are clipped to [-1, 1].
    residual_scales: Floats


@compile_leaf
def _exponentiate_rows(values: Floats, start: int, stop: int, sign: float) -> None:
    """Replace each value with exp(sign * value), for an exponent clamped to [-16, 16].

    The relative error is under 1e-4 within [-6, 6].
    """
    for feature in range(start, stop):
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            t = clamp_lanes(sign * load_lanes(values, (feature, row)), -16, 16) * (1 / 32)
            result = 1 + t * (1 + t * (0.5 + t * (1 / 6 + t * (1 / 24))))
            for _ in range(5):
                result = result * result
            store_lanes(values, (feature, row), result)


@compile_leaf
def fill_means(fit: Fit, design: Codes, means: Floats) -> None:
    """Write each feature's fitted mean."""
    for feature in range(len(means)):
        coefficients, unit = fit.coefficients[feature], fit.coefficient_units[feature]
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            store_lanes(means, (feature, row), unit * combine_columns(design, row, coefficients))
    for response in range(2):
        family, start, stop = fit.families[response], fit.offsets[response], fit.offsets[response + 1]
        if family not in (LOGIT, SOFTMAX):
            continue
        _exponentiate_rows(means, start, stop, -1.0 if family == LOGIT else 1.0)
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            totals = broadcast_float(0)
            for feature in range(start, stop):
                totals += load_lanes(means, (feature, row))
            for feature in range(start, stop):
                values = load_lanes(means, (feature, row))
                store_lanes(means, (feature, row), 1 / (1 + values) if family == LOGIT else values / totals)


@compile_leaf
def fill_residuals(
    fit: Fit,
    response: int,
    tile: Tile,
    means: Floats,
    max_squared_norm: int,
    residuals: Codes,
    squared_norms: Floats,
) -> None:
    """Write one response's residuals, each at most RESPONSE_UNIT in magnitude, and their `squared_norms`.

    If `residuals` has one more column than the response has features, it gets the magnitude of the residual.
    A record that exceeds `max_squared_norm`, which is below 2**24, gets zeros.
    """
    start, stop = fit.offsets[response], fit.offsets[response + 1]
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        weights, norms, values = load_lanes(tile.weights, row), broadcast_float(0), broadcast_float(0)
        for feature in range(start, stop):
            values = load_lanes(tile.features, (feature, row)) - load_lanes(means, (feature, row))
            values = clamp_lanes(values * fit.residual_scales[response], -1, 1)
            values = round_lanes(values * RESPONSE_UNIT * weights)
            store_lanes(residuals, (feature - start, row), values)
            norms += values * values
        if len(residuals) > stop - start:
            values = select_smaller(compute_magnitudes(values), _MAGNITUDE_UNIT * MAGNITUDE_CLIP)
            values = round_lanes((values - _MAGNITUDE_UNIT * MAGNITUDE_CENTER) * weights)
            store_lanes(residuals, (stop - start, row), values)
            norms += values * values
        is_within_bound = norms <= max_squared_norm
        store_lanes(squared_norms, row, norms * is_within_bound)
        for column in range(len(residuals)):
            mask_lanes(residuals, (column, row), is_within_bound)


@compile_leaf
def weight_design(design: Codes, weights: Floats, probabilities: Floats, weighted_design: Codes) -> None:
    """Multiply each design row by its weight and by sqrt(4 p (1 - p)), which is at most 1."""
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        means = load_lanes(probabilities, row)
        factors = load_lanes(weights, row) * compute_square_roots(clamp_lanes(4 * means * (1 - means), 0, 1))
        for column in range(len(design)):
            values = round_lanes(factors * load_lanes(design, (column, row)))
            store_lanes(weighted_design, (column, row), values)
