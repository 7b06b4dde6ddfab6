"""Repeats a graph's search without one site, from the answers that its bundle holds."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fedcausal.discovery.availability import Availability
from fedcausal.discovery.pipeline import build_graph
from fedcausal.evidence.bundle.stored_answers import remove_sites
from fedcausal.evidence.concealment import CONCEALED_FLAG
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.answers import AnswerKey
from fedcausal.protocol.graph_document import GraphDocument, TestKey
from fedcausal.protocol.roster import Roster


def list_omitted_sites(graph: GraphDocument, roster: Roster) -> list[str]:
    """Return the sites to repeat the search without: all, or none if some site's answers are withheld."""
    is_concealed = any(CONCEALED_FLAG in edge.flags for edge in graph.edges)
    if is_concealed or len(roster.sites) < max(2, len(graph.sites)):
        return []
    return [site.name for site in roster.sites]


def find_adjacent_pairs(
    graph: GraphDocument, inspector: Inspector, omitted_site: str
) -> set[tuple[str, str]]:
    """Return the pairs that are adjacent without `omitted_site`. No test is stored and no site is asked."""

    def select_skipped_tests(tests: Mapping[TestKey, Sequence[AnswerKey]]) -> list[TestKey]:
        list_answer_keys = inspector.load_engine().row_level.list_answer_keys
        decided = inspector.find_tests(list(tests), graph.settings.thresholds)
        return [
            key
            for key, test in zip(tests, decided, strict=True)
            if test is None or not set(tests[key]).issubset(list_answer_keys(key))
        ]

    roster = remove_sites(inspector.roster, [omitted_site])
    repeated = build_graph(
        Inspector(roster, inspector.source, DecidedTests(), inspector.thread_count),
        (),
        # Under this kind, a skipped test does not itself make its pair unresolved.
        replace(graph.settings, kind="exploratory"),
        availability=Availability(select_skipped_tests=select_skipped_tests),
    )
    return {(edge.source, edge.target) for edge in repeated.edges if edge.status == "adjacent"}
