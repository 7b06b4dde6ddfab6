"""Separates an unresolved pair by a set that leaves no effect at any of several sites whose slopes differ.

There the order and the parents are unreliable, and a measurement error joins many pairs at a few sites. But a
set that cancels an edge at one site does not cancel it at the others. See journal/site-replication.md.
"""

import math
from collections.abc import Mapping, Sequence

from fedcausal.discovery.checks.excluded_sites import find_excluded_dependence
from fedcausal.discovery.checks.finding import Finding, UnresolvedReason
from fedcausal.discovery.checks.set_search import (
    Members,
    SetSearch,
    Steps,
    describe_sites,
    list_joined_tests,
    run_searches,
)
from fedcausal.discovery.skeleton.evidence import Evidence
from fedcausal.independence.family import parameters
from fedcausal.independence.family.verdicts import Pair, Test, TestKey, compute_notable_effect
from fedcausal.protocol.tester import Verdict

# Two sites cancelled 7 edges in 58 studies, and three sites 1.
_MIN_SITE_COUNT = 3
# The relative cost of one member in the stepwise search.
_MEMBER_COST = 0.02
# These doubt the set or the sites of a test. The other reasons doubt what a moment test can show.
_DECIDABLE_REASONS = frozenset(
    (
        UnresolvedReason.INCONCLUSIVE,
        UnresolvedReason.PARENTS,
        UnresolvedReason.BOUND,
        UnresolvedReason.SUPPORT,
        UnresolvedReason.SAMPLED_GRAPHS,
        UnresolvedReason.MINORITY_OF_SITES,
        UnresolvedReason.ONE_SITE,
        UnresolvedReason.RESIDUAL_PATH,
        UnresolvedReason.RARE_CAUSE,
        UnresolvedReason.NULL_SET,
        UnresolvedReason.UNADJUSTED,
    )
)


def find_site_separations(
    evidence: Evidence, findings: Mapping[Pair, Sequence[Finding[TestKey]]]
) -> dict[Pair, Test]:
    """Return the separating test of each pair of `findings` that has one."""
    summary = evidence.summary
    site_count, do_slopes_differ = describe_sites(evidence, list_joined_tests(evidence))
    if site_count < _MIN_SITE_COUNT or not do_slopes_differ:
        return {}
    searches = [
        _SeparatorSearch(evidence, evidence.tests[pair].key).find_separator()
        for pair, items in findings.items()
        if _DECIDABLE_REASONS.issuperset(item.code for item in items)
        and not evidence.knowledge.is_required[pair]
        # No moment test has the learned shapes, and the challenges decide about a derived variable.
        and not any(summary.has_shapes(end) or end in summary.inputs for end in pair)
    ]
    keys = [key for key in run_searches(evidence.tester, searches) if key]
    return {
        test.key.pair: test
        for test in evidence.omitted_terms.widen_tests(evidence.tester.run_tests(keys))
        if test.verdict == Verdict.INDEPENDENT
        and not (test.is_site_specific or test.is_cross_site)
        and test.upper < compute_notable_effect(summary, *test.key.pair)
    }


class _SeparatorSearch(SetSearch):
    def find_separator(self) -> Steps[TestKey | None]:
        """Try the sets of the challenges, then subsets of the deciding set, and then added neighbours."""
        challenges = self._evidence.open_challenges.get(self._pair, ())
        yield from self._test_sets([frozenset(), self._given, *(test.key.given for test in challenges)])
        if self._records[frozenset()].site_count < _MIN_SITE_COUNT:
            return None
        for start in (self._given, frozenset[int]()):
            if not self._list_separators():
                yield from self._minimize_loss(start, self._given)
        if not self._list_separators():
            start = min(self._records, key=self._compute_loss)
            yield from self._minimize_loss(
                start, self._given.union(self._list_neighbours(includes_one_end=True))
            )
        best = min(self._list_separators(), key=self._compute_loss, default=None)
        if best is None:
            return None
        key = self._create_request(best).key
        return None if (yield from find_excluded_dependence(self._evidence.summary, key)) else key

    def _list_separators(self) -> list[Members]:
        """Few sites may use the level that has the effect, so a pair with levels needs all of its sites."""
        summary = self._evidence.summary
        has_levels = any(len(summary.dictionary.variables[end].levels) > 2 for end in self._pair)
        min_site_count = self._records[frozenset()].site_count if has_levels else _MIN_SITE_COUNT
        limit = compute_notable_effect(summary, *self._pair)
        return [
            members
            for members, record in self._records.items()
            if record.site_count >= min_site_count
            and not (record.is_significant or record.shown_effect)
            and record.effect + record.misfit + parameters.INDEPENDENT_Z * record.error < limit
        ]

    def _compute_loss(self, members: Members) -> float:
        record = self._records.get(members)
        if not record or not record.site_count:
            return math.inf
        bound = max(record.effect, record.shown_effect) + parameters.PRECISION_Z * record.error
        bound += parameters.BIAS_SHARE * record.misfit + parameters.MIN_EFFECT
        return bound * (1 + _MEMBER_COST * len(members)) / math.sqrt(math.sqrt(record.site_count))
