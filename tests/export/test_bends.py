import pytest

from fedcausal.export.layout.bends import compute_bends
from fedcausal.export.layout.drawing import NODE_HEIGHT, Node
from fedcausal.graph.pairs import Pair


@pytest.mark.parametrize("offset", [-10, 10])
def test_edge_curves_around_a_node_on_the_shorter_side(offset):
    nodes = [Node(name, name, x, y, 60) for name, x, y in (("a", 0, 0), ("b", 150, offset), ("c", 300, 0))]
    pairs = [Pair(*names, "tail", "arrow", "adjacent") for names in ("ab", "ac", "ca")]
    straight, forward, backward = compute_bends(nodes, pairs)
    assert straight == 0 and backward == -forward
    # A quadratic curve reaches half the distance of its control point.
    assert forward * offset < 0 and abs(forward / 2 - offset) > NODE_HEIGHT / 2


def test_short_edge_curves_around_a_wide_node():
    nodes = [Node(name, name, 0, y, 104) for name, y in (("a", 0), ("b", 79), ("c", 158))]
    [bend] = compute_bends(nodes, [Pair("a", "c", "tail", "arrow", "adjacent")])
    assert abs(bend) / 2 > 104 / 2
