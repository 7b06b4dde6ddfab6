"""Estimates the probability that a pair has a notable edge, although its test shows no dependence.

The odds are the product of the share of the later variables that depend on the pair's earlier one, the share
of the sampled graphs that have the edge, the tests' likelihood ratio, and the effect that a wrong set could
hide. The last three read the same answers, so journal/false-separations.md fits their exponents together.
"""

from collections.abc import Mapping

import numpy as np

from fedcausal.discovery.order.orders import Orders
from fedcausal.discovery.order.sampling import compute_precedence_shares
from fedcausal.independence.family import parameters
from fedcausal.independence.family.columns import TestColumns
from fedcausal.independence.family.verdicts import Pair, Test, compute_notable_effects
from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import measure_shape_effect
from fedcausal.numerics.elementary import compute_exp, compute_expit, compute_log
from fedcausal.protocol.tester import Verdict

# Equally likely sizes of an edge, as multiples of a notable effect.
_EFFECT_RATIOS = (0.8, 1.1, 1.6, 2.4, 3.6)
# The probability that a wrong set or model hides an edge from a precise test.
_MIN_LIKELIHOOD_RATIO = 0.005
# The share of the sampled graphs that stands for none.
_MIN_EDGE_SHARE = 0.02
# The range of a hidden effect, as multiples of a notable effect.
_HIDDEN_RATIO_RANGE = (0.1, 2.0)
# The intercept of the log odds, and the exponents of the edge share, the likelihood ratio and that multiple.
_INTERCEPT, _SHARE_EXPONENT, _RATIO_EXPONENT, _HIDDEN_EXPONENT = 0.45, 0.5, 0.55, 2.0
# A variable's rate of effects starts from this many effects among this many later variables.
_PRIOR_EFFECT_COUNT, _PRIOR_VARIABLE_COUNT = 0.5, 8
# A stronger effect says little about the rate of the effects that a test can miss.
_MAX_COUNTED_EFFECT = 0.3


def estimate_edge_probabilities(
    summary: Summary,
    orders: Orders,
    tests: Mapping[Pair, Test],
    columns: TestColumns,
    residual_variances: Floats,
    hidden_effects: Floats,
) -> Floats:
    """Return [x, y] for each of `tests`. `Evidence` describes the two matrices.

    `columns` has `tests`, and then further tests of the same pairs from the other rounds. Each has its own
    privacy noise.
    """
    size, (x, y, verdicts, effects, errors, noise_errors, misfits) = len(orders.consensus), columns
    cells = x * size + y
    # The tests of one pair share all errors but the noise, so those count once for all of them.
    shared_variances = (errors**2 - noise_errors**2).clip(0) + (parameters.BIAS_SHARE * misfits) ** 2
    deviations = np.sqrt(noise_errors**2 + np.bincount(cells)[cells] * shared_variances).clip(1e-6)
    # Conditioners that predict x shrink the partial correlation of its edge.
    notable_effects = compute_notable_effects(summary, x, y)
    units = notable_effects * np.sqrt(residual_variances[y, x])
    ratios = _compute_likelihood_ratios(cells, effects / deviations, units / deviations)[cells[: len(tests)]]
    x, y, units = x[: len(tests)], y[: len(tests)], units[: len(tests)]
    # A test that shows no dependence has only the first feature, but an edge may act through a learned shape.
    has_shapes = np.array(list(map(summary.has_shapes, range(size))))
    rows = np.flatnonzero(has_shapes[x] | has_shapes[y])
    shape_effects, shape_errors = np.reshape(
        [
            measure_shape_effect(summary, *tests[pair].key[:3])
            for pair in zip(x[rows].tolist(), y[rows].tolist(), strict=True)
        ],
        (-1, 2),
    ).T
    shape_ratios = _compute_likelihood_ratios(
        np.arange(len(rows)), shape_effects / shape_errors, units[rows] / shape_errors
    )
    ratios[rows] = (ratios[rows] + shape_ratios) / 2
    is_dependent = verdicts[: len(tests)] == Verdict.DEPENDENT
    effect_counts = np.bincount(x, is_dependent & (effects[: len(tests)] < _MAX_COUNTED_EFFECT), size)
    rates = (effect_counts + _PRIOR_EFFECT_COUNT) / (np.bincount(x, minlength=size) + _PRIOR_VARIABLE_COUNT)
    forward_shares = compute_precedence_shares(orders.positions)[x, y]
    hidden_ratios = (hidden_effects[y, x] / units).clip(*_HIDDEN_RATIO_RANGE)
    probabilities = np.zeros((size, size))
    probabilities[x, y] = compute_expit(
        _INTERCEPT
        + compute_log(forward_shares * rates[x] + (1 - forward_shares) * rates[y])
        + _SHARE_EXPONENT * compute_log(orders.edge_shares[x, y] + _MIN_EDGE_SHARE)
        + _RATIO_EXPONENT * compute_log(ratios)
        + _HIDDEN_EXPONENT * compute_log(hidden_ratios)
    )
    return probabilities


def _compute_likelihood_ratios(groups: Indices, z_scores: Floats, unit_scores: Floats) -> Floats:
    """Return that of an edge for each group of tests. `unit_scores` are the z-scores of a notable effect."""
    ratios = np.full(groups.max(initial=-1) + 1, _MIN_LIKELIHOOD_RATIO)
    for means in (ratio * unit_scores for ratio in _EFFECT_RATIOS):
        # The sign of a small effect is unknown.
        products = means * z_scores
        logarithms = products - means**2 / 2 + compute_log((1 + compute_exp(-2 * products)) / 2)
        ratios += compute_exp(np.bincount(groups, logarithms).clip(-50, 50)) / len(_EFFECT_RATIOS)
    return ratios
