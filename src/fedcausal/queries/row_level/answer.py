"""The arrays of a row-level answer."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.encoding import Arrays
from fedcausal.protocol.rowlevel_queries import RowLevelQuery, get_level_counts, is_table_query
from fedcausal.queries.regression.responses import get_residual_feature_count

# The fitted probabilities p of two binary variables are counted on a square grid of this size. Its bins
# are uniform in p / (p + reference_odds * (1 - p)), which resolves rare outcomes as well as common ones.
PROBABILITY_BIN_COUNT = 16


def is_binary_pair(x: Variable, y: Variable) -> bool:
    return len(x.levels) == len(y.levels) == 2


def create_empty_regression_answer(x: Variable, y: Variable) -> dict[str, NDArray[np.float64]]:
    """Return the answer of a cohort that fails the count gate. Every answer has these shapes."""
    x_count, y_count = get_residual_feature_count(x), get_residual_feature_count(y)
    bin_count = PROBABILITY_BIN_COUNT if is_binary_pair(x, y) else 0
    shapes = {
        "record_count": (1,),
        # Of the residual features of x, then of y. A feature that fails the count gate has zeros.
        "covariance": (x_count + y_count, x_count + y_count),
        # For the block of x with y: the deviation of the noise, an estimate of the bias that the
        # models' ridge leaves, and a bound on the bias that their finite splines leave.
        "product_deviations": (x_count, y_count),
        "ridge_misfits": (x_count, y_count),
        "spline_misfits": (x_count, y_count),
        # The deviation of the noise in the block of x, and in the block of y.
        "variance_deviations": (2,),
        # The mean of |features of x|**2 * |features of y|**2, and the deviation of its noise.
        "fourth_moment": (2,),
        # For x and y: what a residual feature of 1 is, in normal scores or as a probability.
        "residual_units": (2,),
        # For a binary pair: the mean of p (1 - p) q (1 - q) over the fitted probabilities, and its deviation.
        "variance_product": (2 if bin_count else 0,),
        "reference_odds": (2 if bin_count else 0,),
        "probability_counts": (bin_count, bin_count),
    }
    return {name: np.zeros(shape) for name, shape in shapes.items()}


def create_empty_answer(dictionary: Dictionary, query: RowLevelQuery) -> Arrays:
    if is_table_query(dictionary, query):
        counts = np.zeros(get_level_counts(dictionary, query.variable_names), np.int64)
        return {"counts": counts, "noise_deviation": np.zeros(1)}
    return create_empty_regression_answer(dictionary.get_variable(query.x), dictionary.get_variable(query.y))
