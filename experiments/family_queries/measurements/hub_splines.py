"""Rejected: splines in recorded units, the same at every site, in place of a hub's site-specific curves.

python -m experiments.family_queries.measurements.hub_splines

Age confounds eight variables, at 12 sites whose age distributions differ. See journal/family-queries.md.
"""

from collections import Counter
from collections.abc import Sequence
from functools import partial
from itertools import product
from unittest.mock import patch

import numpy as np

from fedcausal.independence.moment import summary
from fedcausal.independence.moment.bases import add_outcome_scale
from fedcausal.protocol.family_queries import Spline
from fedcausal.queries.marginal.answer import LOWER_INDEX, QUANTILE_PROBABILITIES, UPPER_INDEX, Marginal
from testbed.accuracy_harness import Case, search_case

# Each further feature adds a knot at the next of these pooled quantiles.
_KNOT_PROBABILITIES = (0.5, 0.84, 0.16, 0.95, 0.7, 0.3, 0.05)
# Between sites, a larger ratio of the spreads indicates other units, not another population.
_MAX_SPREAD_RATIO = 2.0
EDGES = " ".join(f"age>{name}" for name in "abcdefgh") + " a>g d>h"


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


def use_splines_for_age(basis, marginals):
    if marginals and marginals[0].variable.name == "age" and (splines := list_hub_features(marginals, 8)):
        basis = basis._replace(features=(splines[0], *basis.features[1 : basis.main_count], *splines[1:]))
    return add_outcome_scale(basis, marginals)


def generate_columns(shift_deviation, generator, row_count, site_index):
    def draw_flags(log_odds):
        return generator.logistic(size=row_count) < log_odds

    shape = 3 * np.exp(np.random.default_rng(site_index).normal(0, 0.8 * shift_deviation))
    age = np.floor(18 + 80 * generator.beta(shape, 2.6, row_count))
    score = (age - 60) / 15
    j_shape, hinge = (
        np.maximum(score, 0) ** 2 * 0.6 + 0.25 * np.maximum(-score, 0),
        np.maximum(score - 0.3, 0),
    )
    columns = {
        "age": age,
        "a": generator.normal(j_shape),
        "b": generator.normal(hinge * 1.2),
        "c": draw_flags(-3 + 1.2 * j_shape),
        "d": draw_flags(-2.5 + 1.5 * hinge),
        "e": generator.normal(0.7 * score),
        "f": draw_flags(-2 + 0.9 * score),
    }
    return columns | {
        "g": generator.normal(0.8 * j_shape + 0.04 * columns["a"]),
        "h": draw_flags(-2 + hinge + 0.2 * columns["d"]),
    }


def main() -> None:
    variants = {"curves": add_outcome_scale, "splines": use_splines_for_age}
    for shift_deviation, row_count, name in product((0, 0.3, 0.6), (20_000, 200_000), variants):
        case = Case(partial(generate_columns, shift_deviation), EDGES)
        true_pairs = set(map(frozenset, case.list_edges()))
        with patch.object(summary, "add_outcome_scale", variants[name]):
            edges = [
                edge for seed in (1, 2, 3) for edge in search_case(case, (row_count,) * 12, seed).graph.edges
            ]
        counts = Counter((frozenset((edge.source, edge.target)) in true_pairs, edge.status) for edge in edges)
        print(shift_deviation, row_count, name, dict(sorted(counts.items())), flush=True)


if __name__ == "__main__":
    main()
