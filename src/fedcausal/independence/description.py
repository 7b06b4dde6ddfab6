"""One test, site by site, for a forest plot."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.kernel.combination import (
    Estimates,
    Shape,
    allocate_estimates,
    convert_excess_to_effect,
    get_cell_range,
    select_statistic,
    write_record,
)
from fedcausal.independence.records import RECORD_DTYPE, Records
from fedcausal.numerics.compilation import compile_kernel, compile_subroutine
from fedcausal.protocol.graph_document import TestKey

INTERVAL_Z = 1.96


class SiteEffect(msgspec.Struct, frozen=True):
    """Effects are signed if the test's evidence is in one cell, else magnitudes.

    Intervals are at 95%, and then widened on each side by the misfit.
    """

    site: str
    effect: float
    effect_lower: float
    effect_upper: float
    misfit: float
    record_count: float
    # The magnitude that the test finds in all other sites.
    effect_without_site: float
    effect_lower_without_site: float
    effect_upper_without_site: float


class TestDescription(msgspec.Struct, frozen=True):
    key: TestKey
    sites: tuple[SiteEffect, ...]
    # For each of `sites`, the record that the test has in a roster without that site.
    omission_records: Records


def describe_estimates(
    key: TestKey, estimates: Estimates, shape: Shape, component: int, site_names: Sequence[str]
) -> TestDescription:
    """Describe the group of cells that `component`, the record's statistic, comes from."""
    sites = sorted(set(estimates.sites[: shape.row_count].tolist()))
    figures = np.empty((len(sites), len(SiteEffect.__struct_fields__) - 1))
    _describe_sites(estimates, shape, component // 2, np.array(sites, np.int64), figures)
    rows = zip(sites, figures.tolist(), strict=True)
    records, others = np.zeros(len(sites), RECORD_DTYPE), allocate_estimates(*estimates.effects.shape)
    _omit_each_site(estimates, shape, np.array(sites, np.int64), others, records)
    return TestDescription(key, tuple(SiteEffect(site_names[site], *row) for site, row in rows), records)


@compile_kernel
def _omit_each_site(
    estimates: Estimates, shape: Shape, sites: NDArray[np.int64], others: Estimates, records: Records
) -> None:
    """Write the record of all other sites, for each of `sites`. `others` is working memory."""
    for index in range(len(sites)):
        count = 0
        for row in range(shape.row_count):
            if estimates.sites[row] != sites[index]:
                for cell in range(shape.cell_count):
                    others.effects[count, cell] = estimates.effects[row, cell]
                    others.precisions[count, cell] = estimates.precisions[row, cell]
                for group in range(2):
                    others.misfits[count, group] = estimates.misfits[row, group]
                others.noise_shares[count] = estimates.noise_shares[row]
                others.record_counts[count] = estimates.record_counts[row]
                others.sites[count] = estimates.sites[row]
                count += 1
        if count:
            write_record(others, Shape(count, shape.main_cell_count, shape.cell_count), records, index)


@compile_kernel
def _describe_sites(
    estimates: Estimates,
    shape: Shape,
    group: int,
    sites: NDArray[np.int64],
    figures: NDArray[np.float64],
) -> None:
    """Write the numbers of each site's `SiteEffect`, for one group of cells, to `figures`."""
    for index in range(len(sites)):
        output, record_count, weight, misfit = figures[index], 0.0, 0.0, 0.0
        for row in range(shape.row_count):
            if estimates.sites[row] == sites[index]:
                record_count += estimates.record_counts[row]
                weight += estimates.sums[row, group, 2]
                misfit += estimates.sums[row, group, 2] * estimates.misfits[row, group]
        misfit = misfit / weight if weight else 0.0
        output[0], output[1], output[2] = _pool_cells(estimates, shape, group, sites[index], misfit)
        output[3], output[4] = misfit, np.rint(record_count)
        statistic = select_statistic(estimates, shape, sites[index])
        effect = min(statistic.effect, 1.0)
        lower = effect * (1 - INTERVAL_Z / max(statistic.z_score, INTERVAL_Z)) - statistic.misfit
        output[5], output[6] = effect, max(lower, 0.0)
        output[7] = min(effect + INTERVAL_Z * statistic.standard_error + statistic.misfit, 1.0)


@compile_subroutine
def _pool_cells(
    estimates: Estimates, shape: Shape, group: int, site: int, misfit: float
) -> tuple[float, float, float]:
    """Return the site's common effect and its interval, which is the whole range if no cell is present."""
    start, stop = get_cell_range(shape, group)
    least = -1.0 if stop - start == 1 else 0.0
    effect = chi_square = total_precision = weighted_precision = cell_count = 0.0
    for cell in range(start, stop):
        weighted_sum = precision = 0.0
        for row in range(shape.row_count):
            if estimates.sites[row] == site:
                weighted_sum += estimates.effects[row, cell] * estimates.precisions[row, cell]
                precision += estimates.precisions[row, cell]
        if precision > 0:
            effect = weighted_sum / precision
            chi_square += effect * effect * precision
            weighted_precision += weighted_sum * weighted_sum
            total_precision += precision
            cell_count += 1
    if not cell_count:
        return 0.0, least, 1.0
    variance = cell_count / total_precision
    if stop - start > 1:
        effect = min(
            convert_excess_to_effect(chi_square - (cell_count - 1), chi_square, weighted_precision), 1.0
        )
    margin = INTERVAL_Z * math.sqrt(variance * math.sqrt(cell_count)) + misfit
    return effect, max(effect - margin, least), min(effect + margin, 1.0)
