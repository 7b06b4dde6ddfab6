"""Splines that mean the same at every site: the shape of a hub such as age, and the seasons of a date."""

from collections.abc import Sequence

import numpy as np

from fedcausal.protocol.family_queries import Spline
from fedcausal.queries.marginal.answer import LOWER_INDEX, QUANTILE_PROBABILITIES, UPPER_INDEX, Marginal

DAYS_PER_YEAR = 365.2425
# Each further feature adds a knot at the next of these pooled quantiles.
_KNOT_PROBABILITIES = (0.5, 0.84, 0.16, 0.95, 0.7, 0.3, 0.05)
# Between sites, a larger ratio of the spreads indicates other units, not another population.
_MAX_SPREAD_RATIO = 2.0
_SEASON_KNOT_COUNT = 49


def list_hub_features(marginals: Sequence[Marginal], feature_count: int) -> list[Spline] | None:
    """Return a line and up to `feature_count - 1` hinges, orthonormal under the pooled distribution.

    `marginals` has one continuous variable's released marginal from each site. Return None if the sites do
    not share a scale, or if the variable is mostly one value. `Curve` features, which each site standardizes,
    then apply.
    """
    spreads = [item.quantiles[UPPER_INDEX] - item.quantiles[LOWER_INDEX] for item in marginals]
    if any(item.zero_count for item in marginals) or not max(spreads) < _MAX_SPREAD_RATIO * min(spreads):
        return None
    points = np.unique([item.quantiles for item in marginals])
    site_ranks = [np.interp(points, item.quantiles, QUANTILE_PROBABILITIES) for item in marginals]
    ranks = np.average(site_ranks, axis=0, weights=[item.observed_count for item in marginals])
    hinges = np.array(
        list(dict.fromkeys([points[0], *np.interp(_KNOT_PROBABILITIES[: feature_count - 1], ranks, points)]))
    )
    knots, sample = np.unique([*hinges, points[-1]]), np.interp(np.linspace(0.001, 0.999, 999), ranks, points)

    def evaluate_basis(values: np.ndarray) -> np.ndarray:
        return np.column_stack([np.ones(len(values)), np.maximum(values[:, None] - hinges, 0)])

    _, triangle = np.linalg.qr(evaluate_basis(sample) / np.sqrt(len(sample)))
    features = evaluate_basis(knots) @ np.linalg.inv(triangle) * np.sign(triangle.diagonal())
    name = marginals[0].variable.name
    return [Spline(name, tuple(knots.tolist()), tuple(values)) for values in features.T[1:].round(6).tolist()]


def list_season_features(name: str, harmonic_count: int = 2, period: float = DAYS_PER_YEAR) -> list[Spline]:
    """Return the cosine and the sine of each harmonic, with unit variance. A date is in days since 1970."""
    phases = np.arange(_SEASON_KNOT_COUNT) / (_SEASON_KNOT_COUNT - 1)
    knots = tuple((period * phases).tolist())
    # Rounding removes the last bits, in which `np.cos` may differ between CPUs.
    return [
        Spline(
            name,
            knots,
            tuple((np.round(np.sqrt(2) * wave(2 * np.pi * harmonic * phases), 4) + 0.0).tolist()),
            period,
        )
        for harmonic in range(1, harmonic_count + 1)
        for wave in (np.cos, np.sin)
    ]
