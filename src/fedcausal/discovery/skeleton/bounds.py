"""Widens a separation's bound from the effect given its set to the effect given the true causes."""

from collections.abc import Container

import numpy as np

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family.verdicts import Pair
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.surrogate import measure_adjustments

# Even a plain chain has its middle last in a few samples, since that costs only one edge.
_MIN_COLLIDER_SHARE = 0.1


def measure_set_margins(evidence: Evidence, unresolved: Container[Pair]) -> Floats:
    """Return [y, x]: the most that one doubtful parent of y adjusts its correlation with x.

    A parent is doubtful if some sampled orders put it after both, since a common effect can cancel an edge.
    It is also doubtful if it depends on x and its own edge is unresolved, since it may only stand in for x.
    """
    positions, size = evidence.orders.positions, len(evidence.order)
    margins = np.zeros((size, size))
    for y, parents in evidence.parents.items():
        if not parents or y in evidence.summary.inputs:
            continue
        members = sorted(parents)
        for member, shifts in zip(members, measure_adjustments(evidence.summary, y, members), strict=True):
            later = positions[positions[:, member] > positions[:, y]]
            is_doubtful = (later < later[:, [member]]).sum(axis=0) > _MIN_COLLIDER_SHARE * len(positions)
            is_doubtful[sorted(evidence.parents[member])] |= (member, y) in unresolved
            # The adjustments of a parent by the others are undefined.
            is_doubtful[members] = False
            margins[y] = np.maximum(margins[y], shifts * is_doubtful)
    return margins
