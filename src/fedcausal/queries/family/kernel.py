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
    compile_kernel,
    compile_shared_subroutine,
    compile_subroutine,
)
from fedcausal.numerics.products import (
    COLUMN_STRIDE,
    TILE_ROW_COUNT,
    Blocks,
    Codes,
    Sums,
    add_products,
    align_columns,
)
from fedcausal.numerics.simd import (
    LANE_COUNT,
    Lanes,
    add_wrapped,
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
from fedcausal.queries.family.features import MAX_INTEGER

LINKS = ("identity", "logit", "log")
_IDENTITY, _LOGIT = 0, 1

# The first columns of a tile. The intercept holds MAX_INTEGER, and the others are rewritten for each family.
INTERCEPT_COLUMN, WEIGHT_COLUMN, HIGH_RESIDUAL_COLUMN, LOW_RESIDUAL_COLUMN, _ROOT_COLUMN = range(5)
# Column FIRST_WEIGHTED_COLUMN + i holds u_i.
FIRST_WEIGHTED_COLUMN = 5
# The weighted residual is `high + low / LOW_RESIDUAL_DIVISOR`. One column would round a risk of 0.1% by 25%.
LOW_RESIDUAL_DIVISOR = 64
# The integer that stands for sqrt(w h / max_variance) = 1.
ROOT_UNIT = 16384

MODEL_DTYPE = np.dtype(
    [
        *((name, "i8") for name in ("link", "first_term", "term_count", "mask_row")),
        *((name, "i8") for name in ("first_block", "block_count", "response_column", "exposure_column")),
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
    # The models of a chain are consecutive.
    models: NDArray[np.void]
    terms: NDArray[np.void]
    blocks: Blocks
    # Table i maps row `code_rows[i]` of the codes to column `first_table_column + i`.
    tables: NDArray[np.int16]
    code_rows: NDArray[np.int64]
    # Whether table i is 0 for every code above 1.
    is_binary: NDArray[np.bool_]
    first_table_column: int


@compile_kernel
def add_block(
    program: Program, codes: NDArray[np.uint16], complete_bits: NDArray[np.uint64], sums: Sums
) -> None:
    """`complete_bits` has a bitmap of the complete records for each model, padded with 0 to whole tiles."""
    buffer = np.zeros((program.first_table_column + len(program.tables) + 1) * COLUMN_STRIDE, np.int16)
    norms = np.zeros(TILE_ROW_COUNT, np.float32)
    columns, remaining, own = borrow_arrays((align_columns(buffer), norms, program))
    codes, complete_bits, sums = borrow_arrays((codes, complete_bits, sums))
    columns[INTERCEPT_COLUMN] = MAX_INTEGER
    for start in range(0, codes.shape[1], TILE_ROW_COUNT):
        _look_up_features(own, codes, start, columns)
        for index, model in enumerate(own.models):
            # The hardware does not prefetch hundreds of rows. Each family requests some for the next tile.
            for code_row in range(index, len(codes), len(own.models)):
                for offset in range(TILE_ROW_COUNT, 2 * TILE_ROW_COUNT, 32):
                    prefetch_memory(codes, (code_row, start + offset))
            if model.starts_chain:
                remaining[:] = 0
            terms = own.terms[model.first_term : model.first_term + model.term_count]
            _multiply_factors(terms, columns)
            for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
                is_complete = unpack_bits(
                    complete_bits[model.mask_row, (start + row) // 64] >> np.uint64(row % 64)
                )
                _weigh_records(model, terms, columns, row, is_complete, remaining)
            _weigh_terms(terms, columns)
            stop = model.first_block + model.block_count
            add_products(columns, own.blocks[model.first_block : stop], sums[model.first_block : stop])
    # The borrowed arrays do not keep their owners alive.
    buffer[0], norms[0] = 0, 0


@compile_shared_subroutine
def _look_up_features(program: Program, codes: NDArray[np.uint16], start: int, columns: Codes) -> None:
    for index in range(len(program.tables)):
        source = codes[program.code_rows[index], start : start + TILE_ROW_COUNT]
        table, target = program.tables[index], columns[program.first_table_column + index]
        if program.is_binary[index]:
            first, second = table[0], table[1]
            for row in range(len(source)):
                target[row] = first if source[row] == 0 else second if source[row] == 1 else np.int16(0)
        else:
            for row in range(len(source)):
                target[row] = table[source[row]]


@compile_subroutine
def _multiply_rounded(first: Lanes, second: Lanes) -> Lanes:
    """Return the nearest integer to `first * second / ROOT_UNIT`, for `first` within MAX_INTEGER."""
    return shift_right_signed(add_wrapped(multiply_high_signed(multiply_low(first, 8), second), 1), 1)


@compile_subroutine
def _multiply_factors(terms: NDArray[np.void], columns: Codes) -> None:
    for term in terms:
        column, left, right = term.column, term.left, term.right
        for row in range(0, TILE_ROW_COUNT if left >= 0 else 0, LANE_COUNT):
            # ROOT_UNIT is 8 times PRODUCT_DIVISOR.
            scaled = multiply_low(load_shorts(columns, (right, row)), 8)
            store_lanes(columns, (column, row), _multiply_rounded(load_shorts(columns, (left, row)), scaled))


@compile_subroutine
def _weigh_terms(terms: NDArray[np.void], columns: Codes) -> None:
    for index in range(len(terms)):
        column = terms[index].column
        for row in range(0, TILE_ROW_COUNT, LANE_COUNT):
            values = _multiply_rounded(
                load_shorts(columns, (column, row)), load_shorts(columns, (_ROOT_COLUMN, row))
            )
            store_lanes(columns, (FIRST_WEIGHTED_COLUMN + index, row), values)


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
def _evaluate_terms(terms: NDArray[np.void], columns: Codes, row: int) -> tuple[Lanes, Lanes, Lanes]:
    """Return the linear predictor, sum(s_i x_i**2) and sum(a_i x_i**2)."""
    predictor = score_norm = information_norm = broadcast_float(0.0)
    for index in range(len(terms)):
        term = terms[index]
        values = load_lanes(columns, (term.column, row))
        squares = values * values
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
    columns: Codes,
    row: int,
    is_complete: Lanes,
    remaining: NDArray[np.float32],
) -> None:
    """Write the columns of w, w r and sqrt(w h) for LANE_COUNT records, and charge their norm."""
    predictor, score_norm, information_norm = _evaluate_terms(terms, columns, row)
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
    available = load_lanes(remaining, row) + model.allowance
    worst_norm = _compute_norm(model, score_norm, information_norm, worst_residual, variance)
    squared_weight = select_smaller(available * model.max_spending_share / worst_norm, is_complete)

    # Only now is the outcome read.
    if model.exposure_column >= 0:
        exposure = (
            load_lanes(columns, (model.exposure_column, row)) + model.exposure_offset
        ) * model.exposure_unit
        fitted = variance = fitted * select_smaller(select_larger(exposure, 0.0), 1.0)
    response = (
        load_lanes(columns, (model.response_column, row)) + model.response_offset
    ) * model.response_unit
    residual = select_smaller(
        select_larger(response * response_weight - fitted, 0 - worst_residual), worst_residual
    )
    norm = _compute_norm(model, score_norm, information_norm, residual, variance)
    store_lanes(remaining, row, select_larger(available - squared_weight * norm, 0.0))

    weight = compute_square_roots(squared_weight)
    scaled = weight * residual * (np.float32(MAX_INTEGER) / model.max_residual)
    high = round_lanes(scaled)
    store_lanes(columns, (HIGH_RESIDUAL_COLUMN, row), high)
    store_lanes(columns, (LOW_RESIDUAL_COLUMN, row), round_lanes((scaled - high) * LOW_RESIDUAL_DIVISOR))
    # Storing truncates these two, so they never exceed their exact values.
    store_lanes(columns, (WEIGHT_COLUMN, row), weight * MAX_INTEGER)
    root = compute_square_roots(weight * variance * (np.float32(1) / model.max_variance))
    store_lanes(columns, (_ROOT_COLUMN, row), root * ROOT_UNIT)
