import numpy as np

from fedcausal.independence.moment.matrix_repair import repair_matrix


def test_repair_fills_a_pair_that_no_site_holds_and_keeps_the_measured_entries():
    matrix = np.array([[1, 0.9, 0], [0.9, 1, 0.9], [0, 0.9, 1]])
    errors = np.array([[0, 0.01, np.inf], [0.01, 0, 0.01], [np.inf, 0.01, 0]])

    repaired = repair_matrix(matrix, errors)

    assert np.linalg.eigvalsh(repaired).min() > 0
    assert np.abs(repaired - matrix)[errors < np.inf].max() < 0.005
