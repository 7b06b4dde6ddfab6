"""Makes pooled correlations positive definite, and changes mostly their imprecise entries.

A ridge that is large enough for the whole matrix would shrink every path, and hide the sets that
separate a pair.
"""

import numpy as np

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.parameters import MIN_RESIDUAL_VARIANCE

_ITERATION_COUNT = 40
# The penalty parameter of the iteration, relative to the weight of an entry with the median error.
_PENALTY = 0.2


def repair_matrix(matrix: Floats, errors: Floats) -> Floats:
    """Return about the nearest positive definite matrix, with the inverse squared `errors` as weights.

    This is the alternating direction method of multipliers (Boyd et al., 2011). An infinite error frees
    an entry.
    """
    is_measured = (errors > 0) & (errors < np.inf)
    median = np.median(errors[is_measured]) if is_measured.any() else 1.0
    weights = (median / np.maximum(errors, median / 3)) ** 2
    repaired, multipliers = matrix, np.zeros_like(matrix)
    for _ in range(_ITERATION_COUNT):
        target = (weights * matrix + _PENALTY * (repaired - multipliers)) / (weights + _PENALTY) + multipliers
        eigenvalues, vectors = np.linalg.eigh(target)
        repaired = (vectors * np.maximum(eigenvalues, MIN_RESIDUAL_VARIANCE / 2)) @ vectors.T
        multipliers = target - repaired
    return repaired
