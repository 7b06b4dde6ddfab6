"""The limit on the jump of a moment feature, as a function of the price."""

import math
from dataclasses import replace

import numpy as np

from fedcausal.queries.features import FEATURE_UNIT, FeatureMap

# At this rho, with a whole floor and a `min_record_count` of 10, a squared jump of 0.22 times the expected
# squared norm makes the floor's noise equal to that of rho.
_REFERENCE_RHO, _REFERENCE_RECORD_COUNT, _JUMP_SHARE = 0.06125, 10, 0.22


def compute_max_jump(squared_norm: float, rho: float, floor_share: float, min_record_count: int) -> float:
    """Return the largest change of a feature between levels at which the floor adds no noise to other sums.

    Rho needs noise in proportion to `squared_norm / sqrt(rho)`, and the floor needs
    `min_record_count * jump**2 / sqrt(floor_share)`. A jump of 1 is that of the intercept.
    """
    ratio = math.sqrt(_REFERENCE_RHO / rho * floor_share) * _REFERENCE_RECORD_COUNT / min_record_count
    return math.sqrt(max(1.0, ratio * max(3.0, _JUMP_SHARE * squared_norm)))


def limit_jump(feature_map: FeatureMap, max_jump: float) -> FeatureMap:
    """Scale a discrete variable's features, without its mask, to a jump of at most `max_jump`."""
    if (scale := max_jump * FEATURE_UNIT / math.sqrt(max(feature_map.count_unit, 1))) >= 1:
        return feature_map
    table, count = feature_map.table.copy(), len(feature_map.slots)
    table[:count] = np.rint(table[:count] * scale)
    # Rounding moves the difference between two levels by at most 1 in each feature.
    jump = max_jump * FEATURE_UNIT + math.sqrt(count)
    return replace(feature_map, table=table, count_unit=math.ceil(jump * jump))
