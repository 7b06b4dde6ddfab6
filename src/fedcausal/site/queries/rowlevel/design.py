"""The response features and the design matrix of a regression query.

The design has a line and a linear spline for each continuous conditioner, an indicator for each level of a
discrete one, and products of two or three conditioners. It is as detailed as the cohort's size supports
under the query's noise, and depends only on released answers and public constants.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.marginals import Marginal
from fedcausal.citest.rowlevel.responses import RESIDUAL_CLIP, get_ordinal_splits, has_level_features
from fedcausal.site.queries.rowlevel import residuals
from fedcausal.site.queries.rowlevel.encoding import MAX_SCORE, SCORE_UNIT
from fedcausal.site.queries.rowlevel.residuals import RESPONSE_UNIT
from fedcausal.site.queries.rowlevel.tiles import (
    DESIGN_UNIT,
    FACTOR_UNIT,
    INTERCEPT_VALUE,
    POSITION_OFFSET,
    POSITION_UNIT,
    PRODUCT_SCALE,
    Layout,
)

# A categorical response with more levels is fitted by least squares on its indicators.
MAX_SOFTMAX_LEVEL_COUNT = 6

# Positive spline knots, in normal scores, from coarse to fine. Zero and the negatives are knots too.
_KNOTS = (
    (0.7, 1.5, MAX_SCORE),
    (0.5, 1.05, 1.8, MAX_SCORE),
    (0.3, 0.6, 0.95, 1.4, 2.0, MAX_SCORE),
    (0.17, 0.35, 0.55, 0.75, 1.0, 1.3, 1.65, 2.1, MAX_SCORE),
)
# Each tier: the least `compute_signal_ratio`, the most spline columns of all
# conditioners together, and the most product columns.
_TIERS = ((30000.0, 36, 16), (6000.0, 27, 10), (1500.0, 18, 6), (0.0, 14, 3))
# Column scales. The line repeats what the spline spans, so that the ridge shrinks a trend least.
_HAT_SCALE, _LINE_SCALE = 0.85, 0.45
# The indicator of a level with a smaller share is scaled up, to at most twice, to rise above the noise.
_COMMON_LEVEL_SHARE = 0.06
# The bound on a design row has room for lines and products at this multiple of their mean square, plus 2.
_NORM_MARGIN = 3.0
_MAX_INTERACTING_LEVEL_COUNT = 4


class _Feature(NamedTuple):
    """A function of the query's variable number `variable`, with a shape as `Layout` defines it."""

    variable: int
    shape: tuple[float, ...]


@dataclass(frozen=True)
class Response:
    family: int
    feature_count: int
    # Bounds on one record's squared norm of features, of residuals and of residual features.
    max_squared_feature_norm: int
    max_squared_residual_norm: int
    max_squared_product_norm: int

    @property
    def is_logistic(self) -> bool:
        return self.family in (residuals.LOGIT, residuals.SOFTMAX)


class Design(NamedTuple):
    """Queries share these arrays, so nothing may write to them."""

    layout: Layout
    responses: tuple[Response, ...]
    # Each interior hat's column, and a row of weights for the coefficients. The weighted sum is the
    # distance of the hat's coefficient from the line through those of its neighbors.
    detail_columns: NDArray[np.int64]
    detail_weights: NDArray[np.float64]


class _Hat(NamedTuple):
    """As `Layout` defines it."""

    left: int
    rise: int
    right: int
    fall: int
    gain: int


class _Factor(NamedTuple):
    """A hat of the query's variable number `variable`, plus `offset`."""

    hat: _Hat
    offset: int
    variable: int


# A conditioner's share of each level. It is empty for a continuous conditioner.
_Shares = tuple[float, ...]


def _create_line(variable: int, slope: float, offset: float, lower: float, upper: float) -> _Feature:
    return _Feature(variable, (slope, offset, slope, offset, lower, upper))


def _create_indicator(variable: int, level: int) -> _Feature:
    return _Feature(variable, (1, 1 - level, -1, 1 + level, 0, 1))


def _create_hat(codes: Sequence[float], height: int, gain: int) -> _Hat:
    """Return the hat that is `height * gain` at the second of three `codes`, and 0 at the others."""
    left, peak, right = (round((code + POSITION_OFFSET) * POSITION_UNIT) for code in codes)
    return _Hat(
        left,
        math.ceil(height * 2**16 / (peak - left)),
        right,
        math.ceil(height * 2**16 / (right - peak)),
        gain,
    )


def _create_constant(value: float) -> _Factor:
    return _Factor(_Hat(0, 0, 0, 0, 0), round(value * FACTOR_UNIT), 0)


