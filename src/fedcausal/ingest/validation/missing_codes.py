"""Finds undeclared codes such as -999 in continuous variables. Two variables that share one get an edge.

journal/missing-codes.md has the measurements behind the thresholds.
"""

import re
from collections.abc import Collection, Mapping
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedcausal.ingest.blocks import sample_rows
from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.mapping_file import VariableMapping
from fedcausal.ingest.mapping.short_numbers import list_truncations
from fedcausal.ingest.sources.source import MappedSource
from fedcausal.ingest.table import CohortTable, Column
from fedcausal.protocol.dictionary import Variable

# 99, 998, 7777, 999.9 and their negatives, and -7 to -9.
_CONVENTIONAL_CODE = re.compile(r"-?(9{2,}[5-8]?|8{2,}|7{2,})(\.9+)?|-[7-9]")
_MIN_CONVENTIONAL_ROW_COUNT = 3
# Any other spike needs these: rounded measurements heap, and doses take few values.
_MIN_ROW_COUNT = 10
_MIN_ROW_SHARE = 0.004
_MIN_MEASURED_VALUE_COUNT = 10
_MAX_CODE_COUNT = 5
# A series that includes a conventional code, such as 9990 to 9999.
_MAX_SERIES_CODE_COUNT = 10
# The distance of a spike from the median, in interquartile ranges.
_MIN_QUARTILE_RANGE_COUNT = 2
# The rows around a spike, such as typing errors, may be this share of its own.
_MAX_STRAY_SHARE = 0.1
# Inside the range, a code has this many times the rows of each of the nearest values on both sides.
_MIN_HEAP_RATIO, _NEIGHBOR_COUNT = 10, 10
_MIN_LARGEST_COUNT, _MIN_COUNT_CODE_ROW_COUNT = 5, 50
# More consecutive negative integers below 0, 1, 2 are a signed score.
_MAX_CONSECUTIVE_CODE_COUNT = 3
# Zero is reported if at most this share of the positive values is below half their median.
_MAX_LOW_VALUE_SHARE = 0.02
# Doses have fewer distinct values. Where zero exceeds the share, as for a drug, twice as many are needed.
_MIN_POSITIVE_VALUE_COUNT, _COMMON_ZERO_SHARE = 20, 1 / 3
# Above this mean, measurements such as a pulse or a diastolic pressure are as dispersed as a count.
_MAX_COUNT_MEAN = 40
# The Kolmogorov-Smirnov distance from a fitted Poisson distribution, times the root of the row count.
_MAX_POISSON_DISTANCE = 1.2
# Two variables share their zeros at this correlation of the indicators.
_MIN_SHARED_ZERO_CORRELATION = 0.9
# Amounts whose other values correlate, such as drinks and days with a drink, are really 0 together.
_MIN_RELATED_CORRELATION = 0.3
_MIN_SHARED_ZERO_VALUE_COUNT = 4
# Distinct values in the lowest quarter of a declared scale, above 0.
_MIN_TAIL_VALUE_COUNT = 5
# The rows of its second quarter over those of the lowest.
_MIN_TAIL_RATIO = 3
# A clipped tail leaves this many times the rows of the next lower value at the bound.
_MIN_CLIPPED_HEAP_RATIO = 3
# Such a tail explains single values up to this multiple of the bound: 99 above 30, but not 999 above 100.
_MAX_CLIPPED_TAIL_FACTOR = 5
# This many distinct declared values are a scale of their own.
_MIN_DECLARED_SCALE_VALUE_COUNT = 3
# Relative. Three calendar months have 89 to 92 days, and a year 365 or 366.
_CENSORING_TIME_TOLERANCE = 0.04
_MAX_REPORTED_VARIABLE_COUNT = 20
_DATE_NOTE = ", in days since 1970-01-01; `missing` takes the date, and `valid` that number"


