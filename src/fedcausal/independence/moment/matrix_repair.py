"""Makes pooled correlations positive definite, and changes mostly their imprecise entries.

A ridge that is large enough for the whole matrix would shrink every path, and hide the sets that
separate a pair.
"""

from concurrent.futures import Executor

import numpy as np

from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.parameters import MIN_RESIDUAL_VARIANCE
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.numerics.eigenvectors import decompose_symmetric, refine_subspace
from fedcausal.numerics.matrices import multiply_matrices

_ITERATION_COUNT = 40
_MIN_EIGENVALUE = MIN_RESIDUAL_VARIANCE / 2
# The penalty parameter of the iteration, relative to the weight of an entry with the median error.
_PENALTY = 0.2
# Between the first and the last iteration, a larger matrix only refines its lowest eigenvectors.
_MAX_EXACT_SIZE = 256
# That subspace has this many times the vectors under _MIN_EIGENVALUE, plus this number. It is refined only
# while it has under this share of the dimensions, because a refinement decomposes three times as many.
_SUBSPACE_RATIO, _SPARE_VECTOR_COUNT, _MAX_SUBSPACE_SHARE = 1.3, 8, 0.25


def repair_matrix(matrix: Floats, errors: Floats, pool: Executor | None = None) -> Floats:
    """Return about the nearest positive definite matrix, with the inverse squared `errors` as weights.

    This is the alternating direction method of multipliers (Boyd et al., 2011). An infinite error frees
    an entry.
    """
    is_measured = (errors > 0) & (errors < np.inf)
    median = np.median(errors[is_measured]) if is_measured.any() else 1.0
    weights = (median / np.maximum(errors, median / 3)) ** 2
    constants, shares = np.ascontiguousarray(weights * matrix), np.ascontiguousarray(weights + _PENALTY)
    target, multipliers = np.array(matrix, np.float64, order="C"), np.zeros(matrix.shape)
    basis = np.zeros((0, len(matrix)))
    for iteration in range(_ITERATION_COUNT):
        _update_target(constants, shares, multipliers, target)
        is_large = len(matrix) > _MAX_EXACT_SIZE and iteration < _ITERATION_COUNT - 1
        if is_large and 0 < len(basis) < 2 * _MAX_SUBSPACE_SHARE * len(matrix):
            eigenvalues, vectors, basis = refine_subspace(target, basis, _count_vectors, pool)
        else:
            eigenvalues, vectors = decompose_symmetric(
                target, _count_vectors if is_large else _count_deficient
            )
            basis = np.vstack([vectors.T, np.zeros(vectors.T.shape)])
        count = _count_deficient(eigenvalues)
        scaled = vectors[:, :count] * np.sqrt(_MIN_EIGENVALUE - eigenvalues[:count])
        multipliers = multiply_matrices(scaled, -scaled.T, pool=pool)
        if not iteration and not count:
            break
    return target - multipliers


@compile_kernel
def _update_target(constants: Floats, shares: Floats, multipliers: Floats, target: Floats) -> None:
    """Overwrite the previous iteration's `target`. That less its `multipliers` is the repaired matrix."""
    for row in range(len(target)):
        for column in range(len(target)):
            multiplier = multipliers[row, column]
            difference = target[row, column] - multiplier - multiplier
            fitted = (constants[row, column] + _PENALTY * difference) / shares[row, column]
            target[row, column] = fitted + multiplier


def _count_deficient(eigenvalues: Floats) -> int:
    return int(np.count_nonzero(eigenvalues < _MIN_EIGENVALUE))


def _count_vectors(eigenvalues: Floats) -> int:
    return int(_SUBSPACE_RATIO * _count_deficient(eigenvalues)) + _SPARE_VECTOR_COUNT
