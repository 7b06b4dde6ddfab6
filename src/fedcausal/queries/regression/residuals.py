"""Computes a tile's fitted means and clipped, quantized residuals, with the arithmetic of `tiles`."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_shared_subroutine
from fedcausal.numerics.products import (
    TILE_ROW_COUNT,
    Codes,
    combine_to_floats,
    combine_to_shorts,
)
from fedcausal.numerics.simd import (
    LANE_COUNT,
    add_wrapped,
    apply_mask,
    broadcast_float,
    compute_short_magnitudes,
    compute_square_roots,
    convert_to_shorts,
    load_lanes,
    load_shorts,
    mask_equal,
    multiply_high,
    multiply_high_signed,
    multiply_low,
    round_lanes,
    select_larger_signed,
    select_smaller_short,
    select_smaller_signed,
    store_lanes,
    subtract_wrapped,
)
from fedcausal.queries.regression.responses import RESIDUAL_CLIP
from fedcausal.queries.regression.tiles import (
    FAMILY,
    FEATURE_UNIT,
    MAX_SQUARED_NORM,
    START,
    STOP,
    WEIGHT_UNIT,
    Floats,
    Layout,
    Tile,
    apply_weights,
    clamp_lanes,
    mask_counted,
)

# The integer that represents a residual probability of 1, and a clipped continuous residual.
RESIDUAL_UNIT = 1024
# The magnitude of a continuous residual is clipped at 1.7 standard deviations and centered at 0.8.
MAGNITUDE_CLIP = round(1.7 * RESIDUAL_UNIT / RESIDUAL_CLIP)
MAGNITUDE_CENTER = round(0.8 * RESIDUAL_UNIT / RESIDUAL_CLIP)
# The squared norm of a record's residual features is stored in multiples of this, as uint16.
NORM_STEP = 64

# Model families. A response has one linear predictor for each of its features.
GAUSSIAN, LINEAR_PROBABILITY, LOGIT, SOFTMAX = range(4)


class Fit(NamedTuple):
    """The models of x and y, as the kernels evaluate them."""

    # For each pair of features, as `combine_to_floats` takes them, and for each feature their unit.
    coefficients: Codes
    coefficient_units: Floats
    # The residuals of continuous x and y, from the basis and the features, as `combine_to_shorts` takes them.
    residual_coefficients: Codes
    residual_shift: NDArray[np.int32]
    # For each response, the residual at which it is clipped, in the units of its features.
    residual_ranges: Floats
    # For each feature of a logistic model, its overall odds.
    odds: Floats


@compile_shared_subroutine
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


@compile_shared_subroutine
def fill_means(layout: Layout, fit: Fit, columns: Codes, means: Floats) -> None:
    """Write each feature's fitted mean."""
    for pair in range(len(fit.coefficients)):
        coefficients = fit.coefficients[pair]
        first_unit, second_unit = fit.coefficient_units[2 * pair], fit.coefficient_units[2 * pair + 1]
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            first, second = combine_to_floats(columns, row, coefficients)
            store_lanes(means, (2 * pair, row), first_unit * first)
            store_lanes(means, (2 * pair + 1, row), second_unit * second)
    for response in range(2):
        fields = layout.responses[response]
        family, start, stop = fields[FAMILY], fields[START], fields[STOP]
        if family < LOGIT:
            continue
        _exponentiate_rows(means, start, stop, -1.0 if family == LOGIT else 1.0)
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            totals = broadcast_float(0)
            for feature in range(start, stop):
                totals += load_lanes(means, (feature, row))
            for feature in range(start, stop):
                values = load_lanes(means, (feature, row))
                store_lanes(means, (feature, row), 1 / (1 + values) if family == LOGIT else values / totals)


