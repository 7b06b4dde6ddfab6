from types import SimpleNamespace

import numpy as np
import pytest

from fedcausal.discovery.skeleton.edge_probabilities import find_probability_limit
from fedcausal.independence.family import columns
from fedcausal.protocol.tester import Verdict


def find_limit(edge_count, probabilities):
    """Variable 0 has `edge_count` notable edges, and one independent pair for each of `probabilities`."""
    size = edge_count + len(probabilities)
    x, y, is_edge = np.zeros(size, np.int64), np.arange(size), np.arange(size) < edge_count
    verdicts = np.where(is_edge, Verdict.DEPENDENT, Verdict.INDEPENDENT)
    tests = columns.TestColumns(x, y, verdicts, 0.2 * is_edge, *np.zeros((3, size)))
    summary = SimpleNamespace(notable_effects=np.full((1, size), 0.05))
    return find_probability_limit(summary, tests, np.append(np.ones(edge_count), probabilities)[None])


@pytest.mark.parametrize(
    ("edge_count", "probabilities", "expected"),
    [
        (2, [], 0.06),
        (2, [0.05], 0.06),
        (1000, [0.04] * 100 + [0.05] * 10, 0.06),
        (1000, [0.04] * 100 + [0.05] * 100, 0.05),
        (100, [0.04] * 100 + [0.05] * 100, 0.04),
        (100, [0.01] * 1000, 0.035),
    ],
)
def test_limit_falls_as_separations_are_expected_to_hide_more_edges(edge_count, probabilities, expected):
    assert find_limit(edge_count, probabilities) == expected
