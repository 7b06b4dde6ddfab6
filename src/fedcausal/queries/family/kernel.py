"""Adds one block of records to the exact integer sums of all families.

For a complete record with terms x, fitted value m, variance function h, residual r = y - m and
weight w, a family adds

    w x r  to its scores,   u u' with u = sqrt(w h) x  to its information,   (w r)**2  and  w.

Under the log link, y, m and h are first multiplied by a factor that keeps m under `max_variance`. It depends
only on the terms.

Weighted by the precisions s_i (scores), a_i (information), q and c, the squared norm of that is at most

    w**2 N(r, h),   N(r, h) = r**2 sum(s_i x_i**2) + (h sum(a_i x_i**2))**2 / 2 + q r**4 + c.

Sensitivity. A record starts each chain with a `remaining` norm of 0, to which each family adds its allowance.
Before the outcome is read, w <= 1 is chosen so that w**2 N is at most `remaining` for the worst outcome. The
actual w**2 N is then subtracted. So `remaining` never becomes negative, and a record's squared norm over all
families is at most the sum of the allowances. Nothing here depends on another record. `release.py` adds the
rounding errors.

Predictability. w depends on the family's terms and on the variables of the chain's earlier families, which
exclude the outcome. A correct model's score therefore keeps the mean 0, however many records are clipped.

Every operation is one IEEE float32 or integer operation, so the sums have the same bits on every CPU.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import borrow_arrays, compile_kernel, compile_subroutine, count_bits
from fedcausal.numerics.products import BLOCK_WIDTH, MAX_ROW_COUNT, Sums, add_gram, add_rectangle
from fedcausal.numerics.simd import (
    LANE_COUNT,
    Lanes,
    add_wrapped,
    allocate_aligned,
    broadcast_float,
    compute_square_roots,
    load_lanes,
    load_shorts,
    multiply_add,
    multiply_high_signed,
    multiply_low,
    prefetch_memory,
    round_lanes,
    select_larger,
    select_smaller,
    shift_right_signed,
    store_lanes,
    unpack_bits,
)
from fedcausal.numerics.tiles import (
    COPY_WIDTH,
    TILE_ROW_COUNT,
    Lookups,
    Selection,
    Tile,
    allocate_selection,
    allocate_tile,
    copy_selected_rows,
    look_up_features,
    select_rows,
)
from fedcausal.queries.family.features import MAX_INTEGER

LINKS = ("identity", "logit", "log")
_IDENTITY, _LOGIT = 0, 1

# The first columns of a tile. The intercept holds MAX_INTEGER, and the others are rewritten for each family.
INTERCEPT_COLUMN, _WEIGHT_COLUMN, _HIGH_RESIDUAL_COLUMN, _LOW_RESIDUAL_COLUMN, _ROOT_COLUMN = range(5)
# Column FIRST_TERM_COLUMN + i holds x_i if that is a product or a copy, and then u_i.
FIRST_TERM_COLUMN = 5
# A family's sums are blocks of two rows: one for these two, and then its scores. Its information follows.
RECORD_COUNT_INDEX, RESIDUAL_SQUARE_INDEX = 0, BLOCK_WIDTH + 1
BLOCK_SIZE = 2 * BLOCK_WIDTH
# With more complete records in a tile, copying them takes longer than giving the others a weight of 0.
_MAX_COPIED_ROW_COUNT = TILE_ROW_COUNT * 7 // 8
# The weighted residual is `high + low / LOW_RESIDUAL_DIVISOR`. One column would round a risk of 0.1% by 25%.
LOW_RESIDUAL_DIVISOR = 64
# The integer that stands for sqrt(w h / max_variance) = 1.
ROOT_UNIT = 16384
_PREFETCHED_ROW_COUNT = 96

MODEL_DTYPE = np.dtype(
    [
        *((name, "i8") for name in ("link", "first_term", "term_count", "mask_row")),
        *((name, "i8") for name in ("first_sum", "first_copy", "copy_count")),
        *((name, "i8") for name in ("response_column", "exposure_column")),
        # The response is `(integer + response_offset) * response_unit`, and likewise the exposure's share
        # of its largest value.
        *((name, "f4") for name in ("response_offset", "response_unit", "exposure_offset", "exposure_unit")),
        *((name, "f4") for name in ("max_response", "max_residual", "max_variance")),
        *((name, "f4") for name in ("square_precision", "count_precision", "max_spending_share")),
        ("allowance", "f4"),
        ("starts_chain", "?"),
    ],
    align=True,
)
# Coefficients and precisions are per integer unit. `column` is the product of `left` and `right`, if they
# are not negative.
TERM_DTYPE = np.dtype(
    [
        *((name, "i8") for name in ("column", "left", "right")),
        *((name, "f4") for name in ("coefficient", "score_precision", "information_precision")),
    ],
    align=True,
)


class Program(NamedTuple):
    # Each has two rows, which differ in their columns: for all records of a tile, and for a copy of the
    # complete ones. The models of a chain are consecutive.
    models: NDArray[np.void]
    terms: NDArray[np.void]
    # Pairs of a source and a target column. Each model has a multiple of COPY_WIDTH.
    copies: NDArray[np.int64]
    lookups: Lookups


class Workspace(NamedTuple):
    tile: Tile
    selection: Selection
    # For all records of the tile, and for the copied ones.
    remaining: NDArray[np.float32]


def allocate_workspace(column_count: int) -> Workspace:
    tile = allocate_tile(column_count)
    tile[INTERCEPT_COLUMN] = MAX_INTEGER
    return Workspace(tile, allocate_selection(), allocate_aligned((2, TILE_ROW_COUNT), np.float32))


@compile_kernel
def add_block(
    program: Program,
    codes: NDArray[np.uint16],
    complete_bits: NDArray[np.uint64],
    workspace: Workspace,
    sums: Sums,
) -> None:
    """`complete_bits` has a bitmap of the complete records for each model, padded with 0 to whole tiles."""
    program, codes, complete_bits, workspace, sums = borrow_arrays(
        (program, codes, complete_bits, workspace, sums)
    )
    remaining, model_count = workspace.remaining[0], program.models.shape[1]
    for start in range(0, codes.shape[1], TILE_ROW_COUNT):
        stop = min(start + TILE_ROW_COUNT, codes.shape[1])
        look_up_features(program.lookups, codes, start, stop, workspace.tile)
        for index in range(model_count):
            model = program.models[0, index]
            # The hardware does not prefetch hundreds of rows. Each family requests some for the next tile.
            for code_row in range(index, len(codes), model_count):
                for offset in range(TILE_ROW_COUNT, 2 * TILE_ROW_COUNT, 32):
                    prefetch_memory(codes, (code_row, start + offset))
            if model.starts_chain:
                remaining[:] = 0
            for row in range(TILE_ROW_COUNT if model.allowance else 0):
                remaining[row] += model.allowance
            bitmap = complete_bits[model.mask_row, start // 64 : (start + TILE_ROW_COUNT) // 64]
            _add_family(program, index, bitmap, workspace, sums[model.first_sum :])


@compile_subroutine
def _add_family(
    program: Program, index: int, bitmap: NDArray[np.uint64], workspace: Workspace, sums: Sums
) -> None:
    """An incomplete record has the weight 0 and keeps its remaining norm, so it can be left out."""
    tile, selection, remaining = workspace
    complete_count = 0
    for word in bitmap:
        complete_count += count_bits(word)
    is_copied = int(complete_count <= _MAX_COPIED_ROW_COUNT)
    model, row_count = program.models[is_copied, index], complete_count if is_copied else TILE_ROW_COUNT
    terms = program.terms[is_copied, model.first_term : model.first_term + model.term_count]
    if is_copied:
        select_rows(bitmap.view(np.uint8), selection)
        for copy_index in range(model.first_copy, model.first_copy + model.copy_count, COPY_WIDTH):
            copy_selected_rows(tile, program.copies[copy_index], selection.rows, selection.counts)
        for row in range(row_count):
            remaining[1, row] = remaining[0, selection.rows[row]]
    _multiply_factors(terms, tile, row_count)
    for row in range(0, row_count, LANE_COUNT):
        word = bitmap[row // 64] >> np.uint64(row % 64)
        if is_copied:
            word = ~np.uint64(0) >> np.uint64(max(row + 64 - row_count, 0))
        _weigh_records(model, terms, tile, row, unpack_bits(word), remaining[is_copied])
    for row in range(row_count * is_copied):
        remaining[0, selection.rows[row]] = remaining[1, row]
    for start in range(0, row_count, MAX_ROW_COUNT):
        _add_sums(terms, tile, start, min(start + MAX_ROW_COUNT, row_count), sums)


@compile_subroutine
def _add_sums(terms: NDArray[np.void], tile: Tile, start: int, stop: int, sums: Sums) -> None:
    scalars = (INTERCEPT_COLUMN, _HIGH_RESIDUAL_COLUMN, INTERCEPT_COLUMN, INTERCEPT_COLUMN)
    add_rectangle(tile, (_WEIGHT_COLUMN, _HIGH_RESIDUAL_COLUMN), scalars, start, stop, sums, 0)
    offset, last = BLOCK_SIZE, len(terms) - 1
    for first in range(0, len(terms), BLOCK_WIDTH):
        columns = (
            terms[first].column,
            terms[min(first + 1, last)].column,
            terms[min(first + 2, last)].column,
            terms[min(first + 3, last)].column,
        )
        add_rectangle(tile, (_HIGH_RESIDUAL_COLUMN, _LOW_RESIDUAL_COLUMN), columns, start, stop, sums, offset)
        offset += BLOCK_SIZE
        for index in range(first, min(first + BLOCK_WIDTH, len(terms))):
            column = terms[index].column
            for row in range(start, stop, LANE_COUNT):
                roots = load_shorts(tile, (_ROOT_COLUMN, row))
                weighted = _multiply_rounded(load_shorts(tile, (column, row)), roots)
                store_lanes(tile, (FIRST_TERM_COLUMN + index, row), weighted)
    add_gram(tile, FIRST_TERM_COLUMN, len(terms), start, stop, sums[offset:])


@compile_subroutine
def _multiply_rounded(first: Lanes, second: Lanes) -> Lanes:
    """Return the nearest integer to `first * second / ROOT_UNIT`, for `first` within MAX_INTEGER."""
    return shift_right_signed(add_wrapped(multiply_high_signed(multiply_low(first, 8), second), 1), 1)


@compile_subroutine
def _multiply_factors(terms: NDArray[np.void], tile: Tile, row_count: int) -> None:
    for term in terms:
        column, left, right = term.column, term.left, term.right
        for row in range(0, row_count if left >= 0 else 0, LANE_COUNT):
            # ROOT_UNIT is 8 times PRODUCT_DIVISOR.
            scaled = multiply_low(load_shorts(tile, (right, row)), 8)
            store_lanes(tile, (column, row), _multiply_rounded(load_shorts(tile, (left, row)), scaled))


@compile_subroutine
def _clip_lanes(values: Lanes, limit: float) -> Lanes:
    return select_smaller(select_larger(values, -limit), limit)


@compile_subroutine
def _exponentiate(values: Lanes) -> Lanes:
    """The relative error is under 1e-4 from -8 to 8. Arguments are clipped at 16."""
    small = _clip_lanes(values, 16.0) * (1 / 64)
    result = broadcast_float(1 / 24)
    for coefficient in (1 / 6, 1 / 2, 1.0, 1.0):
        result = multiply_add(result, small, coefficient)
    for _ in range(6):
        result = result * result
    return result


@compile_subroutine
def _evaluate_terms(terms: NDArray[np.void], tile: Tile, row: int) -> tuple[Lanes, Lanes, Lanes]:
    """Return the linear predictor, sum(s_i x_i**2) and sum(a_i x_i**2)."""
    predictor = score_norm = information_norm = broadcast_float(0.0)
    for index in range(len(terms)):
        term = terms[index]
        values = load_lanes(tile, (term.column, row))
        # The hardware does not prefetch so many columns.
        prefetch_memory(tile, (term.column, row + _PREFETCHED_ROW_COUNT))
        squares = values * values
        if term.coefficient:
            predictor = multiply_add(values, term.coefficient, predictor)
        score_norm = multiply_add(squares, term.score_precision, score_norm)
        information_norm = multiply_add(squares, term.information_precision, information_norm)
    return predictor, score_norm, information_norm


@compile_subroutine
def _compute_norm(
    model: Any, score_norm: Lanes, information_norm: Lanes, residual: Lanes, variance: Lanes
) -> Lanes:
    """Return N(r, h) of the module's docstring."""
    square, trace = residual * residual, information_norm * variance
    return (
        square * (score_norm + square * model.square_precision) + trace * trace * 0.5 + model.count_precision
    )


