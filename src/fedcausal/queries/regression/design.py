"""The response features and the design matrix of a regression query.

The design has a line and a linear spline for each continuous conditioner, an indicator for each level of a
discrete one, and products of two or three conditioners. It is as detailed as the cohort's size supports
under the query's noise, and depends only on released answers and public constants.

Noise is added to sums over the design, whose rows have a small norm. The kernels sum over a basis that has
fewer and cheaper columns, and an integer matrix turns one into the other exactly.
"""

import itertools
import math
from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.queries.marginal.answer import Marginal
from fedcausal.queries.regression import residuals
from fedcausal.queries.regression.residuals import RESIDUAL_UNIT
from fedcausal.queries.regression.responses import get_ordinal_splits, has_level_features
from fedcausal.queries.regression.tiles import (
    FACTOR_UNIT,
    FEATURE_UNIT,
    INDICATOR_UNIT,
    NORM_UNIT,
    PRODUCT_UNIT,
    Indices,
    Layout,
)
from fedcausal.queries.row_level.encoding import SCORE_UNIT

# A categorical response with more levels is fitted by least squares on its indicators.
MAX_SOFTMAX_LEVEL_COUNT = 6

# The integer that represents 1 in a design column.
DESIGN_UNIT = 11776
# The peak of a spline's hat. INDICATOR_UNIT and every width divide it.
_HAT_HEIGHT = 10080
# The widths in codes of a spline's segments, outward from 0 on either side, from coarse to fine.
_SEGMENT_WIDTHS = (
    (360, 420, 1260),
    (252, 280, 420, 1120),
    (144, 160, 180, 240, 315, 1008),
    (84, 90, 105, 105, 126, 144, 180, 224, 1008),
)
# Each tier: the least `compute_signal_ratio`, the most spline columns of all
# conditioners together, and the most product columns.
_TIERS = ((30000.0, 36, 16), (6000.0, 27, 10), (1500.0, 18, 6), (0.0, 14, 3))
# A design column over its basis column. The norm gains in `tiles` follow from the last two.
# The line repeats what the spline spans, so that the ridge shrinks a trend least.
_INTERCEPT_GAIN, _LINE_GAIN, _PRODUCT_GAIN = 23, 10, 46
INTERCEPT_VALUE = _INTERCEPT_GAIN * INDICATOR_UNIT / DESIGN_UNIT
# The indicator of a level with a smaller share is scaled up, to at most twice, to rise above the noise.
_COMMON_LEVEL_SHARE = 0.06
# The bound on a design row has room for lines and products at this multiple of their mean square, plus 2.
_NORM_MARGIN = 3.0
_MAX_INTERACTING_LEVEL_COUNT = 4

# A conditioner's share of each level. It is empty for a continuous conditioner.
_Shares = tuple[float, ...]


class DesignKey(NamedTuple):
    """All that a design depends on."""

    # For x and y: the number of levels, and `has_level_features`.
    pair: tuple[tuple[int, bool], ...]
    conditioners: tuple[_Shares, ...]
    spline_limit: int
    product_limit: int


class Response(NamedTuple):
    family: int
    # As in `Layout.feature_levels`.
    feature_levels: list[tuple[int, int]]
    # Bounds on one record's squared norm of features, of residuals and of residual features.
    max_squared_feature_norm: int
    max_squared_residual_norm: int
    max_squared_product_norm: int


class Design(NamedTuple):
    """Queries share these arrays, so nothing may write to them."""

    layout: Layout
    responses: tuple[Response, ...]
    # One row for each design column: its multiples of the basis columns. Column 0 is the intercept.
    transform: Indices
    # Which pairs of design columns can be nonzero in the same record, as an upper triangle.
    overlaps: NDArray[np.bool_]
    # The intercept, the indicators and the lines.
    is_linear: NDArray[np.bool_]
    # Of a weighted design row, and of one that is weighted for an information matrix.
    max_squared_norm: int
    max_squared_information_norm: int
    # Each interior hat's column, and a row of weights for the coefficients. The weighted sum is the
    # distance of the hat's coefficient from the line through those of its neighbors.
    detail_columns: Indices
    detail_weights: NDArray[np.float64]


