"""Finds the regressions through which cohorts of other plans take part in a family test."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family.answered_rounds import AnsweredRound
from fedcausal.independence.family.design import Regression
from fedcausal.independence.family.statistic import FamilyFit
from fedcausal.independence.family.table_statistic import TableFit
from fedcausal.independence.family.terms import FeatureId, IndexedFamily
from fedcausal.independence.family.verdicts import TestKey
from fedcausal.independence.moment.summary import Summary
from fedcausal.protocol.family_queries import Levels

# A substitute has each product of conditioners to which the test's own family gives this effect.
_MIN_PRODUCT_EFFECT = 0.03
# Two plans' contrasts of a categorical variable count as equal from this cosine on.
_MIN_CONTRAST_COSINE = 0.95


@dataclass(frozen=True)
class FittedRegression:
    regression: Regression
    # One for each response.
    fits: list[FamilyFit]
    table: TableFit | None = None
    # By tested variable and set: the records that no other plan contributes to.
    records: dict[tuple[int, frozenset[int]], bytes] = field(default_factory=dict)


class SubstituteFinder:
    def __init__(
        self, summary: Summary, rounds: Sequence[AnsweredRound], regressions: Sequence[FittedRegression]
    ) -> None:
        """`regressions` are those of `rounds`, in order."""
        self._summary, self._regressions = summary, regressions
        self._rounds = [item for item in rounds for _ in item.design.regressions]
        self.is_needed = len({item.is_answered.tobytes() for item in self._rounds}) > 1
        self._indices_by_child = defaultdict[int, list[int]](list)
        for index, item in enumerate(regressions):
            if item.fits or item.table:
                self._indices_by_child[item.regression.child].append(index)

    def rank_regression(self, index: int) -> tuple[int, int, int]:
        """Prefer the round of most cohorts, then the newest plan, and then the latest regression."""
        own = self._rounds[index]
        return int(own.is_answered.sum()), -own.plan_index, index

    def find_substitutes(self, key: TestKey) -> Iterator[tuple[int, NDArray[np.bool_]]]:
        """Yield the index of each substitute, and the strata that it stands in for. Those are disjoint."""
        if not self.is_needed or key.regression is None:
            return
        own, is_held = self._regressions[key.regression].regression, self._summary.is_held
        is_absent = is_held[:, [*key.pair, *(own.required & key.given)]].all(axis=1)
        is_absent &= ~self._rounds[key.regression].is_answered
        if not is_absent.any():
            return

        def rank_substitute(index: int) -> tuple[object, ...]:
            """A regression that tests the variable has the complete cases that its test needs."""
            item = self._regressions[index].regression
            surplus = item.members - key.given - {key.x}
            return key.x in item.tested, -len(surplus), self.rank_regression(index)

        for index in sorted(self._indices_by_child.get(key.y, ()), key=rank_substitute, reverse=True):
            item = self._regressions[index].regression
            if item.is_table != own.is_table or key.x not in item.variables:
                continue
            is_used = (
                is_absent & self._rounds[index].is_answered & is_held[:, list(item.required)].all(axis=1)
            )
            # A stratum without an optional conditioner is not adjusted for it in any regression.
            is_used &= ~is_held[:, list(key.given - item.variables)].any(axis=1)
            if is_used.any() and self._has_products(index, key.regression, key.given & item.variables):
                is_absent &= ~is_used
                yield index, is_used

    def _has_products(self, index: int, own_index: int, given: frozenset[int]) -> bool:
        fits, own_fits = self._regressions[index].fits, self._regressions[own_index].fits
        if not fits or not own_fits:
            return True
        pairs = {
            frozenset(feature.variable for feature in term)
            for term, effect in own_fits[0].term_effects.items()
            if len(term) == 2 and abs(effect) > _MIN_PRODUCT_EFFECT
        }
        return all(pair in fits[0].family.term_variables for pair in pairs if pair <= given)


def compare_features(
    summary: Summary, families: tuple[IndexedFamily, IndexedFamily], features: tuple[FeatureId, FeatureId]
) -> int:
    """Return 1 if two families' `features` of one variable are the same, -1 if they are opposite, or 0.

    The polynomials of an ordered variable depend a little on its level shares, and count as equal.
    """
    first, second = (
        family.bases[variable].features[position]
        for family, (variable, position) in zip(families, features, strict=True)
    )
    if not isinstance(first, Levels) or not isinstance(second, Levels):
        return int(first == second)
    if not summary.is_categorical(features[0].variable):
        return int(features[0] == features[1])
    product = math.fsum(a * b for a, b in zip(first.values, second.values, strict=True))
    squares = math.prod(math.fsum(value * value for value in item.values) for item in (first, second))
    return int(math.copysign(product * product > _MIN_CONTRAST_COSINE**2 * squares, product))
