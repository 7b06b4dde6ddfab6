"""Whether an edge survives leaving out one site, or other thresholds.

Each edge's weakest test is evaluated again. The search is not repeated, so marks are not assessed.
"""

from collections.abc import Sequence
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from fedcausal.evidence.releases import is_recomputable
from fedcausal.evidence.wording import join_names
from fedcausal.protocol.graph_document import Edge, GraphDocument, TestKey, VerdictName
from fedcausal.protocol.settings import Thresholds

if TYPE_CHECKING:
    from fedcausal.method.description import TestDescription
    from fedcausal.method.inspection import Inspector


class ThresholdVerdict(msgspec.Struct, frozen=True):
    alpha: float
    min_effect: float
    verdict: VerdictName


class EdgeStability(msgspec.Struct, frozen=True):
    test: TestKey
    site_count: int
    # Without any one of these sites, the effect is no longer credibly above `min_effect`.
    critical_sites: tuple[str, ...]
    # The smallest lower bound of the effect when one site is left out. None without site effects.
    lowest_bound_without_site: float | None
    threshold_verdicts: tuple[ThresholdVerdict, ...]

    @property
    def failed_thresholds(self) -> list[ThresholdVerdict]:
        return [entry for entry in self.threshold_verdicts if entry.verdict != "dependent"]

    @property
    def is_stable(self) -> bool:
        return self.site_count > 0 and not self.critical_sites and not self.failed_thresholds


def list_stricter_thresholds(thresholds: Thresholds) -> list[Thresholds]:
    """Looser thresholds cannot turn a dependent test into an independent one."""
    alpha, min_effect = thresholds.alpha, thresholds.min_effect
    base_effect = min_effect or Thresholds().min_effect
    return [
        *(replace(thresholds, alpha=alpha / divisor) for divisor in (10, 100)),
        *(replace(thresholds, min_effect=min(0.99, factor * base_effect)) for factor in (1.5, 2)),
    ]


def list_adjacency_keys(edges: Sequence[Edge]) -> list[TestKey]:
    """Return the weakest test of each adjacent pair, unless it is concealed."""
    tests = (edge.weakest_test for edge in edges if edge.status == "adjacent")
    return [test.key for test in tests if test and test.effect is not None]


def assess_edges(graph: GraphDocument, inspector: "Inspector") -> list[EdgeStability]:
    """A graph of another test code version has no entries."""
    keys = list_adjacency_keys(graph.edges) if is_recomputable(inspector.roster) else []
    descriptions = inspector.describe_tests(keys)
    return assess_tests([descriptions[key] for key in keys], graph.settings.thresholds, inspector)


def assess_tests(
    descriptions: Sequence["TestDescription"], thresholds: Thresholds, inspector: "Inspector"
) -> list[EdgeStability]:
    keys = [description.key for description in descriptions]
    columns = [
        [
            ThresholdVerdict(other.alpha, other.min_effect, verdict)
            for verdict in inspector.find_verdicts(keys, other)
        ]
        for other in list_stricter_thresholds(thresholds)
    ]
    entries = []
    for description, verdicts in zip(descriptions, zip(*columns, strict=True), strict=True):
        bounds = {site.site: site.effect_lower_without_site for site in description.sites}
        critical_sites = tuple(site for site, bound in bounds.items() if bound <= thresholds.min_effect)
        entries.append(
            EdgeStability(
                description.key, len(bounds), critical_sites, min(bounds.values(), default=None), verdicts
            )
        )
    return entries


def describe_stability(stability: EdgeStability) -> list[str]:
    sentences = []
    if stability.site_count <= 1:
        sentences.append("The weakest test rests on one site, so no site can be left out of it.")
    elif sites := stability.critical_sites:
        names = join_names(sites) if len(sites) == 1 else f"any one of {join_names(sites)}"
        sentences.append(f"Without {names}, the effect is no longer credibly above the minimum.")
    else:
        sentences.append(
            f"The edge holds without any one of the weakest test's {stability.site_count} sites: "
            f"its strength stays above {stability.lowest_bound_without_site:.3f}."
        )
    failed = stability.failed_thresholds
    entries = [f"alpha {e.alpha:g} with minimum effect {e.min_effect:g}" for e in failed]
    sentences.append(
        f"It would not count as dependent at {'; nor at '.join(entries)}."
        if failed
        else "It holds with alpha 100 times smaller, and with the minimum effect doubled."
    )
    return sentences
