"""One test, site by site, for a forest plot."""

import math
from collections.abc import Sequence
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedcausal.citest.combination import Estimates, Shape, select_statistic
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
    cells = (
        slice(0, shape.main_cell_count) if component < 2 else slice(shape.main_cell_count, shape.cell_count)
    )
    effects, precisions = (
        estimates.effects[: shape.row_count, cells],
        estimates.precisions[: shape.row_count, cells],
    )
    sites, record_counts = estimates.sites[: shape.row_count], estimates.record_counts[: shape.row_count]
    site_effects = []
    for site in np.unique(sites):
        rows = sites == site
        site_effects.append(
            SiteEffect(
                site_names[site],
                *_pool_cells(effects[rows], precisions[rows]),
                float(record_counts[rows].sum().round()),
                *_exclude_site(estimates, shape, int(site)),
            )
        )
    return TestDescription(key, tuple(site_effects))


def _exclude_site(estimates: Estimates, shape: Shape, site: int) -> tuple[float, float, float]:
    statistic = select_statistic(estimates, shape, site)
    effect = min(statistic.effect, 1.0)
    lower = effect * (1 - INTERVAL_Z / max(statistic.z_score, INTERVAL_Z)) - statistic.misfit
    return effect, max(lower, 0.0), min(effect + INTERVAL_Z * statistic.standard_error, 1.0)


def _pool_cells(effects: NDArray[np.float64], precisions: NDArray[np.float64]) -> tuple[float, float, float]:
    """Return the common effect and its interval, which is the whole range if no cell is present."""
    least = -1.0 if effects.shape[1] == 1 else 0.0
    totals = precisions.sum(axis=0)
    is_present = totals > 0
    if not is_present.any():
        return 0.0, least, 1.0
    means, totals = (effects * precisions).sum(axis=0)[is_present] / totals[is_present], totals[is_present]
    variance = 1 / float(totals.mean())
    effect = float(means[0])
    if effects.shape[1] > 1:
        effect = min(
            math.sqrt(max(float((means * means * totals).sum()) - (len(means) - 1), 0) * variance), 1.0
        )
    margin = INTERVAL_Z * math.sqrt(variance * math.sqrt(len(means)))
    return effect, max(effect - margin, least), min(effect + margin, 1.0)