def check_missing_codes(
    source: MappedSource, records: CohortTable, earlier_records: CohortTable | None = None
) -> None:
    """Raise DataError for each spike that the mapping does not declare. `records` is a copy of `source`.

    A small addition shows no range of its own, so its values are compared with `earlier_records`.
    """
    variables = map(source.dictionary.get_variable, records.variable_names)
    mappings = {v.name: _resolve_mapping(source, v) for v in variables if not v.is_discrete}
    if not mappings or not records.row_count:
        return
    columns = _sample_columns(records, mappings)
    # Clipping turns a code into a bound.
    clipped_names = [
        name
        for name, column in columns.items()
        if mappings[name].out_of_bounds == "clip" and _has_bound(source.dictionary.get_variable(name), column)
    ]
    # These omit the rows that lack all of them, so their rows are not those of `columns`.
    unclipped = _sample_columns(source.remove_bounds(clipped_names), clipped_names) if clipped_names else {}
    earlier_columns = _sample_columns(earlier_records, mappings) if earlier_records else {}
    # Outside its subgroup, a variable is often exported as 0. A count or a follow-up time can be 0.
    zero_names = {subgroup.name for subgroup in source.dictionary.subgroups}
    zero_names.update(source.dictionary.counts, source.dictionary.time_names)
    findings = {}
    for name, column in (columns | unclipped).items():
        earlier_column = earlier_columns.get(name, column[:0])
        variable, allows_zero = source.dictionary.get_variable(name), name in zero_names
        mapping = mappings[name]
        if name in source.dictionary.time_names:
            mapping = _allow_censoring_time(mapping, np.r_[column, earlier_column])
        describe = partial(_describe_spikes, variable, mapping, column, earlier_column, allows_zero)
        if finding := describe() or describe(uses_declared_range=True):
            findings[name] = finding + _DATE_NOTE * (name in source.dictionary.dates)
    exempt_names = zero_names | {derivation.name for derivation in source.dictionary.derivations}
    zero_mappings = {
        name: mapping
        for name, mapping in mappings.items()
        if name not in exempt_names
        and not _spans_scale(source.dictionary.get_variable(name), columns[name])
        and not _is_declared_count(source.dictionary.get_variable(name), columns[name])
    }
    pairs = _find_shared_zeros(zero_mappings, columns)
    pairs |= _find_shared_zeros(
        zero_mappings, _sample_clipped_zeros(source, zero_mappings, columns, unclipped)
    )
    for name, other_name in sorted(pairs):
        frozen_zeros = {
            key: _clip_values(source.dictionary.get_variable(key), np.array(mappings[key].offset, np.float32))
            for key in (name, other_name)
        }
        # The steward has frozen such records before, and a small addition meets the thresholds by chance.
        if not _are_zeros_known(frozen_zeros, columns, earlier_columns):
            findings.setdefault(name, f"0 in the same rows as {other_name!r}")
    if findings:
        lines = [f"  {name!r} has {finding}" for name, finding in findings.items()]
        raise DataError(
            f"{source.name} has frequent values far outside the range of {len(findings)} of its variables:\n"
            + "\n".join(lines[:_MAX_REPORTED_VARIABLE_COUNT])
            + "\nIn the mapping file, list codes for a missing value under `missing`, as in "
            "missing = [-999], and real values under the variable's `valid`",
            f"variable {next(iter(findings))!r} may have an undeclared code for missing values",
        )


def _resolve_mapping(source: MappedSource, variable: Variable) -> VariableMapping:
    """Return the variable's mapping, with each `valid` value also as a short SAS number holds it."""
    mapping = source.mapping.resolve_variable(variable)
    # Administrative censoring gives a follow-up time a heap at its horizon, which can be 999.
    horizons = {item.horizon for item in source.dictionary.follow_ups if item.time == variable.name}
    mapping = replace(
        mapping, valid=(*mapping.valid, *((x - mapping.offset) / mapping.scale for x in horizons))
    )
    bit_counts = {part.get_stored_bit_count(part.variable_columns[variable.name]) for part in source.parts}
    truncations = (list_truncations(value, bit_count) for value in mapping.valid for bit_count in bit_counts)
    return replace(mapping, valid=tuple(set(mapping.valid).union(*truncations)))


