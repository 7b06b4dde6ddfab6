"""The SIMD kernels against plain NumPy arithmetic."""

import numba
import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.numerics.products import (
    COLUMN_STRIDE,
    MAX_MAGNITUDE,
    TILE_ROW_COUNT,
    add_products,
)
from fedcausal.numerics.simd import LANE_COUNT, store_lanes
from fedcausal.queries.marginal.answer import Marginal
from fedcausal.queries.regression import products, releases
from fedcausal.queries.regression.design import DESIGN_UNIT, INTERCEPT_VALUE, get_design_key
from fedcausal.queries.regression.kernels import COUNT_UNIT, sum_block
from fedcausal.queries.regression.models import allocate_models
from fedcausal.queries.regression.stages import plan_regression
from fedcausal.queries.regression.tiles import (
    FEATURE_UNIT,
    MISSING,
    Tile,
    fill_main_columns,
    fill_products_and_weights,
    scale_columns,
    select_complete_rows,
)
from fedcausal.queries.row_level.encoding import SCORE_UNIT, BlockEncoder
from testbed.row_level_harness import create_variable

NORMAL_QUANTILES = np.array([-3.09, -2.326, -1.645, -0.994, -0.524, 0, 0.524, 0.994, 1.645, 2.326, 3.09])


def create_marginal(name, level_counts=(), quantiles=NORMAL_QUANTILES):
    variable = create_variable(name, "categorical" if level_counts else "continuous", len(level_counts))
    return Marginal(
        variable, 1000, 0, np.array(level_counts, np.int64), 0, np.empty(0) if level_counts else quantiles
    )


@numba.njit
def compute_tile(codes, layout):
    tile = Tile(
        np.zeros((layout.basis_size + len(layout.feature_levels), COLUMN_STRIDE), np.int16),
        np.zeros((len(layout.factors), COLUMN_STRIDE), np.int16),
        np.zeros((1, COLUMN_STRIDE), np.int16),
    )
    fill_products_and_weights(codes, np.arange(len(codes)), np.int64(0), layout, tile)
    fill_main_columns(codes, np.arange(len(codes)), np.int64(0), layout, tile.columns)
    scale_columns(tile.columns, tile.weights[0], tile.columns)
    return tile.columns[:, :TILE_ROW_COUNT], tile.weights[0, :TILE_ROW_COUNT]


def compute_design(marginals, codes, signal_ratio):
    """Return the plan, the weighted design followed by the features, and the weights."""
    plan = plan_regression(get_design_key(marginals, signal_ratio))
    columns, weights = compute_tile(np.array(codes, np.int16), plan.design.layout)
    basis, features = np.split(columns.astype(np.int64), [plan.design.layout.basis_size])
    return plan, np.vstack([plan.design.transform @ basis, features]), weights


def draw_records(x_levels, continuous_count, conditioner_count):
    """Return marginals and a tile of codes, from the median to far beyond the norm bound."""
    generator = np.random.default_rng(continuous_count)
    marginals = [create_marginal("x", x_levels), create_marginal("y")] + [
        create_marginal(f"z{index}", () if index < continuous_count else (600, 300, 95, 5))
        for index in range(conditioner_count)
    ]
    spreads = np.linspace(0, 3 * SCORE_UNIT, TILE_ROW_COUNT)
    codes = [
        generator.integers(len(marginal.level_counts), size=TILE_ROW_COUNT)
        if marginal.variable.is_discrete
        else generator.normal(scale=spreads).clip(-FEATURE_UNIT, FEATURE_UNIT)
        for marginal in marginals
    ]
    return marginals, np.array(codes, np.int16)


