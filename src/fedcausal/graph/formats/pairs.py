"""The pairs of a graph that are not separated, and the notation for their marks."""

from typing import Literal, NamedTuple

from fedcausal.protocol.graph_document import Edge, GraphDocument, MarkName

PairStatus = Literal["adjacent", "unresolved", "separated", "never_observed"]

_LEFT_SYMBOLS = {"tail": "-", "arrow": "<", "circle": "o"}
_RIGHT_SYMBOLS = {"tail": "-", "arrow": ">", "circle": "o"}
_MARK_RANKS = {"tail": 0, "circle": 1, "arrow": 2}


class Pair(NamedTuple):
    source: str
    target: str
    source_mark: MarkName
    target_mark: MarkName
    status: PairStatus


def format_marks(source_mark: MarkName, target_mark: MarkName) -> str:
    """Return Tetrad's notation, such as `o->`."""
    return f"{_LEFT_SYMBOLS[source_mark]}-{_RIGHT_SYMBOLS[target_mark]}"


def format_edge(edge: Edge | Pair) -> str:
    return f"{edge.source} {format_marks(edge.source_mark, edge.target_mark)} {edge.target}"


def orient_pair(edge: Edge) -> Pair:
    """Order the ends so that the marks read `-->`, `o->` or `--o`, never their mirror images."""
    if _MARK_RANKS[edge.source_mark] > _MARK_RANKS[edge.target_mark]:
        return Pair(edge.target, edge.source, edge.target_mark, edge.source_mark, edge.status)
    return Pair(edge.source, edge.target, edge.source_mark, edge.target_mark, edge.status)


def list_pairs(graph: GraphDocument) -> list[Pair]:
    """Return the adjacent, unresolved and never-observed pairs. The last have two circles."""
    never_observed = [Pair(x, y, "circle", "circle", "never_observed") for x, y in graph.never_observed]
    return [orient_pair(edge) for edge in graph.edges] + never_observed