def _allow_censoring_time(mapping: VariableMapping, times: Column) -> VariableMapping:
    """Add to `valid` the nearly equal times that most records share, except for a conventional code.

    A site that follows every patient for 90 days has that heap whatever the horizon is, far above the times
    of early events.
    """
    if not len(times := times[np.isfinite(times)]):
        return mapping
    values, counts = np.unique(times, return_counts=True)
    is_shared = np.isclose(values, np.median(times), _CENSORING_TIME_TOLERANCE, 0)
    is_shared &= counts >= _MIN_ROW_SHARE * len(times)
    if 2 * counts[is_shared].sum() <= len(times):
        return mapping
    shared_times = _convert_to_site_unit(mapping, values[is_shared]).tolist()
    real_times = (x for x in shared_times if x > 0 and not _CONVENTIONAL_CODE.fullmatch(_format_number(x)))
    return replace(mapping, valid=(*mapping.valid, *real_times))


def _sample_clipped_zeros(
    source: MappedSource,
    mappings: Mapping[str, VariableMapping],
    columns: Mapping[str, Column],
    unclipped: Mapping[str, Column],
) -> dict[str, Column]:
    """Return aligned samples of the variables with zeros, with 0 unclipped, if clipping hides any zeros."""
    zeros = {name: np.float32(mapping.offset) for name, mapping in mappings.items()}
    bounded_names = [name for name, zero in zeros.items() if (columns[name] == zero).any()]
    clipped_names = [
        name
        for name, zero in zeros.items()
        if name in unclipped
        and name not in bounded_names
        and (unclipped[name] == zero).sum() >= _MIN_COUNT_CODE_ROW_COUNT
    ]
    names = clipped_names + bounded_names
    if not clipped_names or len(names) < 2:
        return {}
    samples = _sample_columns(source.remove_bounds(clipped_names, bounded_names), names)
    return {
        name: np.where(
            column == zeros[name], column, _clip_values(source.dictionary.get_variable(name), column)
        )
        for name, column in samples.items()
    }


def _clip_values(variable: Variable, column: Column) -> Column:
    lower = -np.inf if variable.lower is None else variable.lower
    upper = np.inf if variable.upper is None else variable.upper
    return column.clip(np.float32(lower), np.float32(upper))


def _are_zeros_known(
    frozen_zeros: Mapping[str, Column],
    columns: Mapping[str, Column],
    earlier_columns: Mapping[str, Column],
) -> bool:
    """Return whether the variables share most zeros in `earlier_columns`, about as often.

    `frozen_zeros` has the value that a 0 of each variable becomes by conversion and clipping.
    """
    if not frozen_zeros.keys() <= earlier_columns.keys():
        return False
    zeros, earlier_zeros = (
        np.array([part[name] == zero for name, zero in frozen_zeros.items()])
        for part in (columns, earlier_columns)
    )
    is_shared = earlier_zeros.all(axis=0)
    return bool(
        2 * is_shared.sum() > earlier_zeros.any(axis=0).sum()
        and is_shared.sum() >= _MIN_ROW_COUNT
        and zeros.all(axis=0).mean() < _MIN_HEAP_RATIO * is_shared.mean()
    )


def _sample_columns(table: CohortTable, names: Collection[str]) -> dict[str, Column]:
    held_names = [name for name in table.variable_names if name in names] if table.row_count else []
    return dict(zip(held_names, sample_rows(table, held_names), strict=True)) if held_names else {}


def _has_bound(variable: Variable, column: Column) -> bool:
    return any(
        (column == np.float32(bound)).any() for bound in (variable.lower, variable.upper) if bound is not None
    )


