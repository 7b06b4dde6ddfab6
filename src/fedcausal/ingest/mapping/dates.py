"""Converts a column of dates to days since 1970-01-01, which float32 holds exactly."""

import math
import re
from contextlib import suppress
from datetime import date, datetime
from functools import lru_cache
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedcausal.ingest.mapping.conversion import (
    InvalidValueError,
    encode_dictionary,
    enforce_bounds,
    expand_indices,
    format_value,
    get_value_type,
    is_number_type,
    is_text_type,
    list_values,
    quote_value,
)
from fedcausal.ingest.mapping.mapping_file import VariableMapping
from fedcausal.ingest.mapping.plain_columns import PlainRule
from fedcausal.ingest.mapping.short_numbers import count_significand_bits
from fedcausal.ingest.table import Column
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.dictionary_types import DATE_ORIGIN, format_day, parse_day
from fedcausal.protocol.text_values import MISSING_SPELLINGS, fold_text

# Above the days of a century.
_CACHED_TEXT_COUNT = 1 << 16
# A time of day after an ISO date. Removing it leaves the local day, and few distinct texts.
_TIME_SUFFIX = r"^(\s*[0-9]{4}-[0-9]{2}-[0-9]{2})[ T][0-9]{1,2}:[0-9]{2}.*$"
_ADJACENT_FIELDS = re.compile(r"(?:%[YymdjHMS]){2,}")
# After the point of a format that resembles a number: 2024.1 can be 2024.10 without its trailing zero.
_FRACTION_FIELDS = re.compile(r"(?:%[Yymdj])+(\.(?:%[Yymdj])+)")
# In nanoseconds this is the year 2261. In any other unit it is far beyond every real date.
_MAX_TYPE_FRACTION = 0.999
_LATE_DAYS = range(parse_day("2037-01-01"), parse_day("9999-01-01"))
_ADVICE = 'export it as YYYY-MM-DD, or set `date_format` in the mapping file, as in "%d/%m/%Y"'


