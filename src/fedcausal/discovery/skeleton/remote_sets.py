"""Searches for the separators that hidden confounders and a wrong order leave far from the parents.

Such a set drops several parents or adds several neighbours at once, and no single change need shrink the
effect. Among many sets one cancels a true edge by chance, so the number of sets is limited by the ratio of
the effect to its margin. With exact tests, every subset of up to MAX_TOGGLE_COUNT variables is examined.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fedcausal.discovery.skeleton.alternatives import Neighbourhoods
from fedcausal.independence.family import parameters
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.family.verdicts import Pair, Test, TestKey
from fedcausal.independence.moment.summary import Summary
from fedcausal.independence.moment.surrogate import compute_shifts, predict_subsets
from fedcausal.protocol.tester import Verdict

MAX_TOGGLE_COUNT = 16
# The sets of one pair may be expected to cancel its effect this many times by chance.
_MAX_CHANCE = 1.0


class RemoteChallenge(NamedTuple):
    # Independent, or without a verdict because no site holds its set.
    test: Test
    # About the probability that one of the sets up to this one would cancel a true edge as closely. Without
    # a verdict, that is of the predicted effect.
    chance: float


def find_remote_challenges(
    tester: Tester, tests: Sequence[Test], neighbourhoods: Neighbourhoods
) -> Mapping[Pair, RemoteChallenge]:
    """`tests` are the deciding tests of pairs that are still joined."""
    proposals = [
        (test, *proposal)
        for test in tests
        if (proposal := _propose_set(tester.summary, test, neighbourhoods))
    ]
    results = tester.run_tests([TestKey(*test.key.pair, given) for test, given, _ in proposals])
    challenges = {}
    for (test, _, set_count), result in zip(proposals, results, strict=True):
        chance = set_count * result.upper / abs(test.effect)
        if result.verdict == Verdict.UNTESTABLE or result.is_truncated:
            challenges[test.key.pair] = RemoteChallenge(
                result, set_count * parameters.INDEPENDENT_Z * test.error / abs(test.effect)
            )
        elif result.verdict == Verdict.INDEPENDENT and chance < _MAX_CHANCE:
            challenges[test.key.pair] = RemoteChallenge(result, chance)
    return challenges


def _propose_set(
    summary: Summary, test: Test, neighbourhoods: Neighbourhoods
) -> tuple[frozenset[int], int] | None:
    """Return the first set with a predicted effect near 0, and the number of sets of its rank or better."""
    x, y, given, _ = test.key
    margin = parameters.INDEPENDENT_Z * test.error
    set_count = int(_MAX_CHANCE * abs(test.effect) / margin)
    if set_count < 2 or test.positions != (0, 0) or summary.inputs.keys() & {x, y}:
        return None
    toggles = rank_toggles(summary, x, y, given, neighbourhoods)
    toggles = toggles[: min(set_count.bit_length() - 1, MAX_TOGGLE_COUNT)]
    covariances, first, second = predict_subsets(summary, x, y, given, toggles, (0, 0))
    effects = covariances / np.sqrt(np.maximum(first * second, 1e-12))
    matches = np.flatnonzero(np.abs(effects[1:]) < margin) + 1
    if not len(matches):
        return None
    set_count = 1 << int(matches[0]).bit_length()
    matches = matches[matches < set_count]
    best = int(matches[np.abs(effects[matches]).argmin()])
    members = given.symmetric_difference(item for bit, item in enumerate(toggles) if best >> bit & 1)
    members = summary.add_selectors(members) - {x, y}
    return None if members == given else (members, set_count)


def rank_toggles(
    summary: Summary, x: int, y: int, given: frozenset[int], neighbourhoods: Neighbourhoods
) -> list[int]:
    """Return the members that may leave and the others that may join, by their change of the effect.

    A collider's descendant changes the effect only once the collider has left, so a change counts both given
    the whole set and given the set without the common neighbours.
    """
    is_linked, is_ancestor, is_excluded = neighbourhoods
    is_given = np.zeros(len(is_linked), np.bool_)
    is_given[list(given)] = True
    is_common, is_neighbour = is_linked[x] & is_linked[y], is_linked[x] | is_linked[y]
    is_toggle = np.where(
        is_given,
        ~(is_ancestor[:, x] | is_ancestor[:, y]),
        (is_neighbour | is_linked[is_common].any(axis=0)) & ~(is_excluded[:, x] & is_excluded[:, y]),
    )
    is_toggle[[x, y, *summary.inputs]] = False
    reduced = given.difference(np.flatnonzero(is_common & is_toggle).tolist())
    [toggles] = is_toggle.nonzero()
    changes = np.maximum(
        *(np.abs(compute_shifts(summary, x, y, item, toggles.tolist())) for item in (given, reduced))
    )
    # A common neighbour is a likelier cause of an extra edge than a member, and that than another neighbour.
    priorities = (4 * is_common + 2 * (is_given | is_common) + is_neighbour)[toggles]
    return toggles[np.lexsort((-changes, -priorities))].tolist()
