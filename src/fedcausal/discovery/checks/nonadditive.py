"""A test examines main effects. These checks cover the causes that act through a product."""

from collections.abc import Iterator
from itertools import combinations, product, starmap

import numpy as np

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.separations import find_separating_challenge
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.terms import FeatureId
from fedcausal.independence.family.verdicts import TestKey, compute_notable_effect
from fedcausal.protocol.tester import Verdict

# The effect that omitted products can fake, relative to the measured products: a share for any variable,
# plus a multiple of the share of its variance that the conditioners explain.
_HIGHER_PRODUCT_SHARE, _PREDICTED_SHARE_RATIO = 0.35, 2.0
# The effect that the interactions of three or more discrete conditioners can give an additive test.
_MAX_ADDITIVE_BIAS = 0.1


def check_product_factors(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A family shows a strong product of a variable that has no main effect."""
    for (x, y), partner in evidence.omitted_terms.partners.items():
        test = evidence.tests[x, y]
        if test.verdict == Verdict.INDEPENDENT and partner in test.key.given:
            yield Finding((x, y), UnresolvedReason.PRODUCT, (test.key,), partner)


def check_screened_products(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """Three variables are dependent together although some pair of them is not, as in an exclusive or.

    Any of the three can be the effect of the other two, unless the knowledge says which is last.
    """
    for index, regression in evidence.tester.regressions.items():
        y, effects = (
            regression.child,
            evidence.tester.get_term_effects(index) if regression.screened_products else {},
        )
        for a, b in sorted(regression.screened_products):
            if abs(effects.get((FeatureId(a, 0), FeatureId(b, 0)), 0.0)) > parameters.MIN_STRONG_PRODUCT:
                is_last = evidence.knowledge.must_precede[[a, b], y].all()
                for first, second, third in ((a, y, b), (b, y, a), (a, b, y))[: 3 - is_last]:
                    test = evidence.tests[evidence.sort_pair(first, second)]
                    if test.verdict == Verdict.INDEPENDENT:
                        yield Finding(test.key.pair, UnresolvedReason.PRODUCT, (test.key,), third)


def check_higher_products(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """Discrete causes that interact in pairs may also interact in threes, which no family has.

    Such a term leaves a small dependence on any variable, and a larger one on those that the causes predict.
    """
    variables = evidence.summary.dictionary.variables
    for (x, y), test in evidence.tests.dependent_tests.items():
        if deviation := evidence.omitted_terms.product_deviations.get(y):
            given = sorted(test.key.given)
            is_table = len(given) > 1 and all(variables[item].is_discrete for item in (x, y, *given))
            share = _HIGHER_PRODUCT_SHARE + _PREDICTED_SHARE_RATIO * (1 - evidence.residual_variances[y, x])
            if (
                is_table
                and not evidence.tester.is_table_test(test.key)
                and abs(test.effect) < share * deviation
                and not find_separating_challenge(evidence, (x, y))
            ):
                yield Finding((x, y), UnresolvedReason.INTERACTION, (test.key,), given[0])


def check_untabulated_tests(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """In a study with tables, a weak effect beside three or more conditioners needs a table and the orders.

    An additive test omits the conditioners' interactions. And if no sampled graph has the edge, the moments
    cannot propose the set without the common effect that may cause it.
    """
    for pair, test in evidence.tests.dependent_tests.items() if evidence.tester.has_tables else ():
        if len(test.key.given) < 3:
            continue
        limit = _MAX_ADDITIVE_BIAS
        if evidence.tester.is_table_test(test.key):
            is_sampled = evidence.orders.edge_shares[pair] > parameters.MIN_LINK_SHARE
            limit = 0.0 if is_sampled else compute_notable_effect(evidence.summary, *pair)
        if abs(test.effect) < limit and not find_separating_challenge(evidence, pair):
            yield Finding(pair, UnresolvedReason.INTERACTION, (test.key,), min(test.key.given))


def check_joint_causes(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The effects of two causes share a factor that may be their product, which only a family adjusts for.

    A few of those effects together can also stand in for a cause.
    """
    for causes, effects, _ in evidence.orders.joint_causes:
        for pair in starmap(evidence.sort_pair, combinations(effects, 2)):
            test = evidence.tests[pair]
            is_adjusted = test.key.regression is not None and test.key.given.issuperset(causes)
            if (
                test.verdict == Verdict.DEPENDENT
                and not is_adjusted
                and not find_separating_challenge(evidence, pair)
            ):
                yield Finding(pair, UnresolvedReason.INTERACTION, (test.key,), causes[0])
        for pair in starmap(evidence.sort_pair, product(causes, effects)):
            test = evidence.tests[pair]
            proxies = sorted(test.key.given.intersection(effects))
            if test.verdict == Verdict.INDEPENDENT and len(proxies) > 1:
                yield Finding(pair, UnresolvedReason.SUBSTITUTE, (test.key,), proxies[0])


def check_squares(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The squares of a product and of its factor correlate. No set separates them without a member that
    depends on both. A noisy copy of the product does not, since its square correlates less with the factor's.
    """
    summary = evidence.summary
    starts, matrix, errors = summary.correlations
    is_correlated = np.abs(matrix) > parameters.DEPENDENT_Z * errors
    is_related = np.maximum.reduceat(np.maximum.reduceat(is_correlated, starts[:-1]), starts[:-1], axis=1)
    squares = summary.square_correlations
    for first, second in np.argwhere(np.triu(squares, 1)).tolist():
        pair = evidence.sort_pair(first, second)
        test = evidence.tests[pair]
        cells = np.ix_(pair, sorted(test.key.given))
        is_explained = (is_related[cells] | (squares[cells] > squares[pair])).all(axis=0).any()
        if test.verdict == Verdict.INDEPENDENT and not is_explained:
            yield Finding(pair, UnresolvedReason.POLYNOMIALS, (test.key,))
