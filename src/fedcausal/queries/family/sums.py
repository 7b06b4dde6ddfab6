"""The exact sums of all families, from one pass over a cohort."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.products import BLOCK_WIDTH, count_gram_sums, list_gram_indices
from fedcausal.numerics.tiles import COPY_WIDTH, Lookups, build_lookups
from fedcausal.queries.family import kernel
from fedcausal.queries.family.allocation import Allocation
from fedcausal.queries.family.codes import CodeReader, Source
from fedcausal.queries.family.complete_cases import CompleteCases
from fedcausal.queries.family.features import CODE_COUNT, FeatureTable, FeatureTables
from fedcausal.queries.family.models import Model, get_largest_value
from fedcausal.queries.passes import sum_over_blocks
from fedcausal.queries.subgroups import SubgroupTable

Integers = NDArray[np.int64]

# Finite in float32, and above the squared norm of any record.
_UNLIMITED_BOUND = 1e30
# A precision that underflowed in float32 would leave its sum out of the norm.
_MIN_PRECISION = 1e-36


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
    program, column_count = _build_program(models, allocation, cases, feature_tables, sources)
    high_indices, low_indices, sum_count = _locate_sums(models)
    reader = CodeReader(table, tables, sources)

    def sum_blocks(block_indices: Iterator[int]) -> Integers:
        workspace = kernel.allocate_workspace(program, column_count)
        totals = np.zeros(sum_count + cases.group_count, np.int64)
        for block, _buffers in map(reader.read_block, block_indices):
            kernel.add_block(program, block, workspace, totals[:sum_count], totals[sum_count:])
        return totals

    thread_bytes = reader.working_bytes + 16 * sum_count + 4096 * column_count
    totals = sum_over_blocks(table, sum_blocks, thread_count, thread_bytes)
    values, is_score = totals[high_indices], low_indices >= 0
    values[is_score] = values[is_score] * kernel.LOW_RESIDUAL_DIVISOR + totals[low_indices[is_score]]
    return ExactSums(values, totals[sum_count:])


def _list_feature_tables(models: Sequence[Model]) -> list[FeatureTable]:
    outcomes = [item for model in models for item in (model.response, model.exposure) if item]
    factors = [factor for model in models for term in model.terms for factor in term.factors]
    return sorted(dict.fromkeys([*outcomes, *factors]), key=lambda item: (item.variable, item.period))


def _build_program(
    models: Sequence[Model],
    allocation: Allocation,
    cases: CompleteCases,
    feature_tables: Sequence[FeatureTable],
    sources: Sequence[Source],
) -> tuple[kernel.Program, int]:
    """Also return the number of columns of a tile."""
    # A term has two factors at most, and a family two outcome features.
    first_table_column = kernel.FIRST_TERM_COLUMN + 3 * max(len(model.terms) for model in models) + 2
    lookups, segment_starts, columns = _build_lookups(feature_tables, sources, first_table_column)
    targets = [_assign_copy_columns(model) for model in models]
    terms = np.array(
        [
            [row for model in models for row in _describe_terms(model, columns)],
            [row for model, own in zip(models, targets, strict=True) for row in _describe_terms(model, own)],
        ],
        kernel.TERM_DTYPE,
    )
    squared_units = np.square([term.unit for model in models for term in model.terms])
    terms["score_precision"] = np.maximum(allocation.precisions.scores * squared_units, _MIN_PRECISION)
    terms["information_precision"] = np.maximum(
        allocation.precisions.information * squared_units, _MIN_PRECISION
    )

    records = np.zeros((2, len(models)), kernel.MODEL_DTYPE)
    copies, term_count, sum_count = list[tuple[int, int]](), 0, 0
    for pair, model, own in zip(records.T, models, targets, strict=True):
        pairs = [(columns[item], column) for item, column in own.items()]
        pairs += pairs[-1:] * (-len(pairs) % COPY_WIDTH)
        for record, own_terms, own_columns in zip(pair, terms, (columns, own), strict=True):
            _charge_time_terms(model, own_terms[term_count : term_count + len(model.terms)])
            _describe_model(record, model, own_columns)
        nonzero_indices = np.flatnonzero(terms["coefficient"][0, term_count : term_count + len(model.terms)])
        terms["nonzero_index"][:, term_count : term_count + len(nonzero_indices)] = nonzero_indices
        pair["first_term"], pair["nonzero_count"] = term_count, len(nonzero_indices)
        pair["first_sum"], pair["sum_count"] = sum_count, _lay_out_sums(len(model.terms))[2]
        pair["first_copy"], pair["copy_count"] = len(copies), len(pairs)
        copies += pairs
        term_count, sum_count = term_count + len(model.terms), sum_count + _lay_out_sums(len(model.terms))[2]
    records["mask_row"] = np.arange(len(models))
    records["square_precision"] = np.maximum(allocation.precisions.residual_squares, _MIN_PRECISION)
    records["count_precision"] = np.maximum(allocation.precisions.record_counts, _MIN_PRECISION)
    records["max_spending_share"] = allocation.max_spending_share
    _, chain_starts = np.unique(allocation.chains, return_index=True)
    records["starts_chain"][:, chain_starts] = True
    records["allowance"] = allocation.allowances if allocation.is_clipped else _UNLIMITED_BOUND
    program = kernel.Program(
        records.take(np.argsort(allocation.chains, kind="stable"), axis=1),
        terms,
        np.array(copies, np.int64),
        lookups,
        segment_starts,
        cases.program,
    )
    return program, max(columns.values()) + 1


def _build_lookups(
    feature_tables: Sequence[FeatureTable], sources: Sequence[Source], first_column: int
) -> tuple[Lookups, Integers, dict[FeatureTable, int]]:
    """Also return each source's first segment, and each table's column. Equal tables share a column."""
    by_source: dict[Source, dict[bytes, list[FeatureTable]]] = {source: {} for source in sources}
    for item in feature_tables:
        by_source[item.variable, item.period].setdefault(item.integers.tobytes(), []).append(item)
    groups, group_sources = list[NDArray[np.int16]](), list[int]()
    for index, own in enumerate(by_source.values()):
        integers = np.array([items[0].integers for items in own.values()], np.int16).reshape(-1, CODE_COUNT)
        # A binary feature needs no lookup if it is alone in its group.
        parts = [integers] if integers[:, 2:].any() else list(integers[:, None])
        groups += parts
        group_sources += [index] * len(parts)
    lookups = build_lookups(groups, group_sources, first_column)
    segment_starts = np.searchsorted(lookups.segments[:, 0], np.arange(len(sources) + 1))
    lookups.segments[:, 0] = 0
    equal_tables = (items for own in by_source.values() for items in own.values())
    columns = {item: column for column, items in enumerate(equal_tables, first_column) for item in items}
    return lookups, segment_starts, columns


def _assign_copy_columns(model: Model) -> dict[FeatureTable, int]:
    """Return the column for each feature's complete records. Weighting overwrites a term's own column, so a
    feature that is several terms gets that of the last.
    """
    columns = {
        term.factors[0]: kernel.FIRST_TERM_COLUMN + position
        for position, term in enumerate(model.terms)
        if len(term.factors) == 1
    }
    others = [item for item in _list_feature_tables([model]) if item not in columns]
    first_column = kernel.FIRST_TERM_COLUMN + len(model.terms)
    return columns | {item: column for column, item in enumerate(others, first_column)}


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
    model: Model, columns: Mapping[FeatureTable, int]
) -> Iterator[tuple[int, int, int, int, float, float, float]]:
    """Yield the fields of `kernel.TERM_DTYPE`, with 0 as `nonzero_index` and as the precisions."""
    for position, term in enumerate(model.terms):
        left = right = -1
        if len(term.factors) == 2:
            column, left, right = (
                kernel.FIRST_TERM_COLUMN + position,
                columns[term.factors[0]],
                columns[term.factors[1]],
            )
        elif term.factors:
            column = columns[term.factors[0]]
        else:
            column = kernel.INTERCEPT_COLUMN
        yield column, left, right, 0, term.coefficient * term.unit, 0.0, 0.0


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


def _locate_sums(models: Sequence[Model]) -> tuple[Integers, Integers, int]:
    """Like `_lay_out_sums`, for all of `ExactSums.values`."""
    high_parts, low_parts, count = [], [], 0
    for model in models:
        high_indices, low_indices, own_count = _lay_out_sums(len(model.terms))
        high_parts.append(high_indices + count)
        low_parts.append(np.where(low_indices < 0, -1, low_indices + count))
        count += own_count
    return np.concatenate(high_parts), np.concatenate(low_parts), count


@cache
def _lay_out_sums(size: int) -> tuple[Integers, Integers, int]:
    """Return the kernel's indices of a family's sums, those of their low parts or -1, and its sum count."""
    blocks, lanes = np.divmod(np.arange(size), BLOCK_WIDTH)
    scores, first_product = (
        kernel.BLOCK_SIZE * (1 + blocks) + lanes,
        kernel.BLOCK_SIZE * (2 + int(blocks[-1])),
    )
    scalars = [kernel.RECORD_COUNT_INDEX, kernel.RESIDUAL_SQUARE_INDEX]
    high_indices = np.concatenate([scalars, scores, first_product + list_gram_indices(size)])
    low_indices = np.full(len(high_indices), -1)
    low_indices[2 : 2 + size] = scores + BLOCK_WIDTH
    return high_indices, low_indices, first_product + count_gram_sums(size)