def _describe_spikes(
    variable: Variable,
    mapping: VariableMapping,
    column: Column,
    earlier_column: Column,
    allows_zero: bool,
    uses_declared_range: bool = False,
) -> str:
    """`uses_declared_range` compares a few undeclared values, possibly all codes, with all declared ones."""

    def find_codes(row_counts: NDArray[np.intp]) -> set[int]:
        row_counts = _flatten_declared_heaps(row_counts, declared_indices)
        present = np.flatnonzero(row_counts)
        codes = find_spikes(values[present], row_counts[present])
        if not allows_zero:
            codes += _find_isolated_zero(values[present], row_counts[present], variable.lower)
        if uses_declared_range:
            is_declared = np.isin(present, list(declared_indices))
            if is_declared.sum() < _MIN_MEASURED_VALUE_COUNT:
                # The undeclared values may be doses or titres, whose largest is isolated too.
                codes = [
                    index
                    for index, value in zip(codes, values[present[codes]], strict=True)
                    if value < 0 or _CONVENTIONAL_CODE.fullmatch(_format_number(value))
                ]
            codes += _find_codes_below_declared(values[present], row_counts[present], is_declared)
        real_indices = _find_scale_ends(variable, mapping, values[present], row_counts[present], codes)
        return set(present[list(set(codes) - real_indices)].tolist()) - declared_indices

    declared = np.array(
        [
            mapping.scale * float(value) + mapping.offset
            for value in (*mapping.valid, *mapping.codes.values())
        ],
        np.float32,
    )
    if uses_declared_range and not len(declared):
        return ""
    both = np.r_[column, earlier_column]
    others = both[np.isfinite(both) & ~np.isin(both, declared)]
    if not len(others):
        return ""
    if uses_declared_range:
        if not np.isin(both, declared).any() or len(np.unique(others)) > _MAX_SERIES_CODE_COUNT:
            return ""
        lowest, highest = np.nanmin(both), np.nanmax(both)
    else:
        # A declared value between the others stays, since its removal would leave a gap.
        lowest, highest = others.min(), others.max()
    column, earlier_column = (part[(part >= lowest) & (part <= highest)] for part in (column, earlier_column))
    (distinct, own_counts), (earlier_distinct, own_earlier_counts) = (
        np.unique(part, return_counts=True) for part in (column, earlier_column)
    )
    both = np.r_[distinct, earlier_distinct]
    values, indices = np.unique(_convert_to_site_unit(mapping, both), return_inverse=True)
    declared_indices = set(indices[np.isin(both, declared)].tolist())
    counts = np.bincount(indices[: len(distinct)], own_counts, len(values)).astype(np.intp)
    earlier_counts = np.bincount(indices[len(distinct) :], own_earlier_counts, len(values)).astype(np.intp)
    spikes = find_codes(counts)
    if len(earlier_column):
        # A small addition has gaps by chance, also below a frequent value of the earlier records.
        is_frequent = earlier_counts >= max(_MIN_ROW_COUNT, _MIN_ROW_SHARE * len(earlier_column))
        has_similar_share = counts * len(earlier_column) < _MIN_HEAP_RATIO * earlier_counts * len(column)
        spikes -= set(np.flatnonzero(is_frequent & has_similar_share).tolist()) - find_codes(earlier_counts)
        # One row of a code is enough, if it is a notable share of a small addition.
        pooled_counts = counts + earlier_counts
        is_new = (earlier_counts == 0) & ~_find_clipped_tail(variable, mapping, values, earlier_counts)
        for index in np.flatnonzero((counts >= max(1, _MIN_ROW_SHARE * len(column))) & is_new):
            if _CONVENTIONAL_CODE.fullmatch(_format_number(values[index])):
                pooled_counts[index] = max(counts[index], _MIN_CONVENTIONAL_ROW_COUNT)
        spikes |= {index for index in find_codes(pooled_counts) if not earlier_counts[index]}
    if not spikes:
        return ""
    other_values = np.delete(values, list(spikes))
    return (
        f"{', '.join(_format_number(values[index]) for index in sorted(spikes))} in "
        f"{float(f'{100 * counts[list(spikes)].sum() / counts.sum():.2g}'):g}% of its values"
        + (f"; the others are {other_values[0]:.6g} to {other_values[-1]:.6g}" if len(other_values) else "")
    )


