"""Finds the pairs whose test has too little power to separate them.

Each of them has an edge with a probability of a few percent at most, so none is listed as `unresolved`. But a
study with much noise has thousands, which together hide many edges. See journal/tests-without-power.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.protocol.tester import Verdict

# The separations without power are expected to hide at most this share of the dependent pairs with a notable
# effect, or this many edges. Noise adds inconclusive pairs, which must not raise that limit.
_MAX_MISSED_SHARE, _MAX_MISSED_COUNT = 0.005, 0.15
# `edge_probabilities` trust a small estimate. If its error is a notable effect, the probability grows by this
# multiple of the share of all pairs that have a notable edge.
_DENSITY_RATIO = 0.04


def find_underpowered_pairs(evidence: Evidence, is_separated: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return the rows of `evidence.test_columns` that lose their separation, from those of `is_separated`.

    A test has no power if its bound, which includes the lack of fit, exceeds a notable effect. The least
    probable of those pairs stay separated, while their probabilities add up to the limit.
    """
    x, y, verdicts, effects, errors, _, misfits = evidence.test_columns
    margins = parameters.INDEPENDENT_Z * errors + misfits
    # A season within the noise of the profiles is in no test.
    undetected_effects, notable_effects = (
        evidence.summary.undetected_effects,
        evidence.summary.notable_effects[x, y],
    )
    is_underpowered = is_separated & (
        np.maximum(undetected_effects[x, y], undetected_effects[y, x]) > parameters.MAX_UNDETECTED_EFFECT
    )
    # The probabilities are calibrated on additive effects. Their sum overstates the misses of tables.
    if evidence.tester.has_tables:
        return is_underpowered
    # Conditioners that predict x shrink the partial correlation of its edge.
    units = notable_effects * np.sqrt(evidence.residual_variances[y, x])
    units = np.maximum(units, evidence.tester.min_effect - parameters.MIN_EFFECT)
    is_independent = verdicts == Verdict.INDEPENDENT
    rows = np.flatnonzero(is_separated & is_independent & (effects + margins > units))
    probabilities = evidence.edge_probabilities[x[rows], y[rows]]
    edge_count = np.count_nonzero(~is_independent & (effects > notable_effects))
    relative_errors = np.minimum(margins[rows] / (parameters.INDEPENDENT_Z * units[rows]), 1)
    probabilities += _DENSITY_RATIO * edge_count / len(x) * relative_errors**2
    values = np.sort(probabilities)
    dependent_count = np.count_nonzero((verdicts == Verdict.DEPENDENT) & (effects > notable_effects))
    kept_count = values.cumsum().searchsorted(max(_MAX_MISSED_SHARE * dependent_count, _MAX_MISSED_COUNT))
    is_underpowered[rows] |= probabilities >= np.append(values, np.inf)[kept_count]
    return is_underpowered
