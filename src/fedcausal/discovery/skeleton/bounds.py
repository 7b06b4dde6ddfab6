"""Widens a separation's bound from the effect given its set to the effect given the true causes."""

from collections.abc import Mapping

import numpy as np

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Pair, Test, TestKey
from fedcausal.independence.moment.surrogate import measure_shape_effect
from fedcausal.protocol.tester import Verdict


def compute_bounds(evidence: Evidence, separations: Mapping[Pair, Test]) -> dict[Pair, float]:
    """Return a bound on the direct effect of each pair of `separations`, which has its separating test."""
    hidden_effects, deviations = (
        evidence.hidden_effects.tolist(),
        np.sqrt(evidence.residual_variances).tolist(),
    )
    undetected_effects = np.maximum(
        evidence.summary.undetected_effects, evidence.summary.undetected_effects.T
    ).tolist()
    shaped = set(filter(evidence.summary.has_shapes, evidence.order))
    summary, bounds, reversed_keys = evidence.summary, dict[Pair, float](), list[TestKey]()
    for (x, y), test in separations.items():
        if summary.is_fixed(y, test.key.given):
            # The inputs separate the pair without any measurement, which says nothing if `y` causes `x`.
            bounds[x, y] = 0.0
            if not evidence.knowledge.must_precede[x, y]:
                reversed_keys.append(TestKey(y, x, evidence.parents[x] - {summary.main_inputs[y]}))
            continue
        first = evidence.parent_tests[x, y]
        bound = max(
            test.upper + max(hidden_effects[y][x] - abs(test.effect), 0),
            first.upper if first.verdict != Verdict.UNTESTABLE else 0,
        )
        if x in shaped or y in shaped:
            effect, error = measure_shape_effect(summary, x, y, test.key.given)
            # No profile measures the annual harmonics of a long date, so their error is 1.
            bound = max(bound, effect + parameters.INDEPENDENT_Z * error * (error < 1))
        # Conditioners that predict x shrink the partial correlation of its edge.
        bounds[x, y] = min(max(float(bound / deviations[y][x]), undetected_effects[x][y]), 1.0)
    for key, test in zip(reversed_keys, evidence.tester.run_tests(reversed_keys), strict=True):
        bounds[key.y, key.x] = test.upper
    return bounds