@compile_subroutine
def _weigh_records(
    model: Any,
    terms: NDArray[np.void],
    tile: Tile,
    row: int,
    is_complete: Lanes,
    remaining: NDArray[np.float32],
) -> None:
    """Write the columns of w, w r and sqrt(w h) for LANE_COUNT records, and charge their norm."""
    predictor, score_norm, information_norm = _evaluate_terms(terms, tile, row)
    response_weight = broadcast_float(1.0)
    if model.link == _IDENTITY:
        fitted, variance = predictor, broadcast_float(1.0)
        worst_residual = select_smaller(
            select_larger(fitted, 0 - fitted) + model.max_response, model.max_residual
        )
    elif model.link == _LOGIT:
        odds = _exponentiate(predictor)
        fitted = odds / (1 + odds)
        variance, worst_residual = fitted * (1 - fitted), select_larger(fitted, 1 - fitted)
    else:
        unweighted = _exponentiate(predictor)
        # Both sides of the residual get this weight, so the score keeps its mean of 0.
        response_weight = model.max_variance / compute_square_roots(
            unweighted * unweighted + model.max_variance * model.max_variance
        )
        fitted = variance = select_smaller(unweighted * response_weight, model.max_variance)
        worst_residual = select_smaller(
            select_larger(fitted, response_weight * model.max_response), model.max_residual
        )
    available = load_lanes(remaining, row)
    worst_norm = _compute_norm(model, score_norm, information_norm, worst_residual, variance)
    squared_weight = select_smaller(available * model.max_spending_share / worst_norm, is_complete)

    # Only now is the outcome read.
    if model.exposure_column >= 0:
        exposure = (
            load_lanes(tile, (model.exposure_column, row)) + model.exposure_offset
        ) * model.exposure_unit
        fitted = variance = fitted * select_smaller(select_larger(exposure, 0.0), 1.0)
    response = (load_lanes(tile, (model.response_column, row)) + model.response_offset) * model.response_unit
    residual = select_smaller(
        select_larger(response * response_weight - fitted, 0 - worst_residual), worst_residual
    )
    norm = _compute_norm(model, score_norm, information_norm, residual, variance)
    store_lanes(remaining, row, select_larger(available - squared_weight * norm, 0.0))

    weight = compute_square_roots(squared_weight)
    scaled = weight * residual * (np.float32(MAX_INTEGER) / model.max_residual)
    high = round_lanes(scaled)
    store_lanes(tile, (_HIGH_RESIDUAL_COLUMN, row), high)
    store_lanes(tile, (_LOW_RESIDUAL_COLUMN, row), round_lanes((scaled - high) * LOW_RESIDUAL_DIVISOR))
    # Storing truncates these two, so they never exceed their exact values.
    store_lanes(tile, (_WEIGHT_COLUMN, row), weight * MAX_INTEGER)
    root = compute_square_roots(weight * variance * (np.float32(1) / model.max_variance))
    store_lanes(tile, (_ROOT_COLUMN, row), root * ROOT_UNIT)
