"""A test examines main effects. These checks cover the causes that act through a product."""

from collections.abc import Iterator
from itertools import combinations, product, starmap

import numpy as np

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import TestKey
from fedcausal.protocol.tester import Verdict


def check_product_factors(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A family shows a strong product of a variable that has no main effect."""
    for (x, y), partner in evidence.omitted_terms.partners.items():
        test = evidence.tests[x, y]
        if test.verdict == Verdict.INDEPENDENT and partner in test.key.given:
            yield Finding((x, y), UnresolvedReason.PRODUCT, (test.key,), partner)


def check_joint_causes(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The effects of two causes share a factor that may be their product, which only a family adjusts for.

    A few of those effects together can also stand in for a cause.
    """
    for causes, effects in evidence.orders.joint_causes:
        for pair in starmap(evidence.sort_pair, combinations(effects, 2)):
            test = evidence.tests[pair]
            if test.verdict == Verdict.DEPENDENT and test.key.regression is None:
                yield Finding(pair, UnresolvedReason.INTERACTION, (test.key,), causes[0])
        for pair in starmap(evidence.sort_pair, product(causes, effects)):
            test = evidence.tests[pair]
            proxies = sorted(test.key.given.intersection(effects))
            if test.verdict == Verdict.INDEPENDENT and len(proxies) > 1:
                yield Finding(pair, UnresolvedReason.SUBSTITUTE, (test.key,), proxies[0])


def check_squares(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The squares of a product and of its factor correlate. No set separates them without a member that
    depends on both.
    """
    summary = evidence.summary
    starts, matrix, errors = summary.correlations
    is_correlated = np.abs(matrix) > parameters.DEPENDENT_Z * errors
    is_related = np.maximum.reduceat(np.maximum.reduceat(is_correlated, starts[:-1]), starts[:-1], axis=1)
    is_related |= summary.has_dependent_squares
    for first, second in np.argwhere(np.triu(summary.has_dependent_squares, 1)).tolist():
        pair = evidence.sort_pair(first, second)
        test = evidence.tests[pair]
        is_explained = (is_related[first] & is_related[second])[sorted(test.key.given)].any()
        if test.verdict == Verdict.INDEPENDENT and not is_explained:
            yield Finding(pair, UnresolvedReason.POLYNOMIALS, (test.key,))
