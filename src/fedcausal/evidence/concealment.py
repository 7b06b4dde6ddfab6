"""Removes every statistic that depends on a site whose steward withholds its evidence.

A statistic over several sites is not safe either: the other sites' answers can be subtracted from it. So the
rule is by pair. If a withheld site holds both variables, only the pair's verdicts, marks and support remain.

The tests of other pairs read the summary that is pooled over all sites. So a moment test is also concealed if
the site holds any two of its variables, and every family test is. A separation's bound is rounded up.

A site's size is public. Its size in a population gives a prevalence, so that count is set to 0.
"""

from collections.abc import Collection
from itertools import combinations
from typing import TypeVar

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from fedcausal.discovery.checks.finding import SITE_REASON_PREFIX
from fedcausal.independence.site_differences import NOTE_PREFIX
from fedcausal.protocol.graph_document import (
    Edge,
    GraphDocument,
    Separation,
    SiteRecords,
    TestKey,
    TestSummary,
)
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.tester import Method, TestBatch

CONCEALED_FLAG = "concealed"
_FLAGS_ABOUT_SITES = ("heterogeneous", "site_specific")
# The note has the sum of all sites' record counts.
_SAMPLE_NOTE_PREFIX = "The regressions of the query plan use about"
_CONCEALED_REASON = "the tests show neither a dependence nor its absence"
_STATISTICS = ("effect", "effect_lower", "effect_upper", "log_p", "record_count", "heterogeneity")

# A concealed pair has verdicts under these thresholds only. Under any, a bisection would find its statistic.
_STANDARD_ALPHAS = (0.05, 0.01, 0.001)
_STANDARD_MIN_EFFECTS = (0.0, 0.002, 0.01, 0.02, 0.05, 0.1, 0.2)
STANDARD_THRESHOLDS_TEXT = (
    f"an alpha among {_STANDARD_ALPHAS}, a min_effect among {_STANDARD_MIN_EFFECTS} and the default "
    "max_undetected_effect"
)

# The first test code version whose tests read the pooled summary.
_FIRST_POOLED_VERSION = 8

FindingT = TypeVar("FindingT", bound=Edge | Separation)


class Concealment:
    def __init__(self, roster: Roster | None = None, withheld_sites: Collection[str] = ()) -> None:
        sites = [site for site in roster.sites if site.name in withheld_sites] if roster else []
        self.withheld_sites = tuple(site.name for site in sites)
        self._uncounted_sites = frozenset(withheld_sites if roster and roster.dictionary.population else ())
        self._is_pooled = bool(roster and sites and roster.test_code_version >= _FIRST_POOLED_VERSION)
        # For each variable of the dictionary, in order: the bitset of the withheld sites that hold it.
        self._holders = dict.fromkeys(roster.dictionary.names if roster else (), 0)
        for index, site in enumerate(sites):
            for name in site.variable_names & self._holders.keys():
                self._holders[name] |= 1 << index

    def covers_pair(self, x: str, y: str) -> bool:
        return bool(self._holders.get(x, 0) & self._holders.get(y, 0))

    def covers_test(self, key: TestKey) -> bool:
        if not self._is_pooled:
            return self.covers_pair(key.x, key.y)
        pairs = combinations((key.x, key.y, *key.given), 2)
        return key.method == "family" or any(self.covers_pair(*pair) for pair in pairs)

    def find_covered_tests(self, batch: TestBatch) -> NDArray[np.bool_]:
        """Return `covers_test` of each row."""
        is_covered = np.full(len(batch), self._is_pooled and batch.method == Method.FAMILY)
        if self.withheld_sites:
            # The last entry is for the index NO_VARIABLE.
            holders = np.array([*self._holders.values(), 0], object)
            earlier_holders = holders[batch.x]
            for column in (batch.y, *(batch.z.T if self._is_pooled else ())):
                is_covered |= (earlier_holders & holders[column]).astype(bool)
                earlier_holders |= holders[column]
        return is_covered

    def conceal_test(self, test: TestSummary, has_verdict: bool = True) -> TestSummary:
        if not self.covers_test(test.key):
            return test
        if not has_verdict:
            test = replace(test, verdict="concealed", flags=())
        return replace(test, flags=_conceal_flags(test.flags), **dict.fromkeys(_STATISTICS))

    def conceal_roster(self, roster: Roster) -> Roster:
        return roster.remove_record_counts(self._uncounted_sites) if self._uncounted_sites else roster

    def conceal_graph(self, graph: GraphDocument) -> GraphDocument:
        if not self.withheld_sites:
            return graph
        # A note of the data check compares one site's values with the other sites'.
        prefixes = (NOTE_PREFIX, _SAMPLE_NOTE_PREFIX) if self._uncounted_sites else (NOTE_PREFIX,)
        bounded_pairs = tuple(pair for pair in graph.bounded_pairs or () if not self.covers_pair(*pair))
        return replace(
            self.conceal_record_counts(graph),
            bounded_pairs=bounded_pairs or UNSET,
            edges=tuple(map(self.conceal_finding, graph.edges)),
            separated=tuple(map(self.conceal_finding, graph.separated)),
            notes=tuple(note for note in graph.notes if not note.startswith(prefixes)),
            consistent_graphs=tuple(
                tuple(map(self.conceal_finding, part)) for part in graph.consistent_graphs
            ),
        )

    def conceal_record_counts(self, graph: GraphDocument) -> GraphDocument:
        if not (self._uncounted_sites and graph.site_records):
            return graph
        site_records = (
            SiteRecords(site.name, 0, site.waiting) if site.name in self._uncounted_sites else site
            for site in graph.site_records
        )
        return replace(graph, site_records=tuple(site_records))

    def conceal_finding(self, finding: FindingT) -> FindingT:
        if isinstance(finding, Separation):
            if self.covers_pair(finding.x, finding.y):
                return replace(finding, effect_upper=1.0, site_specific=False)
            bound = next((value for value in _STANDARD_MIN_EFFECTS if value >= finding.effect_upper), 1.0)
            return replace(finding, effect_upper=bound) if self._is_pooled else finding
        test = finding.weakest_test and self.conceal_test(finding.weakest_test)
        if self.covers_pair(finding.source, finding.target):
            reason = finding.status_reason
            reason = _CONCEALED_REASON if reason.startswith(SITE_REASON_PREFIX) else reason
            return replace(
                finding, weakest_test=test, flags=_conceal_flags(finding.flags), status_reason=reason
            )
        return finding if test is finding.weakest_test else replace(finding, weakest_test=test)


def list_plan_withholders(roster: Roster, withheld_sites: Collection[str]) -> list[str]:
    """Return the withheld sites that the plan was derived from. With any, a bundle has no plan."""
    return [name for name in roster.list_plan_contributors() if name in withheld_sites]


def is_standard(thresholds: Thresholds) -> bool:
    return (
        thresholds.alpha in _STANDARD_ALPHAS
        and thresholds.min_effect in _STANDARD_MIN_EFFECTS
        and thresholds.max_undetected_effect == Thresholds().max_undetected_effect
    )


def _conceal_flags(flags: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(sorted({CONCEALED_FLAG, *flags}.difference(_FLAGS_ABOUT_SITES)))
