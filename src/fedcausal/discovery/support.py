"""Judges each edge's tests again in replicates, in which every test gets a draw of its error."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family.verdicts import Pair
from fedcausal.independence.parameters import REPLICATE_COUNT
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.tester import Verdict


class Support(NamedTuple):
    """Shares of the replicates."""

    # The deciding test and every open challenge show a dependence.
    dependent: float
    # They do not, but the deciding test does not separate the pair either.
    undecided: float
    deciding_dependent: float


def measure_support(evidence: Evidence, pairs: Sequence[Pair], rule: VerdictRule) -> list[Support]:
    groups = [[evidence.tests[pair], *evidence.open_challenges.get(pair, ())] for pair in pairs]
    tests = [test for group in groups for test in group]
    verdicts = np.zeros((len(tests), REPLICATE_COUNT), np.uint8)
    for rows, batch in evidence.tester.split_by_method([test.key for test in tests]):
        repeated = batch.select_rows(np.arange(len(batch)).repeat(REPLICATE_COUNT))
        replicates = np.tile(np.arange(1, REPLICATE_COUNT + 1, dtype=np.uint8), len(batch))
        outcomes = rule.run_tests(repeated, replicates)
        verdicts[rows] = outcomes.verdict.reshape(len(batch), REPLICATE_COUNT)
        # The search can withhold a verdict that the test's own record gives.
        own_verdicts = rule.run_tests(batch).verdict.tolist()
        verdicts[[row for row, own in zip(rows, own_verdicts, strict=True) if own != tests[row].verdict]] = (
            Verdict.INCONCLUSIVE
        )
    supports, start = [], 0
    for group in groups:
        is_dependent = verdicts[start : start + len(group)] == Verdict.DEPENDENT
        is_undecided = ~is_dependent.all(axis=0) & (verdicts[start] != Verdict.INDEPENDENT)
        supports.append(
            Support(
                *(float(item.mean()) for item in (is_dependent.all(axis=0), is_undecided, is_dependent[0]))
            )
        )
        start += len(group)
    return supports
