"""Rules out the challenges that the tests given the parents already contradict."""

import math
from collections.abc import Iterator, Mapping
from itertools import islice

import numpy as np

from fedcausal.discovery.order.orders import Orders
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Pair, Test, TestKey
from fedcausal.independence.moment.result_cache import cache_results
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import (
    compute_covariances,
    compute_shifts,
    measure_correlation_norm,
)
from fedcausal.numerics.elementary import compute_log
from fedcausal.protocol.tester import Verdict

# One fact can come from a wrong order, or be a cancellation itself.
_MIN_FACT_COUNT = 2
# Inputs refute a derived rival if they bound its effect to this share of the prediction. Their tests have
# other sets than the edge, which changes their scale.
_MAX_INPUT_SHARE = 0.7
# The curves of a family may explain this much more of a derived variable than those of the pooled matrix.
_ABSORBED_SHARE = 0.03
# An edge of a smaller share of the sampled graphs is weak.
_MIN_EDGE_SHARE = 0.7
# A hub such as age causes this share of the variables, and this many. It is a likelier cause than a score.
_MIN_HUB_SHARE, _MIN_HUB_COUNT = 0.25, 10
# The relative error within which the pooled matrix predicts a test.
_PREDICTION_TOLERANCE = 0.1


def remove_refuted_rivals(
    summary: Summary, tests: Mapping[Pair, Test], orders: Orders, edge: Test, given: frozenset[int]
) -> frozenset[int]:
    """Return `given` without the added members that could explain only a small share of `edge`.

    If x is independent of y given S and m, then m keeps an effect on y given S and x. Its size follows from
    the effect of x and the correlation of x with m. The test of m is in the family of y, with every curve
    of x, so it has far less bias than a moment test of x given a variable that nearly determines x.
    """
    x, y, parents, _ = edge.key
    refuted = set()
    # Several inputs together, or the curves of one, explain more than each one's correlation shows.
    inputs = summary.inputs[x] if summary.is_fixed(x, given) else frozenset()
    for rival in sorted(given - parents - inputs):
        is_derived = x in summary.inputs.get(rival, ())
        if is_derived and is_irrefutable_rival(summary, orders, edge, rival):
            continue
        scale = _scale_margin(orders, x, rival) if is_derived else 1.0
        if is_derived and _is_refuted_by_inputs(summary, tests, edge, rival, scale):
            refuted.add(rival)
            continue
        test = tests.get((rival, y))
        # A derived variable's test can owe its verdict to the lack of fit in the curves of its input.
        if (
            test
            and summary.main_inputs.get(rival) == x
            and abs(test.effect) > parameters.CANDIDATE_Z * test.error
        ):
            continue
        if test and test.verdict == Verdict.INDEPENDENT and x in test.key.given:
            similarity = min(measure_correlation_norm(summary, x, rival, parents, edge.positions[0]), 1.0)
            remaining_effect = (abs(edge.effect) - edge.lack_of_fit) * math.sqrt(1 - similarity**2)
            bound = abs(test.effect) + scale * (test.upper - abs(test.effect))
            if is_derived or summary.main_inputs.get(x) == rival:
                bound *= parameters.WRONG_SET_FACTOR
            if bound * similarity < parameters.MAX_RIVAL_SHARE * remaining_effect:
                refuted.add(rival)
    for derived in sorted(given - refuted - parents):
        if summary.main_inputs.get(derived) == x:
            refuted -= summary.inputs[derived]
    # The inputs of a derived parent were tested given it, so they may have its effect once it leaves.
    for derived in (parents - given) & summary.inputs.keys():
        refuted -= summary.inputs[derived]
    return summary.add_selectors(given - refuted) - {x, y}


def is_irrefutable_rival(summary: Summary, orders: Orders, edge: Test, derived: int) -> bool:
    """Return whether `edge` is a weak one of the main input of `derived`, and that input is no hub.

    Given that input, `derived` would keep so small an effect that a curve or another cause could cancel it.
    """
    x, y = edge.key.pair
    return bool(
        summary.main_inputs[derived] == x
        and not summary.is_binary(derived)
        and orders.child_counts[x] < max(_MIN_HUB_SHARE * len(orders.consensus), _MIN_HUB_COUNT)
        and (abs(edge.effect) < summary.notable_effects[x, y] or orders.edge_shares[x, y] < _MIN_EDGE_SHARE)
    )


def _scale_margin(orders: Orders, x: int, rival: int) -> float:
    """Return the share of a test's margin that `rival` gets, by its number of effects beside that of `x`.

    Those numbers are the prior odds that `rival` has the edge. The z-score that gives the same posterior odds
    as INDEPENDENT_Z does at even odds is the root of INDEPENDENT_Z^2 + 2 log(odds).
    """
    counts = orders.child_counts + 1
    log_odds = min(float(compute_log(counts[[rival]] / counts[x])[0]), 0.0)
    return math.sqrt(max(1 + 2 * log_odds / parameters.INDEPENDENT_Z**2, 0))


