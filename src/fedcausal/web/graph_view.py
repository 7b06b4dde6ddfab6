"""What the browser needs to draw a graph. Evidence for a pair is fetched separately."""

from collections import Counter

import msgspec

from fedcausal.evidence.wording import describe_conflicts
from fedcausal.graph.formats.bends import compute_bends
from fedcausal.graph.formats.layout import HUB_DEGREE, compute_layout
from fedcausal.graph.formats.pairs import format_edge, orient_pair
from fedcausal.protocol.graph_document import Edge, GraphDocument, MarkName
from fedcausal.protocol.roster import ExcludedSite, Roster
from fedcausal.protocol.settings import SearchSettings

_MAX_CONFLICT_COUNT = 100


class Publication(msgspec.Struct, frozen=True):
    search_id: str
    published_at: float
    possibly_not_latest: bool = False


class NodeView(msgspec.Struct, frozen=True):
    name: str
    label: str
    x: float
    y: float
    width: float
    type: str
    site_count: int
    # The number of other variables that some site observes together with this one.
    tested_pair_count: int


class EdgeView(msgspec.Struct, frozen=True):
    source: str
    target: str
    source_mark: MarkName
    target_mark: MarkName
    status: str
    # In the layout of the whole graph; see `compute_bends`.
    bend: float
    # Of the weakest test.
    effect: float | None
    given: tuple[str, ...]
    site_count: int
    flags: tuple[str, ...]


class SiteView(msgspec.Struct, frozen=True):
    name: str
    noisy_record_count: int
    variable_count: int
    cohort_count: int


class GraphView(msgspec.Struct, frozen=True, kw_only=True):
    # None for a reference run, which no coordinator published.
    publication: Publication | None
    roster_version: str
    settings: SearchSettings
    nodes: list[NodeView]
    hub_degree: int = HUB_DEGREE
    edges: list[EdgeView]
    separated_count: int
    never_observed_count: int
    test_count: int
    sites: list[SiteView]
    excluded_sites: tuple[ExcludedSite, ...]
    conflict_count: int
    conflicts: tuple[str, ...]
    notes: tuple[str, ...]
    consistent_graphs: list[list[str]]


def build_graph_view(graph: GraphDocument, roster: Roster, publication: Publication | None) -> GraphView:
    site_counts = Counter(name for site in roster.sites for name in site.variable_names)
    untested_counts = Counter(name for pair in graph.never_observed for name in pair)
    nodes = compute_layout(graph)
    bends = compute_bends(nodes, [orient_pair(edge) for edge in graph.edges])
    return GraphView(
        publication=publication,
        roster_version=graph.roster_version,
        settings=graph.settings,
        nodes=[
            NodeView(
                *node,
                roster.dictionary.get_variable(node.name).type,
                site_counts[node.name],
                len(nodes) - 1 - untested_counts[node.name],
            )
            for node in nodes
        ],
        edges=list(map(_build_edge_view, graph.edges, bends)),
        separated_count=len(graph.separated),
        never_observed_count=len(graph.never_observed),
        test_count=graph.test_count,
        sites=[
            SiteView(site.name, site.noisy_record_count, len(site.variable_names), len(site.cohorts))
            for site in roster.sites
        ],
        excluded_sites=graph.excluded_sites,
        conflict_count=len(graph.conflicts),
        conflicts=describe_conflicts(graph.conflicts, _MAX_CONFLICT_COUNT),
        notes=graph.notes,
        consistent_graphs=[[format_edge(orient_pair(e)) for e in edges] for edges in graph.consistent_graphs],
    )


def _build_edge_view(edge: Edge, bend: float) -> EdgeView:
    if test := edge.weakest_test:
        return EdgeView(*orient_pair(edge), bend, test.effect, test.key.given, test.site_count, edge.flags)
    return EdgeView(*orient_pair(edge), bend, None, (), 0, edge.flags)
