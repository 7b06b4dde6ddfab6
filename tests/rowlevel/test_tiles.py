"""The SIMD kernels against plain NumPy arithmetic."""

import numba
import numpy as np
import pytest

from fedcausal.citest.marginals import Marginal
from fedcausal.site.queries.rowlevel.design import build_design
from fedcausal.site.queries.rowlevel.encoding import SCORE_UNIT, BlockEncoder
from fedcausal.site.queries.rowlevel.lanes import LANE_COUNT, store_lanes
from fedcausal.site.queries.rowlevel.products import (
    MAX_MAGNITUDE,
    TILE_ROW_COUNT,
    combine_columns,
    pack_coefficients,
)
from fedcausal.site.queries.rowlevel.tiles import DESIGN_UNIT, MISSING, create_tile, fill_tile
from fedcausal.site.table import MISSING_CODE, MemoryTable
from tests.rowlevel.harness import create_variable

NORMAL_QUANTILES = np.array([-3.09, -2.326, -1.645, -0.994, -0.524, 0, 0.524, 0.994, 1.645, 2.326, 3.09])


def create_marginal(name, level_counts=()):
    variable = create_variable(name, "categorical" if level_counts else "continuous", len(level_counts))
    quantiles = np.empty(0) if level_counts else NORMAL_QUANTILES
    return Marginal(variable, 1000, 0, np.array(level_counts, np.int64), 0, quantiles)


@numba.njit
def compute_tile(codes, layout):
    tile = create_tile(codes, layout)
    fill_tile(codes, layout, np.int64(0), tile)
    return tile.design, tile.weights


def compute_design(conditioners, codes, signal_ratio):
    marginals = [create_marginal("x"), create_marginal("y"), *conditioners]
    layout = build_design(marginals, range(len(marginals)), signal_ratio).layout
    design, weights = compute_tile(np.array([codes[0], codes[0], *codes], np.int16), layout)
    return layout, design.astype(np.int64), weights


def test_design_columns_match_their_definitions():
    generator = np.random.default_rng(1)
    codes = generator.integers(-2048, 2049, TILE_ROW_COUNT)
    levels = generator.integers(0, 2, TILE_ROW_COUNT)
    conditioners = [create_marginal("a"), create_marginal("b", (970, 30))]
    _, design, _ = compute_design(conditioners, [codes, levels], 0)
    scores, knots = codes / SCORE_UNIT, [-4, -2, -1.4, -0.95, -0.6, -0.3, 0, 0.3, 0.6, 0.95, 1.4, 2, 4]
    hats = [0.85 * np.interp(scores, knots, peak) for peak in np.eye(len(knots))]
    contrast = ((levels == 0) - 0.97) / 0.3
    expected = [
        np.full(TILE_ROW_COUNT, 0.5),
        *hats,
        levels == 0,
        (levels == 1) * 2**0.5,
        0.45 * scores,
        0.25 * scores * contrast,
        0.25 * (0.8 - np.abs(scores)) * 13 / 8 * contrast,
    ]
    assert np.abs(design - DESIGN_UNIT * np.array(expected)).max() < 2


@pytest.mark.parametrize("signal_ratio", [0, 2000, 10_000, 50_000])
@pytest.mark.parametrize("continuous_count", range(7))
def test_counted_rows_are_within_the_norm_bound(signal_ratio, continuous_count):
    generator = np.random.default_rng(continuous_count)
    conditioners = [
        create_marginal(f"z{index}", () if index < continuous_count else (600, 300, 95, 5))
        for index in range(6)
    ]
    spreads = np.linspace(0, 3 * SCORE_UNIT, TILE_ROW_COUNT)
    codes = [
        generator.choice(4, TILE_ROW_COUNT, p=[0.4, 0.3, 0.2, 0.1])
        if marginal.variable.is_discrete
        else generator.normal(scale=spreads).clip(-2048, 2048)
        for marginal in conditioners
    ]
    layout, design, weights = compute_design(conditioners, codes, signal_ratio)
    squared_norms = np.square(design).sum(axis=0)
    assert weights.any()
    assert squared_norms[weights == 1].max() <= layout.max_squared_norm <= MAX_MAGNITUDE**2
    assert (squared_norms[weights == 0] > 0.98 * layout.max_squared_norm).all()


@numba.njit
def compute_combination(columns, coefficients, totals):
    for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
        store_lanes(totals, row, combine_columns(columns, row, coefficients))


def test_linear_combination_is_exact():
    generator = np.random.default_rng(2)
    columns = generator.integers(-MAX_MAGNITUDE, MAX_MAGNITUDE, (9, TILE_ROW_COUNT), np.int16)
    coefficients, totals = generator.normal(size=(1, 9)), np.empty(TILE_ROW_COUNT, np.float32)
    (packed,), (unit,) = pack_coefficients(coefficients)
    compute_combination(columns, packed, totals)
    assert (totals == (packed[:, 0].astype(np.int64) @ columns).astype(np.float32)).all()
    assert np.abs(unit * packed[:, 0] - coefficients).max() < 0.51 * unit


@pytest.mark.parametrize("row_count", [1, LANE_COUNT - 1, LANE_COUNT, 3 * LANE_COUNT + 5])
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
    assert codes.shape[1] % LANE_COUNT == 0 and (codes[:, row_count:] == MISSING).all()
