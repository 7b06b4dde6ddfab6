"""The pairs whose earlier variable must be the response, because only a response gets its own link."""

from fedcausal.independence.family import parameters
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.family.verdicts import Test, TestKey
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_covariances
from fedcausal.protocol.tester import Verdict

# An effect under this share of the predicted bias needs the reversed family to confirm it.
_MAX_DOUBTFUL_SHARE = 0.5


def needs_reversal(summary: Summary, test: Test) -> bool:
    """Return whether `x` has person-time, or the curvature of its risk could explain the effect."""
    x, y = test.key.pair
    if {x, y} & summary.inputs.keys():
        return False
    return summary.has_follow_up(x) or (
        not summary.has_follow_up(y) and abs(test.effect) < _predict_bias(summary, test)
    )


def are_outcomes(summary: Summary, x: int, y: int) -> bool:
    """If `y` ends the follow-up of `x`, the raw `x` depends on the time of `y`, and so predicts its rate.

    The family of `x` with the raw `y` has no such bias. No answer shows which of the two ends the other's
    follow-up, so an edge needs a dependence in both families.
    """
    return summary.has_follow_up(x) and summary.has_follow_up(y)


def list_reversed_keys(tester: Tester, child: int) -> dict[int, TestKey]:
    """Return by outcome the latest test with it as the response, and the outcome `child` as a regressor.

    Of several plans' tests, the one that most cohorts have answered counts.
    """
    keys = [
        (tester.coverage.measure_share(index, child, item.child), index, item)
        for index, item in (tester.regressions.items() if tester.summary.has_follow_up(child) else ())
        if item.is_challenge and child in item.tested and tester.summary.has_follow_up(item.child)
    ]
    return {
        item.child: TestKey(child, item.child, item.members - {child}, index)
        for share, index, item in sorted(keys)
        if share
    }


def is_due_to_censoring(summary: Summary, test: Test, reverse: Test | None) -> bool:
    """Return whether the reversed family of two outcomes excludes half of the effect of `test`, or each of
    two events may end the follow-up of the other.
    """
    if (
        test.effect < 0
        and summary.is_event[list(test.key.pair)].all()
        and not (reverse and reverse.effect > 0)
    ):
        return True
    return bool(reverse and reverse.verdict != Verdict.DEPENDENT and reverse.upper < abs(test.effect) / 2)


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
