"""What a few polynomials leave of a step, a window or a wave is a hidden common cause of its effects.

That remainder also misleads the order and the prediction of other sets, so the cause need not be in the
pair's set or in any challenge. Its sign is that the last polynomials still correlate with both ends.
"""

import math
from collections.abc import Iterator

import numpy as np

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.set_search import list_joined_tests
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import TestKey
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_covariances
from fedcausal.independence.parameters import CREDIBLE_Z
from fedcausal.protocol.tester import Verdict

# The covariance beyond the polynomials, as a multiple of that in two of the last ones. A step has 2.5 to 6.
_REMAINDER_RATIO = 8.0
# A quadratic is among the last only at small sites, where it may also be all of a U-shape.
_QUADRATIC_RATIO = 3.0
# The polynomials' correlations are not from the repaired matrix, so a variance could otherwise be negative.
_MIN_VARIANCE = 0.01
# The bias of a moment test beside a strong parent often gives a polynomial a smaller effect.
_MIN_RESPONSE_EFFECT = 0.1


def check_steep_causes(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The pair's effect given a steep cause is under what the remainder of that cause could give."""
    summary, is_excluded = evidence.summary, evidence.neighbourhoods.is_excluded
    is_affected, candidates = {cause: item.is_credible for cause, item in summary.last_curves.items()}, []
    for edge in list_joined_tests(evidence) if is_affected else ():
        x, y, given, _ = edge.key
        for cause, flags in is_affected.items():
            if flags[x] and flags[y] and not (is_excluded[cause, x] or is_excluded[cause, y]):
                key = TestKey(x, y, summary.add_selectors(given | {cause}) - {x, y})
                if bound := _bound_remainder(summary, key, cause):
                    candidates.append((edge, key, cause, bound))
    tests = evidence.tester.run_tests([key for _, key, _, _ in candidates])
    for (edge, _, cause, bound), test in zip(candidates, tests, strict=True):
        if test.error < 1 and min(abs(edge.effect), abs(test.effect)) < bound:
            yield Finding(edge.key.pair, UnresolvedReason.STEEP_CAUSE, (test.key,), cause)


def check_steep_responses(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The order puts a steep cause after its effect, and a family, which has no polynomials of its response,
    separates them. The moments show a large effect in those polynomials.
    """
    summary, is_excluded = evidence.summary, evidence.neighbourhoods.is_excluded
    for cause, curves in summary.last_curves.items():
        for x in np.flatnonzero(curves.is_credible & ~is_excluded[cause]).tolist():
            test = evidence.tests.get((x, cause))
            if test and test.verdict == Verdict.INDEPENDENT and test.key.regression is not None:
                moment_test = evidence.moment_tests[x, cause]
                if moment_test.is_nonlinear and abs(moment_test.effect) > max(
                    _MIN_RESPONSE_EFFECT, parameters.DEPENDENT_Z * moment_test.error
                ):
                    yield Finding((x, cause), UnresolvedReason.POLYNOMIALS, (moment_test.key,))


def _bound_remainder(summary: Summary, key: TestKey, cause: int) -> float:
    """Return the partial correlation that the remainder of `cause` could give the pair of `key`.

    A polynomial counts only if each end has it by itself, because an edge passes one end's curve on to the
    other. Curves whose product has the opposite sign of the pair's effect cannot give that effect.
    """
    curves, total = summary.last_curves[cause], 0.0
    # Irregular levels give every contrast about the same covariance.
    high_ratio = max(_REMAINDER_RATIO, len(summary.dictionary.variables[cause].levels) / 2)
    for slot, correlations, errors in zip(*curves, strict=True):
        covariances = _condition_curve(summary, key, cause, slot, correlations)
        deviations = np.sqrt(np.maximum(covariances.diagonal(), _MIN_VARIANCE))
        pair, first, second = (covariances / np.outer(deviations, deviations))[[0, 0, 1], [1, 2, 2]].tolist()
        margins = (CREDIBLE_Z * errors[list(key.pair)] / deviations[:2]).tolist()
        if abs(first - pair * second) > margins[0] and abs(second - pair * first) > margins[1]:
            ratio = _QUADRATIC_RATIO if slot == 1 else high_ratio
            total += ratio * first * second * math.copysign(1, pair)
    return max(total, 0) * min(2 / len(curves.slots), 1)


def _condition_curve(summary: Summary, key: TestKey, cause: int, slot: int, correlations: Floats) -> Floats:
    """Return the covariances of x, y and one polynomial of `cause`, given the set and its lower degrees."""
    x, y, given, _ = key
    starts, matrix = summary.correlations.starts, summary.get_matrix(y, x)
    lower_rows = summary.list_rows([cause])[: summary.bases[cause].main_count + slot - 1]
    rows = [*summary.list_rows(sorted(given - {cause})), *lower_rows, starts[x], starts[y]]
    column, extended = np.zeros(len(matrix)), np.eye(len(rows) + 1)
    column[starts[:-1]] = correlations
    extended[:-1, :-1] = matrix[np.ix_(rows, rows)]
    extended[-1, :-1] = extended[:-1, -1] = column[rows]
    return compute_covariances(extended, range(len(rows) - 2, len(rows) + 1), range(len(rows) - 2))
