"""The inner loop of matrix products and eliminations. See journal/search-time.md."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.runtime.compilation import compile_shared_subroutine


@compile_shared_subroutine
def subtract_rows(
    values: NDArray[np.float64],
    matrix: NDArray[np.float64],
    start: int,
    rows: NDArray[np.int64],
    weights: NDArray[np.float64],
    count: int,
) -> None:
    """For i under `count`, subtract `weights[i]` times row `rows[i]`, from its column `start` on.

    Each value has the bits that one subtraction after another gives. Four rows share a pass over `values`.
    """
    for i in range(0, count - 3, 4):
        a, b = matrix[rows[i], start:], matrix[rows[i + 1], start:]
        c, d = matrix[rows[i + 2], start:], matrix[rows[i + 3], start:]
        p, q, r, s = weights[i], weights[i + 1], weights[i + 2], weights[i + 3]
        for j in range(len(values)):
            values[j] = values[j] - p * a[j] - q * b[j] - r * c[j] - s * d[j]
    for i in range(count - count % 4, count):
        a, p = matrix[rows[i], start:], weights[i]
        for j in range(len(values)):
            values[j] -= p * a[j]
