"""Converts the Arrow arrays of an export to validated columns."""

import math
import re
from collections.abc import Callable, Hashable, Sequence
from contextlib import suppress
from decimal import Decimal
from functools import lru_cache
from typing import Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedcausal.ingest.mapping.altered_codes import (
    AlteredCodeFinder,
    compute_rounding_interval,
    is_bytes_literal,
    is_long_integer,
    is_null_marker,
    remove_decoration,
)
from fedcausal.ingest.mapping.mapping_file import VariableMapping
from fedcausal.ingest.mapping.plain_columns import INVALID_CODE, MAX_LOOKUP_SIZE, PlainRule
from fedcausal.ingest.mapping.short_numbers import (
    FLOAT64_BIT_COUNT,
    TEXT_TOLERANCE,
    count_significand_bits,
    list_truncations,
    restore_fraction,
)
from fedcausal.ingest.table import MISSING_CODE, Column
from fedcausal.numerics.columns import replace_flagged
from fedcausal.numerics.kernels import compile_cached
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.text_values import (
    BINARY_SPELLINGS,
    MISSING_SPELLINGS,
    THOUSANDS_SEPARATOR,
    AmbiguousNumberError,
    NumberError,
    NumberFormat,
    fold_text,
    parse_number,
)

_FLOAT_LIMIT = float(np.finfo(np.float32).max)
_CACHED_VALUE_COUNT = 1024
_POINT_FORMAT = NumberFormat(".")
_TEXT_TYPE_IDS = {
    text_type.id
    for text_type in (
        pa.string(),
        pa.large_string(),
        pa.string_view(),
        pa.binary(),
        pa.binary(1),
        pa.large_binary(),
        pa.binary_view(),
    )
}
# "None" is too often a level that the dictionary forgot, such as no treatment, to be read as missing.
DISCRETE_MISSING_SPELLINGS = MISSING_SPELLINGS - {"none"}
_INTEGER_TEXT = re.compile(r"([+-]?[0-9]{1,30})(\.0)?")
# Too long for a float, and so for any doubt about which separator marks decimals.
_GROUPED_LONG_INTEGER = re.compile(
    rf"([0-9]{{1,3}}({THOUSANDS_SEPARATOR}[0-9]{{3}}){{5,9}}|[0-9]{{16,30}})([.,]0*)?"
)
_SPECIAL_MISSING_VALUE = re.compile(r"\.[a-zA-Z_]?")
_DROPPED_ZERO = re.compile(r"0.*|[0-9]*\.([0-9]*0)?")
_LEADING_ZERO = re.compile(r"0[0-9]")
_INFINITY_TEXT = re.compile(r"[+-]?inf(inity)?")


class InvalidValueError(Exception):
    """`cause` names no data; `detail` may. `row_index` is None if the whole column is at fault."""

    def __init__(self, row_index: int | None, cause: str, detail: str) -> None:
        super().__init__(detail)
        self.row_index, self.cause, self.detail = row_index, cause, detail


def is_text_type(data_type: pa.DataType) -> bool:
    return get_value_type(data_type).id in _TEXT_TYPE_IDS


def is_number_type(data_type: pa.DataType) -> bool:
    checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
    return any(check(get_value_type(data_type)) for check in checks)


def get_value_type(data_type: pa.DataType) -> pa.DataType:
    return data_type.value_type if pa.types.is_dictionary(data_type) else data_type


def format_value(value: object) -> str:
    """Return a cell as text, the same whether the export stored it as text or as a number."""
    if isinstance(value, float | Decimal):
        if float(value).is_integer():
            return f"{value:.0f}"
        # The shortest digits of a value that was stored as float32: 0.1, not 0.10000000149011612.
        is_single = math.isfinite(value) and float(np.float32(value)) == value
        return str(np.float32(value) if is_single else float(value))
    text = value.decode(errors="replace") if isinstance(value, bytes) else str(value)
    text = text.strip()
    # A quote that follows a stray space is not seen as a quote by the parser.
    return text[1:-1].strip() if len(text) > 1 and text[0] == text[-1] == '"' else text


def list_values(array: pa.Array) -> list[object]:
    """Text is returned as bytes, since a Parquet writer need not have checked that it is UTF-8."""
    return (array.cast(pa.large_binary()) if is_text_type(array.type) else array).to_pylist()


