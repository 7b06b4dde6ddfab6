"""d-separation in a directed acyclic graph."""

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.kernels import compile_cached


@numba.njit(nogil=True)
def _is_separated(
    dag: NDArray[np.bool_],
    neighbors: NDArray[np.int16],
    x: int,
    y: int,
    is_given: NDArray[np.bool_],
    scratch: NDArray[np.int32],
) -> bool:
    """Return whether no walk from x to y has all its colliders, and no other node, in the given set.

    Row v of `neighbors` holds the neighbours of v, then negative padding.
    `scratch` has shape (2, 2 * node_count).
    """
    # A state is 2 * node + 1 if the walk arrives at an arrowhead, and 2 * node at a tail.
    is_visited, stack = scratch[0], scratch[1]
    is_visited[:] = 0
    stack[0], size = 2 * x, 1
    is_visited[2 * x] = is_visited[2 * x + 1] = 1
    while size:
        size -= 1
        node, at_arrowhead = stack[size] >> 1, stack[size] & 1 == 1
        for other in neighbors[node]:
            if other < 0:
                break
            is_collider = at_arrowhead and dag[other, node]
            state = 2 * other + dag[node, other]
            if is_collider == is_given[node] and not is_visited[state]:
                if other == y:
                    return False
                is_visited[state] = 1
                stack[size] = state
                size += 1
    return True


@compile_cached()
def _find_separations(
    dag: NDArray[np.bool_],
    neighbors: NDArray[np.int16],
    is_selected: NDArray[np.bool_],
    x: NDArray[np.int16],
    y: NDArray[np.int16],
    z: NDArray[np.int16],
) -> NDArray[np.bool_]:
    separated = np.empty(len(x), np.bool_)
    scratch = np.empty((2, 2 * len(dag)), np.int32)
    is_given = np.empty_like(is_selected)
    for row in range(len(x)):
        for node in range(len(is_given)):
            is_given[node] = is_selected[node]
        for variable in z[row]:
            if variable >= 0:
                is_given[variable] = True
        separated[row] = _is_separated(dag, neighbors, int(x[row]), int(y[row]), is_given, scratch)
    return separated


def find_separations(
    dag: NDArray[np.bool_],
    is_selected: NDArray[np.bool_],
    x: NDArray[np.int16],
    y: NDArray[np.int16],
    z: NDArray[np.int16],
) -> NDArray[np.bool_]:
    """Return for each row whether z and the selection variables separate x from y. dag[a, b] is a -> b."""
    is_neighbor = dag | dag.T
    width = max(1, int(is_neighbor.sum(axis=1).max()))
    order = np.argsort(~is_neighbor, axis=1, kind="stable")[:, :width]
    neighbors = np.where(np.take_along_axis(is_neighbor, order, axis=1), order, -1).astype(np.int16)
    return _find_separations(np.ascontiguousarray(dag), neighbors, is_selected, x, y, np.ascontiguousarray(z))
