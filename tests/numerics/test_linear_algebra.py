import numpy as np
import pytest
from scipy.special import expit, logit

from fedcausal.numerics import elementary
from fedcausal.numerics.eigenvectors import compute_principal_axes, decompose_symmetric
from fedcausal.numerics.linear_algebra import complete_basis, invert, multiply, orthonormalize_rows, solve


@pytest.mark.parametrize(
    "shapes",
    [
        ((4,), (4,)),
        ((3, 4), (4,)),
        ((4,), (4, 5)),
        ((3, 4), (4, 5), (5,)),
        ((2, 3, 4), (4,)),
        ((4,), (2, 4, 5)),
        ((2, 3, 4), (4, 5)),
        ((3, 4), (2, 4, 5)),
        ((2, 3, 4), (2, 4, 5)),
        ((3, 0), (0, 5)),
        ((0, 4), (4,)),
        ((0,), (0, 4)),
        ((90, 80), (80, 70)),
    ],
)
def test_product_equals_that_of_numpy(shapes):
    arrays = [np.random.default_rng(index).normal(size=shape) for index, shape in enumerate(shapes)]
    expected = arrays[0] @ arrays[1] @ arrays[2] if len(arrays) > 2 else arrays[0] @ arrays[1]
    assert np.shape(multiply(*arrays)) == np.shape(expected)
    np.testing.assert_allclose(multiply(*arrays), expected, atol=1e-12)


def test_mismatched_shapes_are_refused():
    with pytest.raises(ValueError, match="shapes"):
        multiply(np.ones((2, 3)), np.ones((2, 3)))
    with pytest.raises(ValueError, match="shape"):
        solve(np.eye(3), np.ones(2))


def test_solutions_equal_those_of_numpy():
    generator = np.random.default_rng(1)
    matrices, targets = generator.normal(size=(3, 9, 9)), generator.normal(size=(3, 9, 2))
    matrices[:, 0, 0] = 0
    np.testing.assert_allclose(solve(matrices, targets), np.linalg.solve(matrices, targets), atol=1e-10)
    np.testing.assert_allclose(matrices[0] @ solve(matrices[0], targets[0, :, 0]), targets[0, :, 0])
    np.testing.assert_allclose(invert(matrices[1]) @ matrices[1], np.eye(9), atol=1e-10)
    assert invert(np.empty((0, 0))).shape == (0, 0)


@pytest.mark.parametrize("size", [0, 1, 2, 7, 90])
@pytest.mark.parametrize("rank", [0, 1, 200])
def test_eigenvectors_are_orthonormal_also_for_repeated_eigenvalues(size, rank):
    factors = np.random.default_rng(size).normal(size=(size, rank))
    matrix = factors @ factors.T / max(rank, 1) - np.eye(size)
    values, vectors = decompose_symmetric(matrix)
    np.testing.assert_allclose(values, np.linalg.eigvalsh(matrix), atol=1e-11)
    np.testing.assert_allclose(vectors.T @ vectors, np.eye(size), atol=1e-12)
    np.testing.assert_allclose(matrix @ vectors, vectors * values, atol=1e-11)
    negative_values, negative_vectors = decompose_symmetric(matrix, lambda own: int((own < 0).sum()))
    assert np.array_equal(negative_values, values[values < 0])
    assert np.array_equal(negative_vectors, vectors[:, values < 0])


def test_principal_axes_are_the_singular_vectors():
    matrix = np.random.default_rng(2).normal(size=(30, 6))
    (values, axes), (_, expected_values, expected_axes) = (
        compute_principal_axes(matrix),
        np.linalg.svd(matrix),
    )
    np.testing.assert_allclose(values, expected_values)
    np.testing.assert_allclose(np.abs(axes @ expected_axes.T), np.eye(6), atol=1e-10)


def test_rows_are_completed_to_an_orthonormal_basis():
    rows = np.random.default_rng(3).normal(size=(2, 6))
    basis = np.vstack([orthonormalize_rows(rows), complete_basis(rows)])
    np.testing.assert_allclose(basis @ basis.T, np.eye(6), atol=1e-12)
    np.testing.assert_allclose(basis[0] * np.linalg.norm(rows[0]), rows[0])
    assert not orthonormalize_rows(np.vstack([rows, rows.sum(axis=0)]))[2].any()


def test_stack_is_orthonormalized_with_the_bits_of_each_matrix():
    stack = np.random.default_rng(4).normal(size=(5, 3, 150))
    stack[1, 2], stack[2, 0] = stack[1, 0], 0
    assert np.array_equal(orthonormalize_rows(stack), list(map(orthonormalize_rows, stack)))


def test_elementary_functions_equal_those_of_numpy():
    values, shares = np.linspace(-60, 60, 1001), np.linspace(1e-6, 1 - 1e-6, 1001)
    np.testing.assert_allclose(elementary.compute_exp(values), np.exp(values), rtol=1e-13)
    np.testing.assert_allclose(elementary.compute_log(np.exp(values)), values, atol=1e-13)
    np.testing.assert_allclose(elementary.compute_expit(values), expit(values), rtol=1e-13)
    np.testing.assert_allclose(elementary.compute_logit(shares), logit(shares), atol=1e-13)
    np.testing.assert_allclose(elementary.compute_cosine(values), np.cos(np.pi * values), atol=1e-13)
    assert elementary.compute_log(1.0) == 0
