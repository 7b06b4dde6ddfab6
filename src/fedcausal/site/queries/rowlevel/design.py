"""The response features and the design matrix of a regression query.

The design has a linear spline for each continuous conditioner, an indicator for each level of a discrete
one, and products of two or three conditioners. It is as detailed as the cohort's size supports under
the query's noise. It depends only on released answers and public constants.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.marginals import Marginal
from fedcausal.citest.rowlevel.responses import get_ordinal_splits
from fedcausal.protocol.dictionary import Variable
from fedcausal.site.queries.rowlevel import kernels
from fedcausal.site.queries.rowlevel.encoding import MAX_SCORE, SCORE_UNIT
from fedcausal.site.queries.rowlevel.kernels import DESIGN_UNIT, RESPONSE_UNIT, Layout

# A categorical response with more levels is fitted by least squares on its indicators.
MAX_SOFTMAX_LEVEL_COUNT = 6
INTERCEPT_VALUE = 0.5

# Positive spline knots, in normal scores, from coarse to fine. Zero and the negatives are knots too.
_KNOTS = (
    (1.0, MAX_SCORE),
    (0.7, 1.5, MAX_SCORE),
    (0.5, 1.05, 1.8, MAX_SCORE),
    (0.3, 0.6, 0.95, 1.4, 2.0, MAX_SCORE),
    (0.17, 0.35, 0.55, 0.75, 1.0, 1.3, 1.65, 2.1, MAX_SCORE),
)
# Each tier: the least ratio of the record count to the noise on a count, the most spline columns of all
# conditioners together, and the most product columns.
_TIERS = ((30000.0, 36, 16), (6000.0, 27, 10), (1500.0, 18, 6), (0.0, 7, 3))
_HAT_SCALE = 0.85
_LINE_SCALE = 0.45
# The standard deviation of a product column, which is near that of a spline column.
_PRODUCT_DEVIATION = 0.25
# The bound on a design row leaves room for product columns at this multiple of their mean square.
_PRODUCT_NORM_MARGIN = 3.0
# The indicator of a level with a smaller share is scaled up, to at most twice, to rise above the noise.
_COMMON_LEVEL_SHARE = 0.06


class _Feature(NamedTuple):
    """clamp(min(a * code + b, c * code + d), lower, upper) of the query's variable number `variable`."""

    variable: int
    shape: tuple[float, float, float, float, float, float]


@dataclass(frozen=True)
class Response:
    family: int
    feature_count: int
    # Bounds on one record's squared norm of features, of residuals and of residual features.
    max_squared_feature_norm: int
    max_squared_residual_norm: int
    max_squared_product_norm: int

    @property
    def residual_feature_count(self) -> int:
        return self.feature_count + (self.family == kernels.GAUSSIAN)


_CONSTANT = _Feature(0, (0, 1, 0, 1, 1, 1))


def _create_line(variable: int, slope: float, offset: float, lower: float, upper: float) -> _Feature:
    return _Feature(variable, (slope, offset, slope, offset, lower, upper))


def _create_score(variable: int) -> _Feature:
    return _create_line(variable, 1 / SCORE_UNIT, 0, -MAX_SCORE, MAX_SCORE)


def _create_hat(variable: int, left: float, peak: float, right: float) -> _Feature:
    rise, fall = 1 / (peak - left), 1 / (right - peak)
    return _Feature(variable, (rise, -left * rise, -fall, right * fall, 0, 1))


def _create_indicator(variable: int, level: int) -> _Feature:
    return _create_hat(variable, level - 1, level, level + 1)


def _describe_response(index: int, variable: Variable) -> tuple[Response, list[_Feature]]:
    unit_norm = RESPONSE_UNIT**2
    if not variable.is_discrete:
        magnitude = (kernels.MAGNITUDE_CLIP - kernels.MAGNITUDE_CENTER) / kernels.RESIDUAL_CLIP
        product_norm = unit_norm + math.ceil(magnitude * RESPONSE_UNIT) ** 2
        score = _create_line(index, 1 / (MAX_SCORE * SCORE_UNIT), 0, -1, 1)
        return Response(kernels.GAUSSIAN, 1, unit_norm, unit_norm, product_norm), [score]
    level_count = len(variable.levels)
    if variable.type != "categorical" or level_count == 2:
        features = [_create_line(index, 1, 1 - split, 0, 1) for split in get_ordinal_splits(level_count)]
        norm = len(features) * unit_norm
        return Response(kernels.LOGIT, len(features), norm, norm, norm), features
    # An indicator vector and a probability vector are at most sqrt(2) apart. The rest is for rounding.
    norm = round(2.05 * unit_norm)
    family = kernels.SOFTMAX if level_count <= MAX_SOFTMAX_LEVEL_COUNT else kernels.LINEAR_PROBABILITY
    features = [_create_indicator(index, level) for level in range(level_count)]
    return Response(family, level_count, unit_norm, norm, norm), features


def _get_level_shares(marginal: Marginal) -> NDArray[np.float64]:
    return marginal.level_counts / max(marginal.level_counts.sum(), 1)


