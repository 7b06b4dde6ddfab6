"""Rules out the challenges that the tests given the parents already contradict."""

import math
from collections.abc import Iterator, Mapping
from itertools import islice

from fedcausal.discovery.order.orders import Orders
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Pair, Test, TestKey
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_shifts, measure_correlation_norm
from fedcausal.protocol.tester import Verdict

# One fact can come from a wrong order, or be a cancellation itself.
_MIN_FACT_COUNT = 2
# The share of its predicted effect that the input of a derived rival is taken to show.
_INPUT_MARGIN = 0.7
# The relative error within which the pooled matrix predicts a test.
_PREDICTION_TOLERANCE = 0.1


def remove_refuted_rivals(
    summary: Summary, tests: Mapping[Pair, Test], edge: Test, given: frozenset[int]
) -> frozenset[int]:
    """Return `given` without the added members that could explain only a small share of `edge`.

    If x is independent of y given S and m, then m keeps an effect on y given S and x. Its size follows from
    the effect of x and the correlation of x with m. The test of m is in the family of y, with every curve
    of x, so it has far less bias than a moment test of x given a variable that nearly determines x.
    """
    x, y, parents, _ = edge.key
    # Several inputs together, or the curves of one, explain more than each one's correlation shows.
    inputs = summary.inputs[x] if summary.is_fixed(x, given) else frozenset()
    refuted = set()
    for rival in sorted(given - parents - inputs):
        if (bound := min(_list_rival_bounds(summary, tests, edge, rival), default=None)) is not None:
            similarity = min(measure_correlation_norm(summary, x, rival, parents, edge.positions[0]), 1.0)
            remaining_effect = (abs(edge.effect) - edge.lack_of_fit) * math.sqrt(1 - similarity**2)
            if bound * similarity < parameters.MAX_RIVAL_SHARE * remaining_effect:
                refuted.add(rival)
    for derived in sorted(given - refuted - parents):
        if summary.main_inputs.get(derived) == x:
            refuted -= summary.inputs[derived]
    # The inputs of a derived parent were tested given it, so they may have its effect once it leaves.
    for derived in (parents - given) & summary.inputs.keys():
        refuted -= summary.inputs[derived]
    return summary.add_selectors(given - refuted) - {x, y}


def _list_rival_bounds(
    summary: Summary, tests: Mapping[Pair, Test], edge: Test, rival: int
) -> Iterator[float]:
    """Yield bounds on the effect of `rival` on the later end of `edge`, given the earlier end and its set.

    A derived rival passes on the effects of all its inputs, so their tests bound it too, at any position in
    the order.
    """
    x, y, parents, _ = edge.key
    test = tests.get((rival, y))
    if test and test.verdict == Verdict.INDEPENDENT and x in test.key.given:
        # A derived variable's test can owe its verdict to the lack of fit in the curves of its input.
        if summary.main_inputs.get(rival) != x or abs(test.effect) <= parameters.CANDIDATE_Z * test.error:
            yield test.upper
    inputs = summary.inputs.get(rival, frozenset())
    for item in sorted(inputs - parents - {x, y}) if x in inputs else ():
        test = tests.get((item, y)) or tests[y, item]
        if test.verdict == Verdict.INDEPENDENT and rival not in test.key.given:
            # The test of an input that follows y has another set than the edge.
            loading = _INPUT_MARGIN * measure_correlation_norm(summary, item, rival, parents | {x}, 0)
            yield test.upper / min(max(loading, 1e-6), 1.0)


def is_contradicted(summary: Summary, tests: Mapping[Pair, Test], orders: Orders, key: TestKey) -> bool:
    """Return whether several facts show that the set of `key` can only cancel an edge of every sampled graph.

    A minimal separator has no variable that precedes neither end, and a separator never needs to omit one
    that precedes an end. Both hold with hidden confounders.
    """
    (x, y, given, _), parents = key, tests[key.pair].key.given
    if orders.edge_shares[x, y] < 1:
        return False

    def list_witnesses(variable: int, end: int, is_given: bool) -> Iterator[Test]:
        causes = orders.certain_causes[variable] - {x, y}
        own_tests = [tests.get((cause, end)) or tests[end, cause] for cause in sorted(causes)]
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
    shift = compute_shifts(summary, x, y, given)[variable]
    return bool(abs(shift) > abs(test.effect) + parameters.DEPENDENT_Z * test.error + test.lack_of_fit)


def is_predicted(summary: Summary, test: Test) -> bool:
    """Return whether the pooled matrix, and so the order sampler, agrees with the moment test `test`."""
    x, y, given, _ = test.key
    difference = measure_correlation_norm(summary, x, y, given, None) - abs(test.effect)
    return bool(
        abs(difference) < _PREDICTION_TOLERANCE * abs(test.effect) + parameters.PRECISION_Z * test.error
    )
