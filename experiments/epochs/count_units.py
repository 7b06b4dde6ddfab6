"""The `count_unit` of a continuous variable's features, which the moments of answer version 3 take as 0."""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedcausal.queries.features import FEATURE_UNIT, FeatureMap
from fedcausal.queries.marginal.answer import Marginal, has_tied_median

# Without ties, neighbouring quantiles from 0.05 to 0.95 are about 60 or more of the 1,024 cells apart.
_MAX_TIE_CELL_COUNT = 16
_INNER_QUANTILES = slice(2, -2)


def limit_tied_features(feature_map: FeatureMap, marginal: Marginal, max_jump: float) -> FeatureMap:
    """If the released quantiles show a tied value, scale the features to within `max_jump` of that value's.

    Such a variable has cells like a discrete one. Its other values are unknown, so the bound covers them all.
    """
    if (grid := feature_map.grid) is None:
        return feature_map
    cells = grid.encode_values(marginal.quantiles[_INNER_QUANTILES])
    if marginal.zero_count:
        tied_cell = grid.cell_count + 1
    elif np.diff(cells).min() <= _MAX_TIE_CELL_COUNT:
        tied_cell = cells[np.diff(cells).argmin()]
    elif has_tied_median(marginal.quantiles):
        tied_cell = cells[len(cells) // 2]
    else:
        return feature_map

    def compute_count_unit(table: NDArray[np.int16]) -> int:
        return int(np.square(table.astype(np.int64) - table[:, tied_cell, None]).sum(axis=0).max())

    scale = min(max_jump * FEATURE_UNIT / math.sqrt(max(compute_count_unit(feature_map.table), 1)), 1.0)
    table = np.rint(feature_map.table * scale).astype(np.int16)
    return replace(feature_map, table=table, count_unit=compute_count_unit(table))
