import numpy as np
import pytest

from fedcausal.independence.moment import matrix_repair
from fedcausal.independence.moment.matrix_repair import repair_matrix


def test_repair_fills_a_pair_that_no_site_holds_and_keeps_the_measured_entries():
    matrix = np.array([[1, 0.9, 0], [0.9, 1, 0.9], [0, 0.9, 1]])
    errors = np.array([[0, 0.01, np.inf], [0.01, 0, 0.01], [np.inf, 0.01, 0]])

    repaired = repair_matrix(matrix, errors)

    assert np.linalg.eigvalsh(repaired).min() > 0
    assert np.abs(repaired - matrix)[errors < np.inf].max() < 0.005


@pytest.mark.parametrize("noise", [0.004, 0.012])
def test_repair_of_a_large_matrix_agrees_with_exact_decompositions(monkeypatch, noise):
    rng, size = np.random.default_rng(1), 270
    loadings = rng.normal(size=(size, size + 30)) * (rng.random((size, size + 30)) < 0.1)
    errors = np.tril(noise * rng.choice([1, 2, 8], (size, size), p=[0.8, 0.15, 0.05]), -1)
    draws = errors * rng.normal(size=(size, size))
    matrix, errors = np.corrcoef(loadings) + draws + draws.T, errors + errors.T

    refined = repair_matrix(matrix, errors)
    monkeypatch.setattr(matrix_repair, "_MAX_EXACT_SIZE", size)
    exact = repair_matrix(matrix, errors)

    assert np.linalg.eigvalsh(matrix).min() < 0 < 0.002 < np.linalg.eigvalsh(refined).min()
    assert 0 < (np.abs(refined - exact)[errors > 0] / errors[errors > 0]).max() < 0.1
