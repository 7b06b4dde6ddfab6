"""Emulates a site's profile answer. Its noise has the right size, but is not the site's keyed sampler.

Sensitivity: a record's vector of 1 and its scaled first features is clipped to a norm that follows from the
released marginals, and enters one bin of each profile.
"""

from collections.abc import Mapping

import numpy as np

from fedcausal.independence.moment.profiles import BIN_COUNT, Profile, has_profile
from fedcausal.ingest.table import CohortTable
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.family_queries import Curve, Levels
from fedcausal.queries.family.features import MISSING_CELL, FeatureTables
from fedcausal.queries.marginal.answer import Marginal

# A discrete variable is scaled so that a change of level moves it by at most this.
_MAX_JUMP = 3.0
_MIN_RECORD_COUNT = 10


def release_profiles(
    dictionary: Dictionary,
    table: CohortTable,
    marginals: Mapping[int, Marginal],
    noise_factor: float,
    rho: float,
    floor_share: float,
    generator: np.random.Generator | None,
) -> dict[int, Profile]:
    """Return the profile of each flat variable, by variable index. Without `generator` there is no noise."""
    derived_names = {derivation.name for derivation in dictionary.derivations}
    edges = {}
    for index, marginal in marginals.items():
        if has_profile(marginal) and marginal.variable.name not in derived_names:
            lower, upper = marginal.quantiles[[1, -2]]
            edges[index] = np.linspace(
                1.01 * lower - 0.01 * upper, 1.01 * upper - 0.01 * lower, BIN_COUNT + 1
            )
    if not edges:
        return {}
    size, tables = len(dictionary.names), FeatureTables(list(marginals.values()), noise_factor, {})
    scales, shares, values_by_code = np.ones(size), np.zeros(size), {}
    max_jump = 1.0
    for index, marginal in marginals.items():
        name, levels = marginal.variable.name, np.arange(len(marginal.variable.levels), dtype=np.float64)
        if marginal.variable.type == "categorical":
            levels = 1.0 * (levels == 0)
        if feature := tables.get_table(Levels(name, tuple(levels)) if len(levels) else Curve(name)):
            scales[index] = min(1.0, _MAX_JUMP * feature.deviation / feature.jump)
            max_jump = max(max_jump, scales[index] * feature.jump / feature.deviation)
            shares[index] = tables.get_observed_share(name)
            values_by_code[index] = feature.integers * (feature.unit / feature.deviation * scales[index])
    squared_bound = 1.5 * float(shares @ scales**2) + 10

    sums = {index: np.zeros((BIN_COUNT + 1, size)) for index in edges}
    for block_index in range(table.block_count):
        names = [dictionary.names[index] for index in marginals]
        columns, features = dict(zip(marginals, table.read_block(block_index, names), strict=True)), {}
        for index, values in values_by_code.items():
            codes = columns[index]
            if grid := tables.get_grid(dictionary.names[index]):
                codes = np.where(np.isnan(codes), MISSING_CELL, grid.encode_values(np.nan_to_num(codes)))
            features[index] = values[codes]
        weights = np.minimum(1, np.sqrt(squared_bound / (1 + sum(item**2 for item in features.values()))))
        for owner, own_edges in edges.items():
            bins = np.where(
                np.isnan(columns[owner]), BIN_COUNT, np.searchsorted(own_edges[1:-1], columns[owner])
            )
            # The variable's own column holds the row counts.
            for index, values in (features | {owner: 1.0}).items():
                sums[owner][:, index] += np.bincount(bins, weights * values, BIN_COUNT + 1)

    noise = (
        max(np.sqrt(len(edges) * squared_bound / (2 * rho)), _MIN_RECORD_COUNT * max_jump / floor_share**0.5)
        if generator
        else 0
    )
    profiles = {}
    for owner, own_edges in edges.items():
        noisy = sums[owner][:-1] + (generator.normal(0, noise, (BIN_COUNT, size)) if generator else 0)
        centers, other_shares = (own_edges[:-1] + own_edges[1:]) / 2, shares * (np.arange(size) != owner)
        profiles[owner] = Profile(centers, noisy[:, owner], noisy / scales, noise / scales, other_shares)
    return profiles
