"""Nanoseconds for each row in each stage of a continuous test. See journal/row-level-speed.md."""

import timeit

import numba
import numpy as np

from fedcausal.site.queries.rowlevel import encoding, kernels, tiles
from fedcausal.site.queries.rowlevel.design import DesignKey
from fedcausal.site.queries.rowlevel.models import allocate_models
from fedcausal.site.queries.rowlevel.products import TILE_ROW_COUNT, add_products, allocate_columns
from fedcausal.site.queries.rowlevel.regression import plan_regression
from fedcausal.site.queries.rowlevel.residuals import fill_continuous_residuals

ROW_COUNT = 65536


@numba.njit(cache=True)
def run_stage(stage, codes, rows, layout, fit, blocks):
    tile = tiles.Tile(
        allocate_columns(25, np.int16), allocate_columns(4, np.int16), allocate_columns(1, np.int16)
    )
    sums = np.zeros((len(blocks), 8), np.int64)
    for start in range(0, codes.shape[1], TILE_ROW_COUNT):
        if stage == 0:
            tiles.fill_tile(codes, rows, start, layout, tile)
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
        print(name, time_call(run_stage, stage, *arguments, plan.moments.plan.blocks), end=" ")
    print("passes", *(time_call(kernels.sum_block, *arguments, release.plan) for release in plan[1:4]))


if __name__ == "__main__":
    main()
