"""What the browser needs to draw a graph. Evidence for a pair is fetched separately."""

from collections import Counter

import msgspec

from fedcausal.evidence.description.groups import describe_grouping_obstacle
from fedcausal.evidence.wording import describe_conflicts
from fedcausal.export.layout.bends import compute_bends
from fedcausal.export.layout.drawing import compute_layout
from fedcausal.export.layout.geometry import HUB_DEGREE
from fedcausal.graph.pairs import format_edge, orient_pair
from fedcausal.protocol.dictionary_types import get_declared_type
from fedcausal.protocol.graph_document import Edge, Grade, GraphDocument, MarkName
from fedcausal.protocol.roster import Roster
from fedcausal.web.provenance import (
    Provenance,
    Publication,
    append_population,
    build_provenance,
    create_roster,
    describe_origin,
    describe_settings,
)

_MAX_CONFLICT_COUNT = 100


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
    # As in variables.csv, where `type` has an event as binary, and a count or a date as continuous.
    declared_type: str
    can_define_groups: bool


class Leaning(msgspec.Struct, frozen=True):
    """The tail or arrowhead that most replicates give at one end of an edge, and their share."""

    mark: MarkName
    support: float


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
    # As in `Edge`. None where the graph does not record them. A required edge does not rest on support.
    support: float | None
    grade: Grade | None
    source_leaning: Leaning | None
    target_leaning: Leaning | None


class GraphView(Provenance, frozen=True, kw_only=True):
    origin: str
    settings_description: str
    roster_html: str
    nodes: list[NodeView]
    hub_degree: int = HUB_DEGREE
    edges: list[EdgeView]
    separated_count: int
    never_observed_count: int
    test_count: int
    conflict_count: int
    conflicts: tuple[str, ...]
    notes: tuple[str, ...]
    consistent_graphs: list[list[str]]


def build_graph_view(graph: GraphDocument, roster: Roster, publication: Publication | None) -> GraphView:
    site_counts = Counter(name for site in roster.sites for name in site.variable_names)
    untested_counts = Counter(name for pair in graph.never_observed for name in pair)
    nodes = compute_layout(graph)
    bends = compute_bends(nodes, [orient_pair(edge) for edge in graph.edges])
    provenance = build_provenance(graph, roster, publication)
    return GraphView(
        **msgspec.structs.asdict(provenance),
        origin=append_population(describe_origin(publication), provenance),
        settings_description=describe_settings(graph.settings),
        roster_html=str(create_roster(provenance)),
        nodes=[
            NodeView(
                *node,
                roster.dictionary.get_variable(node.name).type,
                site_counts[node.name],
                len(nodes) - 1 - untested_counts[node.name],
                get_declared_type(roster.dictionary, roster.dictionary.get_variable(node.name)),
                not describe_grouping_obstacle(roster.dictionary, node.name),
            )
            for node in nodes
        ],
        edges=list(map(_build_edge_view, graph.edges, bends)),
        separated_count=len(graph.separated),
        never_observed_count=len(graph.never_observed),
        test_count=graph.test_count,
        conflict_count=len(graph.conflicts),
        conflicts=describe_conflicts(graph.conflicts, _MAX_CONFLICT_COUNT),
        notes=graph.notes,
        consistent_graphs=[[format_edge(orient_pair(e)) for e in edges] for edges in graph.consistent_graphs],
    )


def _build_edge_view(edge: Edge, bend: float) -> EdgeView:
    pair, test = orient_pair(edge), edge.weakest_test
    leanings = {
        edge.source: _build_leaning(edge.source_leaning, edge.source_support),
        edge.target: _build_leaning(edge.target_leaning, edge.target_support),
    }
    return EdgeView(
        *pair,
        bend=bend,
        effect=test.effect if test and test.verdict != "untestable" else None,
        given=test.key.given if test else (),
        site_count=test.site_count if test else 0,
        flags=edge.flags,
        support=None if "required" in edge.flags else edge.support,
        grade=edge.grade,
        source_leaning=leanings[pair.source],
        target_leaning=leanings[pair.target],
    )


def _build_leaning(mark: MarkName | None, support: float | None) -> Leaning | None:
    return None if mark is None or support is None else Leaning(mark, support)
