"""Finds the omitted causes that could explain an edge, and that no test refutes.

If w alone explains the partial correlation r of a pair, and correlates q with one end, then it keeps the
effect r sqrt(1 - q^2) / q on the other end, given the first (Cinelli and Hazlett, JRSS B 2020). A rare or
sparsely recorded w can have that effect although its own test is independent. The pooled matrix then predicts
no separation, since its entry for w is as imprecise.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.order.orders import Orders
from fedcausal.discovery.order.sampling import compute_precedence_shares
from fedcausal.independence.family import parameters
from fedcausal.independence.family.columns import TestColumns
from fedcausal.independence.family.verdicts import Test, TestKey
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import measure_correlation_norm

# Slopes that differ between sites can make the pooled matrix understate a path by this factor.
_PATH_RATIO = 2.0


def list_omitted_cause_keys(
    summary: Summary,
    orders: Orders,
    columns: TestColumns,
    is_linked: NDArray[np.bool_],
    edges: Sequence[Test],
) -> Iterator[TestKey]:
    """Yield the key of each of `edges` with each such cause added. `columns` has the tests of all pairs."""
    effects, uppers = np.zeros((2, *is_linked.shape))
    deviations = np.sqrt(columns.errors**2 + (parameters.BIAS_SHARE * columns.misfits) ** 2)
    for cells in ((columns.x, columns.y), (columns.y, columns.x)):
        effects[cells], uppers[cells] = (
            columns.effects,
            columns.effects + parameters.INDEPENDENT_Z * deviations,
        )
    # [w, other]: the effect that w may have.
    uppers *= compute_precedence_shares(orders.positions) > parameters.MIN_LINK_SHARE
    starts, matrix, _ = summary.correlations
    links = np.maximum(effects, np.abs(matrix[np.ix_(starts[:-1], starts[:-1])])) * is_linked
    for edge in edges:
        x, y, given, _ = edge.key
        for end, other in ((x, y), (y, x)):
            # The least q with which each variable explains the edge.
            limits = abs(edge.effect) / np.sqrt(edge.effect**2 + uppers[:, other] ** 2)
            for cause in np.flatnonzero(links[end] > limits).tolist():
                if (
                    cause not in given
                    and measure_correlation_norm(summary, cause, end, given, None) > limits[cause]
                ):
                    yield TestKey(x, y, summary.add_selectors(given | {cause}) - {x, y})


def is_unheld_explanation(summary: Summary, edge: Test, given: frozenset[int]) -> bool:
    """Return whether no site holds the pair with `given`, and the path through an added member may explain
    `edge`. The coverage checks handle only two variables that are never observed together.
    """
    x, y, parents, _ = edge.key

    def measure_link(cause: int, end: int) -> float:
        # The partial correlation joins different sites, whose differences can cancel it.
        sets = (frozenset[int](), parents)
        return max(measure_correlation_norm(summary, cause, end, item, None) for item in sets)

    return not summary.is_held[:, [x, y, *given]].all(axis=1).any() and any(
        _PATH_RATIO * measure_link(cause, x) * measure_link(cause, y) > abs(edge.effect)
        for cause in given - parents
    )
