"""The exact sums of all families, from one pass over a cohort."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache

import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.numerics.compilation import compile_kernel
from fedcausal.numerics.products import BLOCK_SIZE, Blocks, plan_blocks
from fedcausal.queries.encoder import BlockEncoder
from fedcausal.queries.family import kernel
from fedcausal.queries.family.allocation import Allocation
from fedcausal.queries.family.complete_cases import CompleteCases
from fedcausal.queries.family.features import (
    CELL_COUNT,
    MISSING_CELL,
    OUTSIDE_CODE,
    UNKNOWN_CODE,
    FeatureTable,
    FeatureTables,
)
from fedcausal.queries.family.models import Model, get_largest_value
from fedcausal.queries.passes import sum_over_blocks
from fedcausal.queries.subgroups import OUTSIDE, UNKNOWN, SubgroupTable

Integers = NDArray[np.int64]

# Finite in float32, and above the squared norm of any record.
_UNLIMITED_BOUND = 1e30
# A precision that underflowed in float32 would leave its sum out of the norm.
_MIN_PRECISION = 1e-36
_FIXED_COLUMNS = (kernel.HIGH_RESIDUAL_COLUMN, kernel.LOW_RESIDUAL_COLUMN, kernel.WEIGHT_COLUMN)


@dataclass(frozen=True)
class ExactSums:
    # For each model in turn: its record count, squared residuals, scores, and packed lower information
    # matrix.
    values: Integers
    # For each group of `CompleteCases`.
    group_counts: Integers


def compute_exact_sums(
    table: SubgroupTable,
    tables: FeatureTables,
    models: Sequence[Model],
    allocation: Allocation,
    cases: CompleteCases,
    thread_count: int,
) -> ExactSums:
    feature_tables = _list_feature_tables(models)
    periodic_sources = sorted({(item.variable, item.period) for item in feature_tables if item.period})
    sources = [*((name, 0.0) for name in cases.variable_names), *periodic_sources]
    code_rows = {source: row for row, source in enumerate(sources)}
    program, (high_indices, low_indices) = _build_program(models, allocation, feature_tables, code_rows)
    variables = [tables.marginals[name].variable for name, _ in sources]
    encoder = BlockEncoder(table.source, variables, [tables.get_grid(name) for name, _ in sources])

    def encode_block(block_index: int) -> NDArray[np.uint16]:
        codes = encoder.encode_block(block_index)
        for name, period in periodic_sources:
            codes[code_rows[name, period]] = _encode_phases(table.read_block(block_index, [name])[0], period)
        for name, states in table.read_states(block_index, cases.variable_names).items():
            _mark_states(codes[code_rows[name, 0.0]], states)
        for name, is_kept in tables.kept_levels.items():
            own_codes = codes[code_rows[name, 0.0]]
            own_codes[~np.isin(own_codes, np.flatnonzero(is_kept))] = UNKNOWN_CODE
        return codes

    def sum_blocks(block_indices: Iterator[int]) -> Integers:
        products = np.zeros((len(program.blocks), BLOCK_SIZE), np.int64)
        counts = np.zeros(cases.group_count, np.int64)
        for block_index in block_indices:
            codes = encode_block(block_index)
            kernel.add_block(program, codes, cases.find_complete_rows(codes, counts), products)
        return np.concatenate([products.ravel(), counts])

    thread_bytes = encoder.working_bytes + len(models) * BLOCK_ROW_COUNT // 8 + 2 * program.blocks.nbytes
    totals = sum_over_blocks(table, sum_blocks, thread_count, thread_bytes)
    values, is_score = totals[high_indices], low_indices >= 0
    values[is_score] = values[is_score] * kernel.LOW_RESIDUAL_DIVISOR + totals[low_indices[is_score]]
    return ExactSums(values, totals[len(totals) - cases.group_count :])


@compile_kernel
def _mark_states(codes: NDArray[np.uint16], states: NDArray[np.uint8]) -> None:
    for row in range(len(codes)):
        code = np.uint16(UNKNOWN_CODE) if states[row] == UNKNOWN else codes[row]
        codes[row] = np.uint16(OUTSIDE_CODE) if states[row] == OUTSIDE else code


def _encode_phases(values: NDArray[np.float32], period: float) -> NDArray[np.uint16]:
    cycles = values.astype(np.float64) / period
    cells = np.minimum((cycles - np.floor(cycles)) * CELL_COUNT, CELL_COUNT - 1)
    return np.nan_to_num(cells, nan=MISSING_CELL).astype(np.uint16)


def _list_feature_tables(models: Sequence[Model]) -> list[FeatureTable]:
    outcomes = [item for model in models for item in (model.response, model.exposure) if item]
    factors = [factor for model in models for term in model.terms for factor in term.factors]
    return sorted(dict.fromkeys([*outcomes, *factors]), key=lambda item: item.variable)


def _build_program(
    models: Sequence[Model],
    allocation: Allocation,
    feature_tables: Sequence[FeatureTable],
    code_rows: Mapping[tuple[str, float], int],
) -> tuple[kernel.Program, Integers]:
    """Also return where each of `ExactSums.values` is among the kernel's sums: its high and its low part."""
    max_size = max(len(model.terms) for model in models)
    first_product_column = kernel.FIRST_WEIGHTED_COLUMN + max_size
    first_table_column = first_product_column + max_size
    columns = {item: first_table_column + index for index, item in enumerate(feature_tables)}
    terms = np.array(
        [row for model in models for row in _describe_terms(model, columns, first_product_column)],
        kernel.TERM_DTYPE,
    )
    squared_units = np.square([term.unit for model in models for term in model.terms])
    terms["score_precision"] = np.maximum(allocation.precisions.scores * squared_units, _MIN_PRECISION)
    terms["information_precision"] = np.maximum(
        allocation.precisions.information * squared_units, _MIN_PRECISION
    )

    records = np.zeros(len(models), kernel.MODEL_DTYPE)
    blocks, positions, term_count, block_count = [], [], 0, 0
    for record, model in zip(records, models, strict=True):
        size = len(model.terms)
        _charge_time_terms(model, terms[term_count : term_count + size])
        local_blocks, local_positions = _plan_products(size)
        local_columns = np.concatenate(
            [
                _FIXED_COLUMNS,
                terms["column"][term_count : term_count + size],
                kernel.FIRST_WEIGHTED_COLUMN + np.arange(size),
            ]
        )
        blocks.append(local_columns[local_blocks])
        positions.append(np.where(local_positions < 0, -1, local_positions + block_count * BLOCK_SIZE))
        _describe_model(record, model, columns)
        record["first_term"], record["first_block"], record["block_count"] = (
            term_count,
            block_count,
            len(local_blocks),
        )
        term_count, block_count = term_count + size, block_count + len(local_blocks)
    records["mask_row"] = np.arange(len(models))
    records["square_precision"] = np.maximum(allocation.precisions.residual_squares, _MIN_PRECISION)
    records["count_precision"] = np.maximum(allocation.precisions.record_counts, _MIN_PRECISION)
    records["max_spending_share"] = allocation.max_spending_share
    _, chain_starts = np.unique(allocation.chains, return_index=True)
    records["starts_chain"][chain_starts] = True
    records["allowance"] = allocation.allowances if allocation.is_clipped else _UNLIMITED_BOUND
    integers = np.array([item.integers for item in feature_tables])
    program = kernel.Program(
        records[np.argsort(allocation.chains, kind="stable")],
        terms,
        np.concatenate(blocks).astype(np.int32),
        integers,
        np.array([code_rows[item.variable, item.period] for item in feature_tables], np.int64),
        np.count_nonzero(integers[:, 2:], axis=1) == 0,
        first_table_column,
    )
    return program, np.concatenate(positions, axis=1)


