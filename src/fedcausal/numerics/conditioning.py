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
def condition_on_sets(matrix: Matrix, features: NDArray[np.int64], is_given: NDArray[np.bool_]) -> Matrix:
    """For each row of `features`, return their covariances given the features that `is_given` flags there."""
    results = np.empty((len(features), features.shape[1], features.shape[1]))
    indices = np.empty(len(matrix) + features.shape[1], np.int64)
    for row in range(len(features)):
        count = 0
        for feature in range(len(matrix)):
            indices[count], count = feature, count + is_given[row, feature]
        for column in range(features.shape[1]):
            indices[count + column] = features[row, column]
        block = condition_features(matrix, indices[: count + features.shape[1]], count)
        for first in range(len(block)):
            for second in range(len(block)):
                results[row, first, second] = block[first, second]
    return results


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


@compile_kernel
def measure_shifts(
    matrix: Matrix, starts: NDArray[np.int64], indices: NDArray[np.int64], variables: NDArray[np.int64]
) -> Matrix:
    """Return for each of `variables` the change in the partial correlation of the last two of `indices`, if
    each of its features joins or leaves the others. Variable v has features `starts[v]` to `starts[v + 1]`.
    """
    count, size = len(indices) - 2, len(indices)
    for variable in variables:
        size += starts[variable + 1] - starts[variable]
    features, stop = np.empty(size, np.int64), len(indices)
    for row in range(stop):
        features[row] = indices[row]
    for variable in variables:
        for feature in range(starts[variable], starts[variable + 1]):
            features[stop], stop = feature, stop + 1
    # The regression reads only the rows of `indices`, and the diagonal.
    block = np.empty((size, size))
    for row in range(size):
        for column in range(size if row < len(indices) else 0):
            block[row, column] = matrix[features[row], features[column]]
        block[row, row] = matrix[features[row], features[row]]
    precisions, slopes, changes, covariances = regress_features(block, np.arange(len(indices)), count)
    for column in range(len(indices), size):
        changes[column] = -covariances[0, column] * covariances[1, column] / max(changes[column], 1e-6)
        for row in range(count):
            if features[row] == features[column]:
                changes[column] = slopes[row, count] * slopes[row, count + 1] / precisions[row]
    shifts, stop = np.zeros(len(variables)), len(indices)
    for index, variable in enumerate(variables):
        for _ in range(starts[variable], starts[variable + 1]):
            shifts[index], stop = shifts[index] + changes[stop], stop + 1
        shifts[index] /= np.sqrt(covariances[0, count] * covariances[1, count + 1])
    return shifts


@compile_kernel
def condition_subsets(covariances: Matrix, sizes: NDArray[np.int64], is_member: NDArray[np.bool_]) -> Matrix:
    """Return as rows the covariance and both variances of the last two features, given each subset.

    `covariances` starts with the features of each variable, of which `sizes` has the numbers. Subset 0 has
    the variables of `is_member`, and bit i of a subset's index toggles variable i.
    """
    count, size = len(sizes), len(covariances)
    # Level i is conditioned on the subset's members among the first i variables.
    levels, starts = np.empty((count + 1, size, size)), np.zeros(count + 1, np.int64)
    results = np.empty((3, 1 << count))
    for index in range(count):
        starts[index + 1] = starts[index] + sizes[index]
    for row in range(size):
        for column in range(size):
            levels[0, row, column] = covariances[row, column]
    subset, first = 0, 0
    while first >= 0:
        for index in range(first, count):
            start, stop, level = starts[index], starts[index + 1], index + 1
            for row in range(start, size):
                for column in range(start, size):
                    levels[level, row, column] = levels[index, row, column]
            for pivot in range(start, stop if is_member[index] != (subset >> index & 1) else start):
                for column in range(pivot + 1, size):
                    slope = levels[level, column, pivot] / max(levels[level, pivot, pivot], 1e-9)
                    for row in range(pivot + 1, size):
                        levels[level, row, column] -= levels[level, row, pivot] * slope
        results[0, subset] = levels[count, size - 2, size - 1]
        results[1, subset] = levels[count, size - 2, size - 2]
        results[2, subset] = levels[count, size - 1, size - 1]
        # The last variable changes most often, because its level is the smallest.
        first = count - 1
        while first >= 0 and subset >> first & 1:
            subset, first = subset ^ 1 << first, first - 1
        subset |= 1 << max(first, 0)
    return results
