"""A deterministic drawing of a graph, shared by the SVG export and the web app."""

import unicodedata
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.export.layout.geometry import ASPECT_RATIO, MARGIN, Points
from fedcausal.protocol.graph_document import GraphDocument

FONT_SIZE = 13
NODE_HEIGHT = 26
_CHARACTER_WIDTH = 0.6 * FONT_SIZE
_NODE_PADDING = 18
_MAX_LABEL_LENGTH = 28


class Node(NamedTuple):
    name: str
    label: str
    x: float
    y: float
    width: float


def compute_layout(graph: GraphDocument) -> list[Node]:
    """Return a node for each variable, in order, with its centre and width in pixels."""
    # Imports numba, which the client and a replica do not need otherwise.
    from fedcausal.export.layout.components import draw_component

    labels = _build_labels(graph.variables)
    widths = np.array([_NODE_PADDING + _CHARACTER_WIDTH * _measure_text(label) for label in labels])
    sizes = np.column_stack([widths, np.full(len(widths), NODE_HEIGHT)]) + MARGIN
    adjacency = _build_adjacency(graph)
    members = sorted(_iterate_components(adjacency), key=len, reverse=True)
    drawings = [draw_component(adjacency[np.ix_(rows, rows)], sizes[rows]) for rows in members]
    positions = np.zeros((len(labels), 2))
    for rows, drawing in zip(members, _pack_rows(drawings, [sizes[rows] for rows in members]), strict=True):
        positions[rows] = drawing
    return [
        Node(name, label, round(x, 1), round(y, 1), round(width, 1))
        for name, label, (x, y), width in zip(
            graph.variables, labels, positions.tolist(), widths.tolist(), strict=True
        )
    ]


def _measure_text(text: str) -> float:
    """Return the width in Latin characters. An East Asian character is nearly twice as wide."""
    return sum(1.8 if unicodedata.east_asian_width(character) in "WF" else 1 for character in text)


def _build_labels(names: Sequence[str]) -> list[str]:
    """Shorten each long name, unless that would give two variables one label."""
    labels = [_shorten_name(name) for name in names]
    label_counts = Counter(labels)
    return [label if label_counts[label] == 1 else name for name, label in zip(names, labels, strict=True)]


def _shorten_name(name: str) -> str:
    """Keep both ends, since related names mostly differ in a prefix or a suffix."""
    if _measure_text(name) <= _MAX_LABEL_LENGTH:
        return name
    labels = (f"{name[:length]}…{name[-length:]}" for length in range(_MAX_LABEL_LENGTH // 2, 0, -1))
    return next(label for label in labels if _measure_text(label) <= _MAX_LABEL_LENGTH)


def _build_adjacency(graph: GraphDocument) -> NDArray[np.bool_]:
    indices = {name: index for index, name in enumerate(graph.variables)}
    adjacency = np.zeros((len(indices), len(indices)), bool)
    for edge in graph.edges:
        adjacency[indices[edge.source], indices[edge.target]] = edge.status == "adjacent"
    return adjacency | adjacency.T


def _iterate_components(adjacency: NDArray[np.bool_]) -> Iterator[NDArray[np.intp]]:
    is_pending = np.ones(len(adjacency), bool)
    while is_pending.any():
        was_pending, frontier = is_pending.copy(), np.flatnonzero(is_pending)[:1]
        while len(frontier):
            is_pending[frontier] = False
            frontier = np.flatnonzero(adjacency[frontier].any(axis=0) & is_pending)
        yield np.flatnonzero(was_pending & ~is_pending)


def _pack_rows(drawings: list[Points], sizes: list[Points]) -> list[Points]:
    """Translate the components into left-to-right rows, the largest first."""
    corners = [(drawing - size / 2).min(axis=0) for drawing, size in zip(drawings, sizes, strict=True)]
    extents = [(d + size / 2).max(axis=0) - c for d, size, c in zip(drawings, sizes, corners, strict=True)]
    total_area = sum(width * height for width, height in extents)
    row_width = max([np.sqrt(ASPECT_RATIO * total_area), *(width for width, _ in extents)])
    packed, x, y, row_height = [], 0.0, 0.0, 0.0
    for drawing, corner, (width, height) in zip(drawings, corners, extents, strict=True):
        if x + width > row_width:
            x, y, row_height = 0.0, y + row_height, 0.0
        packed.append(drawing - corner + [x, y])
        x, row_height = x + width, max(row_height, height)
    return packed
