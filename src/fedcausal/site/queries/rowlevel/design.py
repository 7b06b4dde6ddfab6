"""The response features and the design matrix of a regression query.

The design has a line and a linear spline for each continuous conditioner, an indicator for each level of a
discrete one, and products of two or three conditioners. It is as detailed as the cohort's size supports
under the query's noise, and depends only on released answers and public constants.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.marginals import Marginal
from fedcausal.citest.rowlevel.responses import RESIDUAL_CLIP, get_ordinal_splits, has_level_features
from fedcausal.protocol.dictionary import Variable
from fedcausal.site.queries.rowlevel import residuals
from fedcausal.site.queries.rowlevel.encoding import MAX_SCORE, SCORE_UNIT
from fedcausal.site.queries.rowlevel.residuals import RESPONSE_UNIT
from fedcausal.site.queries.rowlevel.tiles import DESIGN_UNIT, Layout

# A categorical response with more levels is fitted by least squares on its indicators.
MAX_SOFTMAX_LEVEL_COUNT = 6
# The value of design column 0.
INTERCEPT_VALUE = 0.5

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
_HAT_SCALE, _LINE_SCALE, _PRODUCT_SCALE = 0.85, 0.45, 0.25
# The indicator of a level with a smaller share is scaled up, to at most twice, to rise above the noise.
_COMMON_LEVEL_SHARE = 0.06
# The bound on a design row has room for lines and products at this multiple of their mean square, plus 2.
_NORM_MARGIN = 3.0
_MAX_INTERACTING_LEVEL_COUNT = 4


class _Feature(NamedTuple):
    """A function of the query's variable number `variable`, with a shape as `Layout` defines it."""

    variable: int
    shape: tuple[float, ...]

    def transform(self, scale: float, offset: float = 0.0) -> "_Feature":
        a, b, c, d, lower, upper = (scale * value for value in self.shape)
        return _Feature(self.variable, (a, b + offset, c, d + offset, lower + offset, upper + offset))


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


def _create_line(variable: int, slope: float, offset: float, lower: float, upper: float) -> _Feature:
    return _Feature(variable, (slope, offset, slope, offset, lower, upper))


def _create_score(variable: int) -> _Feature:
    return _create_line(variable, 1 / SCORE_UNIT, 0, -MAX_SCORE, MAX_SCORE)


def _create_hat(variable: int, left: float, peak: float, right: float) -> _Feature:
    rise, fall = 1 / (peak - left), 1 / (right - peak)
    return _Feature(variable, (rise, -left * rise, -fall, right * fall, 0, 1))


def _create_indicator(variable: int, level: int) -> _Feature:
    return _create_hat(variable, level - 1, level, level + 1)


_CONSTANT = _create_line(0, 0, 1, 1, 1)


def _describe_response(index: int, variable: Variable) -> tuple[Response, list[_Feature]]:
    unit_norm, level_count = RESPONSE_UNIT**2, len(variable.levels)
    if not variable.is_discrete:
        magnitude = (residuals.MAGNITUDE_CLIP - residuals.MAGNITUDE_CENTER) / RESIDUAL_CLIP
        product_norm = unit_norm + math.ceil(magnitude * RESPONSE_UNIT) ** 2
        score = _create_score(index).transform(1 / MAX_SCORE)
        return Response(residuals.GAUSSIAN, 1, unit_norm, unit_norm, product_norm), [score]
    if not has_level_features(variable):
        features = [_create_line(index, 1, 1 - split, 0, 1) for split in get_ordinal_splits(level_count)]
        norm = len(features) * unit_norm
        return Response(residuals.LOGIT, len(features), norm, norm, norm), features
    # An indicator vector and a probability vector are at most sqrt(2) apart. The rest is for rounding.
    norm = round(2.05 * unit_norm)
    family = residuals.SOFTMAX if level_count <= MAX_SOFTMAX_LEVEL_COUNT else residuals.LINEAR_PROBABILITY
    features = [_create_indicator(index, level) for level in range(level_count)]
    return Response(family, level_count, unit_norm, norm, norm), features


def _get_level_shares(marginal: Marginal) -> NDArray[np.float64]:
    return marginal.level_counts / max(marginal.level_counts.sum(), 1)


def _list_main_effects(index: int, marginal: Marginal, knot_limit: int) -> list[_Feature]:
    """Return columns of which only neighbors overlap, and whose norm is at most the largest peak."""
    if marginal.variable.is_discrete:
        return [
            _create_indicator(index, level).transform(math.sqrt(min(max(_COMMON_LEVEL_SHARE / share, 1), 4)))
            for level, share in enumerate(_get_level_shares(marginal).tolist())
            if share > 0
        ]
    fitting = (knots for knots in _KNOTS if 2 * len(knots) + 1 <= knot_limit)
    positive = max(fitting, key=len, default=_KNOTS[0])
    scores = [*(-knot for knot in reversed(positive)), 0.0, *positive]
    codes = [score * SCORE_UNIT for score in (scores[0] - 1, *scores, scores[-1] + 1)]
    return [
        _create_hat(index, *codes[start : start + 3]).transform(_HAT_SCALE) for start in range(len(scores))
    ]