def list_texts(table: pa.Table | None) -> set[str]:
    """Return the distinct values of the text columns."""
    columns = [] if table is None else [column for column in table.columns if is_text_type(column.type)]
    return {format_value(value) for column in columns for value in list_values(column.drop_null())}


def expand_indices(indices: pa.Array, values: Column, missing_value: float) -> Column:
    """Return `values[index]` for each row, and `missing_value` where the index is null."""
    if indices.type not in (pa.uint8(), pa.int32()):
        indices = indices.cast(pa.int32())
    stored = _view_values(indices, np.uint8 if indices.type == pa.uint8() else np.int32)
    column = _gather_values(np.append(values, values.dtype.type(missing_value)), stored)
    return _replace_nulls(column, indices, missing_value)


def _view_values(array: pa.Array, dtype: type[np.generic]) -> Column:
    """Return the values without a copy. Those of the null rows are arbitrary."""
    buffer = array.buffers()[1] if len(array) else b""
    values = np.frombuffer(
        buffer, dtype, len(array), array.offset * np.dtype(dtype).itemsize if len(array) else 0
    )
    values.flags.writeable = False
    return values


def _replace_nulls(column: Column, array: pa.Array, replacement: float) -> Column:
    """Arrow's own conversion branches on each row, and is several times slower."""
    if array.null_count:
        stop = array.offset + len(array)
        bits = np.frombuffer(array.buffers()[0], np.uint8, -(-stop // 8))
        column = np.require(column, requirements="W")
        is_null = np.unpackbits(~bits, bitorder="little")[array.offset : stop]
        replace_flagged(column, is_null, column.dtype.type(replacement))
    return column


@compile_cached()
def _gather_values(values: Column, indices: Column) -> Column:
    """An index beyond `values` gives the last one."""
    column = np.empty(len(indices), values.dtype)
    for row in range(len(indices)):
        column[row] = values[min(np.uintp(indices[row]), np.uintp(len(values) - 1))]
    return column


@compile_cached()
def _count_outside(column: Column, lower: np.float32, upper: np.float32) -> int:
    count = 0
    for row in range(len(column)):
        count += (column[row] < lower) | (column[row] > upper)
    return count


def quote_value(array: pa.Array, row_index: int) -> str:
    text = format_value(list_values(array.slice(row_index, 1))[0])
    suffix = " (not UTF-8 text; set `encoding` in the mapping file)" if "\ufffd" in text else ""
    return repr(text[:60]) + suffix


def _check_type(array: pa.Array, variable: Variable) -> None:
    is_flag = variable.is_discrete and pa.types.is_boolean(array.type)
    if not (is_number_type(array.type) or is_text_type(array.type) or is_flag):
        detail = f"its type is {array.type}, which cannot hold a {variable.type} variable"
        raise InvalidValueError(None, "the wrong type", detail)


def _has_special_missing_value(mapping: VariableMapping) -> bool:
    return any(map(_SPECIAL_MISSING_VALUE.fullmatch, mapping.codes))


def _check_special_missing_values(array: pa.Array, mapping: VariableMapping) -> None:
    """SAS and Stata store .a to .z in a numeric column, and every reader returns them as one null."""
    for code in mapping.codes if array.null_count and not is_text_type(array.type) else ():
        if _SPECIAL_MISSING_VALUE.fullmatch(code):
            detail = f"its type is {array.type}, whose nulls cannot be told from the code {code!r}; recode it"
            raise InvalidValueError(None, "the wrong type", detail)


def _parse_level_number(text: str, number_format: NumberFormat) -> float | None:
    """Return an integer exactly, since codes such as SNOMED's have more digits than a float."""
    if match := _INTEGER_TEXT.fullmatch(text):
        return int(match[1])
    if match := _GROUPED_LONG_INTEGER.fullmatch(text):
        return int(re.sub(THOUSANDS_SEPARATOR, "", match[1]))
    # The mark was inferred from the continuous variables, so a level may have the other one.
    for level_format in (number_format, number_format if number_format.is_declared else NumberFormat(None)):
        with suppress(NumberError):
            number = parse_number(text, level_format)
            return number if abs(number) < 2**53 else None
    return None


class LevelConverter:
    """Matches a value exactly, then ignoring letter case, then as a number, then by its longest prefix."""

    def __init__(
        self, variable: Variable, mapping: VariableMapping, number_format: NumberFormat, stored_bit_count: int
    ) -> None:
        self._variable, self._mapping = variable, mapping
        self._is_mapped = mapping.is_recoded
        self._number_format = number_format
        codes = {level: code for code, level in enumerate(variable.levels)}
        self._prefixes = {fold_text(text): codes[str(level)] for text, level in mapping.prefixes.items()}
        if mapping.is_recoded:
            # Unmapped values are errors: a site's "1" need not be the dictionary's "1".
            codes = {text.strip(): codes[str(level)] for text, level in mapping.codes.items()}
        elif variable.type == "binary":
            codes = dict(BINARY_SPELLINGS)
        self._expected = "|".join(
            [*mapping.codes, *(f"{text}..." for text in mapping.prefixes)] or variable.levels
        )
        codes = {**codes, **{format_value(text): MISSING_CODE for text in mapping.missing}}
        self._exact_codes, self._folded_codes = codes, _index_codes(codes, fold_text)
        self._numeric_codes = _index_codes(codes, lambda text: _parse_level_number(text, _POINT_FORMAT))
        self._find_code = lru_cache(_CACHED_VALUE_COUNT, typed=True)(self._match_value)
        self._stored_bit_count = stored_bit_count
        prefixes = {text: self._prefixes[fold_text(text)] for text in mapping.prefixes}
        self._altered_codes = AlteredCodeFinder(codes, prefixes)
        self._find_alteration = lru_cache(_CACHED_VALUE_COUNT, typed=True)(self._describe_alteration)
        self.plain_rule = None
        if not (
            self._prefixes or _has_special_missing_value(mapping) or stored_bit_count != FLOAT64_BIT_COUNT
        ):
            # An export may number the levels from 1.
            values = [None, *range(min(max(len(variable.levels), 2) + 1, MAX_LOOKUP_SIZE))]
            self.plain_rule = PlainRule(np.array(list(map(self._find_code, values)), np.uint8))

    def convert(self, array: pa.Array) -> Column:
        _check_special_missing_values(array, self._mapping)
        if array.null_count == len(array):
            return np.full(len(array), self._find_code(None), np.uint8)
        _check_type(array, self._variable)
        if is_number_type(array.type) and any(map(_DROPPED_ZERO.fullmatch, self._prefixes)):
            detail = (
                f"its type is {array.type}, which has lost the leading zeros, or those after a point, "
                "that `prefixes` match"
            )
            raise InvalidValueError(None, "the wrong type", detail)
        values, indices = _index_levels(array)
        codes = np.array([self._find_code(value) for value in values], np.uint8)
        column = expand_indices(indices, codes, self._find_code(None))
        if INVALID_CODE in codes and INVALID_CODE in column:
            row_index = int(np.argmax(column == INVALID_CODE))
            kind = "one of the mapping's codes" if self._is_mapped else "a declared level"
            detail = (
                f"{quote_value(array, row_index)} is not {kind} ({self._expected[:300]}); "
                "correct the value, or add it to `codes` or `missing` in the mapping file"
            )
            raise InvalidValueError(row_index, "an undeclared level", detail)
        self._check_alterations(array, values, codes, indices)
        return column

    def _check_alterations(
        self, array: pa.Array, values: Sequence[object], codes: Column, indices: pa.Array
    ) -> None:
        """Raise InvalidValueError if a row's value may have had another level before it was exported."""
        bit_count = count_significand_bits(array.type, self._stored_bit_count)
        if not (self._prefixes or bit_count):
            return
        for index, (value, code) in enumerate(zip(values, codes.tolist(), strict=True)):
            cause = self._find_alteration(value, code, bit_count)
            if not cause or (is_long_integer(format_value(value)) and _keeps_all_digits(values, bit_count)):
                continue
            # A dictionary can have values that no row uses.
            if (row_index := pc.index(indices, index).as_py()) >= 0:
                detail = (
                    f"{quote_value(array, row_index)} {cause}. If it is a code of its own, add it to "
                    "`codes` in the mapping file"
                )
                raise InvalidValueError(row_index, "an ambiguous code", detail)

    def _describe_alteration(self, value: object, code: int, bit_count: int | None) -> str | None:
        if value is None or (isinstance(value, float) and math.isnan(value)):
            return None
        text = format_value(value)
        folded = fold_text(text)
        if folded in self._folded_codes and not bit_count:
            return None
        if cause := self._altered_codes.describe_rounding(text, bit_count, code):
            return cause
        prefix = self._find_prefix(folded)
        if prefix is None or prefix == folded or code == MISSING_CODE:
            return None
        if is_bytes_literal(text):
            return "is Python's notation for undecoded bytes; decode the column before exporting it"
        if (plain := remove_decoration(text)) != text and self._find_code(plain) != code:
            return f"may be {plain!r} with padding or quotes; remove those"
        # A prefix of one letter, such as a chapter of the ICD, matches None or NaT by accident.
        if (not prefix or (len(prefix) == 1 and prefix.isalpha())) and is_null_marker(folded):
            return "looks like a marker for a missing value; if it is one, add it to `missing`"
        return self._altered_codes.describe_wrong_decoding(text, len(prefix), code)

    def _find_prefix(self, folded: str) -> str | None:
        prefixes = (folded[:length] for length in range(len(folded), -1, -1))
        return next((prefix for prefix in prefixes if prefix in self._prefixes), None)

    def _match_value(self, value: object) -> int:
        if value is None or (isinstance(value, float) and math.isnan(value)):
            # A text file has no null but the empty text.
            return self._exact_codes.get("", MISSING_CODE)
        text = format_value(value)
        folded = fold_text(text)
        if (code := self._exact_codes.get(text, self._folded_codes.get(folded))) is not None:
            return code
        number_format = self._number_format if isinstance(value, bytes | str) else _POINT_FORMAT
        prefix, number = self._find_prefix(folded), _parse_level_number(text, number_format)
        if (code := self._numeric_codes.get(number)) is not None:
            if prefix is not None and _LEADING_ZERO.match(folded) and self._prefixes[prefix] != code:
                # The diagnosis 0412 is not 412. Only a prefix of its own says which of the two it is.
                return self._prefixes[prefix] if prefix else INVALID_CODE
            return code
        # `text` has only the digits that a float32 needs.
        number = value if isinstance(value, float) else number
        if number is not None and (restored := restore_fraction(number, self._stored_bit_count)):
            return self._match_value(restored)
        if folded in DISCRETE_MISSING_SPELLINGS:
            # With a code for the empty text, NULL could mean that code or a missing value.
            return INVALID_CODE if "" in self._mapping.codes else MISSING_CODE
        return INVALID_CODE if prefix is None or "\ufffd" in text else self._prefixes[prefix]


def _keeps_all_digits(values: Sequence[object], bit_count: int | None) -> bool:
    """Return whether one of `values` is a long integer that no rounding can give."""
    texts = filter(is_long_integer, map(format_value, values))
    return any(compute_rounding_interval(text, bit_count) is None for text in texts)


def _index_codes(codes: dict[str, int], compute_key: Callable[[str], Hashable]) -> dict[Hashable, int]:
    index: dict[Hashable, int] = {}
    for text, code in codes.items():
        key = compute_key(text)
        if key is not None:
            index[key] = code if index.get(key, code) == code else INVALID_CODE
    return index


def _index_levels(array: pa.Array) -> tuple[Sequence[object], pa.Array]:
    """Return values that include those of `array`, and each row's index among them."""
    if pa.types.is_boolean(array.type):
        return [False, True], array.cast(pa.uint8())
    if pa.types.is_integer(array.type):
        # Small integers are their own indices, which is several times faster than hashing them.
        extremes = pc.min_max(array).as_py()
        if extremes["min"] >= 0 and extremes["max"] < 256:
            return range(extremes["max"] + 1), array
    encoded = encode_dictionary(array)
    return list_values(encoded.dictionary), encoded.indices


def encode_dictionary(array: pa.Array) -> pa.DictionaryArray:
    if pa.types.is_dictionary(array.type):
        return array
    # Arrow cannot hash every narrow type.
    if pa.types.is_float16(array.type):
        array = array.cast(pa.float32())
    elif pa.types.is_decimal(array.type) and array.type.bit_width < 128:
        array = array.cast(pa.decimal128(array.type.precision, array.type.scale))
    return array.dictionary_encode()


class NumberConverter:
    def __init__(
        self, variable: Variable, mapping: VariableMapping, number_format: NumberFormat, stored_bit_count: int
    ) -> None:
        self._variable = variable
        self._mapping = mapping
        self._number_format = number_format
        self._numbers_by_text = {
            **dict.fromkeys(() if "" in mapping.codes else MISSING_SPELLINGS, math.nan),
            **{fold_text(format_value(text)): math.nan for text in mapping.missing},
            **{fold_text(text): float(number) for text, number in mapping.codes.items()},
        }
        # Codes such as -99, which also match -99.0 and columns that are stored as numbers.
        self._replacements = {
            code: replacement
            for text, replacement in self._numbers_by_text.items()
            if (code := _parse_numeric_code(text, number_format)) is not None
        }
        self._truncated_replacements = {
            truncation: replacement
            for code, replacement in self._replacements.items()
            for truncation in list_truncations(code, stored_bit_count)
        }
        self._null_value = self._numbers_by_text[""]
        is_unchanged = not (self._replacements or mapping.codes) and (mapping.scale, mapping.offset) == (1, 0)
        self.plain_rule = PlainRule(None, *_get_bounds(variable)) if is_unchanged else None

    def convert(self, array: pa.Array) -> Column:
        _check_special_missing_values(array, self._mapping)
        is_scaled = (self._mapping.scale, self._mapping.offset) != (1.0, 0.0)
        if array.null_count == len(array):
            array = pa.nulls(len(array), pa.float64())
        _check_type(array, self._variable)
        if is_text_type(array.type):
            values = self._parse_texts(array)
        else:
            if is_scaled and get_value_type(array.type) == pa.float32():
                # Scale the number that a text file would show: 0.1, not 0.10000000149011612.
                array = array.cast(pa.float32()).cast(pa.string()).cast(pa.float64())
            is_single = array.type == pa.float32()
            floats = array if is_single else array.cast(pa.float64(), safe=False)
            numbers = _view_values(floats, np.float32 if is_single else np.float64)
            numbers = _replace_nulls(numbers, floats, math.nan)
            values = self._replace_codes(numbers)
            if not math.isnan(self._null_value):
                values = np.where(np.isnan(numbers), np.float64(self._null_value), values)
        with np.errstate(over="ignore"):
            if is_scaled:
                values = values.astype(np.float64) * self._mapping.scale + self._mapping.offset
            return enforce_bounds(values.astype(np.float32, copy=False), array, self._variable, self._mapping)

    def _replace_codes(self, values: Column) -> Column:
        replaced = values
        # A float32 has too few digits to tell a truncated code from a measurement.
        for code, replacement in self._truncated_replacements.items() if values.dtype == np.float64 else ():
            replaced = np.where(abs(values - code) <= TEXT_TOLERANCE * abs(code), replacement, replaced)
        with np.errstate(over="ignore"):
            for code, replacement in self._replacements.items():
                # In float32, because 999.9 is another float64 once it has been a DECIMAL or a float32.
                replaced = np.where(
                    values.astype(np.float32, copy=False) == np.float32(code), replacement, replaced
                )
        return replaced

    def _parse_texts(self, array: pa.Array) -> NDArray[np.float64]:
        """Parse each distinct text once: plain numbers in bulk, and the rest one by one."""
        encoded = encode_dictionary(array)
        texts = encoded.dictionary.cast(pa.large_binary())
        mark = self._number_format.decimal_mark
        fraction = "" if mark is None else f"([{mark}][0-9]*)?"
        is_plain = pc.match_substring_regex(texts, rf"^-?[0-9]+{fraction}([eE][+-]?[0-9]{{1,2}})?$")
        plain = pc.if_else(is_plain, texts, None)
        plain = pc.replace_substring(plain, ",", ".") if mark == "," else plain
        numbers = self._replace_codes(plain.cast(pa.float64()).to_numpy(zero_copy_only=False)).copy()
        for index in np.flatnonzero(pc.invert(is_plain).fill_null(False)).tolist():
            try:
                numbers[index] = self._parse_text(format_value(texts[index].as_py()))
            except NumberError as error:
                row_index = pc.index(encoded.indices, index).as_py()
                if row_index >= 0:
                    raise _describe_number_error(error, array, row_index) from None
        return expand_indices(encoded.indices, numbers, self._null_value)

    def _parse_text(self, text: str) -> float:
        if fold_text(text) in self._numbers_by_text:
            return self._numbers_by_text[fold_text(text)]
        number = parse_number(text, self._number_format)
        for code, replacement in self._truncated_replacements.items():
            if math.isclose(number, code, rel_tol=TEXT_TOLERANCE):
                return replacement
        return self._replacements.get(number, number)


def _get_bounds(variable: Variable) -> tuple[float, float]:
    return (
        -_FLOAT_LIMIT if variable.lower is None else variable.lower,
        _FLOAT_LIMIT if variable.upper is None else variable.upper,
    )


def enforce_bounds(
    column: Column,
    array: pa.Array,
    variable: Variable,
    mapping: VariableMapping,
    format_bound: Callable[[float], str] = "{:g}".format,
) -> Column:
    lower, upper = map(np.float32, _get_bounds(variable))
    column.flags.writeable = False
    if _count_outside(column, lower, upper) == 0:
        return column
    is_outside = (column < lower) | (column > upper)
    if mapping.out_of_bounds == "missing":
        return np.where(is_outside, np.float32(np.nan), column)
    if np.isinf(column).any():
        row_index = int(np.argmax(np.isinf(column)))
        detail = (
            f"{quote_value(array, row_index)} is infinite or beyond {_FLOAT_LIMIT:.1e}; correct the value, "
        )
        detail += "or add it to `missing` in the mapping file"
        raise InvalidValueError(row_index, "an infinite value", detail)
    if mapping.out_of_bounds == "clip":
        return column.clip(lower, upper)
    row_index = int(np.argmax(is_outside))
    bound = (
        f"below the lower bound {format_bound(float(lower))}"
        if column[row_index] < lower
        else f"above the upper bound {format_bound(float(upper))}"
    )
    is_converted = (mapping.scale, mapping.offset) != (1.0, 0.0)
    converted = f" ({column[row_index]:g} after conversion)" if is_converted else ""
    detail = (
        f"{quote_value(array, row_index)}{converted} is {bound}; correct the value, or set "
        "`scale`, `missing` or `out_of_bounds` in the mapping file"
    )
    raise InvalidValueError(row_index, "a value outside the declared bounds", detail)


@lru_cache(_CACHED_VALUE_COUNT)
def _parse_numeric_code(text: str, number_format: NumberFormat) -> float | None:
    """A code is spelled as in TOML, or else as in the export."""
    if _INFINITY_TEXT.fullmatch(text):
        return float(text)
    for code_format in (_POINT_FORMAT, NumberFormat(None), number_format):
        with suppress(NumberError):
            return parse_number(text, code_format)
    return None


def _describe_number_error(error: NumberError, array: pa.Array, row_index: int) -> InvalidValueError:
    problem = f"{quote_value(array, row_index)} {error}"
    if isinstance(error, AmbiguousNumberError):
        detail = f'{problem}; set decimal_mark = "." or "," in the mapping file'
        return InvalidValueError(row_index, "an ambiguous number", detail)
    detail = f"{problem}; correct the value, or add it to `codes` or `missing` in the mapping file"
    return InvalidValueError(row_index, "a value that is not a number", detail)


class Converter(Protocol):
    # What `convert` does to an array of numbers, if `convert_plain_columns` can do the same.
    plain_rule: PlainRule | None

    def convert(self, array: pa.Array) -> Column: ...


def needs_parsing(converter: Converter, array: pa.Array) -> bool:
    """Return whether the conversion hashes or parses every cell, which takes long enough to share cores."""
    is_encoded = isinstance(converter, LevelConverter) and pa.types.is_dictionary(array.type)
    return is_text_type(array.type) and not is_encoded


def create_converter(
    variable: Variable, mapping: VariableMapping, number_format: NumberFormat, stored_bit_count: int
) -> Converter:
    if mapping.decimal_mark is not None:
        number_format = NumberFormat(mapping.decimal_mark, is_declared=True)
    if variable.is_discrete:
        return LevelConverter(variable, mapping, number_format, stored_bit_count)
    return NumberConverter(variable, mapping, number_format, stored_bit_count)
