"""The confounding that polynomial covariates leave, such as that by a threshold of age."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.evidence.effects.meta_analysis import Array
from fedcausal.evidence.effects.moments import Moments, invert_covariances

# A continuous or ordinal covariate enters with its first features: a polynomial of this degree.
COVARIATE_DEGREE = 4
# Polynomials up to this degree are no evidence of a step.
_MAX_SMOOTH_DEGREE = 2
# Degree d leaves about 1 / d of a step. This bounds that, relative to what degrees over d / 2 explain.
_REMAINDER_RATIO = 2.5


def estimate_omitted_covariances(moments: Moments, max_degrees: NDArray[np.intp]) -> Array:
    """Return the covariances of the pair's features that degrees over COVARIATE_DEGREE may explain.

    `moments` has all features. `max_degrees` is by cohort and covariate, and 0 for a categorical one.
    """
    size = moments.blocks[1].stop
    widths = [block.stop - block.start for block in moments.blocks[2:]]
    max_degrees = np.repeat(max_degrees, widths, axis=1)
    degrees = np.concatenate([1 + np.arange(width) for width in widths]) * (max_degrees > 0)

    def compute_explained_covariances(is_used: NDArray[np.bool_]) -> Array:
        has_both = is_used[:, :, None] & is_used[:, None, :]
        inverse = invert_covariances(
            np.where(has_both, moments.covariances[:, size:, size:], np.eye(sum(widths))),
            moments.noise[:, size:, size:] * has_both,
        )
        covariances = moments.covariances[:, size:, :size] * is_used[:, :, None]
        return covariances.mT @ inverse @ covariances

    total, adjusted, lower_half = (
        compute_explained_covariances(degrees <= limit)
        for limit in (max_degrees, COVARIATE_DEGREE, np.maximum(max_degrees // 2, _MAX_SMOOTH_DEGREE))
    )
    return total - adjusted + _REMAINDER_RATIO * (total - lower_half)
