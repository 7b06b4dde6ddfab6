"""Chooses the products that the first round screens for a cause that acts through an exclusive or.

If y depends on the exclusive or of a and b with the correlation g, then a has the main effect g / k(b),
where k = 2 sqrt(p (1 - p)) / |1 - 2 p| for the prevalence p of b. So the tests of a and of b bound g, and
only a triple with a nearly balanced input can hide a strong one. See journal/unmodelled-terms.md.
"""

from collections import defaultdict

import numpy as np

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Pair
from fedcausal.protocol.tester import Verdict

# The first round screens this many products, if an exclusive or could hide this effect in them.
_MAX_SCREENED_COUNT, _MIN_SCREENED_EFFECT = 120, 0.2
# A family has at most 64 terms, and each product also needs its factors.
_MAX_PRODUCTS_PER_CHILD = 36


def select_screened_products(evidence: Evidence) -> dict[int, set[Pair]]:
    """Return by child the products of earlier variables. A triple's last variable is the child."""
    summary, size = evidence.summary, len(evidence.order)
    uppers, is_independent = np.zeros((size, size)), np.zeros((size, size), np.bool_)
    tests, derived = evidence.test_columns, list(summary.inputs)
    is_used = (tests.verdicts != Verdict.UNTESTABLE) & ~np.isin(tests.x, derived) & ~np.isin(tests.y, derived)
    uppers[tests.x, tests.y] = (tests.effects + parameters.INDEPENDENT_Z * tests.errors) * is_used
    is_independent[tests.x, tests.y] = (tests.verdicts == Verdict.INDEPENDENT) & is_used
    uppers, is_independent = uppers + uppers.T, is_independent | is_independent.T
    inputs = [item for item in range(size) if summary.is_binary(item) and not summary.has_follow_up(item)]
    ratios = 2 * summary.deviations / np.maximum(np.abs(1 - 2 * summary.prevalences), 1e-6)
    positions, bounds = np.argsort(evidence.order, kind="stable"), dict[tuple[int, ...], float]()
    max_ratio = ratios[inputs].max(initial=0)
    for y in range(size):
        # A bound needs the tests of both inputs to allow it.
        factors = np.array(inputs, np.int64)[uppers[y, inputs] * max_ratio > _MIN_SCREENED_EFFECT]
        factors = factors[ratios[factors] * uppers[y, factors].max(initial=0) > _MIN_SCREENED_EFFECT]
        # [a, b]: the bound that the test of a gives.
        own = np.outer(uppers[y, factors], ratios[factors])
        own = (
            np.minimum(own, own.T)
            * is_independent[y, factors][:, None]
            * (uppers[np.ix_(factors, factors)] > 0)
        )
        cells = np.flatnonzero(own > _MIN_SCREENED_EFFECT)
        for cell in cells[np.argsort(-own.flat[cells], kind="stable")[: 2 * _MAX_SCREENED_COUNT]].tolist():
            members = (y, *(int(factors[index]) for index in divmod(cell, len(factors))))
            triple = tuple(sorted(members, key=positions.__getitem__))
            bounds[triple] = max(bounds.get(triple, 0.0), float(own.flat[cell]))
    products, count = defaultdict[int, set[Pair]](set), 0
    for first, second, child in sorted(bounds, key=lambda triple: -bounds[triple]):
        if count < _MAX_SCREENED_COUNT and len(products[child]) < _MAX_PRODUCTS_PER_CHILD:
            products[child].add((min(first, second), max(first, second)))
            count += 1
    return dict(products)
