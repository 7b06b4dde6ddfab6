"""Measures the features of answer version 4: the shape of a hub, and the moments' noise against rho.

python -m experiments.family_queries.measurements.feature_designs
"""

from collections.abc import Sequence

import numpy as np

from benchmarks.clinical.development_generator import Registry
from benchmarks.clinical.development_mechanisms import CURVES
from experiments.family_queries.measurements.hub_splines import list_hub_features
from fedcausal.ingest.table import CohortTable, MemoryTable, load_table
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.family_queries import Curve, Feature
from fedcausal.protocol.queries import MarginalQuery, MomentQuery
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries.family.features import FeatureTables
from fedcausal.queries.marginal.answer import decode_marginals
from fedcausal.simulation.reference import PooledSites


def measure_misfit(
    site_values: Sequence[np.ndarray],
    site_effects: Sequence[np.ndarray],
    feature_count: int,
    uses_splines: bool,
) -> float:
    """Return the share of an effect's variance within sites that common coefficients leave unexplained."""
    dictionary = Dictionary((Variable("hub", "continuous"),))
    tables = {
        str(index): MemoryTable({"hub": values.astype(np.float32)})
        for index, values in enumerate(site_values)
    }
    # One variable then has the noise that it has among 120.
    sites = PooledSites(dictionary, tables, 1, NoisePlan(0.125 / 120), thread_count=1)
    answers = sites.get_answers([AnswerKey(name, "", MarginalQuery()) for name in tables])
    marginals = [decode_marginals(dictionary.variables, answer)[0] for answer in answers]
    features: Sequence[Feature] = [Curve("hub", (0.0,) * index + (1.0,)) for index in range(feature_count)]
    if uses_splines:
        features = list_hub_features(marginals, feature_count) or features
    parts = []
    for values, effects, marginal, answer in zip(site_values, site_effects, marginals, answers, strict=True):
        lookup = FeatureTables([marginal], float(answer["noise_factor"][0]), {})
        grid = lookup.get_grid("hub")
        assert grid
        columns = [
            item.unit * item.integers[grid.encode_values(values)]
            for item in map(lookup.get_table, features)
            if item
        ]
        parts.append((matrix := np.column_stack([effects, *columns])) - matrix.mean(axis=0))
    matrix = np.vstack(parts)
    return float(np.linalg.lstsq(matrix[:, 1:], matrix[:, 0])[1][0] / np.square(matrix[:, 0]).sum())


def draw_ages(shift_deviation: float) -> list[np.ndarray]:
    """Return the ages at 12 sites, whose means have about `shift_deviation` times the ages' deviation."""
    generator = np.random.default_rng(0)
    shapes = 3 * np.exp(generator.normal(0, 0.8 * shift_deviation, 12))
    counts = np.geomspace(25_000, 200_000, 12).astype(int)
    return [
        np.floor(18 + 80 * generator.beta(shape, 2.6, count))
        for shape, count in zip(shapes, counts, strict=True)
    ]


def measure_moment_noise(
    dictionary: Dictionary, table: CohortTable, search_rho: float
) -> tuple[float, float, float]:
    """Return the noise on a standardized sum of two common, two median and two rare variables."""

    sites = PooledSites(dictionary, {"site": table}, 1, NoisePlan(search_rho))
    [answer] = sites.get_answers([AnswerKey("site", "", MomentQuery())])
    sizes = answer["feature_counts"].astype(int) + (answer["mask_kinds"] > 0)
    first_features = (1 + np.cumsum(sizes) - sizes)[sizes > 0]
    variances = answer["gram"][first_features * (first_features + 3) // 2] / answer["gram"][0]
    return tuple(answer["noise_deviation"][0] / np.quantile(variances, [0.9, 0.5, 0.1]))


def main() -> None:
    print("Unexplained variance in %: site curves / common splines, with 3, 5 and 8 features")
    for label, shift, calibration in (
        ("equal sites", 0.0, 0.0),
        ("populations", 0.3, 0.0),
        ("calibration", 0.0, 0.06),
    ):
        ages, gains = draw_ages(shift), np.random.default_rng(1).lognormal(0, calibration, 12)
        recorded = [values * gain for values, gain in zip(ages, gains, strict=True)]
        for name in ("linear", "j_shaped", "hinge", "threshold"):
            effects = [CURVES[name]((values - 60) / 15) for values in ages]
            cells = (
                " / ".join(
                    f"{100 * measure_misfit(recorded, effects, count, flag):.2f}" for flag in (False, True)
                )
                for count in (3, 5, 8)
            )
            print(f"| {label} | {name} |", " | ".join(cells), "|")
    registry = Registry(1, 120, 1, 1_000_000)
    table = load_table(*registry.tables.values())
    print("Noise on a standardized moment (common, median, rare)")
    for search_rho in (0.125, 0.5, 1.75):
        print(search_rho, np.round(measure_moment_noise(registry.dictionary, table, search_rho)))


if __name__ == "__main__":
    main()
