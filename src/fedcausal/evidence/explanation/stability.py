"""Whether an edge survives leaving out one site, or other thresholds.

Each edge's weakest, adjusted and unadjusted tests are combined and judged again, by the search's own rules.
`assess_edges` also repeats the search without each site, and only it calls an edge stable. Marks are not
assessed.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from msgspec.structs import replace

from fedcausal.evidence.concealment import Concealment
from fedcausal.evidence.releases import is_recomputable
from fedcausal.graph.phrases import join_names
from fedcausal.independence.parameters import NOTABLE_Z
from fedcausal.protocol.graph_document import Edge, GraphDocument, TestKey, VerdictName
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.tester import Verdict

if TYPE_CHECKING:
    from fedcausal.independence.description import TestDescription
    from fedcausal.independence.inspection import Inspector


class ThresholdVerdict(msgspec.Struct, frozen=True):
    alpha: float
    min_effect: float
    verdict: VerdictName


class EdgeStability(msgspec.Struct, frozen=True):
    test: TestKey
    site_count: int
    # Without any one of these sites, a repeated search does not call the pair adjacent. If no search was
    # repeated: one of the edge's tests is then under or near its threshold.
    critical_sites: tuple[str, ...]
    # The smallest lower bound of the effect when one site is left out. None without site effects.
    lowest_bound_without_site: float | None
    threshold_verdicts: tuple[ThresholdVerdict, ...]
    # Whether the test is dependent with all sites, under the graph's thresholds.
    is_dependent: bool = True
    # The critical sites that a repeated search shows.
    search_critical_sites: tuple[str, ...] = ()
    # The number of sites that the search was repeated without.
    repeat_count: int = 0
    # False if only the edge's own tests were checked. They do not tell whether it needs a site.
    is_complete: bool = False

    @property
    def failed_thresholds(self) -> list[ThresholdVerdict]:
        return [entry for entry in self.threshold_verdicts if entry.verdict != "dependent"]

    @property
    def has_failure(self) -> bool:
        return self.site_count == 0 or bool(self.critical_sites or self.failed_thresholds)

    @property
    def is_stable(self) -> bool:
        return self.is_complete and not self.has_failure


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


def can_describe_test(key: TestKey, inspector: "Inspector", concealment: Concealment) -> bool:
    return not concealment.covers_test(key) and (key.method != "family" or inspector.has_families)


def assess_edges(
    graph: GraphDocument, inspector: "Inspector", concealment: Concealment | None = None
) -> list[EdgeStability]:
    """Return the verdict on each adjacent pair. A graph of another test code version has no entries."""
    from fedcausal.evidence.explanation.site_omission import find_adjacent_pairs, list_omitted_sites

    edges = graph.edges if is_recomputable(inspector.roster) else ()
    entries = assess_adjacencies(
        edges, graph.settings.thresholds, inspector, {}, concealment or Concealment()
    )
    sites = list_omitted_sites(graph, inspector.roster) if entries else []
    adjacent_pairs = {site: find_adjacent_pairs(graph, inspector, site) for site in sites}
    is_complete = bool(sites) or len(graph.sites) == 1
    return [replace(_add_search_results(entry, adjacent_pairs), is_complete=is_complete) for entry in entries]


def _add_search_results(
    entry: EdgeStability, adjacent_pairs: Mapping[str, Collection[tuple[str, str]]]
) -> EdgeStability:
    """`adjacent_pairs` is by omitted site."""
    if not adjacent_pairs:
        return entry
    sites = tuple(site for site, pairs in adjacent_pairs.items() if (entry.test.x, entry.test.y) not in pairs)
    return replace(entry, critical_sites=sites, search_critical_sites=sites, repeat_count=len(adjacent_pairs))


def assess_adjacencies(
    edges: Sequence[Edge],
    thresholds: Thresholds,
    inspector: "Inspector",
    known_descriptions: Mapping[TestKey, "TestDescription"],
    concealment: Concealment,
) -> list[EdgeStability]:
    """A required edge has no entry, because no site and no threshold can remove it.

    An edge has none either if `can_describe_test` is false for one of its tests.
    """
    groups = [
        list(dict.fromkeys([key, edge.adjusted_test or key, TestKey(key.x, key.y)]))
        for edge in edges
        if "required" not in edge.flags
        for key in list_adjacency_keys([edge])
    ]
    groups = [
        group for group in groups if all(can_describe_test(key, inspector, concealment) for key in group)
    ]
    keys = [key for group in groups for key in group]
    missing_keys = [key for key in keys if key not in known_descriptions]
    descriptions = {**known_descriptions, **inspector.describe_tests(missing_keys)}
    entries = assess_tests([descriptions[key] for key in keys], thresholds, inspector)
    by_key = {entry.test: entry for entry in entries}
    return [_merge_entries([by_key[key] for key in group]) for group in groups]


def _merge_entries(entries: Sequence[EdgeStability]) -> EdgeStability:
    """`entries` starts with the weakest test. Another test counts if it is dependent with all sites."""
    weakest = entries[0]
    entries = [weakest, *(entry for entry in entries[1:] if entry.is_dependent)]
    bounds = [item.lowest_bound_without_site for item in entries]
    return replace(
        weakest,
        critical_sites=tuple(sorted({site for entry in entries for site in entry.critical_sites})),
        lowest_bound_without_site=min((bound for bound in bounds if bound is not None), default=None),
        threshold_verdicts=tuple(
            next((item for item in column if item.verdict != "dependent"), column[0])
            for column in zip(*(entry.threshold_verdicts for entry in entries), strict=True)
        ),
    )


def assess_tests(
    descriptions: Sequence["TestDescription"], thresholds: Thresholds, inspector: "Inspector"
) -> list[EdgeStability]:
    keys = [description.key for description in descriptions]
    columns = [
        [
            ThresholdVerdict(other.alpha, other.min_effect, verdict)
            for verdict in inspector.find_verdicts(keys, other)
        ]
        for other in (thresholds, *list_stricter_thresholds(thresholds))
    ]
    records = [item.omission_records for item in descriptions]
    omissions, shrunk = (inspector.judge_records(records, thresholds, count) for count in (0, 1))
    entries = []
    for description, outcomes, shrunk_outcomes, (own, *stricter) in zip(
        descriptions, omissions, shrunk, zip(*columns, strict=True), strict=True
    ):
        # A dependent test within this margin of the threshold can leave its edge unresolved.
        margins = np.maximum(NOTABLE_Z * outcomes.noise_error, outcomes.error)
        is_lost = outcomes.effect_lower <= thresholds.min_effect + margins
        is_lost |= shrunk_outcomes.verdict != Verdict.DEPENDENT
        is_dependent, sites = own.verdict == "dependent", description.sites
        entries.append(
            EdgeStability(
                description.key,
                len(sites),
                tuple(sites[row].site for row in np.flatnonzero(is_lost & is_dependent)),
                min(outcomes.effect_lower.tolist(), default=None),
                tuple(stricter),
                is_dependent,
            )
        )
    return entries


def _name_any_site(sites: Sequence[str]) -> str:
    return join_names(sites) if len(sites) == 1 else f"any one of {join_names(sites)}"


def describe_stability(stability: EdgeStability) -> list[str]:
    if not stability.is_dependent:
        return ["The weakest test shows no dependence even with all sites. The edge rests on other tests."]
    sentences = []
    if stability.critical_sites and stability.repeat_count:
        names = _name_any_site(stability.critical_sites)
        sentences.append(f"A search without {names} does not find the pair adjacent.")
    elif stability.repeat_count:
        sentences.append(
            f"A search without any one of the {stability.repeat_count} sites finds the edge too."
        )
    elif stability.site_count <= 1:
        sentences.append("The weakest test rests on one site, so no site can be left out of it.")
    elif stability.critical_sites:
        sentences.append(
            f"Without {_name_any_site(stability.critical_sites)}, one of the edge's tests is under or "
            "near its threshold. A search often finds such an edge through other tests."
        )
    else:
        bound = math.floor(1000 * (stability.lowest_bound_without_site or 0)) / 1000
        sentences.append(
            f"The edge's tests stay dependent without any one of their {stability.site_count} sites: "
            f"its strength stays above {bound:.3f}."
        )
    failed = stability.failed_thresholds
    entries = [f"alpha {e.alpha:g} with minimum effect {e.min_effect:g}" for e in failed]
    sentences.append(
        f"It would not count as dependent at {'; nor at '.join(entries)}."
        if failed
        else "It holds with alpha 100 times smaller, and with the minimum effect doubled."
    )
    if not stability.is_complete:
        sentences.append(
            "This covers only the edge's own tests, which do not tell whether the edge needs a site. "
            "`fedcausal graph stability` decides that by a search without each site, unless one withholds "
            "its evidence."
        )
    return sentences
