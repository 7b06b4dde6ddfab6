"""Separates an unresolved pair by a set that leaves no effect at any of several sites whose slopes differ.

There the order and the parents are unreliable, and a measurement error joins many pairs at a few sites. But a
set that cancels an edge at one site does not cancel it at the others. See journal/site-replication.md.
"""

import math
from collections.abc import Mapping, Sequence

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
# A member that few sites hold may explain up to this multiple of what it explains there at the other sites.
_MAX_EFFECT_RATIO = 2.0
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
        if best is None or (yield from self._omits_dependent_sites(best)):
            return None
        return self._create_request(best).key

    def _omits_dependent_sites(self, members: Members) -> Steps[bool]:
        """Return whether a notable effect vanishes only because the sites that show it lack one of `members`.

        Then the holders of those members have little effect without them either.
        """
        universal = frozenset(item for item in members if self._is_universal[item])
        if universal == members:
            return False
        requests = [self._create_request(members - {item}, item) for item in sorted(members - universal)]
        everywhere, *holders = yield [self._create_request(universal), *requests]
        explained = max(max(item.effect, item.shown_effect) * item.is_significant for item in holders)
        limit = compute_notable_effect(self._evidence.summary, *self._pair)
        return everywhere.shown_effect > max(limit, _MAX_EFFECT_RATIO * explained)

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
