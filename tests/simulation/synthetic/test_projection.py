import numpy as np
import pytest

from benchmarks.true_pag import build_pag
from fedcausal.simulation.synthetic.projection import build_mag
from testbed.search import reference_pag


def draw_graph(seed):
    """Return parent lists, latents, and the MAG by separation tests as {(a, b): the mark at b}."""
    rng = np.random.default_rng(seed)
    node_count = rng.integers(6, 13)
    dag = np.triu(rng.random((node_count, node_count)) < rng.uniform(0.15, 0.5), 1)
    order = rng.permutation(node_count)
    observed_count = node_count - rng.integers(0, 4)
    marks = reference_pag.build_mag(dag[np.ix_(order, order)], observed_count)
    parents = [np.flatnonzero(column).tolist() for column in dag.T]
    nodes = order.tolist()
    return parents, set(nodes[observed_count:]), {(nodes[a], nodes[b]): marks[a, b] for a, b in marks}


@pytest.mark.parametrize("first_seed", [0, 200])
def test_mag_and_pag_match_the_plain_computation(first_seed):
    for seed in range(first_seed, first_seed + 200):
        parents, latents, expected = draw_graph(seed)
        mag = build_mag(parents, latents)
        assert set(mag.directed) == {(a, b) for (b, a), mark in expected.items() if mark == "tail"}
        assert set(mag.bidirected) == {
            (a, b) for a, b in expected if a < b and expected[a, b] == expected[b, a]
        }
        assert build_pag(expected) == reference_pag.build_pag(expected)