def _create_score(variable: int) -> _Factor:
    """Return the rising side of a hat that spans all codes."""
    gain, start = FACTOR_UNIT // SCORE_UNIT, -POSITION_OFFSET
    return _Factor(_create_hat((start, -start, -3 * start), -2 * start, gain), start * gain, variable)


def _describe_response(index: int, level_count: int, has_levels: bool) -> tuple[Response, list[_Feature]]:
    unit_norm = RESPONSE_UNIT**2
    if not level_count:
        magnitude = (residuals.MAGNITUDE_CLIP - residuals.MAGNITUDE_CENTER) / RESIDUAL_CLIP
        product_norm = unit_norm + math.ceil(magnitude * RESPONSE_UNIT) ** 2
        score = _create_line(index, 1 / (SCORE_UNIT * MAX_SCORE), 0, -1, 1)
        return Response(residuals.GAUSSIAN, 1, unit_norm, unit_norm, product_norm), [score]
    if not has_levels:
        features = [_create_line(index, 1, 1 - split, 0, 1) for split in get_ordinal_splits(level_count)]
        norm = len(features) * unit_norm
        return Response(residuals.LOGIT, len(features), norm, norm, norm), features
    # An indicator vector and a probability vector are at most sqrt(2) apart. The rest is for rounding.
    norm = round(2.05 * unit_norm)
    family = residuals.SOFTMAX if level_count <= MAX_SOFTMAX_LEVEL_COUNT else residuals.LINEAR_PROBABILITY
    features = [_create_indicator(index, level) for level in range(level_count)]
    return Response(family, level_count, unit_norm, norm, norm), features


def _get_level_shares(marginal: Marginal) -> _Shares:
    counts = marginal.level_counts.tolist()
    total_count = max(sum(counts), 1)
    return tuple(count / total_count for count in counts)


def _list_main_effects(shares: _Shares, knot_limit: int) -> tuple[list[_Hat], float]:
    """Return columns of which only neighbors overlap, and their largest peak, which bounds their norm."""
    if shares:
        peaks = {
            level: math.sqrt(min(max(_COMMON_LEVEL_SHARE / share, 1), 4))
            for level, share in enumerate(shares)
            if share > 0
        }
        hats = [
            _create_hat(range(level - 1, level + 2), 1, round(peak * DESIGN_UNIT))
            for level, peak in peaks.items()
        ]
        return hats, max(peaks.values(), default=0.0)
    fitting = (knots for knots in _KNOTS if 2 * len(knots) + 1 <= knot_limit)
    positive = max(fitting, key=len, default=_KNOTS[0])
    scores = [*(-knot for knot in reversed(positive)), 0.0, *positive]
    codes = [score * SCORE_UNIT for score in (scores[0] - 1, *scores, scores[-1] + 1)]
    height = round(_HAT_SCALE * DESIGN_UNIT)
    return [_create_hat(codes[start : start + 3], height, 1) for start in range(len(scores))], _HAT_SCALE


def _list_factors(index: int, shares: _Shares) -> list[tuple[_Factor, int]]:
    """Return standardized features for products, each with a rank: products of low ranks come first."""
    if not shares:
        # The magnitude of a normal score has mean 0.8 and standard deviation 0.6.
        gain = round(FACTOR_UNIT / (0.6 * SCORE_UNIT))
        hat = _create_hat((-POSITION_OFFSET, 0, POSITION_OFFSET), POSITION_OFFSET, gain)
        negative_magnitude = _Factor(hat, round((0.8 * SCORE_UNIT - POSITION_OFFSET) * gain), index)
        return [(_create_score(index), 0), (negative_magnitude, 2)]
    factors = []
    level_count = min(max(sum(share > 0 for share in shares) - 1, 0), _MAX_INTERACTING_LEVEL_COUNT)
    for position, level in enumerate(
        sorted(range(len(shares)), key=lambda level: -shares[level])[:level_count]
    ):
        share = shares[level]
        # A rare level's product would exceed the bound on a design row if it were fully standardized.
        gain = round(FACTOR_UNIT / math.sqrt(max(share * (1 - share), 0.09)))
        hat = _create_hat(range(level - 1, level + 2), 1, gain)
        factors.append((_Factor(hat, round(-share * gain), index), min(position, 2)))
    return factors


