"""Removes from a challenge the members that the tests given the parents have already ruled out.

If x is independent of y given S and m, then m keeps an effect on y given S and x. Its size follows from the
effect of x and the correlation of x with m. The test of m is in the family of y, with every curve of x, so
it has far less bias than a moment test of x given a variable that nearly determines x.
"""

from collections.abc import Mapping

import numpy as np

from fedcausal.discovery.order.orders import Orders
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Pair, Test
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_correlations
from fedcausal.numerics.linear_algebra import compute_norm
from fedcausal.protocol.tester import Verdict

# A wrong order can make one common effect look like a common cause.
_MIN_OMITTED_COUNT = 2


def remove_refuted_rivals(
    summary: Summary, tests: Mapping[Pair, Test], edge: Test, given: frozenset[int]
) -> frozenset[int]:
    """Return `given` without the added members that could explain only a small share of `edge`."""
    x, y, parents, _ = edge.key
    refuted = set()
    # Several inputs together, or the curves of one, explain more than each one's correlation shows.
    inputs = summary.inputs[x] if summary.is_fixed(x, given) else frozenset()
    for rival in sorted(given - parents - inputs):
        test = tests.get((rival, y))
        # A derived variable's test can owe its verdict to the lack of fit in the curves of its input.
        if (
            test
            and summary.main_inputs.get(rival) == x
            and abs(test.effect) > parameters.CANDIDATE_Z * test.error
        ):
            continue
        if test and test.verdict == Verdict.INDEPENDENT and x in test.key.given:
            correlations = compute_correlations(summary, x, rival, parents)
            similarity = min(
                float(compute_norm(correlations[min(edge.positions[0], len(correlations) - 1)])), 1.0
            )
            remaining_effect = (abs(edge.effect) - edge.lack_of_fit) * np.sqrt(1 - similarity**2)
            if test.upper * similarity < parameters.MAX_RIVAL_SHARE * remaining_effect:
                refuted.add(rival)
    for derived in sorted(given - refuted - parents):
        if summary.main_inputs.get(derived) == x:
            refuted -= summary.inputs[derived]
    return summary.add_selectors(given - refuted) - {x, y}


def omits_common_causes(orders: Orders, edge: Test, given: frozenset[int]) -> bool:
    """Return whether `given` omits several variables that cause both ends in every sampled graph.

    Such a set leaves confounding, which can cancel the edge. It would be a true separator only if each of
    those variables were an effect of both ends, or shared a hidden cause with each.
    """
    x, y, parents, _ = edge.key
    if orders.edge_shares[x, y] < 1:
        return False
    omitted = sorted(parents - given)
    is_common_cause = orders.is_parent[:, x, omitted] & orders.is_parent[:, y, omitted]
    return bool(is_common_cause.all(axis=0).sum() >= _MIN_OMITTED_COUNT)
