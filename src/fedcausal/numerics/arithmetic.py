"""Functions built from IEEE 754 basic operations, which give the same bits on every CPU.

`math.log`, `math.exp` and BLAS do not: their results depend on the library and the instruction set.
"""

import math

from fedcausal.numerics.kernels import compile_cached


@compile_cached(error_model="numpy")
def compute_logarithm(value: float) -> float:
    """Return the natural logarithm of a positive `value`, with an absolute error under 1e-9."""
    mantissa, exponent = math.frexp(value)
    if mantissa < 0.7071067811865476:
        mantissa, exponent = 2 * mantissa, exponent - 1
    ratio = (mantissa - 1) / (mantissa + 1)
    square = ratio * ratio
    series = 1 + square * (1 / 3 + square * (1 / 5 + square * (1 / 7 + square * (1 / 9))))
    return 2 * ratio * series + exponent * 0.6931471805599453


@compile_cached(error_model="numpy")
def convert_chi_square_to_z(statistic: float, degrees_of_freedom: float) -> float:
    """Return the normal quantile with the same upper tail, or 0 below the mean (saddlepoint formula)."""
    ratio = statistic / degrees_of_freedom
    if not ratio > 1.001:
        return 0.0
    root = math.sqrt(degrees_of_freedom * (ratio - 1 - compute_logarithm(ratio)))
    return root + compute_logarithm((ratio - 1) * math.sqrt(degrees_of_freedom / 2) / root) / root
