"""Bounds the effect that a selector gets from the variables of its subgroup.

A test counts such a variable as its mean outside the subgroup. If it really acts as another value there, such
as level 0, the difference appears as an effect of the selector, given any set.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.discovery.skeleton.parent_selection import Parents
from fedcausal.independence.family.verdicts import Pair, Test, TestKey
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_correlations
from fedcausal.protocol.tester import Verdict

# The distance of that value from the subgroup's mean: as a multiple of the distance of 0, and for a variable
# that is not binary at least this many standard deviations.
_LEVEL_DISTANCE_RATIO, _EXTREME_DISTANCE = 1.2, 2.0
# A variable that lies further from 0, such as a height, counts as 0 only if the selector's effect is within
# these multiples of what that predicts. So far an extrapolation is imprecise.
_MAX_ZERO_DISTANCE, _MIN_PREDICTED_RATIO, _MAX_PREDICTED_RATIO = 8.0, 0.5, 3.0


class SelectorMargin(NamedTuple):
    # On the scale of the test of the selector and the child.
    effect: float
    # The tests of the child with the subgroup's variables, and the first of those variables.
    keys: tuple[TestKey, ...]
    variable: int


def compute_selector_margins(
    summary: Summary,
    knowledge: IndexedKnowledge,
    parents: Parents,
    tests: Mapping[Pair, Test],
    order: Sequence[int],
) -> dict[Pair, SelectorMargin]:
    """Return the margin of each pair of a selector and a child that may have a cause in the subgroup."""
    margins = dict[Pair, SelectorMargin]()
    for y in (item for item in order if item not in summary.inputs):
        for x, selector in sorted(summary.selectors.items()):
            pair = (selector, y) if (selector, y) in tests else (y, selector)
            if x in parents[y]:
                test = tests[x, y]
                effect = abs(test.effect) * test.slope_ratio / tests[selector, y].slope_ratio
            elif (
                y in parents[x]
                and y != selector
                and tests[pair].verdict != Verdict.INDEPENDENT
                # Every sampled order can put a uniformly distributed effect before its cause.
                and not knowledge.must_precede[y, x]
            ):
                test = tests[y, x]
                effect = abs(test.effect)
            else:
                continue
            effect *= summary.deviations[selector]
            distance, zero_distance = _EXTREME_DISTANCE, abs(summary.zero_distances.get(x, 0.0))
            if zero_distance and not _has_opposite_sign(summary, x, y, test, tests[pair]):
                if zero_distance < _MAX_ZERO_DISTANCE:
                    distance = max(distance, _LEVEL_DISTANCE_RATIO * zero_distance)
                elif abs(tests[pair].effect) > _MIN_PREDICTED_RATIO * zero_distance * effect:
                    distance = _MAX_PREDICTED_RATIO * zero_distance
            if summary.is_binary(x):
                distance = _LEVEL_DISTANCE_RATIO * summary.prevalences[x] / summary.deviations[x]
            # Among the records with y, the subgroup's mean can differ.
            effect *= distance + summary.mean_shifts[x, y]
            total, keys, variable = margins.get(pair, (0.0, (), x))
            margins[pair] = SelectorMargin(total + effect, (*keys, test.key), variable)
    return margins


def _has_opposite_sign(summary: Summary, x: int, y: int, test: Test, selector_test: Test) -> bool:
    """Return whether the selector's effect on `y` has the other sign than if `x` counted as 0 outside its
    subgroup. That is known only for a linear effect of `x`, a binary selector and an ordered `y`.
    """
    selector, dictionary = summary.selectors[x], summary.dictionary
    if (
        not summary.is_binary(selector)
        or summary.is_categorical(y)
        or test.is_nonlinear
        or any(test.positions)
    ):
        return False
    first, second = (
        compute_correlations(summary, *item.key.pair, item.key.given)[0, 0] for item in (test, selector_test)
    )
    [levels] = (item.levels for item in dictionary.subgroups if item.name == dictionary.names[x])
    direction = 1 if dictionary.variables[selector].levels[1] in levels else -1
    return bool(direction * first * second * summary.zero_distances[x] < 0)
