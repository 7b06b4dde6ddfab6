"""A deterministic drawing of a graph, shared by the SVG export and the web app.

Stress majorization on shortest-path distances. An edge to a hub is long, so that hubs do not pull
the whole graph into one disc; see journal/graph-layout.md.
"""

import math
from typing import NamedTuple

import numpy as np
import scipy  # Loads its submodules on first use, which keeps the client's import fast.
from numpy.typing import NDArray

from fedcausal.protocol.graph_document import GraphDocument

FONT_SIZE = 13
NODE_HEIGHT = 26
# The web app fades the edges of a node with this many.
HUB_DEGREE = 15
_CHARACTER_WIDTH = 0.6 * FONT_SIZE
_NODE_PADDING = 18
_MAX_LABEL_LENGTH = 28
_MARGIN = np.array([22.0, 22.0])
_EDGE_LENGTH = 125.0
_ASPECT_RATIO = 1.35
_ITERATION_COUNT = 120
# In a large graph, an edge's length grows with the square root of its larger degree beyond this one.
_HUB_EDGE_DEGREE = 5
_MAX_CLEARED_NODE_COUNT = 500
_MIN_LARGE_NODE_COUNT = 60
_SPREAD_ROUND_COUNT = 12
# An assignment takes cubic time, so larger graphs get fewer rounds.
_FULL_SPREAD_NODE_COUNT = 500
# The area of a spread drawing, as a multiple of the area of its boxes with their margins.
_SPREAD_AREA_RATIO = 2.0

Points = NDArray[np.float64]


class Node(NamedTuple):
    name: str
    label: str
    x: float
    y: float
    width: float


def compute_layout(graph: GraphDocument) -> list[Node]:
    """Return a node for each variable, in order, with its centre and width in pixels."""
    labels = [_shorten(name) for name in graph.variables]
    widths = np.array([_NODE_PADDING + _CHARACTER_WIDTH * len(label) for label in labels])
    sizes = np.column_stack([widths, np.full(len(widths), NODE_HEIGHT)]) + _MARGIN
    adjacency = _build_adjacency(graph)
    component_count, components = scipy.sparse.csgraph.connected_components(adjacency, directed=False)
    members = sorted((np.flatnonzero(components == c) for c in range(component_count)), key=len, reverse=True)
    drawings = [_draw_component(adjacency[np.ix_(rows, rows)], sizes[rows]) for rows in members]
    positions = np.zeros((len(labels), 2))
    for rows, drawing in zip(members, _pack_rows(drawings, [sizes[rows] for rows in members]), strict=True):
        positions[rows] = drawing
    return [
        Node(name, label, round(x, 1), round(y, 1), round(width, 1))
        for name, label, (x, y), width in zip(
            graph.variables, labels, positions.tolist(), widths.tolist(), strict=True
        )
    ]


def _shorten(name: str) -> str:
    return name if len(name) <= _MAX_LABEL_LENGTH else name[: _MAX_LABEL_LENGTH - 1] + "…"


def _build_adjacency(graph: GraphDocument) -> NDArray[np.bool_]:
    indices = {name: index for index, name in enumerate(graph.variables)}
    adjacency = np.zeros((len(indices), len(indices)), bool)
    for edge in graph.edges:
        adjacency[indices[edge.source], indices[edge.target]] = True
    return adjacency | adjacency.T


def _draw_component(adjacency: NDArray[np.bool_], sizes: Points) -> Points:
    if len(adjacency) == 1:
        return np.zeros((1, 2))
    degrees = adjacency.sum(axis=1)
    edge_degrees, is_large = np.maximum.outer(degrees, degrees), len(degrees) >= _MIN_LARGE_NODE_COUNT
    lengths = np.maximum(1.0, is_large * np.sqrt(edge_degrees / _HUB_EDGE_DEGREE))
    distances = scipy.sparse.csgraph.shortest_path(
        adjacency * lengths * _EDGE_LENGTH, method="D", directed=False
    )
    positions = _minimize_stress(distances) * [_ASPECT_RATIO, 1.0]
    if is_large:
        positions = _spread_evenly(positions, adjacency / lengths**4, sizes)
    positions = _remove_overlaps(positions, sizes)
    if len(positions) <= _MAX_CLEARED_NODE_COUNT:
        _clear_edges(positions, sizes, np.argwhere(np.triu(adjacency & (edge_degrees < HUB_DEGREE))))
    return positions


def _minimize_stress(distances: NDArray[np.float64]) -> Points:
    """Start from classical scaling, then apply the localized majorization update with weights d^-2."""
    squares = distances**2
    centred = squares - squares.mean(axis=0) - squares.mean(axis=1, keepdims=True) + squares.mean()
    values, vectors = np.linalg.eigh(-centred / 2)
    positions = vectors[:, [-1, -2]] * np.sqrt(np.abs(values[[-1, -2]]))
    # Nodes with the same neighbours start at the same point.
    positions += np.random.default_rng(0).normal(size=positions.shape)
    weights = np.divide(1.0, squares, out=np.zeros_like(squares), where=squares > 0)
    weight_sums = weights.sum(axis=1, keepdims=True)
    weighted_distances = weights * distances
    for _ in range(_ITERATION_COUNT):
        norms = (positions**2).sum(axis=1)
        current = np.sqrt(np.maximum(norms[:, None] + norms - 2 * positions @ positions.T, 1e-6))
        ratios = weighted_distances / current
        target = (
            (weights - ratios) @ positions + ratios.sum(axis=1, keepdims=True) * positions
        ) / weight_sums
        # An undamped simultaneous update makes the two ends of a single edge swap forever.
        positions = 0.2 * positions + 0.8 * target
    return positions


