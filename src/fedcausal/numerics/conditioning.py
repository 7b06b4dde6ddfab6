"""Conditions a covariance matrix on some of its features, with the bits of `solve` and `multiply`."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import borrow_arrays, compile_kernel
from fedcausal.numerics.linear_algebra import solve_stacks
from fedcausal.numerics.matrices import Matrix
from fedcausal.numerics.row_operations import subtract_rows


@compile_kernel
def condition_features(matrix: Matrix, indices: NDArray[np.int64], count: int) -> Matrix:
    """Return the covariances of the features at `indices[count:]`, given those at `indices[:count]`."""
    matrix, size = borrow_arrays(matrix), len(indices) - count
    block, slopes, result = np.empty((1, count, count)), np.empty((1, count, size)), np.empty((size, size))
    for row in range(count):
        for column in range(count):
            block[0, row, column] = matrix[indices[row], indices[column]]
        for column in range(size):
            slopes[0, row, column] = matrix[indices[row], indices[count + column]]
    solve_stacks(block, slopes)
    for row in range(size):
        source = matrix[indices[count + row]]
        for column in range(size):
            explained = 0.0
            for inner in range(count):
                explained += source[indices[inner]] * slopes[0, inner, column]
            result[row, column] = source[indices[count + column]] - explained
    return result


@compile_kernel
def regress_features(
    matrix: Matrix, indices: NDArray[np.int64], count: int
) -> tuple[Matrix, Matrix, Matrix, Matrix]:
    """Regress every feature on those at `indices[:count]`.

    Return the diagonal of their precision matrix, the slopes [conditioner, feature], the residual variances,
    and the residual covariances [row, feature] of the features at `indices[count:]`.
    """
    matrix, size = borrow_arrays(matrix), len(matrix)
    block, precision, weights = np.empty((1, count, count)), np.zeros((1, count, count)), np.empty(count)
    for row in range(count):
        precision[0, row, row] = 1.0
        for column in range(count):
            block[0, row, column] = matrix[indices[row], indices[column]]
    solve_stacks(block, precision)
    diagonal, variances = np.empty(count), np.zeros(size)
    # The slopes, then the explained covariances.
    products = np.zeros((len(indices), size))
    for row in range(len(indices)):
        for column in range(count):
            weights[column] = -(precision[0, row, column] if row < count else products[column, indices[row]])
        source, product = matrix[indices[row]], products[row]
        subtract_rows(product, matrix, 0, indices, weights, count)
        if row < count:
            diagonal[row] = precision[0, row, row]
            for feature in range(size):
                variances[feature] += product[feature] * source[feature]
        else:
            for feature in range(size):
                product[feature] = source[feature] - product[feature]
    for feature in range(size):
        variances[feature] = matrix[feature, feature] - variances[feature]
    return diagonal, products[:count], variances, products[count:]
