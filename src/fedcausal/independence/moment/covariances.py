"""Converts a stratum's noisy Gram matrix to the covariances of orthonormal features."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.parameters import CREDIBLE_Z, MIN_RESIDUAL_VARIANCE
from fedcausal.numerics.compilation import borrow_arrays, compile_subroutine
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.encoding import Arrays
from fedcausal.queries.features import MISSING_MASK, NO_MASK
from fedcausal.queries.moment.mask_floor import get_mask_noise_ratios

Floats = NDArray[np.float64]
Indices = NDArray[np.int64]

# The noise on the diagonal of a Gram matrix, relative to that off the diagonal.
DIAGONAL_NOISE_RATIO = 10 / 7


class Covariances(NamedTuple):
    """Variables are positions in the cohort. Each covariance is from the records that have both variables."""

    # The features of variable v are `starts[v]` to `starts[v + 1]`. They are orthonormal.
    starts: Indices
    matrix: NDArray[np.float32]
    # For each feature: its slot, and the factor by which scaling it multiplied the noise's variance.
    slots: Indices
    noise_gains: Floats
    # Shape (variable, variable): the records that have both, or 0 if they are too few.
    pair_counts: Floats
    # Shape (variable, feature): the change in the feature's mean among the records that have the variable.
    mean_shifts: Floats
    record_count: float
    # Of the noise on a sum of products of two released features.
    noise_deviation: float
    # For each variable: the factor on that noise in a product with its mask.
    mask_noise_ratios: Floats

    @property
    def owners(self) -> Indices:
        """The variable of each feature."""
        return np.repeat(np.arange(len(self.starts) - 1), np.diff(self.starts))

    def select_features(self, features: Indices) -> "Covariances":
        return self._replace(
            starts=np.searchsorted(features, self.starts),
            matrix=select_cells(self.matrix, features),
            slots=self.slots[features],
            noise_gains=self.noise_gains[features],
            mean_shifts=self.mean_shifts[:, features],
        )


class _Products(NamedTuple):
    """What the covariances of the released features are computed from. Their matrix is never stored."""

    gram: NDArray[np.float32]
    # For each feature: its column of `gram`, and its variable.
    columns: Indices
    owners: Indices
    # Shape (variable, variable), and (feature, variable).
    inverse_counts: Floats
    means: Floats


def convert_gram(answer: Arrays, is_categorical: NDArray[np.bool_], min_record_count: int) -> Covariances:
    """Features within the noise are removed, and so are the variables that too few records have."""
    gram, deviation = np.array(answer["gram"]), float(answer["noise_deviation"][0])
    sizes, mask_kinds = answer["feature_counts"].astype(np.int64), answer["mask_kinds"]
    starts, owners = np.append(0, np.cumsum(sizes)), np.repeat(np.arange(len(sizes)), sizes)
    # In the Gram matrix the intercept comes first, and a variable's mask follows its features.
    mask_columns = np.cumsum(sizes + (mask_kinds != NO_MASK))
    columns = np.arange(len(owners)) + (mask_columns - starts[1:] + (mask_kinds == NO_MASK))[owners]

    def read_gram(first: Indices, second: Indices) -> Floats:
        row, column = np.maximum(first[:, None], second), np.minimum(first[:, None], second)
        return gram[row * (row + 1) // 2 + column].astype(np.float64)

    # The indicator that a record has a variable is `offsets + signs * mask`.
    signs = np.where(mask_kinds == MISSING_MASK, -1.0, mask_kinds != NO_MASK)
    offsets, intercept = (signs < 1) * 1.0, np.zeros(1, np.int64)

    def sum_observed(rows: Indices) -> Floats:
        sums, masked = read_gram(rows, intercept) * offsets, np.flatnonzero(signs)
        sums[:, masked] += read_gram(rows, mask_columns[masked]) * signs[masked]
        return sums

    own_counts = sum_observed(intercept)[0]
    pair_counts = np.tril(offsets[:, None] * own_counts + signs[:, None] * sum_observed(mask_columns), -1)
    pair_counts[np.tril_indices(len(sizes))] *= answer["gated_pairs"] == 0
    pair_counts += pair_counts.T + np.diag(own_counts)
    ratios = get_mask_noise_ratios(answer)
    count_deviations = deviation * np.outer(ratios, ratios)
    np.fill_diagonal(count_deviations, deviation * ratios)
    is_usable = pair_counts >= np.maximum(min_record_count, CREDIBLE_Z * count_deviations)
    pair_counts *= is_usable & is_usable.diagonal() & is_usable.diagonal()[:, None]

    sums, features = sum_observed(columns), np.arange(len(owners))
    sums[features, owners] = read_gram(columns, intercept)[:, 0]
    inverse_counts = (pair_counts > 0) / np.maximum(pair_counts, 1)
    means = sums * inverse_counts[owners]
    products = _Products(gram, columns, owners, inverse_counts, means)
    own_means, noises = means[features, owners], deviation * inverse_counts.diagonal()
    transform, noise_gains = _orthonormalize(products, starts, own_means, noises, is_categorical)
    kept = np.flatnonzero(noise_gains)
    shifts = (means - own_means[:, None]) * (pair_counts[owners] > 0) * (mask_kinds != NO_MASK)
    return Covariances(
        starts=np.searchsorted(kept, starts),
        matrix=_transform_products(products, transform, kept, starts),
        slots=answer["slots"][kept].astype(np.int64),
        noise_gains=noise_gains[kept],
        pair_counts=pair_counts,
        mean_shifts=_transform_rows(transform, kept, starts[owners], np.ascontiguousarray(shifts)).T,
        record_count=float(gram[0]),
        noise_deviation=deviation,
        mask_noise_ratios=ratios,
    )


@compile_cached()
def select_cells(matrix: NDArray[np.float32], indices: Indices) -> NDArray[np.float32]:
    """Return `matrix[np.ix_(indices, indices)]`."""
    cells = np.empty((len(indices), len(indices)), np.float32)
    for row in range(len(indices)):
        source = matrix[indices[row]]
        for column in range(len(indices)):
            cells[row, column] = source[indices[column]]
    return cells


@compile_subroutine
def _center_product(products: _Products, row: int, column: int) -> float:
    gram, columns, owners, inverse_counts, means = products
    i, j = max(row, column), min(row, column)
    product = gram[columns[i] * (columns[i] + 1) // 2 + columns[j]] * inverse_counts[owners[i], owners[j]]
    return product - means[i, owners[j]] * means[j, owners[i]]


@compile_cached()
def _transform_products(
    products: _Products, transform: Floats, kept: Indices, starts: Indices
) -> NDArray[np.float32]:
    """Return the covariances of the `kept` features, from the rows of one variable at a time."""
    products, transform = borrow_arrays((products, transform))
    owners, matrix = products.owners, np.empty((len(kept), len(kept)), np.float32)
    rows, combined, centered_stop = np.empty((transform.shape[1], len(owners))), np.empty(len(owners)), 0
    for i in range(len(kept)):
        feature, start, stop = kept[i], starts[owners[kept[i]]], starts[owners[kept[i]] + 1]
        for source in range(max(start, centered_stop), feature + 1):
            for column in range(stop):
                rows[source - start, column] = _center_product(products, source, column)
        centered_stop = feature + 1
        for column in range(stop):
            combined[column] = 0.0
        for rank in range(feature + 1 - start):
            for column in range(stop):
                combined[column] += transform[feature, rank] * rows[rank, column]
        for j in range(i + 1):
            first, value = starts[owners[kept[j]]], 0.0
            for source in range(first, kept[j] + 1):
                value += transform[kept[j], source - first] * combined[source]
            matrix[i, j] = matrix[j, i] = value
    return matrix


@compile_cached(error_model="numpy")
def _orthonormalize(
    products: _Products, starts: Indices, means: Floats, noises: Floats, is_categorical: NDArray[np.bool_]
) -> tuple[Floats, Floats]:
    """Apply Gram-Schmidt to each variable's features.

    Return each feature's weights on those of its variable, and its noise gain. Both are 0 for a feature
    whose new variance is within the noise.
    """
    width = 1
    for variable in range(len(noises)):
        width = max(width, starts[variable + 1] - starts[variable])
    transform, noise_gains = np.zeros((len(means), width)), np.zeros(len(means))
    for variable in range(len(noises)):
        start = starts[variable]
        for rank in range(starts[variable + 1] - start):
            feature, row = start + rank, transform[start + rank]
            variance = own_variance = _center_product(products, feature, feature)
            row[rank] = 1.0
            for previous in range(start, feature):
                projection = 0.0
                for index in range(rank):
                    projection += transform[previous, index] * _center_product(
                        products, feature, start + index
                    )
                for index in range(rank):
                    row[index] -= projection * transform[previous, index]
                variance -= projection * projection
            energy = mean = 0.0
            for index in range(rank + 1):
                energy += row[index] * row[index]
                mean += row[index] * means[start + index]
            # Centering adds the noise of the intercept's entries.
            energy += mean * mean
            # A polynomial of high degree adds little to the fit, so it must be further above its noise.
            degree = 1 if is_categorical[variable] else min(max(rank, 1), 4)
            noise = degree * DIAGONAL_NOISE_RATIO * noises[variable] * energy
            rounding = max(MIN_RESIDUAL_VARIANCE * own_variance, 1e-6 * mean * mean, 1e-12)
            is_kept = variance > max(CREDIBLE_Z * noise, rounding)
            for index in range(rank + 1):
                row[index] = row[index] / math.sqrt(variance) if is_kept else 0.0
            if is_kept:
                noise_gains[feature] = energy / variance
            # A site scales a polynomial by its extreme value, so the next one may exceed the noise.
            elif not is_categorical[variable] and (rank < 3 or not noise_gains[feature - 1]):
                break
    return transform, noise_gains


@compile_cached()
def _transform_rows(transform: Floats, kept: Indices, first_features: Indices, rows: Floats) -> Floats:
    result = np.zeros((len(kept), rows.shape[1]))
    for index, feature in enumerate(kept):
        for source in range(first_features[feature], feature + 1):
            weight = transform[feature, source - first_features[feature]]
            for column in range(rows.shape[1]):
                result[index, column] += weight * rows[source, column]
    return result
