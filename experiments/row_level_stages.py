"""Nanoseconds for each row in each stage of a continuous test. See journal/row-level-speed.md."""

import timeit

import numba
import numpy as np

from fedcausal.numerics.products import (
    COLUMN_STRIDE,
    TILE_ROW_COUNT,
    add_products,
    align_columns,
)
from fedcausal.queries.regression import kernels, tiles
from fedcausal.queries.regression.design import DesignKey
from fedcausal.queries.regression.models import allocate_models
from fedcausal.queries.regression.residuals import fill_continuous_residuals
from fedcausal.queries.regression.stages import plan_regression
from fedcausal.queries.row_level import encoding

ROW_COUNT = 65536


@numba.njit(cache=True)
def run_stage(stage, codes, rows, layout, fit, blocks, buffer):
    columns = align_columns(buffer)
    tile = tiles.Tile(columns[:25], columns[25:29], columns[29:])
    sums = np.zeros((len(blocks), 8), np.int64)
    for start in range(0, codes.shape[1], TILE_ROW_COUNT):
        if stage == 0:
            tiles.fill_products_and_weights(codes, rows, start, layout, tile)
            tiles.fill_main_columns(codes, rows, start, layout, tile.columns)
        elif stage == 1:
            fill_continuous_residuals(layout, fit, tile.columns)
        else:
            add_products(tile.columns, blocks, sums)


def time_call(function, *arguments):
    return f"{min(timeit.repeat(lambda: function(*arguments), number=1, repeat=200)) / ROW_COUNT * 1e9:.2f}"


def main():
    plan = plan_regression(DesignKey(((0, False),) * 2, ((), ()), 18, 6))
    values, rows = np.random.default_rng(0).normal(size=(4, ROW_COUNT)).astype(np.float32), np.arange(4)
    codes, quantiles = np.empty(values.shape, np.int16), np.tile(np.linspace(-3, 3, 11), (4, 1))
    print(
        "encoding",
        time_call(encoding._encode_scores, tuple(values) * 2, rows, quantiles, codes, 0, ROW_COUNT),
        end=" ",
    )
    arguments = codes, rows, plan.design.layout, allocate_models(plan.design)[1]
    for stage, name in enumerate(("basis", "residuals", "gram")):
        print(
            name,
            time_call(
                run_stage, stage, *arguments, plan.moments.plan.blocks, np.zeros(31 * COLUMN_STRIDE, np.int16)
            ),
            end=" ",
        )
    print("passes", *(time_call(kernels.sum_block, *arguments, release.plan) for release in plan[1:4]))


if __name__ == "__main__":
    main()