def test_design_columns_match_their_definitions():
    generator = np.random.default_rng(1)
    codes = generator.integers(-FEATURE_UNIT, FEATURE_UNIT + 1, TILE_ROW_COUNT)
    levels = generator.integers(0, 2, TILE_ROW_COUNT)
    marginals = [*map(create_marginal, "xya"), create_marginal("b", (970, 30))]
    _, design, weights = compute_design(marginals, [codes, codes, codes, levels], 0)
    scores, knots = codes / SCORE_UNIT, [144, 304, 484, 724, 1039, 2047]
    knots = [*(-knot for knot in reversed(knots)), 0, *knots]
    contrast = ((levels == 0) - 0.97) / 0.3
    expected = [
        np.full(TILE_ROW_COUNT, INTERCEPT_VALUE),
        *(0.856 * np.interp(codes, knots, peak) for peak in np.eye(len(knots))),
        levels == 0,
        (levels == 1) * 2**0.5,
        0.433 * scores,
        0.25 * scores * contrast,
        0.25 * (np.abs(scores) - 0.8) * 1.743 * contrast,
    ]
    assert 0.5 < np.mean(weights > 0) < 1
    assert np.abs(design[:-2] / DESIGN_UNIT - np.array(expected) * (weights > 0)).max() < 0.02


@pytest.mark.parametrize("x_levels", [(), (1, 1)])
@pytest.mark.parametrize("signal_ratio", [0, 2000, 10_000, 50_000])
@pytest.mark.parametrize("continuous_count", range(7))
def test_weighted_rows_are_within_the_norm_bound(x_levels, signal_ratio, continuous_count):
    plan, design, weights = compute_design(*draw_records(x_levels, continuous_count, 6), signal_ratio)
    squared_norms = np.square(design[: len(plan.design.transform)]).sum(axis=0)
    assert 0.4 < squared_norms.max() / plan.design.max_squared_norm <= 1
    assert not squared_norms[weights == 0].any()
    assert len(np.unique(weights)) <= 2 or x_levels


@pytest.mark.parametrize("x_levels", [(), (1, 1, 1)])
@pytest.mark.parametrize(("continuous_count", "conditioner_count"), [(0, 0), (0, 2), (1, 1), (2, 2), (3, 5)])
def test_sums_over_the_basis_give_the_exact_sums_over_the_design(
    x_levels, continuous_count, conditioner_count
):
    marginals, codes = draw_records(x_levels, continuous_count, conditioner_count)
    codes[np.random.default_rng(2).random(codes.shape) < 0.05] = MISSING
    plan, design, weights = compute_design(marginals, codes, 50_000)
    assert not weights[(codes == MISSING).any(axis=0)].any()
    squares = weights.astype(np.int64) ** 2 >> 16
    counts = [squares.sum(), *(squares[codes[0] == level].sum() for level in range(len(x_levels)))]
    layout, release, gram = plan.design.layout, plan.moments, design @ design.T
    column_count, entries = len(plan.design.transform), release.entries
    assert not np.triu(gram[:column_count, :column_count])[~plan.design.overlaps].any()
    expected = [
        counts[column] if matrix < 0 else gram[row, column] for matrix, row, column in entries.indices
    ]
    expected *= np.repeat(entries.gains, np.diff(entries.stops, prepend=0))
    assert counts[0] > 50 * COUNT_UNIT
    rows, fit = np.arange(len(codes)), allocate_models(plan.design)[1]
    for block in (codes, select_complete_rows(codes, rows)):
        sums = sum_block(block, rows, layout, fit, release.plan)
        assert (
            releases.collect_sums(*sums, layout, plan.design.transform, release.plan, entries) == expected
        ).all()


@numba.njit
def compute_products(columns, blocks):
    sums = np.zeros((len(blocks), products.BLOCK_SIZE), np.int64)
    add_products(columns, blocks, sums)
    return sums


@pytest.mark.parametrize(("size", "density"), [(1, 0), (5, 0), (9, 0), (11, 0.2), (11, 1)])
def test_blocks_cover_the_needed_products_exactly_at_the_largest_magnitudes(size, density):
    generator = np.random.default_rng(3)
    columns = generator.choice(np.int16([-MAX_MAGNITUDE, MAX_MAGNITUDE]), (size, COLUMN_STRIDE))
    columns[:, TILE_ROW_COUNT:] = 0
    is_needed = np.triu(generator.random((size, size)) < density) | np.eye(size, dtype=bool)
    blocks, is_covered = products.plan_blocks(is_needed), np.zeros((size, size), bool)
    is_covered[blocks.min(axis=1), blocks.max(axis=1)] = True
    assert is_covered[is_needed].all()
    expected = columns.astype(np.int64) @ columns.astype(np.int64).T
    assert (compute_products(columns, blocks) == expected[blocks[:, 0], blocks[:, 1]]).all()


