"""Searches the sets near the parents by moment tests, whatever the pooled matrix predicts for them.

If slopes differ by site, or sites hold different variables, the pooled correlations obey no separation. They
then mislead both the order and the prediction of other sets, while a moment test fits each site by itself.
"""

from collections.abc import Sequence
from itertools import combinations

from fedcausal.discovery.skeleton.alternatives import Neighbourhoods
from fedcausal.discovery.skeleton.remote_sets import rank_toggles
from fedcausal.independence.family import parameters
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.family.verdicts import Test, TestKey
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import measure_correlation_norm
from fedcausal.protocol.tester import Verdict

# All pairs together get about this many tests. Each gets every subset of its first toggles.
_TEST_BUDGET = 6000
_MIN_TOGGLE_COUNT, _MAX_TOGGLE_COUNT = 2, 7
# A set counts if it allows less than this share of the effect that the edge is expected to have given it.
_MAX_REMAINING_SHARE = 0.75
_MAX_SET_COUNT = 2


def find_measured_sets(
    tester: Tester, tests: Sequence[Test], neighbourhoods: Neighbourhoods
) -> list[TestKey]:
    """Return the tightest moment tests that separate the pairs of `tests`."""
    summary, keys = tester.summary, []
    # No moment test has a learned shape.
    tests = [
        test for test in tests if not summary.inputs.keys() & test.key.pair and not test.is_learned_shape
    ]
    toggle_count = (_TEST_BUDGET // max(len(tests), 1)).bit_length() - 1
    toggle_count = min(max(toggle_count, _MIN_TOGGLE_COUNT), _MAX_TOGGLE_COUNT)
    for test in tests:
        x, y, given, _ = test.key
        toggles = rank_toggles(summary, x, y, given, neighbourhoods)[:toggle_count]
        subsets = (item for size in range(len(toggles) + 1) for item in combinations(toggles, size))
        sets = (summary.add_selectors(given.symmetric_difference(item)) - {x, y} for item in subsets)
        keys.append([TestKey(x, y, item) for item in dict.fromkeys(sets)])
    tester.run_tests([key for own_keys in keys for key in own_keys])
    selected = []
    for deciding, own_keys in zip(tests, keys, strict=True):
        first, *others = tester.run_tests(own_keys)
        parent_effect = max(abs(first.effect), abs(deciding.effect))
        separations = [test for test in others if _contradicts_edge(summary, test, parent_effect)]
        selected += [test.key for test in sorted(separations, key=lambda test: test.upper)[:_MAX_SET_COUNT]]
    return selected


def _contradicts_edge(summary: Summary, test: Test, parent_effect: float) -> bool:
    """Return whether `test` shows no dependence, and excludes the effect that the edge would give it.

    That is `parent_effect`, or the pooled partial correlation given the set of `test`. The sampled graphs
    have the edge because no set removes that correlation, so a test that excludes it refutes them.
    """
    effect = abs(test.effect)
    if test.verdict != Verdict.INDEPENDENT or effect >= parameters.INDEPENDENT_Z * test.error:
        return False
    x, y, given, _ = test.key
    expected_effect = max(parent_effect, measure_correlation_norm(summary, x, y, given, None))
    return effect + parameters.PRECISION_Z * test.error < _MAX_REMAINING_SHARE * expected_effect
