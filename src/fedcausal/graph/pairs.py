"""The pairs of a graph that are not separated, and the notation for their marks."""

import re
import unicodedata
from typing import Literal, NamedTuple

from fedcausal.protocol.graph_document import Edge, GraphDocument, MarkName

PairStatus = Literal["adjacent", "unresolved", "separated", "never_observed"]

SUPPORT_ATTRIBUTES = (
    *("support", "grade", "source_leaning", "source_support", "target_leaning", "target_support"),
    *("doubtful_given", "doubtful_method"),
)

_LEFT_SYMBOLS = {"tail": "-", "arrow": "<", "circle": "o"}
_RIGHT_SYMBOLS = {"tail": "-", "arrow": ">", "circle": "o"}
_MARK_RANKS = {"tail": 0, "circle": 1, "arrow": 2}
_RIGHT_TO_LEFT_CLASSES = ("R", "AL", "AN")
_DIRECTION_CONTROLS = re.compile("[\u202a-\u202e\u2066-\u2069]")


class Pair(NamedTuple):
    source: str
    target: str
    source_mark: MarkName
    target_mark: MarkName
    status: PairStatus


def format_marks(source_mark: MarkName, target_mark: MarkName) -> str:
    """Return Tetrad's notation, such as `o->`."""
    return f"{_LEFT_SYMBOLS[source_mark]}-{_RIGHT_SYMBOLS[target_mark]}"


def isolate_name(name: str) -> str:
    """Keep a right-to-left name from reordering the text around it, which would reverse an arrow."""
    if name.isascii():
        return name
    name = _DIRECTION_CONTROLS.sub(lambda match: ascii(match[0])[1:-1], name)
    if not any(unicodedata.bidirectional(character) in _RIGHT_TO_LEFT_CLASSES for character in name):
        return name
    # The marks serve terminals that predate isolates.
    return f"\N{LRM}\N{FSI}{name}\N{PDI}\N{LRM}"


def format_edge(edge: Edge | Pair) -> str:
    marks = format_marks(edge.source_mark, edge.target_mark)
    return f"{isolate_name(edge.source)} {marks} {isolate_name(edge.target)}"


def format_support(share: float | None) -> str:
    """Round down, so that only every replicate gives 100%."""
    return "" if share is None else f"{int(100 * share + 1e-4)}%"


def get_end_support(edge: Edge, variable: str) -> tuple[MarkName | None, float | None]:
    """Return the leaning at the end at `variable`, and its support."""
    if variable == edge.source:
        return edge.source_leaning, edge.source_support
    return edge.target_leaning, edge.target_support


def format_leaning(edge: Edge, first: str) -> str | None:
    """Return the marks that most replicates give, starting at `first`. None if the graph has no support."""
    if edge.support is None:
        return None
    marks = edge.source_leaning or edge.source_mark, edge.target_leaning or edge.target_mark
    return format_marks(*marks) if first == edge.source else format_marks(*reversed(marks))


def format_mark_support(edge: Edge) -> str:
    """Return the leaning between its two shares, such as `62% --> 97%`, in the order of `orient_pair`."""
    pair = orient_pair(edge)
    first, second = (format_support(get_end_support(edge, name)[1]) for name in (pair.source, pair.target))
    return f"{first} {format_leaning(edge, pair.source)} {second}".strip() if first or second else ""


def list_support_attributes(edge: Edge) -> dict[str, str | float]:
    """Return those of `SUPPORT_ATTRIBUTES` that the edge has, for the ends in the order of `orient_pair`."""
    pair, test = orient_pair(edge), edge.doubtful_test
    values: list[str | float | None] = [
        edge.support,
        edge.grade,
        *get_end_support(edge, pair.source),
        *get_end_support(edge, pair.target),
    ]
    values += ["|".join(test.given), test.method] if test else [None, None]
    return {name: value for name, value in zip(SUPPORT_ATTRIBUTES, values, strict=True) if value is not None}


def orient_pair(edge: Edge) -> Pair:
    """Order the ends so that the marks read `-->`, `o->` or `--o`, never their mirror images."""
    if _MARK_RANKS[edge.source_mark] > _MARK_RANKS[edge.target_mark]:
        return Pair(edge.target, edge.source, edge.target_mark, edge.source_mark, edge.status)
    return Pair(edge.source, edge.target, edge.source_mark, edge.target_mark, edge.status)


def describe_support(edge: Edge) -> str:
    """Return a short text for a label or a comment. It is empty for a graph without support values."""
    test, leaning = edge.doubtful_test, format_mark_support(edge)
    parts = [
        edge.grade,
        edge.support is not None and f"support {format_support(edge.support)}",
        leaning and f"leaning {leaning}",
        test and f"doubtful test given [{', '.join(map(isolate_name, test.given))}]",
    ]
    return ", ".join(part for part in parts if isinstance(part, str) and part)


def list_pairs(graph: GraphDocument) -> list[Pair]:
    """Return the adjacent, unresolved and never-observed pairs. The last have two circles."""
    never_observed = [Pair(x, y, "circle", "circle", "never_observed") for x, y in graph.never_observed]
    return [orient_pair(edge) for edge in graph.edges] + never_observed
