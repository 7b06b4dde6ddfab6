"""Where each feature lies in the panels, and which records each part of the Gram matrix needs.

The features of a mostly missing variable are 0 on most records. A group of such variables takes whole
panels, whose products are summed only over the records that have one of its variables. The plan affects
the time of a pass and never its sums, so it may use exact data. See journal/integer-gram.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.queries.moment.panels import PANEL_WIDTH, SEGMENT_WIDTH

# Copying a record takes as long as the products of this many features with all others.
_COPY_COST = 8


class GramPlan(NamedTuple):
    # The panel at which each group ends. The first group needs every record; the others are sparse.
    group_stops: NDArray[np.intp]
    # For the intercept and each feature: PANEL_WIDTH * panel + lane.
    positions: NDArray[np.intp]
    # For each segment, in ascending position: its variable, panel and first lane.
    segments: NDArray[np.intp]
    # For each segment: its packed features for every code.
    lookups: NDArray[np.int64]


def plan_gram(tables: Sequence[NDArray[np.int16]], is_nonzero: NDArray[np.bool_]) -> GramPlan:
    """`is_nonzero[variable, row]` says whether a record of a sample has a feature other than 0."""
    sparse_groups = _group_sparse_variables([len(table) for table in tables], is_nonzero)
    dense_variables = sorted(set(range(len(tables))).difference(*sparse_groups))
    code_count = max(table.shape[1] for table in tables)
    group_stops, segments, lookups, starts, position = [], [], [], {}, 1
    for variables in (dense_variables, *sparse_groups):
        for variable in variables:
            table, starts[variable] = tables[variable], position
            # A segment lies in one panel.
            while len(table):
                panel, lane = divmod(position, PANEL_WIDTH)
                start = min(lane, PANEL_WIDTH - SEGMENT_WIDTH)
                count = min(len(table), start + SEGMENT_WIDTH - lane)
                lookup = np.zeros((code_count, SEGMENT_WIDTH), np.int16)
                lookup[: table.shape[1], lane - start : lane - start + count] = table[:count].T
                segments.append((variable, panel, start))
                lookups.append(lookup.view(np.int64).ravel())
                table, position = table[count:], position + count
        position += -position % PANEL_WIDTH
        group_stops.append(position // PANEL_WIDTH)
    positions = [0, *(starts[index] + row for index, table in enumerate(tables) for row in range(len(table)))]
    return GramPlan(
        np.array(group_stops, np.intp),
        np.array(positions, np.intp),
        np.array(segments, np.intp),
        np.array(lookups),
    )


def _group_sparse_variables(sizes: Sequence[int], is_nonzero: NDArray[np.bool_]) -> list[list[int]]:
    """Add each variable to the group whose cost it raises least. Keep the groups that save time."""
    shares = is_nonzero.mean(axis=1)
    candidates = [index for index in np.argsort(-shares, kind="stable").tolist() if shares[index] < 0.6]
    groups: list[list[int]] = [[]]
    # The last group is always empty.
    unions = np.zeros((len(candidates) + 1, is_nonzero.shape[1]), np.bool_)
    group_sizes, costs = np.zeros(len(unions)), np.zeros(len(unions))
    for variable in candidates:
        count = len(groups)
        merged = unions[:count] | is_nonzero[variable]
        merged_costs = merged.mean(axis=1) * (
            group_sizes[:count] + sizes[variable] + PANEL_WIDTH / 2 + _COPY_COST
        )
        best = int(np.argmin(merged_costs - costs[:count]))
        unions[best], costs[best] = merged[best], merged_costs[best]
        group_sizes[best] += sizes[variable]
        groups[best].append(variable)
        if groups[-1]:
            groups.append([])
    # The products of two groups are summed over the records of the later one, so the rarest comes last.
    kept = sorted(np.flatnonzero(costs < group_sizes).tolist(), key=lambda index: -unions[index].sum())
    return [groups[index] for index in kept]
