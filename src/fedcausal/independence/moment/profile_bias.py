"""The lack of fit that the residuals of the sites' profiles give a test.

They count whether or not the test is given their owner, because none of its features can adjust for them.
"""

from collections.abc import Mapping

import numpy as np

from fedcausal.independence.moment.bases import Basis
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.protocol.tester import TestBatch

# The lack of fit as a multiple of the measured bias. A profile omits its highest frequencies.
_BIAS_RATIO = 1.5


def predict_profile_biases(summary: Summary, batch: TestBatch) -> Floats:
    """Return the lack of fit of each moment test, beyond the paths through the learned shapes."""
    (x, y, z, _), biases = batch.get_columns(), np.zeros(len(batch))
    for owner, profiles in summary.profiles.items():
        residuals = profiles.fit_shapes(summary.bases[owner].shapes)
        first, second = residuals.measure_deviations(summary.correlations, x, y, z)
        biases += first * second * ((x != owner) & (y != owner))
    return _BIAS_RATIO * biases


def predict_profile_bias(
    summary: Summary, x: int, y: int, given: frozenset[int], bases: Mapping[int, Basis]
) -> float:
    """Return the lack of fit of a family test. `bases` are its plan's, whose shapes may be outdated."""
    bias = 0.0
    for owner, profiles in summary.profiles.items():
        if owner not in (x, y):
            basis = bases[owner] if owner in given and owner in bases else summary.bases[owner]
            first, second = profiles.fit_shapes(basis.shapes).measure_pair(summary.correlations, x, y, given)
            bias += first * second
    return _BIAS_RATIO * bias
