"""A stepwise search over the conditioning sets of one pair, by moment tests that fit each site by itself.

If slopes differ between sites, the pooled matrix cannot predict those tests. The searches of all pairs
advance in lockstep, so that their tests form one batch.
"""

import statistics
from abc import ABC, abstractmethod
from collections.abc import Generator, Iterable, Iterator, Sequence
from itertools import islice
from typing import NamedTuple, TypeVar

import numpy as np

from fedcausal.discovery.checks.separations import find_separating_challenge
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.tester import Tester
from fedcausal.independence.family.verdicts import Test, TestKey
from fedcausal.independence.records import COMPONENT_NAMES, compute_errors

# Slopes differ between sites if the median `heterogeneity` of all edges exceeds this. That of one pair is 0
# if few sites have power.
_MIN_MEDIAN_HETEROGENEITY = 0.03
_MAX_STEP_COUNT = 10

Members = frozenset[int]
Result = TypeVar("Result")


class Request(NamedTuple):
    key: TestKey
    # Further variables that a site must hold.
    restriction: Members = frozenset()


class Record(NamedTuple):
    """A test's standard error, and fields of its record."""

    error: float
    effect: float
    misfit: float
    path_misfit: float
    is_negative: int
    component: int
    site_count: int
    heterogeneity: float
    typical_effect: float
    shown_effect: float
    minority_odds: float

    @property
    def is_significant(self) -> bool:
        return self.effect > parameters.INDEPENDENT_Z * self.error

    @property
    def is_nonlinear(self) -> bool:
        return "nonlinear" in COMPONENT_NAMES[self.component]

    @property
    def is_discounted(self) -> bool:
        """A minority of the sites shows the effect, and the others together contradict it."""
        return self.is_significant and self.misfit == self.effect


Steps = Generator[list[Request], list[Record], Result]


def list_joined_tests(evidence: Evidence) -> list[Test]:
    """Return the dependent deciding tests, unless the knowledge or a challenge settles the pair."""
    return [
        test
        for pair, test in evidence.tests.dependent_tests.items()
        if not evidence.knowledge.is_required[pair] and not find_separating_challenge(evidence, pair)
    ]


def describe_sites(evidence: Evidence, edges: Sequence[Test]) -> tuple[int, bool]:
    """Return the most sites that hold one of `edges`, and whether slopes differ between the sites."""
    requests = [Request(TestKey(*test.key.pair, frozenset())) for test in edges]
    records = [item for item in run_requests(evidence.tester, requests) if item.site_count > 1]
    if not records:
        return 1, False
    heterogeneity = statistics.median(item.heterogeneity for item in records)
    return max(item.site_count for item in records), heterogeneity > _MIN_MEDIAN_HETEROGENEITY


def run_searches(tester: Tester, searches: Sequence[Steps[Result]]) -> Iterator[Result]:
    """Yield the results in the order of their completion."""
    pending = dict.fromkeys(searches)
    while pending:
        requests = {}
        for search, records in pending.items():
            try:
                requests[search] = search.send(records)  # type: ignore[arg-type]
            except StopIteration as stop:
                yield stop.value
        answers = run_requests(tester, [item for own in requests.values() for item in own])
        pending = {search: list(islice(answers, len(own))) for search, own in requests.items()}


def run_requests(tester: Tester, requests: Sequence[Request]) -> Iterator[Record]:
    if not requests:
        return iter(())
    records = tester.load_records([item.key for item in requests], [item.restriction for item in requests])
    columns = (records[name].tolist() for name in Record._fields[1:])
    return map(Record, compute_errors(records).tolist(), *columns)


class SetSearch(ABC):
    def __init__(self, evidence: Evidence, key: TestKey) -> None:
        """`key` is that of the pair's deciding test."""
        self._evidence, self._pair, self._given = evidence, key.pair, key.given
        self._records: dict[Members, Record] = {}
        is_held = evidence.summary.is_held
        # By variable: every cohort with the pair holds it.
        self._is_universal = np.asarray(is_held[is_held[:, list(key.pair)].all(axis=1)].all(axis=0))

    @abstractmethod
    def _compute_loss(self, members: Members) -> float:
        """`_records` lacks a set that `_test_sets` has skipped."""

    def _list_neighbours(self, includes_one_end: bool) -> list[int]:
        """Return the variables outside the deciding set that are linked to both ends, or to either."""
        (x, y), (is_linked, _, is_excluded) = self._pair, self._evidence.neighbourhoods
        is_neighbour = is_linked[x] | is_linked[y] if includes_one_end else is_linked[x] & is_linked[y]
        is_neighbour &= ~(is_excluded[:, x] & is_excluded[:, y])
        # The challenges decide between a derived variable and its inputs.
        excluded = self._given.union(self._pair, self._evidence.summary.inputs)
        return [item for item in np.flatnonzero(is_neighbour).tolist() if item not in excluded]

    def _minimize_loss(self, members: Members, candidates: Members) -> Steps[Members]:
        """Return a local minimum. Each step adds or removes one of `candidates`."""
        for _ in range(_MAX_STEP_COUNT):
            yield from self._test_sets(sets := [members ^ {item} for item in sorted(candidates)])
            if (best := min([members, *sets], key=self._compute_loss)) == members:
                break
            members = best
        return members

    def _test_sets(self, sets: Iterable[Members]) -> Steps[None]:
        """Skip an extension that exceeds `max_depth`, or whose members fix a derived end."""
        summary, max_depth = self._evidence.summary, self._evidence.tester.max_depth
        requests = {item: self._create_request(item) for item in sets if item not in self._records}
        requests = {
            members: request
            for members, request in requests.items()
            if members <= self._given
            or (
                len(request.key.given) <= max_depth
                and not any(summary.is_fixed(end, members) for end in self._pair)
            )
        }
        if requests:
            self._records.update(zip(requests, (yield list(requests.values())), strict=True))

    def _create_request(self, members: Members, restriction: Iterable[int] = ()) -> Request:
        key = TestKey(*self._pair, self._evidence.summary.add_selectors(members).difference(self._pair))
        return Request(key, frozenset(item for item in restriction if not self._is_universal[item]))