def _find_clipped_tail(
    variable: Variable,
    mapping: VariableMapping,
    values: NDArray[np.float64],
    earlier_counts: NDArray[np.intp],
) -> NDArray[np.bool_]:
    """Return which of the ascending `values` the earlier records may have had before clipping."""
    present = np.flatnonzero(earlier_counts)
    largest_value, largest_count = values[present[-1]], earlier_counts[present[-1]]
    bounds = _convert_to_site_unit(mapping, np.array([variable.lower, variable.upper], np.float32))
    min_count = max(
        _MIN_ROW_COUNT,
        _MIN_ROW_SHARE * earlier_counts.sum(),
        _MIN_CLIPPED_HEAP_RATIO * earlier_counts[present[-2:][0]],
    )
    has_heap = largest_value in bounds and largest_count >= min_count
    return has_heap & (values > largest_value) & (values <= _MAX_CLIPPED_TAIL_FACTOR * largest_value)


def _find_codes_below_declared(
    values: NDArray[np.float64], counts: NDArray[np.intp], is_declared: NDArray[np.bool_]
) -> list[int]:
    """Return the frequent negative integers, if the declared values are exactly those from 0 upwards."""
    if is_declared.sum() < _MIN_DECLARED_SCALE_VALUE_COUNT or (is_declared != (values >= 0)).any():
        return []
    # These continue a signed score.
    if np.isin([-2, -1, 0], values).all():
        return []
    return np.flatnonzero(~is_declared & (values % 1 == 0) & (counts >= _MIN_ROW_COUNT)).tolist()


def _flatten_declared_heaps(counts: NDArray[np.intp], declared_indices: Collection[int]) -> NDArray[np.intp]:
    """Limit each declared value's count to its neighbours', so that a reporting limit hides no code."""
    counts, others = counts.copy(), np.setdiff1d(np.flatnonzero(counts), list(declared_indices))
    for index in declared_indices:
        position = int(others.searchsorted(index))
        counts[index] = counts[others[max(position - 1, 0) : position + 1]].min(initial=counts[index])
    return counts


def _find_scale_ends(
    variable: Variable,
    mapping: VariableMapping,
    values: NDArray[np.float64],
    counts: NDArray[np.intp],
    spikes: list[int],
) -> set[int]:
    """Return the `spikes` that the dictionary's bounds show to be real. Both index the ascending `values`."""
    if not spikes or mapping.scale < 0:
        return set()
    bounds = np.array([variable.lower, variable.upper], np.float32)
    lower, upper = _convert_to_site_unit(mapping, bounds)

    def has_conventional_code(indices: list[int]) -> bool:
        return any(_CONVENTIONAL_CODE.fullmatch(_format_number(values[index])) for index in indices)

    real_indices = []
    # The negative tail of a signed score.
    negatives = [index for index in spikes if values[index] < 0]
    if negatives and values[0] > lower and values[0] >= -_MAX_CONSECUTIVE_CODE_COUNT and 0 in values:
        real_indices += negatives
    # The ceiling of a scale, such as 100% of oxygen, with the wide steps below it.
    positives = [index for index in spikes if values[index] > 0]
    if len(values) - 1 in positives and values[-1] == upper and not has_conventional_code(positives):
        real_indices += positives
    if _spans_scale(variable, np.repeat(values * mapping.scale + mapping.offset, counts)):
        real_indices += np.flatnonzero(values == 0).tolist()
    return set(real_indices)


