"""Elementary functions of numbers or arrays from IEEE 754 basic operations, unlike those of libm and NumPy.

Each has a relative or absolute error under 1e-13, and the same bits on every CPU.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

_LOG_2 = 0.6931471805599453
_EXP_SERIES = [1 / math.factorial(degree) for degree in range(14)]
_COSINE_SERIES = [(-1) ** degree / math.factorial(2 * degree) for degree in range(15)]
# Of atanh(t) / t, in t squared.
_LOG_SERIES = [1 / (2 * degree + 1) for degree in range(11)]


def compute_log(values: ArrayLike) -> Any:
    """Return the natural logarithm of positive `values`."""
    mantissas, exponents = np.frexp(np.asarray(values, np.float64))
    is_low = mantissas < 0.7071067811865476
    mantissas = mantissas * (1 + is_low)
    ratios = (mantissas - 1) / (mantissas + 1)
    return 2 * ratios * _evaluate_series(_LOG_SERIES, ratios * ratios) + (exponents - is_low) * _LOG_2


def compute_exp(values: ArrayLike) -> Any:
    """Arguments are clipped to the range from -700 to 700."""
    clipped = np.asarray(values, np.float64).clip(-700, 700)
    exponents = np.rint(clipped / _LOG_2)
    return np.ldexp(_evaluate_series(_EXP_SERIES, clipped - exponents * _LOG_2), exponents.astype(np.int32))


def compute_expit(values: ArrayLike) -> Any:
    return 1 / (1 + compute_exp(np.negative(values)))


def compute_logit(values: ArrayLike) -> Any:
    shares = np.asarray(values, np.float64)
    return compute_log(shares / (1 - shares))


def compute_cosine(half_turns: ArrayLike) -> Any:
    """Return cos(pi * half_turns)."""
    turns = np.asarray(half_turns, np.float64) / 2
    angles = 2 * math.pi * (turns - np.rint(turns))
    return _evaluate_series(_COSINE_SERIES, angles * angles)


def _evaluate_series(coefficients: list[float], values: Any) -> Any:
    total = coefficients[-1]
    for coefficient in coefficients[-2::-1]:
        total = total * values + coefficient
    return total