def _is_refuted_by_inputs(
    summary: Summary, tests: Mapping[Pair, Test], edge: Test, derived: int, scale: float
) -> bool:
    """Return whether the other inputs of `derived` lack the effects that they would have if it replaced x.

    Each input's test estimates the effect of `derived` given x, at any position in the order. Their
    precision-weighted mean bounds it. An input's own effect can cancel that path, so no one input suffices.
    `scale` is from `_scale_margin`.
    """
    x, y, parents, _ = edge.key
    precisions, products = list[float](), list[float]()
    for item in sorted(summary.inputs[derived] - parents - {x, y}):
        test = tests.get((item, y)) or tests[y, item]
        if test.verdict != Verdict.UNTESTABLE and derived not in test.key.given:
            loading = min(measure_correlation_norm(summary, item, derived, parents | {x}, 0), 1.0)
            precision = 1 / (test.error**2 + (parameters.BIAS_SHARE * test.lack_of_fit) ** 2)
            precisions.append(precision * loading**2)
            products.append(precision * loading * abs(test.effect))
    if len(precisions) < _MIN_FACT_COUNT:
        return False
    totals = (math.fsum(precisions) - np.array(precisions)).clip(1e-6)
    bound = (
        (math.fsum(products) - np.array(products)) / totals + scale * parameters.CHALLENGE_Z / np.sqrt(totals)
    ).max()
    before, after = (_predict_variance(summary, derived, given) for given in (parents, parents | {x}))
    similarity = min(measure_correlation_norm(summary, x, derived, parents, edge.positions[0]), 1.0)
    remaining_effect = (abs(edge.effect) - edge.lack_of_fit) * math.sqrt(
        max(after - _ABSORBED_SHARE, 0) / before
    )
    return bool(bound * similarity < _MAX_INPUT_SHARE * remaining_effect)


@cache_results
def _predict_variance(summary: Summary, variable: int, given: frozenset[int]) -> float:
    rows, conditioners = [summary.correlations.starts[variable]], summary.list_rows(sorted(given))
    return max(float(compute_covariances(summary.get_matrix(variable), rows, conditioners)[0, 0]), 1e-6)


def is_contradicted(summary: Summary, tests: Mapping[Pair, Test], orders: Orders, key: TestKey) -> bool:
    """Return whether several facts show that the set of `key` can only cancel an edge of every sampled graph.

    A minimal separator has no variable that precedes neither end, and a separator never needs to omit one
    that precedes an end. Both hold with hidden confounders.
    """
    (x, y, given, _), parents = key, tests[key.pair].key.given
    if orders.edge_shares[x, y] < 1:
        return False

    def list_witnesses(variable: int, end: int, is_given: bool) -> Iterator[Test]:
        # Selective recording can bias the pooled matrix, and so give every sampled graph a false cause.
        causes = [
            cause
            for cause in sorted(orders.certain_causes[variable] - {x, y})
            if (tests.get((cause, variable)) or tests[variable, cause]).verdict != Verdict.INDEPENDENT
        ]
        own_tests = [tests.get((cause, end)) or tests[end, cause] for cause in causes]
        own_tests = [test for test in own_tests if (variable in test.key.given) == is_given]
        return (test for test in own_tests if is_witness(summary, test, variable))

    def has_enough(facts: Iterator[object]) -> bool:
        return len(list(islice(facts, _MIN_FACT_COUNT))) == _MIN_FACT_COUNT

    for variable in sorted(given - parents):
        if (y, variable) in tests and all(has_enough(list_witnesses(variable, end, False)) for end in (x, y)):
            return True
    causes = orders.certain_causes[x] & orders.certain_causes[y]
    return has_enough(
        item for item in parents - given if item in causes or any(list_witnesses(item, y, True))
    )


def is_witness(summary: Summary, test: Test, variable: int) -> bool:
    """Return whether `test` separates its pair, and would not if `variable` joined or left its set."""
    x, y, given, _ = test.key
    if test.verdict != Verdict.INDEPENDENT:
        return False
    [shift] = compute_shifts(summary, x, y, given, [variable]).tolist()
    return bool(abs(shift) > abs(test.effect) + parameters.DEPENDENT_Z * test.error + test.lack_of_fit)


def is_predicted(summary: Summary, test: Test) -> bool:
    """Return whether the pooled matrix, and so the order sampler, agrees with the moment test `test`."""
    x, y, given, _ = test.key
    difference = measure_correlation_norm(summary, x, y, given, None) - abs(test.effect)
    return bool(
        abs(difference) < _PREDICTION_TOLERANCE * abs(test.effect) + parameters.PRECISION_Z * test.error
    )
