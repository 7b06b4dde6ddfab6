"""Curves edges around nodes. A line that passes behind a node reads as two edges of that node."""

from collections.abc import Sequence

import numpy as np

from fedcausal.export.layout.drawing import NODE_HEIGHT, Node
from fedcausal.graph.pairs import Pair

# In pixels, in order of preference.
_BENDS = np.array([0, *(sign * size for size in range(24, 200, 24) for sign in (1, -1))], np.float32)
_CLEARANCE = 6
# Of the edge's length. A larger bend must clear every node.
_MAX_BEND_SHARE = 0.6


def compute_bends(nodes: Sequence[Node], pairs: Sequence[Pair]) -> list[float]:
    """Return, for each pair, the least bend with which its edge crosses the fewest nodes.

    An edge is a quadratic Bézier curve between two centres. Its bend is the distance of the control
    point from their midpoint, along (-dy, dx), where (dx, dy) is the direction from source to target.
    """
    indices = {node.name: index for index, node in enumerate(nodes)}
    centres = np.array([complex(node.x, node.y) for node in nodes])
    widths = np.array([node.width for node in nodes])
    bends = []
    for pair in pairs:
        source, target = indices[pair.source], indices[pair.target]
        chord = centres[target] - centres[source]
        length = abs(chord)
        # The real part runs from 0 at the source to 1 at the target; the imaginary part is across the edge.
        positions = (centres - centres[source]) / chord
        positions[target] = 0
        is_between = (positions.real > 0) & (positions.real < 1)
        along, across = positions.real[is_between], length * positions.imag[is_between]
        radii = (widths[is_between] * abs(chord.imag) + NODE_HEIGHT * abs(chord.real)) / (2 * length)
        distances = abs(np.outer(_BENDS, 2 * along * (1 - along)) - across)
        costs = 4 * (distances < radii).sum(axis=1) + (distances < radii + _CLEARANCE).sum(axis=1)
        is_allowed = (abs(_BENDS) <= _MAX_BEND_SHARE * length) | (costs == 0)
        bends.append(float(_BENDS[is_allowed][costs[is_allowed].argmin()]))
    return bends