def _list_main_effects(index: int, marginal: Marginal, knot_limit: int) -> list[tuple[_Feature, float]]:
    """Return features with their column scales. A record's squared norm is at most the largest scale's."""
    if marginal.variable.is_discrete:
        return [
            (_create_indicator(index, level), math.sqrt(min(max(_COMMON_LEVEL_SHARE / share, 1), 4)))
            for level, share in enumerate(_get_level_shares(marginal))
            if share > 0
        ]
    positive = max(
        (knots for knots in _KNOTS if 2 * len(knots) + 1 <= knot_limit), key=len, default=_KNOTS[0]
    )
    scores = [*(-knot for knot in reversed(positive)), 0.0, *positive]
    codes = [score * SCORE_UNIT for score in (scores[0] - 1, *scores, scores[-1] + 1)]
    return [(_create_hat(index, *codes[start : start + 3]), _HAT_SCALE) for start in range(len(scores))]


def _list_factors(index: int, marginal: Marginal) -> list[tuple[_Feature, int]]:
    """Return standardized features for products, each with a rank: products of low ranks come first."""
    if not marginal.variable.is_discrete:
        slope = 1 / (0.6 * SCORE_UNIT)
        magnitude = _Feature(index, (slope, 0.8 / 0.6, -slope, 0.8 / 0.6, -10, 10))
        return [(_create_score(index), 0), (magnitude, 2)]
    factors, shares = [], _get_level_shares(marginal)
    levels = np.argsort(-shares, kind="stable")[: min(max(np.count_nonzero(shares) - 1, 0), 4)]
    for position, level in enumerate(levels):
        share = float(shares[level])
        height = 1 / math.sqrt(max(share * (1 - share), 0.09))
        a, b, c, d, _, _ = (height * value for value in _create_indicator(index, int(level)).shape)
        mean = share * height
        factors.append((_Feature(index, (a, b - mean, c, d - mean, -mean, height - mean)), min(position, 2)))
    return factors


def _list_products(marginals: Sequence[Marginal], limit: int) -> list[tuple[_Feature, ...]]:
    factors = [_list_factors(index, marginal) for index, marginal in enumerate(marginals) if index >= 2]
    ranked = [
        (3 * (size - 2) + sum(rank for _, rank in choice), tuple(feature for feature, _ in choice))
        for size in (2, 3)
        for group in itertools.combinations(factors, size)
        for choice in itertools.product(*group)
    ]
    return [features for _, features in sorted(ranked, key=lambda entry: entry[0])[:limit]]


def build_layout(
    marginals: Sequence[Marginal], code_rows: Sequence[int], rho: float
) -> tuple[Layout, list[Response]]:
    """Return the layout and both responses, for the query's variables in the order x, y, conditioners."""
    described = [_describe_response(index, marginals[index].variable) for index in range(2)]
    features = [feature for _, response_features in described for feature in response_features]
    signal_ratio = max(min(marginal.observed_count for marginal in marginals), 0) * math.sqrt(2 * rho)
    spline_limit, product_limit = next(tier[1:] for tier in _TIERS if signal_ratio >= tier[0])
    knot_limit = spline_limit // max(sum(not marginal.variable.is_discrete for marginal in marginals[2:]), 1)

    columns: list[tuple[tuple[_Feature, ...], float]] = [((), INTERCEPT_VALUE)]
    max_squared_norm = INTERCEPT_VALUE * INTERCEPT_VALUE
    for index in range(2, len(marginals)):
        main_effects = _list_main_effects(index, marginals[index], knot_limit)
        columns += [((feature,), column_scale) for feature, column_scale in main_effects]
        max_squared_norm += max((scale * scale for _, scale in main_effects), default=0) + 0.02
    products = _list_products(marginals, product_limit)
    columns += [(product, _PRODUCT_DEVIATION) for product in products]
    lines = [
        _create_score(index)
        for index in range(2, len(marginals))
        if not marginals[index].variable.is_discrete
    ]
    columns += [((line,), _LINE_SCALE) for line in lines]
    if products or lines:
        mean_square = _PRODUCT_DEVIATION * _PRODUCT_DEVIATION * len(
            products
        ) + _LINE_SCALE * _LINE_SCALE * len(lines)
        max_squared_norm += _PRODUCT_NORM_MARGIN * mean_square + 1.0

    design_features = dict.fromkeys([_CONSTANT, *(feature for factors, _ in columns for feature in factors)])
    indices = {feature: len(features) + position for position, feature in enumerate(design_features)}
    features += design_features
    padded_factors = [(*factors, _CONSTANT, _CONSTANT, _CONSTANT)[:3] for factors, _ in columns]
    layout = Layout(
        code_rows=np.array(code_rows, np.int64),
        feature_variables=np.array([feature.variable for feature in features], np.int64),
        feature_shapes=np.array([feature.shape for feature in features], np.float32),
        column_factors=np.array([[indices[factor] for factor in row] for row in padded_factors], np.int64),
        column_scales=np.array([DESIGN_UNIT * column_scale for _, column_scale in columns], np.float32),
        max_squared_norm=math.ceil(max_squared_norm * DESIGN_UNIT**2),
    )
    return layout, [response for response, _ in described]