def _list_factors(index: int, marginal: Marginal) -> list[tuple[_Feature, int]]:
    """Return standardized features for products, each with a rank: products of low ranks come first."""
    if not marginal.variable.is_discrete:
        # The magnitude of a normal score has mean 0.8 and standard deviation 0.6.
        negative_magnitude = _Feature(index, (1 / SCORE_UNIT, 0, -1 / SCORE_UNIT, 0, -MAX_SCORE, 0))
        return [(_create_score(index), 0), (negative_magnitude.transform(1 / 0.6, 0.8 / 0.6), 2)]
    factors, shares = [], _get_level_shares(marginal)
    level_count = min(max(np.count_nonzero(shares) - 1, 0), _MAX_INTERACTING_LEVEL_COUNT)
    for position, level in enumerate(np.argsort(-shares, kind="stable")[:level_count].tolist()):
        share = float(shares[level])
        # A rare level's product would exceed the bound on a design row if it were fully standardized.
        height = 1 / math.sqrt(max(share * (1 - share), 0.09))
        factors.append((_create_indicator(index, level).transform(height, -share * height), min(position, 2)))
    return factors


def _list_products(conditioners: dict[int, Marginal], limit: int) -> list[tuple[_Feature, ...]]:
    """Return three factors for each product column."""
    factors = [_list_factors(index, marginal) for index, marginal in conditioners.items()]
    ranked = [
        (3 * (size - 2) + sum(rank for _, rank in choice), choice)
        for size in (2, 3)
        for group in itertools.combinations(factors, size)
        for choice in itertools.product(*group)
    ]
    ranked.sort(key=lambda entry: entry[0])
    return [(*(feature for feature, _ in choice), _CONSTANT)[:3] for _, choice in ranked[:limit]]


def list_spline_details(layout: Layout) -> list[tuple[int, NDArray[np.float64]]]:
    """Return each interior hat's column, and weights for its coefficient and those of its two neighbors.

    The weighted sum is the coefficient's distance from the line through its neighbors.
    """
    shapes, details = layout.column_shapes.astype(np.float64), []
    for column in range(1, len(shapes) - 1):
        is_interior = layout.band_stops[column - 1] == layout.band_stops[column + 1]
        rise, fall = shapes[column, 0], -shapes[column, 2]
        # An indicator rises within one code.
        if is_interior and rise < DESIGN_UNIT:
            # Curvature alone gives a large distance next to the long outermost segments.
            weight = min(2 * min(rise, fall) / max(rise, fall), 1.0)
            details.append((column, weight * np.array([-rise / (rise + fall), 1, -fall / (rise + fall)])))
    return details


def compute_signal_ratio(marginals: Sequence[Marginal], rho: float) -> float:
    """Return an upper estimate of the complete records, over the noise on a count that takes all of `rho`."""
    return min(marginal.observed_count for marginal in marginals) * math.sqrt(2 * rho)


def build_layout(
    marginals: Sequence[Marginal], code_rows: Sequence[int], signal_ratio: float
) -> tuple[Layout, list[Response]]:
    """Return the layout and both responses, for the query's variables in the order x, y, conditioners."""
    spline_limit, product_limit = next(tier[1:] for tier in _TIERS if signal_ratio >= tier[0])
    conditioners = dict(enumerate(marginals[2:], start=2))
    lines = [
        _create_score(index).transform(_LINE_SCALE)
        for index, marginal in conditioners.items()
        if not marginal.variable.is_discrete
    ]
    products = _list_products(conditioners, product_limit)
    groups = [[_CONSTANT.transform(INTERCEPT_VALUE)]]
    groups += [_list_main_effects(*item, spline_limit // max(len(lines), 1)) for item in conditioners.items()]

    peaks = [max((column.shape[-1] for column in group), default=0.0) for group in groups]
    # 0.02 for each group covers rounding.
    max_squared_norm = math.fsum(peak * peak + 0.02 for peak in peaks)
    if lines or products:
        mean_square = _LINE_SCALE * _LINE_SCALE * len(lines) + _PRODUCT_SCALE * _PRODUCT_SCALE * len(products)
        max_squared_norm += _NORM_MARGIN * mean_square + 2

    columns = [column.transform(DESIGN_UNIT) for column in itertools.chain(*groups, lines)]
    group_sizes = [*map(len, groups), *[1] * (len(lines) + len(products))]
    responses, response_features = zip(
        *(_describe_response(index, marginals[index].variable) for index in range(2)), strict=True
    )
    features = list(dict.fromkeys(itertools.chain(*response_features, *products)))
    layout = Layout(
        code_rows=np.array(code_rows, np.int64),
        feature_variables=np.array([feature.variable for feature in features], np.int64),
        feature_shapes=np.array([feature.shape for feature in features], np.float32),
        column_variables=np.array([column.variable for column in columns], np.int64),
        column_shapes=np.array([column.shape for column in columns], np.float32),
        product_factors=np.array([list(map(features.index, row)) for row in products], np.int64).reshape(
            -1, 3
        ),
        product_scale=np.float32(_PRODUCT_SCALE * DESIGN_UNIT),
        band_stops=np.repeat(np.cumsum(group_sizes, dtype=np.int64), group_sizes),
        max_squared_norm=math.ceil(max_squared_norm * DESIGN_UNIT**2),
    )
    return layout, list(responses)