class _MainEffect(NamedTuple):
    """The columns of one conditioner."""

    # As in `Layout.knots`.
    knots: list[int]
    # As `Design.transform`, over the conditioner's basis columns and the constant.
    transform: Indices
    # A bound on the norm of the design columns.
    peak: int
    # The widths between the peaks of a spline's hats.
    widths: tuple[int, ...] = ()


class _Factor(NamedTuple):
    """As `Layout.factors` defines it."""

    variable: int
    center: int
    limit: int
    gain: int
    offset: int


def compute_signal_ratio(marginals: Sequence[Marginal], rho: float) -> float:
    """Return an upper estimate of the complete records, over the noise on a count that takes all of `rho`."""
    return min([marginal.observed_count for marginal in marginals]) * math.sqrt(2 * rho)


def get_design_key(marginals: Sequence[Marginal], signal_ratio: float) -> DesignKey:
    """`marginals` are in the order x, y, conditioners."""
    x, y = marginals[0].variable, marginals[1].variable
    return DesignKey(
        ((len(x.levels), has_level_features(x)), (len(y.levels), has_level_features(y))),
        tuple(map(_get_level_shares, marginals[2:])),
        *next(tier[1:] for tier in _TIERS if signal_ratio >= tier[0]),
    )


def _get_level_shares(marginal: Marginal) -> _Shares:
    counts = marginal.level_counts.tolist()
    total_count = max(sum(counts), 1)
    return tuple([count / total_count for count in counts])


def _describe_response(level_count: int, has_levels: bool) -> Response:
    feature_norm, unit_norm = FEATURE_UNIT**2, RESIDUAL_UNIT**2
    if not level_count:
        product_norm = unit_norm + (residuals.MAGNITUDE_CLIP - residuals.MAGNITUDE_CENTER) ** 2
        return Response(residuals.GAUSSIAN, [(0, 0)], feature_norm, unit_norm, product_norm)
    if not has_levels:
        levels = [(split, level_count) for split in get_ordinal_splits(level_count)]
        norm = len(levels) * unit_norm
        return Response(residuals.LOGIT, levels, len(levels) * feature_norm, norm, norm)
    # An indicator vector and a probability vector are at most sqrt(2) apart. The rest is for rounding.
    norm = round(2.05 * unit_norm)
    family = residuals.SOFTMAX if level_count <= MAX_SOFTMAX_LEVEL_COUNT else residuals.LINEAR_PROBABILITY
    return Response(family, [(level, 0) for level in range(level_count)], feature_norm, norm, norm)


def _build_indicators(shares: _Shares) -> _MainEffect:
    # The first level's indicator is the constant minus the others.
    transform = np.roll(np.eye(len(shares), dtype=np.int64), -1, axis=1)
    transform[0, :-1] = -1
    gains = np.array(
        [
            round(math.sqrt(min(max(_COMMON_LEVEL_SHARE / share, 1), 4)) * DESIGN_UNIT / INDICATOR_UNIT)
            if share > 0
            else 0
            for share in shares
        ]
    )
    transform = (transform * gains[:, None])[gains > 0]
    return _MainEffect(list(range(1, len(shares))), transform, int(gains.max()) * INDICATOR_UNIT)


