"""The updated regressions of the order search, against regressions from scratch."""

import numpy as np
import pytest
from numba import njit

from fedcausal.discovery.order.stepwise import PARENT, Model, create_fits, fit_feature

SIZE = 30


@njit
def fit_first_feature(model, is_candidate, fits, is_trial):
    return fit_feature(model, 0, is_candidate, fits, is_trial)


def test_fit_equals_a_new_regression_after_many_changes_of_nearly_collinear_candidates():
    rng = np.random.default_rng(0)
    loadings = rng.normal(size=(SIZE, 12))
    matrix = np.corrcoef(loadings @ rng.normal(size=(12, 500))) + 0.003 * np.eye(SIZE)
    model = Model(np.arange(SIZE + 1), matrix, np.full((SIZE, SIZE), 0.002), np.full(SIZE, 0.001))
    fits, cost = create_fits(model), 0.0

    for _ in range(2000):
        is_candidate = (rng.random(SIZE) < 0.6) & (np.arange(SIZE) > 0)
        fit_first_feature(model, ~is_candidate & (np.arange(SIZE) > 0), fits, True)
        cost += fit_first_feature(model, is_candidate, fits, False)

    parents = np.flatnonzero(fits.roles[0] == PARENT)
    residuals = matrix - matrix[:, parents] @ np.linalg.solve(
        matrix[np.ix_(parents, parents)], matrix[parents]
    )
    assert len(parents) > 5
    assert is_candidate[parents].all()
    assert fits.covariances[0] == pytest.approx(residuals[0], abs=1e-8)
    assert fits.variances[0] == pytest.approx(residuals.diagonal(), abs=1e-8)
    assert cost == pytest.approx(np.log(residuals[0, 0]) + 0.002 * len(parents), abs=1e-7)
