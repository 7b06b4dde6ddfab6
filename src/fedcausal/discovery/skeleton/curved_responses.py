"""An effect that only a polynomial of the later variable shows, which is then likely the cause.

The order cannot see a weak U-shape, and no family has polynomials of its response. So a family's test says
nothing about such an effect, and the moment test decides unless a product could explain it.
"""

import math

import numpy as np

from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Test
from fedcausal.independence.moment.summary import NOTABLE_CORRELATION, Summary
from fedcausal.protocol.tester import Verdict


def shows_curve_of_response(summary: Summary, test: Test) -> bool:
    """The square of y has the squares and products of its causes, which may act on x without main effects.

    If the effect is in a polynomial of x too, it may be the clipped tail of a common cause.
    """
    x, y, _, regression = test.key
    is_polynomial = (
        test.is_nonlinear and not test.positions[0] and test.positions[1] >= summary.bases[y].main_count
    )
    if regression is not None or test.verdict != Verdict.DEPENDENT or not is_polynomial:
        return False
    starts, matrix, _ = summary.correlations
    correlations = np.abs(np.delete(matrix[starts[y]], summary.list_rows([x, y])))
    second, first = np.sort(np.append(correlations, [0, 0]))[-2:].tolist()
    bias = first * max(first, math.sqrt(2) * second) + parameters.MOMENT_BIAS_RATIO * test.lack_of_fit
    return abs(test.effect) > NOTABLE_CORRELATION + bias