def _spans_scale(variable: Variable, column: Column) -> bool:
    """Return whether a declared scale from 0 is used from end to end, as for the days spent at home."""
    if variable.lower != 0 or variable.upper is None:
        return False
    shares = column[column > 0] / variable.upper
    counts = np.histogram(shares, [0, 0.25, 0.5, 0.75, np.inf])[0]
    # A real tail thins out towards 0, and entry errors are about as frequent everywhere.
    return bool(
        len(np.unique(shares[shares < 0.25])) >= _MIN_TAIL_VALUE_COUNT
        and counts[1] >= _MIN_TAIL_RATIO * counts[0]
        and 2 * counts[3] > len(shares)
        and 0.95 <= shares.max() < 1.001
    )


def _is_declared_count(variable: Variable, column: Column) -> bool:
    """Return whether the values are the integers 0, 1, 2, ... and the declared lower bound is 0."""
    return bool(variable.lower == 0 and np.isin([1, 2], column).all() and not (column % 1 > 0).any())


def _convert_to_site_unit(mapping: VariableMapping, column: Column) -> NDArray[np.float64]:
    """Return the values as the mapping file lists them. Integers are exact despite rounding to float32."""
    values = (column.astype(np.float64) - mapping.offset) / mapping.scale
    # Adding 0 turns -0.0 into 0.0.
    integers = values.round() + 0.0
    return np.where(
        (integers * mapping.scale + mapping.offset).astype(np.float32) == column, integers, values
    )


def _find_isolated_zero(
    values: NDArray[np.float64], counts: NDArray[np.intp], lower: float | None
) -> list[int]:
    """Return the index of a frequent 0 far below all other values. A real amount has values near 0 too."""
    min_value_count = _MIN_POSITIVE_VALUE_COUNT * (
        2 if counts[:1].sum() > _COMMON_ZERO_SHARE * counts.sum() else 1
    )
    if len(values) <= min_value_count or values[0] != 0:
        return []
    cumulative = counts[1:].cumsum()
    median = values[1 + cumulative.searchsorted(cumulative[-1] / 2)]
    # On a grid such as 0, 1, 2 no value can be nearer to 0 than the first, whatever the median.
    is_on_grid = values[1] <= values[2] - values[1]
    low_count = counts[1 : max(values.searchsorted(median / 2), 2 if is_on_grid else 1)].sum()
    is_frequent = counts[0] >= max(_MIN_ROW_COUNT, _MIN_ROW_SHARE * counts.sum())
    is_isolated = low_count <= min(_MAX_LOW_VALUE_SHARE * cumulative[-1], _MAX_STRAY_SHARE * counts[0])
    return [0] if is_frequent and is_isolated and not _resembles_count(values[1:], counts[1:], lower) else []


def _resembles_count(values: NDArray[np.float64], counts: NDArray[np.intp], lower: float | None) -> bool:
    """Return whether the ascending positive `values` are Poisson or, if `lower` is 0, at least as dispersed.

    Such a count rarely nears 0, even if many patients have none. A respiratory rate is less dispersed.
    """
    row_count, mean = counts.sum(), np.average(values, weights=counts)
    if mean > _MAX_COUNT_MEAN or (values % 1).any():
        return False
    grid = np.arange(2 * _MAX_COUNT_MEAN)
    shares = np.r_[0, counts.cumsum()][values.searchsorted(grid, "right")] / row_count
    poisson_probabilities = np.r_[np.exp(-mean), mean / grid[1:]].cumprod()
    deficits = poisson_probabilities.cumsum() - shares
    distance = deficits[grid < mean].max() if lower == 0 else abs(deficits).max()
    return bool(distance * np.sqrt(row_count) <= _MAX_POISSON_DISTANCE)


