"""The pairs whose earlier variable must be the response, because only a response gets its own link."""

from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Test
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_covariances

# An effect under this share of the predicted bias needs the reversed family to confirm it.
_MAX_DOUBTFUL_SHARE = 0.5


def needs_reversal(summary: Summary, test: Test) -> bool:
    """Return whether `x` has person-time, or the curvature of its risk could explain the effect."""
    x, y = test.key.pair
    if {x, y} & summary.inputs.keys() or summary.has_follow_up(y):
        return False
    return summary.has_follow_up(x) or abs(test.effect) < _predict_bias(summary, test)


def can_doubt(summary: Summary, test: Test, reverse: Test) -> bool:
    """Return whether it counts against `test` that `reverse` shows no dependence."""
    is_precise = abs(test.effect) > parameters.MIN_CHALLENGE_Z * reverse.error
    return is_precise or abs(test.effect) < _MAX_DOUBTFUL_SHARE * _predict_bias(summary, test)


def _predict_bias(summary: Summary, test: Test) -> float:
    """The risk of a binary `x` has all products of its causes. A family has those of three causes only."""
    (x, y, given, _), (starts, matrix, _) = test.key, summary.correlations
    if not summary.is_binary(x) or summary.is_binary(y) or len(given) < 4:
        return 0.0
    partials = compute_covariances(matrix, starts[[x, y]].tolist(), summary.list_rows(sorted(given)))
    shared = matrix[starts[x], starts[y]] - partials[0, 1]
    # The squares of two linear predictors have twice the square of their covariance.
    return float(shared**2 * abs(1 - 2 * summary.prevalences[x]) / summary.deviations[x])
