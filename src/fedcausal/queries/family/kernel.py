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

from fedcausal.numerics.compilation import (
    borrow_arrays,
    compile_inline,
    compile_kernel,
    compile_subroutine,
    count_bits,
)
from fedcausal.numerics.products import BLOCK_WIDTH, Sums, add_gram, add_rectangle, add_rectangle_and_scale
from fedcausal.numerics.simd import (
    CACHE_LINE_SIZE,
    LANE_COUNT,
    Lanes,
    add_saturated,
    allocate_aligned,
    broadcast_float,
    compute_square_roots,
    load_lanes,
    load_shorts,
    multiply_add,
    multiply_low,
    multiply_rounded,
    prefetch_memory,
    round_lanes,
    select_larger,
    select_smaller,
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
from fedcausal.queries.family.codes import BlockCodes, decode_codes, prefetch_codes
from fedcausal.queries.family.complete_cases import (
    WORD_COUNT,
    CaseProgram,
    intersect_bitmaps,
    mark_known_rows,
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
_MAX_COPIED_ROW_COUNT = TILE_ROW_COUNT * 3 // 4
# The weighted residual is `high + low / LOW_RESIDUAL_DIVISOR`. One column would round a risk of 0.1% by 25%.
LOW_RESIDUAL_DIVISOR = 64
# The integer that stands for sqrt(w h / max_variance) = 1.
ROOT_UNIT = 16384
_PREFETCHED_ROW_COUNT, _PREFETCHED_SOURCE_COUNT = 96, 3

MODEL_DTYPE = np.dtype(
    [
        *((name, "i8") for name in ("link", "first_term", "term_count", "mask_row")),
        *((name, "i8") for name in ("first_sum", "sum_count", "first_copy", "copy_count")),
        ("nonzero_count", "i8"),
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
        # In a model's first `nonzero_count` entries: the index of each term whose coefficient is not 0.
        ("nonzero_index", "i8"),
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
    # All of its segments read row 0 of the codes. Those of source i start at `segment_starts[i]`.
    lookups: Lookups
    segment_starts: NDArray[np.int64]
    cases: CaseProgram


class Workspace(NamedTuple):
    tile: Tile
    selection: Selection
    # For all records of the tile, and for the copied ones.
    remaining: NDArray[np.float32]
    # One source's codes.
    codes: NDArray[np.uint16]
    # Two for each variable, and one for each model: see `complete_cases.py`.
    variable_bitmaps: NDArray[np.uint64]
    complete_bitmaps: NDArray[np.uint64]


def allocate_workspace(program: Program, column_count: int) -> Workspace:
    tile = allocate_tile(column_count)
    tile[INTERCEPT_COLUMN] = MAX_INTEGER
    return Workspace(
        tile,
        allocate_selection(),
        allocate_aligned((2, TILE_ROW_COUNT), np.float32),
        allocate_aligned((1, TILE_ROW_COUNT), np.uint16),
        allocate_aligned((2 * len(program.cases.missing_codes), WORD_COUNT), np.uint64),
        allocate_aligned((program.models.shape[1] + 1, WORD_COUNT), np.uint64),
    )


@compile_kernel
def add_block(program: Program, block: BlockCodes, workspace: Workspace, sums: Sums, counts: Sums) -> None:
    """`counts` has one entry for each group of `CompleteCases`."""
    program, block, workspace, sums, counts = borrow_arrays((program, block, workspace, sums, counts))
    remaining, complete_bitmaps = workspace.remaining[0], workspace.complete_bitmaps
    for start in range(0, block.row_count, TILE_ROW_COUNT):
        _fill_tile(program, block, start, min(TILE_ROW_COUNT, block.row_count - start), workspace)
        intersect_bitmaps(program.cases.instructions, workspace.variable_bitmaps, complete_bitmaps, counts)
        for index in range(program.models.shape[1]):
            model = program.models[0, index]
            if model.starts_chain:
                remaining[:] = 0
            for row in range(TILE_ROW_COUNT if model.allowance else 0):
                remaining[row] += model.allowance
            _add_family(program, index, complete_bitmaps[model.mask_row], workspace, sums[model.first_sum :])


@compile_inline
def _fill_tile(program: Program, block: BlockCodes, start: int, row_count: int, workspace: Workspace) -> None:
    """Write the features and the variables' bitmaps of `row_count` records."""
    codes, missing_codes = workspace.codes[0, :row_count], program.cases.missing_codes
    (segments, values, binary_values), last_source = program.lookups, len(block.layouts) - 1
    for source in range(len(block.layouts)):
        # The hardware does not prefetch hundreds of columns.
        prefetch_codes(block, min(source + _PREFETCHED_SOURCE_COUNT, last_source), start, row_count)
        decode_codes(block, source, start, codes)
        if source < len(missing_codes):
            has_states = block.state_addresses[source] != 0
            bitmaps = workspace.variable_bitmaps
            mark_known_rows(
                codes, missing_codes[source], has_states, bitmaps[2 * source], bitmaps[2 * source + 1]
            )
        first, stop = program.segment_starts[source], program.segment_starts[source + 1]
        lookups = Lookups(segments[first:stop], values, binary_values[first:stop])
        look_up_features(lookups, workspace.codes, 0, row_count, workspace.tile)


@compile_subroutine
def _add_family(
    program: Program, index: int, bitmap: NDArray[np.uint64], workspace: Workspace, sums: Sums
) -> None:
    """An incomplete record has the weight 0 and keeps its remaining norm, so it can be left out."""
    tile, selection, remaining = workspace.tile, workspace.selection, workspace.remaining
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
        # The sums of all families do not fit in the cache either.
        for offset in range(row, min(row + LANE_COUNT, model.sum_count), CACHE_LINE_SIZE // sums.itemsize):
            prefetch_memory(sums, offset)
        _weigh_records(model, terms, tile, row, unpack_bits(word), remaining[is_copied])
    for row in range(row_count * is_copied):
        remaining[0, selection.rows[row]] = remaining[1, row]
    _add_sums(terms, tile, row_count, sums)


@compile_subroutine
def _add_sums(terms: NDArray[np.void], tile: Tile, row_count: int, sums: Sums) -> None:
    scalars = (INTERCEPT_COLUMN, _HIGH_RESIDUAL_COLUMN, INTERCEPT_COLUMN, INTERCEPT_COLUMN)
    add_rectangle(tile, (_WEIGHT_COLUMN, _HIGH_RESIDUAL_COLUMN), scalars, 0, row_count, sums, 0)
    left = (_HIGH_RESIDUAL_COLUMN, _LOW_RESIDUAL_COLUMN, _ROOT_COLUMN)
    offset, last = BLOCK_SIZE, len(terms) - 1
    for first in range(0, len(terms), BLOCK_WIDTH):
        columns = (
            terms[first].column,
            terms[min(first + 1, last)].column,
            terms[min(first + 2, last)].column,
            terms[min(first + 3, last)].column,
        )
        add_rectangle_and_scale(tile, left, columns, FIRST_TERM_COLUMN + first, row_count, sums[offset:])
        offset += BLOCK_SIZE
    add_gram(tile, FIRST_TERM_COLUMN, len(terms), 0, row_count, sums[offset:])


@compile_subroutine
def _multiply_factors(terms: NDArray[np.void], tile: Tile, row_count: int) -> None:
    for term in terms:
        column, left, right = term.column, term.left, term.right
        for row in range(0, row_count if left >= 0 else 0, LANE_COUNT):
            # `multiply_rounded` divides by 16 times PRODUCT_DIVISOR.
            scaled = multiply_low(load_shorts(tile, (right, row)), 16)
            store_lanes(tile, (column, row), multiply_rounded(load_shorts(tile, (left, row)), scaled))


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
def _sum_squares(terms: NDArray[np.void], tile: Tile, row: int) -> tuple[Lanes, Lanes]:
    """Return sum(s_i x_i**2) and sum(a_i x_i**2)."""
    score_norm = information_norm = broadcast_float(0.0)
    for index in range(len(terms)):
        term = terms[index]
        values = load_lanes(tile, (term.column, row))
        # The hardware does not prefetch so many columns.
        prefetch_memory(tile, (term.column, row + _PREFETCHED_ROW_COUNT))
        squares = values * values
        score_norm = multiply_add(squares, term.score_precision, score_norm)
        information_norm = multiply_add(squares, term.information_precision, information_norm)
    return score_norm, information_norm


@compile_subroutine
def _compute_predictor(model: Any, terms: NDArray[np.void], tile: Tile, row: int) -> Lanes:
    """In one loop with `_sum_squares`, the three sums would not fit in the registers of AVX2."""
    predictor = broadcast_float(0.0)
    for index in range(model.nonzero_count):
        term = terms[np.uint64(terms[index].nonzero_index)]
        predictor = multiply_add(load_lanes(tile, (term.column, row)), term.coefficient, predictor)
    return predictor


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
    score_norm, information_norm = _sum_squares(terms, tile, row)
    predictor = _compute_predictor(model, terms, tile, row)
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
    # `multiply_rounded` divides by 2 ROOT_UNIT. For values within MAX_INTEGER, 2**15 - 1 acts like 2**15.
    roots = load_shorts(tile, (_ROOT_COLUMN, row))
    store_lanes(tile, (_ROOT_COLUMN, row), add_saturated(roots, roots))