def _find_shared_zeros(
    mappings: Mapping[str, VariableMapping], columns: Mapping[str, Column]
) -> set[tuple[str, str]]:
    """Return the ordered pairs of variables that are 0 in the same minority of rows, as for an omitted test.

    Such zeros give an edge even where each could be a real amount.
    """
    indicators = {}
    for name in sorted(mappings.keys() & columns.keys()):
        mapping, column = mappings[name], columns[name]
        is_zero = column == np.float32(mapping.offset)
        min_count = max(_MIN_COUNT_CODE_ROW_COUNT, _MIN_ROW_SHARE * len(column))
        if (
            0 not in (*mapping.valid, *mapping.codes.values())
            and min_count <= is_zero.sum() <= _COMMON_ZERO_SHARE * np.isfinite(column).sum()
            and len(np.unique(column[np.isfinite(column)])) >= _MIN_SHARED_ZERO_VALUE_COUNT
        ):
            indicators[name] = is_zero
    if len(indicators) < 2:
        return set()
    names = list(indicators)
    correlations = np.corrcoef(list(indicators.values()), dtype=np.float32)
    pairs = set()
    for indices in np.argwhere(np.triu(correlations >= _MIN_SHARED_ZERO_CORRELATION, 1)):
        first, second = (names[index] for index in indices)
        values = np.stack([columns[first], columns[second]])
        values = values[:, np.isfinite(values).all(axis=0) & ~indicators[first] & ~indicators[second]]
        if (
            values.size
            and values.std(axis=1).all()
            and abs(np.corrcoef(values)[0, 1]) < _MIN_RELATED_CORRELATION
        ):
            pairs |= {(first, second), (second, first)}
    return pairs


def _find_codes_below_counts(values: NDArray[np.float64], counts: NDArray[np.intp]) -> list[int]:
    """Return the negative integers below 0, 1, ... that end abruptly or have gaps, unlike a score's tail."""
    zero_index = int(values.searchsorted(0))
    negatives = values[:zero_index]
    is_count = values[zero_index : zero_index + 2].tolist() == [0, 1] and values[-1] >= _MIN_LARGEST_COUNT
    if not is_count or not 0 < zero_index <= _MAX_SERIES_CODE_COUNT or (negatives % 1).any():
        return []
    is_frequent = counts[:zero_index] >= max(_MIN_COUNT_CODE_ROW_COUNT, _MIN_ROW_SHARE * counts.sum())
    has_gap = (is_frequent & (np.diff(values[: zero_index + 1]) > 1)).any()
    ends_abruptly = (
        is_frequent[0] and zero_index <= _MAX_CONSECUTIVE_CODE_COUNT and values[-1] > 2 * zero_index
    )
    return list(range(zero_index)) if has_gap or ends_abruptly else []


def _find_codes_above_short_scale(values: NDArray[np.float64], counts: NDArray[np.intp]) -> list[int]:
    """Return a frequent 9, with an adjacent 8 and 7, that a gap separates from a scale such as 1 to 5."""
    if values[-1] != 9 or values[0] not in (0, 1) or (values % 1).any():
        return []
    gap_indices = np.flatnonzero(np.diff(values) > 1)
    if len(gap_indices) != 1:
        return []
    start = int(gap_indices[0]) + 1
    is_frequent = counts[-1] >= max(_MIN_ROW_COUNT, _MIN_ROW_SHARE * counts.sum())
    # Several values that hold most rows are the top of a score, such as Apgar's.
    is_code = values[start] == 9 or (values[start] >= 7 and 2 * counts[start:].sum() < counts.sum())
    return list(range(start, len(values))) if start > 1 and is_frequent and is_code else []


def find_spikes(values: NDArray[np.float64], counts: NDArray[np.intp]) -> list[int]:
    """Return the indices of the codes among the ascending, distinct `values`."""
    heaps = _find_heaped_codes(values, counts)
    if len(values) < 3:
        return heaps
    upper = _find_upper_spikes(values, counts, 1) + _find_codes_above_short_scale(values, counts)
    lower = _find_upper_spikes(-values[::-1], counts[::-1], -1)
    return sorted({*heaps, *upper, *(len(values) - 1 - index for index in lower)})


