"""Makes pooled correlations positive definite, and changes mostly their imprecise entries.

A ridge that is large enough for the whole matrix would shrink every path, and hide the sets that
separate a pair.
"""

import numpy as np

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.parameters import MIN_RESIDUAL_VARIANCE
from fedcausal.numerics.eigenvectors import decompose_symmetric
from fedcausal.numerics.linear_algebra import multiply

_ITERATION_COUNT = 40
_MIN_EIGENVALUE = MIN_RESIDUAL_VARIANCE / 2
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
    for iteration in range(_ITERATION_COUNT):
        target = (weights * matrix + _PENALTY * (repaired - multipliers)) / (weights + _PENALTY) + multipliers
        eigenvalues, vectors = decompose_symmetric(target, _MIN_EIGENVALUE)
        scaled = vectors * np.sqrt(_MIN_EIGENVALUE - eigenvalues)
        multipliers = -multiply(scaled, scaled.T)
        repaired = target - multipliers
        if not iteration and not len(eigenvalues):
            break
    return repaired