def _spread_evenly(positions: Points, attractions: NDArray[np.float64], sizes: Points) -> Points:
    """Assign the nodes to evenly spaced points of a rectangle, so that labels stay large when it is fitted.

    Each round moves every node toward its neighbours and solves the assignment again.
    """
    height = np.sqrt(_SPREAD_AREA_RATIO * sizes.prod(axis=1).sum() / _ASPECT_RATIO)
    # A Fibonacci lattice. Unlike a grid, it has no rows along which edges would overlap.
    indices = np.arange(len(positions))
    lattice = np.column_stack([indices * (np.sqrt(5) - 1) / 2 % 1, indices / len(indices)]) - 0.5
    lattice *= [_ASPECT_RATIO * height, height]
    targets = positions - positions.mean(axis=0)
    for _ in range(math.ceil(_SPREAD_ROUND_COUNT * min(1, _FULL_SPREAD_NODE_COUNT / len(positions)) ** 3)):
        positions = lattice[scipy.optimize.linear_sum_assignment(targets @ lattice.T, maximize=True)[1]]
        targets = (0.5 * positions + attractions @ positions) / (0.5 + attractions.sum(axis=1, keepdims=True))
    return positions


def _remove_overlaps(positions: Points, sizes: Points) -> Points:
    """Push overlapping boxes apart along the axis of least overlap, and expand while some remain."""
    first, second = np.triu_indices(len(positions), 1)
    clearances = (sizes[first] + sizes[second]) / 2
    while True:
        near = (np.abs(positions[first] - positions[second]) < 3 * clearances).all(axis=1)
        rows, columns, required = first[near], second[near], clearances[near]
        for iteration in range(30):
            offsets = positions[rows] - positions[columns]
            overlaps = required - np.abs(offsets)
            overlapping = np.flatnonzero((overlaps > _MARGIN / 4).all(axis=1))
            if len(overlapping) == 0:
                if iteration == 0:
                    return positions
                break
            axes = overlaps[overlapping].argmin(axis=1)
            steps = np.copysign(overlaps[overlapping, axes] / 2, offsets[overlapping, axes])
            np.add.at(positions, (rows[overlapping], axes), steps)
            np.add.at(positions, (columns[overlapping], axes), -steps)
        else:
            positions *= 1.04


def find_box_hits(starts: Points, stops: Points, centres: Points, sizes: Points) -> NDArray[np.bool_]:
    """Return whether a segment meets a box. The arguments broadcast; their last axis is (x, y)."""
    half_x, half_y = np.moveaxis((stops - starts) / 2, -1, 0)
    offset_x, offset_y = np.moveaxis(centres - (starts + stops) / 2, -1, 0)
    radius_x, radius_y = np.moveaxis(sizes / 2, -1, 0)
    return (
        (abs(offset_x) <= abs(half_x) + radius_x)
        & (abs(offset_y) <= abs(half_y) + radius_y)
        & (abs(half_x * offset_y - half_y * offset_x) <= radius_x * abs(half_y) + radius_y * abs(half_x))
    )


def _clear_edges(positions: Points, sizes: Points, edges: NDArray[np.intp]) -> None:
    """Move nodes a little, in place, so that fewer edges pass behind a box and seem to end there."""
    generator, boxes = np.random.default_rng(0), sizes - _MARGIN / 2

    def compute_costs(node: int, candidates: Points) -> NDArray[np.float64]:
        is_own = (edges == node).any(axis=1)
        ends, neighbours = positions[edges[~is_own]], edges[is_own].sum(axis=1) - node
        points = candidates[:, None]
        covered = find_box_hits(ends[:, 0], ends[:, 1], points, boxes[node])
        crossed = find_box_hits(points[:, None], positions[neighbours, None], positions, boxes)
        crossed[:, :, node] = crossed[:, np.arange(len(neighbours)), neighbours] = False
        gaps = (abs(points - positions) - (sizes + sizes[node]) / 2).max(axis=2)
        gaps[:, node] = np.inf
        # An edge needs room for its two marks.
        crowded_count = (gaps[:, neighbours] < _MARGIN[0] / 2).sum(axis=1)
        overlap_count = (gaps < -_MARGIN[0] / 2).sum(axis=1)
        return covered.sum(axis=1) + crossed.sum(axis=(1, 2)) + crowded_count + 1000.0 * overlap_count

    for node in [*range(len(positions))] * 3:
        if compute_costs(node, positions[[node]])[0]:
            steps = np.vstack([[0, 0], generator.normal(scale=_EDGE_LENGTH / 3, size=(16, 2))])
            costs = compute_costs(node, positions[node] + steps) + np.hypot(*steps.T) / _EDGE_LENGTH
            positions[node] += steps[costs.argmin()]


def _pack_rows(drawings: list[Points], sizes: list[Points]) -> list[Points]:
    """Translate the components into left-to-right rows, the largest first."""
    corners = [(drawing - size / 2).min(axis=0) for drawing, size in zip(drawings, sizes, strict=True)]
    extents = [(d + size / 2).max(axis=0) - c for d, size, c in zip(drawings, sizes, corners, strict=True)]
    total_area = sum(width * height for width, height in extents)
    row_width = max([np.sqrt(_ASPECT_RATIO * total_area), *(width for width, _ in extents)])
    packed, x, y, row_height = [], 0.0, 0.0, 0.0
    for drawing, corner, (width, height) in zip(drawings, corners, extents, strict=True):
        if x + width > row_width:
            x, y, row_height = 0.0, y + row_height, 0.0
        packed.append(drawing - corner + [x, y])
        x, row_height = x + width, max(row_height, height)
    return packed