def _charge_time_terms(model: Model, terms: NDArray[np.void]) -> None:
    """Move the time terms' precisions to the intercept, so that no record's weight depends on its time.

    The intercept's column holds the largest integer, so the kernel's norm is at least the record's own.
    """
    time_indices = model.family.time_term_indices
    for position, term in enumerate(model.terms):
        if term.index in time_indices:
            for name in ("score_precision", "information_precision"):
                terms[name][0] += terms[name][position]
                terms[name][position] = 0


def _describe_terms(
    model: Model, columns: Mapping[FeatureTable, int], first_product_column: int
) -> Iterator[tuple[int, int, int, float, float, float]]:
    """Yield the fields of `kernel.TERM_DTYPE`, with precisions of 0."""
    for position, term in enumerate(model.terms):
        left = right = -1
        if len(term.factors) == 2:
            column, left, right = (
                first_product_column + position,
                columns[term.factors[0]],
                columns[term.factors[1]],
            )
        elif term.factors:
            column = columns[term.factors[0]]
        else:
            column = kernel.INTERCEPT_COLUMN
        yield column, left, right, term.coefficient * term.unit, 0.0, 0.0


def _describe_model(record: np.void, model: Model, columns: Mapping[FeatureTable, int]) -> None:
    response, exposure = model.response, model.exposure
    record["link"], record["term_count"] = kernel.LINKS.index(model.family.link), len(model.terms)
    record["response_column"], record["exposure_column"] = (
        columns[response],
        columns[exposure] if exposure else -1,
    )
    # Only the identity link takes the response centered.
    record["response_unit"], record["max_response"] = response.unit, response.magnitude
    if model.family.link != "identity":
        record["response_offset"], record["max_response"] = (
            response.center / response.unit,
            get_largest_value(response),
        )
    if exposure:
        record["exposure_offset"] = exposure.center / exposure.unit
        record["exposure_unit"] = exposure.unit / get_largest_value(exposure)
    record["max_residual"], record["max_variance"] = model.max_residual, model.max_variance


@cache
def _plan_products(size: int) -> tuple[Blocks, Integers]:
    """Return a family's blocks over `_FIXED_COLUMNS`, terms and weighted terms, and its sums' indices."""
    high, low, weight, first_term = range(4)
    terms, weighted = range(first_term, first_term + size), range(first_term + size, first_term + 2 * size)
    information = [(column, row) for row in weighted for column in weighted if column <= row]
    high_pairs = [(weight, first_term), (high, high), *((high, term) for term in terms), *information]
    low_pairs = [(low, term) for term in terms]
    is_needed = np.zeros((weighted.stop, weighted.stop), np.bool_)
    is_needed[tuple(np.transpose(high_pairs + low_pairs))] = True
    blocks = plan_blocks(is_needed)
    indices = np.empty(is_needed.shape, np.int64)
    indices[blocks.min(axis=1).ravel(), blocks.max(axis=1).ravel()] = np.arange(len(blocks) * BLOCK_SIZE)
    positions = np.full((2, len(high_pairs)), -1)
    positions[0] = indices[tuple(np.transpose(high_pairs))]
    positions[1, 2 : 2 + size] = indices[tuple(np.transpose(low_pairs))]
    return blocks, positions
