"""A plan outlasts its sources, its order and its variables. So a pair can lack its family test."""

from collections import Counter
from collections.abc import Iterator, Sequence, Set
from itertools import combinations

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.separations import find_separating_challenge
from fedcausal.discovery.outdated_plans import has_changed_contrast
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.discovery.skeleton.reversals import are_outcomes, needs_reversal
from fedcausal.discovery.skeleton.term_budget import compute_term_budget, estimate_term_count
from fedcausal.independence.family.verdicts import Pair, Test, TestKey
from fedcausal.independence.moment.surrogate import measure_correlation_norm
from fedcausal.protocol.tester import Verdict

# A conditioner with a smaller partial correlation is no cause of the tested variable.
_MIN_CAUSE_CORRELATION = 0.03
# A round with this share of its term budget has left the clearest edges to the moments.
_FULL_BUDGET_SHARE = 0.8
# A product with a smaller effect confounds no pair.
_MIN_PRODUCT_EFFECT = 0.02
# An outdated family must have the products of this many of a pair's strongest common causes.
_MAX_FACTOR_COUNT = 3


def check_missing_families(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """Few of the pair's sites have answered its family test, or none has, and the moments cannot decide."""
    tester = evidence.tester
    partial_tests = {
        test.key.pair: test for test in tester.run_tests(evidence.parent_keys) if tester.is_partial(test.key)
    }
    # The sites of a partial test have excluded the products of its set.
    confirmed_pairs = {pair for pair, test in partial_tests.items() if test.verdict == Verdict.DEPENDENT}
    has_spare_budget, outdated = _has_spare_budget(evidence), _find_outdated_regressions(evidence)
    pairs = evidence.lost_pairs | (_list_unplanned_pairs(evidence) if has_spare_budget else set())
    for pair in sorted(pairs | _list_misplanned_pairs(evidence, outdated)):
        test = evidence.tests[pair]
        if test.verdict == Verdict.DEPENDENT:
            is_open = pair not in confirmed_pairs and _may_share_product(evidence, test, outdated)
        elif test.verdict == Verdict.INDEPENDENT:
            # No moment test has the learned shapes.
            is_open = evidence.summary.has_shapes(pair[0]) and pair[0] in evidence.parents[pair[1]]
        else:
            is_open = pair in evidence.lost_pairs and test.verdict == Verdict.INCONCLUSIVE
        if is_open and not find_separating_challenge(evidence, pair):
            code = UnresolvedReason.FEW_ANSWERS if pair in partial_tests else UnresolvedReason.NO_FAMILY
            yield Finding(pair, code, (test.key,))
    for pair in _list_unreversed_pairs(evidence, has_spare_budget):
        if not find_separating_challenge(evidence, pair):
            yield Finding(pair, UnresolvedReason.NO_FAMILY, (evidence.tests[pair].key,))


def _list_unreversed_pairs(evidence: Evidence, has_spare_budget: bool) -> Iterator[Pair]:
    """Yield the edges that need the family of their earlier variable, and have lost it or never had one."""
    tester, summary = evidence.tester, evidence.summary
    planned = {
        (item.child, y) for item in tester.regressions.values() if item.is_challenge for y in item.tested
    }
    answered = {
        (test.key.y, test.key.x)
        for test in tester.run_tests(evidence.challenge_keys)
        if not tester.is_partial(test.key)
    }
    for y, parents in evidence.parents.items():
        for x in sorted(parents):
            test, is_new = evidence.tests[x, y], (x, y) not in evidence.covered_pairs
            is_expected = (x, y) in planned or (has_spare_budget and (is_new or are_outcomes(summary, x, y)))
            if (
                test.verdict == Verdict.DEPENDENT
                and is_expected
                and (x, y) not in answered
                and needs_reversal(summary, test)
            ):
                yield x, y


def _has_spare_budget(evidence: Evidence) -> bool:
    """Return whether there is a plan, and it would have tested every edge that it knew of."""
    rounds, term_counts = evidence.tester.coverage.rounds, Counter[int]()
    for index, regression in evidence.tester.regressions.items():
        if not rounds[index].round_index and not regression.is_table:
            term_counts[rounds[index].plan_index] += estimate_term_count(evidence.summary, regression)
    limit = _FULL_BUDGET_SHARE * compute_term_budget(evidence.summary, is_repair=False)
    return bool(term_counts) and max(term_counts.values()) < limit


def _list_unplanned_pairs(evidence: Evidence) -> set[Pair]:
    """Return the parents that a new plan would test, and that have no family test."""
    summary = evidence.summary
    return {
        (x, y)
        for y, parents in evidence.parents.items()
        for x in parents
        if y not in summary.inputs and (summary.has_follow_up(y) or not summary.has_follow_up(x))
    } - evidence.covered_pairs


def _find_outdated_regressions(evidence: Evidence) -> set[int]:
    """Return the indices of the regressions whose sources have left, or had other slopes than the roster."""
    tester = evidence.tester
    return {
        index
        for index, item in tester.coverage.rounds.items()
        if item.has_lost_sources or tester.regressions[index].child in item.changed_variables
    }


def _list_misplanned_pairs(evidence: Evidence, outdated: Set[int]) -> set[Pair]:
    """Return the edges with an `outdated` family, unless one with the right products decides.

    The records that were removed may have been wrong, and then so is their choice of the products.
    """
    tests = (evidence.tests[key.pair] for key in evidence.parent_keys if key.regression in outdated)
    return {
        test.key.pair
        for test in tests
        if test.verdict == Verdict.DEPENDENT
        and (
            test.key.regression is None
            or (
                test.key.regression in outdated
                and not _has_main_products(evidence, test.key.regression, list_common_causes(evidence, test))
            )
        )
    }


def list_common_causes(evidence: Evidence, test: Test) -> list[int]:
    """Return the conditioners that may cause the earlier end too, from the strongest path."""
    x, y, given, _ = test.key

    def measure_link(cause: int, end: int) -> float:
        return measure_correlation_norm(evidence.summary, cause, end, given - {cause}, None)

    causes = [item for item in sorted(given) if measure_link(item, x) > _MIN_CAUSE_CORRELATION]
    return sorted(causes, key=lambda item: -measure_link(item, x) * measure_link(item, y))


def _has_main_products(evidence: Evidence, index: int, causes: Sequence[int]) -> bool:
    """Return whether the regression has the products of `causes` that the roster's own sites would choose."""
    tester = evidence.tester
    products = {frozenset(item.variable for item in term) for term in tester.get_term_effects(index)}
    return all(
        frozenset(pair) in products and not any(has_changed_contrast(tester, index, item) for item in pair)
        for pair in combinations(causes[:_MAX_FACTOR_COUNT], 2)
    )


def _may_share_product(evidence: Evidence, test: Test, outdated: Set[int]) -> bool:
    """Return whether both ends have two common causes, whose product no family of an end has excluded."""
    (x, y, given, _), tester = test.key, evidence.tester
    causes = list_common_causes(evidence, test)

    def has_products(index: int) -> bool:
        return any(
            len(term) == 2 and abs(effect) > _MIN_PRODUCT_EFFECT and given >= {item.variable for item in term}
            for term, effect in tester.get_term_effects(index).items()
        )

    indices = [
        index
        for index, item in (tester.regressions.items() if len(causes) > 1 else ())
        if item.child in (x, y)
        and item.members.issuperset(causes)
        and tester.coverage.is_covered(index, x, y)
        and tester.get_term_effects(index)
        and (index not in outdated or _has_main_products(evidence, index, causes))
    ]
    measured = {tester.regressions[index].child for index in indices}
    affected = {tester.regressions[index].child for index in indices if has_products(index)}
    return len(causes) > 1 and measured == affected
