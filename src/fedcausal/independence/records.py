"""The stored statistics of one test. They do not depend on `alpha` or `min_effect`."""

import numpy as np
from numpy.typing import NDArray

# Effects are on the scale of |partial correlation|. A z-score is the one-sided normal quantile of the
# p-value for no effect. A record of zeros is an untestable test.
RECORD_DTYPE = np.dtype(
    [
        # The shared effect. It excludes a site whose dependence the other sites contradict.
        ("effect", "<f4"),
        ("z_score", "<f4"),
        ("standard_error", "<f4"),
        # The effect that errors of the model could produce under independence.
        ("misfit", "<f4"),
        # Over all contributing sites, with the effect net of its misfit.
        ("all_sites_effect", "<f4"),
        ("all_sites_z_score", "<f4"),
        ("record_count", "<f4"),
        # The share of the squared effect that differs between sites, from 0 to 1.
        ("heterogeneity", "<f4"),
        # The share of the squared standard error that is due to privacy noise, from 0 to 1.
        ("noise_share", "<f4"),
        ("site_count", "<u2"),
        ("has_opposite_signs", "u1"),
        # The index in `COMPONENT_NAMES` of the statistic that `effect` comes from.
        ("component", "u1"),
    ]
)

COMPONENT_NAMES = ("common", "sign_free", "common_nonlinear", "sign_free_nonlinear")

Records = NDArray[np.void]