@numba.njit
def compute_combinations(columns, coefficients, floats, shorts):
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        for index, values in enumerate(products.combine_to_floats(columns, row, coefficients)):
            store_lanes(floats, (index, row), values)
        for index, values in enumerate(products.combine_to_shorts(columns, row, coefficients, 11)):
            store_lanes(shorts, (index, row), values)


def test_linear_combinations_are_exact():
    generator = np.random.default_rng(2)
    columns = generator.integers(-MAX_MAGNITUDE, MAX_MAGNITUDE, (10, COLUMN_STRIDE), np.int16)
    coefficients = generator.integers(-(2**15) + 1, 2**15, (5, 2, 2), np.int16)
    floats, shorts = np.empty((2, TILE_ROW_COUNT), np.float32), np.empty((2, TILE_ROW_COUNT), np.int16)
    compute_combinations(columns, coefficients, floats, shorts)
    expected = coefficients.transpose(1, 0, 2).reshape(2, 10).astype(np.int64) @ columns[:, :TILE_ROW_COUNT]
    assert (floats == expected.astype(np.float32)).all()
    assert (shorts == (expected >> 11).clip(-(2**15), 2**15 - 1)).all()


@pytest.mark.parametrize("transform", [np.positive, lambda z: np.exp(4 * z), lambda z: 1e30 * np.sinh(3 * z)])
def test_scores_are_linear_between_quantiles_of_any_spacing(transform):
    quantiles = transform(NORMAL_QUANTILES)
    values = transform(np.linspace(-3, 3, 5000)).astype(np.float32)
    encoder = BlockEncoder(MemoryTable({"a": values}), [create_marginal("a", quantiles=quantiles)])
    expected = SCORE_UNIT * np.interp(values, quantiles, NORMAL_QUANTILES)
    assert np.abs(encoder.read_codes(0, [0])[0, :5000] - expected).max() < 2


def test_values_above_a_tie_have_a_higher_score():
    quantiles, values = NORMAL_QUANTILES.clip(0.524), np.float32([-5, 0.524, 0.525, 0.994])
    encoder = BlockEncoder(MemoryTable({"a": values}), [create_marginal("a", quantiles=quantiles)])
    assert encoder.read_codes(0, [0])[0, :4] / SCORE_UNIT == pytest.approx([0, 0, 0.5, 0.97], abs=0.01)


@pytest.mark.parametrize("row_count", [1, TILE_ROW_COUNT - 1, TILE_ROW_COUNT, 3 * TILE_ROW_COUNT + 5])
def test_encoding_pads_a_block_and_refills_missing_rows(row_count):
    values = np.linspace(-3, 3, row_count, dtype=np.float32)
    levels = np.arange(row_count, dtype=np.uint8) % 3
    values[1::7], levels[2::7] = np.nan, MISSING_CODE
    marginals = [create_marginal("a"), create_marginal("b", (1, 1, 1))]
    encoder = BlockEncoder(MemoryTable({"a": values, "b": levels}), marginals)
    encoder.read_codes(0, [0])
    codes = encoder.read_codes(0, [0, 1])
    expected_scores = np.nan_to_num(values * SCORE_UNIT, nan=MISSING)
    assert np.abs(codes[0, :row_count] - expected_scores).max() < 2
    assert (codes[1, :row_count] == np.where(levels == MISSING_CODE, MISSING, levels.astype(np.int16))).all()
    assert codes.shape[1] % TILE_ROW_COUNT == 0 and (codes[:, row_count:] == MISSING).all()
