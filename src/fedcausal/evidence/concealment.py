"""Removes every statistic that depends on a site whose steward withholds its evidence.

A statistic over several sites is not safe either: the other sites' answers can be subtracted from it. So the
rule is by pair. If a withheld site holds both variables, only the pair's verdicts, marks and support remain.
"""

from collections.abc import Collection
from typing import TYPE_CHECKING, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedcausal.protocol.graph_document import Edge, GraphDocument, Separation, TestSummary
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import Thresholds

if TYPE_CHECKING:
    from fedcausal.protocol.tester import TestBatch

CONCEALED_FLAG = "concealed"
_FLAGS_ABOUT_SITES = ("heterogeneous", "site_specific")
_STATISTICS = ("effect", "effect_lower", "effect_upper", "log_p", "record_count", "heterogeneity")

# A concealed pair has verdicts under these thresholds only. Under any, a bisection would find its statistic.
_STANDARD_ALPHAS = (0.05, 0.01, 0.001)
_STANDARD_MIN_EFFECTS = (0.0, 0.002, 0.01, 0.02, 0.05, 0.1, 0.2)
STANDARD_THRESHOLDS_TEXT = (
    f"an alpha among {_STANDARD_ALPHAS}, a min_effect among {_STANDARD_MIN_EFFECTS} and the default "
    "max_undetected_effect"
)

FindingT = TypeVar("FindingT", bound=Edge | Separation)


class Concealment:
    def __init__(self, roster: Roster | None = None, withheld_sites: Collection[str] = ()) -> None:
        sites = [site for site in roster.sites if site.name in withheld_sites] if roster else []
        self.withheld_sites = tuple(site.name for site in sites)
        # For each variable of the dictionary, in order: the bitset of the withheld sites that hold it.
        self._holders = dict.fromkeys(roster.dictionary.names if roster else (), 0)
        for index, site in enumerate(sites):
            for name in site.variable_names & self._holders.keys():
                self._holders[name] |= 1 << index

    def covers_pair(self, x: str, y: str) -> bool:
        return bool(self._holders.get(x, 0) & self._holders.get(y, 0))

    def find_covered_tests(self, batch: "TestBatch") -> NDArray[np.bool_]:
        if not self.withheld_sites:
            return np.zeros(len(batch), bool)
        holders = np.array(list(self._holders.values()), object)
        return (holders[batch.x] & holders[batch.y]).astype(bool)

    def conceal_test(self, test: TestSummary, has_verdict: bool = True) -> TestSummary:
        if not self.covers_pair(test.key.x, test.key.y):
            return test
        if not has_verdict:
            test = replace(test, verdict="concealed", flags=())
        return replace(test, flags=_conceal_flags(test.flags), **dict.fromkeys(_STATISTICS))

    def conceal_graph(self, graph: GraphDocument) -> GraphDocument:
        if not self.withheld_sites:
            return graph
        return replace(
            graph,
            edges=tuple(map(self.conceal_finding, graph.edges)),
            separated=tuple(map(self.conceal_finding, graph.separated)),
            consistent_graphs=tuple(
                tuple(map(self.conceal_finding, part)) for part in graph.consistent_graphs
            ),
        )

    def conceal_finding(self, finding: FindingT) -> FindingT:
        if isinstance(finding, Separation):
            is_covered = self.covers_pair(finding.x, finding.y)
            return replace(finding, effect_upper=1.0, site_specific=False) if is_covered else finding
        if not self.covers_pair(finding.source, finding.target):
            return finding
        test = finding.weakest_test and self.conceal_test(finding.weakest_test)
        return replace(finding, weakest_test=test, flags=_conceal_flags(finding.flags))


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