class DateConverter:
    """Accepts dates, timestamps in their own time zone, and text in ISO 8601 or in the `date_format`."""

    plain_rule: PlainRule | None = None

    def __init__(self, variable: Variable, mapping: VariableMapping, stored_bit_count: int) -> None:
        self._variable, self._mapping, self._stored_bit_count = variable, mapping, stored_bit_count
        missing_texts = list(map(format_value, mapping.missing))
        self._missing_texts = {*MISSING_SPELLINGS, "nat", *map(fold_text, missing_texts)}
        self._missing_days = []
        for text in missing_texts:
            for parse_text in (_parse_iso_day, self._parse_formatted_day):
                with suppress(ValueError):
                    self._missing_days.append(parse_text(text))
        self._find_day = lru_cache(_CACHED_TEXT_COUNT)(self._parse_text)

    def convert(self, array: pa.Array) -> Column:
        value_type = get_value_type(array.type)
        if array.null_count == len(array):
            days = np.full(len(array), np.nan)
        elif pa.types.is_date(value_type) or pa.types.is_timestamp(value_type):
            days = self._convert_typed_dates(array.cast(value_type))
        elif is_text_type(value_type) or (is_number_type(value_type) and self._mapping.date_format):
            days = self._parse_texts(array)
            self._check_precision(array, days)
        else:
            detail = f"its type is {array.type}, whose origin and unit as a date are unknown; {_ADVICE}"
            raise InvalidValueError(None, "the wrong type", detail)
        column = np.where(np.isin(days, self._missing_days), np.nan, days).astype(np.float32)
        return enforce_bounds(column, array, self._variable, self._mapping, format_day)

    def _convert_typed_dates(self, array: pa.Array) -> Column:
        """A database stores an infinite date as the largest number of its type, which a driver may shift."""
        stored = array.view(pa.int32() if array.type == pa.date32() else pa.int64()).fill_null(0).to_numpy()
        is_infinite = np.abs(stored.astype(float)) > _MAX_TYPE_FRACTION * np.iinfo(stored.dtype).max
        days = array.cast(pa.date32()).cast(pa.int32()).to_numpy(zero_copy_only=False)
        if (is_infinite := is_infinite & ~np.isin(days, self._missing_days)).any():
            if self._mapping.out_of_bounds != "missing":
                detail = 'the date is infinite; export it as null, or set out_of_bounds = "missing"'
                raise InvalidValueError(int(is_infinite.argmax()), "an infinite value", detail)
            days = np.where(is_infinite, np.nan, days)
        return _correct_late_days(array, days)

    def _check_precision(self, array: pa.Array, days: Column) -> None:
        """A float32 holds 20260115 as 20260116, which is a date too."""
        if bit_count := count_significand_bits(array.type, self._stored_bit_count):
            numbers = array.cast(pa.float64()).to_numpy(zero_copy_only=False)
            if (is_rounded := (numbers > 2**bit_count) & ~np.isnan(days)).any():
                detail = (
                    f"its float is exact only up to {2**bit_count}; export the date as text or an integer"
                )
                raise InvalidValueError(int(is_rounded.argmax()), "a rounded date", detail)

    def _parse_texts(self, array: pa.Array) -> Column:
        texts = array
        if is_text_type(array.type) and not self._mapping.date_format:
            texts = array.cast(get_value_type(array.type)).cast(pa.large_binary())
            texts = pc.replace_substring_regex(texts, _TIME_SUFFIX, r"\1")
        encoded = encode_dictionary(texts)
        days = np.full(len(encoded.dictionary), np.nan)
        for index, value in enumerate(list_values(encoded.dictionary)):
            try:
                days[index] = math.nan if value is None else self._find_day(format_value(value))
            except ValueError as error:
                # A dictionary can have values that no row uses.
                if (row_index := pc.index(encoded.indices, index).as_py()) >= 0:
                    detail = f"{quote_value(array, row_index)} {error}; {_ADVICE}, or add it to `missing`"
                    raise InvalidValueError(row_index, "a value that is not a date", detail) from None
        return expand_indices(encoded.indices, days, math.nan)

    def _parse_text(self, text: str) -> float:
        if fold_text(text) in self._missing_texts:
            return math.nan
        if not self._mapping.date_format:
            return parse_day(text)
        day = self._parse_formatted_day(text)
        if "%y" in self._mapping.date_format and day > (date.today() - DATE_ORIGIN).days:
            raise ValueError(
                "has a year of two digits that would be in the future, so its century is unknown"
            )
        return day

    def _parse_formatted_day(self, text: str) -> int:
        """Adjacent fields need their full width, except for the leading zeros that a number loses."""
        date_format = self._mapping.date_format or ""
        if text.isdecimal() and _ADJACENT_FIELDS.fullmatch(date_format) and not date_format.startswith("%Y"):
            text = text.zfill(len(DATE_ORIGIN.strftime(date_format)))
        with suppress(ValueError):
            parsed = datetime.strptime(text, date_format)
            padded_fields = _ADJACENT_FIELDS.findall(date_format)
            if fraction := _FRACTION_FIELDS.fullmatch(date_format):
                padded_fields.append(fraction[1])
            if all(_format_fields(parsed, fields) in text for fields in padded_fields):
                return (parsed.date() - DATE_ORIGIN).days
        raise ValueError(f"does not have the date_format {date_format!r}")


def _correct_late_days(array: pa.Array, days: Column) -> Column:
    """Arrow reads only a time zone's listed transitions, and so applies no summer time after 2037."""
    is_late = (days >= _LATE_DAYS.start) & (days < _LATE_DAYS.stop)
    if not ((getattr(array.type, "tz", None) or "")[:1].isalpha() and is_late.any()):
        return days
    zone, days = ZoneInfo(array.type.tz), days.copy()
    seconds = array.filter(is_late).cast(pa.timestamp("s"), safe=False).cast(pa.int64()).to_numpy()
    distinct, indices = np.unique(seconds, return_inverse=True)
    local_days = [
        (datetime.fromtimestamp(item, zone).date() - DATE_ORIGIN).days for item in distinct.tolist()
    ]
    days[is_late] = np.take(local_days, indices)
    return days


def _parse_iso_day(text: str) -> int:
    return parse_day(re.sub(_TIME_SUFFIX, r"\1", text))


def _format_fields(time: datetime, fields: str) -> str:
    return time.strftime(fields.replace("%Y", f"{time.year:04d}"))
