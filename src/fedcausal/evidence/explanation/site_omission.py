"""Repeats a graph's search without one site, from the answers that its bundle holds."""

from msgspec.structs import replace

from fedcausal.discovery.pipeline import build_graph
from fedcausal.evidence.concealment import CONCEALED_FLAG
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.roster import Roster


def list_omitted_sites(graph: GraphDocument, roster: Roster) -> list[str]:
    """Return the sites to repeat the search without: all, or none if some site's answers are withheld."""
    is_concealed = any(CONCEALED_FLAG in edge.flags for edge in graph.edges)
    if is_concealed or roster.plan is None or len(roster.sites) < max(2, len(graph.sites)):
        return []
    return [site.name for site in roster.sites]


def find_adjacent_pairs(
    graph: GraphDocument, inspector: Inspector, omitted_site: str
) -> set[tuple[str, str]]:
    """Return the pairs that are adjacent after a withdrawal of `omitted_site`, which keeps the plan."""
    roster = replace(
        inspector.roster, sites=tuple(s for s in inspector.roster.sites if s.name != omitted_site)
    )
    repeated = build_graph(
        Inspector(roster, inspector.source, DecidedTests(), inspector.thread_count), (), graph.settings
    )
    return {(edge.source, edge.target) for edge in repeated.edges if edge.status == "adjacent"}
