"""The inner loops of `component_layout`. Positions and sizes have the shape (node, 2)."""

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.kernels import compile_cached

Points = NDArray[np.float64]
Indices = NDArray[np.intp]

_compile_kernel = compile_cached(error_model="numpy")
_compile_subroutine = numba.njit(forceinline=True, no_cpython_wrapper=True, no_cfunc_wrapper=True)
_OVERLAP_COST = 1000.0


@_compile_kernel
def shorten_paths(distances: NDArray[np.float32]) -> None:
    """Turn edge lengths, which are infinite without an edge, into path lengths (Floyd-Warshall)."""
    for middle in range(len(distances)):
        onward = distances[middle]
        for start in range(len(distances)):
            row, first_length = distances[start], distances[start, middle]
            if start != middle and first_length < np.inf:
                for stop in range(len(row)):
                    length = first_length + onward[stop]
                    row[stop] = length if length < row[stop] else row[stop]


@compile_cached(error_model="numpy", fastmath=True)
def compute_stress_targets(
    x: NDArray[np.float32], y: NDArray[np.float32], inverse_distances: NDArray[np.float32], targets: Points
) -> None:
    """Write each node's localized majorization update, with weights d^-2, to `targets`."""
    for node in range(len(x)):
        sum_x = sum_y = weight_sum = np.float32(0)
        for other in range(len(x)):
            offset_x, offset_y, inverse = (
                x[node] - x[other],
                y[node] - y[other],
                inverse_distances[node, other],
            )
            ratio = inverse / np.sqrt(offset_x * offset_x + offset_y * offset_y + np.float32(1e-6))
            sum_x += inverse * inverse * x[other] + ratio * offset_x
            sum_y += inverse * inverse * y[other] + ratio * offset_y
            weight_sum += inverse * inverse
        targets[node, 0], targets[node, 1] = sum_x / weight_sum, sum_y / weight_sum


@_compile_kernel
def run_auction(
    targets: Points, lattice: Points, increment: float, prices: NDArray[np.float64], owners: Indices
) -> None:
    """Set `owners` to the node at each lattice point, by Bertsekas's auction algorithm.

    The sum of the dot products of `targets` and their points is within `increment` for each node of the
    greatest. `prices` are updated; those of a similar problem shorten the auction.
    """
    for point in range(len(owners)):
        owners[point] = -1
    for node in range(len(targets)):
        bidder = node
        while bidder >= 0:
            best_point, best, second_best = 0, -np.inf, -np.inf
            x, y = targets[bidder, 0], targets[bidder, 1]
            for point in range(len(lattice)):
                value = x * lattice[point, 0] + y * lattice[point, 1] - prices[point]
                if value > second_best:
                    second_best = value
                    if value > best:
                        best_point, best, second_best = point, value, best
            prices[best_point] += best - second_best + increment
            owners[best_point], bidder = bidder, owners[best_point]


@_compile_kernel
def move_nodes(
    positions: Points, sizes: Points, edges: Indices, margin: float, steps: Points, step_cost: float
) -> None:
    """Move each node that has a cost by the best of its `steps`, whose shape is (node, step, 2)."""
    for node in range(len(positions)):
        x, y = positions[node, 0], positions[node, 1]
        least_cost = np.inf
        for step in range(steps.shape[1]):
            step_x, step_y = steps[node, step, 0], steps[node, step, 1]
            cost = step_cost * np.sqrt(step_x * step_x + step_y * step_y)
            if cost < least_cost:
                cost += _compute_cost(
                    positions, sizes, edges, margin, node, x + step_x, y + step_y, least_cost - cost
                )
            if cost < least_cost:
                least_cost, positions[node, 0], positions[node, 1] = cost, x + step_x, y + step_y


@_compile_subroutine
def _compute_cost(
    positions: Points,
    sizes: Points,
    edges: Indices,
    margin: float,
    node: int,
    x: float,
    y: float,
    limit: float,
) -> float:
    """Count the edges behind boxes, crowded edges and overlaps that involve `node` if it is at (x, y).

    The count stops once it reaches `limit`.
    """
    for other in range(len(positions)):
        if other != node and _compute_gap(positions, sizes, node, x, y, other) < -margin / 2:
            return _OVERLAP_COST
    count = 0
    for edge in range(len(edges)):
        if count >= limit:
            break
        start, stop = edges[edge, 0], edges[edge, 1]
        if start != node and stop != node:
            segment = positions[start, 0], positions[start, 1], positions[stop, 0], positions[stop, 1]
            count += meets_box(segment, x, y, sizes[node, 0] - margin / 2, sizes[node, 1] - margin / 2)
            continue
        neighbour = start + stop - node
        segment = x, y, positions[neighbour, 0], positions[neighbour, 1]
        # An edge needs room for its two marks.
        count += _compute_gap(positions, sizes, node, x, y, neighbour) < margin / 2
        for other in range(len(positions)):
            width, height = sizes[other, 0] - margin / 2, sizes[other, 1] - margin / 2
            is_hit = meets_box(segment, positions[other, 0], positions[other, 1], width, height)
            count += is_hit & (other != node) & (other != neighbour)
    return count


@_compile_subroutine
def _compute_gap(positions: Points, sizes: Points, node: int, x: float, y: float, other: int) -> float:
    gap_x = abs(x - positions[other, 0]) - (sizes[node, 0] + sizes[other, 0]) / 2
    gap_y = abs(y - positions[other, 1]) - (sizes[node, 1] + sizes[other, 1]) / 2
    return gap_x if gap_x > gap_y else gap_y


@_compile_subroutine
def meets_box(segment: tuple[float, ...], x: float, y: float, width: float, height: float) -> bool:
    """`segment` is the x and y of its start, then of its stop. The box has its centre at (x, y)."""
    half_x, half_y = (segment[2] - segment[0]) / 2, (segment[3] - segment[1]) / 2
    offset_x, offset_y = x - segment[0] - half_x, y - segment[1] - half_y
    return (
        (abs(offset_x) <= abs(half_x) + width / 2)
        & (abs(offset_y) <= abs(half_y) + height / 2)
        & (2 * abs(half_x * offset_y - half_y * offset_x) <= width * abs(half_y) + height * abs(half_x))
    )
