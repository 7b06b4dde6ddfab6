"""Groups the tests that a round needs into regressions."""

from collections.abc import Mapping

import numpy as np

from fedcausal.independence.family import parameters
from fedcausal.independence.family.design import Regression
from fedcausal.independence.family.verdicts import Test, compute_notable_effect
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_shifts, measure_effect_norms
from fedcausal.protocol.family_queries import MAX_TERM_COUNT

# The effect that an omitted risk factor gives a cause of censoring, over its own squared effect.
_FRAILTY_RATIO = 0.5


def plan_regressions(
    summary: Summary, child: int, members: frozenset[int], tests: Mapping[int, Test]
) -> list[Regression]:
    """Group `tests`, the best so far of each tested variable, into regressions that keep enough rows.

    A test needs the complete cases of only those members that lie on a notable path between its ends.
    A regressor's raw events depend on the censoring, which only the family of a rate allows for.
    """
    # Each variable needs its first feature, and perhaps a mask.
    term_counts = 1 + (summary.observed_shares[child] < parameters.MIN_COMPLETE_SHARE)

    def has_room(tested: list[int]) -> bool:
        return bool(term_counts[list(members.union(tested))].sum() <= MAX_TERM_COUNT)

    tests = {
        x: test
        for x, test in tests.items()
        if has_room([x]) and (summary.has_follow_up(child) or not summary.has_follow_up(x))
    }
    needs = {x: _select_required(summary, child, members - {x}, x, test) for x, test in sorted(tests.items())}

    def has_power(x: int, required: frozenset[int]) -> bool:
        row_count = summary.estimate_row_count({child, x, *required})
        if row_count >= parameters.MIN_ROW_SHARE * summary.estimate_row_count({child, x, *needs[x]}):
            return True
        share = row_count / max(summary.estimate_row_count({child, x}), 1)
        return abs(tests[x].effect) * np.sqrt(share) > parameters.SUFFICIENT_Z * tests[x].error

    groups: list[tuple[frozenset[int], list[int]]] = [(members, [])]
    for x in sorted(needs, key=lambda variable: -len(needs[variable])):
        for index, (required, tested) in enumerate(groups):
            affected = [x] if needs[x] <= required else [x, *tested]
            if has_room([x, *tested]) and all(has_power(item, required | needs[x]) for item in affected):
                groups[index] = required | needs[x], [*tested, x]
                break
        else:
            groups.append((needs[x], [x]))
    errors = {
        x: max(abs(test.effect), compute_notable_effect(summary, x, child) / 2) / parameters.TARGET_Z
        for x, test in tests.items()
    }
    return [
        Regression(child, members, frozenset(tested), required, min(errors[x] for x in tested))
        for required, tested in groups
        if tested
    ]


def _select_required(
    summary: Summary, child: int, given: frozenset[int], x: int, test: Test
) -> frozenset[int]:
    members = sorted(given)
    biases = np.abs(compute_shifts(summary, x, child, given, members))
    if summary.can_censor[x, child] and summary.is_event[child]:
        # Without a risk factor the hazard falls over time, so the rate depends on the length of follow-up.
        biases = biases + _FRAILTY_RATIO * measure_effect_norms(summary, child, given)[members] ** 2
    biases = biases * (1 - summary.observed_shares[child].take(members))
    ranks = biases.argsort(kind="stable")
    is_required = biases[ranks].cumsum() > parameters.MAX_IMPUTED_SHARE * max(
        abs(test.effect), 3 * min(test.error, 0.01)
    )
    return frozenset(map(members.__getitem__, ranks[is_required].tolist()))