@cache
def _build_spline(hat_limit: int) -> _MainEffect:
    fitting = (widths for widths in _SEGMENT_WIDTHS if 2 * len(widths) + 1 <= hat_limit)
    widths = max(fitting, key=len, default=_SEGMENT_WIDTHS[0])
    count = len(widths)
    # Ramp i rises by _HAT_HEIGHT over segment i, and hat i, which peaks at its end, is ramp i - ramp i + 1.
    differences = np.eye(count, dtype=np.int64) - np.eye(count, k=1, dtype=np.int64)
    ramps = differences * (_HAT_HEIGHT // np.array(widths))[:, None]
    hats = differences @ ramps
    transform = np.zeros((2 * count + 1, 2 * count + 1), np.int64)
    transform[:count, count:-1], transform[count + 1 :, :count] = hats[::-1], hats
    transform[count] = *-ramps[0], *-ramps[0], _HAT_HEIGHT // INDICATOR_UNIT
    knots = [0, *itertools.accumulate(widths[:-1])]
    return _MainEffect(knots * 2, transform, _HAT_HEIGHT, widths[::-1] + widths)


def _list_factors(index: int, shares: _Shares) -> list[tuple[_Factor, int]]:
    """Return standardized features for products, each with a rank: products of low ranks come first."""
    if not shares:
        gain = round(FACTOR_UNIT / SCORE_UNIT)
        score = _Factor(index, -FEATURE_UNIT, 2 * FEATURE_UNIT, gain, -FEATURE_UNIT * gain)
        # The magnitude of a normal score has mean 0.8 and standard deviation 0.6.
        gain = int(FACTOR_UNIT / (0.6 * SCORE_UNIT) + 0.5)
        return [(score, 0), (_Factor(index, 0, FEATURE_UNIT, gain, round(-0.8 * SCORE_UNIT * gain)), 2)]
    factors = []
    level_count = min(max(sum(share > 0 for share in shares) - 1, 0), _MAX_INTERACTING_LEVEL_COUNT)
    levels = sorted(range(len(shares)), key=lambda level: -shares[level])[:level_count]
    for position, level in enumerate(levels):
        share = shares[level]
        # A rare level's product would exceed the bound on a design row if it were fully standardized.
        gain = round(FACTOR_UNIT / math.sqrt(max(share * (1 - share), 0.09)))
        factors.append((_Factor(index, level, 1, -gain, round((1 - share) * gain)), min(position, 2)))
    return factors


def _list_products(conditioners: Sequence[_Shares], limit: int) -> list[list[_Factor]]:
    """Return two or three factors for each product column."""
    factors = [_list_factors(index, shares) for index, shares in enumerate(conditioners, start=2)]
    ranked = [
        (3 * (size - 2) + sum(rank for _, rank in choice), choice)
        for size in (2, 3)
        for group in itertools.combinations(factors, size)
        for choice in itertools.product(*group)
    ]
    ranked.sort(key=lambda entry: entry[0])
    return [[factor for factor, _ in choice] for _, choice in ranked[:limit]]


def _build_transform(effects: Sequence[_MainEffect], product_count: int) -> Indices:
    """Return the rows of the intercept, of each conditioner, of the lines and of the products."""
    starts = [0, *itertools.accumulate(len(effect.knots) for effect in effects)]
    basis = np.eye(starts[-1] + product_count + 1, dtype=np.int64)
    main_rows, lines = [], []
    for effect, (start, stop) in zip(effects, itertools.pairwise(starts), strict=True):
        main_rows.append(effect.transform @ basis[[*range(start, stop), -1]])
        if effect.widths:
            lines.append(_LINE_GAIN * (basis[start] - basis[(start + stop) // 2]))
    return np.vstack(
        [_INTERCEPT_GAIN * basis[-1], *main_rows, *lines, _PRODUCT_GAIN * basis[starts[-1] : -1]]
    )


def _find_overlaps(effects: Sequence[_MainEffect], column_count: int, is_weighted: bool) -> NDArray[np.bool_]:
    """Rounding a weighted basis makes all hats of a spline overlap."""
    distances, start = np.arange(column_count) - np.arange(column_count)[:, None], 1
    overlaps = distances >= 0
    for effect in effects:
        own = slice(start, start := start + len(effect.transform))
        overlaps[own, own] &= distances[own, own] <= (
            (column_count if is_weighted else 1) if effect.widths else 0
        )
    return overlaps


def _list_spline_details(
    effects: Sequence[_MainEffect], column_count: int
) -> tuple[Indices, NDArray[np.float64]]:
    """Return `Design.detail_columns` and `Design.detail_weights`."""
    weights, columns, start = np.zeros((column_count, column_count)), [], 1
    for effect in effects:
        for column, (left, right) in enumerate(itertools.pairwise(effect.widths), start=start + 1):
            # Curvature alone gives a large distance next to the long outermost segments.
            weight = min(2 * min(left, right) / max(left, right), 1.0)
            side_weight = -weight / (left + right)
            weights[column, column - 1 : column + 2] = side_weight * right, weight, side_weight * left
            columns.append(column)
        start += len(effect.transform)
    return np.array(columns, np.int64), weights[columns]


def _list_response_fields(pair: Sequence[tuple[int, bool]], responses: Sequence[Response]) -> Indices:
    rows, start = [], 0
    for (level_count, _), response in zip(pair, responses, strict=True):
        stop = start + len(response.feature_levels)
        rows.append((response.family, start, stop, level_count, response.max_squared_residual_norm))
        start = stop
    return np.array(rows, np.int64)


def build_design(key: DesignKey) -> Design:
    line_count = key.conditioners.count(())
    effects = [
        _build_indicators(shares) if shares else _build_spline(key.spline_limit // line_count)
        for shares in key.conditioners
    ]
    products = _list_products(key.conditioners, key.product_limit)
    transform = _build_transform(effects, len(products))
    responses = tuple(_describe_response(*variable) for variable in key.pair)

    # Squared norms in NORM_UNIT. The kernels round each term of a line or product down, by less than 1.
    peaks = [_INTERCEPT_GAIN * INDICATOR_UNIT, *(effect.peak for effect in effects)]
    scales = [_LINE_GAIN * SCORE_UNIT] * line_count + [_PRODUCT_GAIN * PRODUCT_UNIT] * len(products)
    fixed_norm = -(-sum(peak**2 for peak in peaks) * NORM_UNIT // DESIGN_UNIT**2) + len(scales)
    mean_square = sum(scale**2 for scale in scales) / DESIGN_UNIT**2
    norm_limit = round(NORM_UNIT * (_NORM_MARGIN * mean_square + 2)) if scales else 0
    max_squared_norm = -(-(fixed_norm + norm_limit) * DESIGN_UNIT**2 // NORM_UNIT)
    # Rounding moves each weighted basis column by at most 1/2. The factor allows for float32 errors.
    rounding_norm = math.isqrt(int((np.abs(transform).sum(axis=1) ** 2).sum())) // 2 + 1
    weighted_norm = 0.999 * ((math.isqrt(max_squared_norm) - rounding_norm) / DESIGN_UNIT) ** 2 * NORM_UNIT
    # The records with extreme conditioners hold many of a rare outcome's cases, so they stay, with less
    # weight. For two continuous variables they hold 2% of the information, and leaving them out is faster.
    is_weighted = any(level_count for level_count, _ in key.pair)

    factors = list(dict.fromkeys(itertools.chain(*products)))
    sizes = [len(effect.knots) for effect in effects]
    layout = Layout(
        conditioners=np.array(
            [(sum(sizes[:index]), sizes[index], not shares) for index, shares in enumerate(key.conditioners)],
            np.int64,
        ).reshape(-1, 3),
        knots=np.array([knot for effect in effects for knot in effect.knots], np.uint16),
        factors=np.array(factors, np.int64).astype(np.uint16).reshape(-1, len(_Factor._fields)),
        product_factors=np.array([[*map(factors.index, row), -1][:3] for row in products], np.int64).reshape(
            -1, 3
        ),
        feature_levels=np.array(
            [row for response in responses for row in response.feature_levels], np.uint16
        ),
        responses=_list_response_fields(key.pair, responses),
        basis_size=transform.shape[1],
        norm_limit=norm_limit,
        weighted_norm=weighted_norm * is_weighted,
        fixed_norm=float(fixed_norm),
    )
    return Design(
        layout,
        responses,
        transform,
        _find_overlaps(effects, len(transform), is_weighted),
        np.repeat(
            [True, *(not effect.widths for effect in effects), True, False],
            [1, *(len(effect.transform) for effect in effects), line_count, len(products)],
        ),
        max_squared_norm,
        (math.isqrt(max_squared_norm) + 1 + rounding_norm) ** 2,
        *_list_spline_details(effects, len(transform)),
    )
