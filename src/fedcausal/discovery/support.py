"""Judges each edge's tests again in replicates, in which every effect moves by a quantile of its error."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.separations import find_separating_challenge
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family.verdicts import Pair, TestKey
from fedcausal.independence.parameters import MIN_SUPPORT
from fedcausal.protocol.tester import Verdict

# The share of true edges among the unresolved pairs, as a linear function of the share of the sampled graphs
# with the edge and of the probability of a notable edge. journal/false-separations.md has the calibration.
_BASE_WEIGHT, _EVIDENCE_WEIGHT = 0.2, 0.35
# These doubt a dependence for its bias, which every replicate and every sampled graph shares.
_BIAS_REASONS = frozenset(
    (
        UnresolvedReason.MINORITY_OF_SITES,
        UnresolvedReason.RESIDUAL_PATH,
        UnresolvedReason.RARE_CAUSE,
        UnresolvedReason.NULL_SET,
    )
)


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
    sizes = np.array(list(map(len, groups)), np.int64)
    starts, is_dependent = sizes.cumsum() - sizes, verdicts == Verdict.DEPENDENT
    are_all_dependent = np.logical_and.reduceat(is_dependent, starts)
    is_undecided = ~are_all_dependent & (verdicts[starts] != Verdict.INDEPENDENT)
    shares = (item.mean(axis=1).tolist() for item in (are_all_dependent, is_undecided, is_dependent[starts]))
    return list(map(Support, *shares))


def is_biased(findings: Sequence[Finding[TestKey]]) -> bool:
    """Return whether the sites fail to replicate the pair's dependence, so that no replicate confirms it."""
    return any(finding.code in _BIAS_REASONS for finding in findings)


def calibrate_support(
    evidence: Evidence, pair: Pair, support: Support, findings: Sequence[Finding[TestKey]]
) -> tuple[float, float]:
    """Return the published support of an unresolved pair, and the share of its replicates without a verdict.

    Those replicates count with the probability that the other evidence gives the edge, and at least half
    unless the deciding test shows independence.
    """
    if is_biased(findings):
        undecided = support.dependent + support.undecided
        return round(_BASE_WEIGHT * undecided, 2), undecided
    # A check has doubted the separation, and so that of every replicate.
    is_doubted = evidence.tests[pair].verdict == Verdict.INDEPENDENT
    undecided = 1 - support.dependent if is_doubted else support.undecided
    evidence_sum = float(evidence.orders.edge_shares[pair] + evidence.edge_probabilities[pair])
    weight = max(_BASE_WEIGHT + _EVIDENCE_WEIGHT * evidence_sum, 0 if is_doubted else 0.5)
    return round(support.dependent + undecided * weight, 2), undecided


def check_support(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The dependence is so close to its threshold that too many replicates lose it."""
    pairs = list(evidence.tests.dependent_tests)
    for pair, support in zip(pairs, measure_support(evidence, pairs), strict=True):
        if support.total < MIN_SUPPORT and not find_separating_challenge(evidence, pair):
            yield Finding(pair, UnresolvedReason.SUPPORT, (evidence.tests[pair].key,))
