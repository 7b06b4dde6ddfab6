"""Checks for separators that the challenges of the parents cannot reach."""

from collections.abc import Iterator, Sequence
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.separations import find_separating_challenge
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family.verdicts import Test, TestKey
from fedcausal.independence.moment.surrogate import measure_correlation_norm
from fedcausal.protocol.tester import Verdict

# A variable explains an effect up to its correlation with one end. Several together can explain more.
_EXPLAINED_RATIO = 2.0


def check_remote_sets(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A set far from the parents shows no dependence, or is predicted to separate and has no test."""
    for pair, (test, _) in evidence.remote_challenges.items():
        if not find_separating_challenge(evidence, pair):
            code = UnresolvedReason.DEPTH if test.is_truncated else UnresolvedReason.PARENTS
            yield Finding(pair, code, (test.key,))


def check_unadjusted_tests(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """The pair is independent given the empty set. A wrong order explains that as well as a cancellation."""
    # No moment test has the learned shapes.
    edges = [test for test in evidence.tests.dependent_tests.values() if not test.is_learned_shape]
    for test in evidence.tester.run_tests([TestKey(*edge.key.pair, frozenset()) for edge in edges]):
        if test.verdict == Verdict.INDEPENDENT and not find_separating_challenge(evidence, test.key.pair):
            yield Finding(test.key.pair, UnresolvedReason.UNADJUSTED, (test.key,))


def check_unobserved_variables(evidence: Evidence) -> Iterator[Finding[TestKey]]:
    """A possible separator has two variables, or one and an end, that are never observed together.

    Nothing then tests or predicts that set, so it counts if its correlations are large enough.
    """
    is_observed, is_held = evidence.summary.observed_shares > 0, evidence.summary.is_held
    # Two variables of one site whose subgroups have few records in common carry no path together.
    for variable in evidence.summary.selectors:
        is_observed[variable] |= is_held[is_held[:, variable]].any(axis=0)
        is_observed[:, variable] |= is_observed[variable]
    is_active = np.count_nonzero(is_observed & ~np.eye(len(is_observed), dtype=np.bool_), axis=1) > 0
    # Its inputs stand in for a derived variable.
    is_active[list(evidence.summary.inputs)] = False
    is_unobserved = ~is_observed & is_active[:, None]
    excluded_sets = [{variable, *np.flatnonzero(row).tolist()} for variable, row in enumerate(is_unobserved)]
    for pair, test in evidence.tests.dependent_tests.items() if (is_unobserved & is_active).any() else ():
        if not find_separating_challenge(evidence, pair):
            for variable in islice(_list_obstacles(evidence, test, is_unobserved, excluded_sets), 1):
                yield Finding(pair, UnresolvedReason.LOST_SITES, (test.key,), variable)


def _list_obstacles(
    evidence: Evidence, test: Test, is_unobserved: NDArray[np.bool_], excluded_sets: Sequence[set[int]]
) -> Iterator[int]:
    """`is_unobserved[a, b]`: a could be in a separator, and no site has it with b.
    `excluded_sets[a]` has a, and each such b.

    If S and w separate x from y, the partial correlation of x and y given S is the product of those of w
    with each of them. An unobserved factor can be as large as 1.
    """
    (x, y, given, _), (is_linked, _, is_excluded) = test.key, evidence.neighbourhoods
    is_candidate, is_common = ~(is_excluded[:, x] & is_excluded[:, y]), is_linked[x] & is_linked[y]

    def measure_correlation(first: int, second: int, members: frozenset[int]) -> float:
        if is_unobserved[first, second]:
            return 1.0
        observed = members - excluded_sets[first]
        return measure_correlation_norm(evidence.summary, first, second, observed, None)

    def measure_links(variable: int, members: frozenset[int]) -> list[float]:
        """Return for each end the larger of the plain and the partial correlation."""
        return [
            max(measure_correlation(variable, end, item) for item in (frozenset[int](), members))
            for end in (x, y)
        ]

    def can_explain(variable: int, others: Sequence[int]) -> bool:
        """`others` may join the set too, and are never observed with `variable`."""
        # A common neighbour that is no parent may still precede an end. The separator then needs its causes.
        added = frozenset(np.flatnonzero(is_common & is_candidate & is_linked[variable]).tolist()) - given
        for members in dict.fromkeys([given, given | added, *(given | {item} for item in sorted(added))]):
            effect = abs(test.effect) if members == given else measure_correlation(x, y, members)
            links = [measure_links(item, members) for item in (variable, *others)]
            if _EXPLAINED_RATIO * np.max(links, axis=0).prod() > effect:
                return True
        return False

    may_join = (is_linked[[x, y]] | is_unobserved[:, [x, y]].T) & is_candidate
    # Given a common neighbour, its other causes are joined to both ends.
    is_spouse = is_linked[is_common].any(axis=0) & is_candidate
    is_needed = may_join.all(axis=0) | (is_spouse & is_unobserved[:, [x, y]].any(axis=1))
    for variable in np.flatnonzero(is_needed).tolist():
        if is_unobserved[variable, [x, y]].any():
            if can_explain(variable, ()):
                yield variable
        else:
            others = np.flatnonzero(may_join.any(axis=0) & is_unobserved[:, variable]).tolist()
            if others and can_explain(variable, others):
                yield variable


COVERAGE_CHECKS = (check_remote_sets, check_unadjusted_tests, check_unobserved_variables)
