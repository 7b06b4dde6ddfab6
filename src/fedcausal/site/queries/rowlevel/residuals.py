"""Computes a tile's fitted means and clipped, quantized residuals, with the arithmetic of `tiles`."""

from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.rowlevel.responses import RESIDUAL_CLIP
from fedcausal.site.queries.rowlevel.products import TILE_ROW_COUNT, Codes, compile_leaf
from fedcausal.site.queries.rowlevel.tiles import Floats, Tile, clamp_value, quantize_value

# The integer that represents a feature of 1, a residual probability of 1, and a clipped continuous residual.
RESPONSE_UNIT = 1024
# The magnitude of a continuous residual is clipped and centered at these numbers of standard deviations.
MAGNITUDE_CLIP = 1.7
MAGNITUDE_CENTER = 0.8

# Model families. A response has one linear predictor for each of its features.
GAUSSIAN, LINEAR_PROBABILITY, LOGIT, SOFTMAX = range(4)

_ZERO, _HALF, _ONE = np.float32(0), np.float32(0.5), np.float32(1)


class Fit(NamedTuple):
    """The models of x and y. Response r owns the features from `offsets[r]` to `offsets[r + 1]`."""

    families: NDArray[np.int64]
    offsets: NDArray[np.int64]
    # Shape (feature, design column), for integer design columns.
    coefficients: Floats
    # For each response, the factor applied to its residuals before they are clipped to [-1, 1].
    residual_scales: Floats


@numba.njit(inline="always")
def _exponentiate(value: np.float32) -> np.float32:
    """Return exp(value) for `value` clamped to [-16, 16]. The relative error is under 1e-4 within [-6, 6]."""
    t = clamp_value(value, np.float32(-16), np.float32(16)) * np.float32(1 / 32)
    result = _ONE + t * (_ONE + t * (_HALF + t * (np.float32(1 / 6) + t * np.float32(1 / 24))))
    for _ in range(5):
        result *= result
    return result


@compile_leaf
def _compute_linear_predictor(coefficients: Floats, design: Codes, target: Floats) -> None:
    for row in range(TILE_ROW_COUNT):
        target[row] = 0
    grouped_count = len(design) - len(design) % 4
    for column in range(0, grouped_count, 4):
        a, b, c, d = coefficients[column : column + 4]
        first, second, third, fourth = (
            design[column],
            design[column + 1],
            design[column + 2],
            design[column + 3],
        )
        for row in range(TILE_ROW_COUNT):
            target[row] += (a * np.float32(first[row]) + b * np.float32(second[row])) + (
                c * np.float32(third[row]) + d * np.float32(fourth[row])
            )
    for column in range(grouped_count, len(design)):
        coefficient, source = coefficients[column], design[column]
        for row in range(TILE_ROW_COUNT):
            target[row] += coefficient * np.float32(source[row])


@compile_leaf
def _apply_inverse_link(family: int, means: Floats, totals: Floats) -> None:
    if family == LOGIT:
        for feature in range(len(means)):
            target = means[feature]
            for row in range(TILE_ROW_COUNT):
                target[row] = _ONE / (_ONE + _exponentiate(-target[row]))
    elif family == SOFTMAX:
        for row in range(TILE_ROW_COUNT):
            totals[row] = 0
        for feature in range(len(means)):
            target = means[feature]
            for row in range(TILE_ROW_COUNT):
                target[row] = _exponentiate(target[row])
                totals[row] += target[row]
        for feature in range(len(means)):
            target = means[feature]
            for row in range(TILE_ROW_COUNT):
                target[row] /= totals[row]


@compile_leaf
def fill_residuals(fit: Fit, response: int, tile: Tile, means: Floats, residuals: Codes) -> None:
    """Write one response's rows of `means`, and its residuals, each at most RESPONSE_UNIT in magnitude."""
    start, stop = fit.offsets[response], fit.offsets[response + 1]
    for feature in range(start, stop):
        _compute_linear_predictor(fit.coefficients[feature], tile.design, means[feature])
    _apply_inverse_link(fit.families[response], means[start:stop], tile.scratch.view(np.float32))
    scale, unit, weights = fit.residual_scales[response], np.float32(RESPONSE_UNIT), tile.weights
    for feature in range(start, stop):
        observed, mean, target = tile.features[feature], means[feature], residuals[feature - start]
        for row in range(TILE_ROW_COUNT):
            residual = clamp_value((observed[row] - mean[row]) * scale, -_ONE, _ONE)
            target[row] = quantize_value(residual * unit * weights[row])


@compile_leaf
def fill_magnitudes(residuals: Codes, weights: Floats, magnitudes: Codes) -> None:
    unit = np.float32(RESPONSE_UNIT / RESIDUAL_CLIP)
    limit, center = unit * np.float32(MAGNITUDE_CLIP), unit * np.float32(MAGNITUDE_CENTER)
    for row in range(TILE_ROW_COUNT):
        magnitude = clamp_value(abs(np.float32(residuals[row])), _ZERO, limit)
        magnitudes[row] = quantize_value((magnitude - center) * weights[row])


@compile_leaf
def limit_norms(residuals: Codes, max_squared_norm: int, squared_norms: NDArray[np.int32]) -> None:
    """Write `squared_norms`, after zeroing the residuals of each record that exceeds `max_squared_norm`."""
    for row in range(TILE_ROW_COUNT):
        squared_norms[row] = 0
    for feature in range(len(residuals)):
        values = residuals[feature]
        for row in range(TILE_ROW_COUNT):
            squared_norms[row] += np.int32(values[row]) * np.int32(values[row])
    excess_count = 0
    for row in range(TILE_ROW_COUNT):
        excess_count += squared_norms[row] > max_squared_norm
    for row in range(TILE_ROW_COUNT if excess_count else 0):
        if squared_norms[row] > max_squared_norm:
            squared_norms[row] = 0
            for feature in range(len(residuals)):
                residuals[feature, row] = 0


@compile_leaf
def weight_design(design: Codes, probabilities: Floats, weighted_design: Codes) -> None:
    """Multiply each design row by sqrt(4 p (1 - p)), which is at most 1. Overwrites `probabilities`."""
    factors = probabilities
    for row in range(TILE_ROW_COUNT):
        factors[row] = np.sqrt(clamp_value(np.float32(4) * factors[row] * (_ONE - factors[row]), _ZERO, _ONE))
    for column in range(len(design)):
        source, target = design[column], weighted_design[column]
        for row in range(TILE_ROW_COUNT):
            target[row] = quantize_value(factors[row] * np.float32(source[row]))