@compile_shared_subroutine
def fill_continuous_residuals(layout: Layout, fit: Fit, columns: Codes) -> None:
    """Replace each continuous feature with its residual, of at most RESIDUAL_UNIT in magnitude.

    It is 0 for a record of weight 0, but is not weighted otherwise.
    """
    responses, shift, constants = layout.responses, fit.residual_shift[0], columns[layout.basis_size - 1]
    x, y = columns[layout.basis_size], columns[layout.basis_size + responses[1, START]]
    is_x_continuous, is_y_continuous = responses[0, FAMILY] == GAUSSIAN, responses[1, FAMILY] == GAUSSIAN
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        x_values, y_values = combine_to_shorts(columns, row, fit.residual_coefficients, shift)
        limits = apply_mask(mask_counted(constants, row), RESIDUAL_UNIT)
        negative_limits = subtract_wrapped(0, limits)
        if is_x_continuous:
            store_lanes(
                x, row, select_smaller_signed(select_larger_signed(x_values, negative_limits), limits)
            )
        if is_y_continuous:
            store_lanes(
                y, row, select_smaller_signed(select_larger_signed(y_values, negative_limits), limits)
            )


@compile_shared_subroutine
def fill_magnitudes(
    residuals: Codes, weights: Codes, is_weighted: bool, magnitudes: Codes, norms: Codes
) -> None:
    """Write the weighted second feature of continuous `residuals`, and the squared `norms` of both."""
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        first, row_weights = compute_short_magnitudes(load_shorts(residuals, row)), load_shorts(weights, row)
        second = subtract_wrapped(select_smaller_short(first, MAGNITUDE_CLIP), MAGNITUDE_CENTER)
        if is_weighted:
            first, second = apply_weights(first, row_weights), apply_weights(second, row_weights)
        else:
            second = apply_mask(second, mask_equal(row_weights, WEIGHT_UNIT))
        store_lanes(magnitudes, row, second)
        # (32 * value)**2 / 2**16 is value**2 / NORM_STEP.
        first, second = multiply_low(first, 32), multiply_low(second, 32)
        store_lanes(
            norms, row, add_wrapped(multiply_high(first, first), multiply_high_signed(second, second))
        )


@compile_shared_subroutine
def fill_discrete_residuals(
    layout: Layout, response: int, tile: Tile, means: Floats, squared_norms: Codes
) -> None:
    """Replace the response's features with their weighted residuals, and write the `squared_norms` of those.

    A record that exceeds the response's bound on that norm, which is below 2**24, gets zeros.
    """
    fields, features = layout.responses[response], tile.columns[layout.basis_size :]
    start, stop, max_squared_norm = fields[START], fields[STOP], fields[MAX_SQUARED_NORM]
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        weights, norms = (
            load_lanes(tile.weights, (0, row)) * (RESIDUAL_UNIT / WEIGHT_UNIT),
            broadcast_float(0),
        )
        for feature in range(start, stop):
            values = load_lanes(features, (feature, row)) * (1 / FEATURE_UNIT) - load_lanes(
                means, (feature, row)
            )
            values = round_lanes(clamp_lanes(values, -1, 1) * weights)
            store_lanes(features, (feature, row), values)
            norms += values * values
        is_within_bound = norms <= max_squared_norm
        store_lanes(squared_norms, row, convert_to_shorts(norms * is_within_bound * (1 / NORM_STEP) + 0.5))
        # A logistic model's residuals are within the bound by construction.
        for feature in range(start, start if fields[FAMILY] == LOGIT else stop):
            store_lanes(features, (feature, row), load_lanes(features, (feature, row)) * is_within_bound)


@compile_shared_subroutine
def fill_information_weights(weights: Codes, probabilities: Floats, information_weights: Codes) -> None:
    """Multiply each weight by sqrt(4 p (1 - p)), which is at most 1."""
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        means = load_lanes(probabilities, row)
        factors = compute_square_roots(clamp_lanes(4 * means * (1 - means), 0, 1))
        store_lanes(information_weights, row, load_lanes(weights, row) * factors)
