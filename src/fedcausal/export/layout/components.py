"""Positions for the nodes of one connected component.

Stress majorization on shortest-path distances. An edge to a hub is long, so that hubs do not pull
the whole graph into one disc; see journal/graph-layout.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fedcausal.export.layout.geometry import ASPECT_RATIO, HUB_DEGREE, MARGIN, Points
from fedcausal.export.layout.kernels import (
    compute_stress_targets,
    move_nodes,
    run_auction,
    shorten_paths,
)

_EDGE_LENGTH = 125.0
_ITERATION_COUNT = 120
_SUBSPACE_SIZE, _SUBSPACE_ITERATION_COUNT = 12, 12
# In a large graph, an edge's length grows with the square root of its larger degree beyond this one.
_HUB_EDGE_DEGREE = 5
_MAX_CLEARED_NODE_COUNT = 500
_MIN_SPREAD_NODE_COUNT, _MIN_LARGE_NODE_COUNT = 20, 60
_SPREAD_ROUND_COUNT = 12
# An assignment takes cubic time, so larger graphs get fewer rounds.
_FULL_SPREAD_NODE_COUNT = 500
# The least bid of each auction, as a multiple of the area for one node.
_AUCTION_INCREMENTS = (4.0, 0.5, 0.06, 0.01)
# The area of a spread drawing, as a multiple of the area of its boxes with their margins. It falls
# between these node counts, where the labels would become too small.
_SPREAD_NODE_COUNTS, _SPREAD_AREA_RATIOS = (50, 150), (3.5, 2.0)


def draw_component(adjacency: NDArray[np.bool_], sizes: Points) -> Points:
    if len(adjacency) == 1:
        return np.zeros((1, 2))
    degrees = adjacency.sum(axis=1)
    edge_degrees, is_large = np.maximum.outer(degrees, degrees), len(degrees) >= _MIN_LARGE_NODE_COUNT
    lengths = np.maximum(1.0, is_large * np.sqrt(edge_degrees / _HUB_EDGE_DEGREE))
    distances = np.where(adjacency, lengths * _EDGE_LENGTH, np.inf).astype(np.float32)
    np.fill_diagonal(distances, 0)
    shorten_paths(distances)
    positions = _minimize_stress(distances) * [ASPECT_RATIO, 1.0]
    if len(positions) >= _MIN_SPREAD_NODE_COUNT:
        positions = _spread_evenly(positions, adjacency / lengths**4, sizes)
    positions = _remove_overlaps(np.asfortranarray(positions), sizes)
    if len(positions) <= _MAX_CLEARED_NODE_COUNT:
        _clear_edges(positions, sizes, np.argwhere(np.triu(adjacency & (edge_degrees < HUB_DEGREE))))
    return positions


def _minimize_stress(distances: NDArray[np.float32]) -> Points:
    """Start from classical scaling, then apply the localized majorization update with weights d^-2."""
    squares = distances.astype(np.float64) ** 2
    centred = squares - squares.mean(axis=0) - squares.mean(axis=1, keepdims=True) + squares.mean()
    positions = _compute_principal_coordinates(-centred / 2)
    # Nodes with the same neighbours start at the same point.
    positions += np.random.default_rng(0).normal(size=positions.shape)
    inverse_distances = np.divide(1, distances, out=np.zeros_like(distances), where=distances > 0)
    targets = np.empty(positions.shape)
    for _ in range(_ITERATION_COUNT):
        compute_stress_targets(*positions.T.astype(np.float32, order="C"), inverse_distances, targets)
        # An undamped simultaneous update makes the two ends of a single edge swap forever.
        positions = 0.2 * positions + 0.8 * targets
    return positions


def _compute_principal_coordinates(products: NDArray[np.float64]) -> Points:
    """Approximate the two leading eigenvectors by subspace iteration; all of them would take cubic time."""
    basis = np.random.default_rng(0).normal(size=(len(products), _SUBSPACE_SIZE))
    for _ in range(_SUBSPACE_ITERATION_COUNT):
        basis = np.linalg.qr(products @ basis)[0]
    values, vectors = np.linalg.eigh(basis.T @ products @ basis)
    return basis @ vectors[:, [-1, -2]] * np.sqrt(np.abs(values[[-1, -2]]))


def _spread_evenly(positions: Points, attractions: NDArray[np.float64], sizes: Points) -> Points:
    """Assign the nodes to evenly spaced points of a rectangle, so that labels stay large when it is fitted.

    Each round moves every node toward its neighbours and solves the assignment again.
    """
    area_ratio = np.interp(len(positions), _SPREAD_NODE_COUNTS, _SPREAD_AREA_RATIOS)
    height = np.sqrt(area_ratio * sizes.prod(axis=1).sum() / ASPECT_RATIO)
    # A Fibonacci lattice. Unlike a grid, it has no rows along which edges would overlap.
    indices = np.arange(len(positions))
    lattice = np.column_stack([indices * (np.sqrt(5) - 1) / 2 % 1, indices / len(indices)]) - 0.5
    lattice *= [ASPECT_RATIO * height, height]
    targets = positions - positions.mean(axis=0)
    prices = np.zeros(len(positions))
    for _ in range(math.ceil(_SPREAD_ROUND_COUNT * min(1, _FULL_SPREAD_NODE_COUNT / len(positions)) ** 3)):
        positions = lattice[_assign_points(targets, lattice, prices)]
        targets = (0.5 * positions + attractions @ positions) / (0.5 + attractions.sum(axis=1, keepdims=True))
    return positions


def _assign_points(targets: Points, lattice: Points, prices: NDArray[np.float64]) -> NDArray[np.intp]:
    """Return each target's lattice point, so that the sum of squared distances is close to the least."""
    # Scaling the targets does not change the assignment, and keeps the prices of the last round useful.
    targets = np.ascontiguousarray(targets * (lattice.std() / max(targets.std(), 1e-9)))
    area_per_point = np.ptp(lattice, axis=0).prod() / len(lattice)
    owners = np.empty(len(lattice), np.intp)
    for increment in _AUCTION_INCREMENTS:
        run_auction(targets, lattice, increment * area_per_point, prices, owners)
    return owners.argsort()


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
            overlapping = np.flatnonzero((overlaps > MARGIN / 4).all(axis=1))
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


def _clear_edges(positions: Points, sizes: Points, edges: NDArray[np.intp]) -> None:
    """Move nodes a little, in place, so that fewer edges pass behind a box and seem to end there."""
    # The loops over nodes vectorize if each coordinate is contiguous, as in `positions`.
    generator, sizes = np.random.default_rng(0), np.asfortranarray(sizes)
    for _ in range(3):
        steps = generator.normal(scale=_EDGE_LENGTH / 3, size=(len(positions), 17, 2))
        steps[:, 0] = 0
        move_nodes(positions, sizes, np.ascontiguousarray(edges), MARGIN, steps, 1 / _EDGE_LENGTH)
