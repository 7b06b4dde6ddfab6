"""Finds several differing rows of each patient in an export without identifiers.

Rows that agree in a few attributes of one patient also agree in the others. So do rows that agree in the
inputs of a derived variable, but that variable changes little between neighbouring values of its inputs,
whereas another patient's attributes are unrelated (journal/bugs/few-patients-in-many-rows.md).
"""

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.table import BLOCK_ROW_COUNT, CohortTable, find_missing

_MAX_KEY_VARIABLE_COUNT = 3
_MIN_GROUP_COUNT, _MAX_GROUP_COUNT = 10, 1000
_MIN_PAIR_COUNT, _MAX_GROUP_PAIR_COUNT = 50, 5
_MIN_STABLE_VARIABLE_COUNT = 3
# A variable with more records than this at one value is constant in most groups by chance.
_MAX_MODE_SHARE = 0.9
# Mean differences of rank: within groups over between neighbouring groups, and that over between any rows.
_MAX_WITHIN_RATIO, _MIN_NEIGHBOR_RATIO = 0.1, 0.4


def check_repeated_visits(table: CohortTable) -> None:
    """Raise DataError if up to three variables, one of them continuous, arbitrarily determine most others.

    Attributes of districts can meet this rule, so it is only for exports without identifiers.
    """
    if table.row_count < _MIN_PAIR_COUNT:
        return
    # A sample of all blocks would separate the adjacent rows of a patient.
    blocks = (table.read_block(index, table.variable_names) for index in range(table.block_count))
    block = next((columns for columns in blocks if len(columns[0]) >= _MIN_PAIR_COUNT), None)
    if block is None:
        return
    rows = np.random.default_rng(0).permutation(min(len(block[0]), BLOCK_ROW_COUNT // 2))
    names, rank_columns, masks, start_indices = list[str](), [], [], []
    for name, column in zip(table.variable_names, block, strict=True):
        _, inverse, counts = np.unique(column[rows], return_inverse=True, return_counts=True)
        if counts.max() <= _MAX_MODE_SHARE * len(rows):
            if column.dtype != np.uint8 and len(counts) >= _MIN_GROUP_COUNT:
                start_indices.append(len(names))
            names.append(name)
            rank_columns.append((counts.cumsum() - counts / 2)[inverse].astype(np.float32))
            masks.append(~find_missing(column[rows]))
    if len(names) <= _MIN_STABLE_VARIABLE_COUNT:
        return
    ranks = np.stack(rank_columns, axis=1)
    # Twice a rank among half a block's rows fits 16 bits, which NumPy sorts in linear time.
    sort_keys = [(2 * column).astype(np.uint16) for column in rank_columns]
    random_distances = abs(np.diff(ranks, axis=0)).mean(axis=0)
    for start_index in start_indices:
        key = [start_index]
        while len(key) <= _MAX_KEY_VARIABLE_COUNT:
            complete_rows = np.flatnonzero(np.all([masks[index] for index in key], axis=0))
            ratios = _compute_within_ratios(ranks, sort_keys, complete_rows, key, random_distances)
            if np.isinf(ratios).all():
                break
            stable = np.flatnonzero(ratios <= _MAX_WITHIN_RATIO).tolist()
            if len(stable) >= _MIN_STABLE_VARIABLE_COUNT and 2 * len(stable) > len(names) - len(key):
                raise DataError(
                    "the export seems to have several rows for each patient: records that agree in "
                    f"{', '.join(names[index] for index in key)} also agree in {len(stable)} others, "
                    f"such as {', '.join(names[index] for index in stable[:3])}; export one row for each "
                    "patient, or declare patient_id in the mapping file if they are distinct"
                )
            key.append(int(ratios.argmin()))


def _compute_within_ratios(
    ranks: NDArray[np.float32],
    sort_keys: list[NDArray[np.uint16]],
    rows: NDArray[np.intp],
    key: list[int],
    random_distances: NDArray[np.float32],
) -> NDArray[np.floating]:
    """Group `rows` by the columns `key`. Return each column's distance within groups over that between them.

    Neighbouring groups differ in the first column of `key`. A column that changes little between them, or
    is in `key`, gets infinity. So does every column if too few groups have several rows.
    """
    ratios = np.full(ranks.shape[1], np.inf)
    key_ranks = np.array([sort_keys[index].take(rows) for index in key])
    order = np.lexsort(key_ranks)
    rows = rows[order]
    starts = np.flatnonzero(np.r_[True, np.diff(key_ranks.take(order, axis=1)).any(axis=0)])
    # A frequent value, such as 0 for every omitted test, must not outweigh the other groups.
    pair_counts = np.minimum(np.diff(starts, append=len(rows)) - 1, _MAX_GROUP_PAIR_COUNT)
    groups = np.flatnonzero(pair_counts > 0)
    if len(groups) < _MIN_GROUP_COUNT or pair_counts[groups].sum() < _MIN_PAIR_COUNT:
        return ratios
    chosen = np.arange(len(groups) - 1)[:: len(groups) // _MAX_GROUP_COUNT + 1]
    first, following = starts[groups[chosen]], starts[groups[chosen + 1]]
    pairs = np.concatenate(
        [first[pair_counts[groups[chosen]] > offset] + offset for offset in range(_MAX_GROUP_PAIR_COUNT)]
    )
    within = abs(ranks[rows[pairs]] - ranks[rows[pairs + 1]]).mean(axis=0)
    between = abs(ranks[rows[first]] - ranks[rows[following]]).mean(axis=0)
    np.divide(within, between, out=ratios, where=between >= _MIN_NEIGHBOR_RATIO * random_distances)
    ratios[key] = np.inf
    return ratios
