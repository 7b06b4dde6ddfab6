"""Extends a variable that exists only in a declared subgroup to all records.

Outside its subgroup the variable is not hidden: it has no effect. So its features are 0 there. Covariances
from the subgroup alone would remove its effect from the other records too, which creates dependences.
"""

from collections.abc import Sequence
from graphlib import TopologicalSorter

import numpy as np

from fedcausal.independence.moment.covariances import Covariances, Floats, select_cells
from fedcausal.protocol.dictionary import Subgroup
from fedcausal.queries.marginal.answer import Marginal


def measure_subgroup_shares(subgroups: Sequence[Subgroup], marginals: Sequence[Marginal]) -> Floats:
    """Return, for each variable of the cohort, the share of the records for which it exists.

    Without counts of the selector's levels, every missing value is taken to lie outside the subgroup.
    """
    shares = np.ones(len(marginals))
    positions = {item.variable.name: index for index, item in enumerate(marginals)}
    held = [subgroup for subgroup in subgroups if subgroup.name in positions]
    by_name = {subgroup.name: subgroup for subgroup in held}
    order = TopologicalSorter({subgroup.name: [subgroup.selector] for subgroup in held}).static_order()
    for subgroup in (by_name[name] for name in order if name in by_name):
        own = marginals[positions[subgroup.name]]
        inside, total = own.observed_count, float(own.observed_count + own.missing_count)
        if subgroup.selector in positions:
            selector = marginals[positions[subgroup.selector]]
            if count := int(selector.level_counts[np.isin(selector.variable.levels, subgroup.levels)].sum()):
                inside, total = count, int(selector.level_counts.sum())
                # The selector's counts cover only its own subgroup.
                total /= shares[positions[subgroup.selector]]
        # An export can also hold values outside the subgroup, such as 0 cigarettes for a non-smoker.
        observed_share = own.observed_count / max(own.observed_count + own.missing_count, 1)
        shares[positions[subgroup.name]] = max(inside / total, observed_share) if inside else 1.0
    return shares


def measure_pair_shares(covariances: Covariances, shares: Floats) -> Floats:
    """Return the share of the records in both variables' subgroups, from how often both are observed."""
    is_partial, counts = shares < 1, covariances.pair_counts
    cells, own_counts = np.ix_(is_partial, is_partial), np.maximum(counts.diagonal()[is_partial], 1)
    pair_shares, record_count = np.outer(shares, shares), max(covariances.record_count, 1)
    pair_shares[cells] *= np.maximum(counts[cells], 1) * record_count / np.outer(own_counts, own_counts)
    pair_shares = np.minimum(pair_shares, np.minimum.outer(shares, shares))
    np.fill_diagonal(pair_shares, shares)
    return pair_shares


def extend_subgroups(covariances: Covariances, shares: Floats, pair_shares: Floats) -> Covariances:
    """Count the records outside a subgroup as observed, and scale the features to variance 1 over all."""
    if not (shares < 1).any():
        return covariances
    counts, owners = covariances.pair_counts, covariances.owners
    factors = (pair_shares / np.sqrt(np.outer(shares, shares))).astype(np.float32)
    return covariances._replace(
        matrix=covariances.matrix * select_cells(factors, owners),
        noise_gains=covariances.noise_gains / shares[owners],
        pair_counts=np.minimum(counts / pair_shares, np.maximum(counts, covariances.record_count)),
        mean_shifts=covariances.mean_shifts * np.sqrt(np.outer(shares, shares[owners])),
    )