def _find_heaped_codes(values: NDArray[np.float64], counts: NDArray[np.intp]) -> list[int]:
    """Return the codes that no gap separates from real values, or that fill the column."""
    heaps = _find_codes_below_counts(values, counts)
    for index in np.flatnonzero(
        (counts >= max(_MIN_ROW_COUNT, _MIN_ROW_SHARE * counts.sum())) & (abs(values) > 700)
    ).tolist():
        start = max(index - _NEIGHBOR_COUNT, 0)
        neighbor_counts = np.delete(counts[start : index + _NEIGHBOR_COUNT + 1], index - start)
        is_heap = counts[index] >= _MIN_HEAP_RATIO * neighbor_counts.max(initial=0)
        if (is_heap or len(values) < 3) and _CONVENTIONAL_CODE.fullmatch(_format_number(values[index])):
            heaps.append(index)
    return heaps


def _find_upper_spikes(values: NDArray[np.float64], counts: NDArray[np.intp], sign: int) -> list[int]:
    """The variable's values are `sign * values`. A spike is isolated, and has only other spikes beyond it."""
    min_row_count = max(_MIN_ROW_COUNT, _MIN_ROW_SHARE * counts.sum())
    for index in _find_isolated_values(values, counts, sign).tolist():
        is_frequent = counts[index] >= min_row_count and index >= _MIN_MEASURED_VALUE_COUNT
        is_conventional = _CONVENTIONAL_CODE.fullmatch(_format_number(sign * values[index]))
        # Zero is a real amount too often: no dose, no cigarettes, no cost.
        is_zero = abs(values[index]) <= 1e-6 * abs(values[index - 1])
        if is_zero or not (is_frequent or is_conventional):
            continue
        largest = index + np.argsort(-counts[index:], kind="stable")[:_MAX_SERIES_CODE_COUNT]
        spikes = largest[counts[largest] >= _MIN_CONVENTIONAL_ROW_COUNT]
        if not any(_CONVENTIONAL_CODE.fullmatch(_format_number(sign * value)) for value in values[spikes]):
            spikes = spikes[:_MAX_CODE_COUNT]
        if counts[index:].sum() <= (1 + _MAX_STRAY_SHARE) * counts[spikes].sum():
            return spikes.tolist()
    return []


def _find_isolated_values(
    values: NDArray[np.float64], counts: NDArray[np.intp], sign: int
) -> NDArray[np.intp]:
    """Return the indices of the repeated values that a nearly empty gap separates from the lower ones."""
    indices = 2 + np.flatnonzero(counts[2:] >= _MIN_CONVENTIONAL_ROW_COUNT)
    candidates, cumulative = values[indices], np.concatenate([[0], counts.cumsum()])

    def is_empty_from(start_indices: NDArray[np.intp] | int) -> NDArray[np.bool_]:
        return cumulative[indices] - cumulative[start_indices] < _MAX_STRAY_SHARE * counts[indices]

    # Quartiles of the distinct lower values, so that a code in most rows does not become the median.
    lower, median, upper = (values[quarter * indices // 4] for quarter in (1, 2, 3))
    is_far = candidates - median > _MIN_QUARTILE_RANGE_COUNT * (upper - lower)
    is_isolated = (
        (indices > len(values) // 2) & is_far & is_empty_from(values.searchsorted((median + candidates) / 2))
    )
    if sign < 0 and (negative_start := int(values.searchsorted(0, "right"))) >= _MIN_MEASURED_VALUE_COUNT:
        # A negative integer in a variable that is otherwise not negative, unless it continues 2, 1, 0.
        step = -values[negative_start - 2] if values[negative_start - 1] == 0 else 0
        is_code = np.isclose(candidates, candidates.round(), rtol=1e-6) & (candidates > max(0.5, 1.5 * step))
        is_isolated |= is_code & is_empty_from(negative_start)
    return indices[is_isolated]


def _format_number(value: float) -> str:
    return str(round(value)) if abs(value) >= 1e7 else f"{value:.7g}"