def _list_products(conditioners: Sequence[_Shares], limit: int) -> list[tuple[_Factor, ...]]:
    """Return three factors for each product column."""
    factors = [_list_factors(index, shares) for index, shares in enumerate(conditioners, start=2)]
    ranked = [
        (3 * (size - 2) + sum(rank for _, rank in choice), choice)
        for size in (2, 3)
        for group in itertools.combinations(factors, size)
        for choice in itertools.product(*group)
    ]
    ranked.sort(key=lambda entry: entry[0])
    return [(*(factor for factor, _ in choice), _create_constant(1))[:3] for _, choice in ranked[:limit]]


def _list_spline_details(
    groups: Sequence[list[_Hat]], column_count: int
) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
    """Return `Design.detail_columns` and `Design.detail_weights`."""
    weights, columns, start = np.zeros((column_count, column_count)), [], 1
    for hats in groups:
        for column, (_, rise, _, fall, gain) in enumerate(hats[1:-1], start=start + 1):
            # An indicator has a larger gain.
            if gain == 1:
                # Curvature alone gives a large distance next to the long outermost segments.
                weight = min(2 * min(rise, fall) / max(rise, fall), 1.0)
                side_weight = -weight / (rise + fall)
                weights[column, column - 1 : column + 2] = side_weight * rise, weight, side_weight * fall
                columns.append(column)
        start += len(hats)
    return np.array(columns, np.int64), weights[columns]


def compute_signal_ratio(marginals: Sequence[Marginal], rho: float) -> float:
    """Return an upper estimate of the complete records, over the noise on a count that takes all of `rho`."""
    return min(marginal.observed_count for marginal in marginals) * math.sqrt(2 * rho)


def build_design(marginals: Sequence[Marginal], code_rows: Sequence[int], signal_ratio: float) -> Design:
    """`marginals` and `code_rows` are in the order x, y, conditioners."""
    design = _build_shared_design(
        tuple((len(item.variable.levels), has_level_features(item.variable)) for item in marginals[:2]),
        tuple(map(_get_level_shares, marginals[2:])),
        *next(tier[1:] for tier in _TIERS if signal_ratio >= tier[0]),
    )
    return design._replace(layout=design.layout._replace(code_rows=np.array(code_rows, np.int64)))


@lru_cache(maxsize=256)
def _build_shared_design(
    pair: tuple[tuple[int, bool], ...],
    conditioners: tuple[_Shares, ...],
    spline_limit: int,
    product_limit: int,
) -> Design:
    """Return the design without `code_rows`. All queries of these variable types and shares have it."""
    lines = [
        (_create_score(index), _create_constant(_LINE_SCALE / PRODUCT_SCALE), _create_constant(1))
        for index, shares in enumerate(conditioners, start=2)
        if not shares
    ]
    products = _list_products(conditioners, product_limit)
    main_effects = [_list_main_effects(shares, spline_limit // max(len(lines), 1)) for shares in conditioners]
    groups, peaks = [hats for hats, _ in main_effects], [peak for _, peak in main_effects]

    # 0.02 for each group covers rounding.
    max_squared_norm = math.fsum(peak * peak + 0.02 for peak in (INTERCEPT_VALUE, *peaks))
    scales = [_LINE_SCALE] * len(lines) + [PRODUCT_SCALE] * len(products)
    if scales:
        max_squared_norm += _NORM_MARGIN * math.fsum(scale * scale for scale in scales) + 2

    group_sizes = [1, *map(len, groups), *[1] * len(scales)]
    responses, response_features = zip(
        *(_describe_response(index, *pair[index]) for index in range(2)), strict=True
    )
    features = list(itertools.chain(*response_features))
    factors = list(dict.fromkeys(itertools.chain(*lines, *products)))
    layout = Layout(
        code_rows=np.empty(0, np.int64),
        feature_variables=np.array([feature.variable for feature in features], np.int64),
        feature_shapes=np.array([feature.shape for feature in features], np.float32),
        hats=np.array(list(itertools.chain(*groups)), np.uint16).reshape(-1, len(_Hat._fields)),
        hat_offsets=np.array([0, *itertools.accumulate(map(len, groups))], np.int64),
        factors=np.array(
            [(*hat, offset % 2**16, variable) for hat, offset, variable in factors], np.uint16
        ).reshape(-1, len(_Hat._fields) + 2),
        product_factors=np.array(
            [list(map(factors.index, row)) for row in lines + products], np.int64
        ).reshape(-1, 3),
        band_stops=np.repeat(np.cumsum(group_sizes, dtype=np.int64), group_sizes),
        max_squared_norm=math.ceil(max_squared_norm * DESIGN_UNIT**2),
    )
    return Design(layout, responses, *_list_spline_details(groups, sum(group_sizes)))
