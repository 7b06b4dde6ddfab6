"""The bias of a test between an outcome and a variable that may end its follow-up."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family import parameters
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_covariances, measure_credible_shape
from fedcausal.independence.records import CANNOT_CONFIRM, Records
from fedcausal.protocol.tester import NO_VARIABLE, TestBatch

# The lack of fit of a rate, as a multiple of the share of the outcome's variance that its set explains.
_UNMEASURED_RISK_RATIO = 0.08
# A hidden log hazard ratio with a deviation of 1 gives a date this effect, times the event's prevalence.
_HIDDEN_FRAILTY_RATIO = 0.1


def find_censored_tests(summary: Summary, batch: TestBatch) -> NDArray[np.bool_]:
    """Return the moment tests that cannot show a dependence.

    An outcome's residual has one rate for all records, so its mean given its causes follows the censoring.
    Censoring is too smooth to give a date a notable shape.
    """
    is_censored = summary.can_censor[batch.x, batch.y] | summary.can_censor[batch.y, batch.x]
    for row in np.flatnonzero(is_censored).tolist():
        given = frozenset(batch.z[row].tolist()) - {NO_VARIABLE}
        is_censored[row] = not measure_credible_shape(summary, int(batch.x[row]), int(batch.y[row]), given)
    return is_censored


def predict_censoring_bias(summary: Summary, x: int, child: int, given: frozenset[int]) -> float:
    """Return the lack of fit of a family test. A risk that the family omits makes the rate depend on the
    length of follow-up, and is taken to grow with the risks that it has.
    """
    if not summary.can_censor[x, child]:
        return 0.0
    rows, conditioners = [summary.correlations.starts[child]], summary.list_rows(sorted(given))
    variance = float(compute_covariances(summary.get_matrix(child), rows, conditioners)[0, 0])
    bias = _UNMEASURED_RISK_RATIO * max(1 - variance, 0)
    if summary.is_event[child] and not summary.has_follow_up(x):
        bias += _HIDDEN_FRAILTY_RATIO * float(summary.prevalences[child])
    return bias


def flag_competing_events(summary: Summary, batch: TestBatch, records: Records) -> None:
    """A record has at most one of two such events, so both of their families show a negative effect."""
    rows = np.flatnonzero(
        summary.is_event[batch.x] & summary.is_event[batch.y] & (records["is_negative"] > 0)
    )
    records["limitations"][rows] |= CANNOT_CONFIRM
    records["sign_free_effect"][rows] = np.minimum(
        records["sign_free_effect"][rows], parameters.MIN_EFFECT / 2
    )
