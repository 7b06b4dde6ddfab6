"""One test, site by site, for a forest plot."""

import math
from collections.abc import Sequence
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.combination import Estimates, Shape, select_statistic
from fedcausal.citest.compilation import compile_kernel, compile_subroutine
from fedcausal.protocol.graph_document import TestKey

INTERVAL_Z = 1.96


class SiteEffect(msgspec.Struct, frozen=True):
    """Intervals are at 95%. Effects are signed if the test's evidence is in one cell, else magnitudes."""

    site: str
    effect: float
    effect_lower: float
    effect_upper: float
    record_count: float
    # The magnitude that the test finds in all other sites. The lower bound is net of the misfit.
    effect_without_site: float
    effect_lower_without_site: float
    effect_upper_without_site: float


class AdjustedEffect(msgspec.Struct, frozen=True):
    """An association adjusted for a test's conditioners and for site, with its 95% interval."""

    measure: Literal["odds_ratio", "slope", "risk_difference"]
    # Such as "hba1c, in standard deviations" and "smoking = current versus never".
    outcome: str
    exposure: str
    estimate: float
    lower: float
    upper: float


class TestDescription(msgspec.Struct, frozen=True):
    key: TestKey
    sites: tuple[SiteEffect, ...]
    # Only a row-level test has these.
    adjusted_effects: tuple[AdjustedEffect, ...] = ()


def describe_estimates(
    key: TestKey, estimates: Estimates, shape: Shape, component: int, site_names: Sequence[str]
) -> TestDescription:
    """Describe the group of cells that `component`, the record's statistic, comes from."""
    start, stop = (0, shape.main_cell_count) if component < 2 else (shape.main_cell_count, shape.cell_count)
    sites = sorted(set(estimates.sites[: shape.row_count].tolist()))
    figures = np.empty((len(sites), len(SiteEffect.__struct_fields__) - 1))
    _describe_sites(estimates, shape, start, stop, np.array(sites, np.int64), figures)
    rows = zip(sites, figures.tolist(), strict=True)
    return TestDescription(key, tuple(SiteEffect(site_names[site], *row) for site, row in rows))


@compile_kernel
def _describe_sites(
    estimates: Estimates,
    shape: Shape,
    start: int,
    stop: int,
    sites: NDArray[np.int64],
    figures: NDArray[np.float64],
) -> None:
    """Write the numbers of each site's `SiteEffect`, for the cells from `start` to `stop`, to `figures`."""
    for index in range(len(sites)):
        output, record_count = figures[index], 0.0
        output[0], output[1], output[2] = _pool_cells(estimates, shape, start, stop, sites[index])
        for row in range(shape.row_count):
            if estimates.sites[row] == sites[index]:
                record_count += estimates.record_counts[row]
        output[3] = np.rint(record_count)
        statistic = select_statistic(estimates, shape, sites[index])
        effect = min(statistic.effect, 1.0)
        lower = effect * (1 - INTERVAL_Z / max(statistic.z_score, INTERVAL_Z)) - statistic.misfit
        output[4], output[5] = effect, max(lower, 0.0)
        output[6] = min(effect + INTERVAL_Z * statistic.standard_error, 1.0)


@compile_subroutine
def _pool_cells(
    estimates: Estimates, shape: Shape, start: int, stop: int, site: int
) -> tuple[float, float, float]:
    """Return the site's common effect and its interval, which is the whole range if no cell is present."""
    least = -1.0 if stop - start == 1 else 0.0
    effect = chi_square = total_precision = cell_count = 0.0
    for cell in range(start, stop):
        weighted_sum = precision = 0.0
        for row in range(shape.row_count):
            if estimates.sites[row] == site:
                weighted_sum += estimates.effects[row, cell] * estimates.precisions[row, cell]
                precision += estimates.precisions[row, cell]
        if precision > 0:
            effect = weighted_sum / precision
            chi_square += effect * effect * precision
            total_precision += precision
            cell_count += 1
    if not cell_count:
        return 0.0, least, 1.0
    variance = cell_count / total_precision
    if stop - start > 1:
        effect = min(math.sqrt(max(chi_square - (cell_count - 1), 0.0) * variance), 1.0)
    margin = INTERVAL_Z * math.sqrt(variance * math.sqrt(cell_count))
    return effect, max(effect - margin, least), min(effect + margin, 1.0)
