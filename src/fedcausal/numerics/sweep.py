"""The sweep operator, which conditions a covariance matrix on one feature at a time. Only for kernels."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_shared_subroutine
from fedcausal.numerics.matrices import Matrix

# Covariances and pivots below this are rounding errors.
ROUNDING_ERROR = 1e-10


@compile_shared_subroutine
def condition_matrix(
    source: Matrix, indices: NDArray[np.int64], first_pivot: int, sign: float, result: Matrix
) -> None:
    """Copy the rows and columns `indices` to `result`, and sweep those from `first_pivot` on."""
    for i in range(len(indices)):
        for j in range(len(indices)):
            result[i, j] = source[indices[i], indices[j]]
    for pivot in range(first_pivot, len(indices)):
        sweep_matrix(result, len(indices), pivot, sign)


@compile_shared_subroutine
def sweep_matrix(matrix: Matrix, size: int, pivot: int, sign: float) -> None:
    """Condition the first `size` rows on `pivot` by the sweep operator. A `sign` of -1 undoes that."""
    inverse = sign / max(sign * matrix[pivot, pivot], ROUNDING_ERROR)
    for i in range(size):
        factor = matrix[i, pivot] * inverse
        for j in range(size if i != pivot else 0):
            matrix[i, j] -= factor * matrix[pivot, j]
    for i in range(size):
        matrix[i, pivot] = matrix[pivot, i] = sign * inverse * matrix[pivot, i]
    matrix[pivot, pivot] = -inverse
