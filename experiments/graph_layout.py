"""Compare layouts of one graph.json: python experiments/graph_layout.py GRAPH_JSON.

The label size is that on a 1,060 x 750 pixel canvas. Edges to hubs are faded, so they are not counted.
"""

import sys
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import numpy as np

from fedcausal.export.layout import components as component_layout
from fedcausal.export.layout import drawing as layout
from fedcausal.export.layout.kernels import meets_box
from fedcausal.protocol.graph_document import decode_graph


def measure_layout(graph):
    start = time.perf_counter()
    nodes = layout.compute_layout(graph)
    seconds = time.perf_counter() - start
    points = {node.name: complex(node.x, node.y) for node in nodes}
    degrees = Counter(name for edge in graph.edges for name in (edge.source, edge.target))
    edges = [
        edge for edge in graph.edges if max(degrees[edge.source], degrees[edge.target]) < layout.HUB_DEGREE
    ]
    a, b = np.array([[points[edge.source], points[edge.target]] for edge in edges]).T
    sides = [((b - a).conj()[:, None] * (end - a[:, None])).imag for end in (a, b)]
    straddles = sides[0] * sides[1] < -1e-6
    centres = np.array(list(points.values()))
    zoom = min(1060 / (np.ptp(centres.real) + 100), 750 / (np.ptp(centres.imag) + 26))
    boxes = np.array([(node.width, layout.NODE_HEIGHT) for node in nodes])
    segments = [values[:, None] for values in (a.real, a.imag, b.real, b.imag)]
    hit_count = meets_box.py_func(segments, centres.real, centres.imag, *boxes.T).sum() - 2 * len(a)
    return (
        f"label {layout.FONT_SIZE * zoom:.1f} px, {(straddles & straddles.T).sum() // 2} crossings, "
        f"{hit_count} edges behind boxes, median edge {np.median(abs(a - b)):.0f} px, {seconds:.2f} s"
    )


NO_HUB_LENGTH, NO_SPREAD = {"_HUB_EDGE_DEGREE": 1e9}, {"_spread_evenly": lambda positions, *others: positions}
NO_CLEARING = {"_MAX_CLEARED_NODE_COUNT": 0}
VARIANTS = {
    "stress alone": NO_HUB_LENGTH | NO_SPREAD | NO_CLEARING,
    "long hub edges alone": NO_SPREAD | NO_CLEARING,
    "spread alone": NO_HUB_LENGTH | NO_CLEARING,
    "clearing alone": NO_HUB_LENGTH | NO_SPREAD,
    "long hub edges and one spread round": NO_CLEARING | {"_SPREAD_ROUND_COUNT": 1},
    "long hub edges and spread": NO_CLEARING,
    "all": {"MARGIN": layout.MARGIN},
}

if __name__ == "__main__":
    document = decode_graph(Path(sys.argv[1]).read_bytes())
    measure_layout(document)
    for name, constants in VARIANTS.items():
        with mock.patch.multiple(component_layout, **constants):
            print(f"{name}: {measure_layout(document)}")
