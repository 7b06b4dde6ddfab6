"""Judges each edge's tests again in replicates, in which every effect moves by a quantile of its error."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.separations import find_separating_challenge
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family.verdicts import Pair, TestKey
from fedcausal.independence.parameters import MIN_SUPPORT
from fedcausal.protocol.tester import Verdict


class Support(NamedTuple):
    """Shares of the replicates."""

    # The deciding test and every open challenge show a dependence.
    dependent: float
    # They do not, but the deciding test does not separate the pair either.
    undecided: float
    deciding_dependent: float

    @property
    def total(self) -> float:
        return round(self.dependent + self.undecided / 2, 6)


def measure_support(evidence: Evidence, pairs: Sequence[Pair]) -> list[Support]:
    groups = [[evidence.tests[pair], *evidence.open_challenges.get(pair, ())] for pair in pairs]
    verdicts = evidence.tester.replicate_verdicts([test for group in groups for test in group])
    supports, start = [], 0
    for group in groups:
        is_dependent = verdicts[start : start + len(group)] == Verdict.DEPENDENT
        is_undecided = ~is_dependent.all(axis=0) & (verdicts[start] != Verdict.INDEPENDENT)
        shares = (is_dependent.all(axis=0), is_undecided, is_dependent[0])
        supports.append(Support(*(float(item.mean()) for item in shares)))
        start += len(group)
    return supports


def check_support(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The dependence is so close to its threshold that too many replicates lose it."""
    pairs = [pair for pair, test in evidence.tests.items() if test.verdict == Verdict.DEPENDENT]
    for pair, support in zip(pairs, measure_support(evidence, pairs), strict=True):
        if support.total < MIN_SUPPORT and not find_separating_challenge(evidence, pair):
            yield Finding(pair, UnresolvedReason.SUPPORT, (evidence.tests[pair].key,))
