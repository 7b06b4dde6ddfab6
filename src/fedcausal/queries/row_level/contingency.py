"""The answer to a row-level query on discrete variables: a noisy contingency table of complete cases."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel
from fedcausal.numerics.products import TILE_ROW_COUNT, Codes, Sums
from fedcausal.privacy.interface import Mechanism
from fedcausal.protocol.dictionary import Variable
from fedcausal.queries.row_level.passes import Procedure, Stage

_LEVEL_RHO_SHARE = 0.15
CELL_RHO_SHARE = 1 - _LEVEL_RHO_SHARE


def answer_table_query(
    variables: Sequence[Variable], code_rows: Sequence[int], mechanism: Mechanism
) -> Procedure:
    """Release "counts", with one axis for each of x, y and the conditioners, and its "noise_deviation".

    The cells of a level that fails the count gate are zero.
    """
    shape = [len(variable.levels) for variable in variables]
    rows, level_counts = np.array(code_rows, np.int64), np.array(shape, np.int64)
    (cells,) = yield Stage(code_rows, lambda codes: _count_cells(codes, rows, level_counts))
    table = cells[:, :-1].sum(axis=0).reshape(shape)

    # A record adds 1 to one level of each variable.
    margins = np.concatenate(
        [np.moveaxis(table, axis, 0).reshape(size, -1).sum(1) for axis, size in enumerate(shape)]
    )
    noisy_margins, margin_deviation = mechanism.add_noise(
        "levels", margins, l2_sensitivity=math.sqrt(len(shape)) * (1 + 1e-9), rho_share=_LEVEL_RHO_SHARE
    )
    passes_gate = mechanism.apply_count_gate(margins, noisy_margins, margin_deviation)
    # A record adds 1 to one cell.
    counts, deviation = mechanism.add_noise("cells", table, l2_sensitivity=1.0, rho_share=CELL_RHO_SHARE)
    for axis, is_released in enumerate(np.split(passes_gate, np.cumsum(shape)[:-1])):
        np.moveaxis(counts, axis, 0)[~is_released] = 0
    return {"counts": counts, "noise_deviation": np.array([deviation])}


@compile_kernel
def _count_cells(codes: Codes, code_rows: NDArray[np.int64], level_counts: Sums) -> tuple[Sums]:
    """Return four partial tables, flattened. A row adds 1 to one cell, or to the last if it is incomplete."""
    cell_count = np.int64(1)
    for level_count in level_counts:
        cell_count *= level_count
    # Consecutive rows count into different copies, so that equal cells do not wait for one another.
    counts = np.zeros((4, cell_count + 1), np.int64)
    cells = np.empty(TILE_ROW_COUNT, np.int32)
    for start in range(0, codes.shape[1], TILE_ROW_COUNT):
        cells[:] = 0
        for variable, code_row in enumerate(code_rows):
            column = codes[code_row, start : start + TILE_ROW_COUNT]
            level_count, incomplete = np.int32(level_counts[variable]), np.int32(cell_count)
            for row in range(len(column)):
                cell = np.int32(cells[row] * level_count + column[row])
                is_valid = (column[row] >= 0) & (column[row] < level_count) & (cell < incomplete)
                cells[row] = cell if is_valid else incomplete
        for row in range(min(TILE_ROW_COUNT, codes.shape[1] - start)):
            counts[row & 3, np.uint32(cells[row])] += 1
    return (counts,)
