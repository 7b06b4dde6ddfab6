"""Finds the dependences that only groups of additions show, and that the sites' full exports contradict.

A change of equipment within such a group is a hidden common cause there, and nowhere else. If all cohorts
share an effect, the difference of the two estimates has the difference of their variances (Hausman,
Econometrica 1978).
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.family import parameters
from fedcausal.independence.moment.covariances import Floats
from fedcausal.independence.records import Records, compute_errors
from fedcausal.independence.strata import Stratum

# The errors are estimates, so their difference is at least this share of the exports' error.
_MIN_DIFFERENCE_SHARE = 0.3


def find_export_strata(strata: Sequence[Stratum]) -> NDArray[np.bool_]:
    """Return which strata are the first cohort of their site."""
    return np.diff([item.site_index for item in strata], prepend=-1) > 0


def find_contradicted_records(records: Records, export_records: Records) -> NDArray[np.bool_]:
    """`export_records` has the same tests as `records`, on the full exports alone."""
    effects, errors = export_records["effect"].astype(np.float64), compute_errors(export_records)
    deviations = compute_difference_deviations(compute_errors(records), errors)
    is_null = effects < parameters.INDEPENDENT_Z * errors + export_records["misfit"]
    is_smaller = records["effect"] - effects > parameters.INDEPENDENT_Z * deviations
    return np.asarray((export_records["site_count"] > 0) & is_null & is_smaller)


def compute_difference_deviations(errors: Floats, export_errors: Floats) -> Floats:
    """Return the deviation of an estimate of all cohorts less that of the exports."""
    return np.sqrt(np.maximum(export_errors**2 - errors**2, (_MIN_DIFFERENCE_SHARE * export_errors) ** 2))
