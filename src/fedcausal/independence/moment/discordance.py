"""Finds the discordant variables: those whose correlations cancel between the strata.

A site that reverses a variable's coding, or swaps its levels, makes it one. The pooled matrix then
understates its effects, and has a contrast that fits no site. See journal/bugs/site-with-swapped-levels.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.moment.covariances import Floats, Indices
from fedcausal.independence.parameters import CREDIBLE_Z, VARIANCE_TOLERANCE

# The variance of a discordant variable's correlations between the strata exceeds this multiple of their
# pooled squares. A reversed coding gives that from 15% of the records. The second ratio is for a variable
# with several contrasts, whose products otherwise have only the first pooled one.
_MIN_VARIANCE_RATIO, _MIN_CONTRAST_VARIANCE_RATIO = 1.0, 0.25
# A smaller deviation of a pair's correlations between the strata is ignored.
_MIN_DEVIATION = 0.025


def measure_site_deviations(
    sums: Floats, starts: Indices, is_primary: NDArray[np.bool_]
) -> dict[int, Floats]:
    """Return, for each discordant variable, the deviation between the strata of its correlations with each
    other variable, or 0 where Cochran's Q is not credible.

    `sums` has the 4 layers of `pooling._add_stratum`. Only the features with `is_primary` count.
    """
    size, contrast_counts = len(starts) - 1, np.add.reduceat(is_primary, starts[:-1], dtype=np.int64)
    variances, pooled_squares = np.zeros((2, size, size))
    for variable, start in enumerate(starts[1:-1].tolist(), 1):
        totals, precisions, squares, counts = (
            sums[:, start : start + contrast_counts[variable], :start] * is_primary[:start]
        )
        cells = np.stack([squares, totals**2 / np.maximum(precisions, 1), counts, counts > 0, precisions])
        square, pooled, count, cell_count, precision = np.add.reduceat(
            np.cumsum(cells, axis=1)[:, -1], starts[:variable], axis=1
        )
        freedom, scale = count - cell_count, cell_count / np.maximum(precision, 1)
        excess = square - pooled - (1 + VARIANCE_TOLERANCE) * freedom
        is_credible = (excess > CREDIBLE_Z * (np.sqrt(2 * freedom) + 2)) & (
            scale * excess > _MIN_DEVIATION**2
        )
        variances[variable, :variable] = scale * excess * is_credible
        pooled_squares[variable, :variable] = scale * np.maximum(pooled - CREDIBLE_Z * cell_count, 0)
    variances, pooled_squares = variances + variances.T, pooled_squares + pooled_squares.T
    ratios = np.where(contrast_counts > 1, _MIN_CONTRAST_VARIANCE_RATIO, _MIN_VARIANCE_RATIO)
    is_discordant = np.cumsum(variances - ratios * pooled_squares, axis=0)[-1] > 0
    # A confounder needs two effects.
    is_discordant &= np.count_nonzero(variances, axis=0) > 1
    return {variable: np.sqrt(variances[variable]) for variable in np.flatnonzero(is_discordant).tolist()}
