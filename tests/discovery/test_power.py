"""The separations without power together hide a limited number of edges."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedcausal.discovery.skeleton.power import find_underpowered_pairs
from fedcausal.independence.family import columns, parameters
from fedcausal.protocol.tester import Verdict

NOTABLE_EFFECT = 0.05


def find_withheld_separations(edge_count, probabilities, error):
    """Variable 0 has `edge_count` notable edges, and one independent pair for each of `probabilities`."""
    size = edge_count + len(probabilities)
    x, y, is_edge = np.zeros(size, np.int64), np.arange(size), np.arange(size) < edge_count
    verdicts = np.where(is_edge, Verdict.DEPENDENT, Verdict.INDEPENDENT)
    shape = (size, size)
    evidence = SimpleNamespace(
        test_columns=columns.TestColumns(
            x, y, verdicts, 0.2 * is_edge, np.full(size, error), *np.zeros((2, size))
        ),
        summary=SimpleNamespace(
            notable_effects=np.full(shape, NOTABLE_EFFECT), undetected_effects=np.zeros(shape)
        ),
        tester=SimpleNamespace(has_tables=False, min_effect=parameters.MIN_EFFECT),
        residual_variances=np.ones(shape),
        edge_probabilities=np.append(np.ones(edge_count), probabilities)[None],
    )
    is_underpowered = find_underpowered_pairs(evidence, ~is_edge)
    assert not is_underpowered[is_edge].any()
    return is_underpowered[edge_count:].tolist()


@pytest.mark.parametrize(
    ("edge_count", "probabilities", "separated_count"),
    [
        (2, [], 0),
        (2, [0.05], 1),
        (2, [0.03, 0.04, 0.05, 0.055], 3),
        (1000, [0.01] * 100 + [0.05] * 5, 105),
        (1000, [0.01] * 100 + [0.05] * 100, 100),
        (100, [0.01] * 10 + [0.05] * 100, 10),
        (100, [0.01] * 1000, 0),
    ],
)
def test_most_probable_pairs_lose_their_separation_as_more_edges_are_expected_to_hide(
    edge_count, probabilities, separated_count
):
    expected = [index >= separated_count for index in range(len(probabilities))]
    assert find_withheld_separations(edge_count, probabilities, error=0.015) == expected


def test_pairs_with_power_stay_separated_however_many_there_are():
    assert not any(find_withheld_separations(100, [0.01] * 1000, error=0.014))
