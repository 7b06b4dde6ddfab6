"""Recognizes a declared code, or a null, that an exporting tool has altered.

Such a value matches no code, so a catch-all prefix would silently give it the wrong level. Each rule asks
whether the value can stand for something of another level. So an export whose levels are certain is read.
"""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Mapping
from decimal import Decimal
from functools import cached_property
from itertools import permutations
from math import ceil, floor, frexp

from fedcausal.protocol.text_values import fold_text

# An unsigned exponent needs a decimal mark, because 1E50 is a diagnosis in ICD-11.
_SCIENTIFIC_NOTATION = re.compile(r"-?[1-9](e\+|[.,][0-9]+e\+?)[0-9]{1,3}", re.IGNORECASE)
# A spreadsheet keeps 15 digits of any number, and shows at least 3 in scientific notation. printf shows 6.
_EXACT_DIGIT_COUNT, _MIN_SPREADSHEET_DIGIT_COUNT, _MIN_PRINTF_DIGIT_COUNT = 15, 3, 6
_LONG_INTEGER = re.compile(r"(-?[1-9][0-9]{15,37})([.,]0*)?")
# What 1.23457E+11 becomes when a spreadsheet's file is read and saved again.
_EXPANDED_NOTATION = re.compile(r"[1-9][0-9]{5}(0{6,32})(\.0*)?")
# In the form of `fold_text`: a language's word for null in any punctuation, an error of a spreadsheet in any
# language, such as #VALUE! or #NV, and placeholders such as -- or ***.
_NULL_MARKER = re.compile(
    r"[\W_]*((db)?null|none|nil|n[./]?a|nan|nat|missing|undefined|blank|empty|sysmis)([ _]?values?)?[\W_]*"
    r"|#[^\W\d][^ ]*[!?]|#[¡¿].*|#n[./]?[^\W\d]|err:5[0-9]{2}|__hive_default_partition__|\\+n"
    r"|[-\u2013\u2014.*#?_\u2205\u2400]+"
)
# Padding with NUL, invisible characters, and the '123 or ="123" that make a spreadsheet keep a text.
_DECORATION = re.compile(
    r"""^(="|')|["']$|\x1b\[[0-9;]*m|[\x00-\x08\x0e-\x1f\xad\u200b-\u200f\u202a-\u202e]"""
)
_BYTES_LITERAL = re.compile(r"""b(['"]).*\1""")
_COMMON_ENCODINGS = (
    *("utf-8", "ascii", "latin-1", "iso8859-2", "iso8859-15", "mac-roman"),
    *(f"cp{number}" for number in (437, 850, 932, 936, 949, 950, *range(1250, 1258))),
)


class AlteredCodeFinder:
    """`codes` and `prefixes` give the level index of each declared text. Methods return a cause or None."""

    def __init__(self, codes: Mapping[str, int], prefixes: Mapping[str, int]) -> None:
        self._codes, self._prefixes = codes, prefixes

    def describe_rounding(self, text: str, bit_count: int | None, level: int) -> str | None:
        """`bit_count` is that of the significand, if the export stores `text` as a binary float."""
        if (interval := compute_rounding_interval(text, bit_count)) is None:
            return None
        lower, upper = interval
        start = bisect_right(self._numeric_codes, lower, key=Decimal)
        stop = bisect_left(self._numeric_codes, upper, key=Decimal)
        originals = [code for code in self._numeric_codes[start:stop] if self._codes[code] != level]
        if upper - lower > 2 or _SCIENTIFIC_NOTATION.fullmatch(text):
            first, last = str(floor(lower) + 1), str(ceil(upper) - 1)
            first = first if len(first) == len(last) else str(10 ** (len(last) - 1))
            originals += [
                f"{prefix}..."
                for prefix, prefix_level in self._prefixes.items()
                if prefix_level != level
                and prefix.isdecimal()
                and first[: len(prefix)] <= prefix <= last[: len(prefix)]
            ]
        if not originals:
            return None
        return f"may be the code {originals[0]} after rounding; export the column as text"

    def describe_wrong_decoding(self, text: str, prefix_length: int, level: int) -> str | None:
        """`text` has `level` by a prefix of `prefix_length` characters, so only longer ones matter."""
        if text.isascii() and "?" not in text:
            return None
        folded = fold_text(text)
        codes, prefixes = self._wrong_decodings
        originals = [code for code in codes.get(folded, ()) if self._codes[code] != level] + [
            f"{prefix}..."
            for length in range(len(folded), prefix_length, -1)
            for prefix in prefixes.get(folded[:length], ())
            if self._prefixes[prefix] != level
        ]
        if not originals:
            return None
        return f"may be {originals[0]!r} in another encoding; set `encoding`, or export the text as UTF-8"

    @cached_property
    def _numeric_codes(self) -> list[str]:
        return sorted(filter(re.compile(r"-?[0-9]+(\.[0-9]+)?").fullmatch, self._codes), key=Decimal)

    @cached_property
    def _wrong_decodings(self) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
        return _index_wrong_decodings(self._codes), _index_wrong_decodings(self._prefixes)


def is_null_marker(folded: str) -> bool:
    return bool(_NULL_MARKER.fullmatch(folded))


def is_bytes_literal(text: str) -> bool:
    return bool(_BYTES_LITERAL.fullmatch(text))


def remove_decoration(text: str) -> str:
    return _DECORATION.sub("", text)


def is_long_integer(text: str) -> bool:
    return bool(_LONG_INTEGER.fullmatch(text))


def compute_rounding_interval(text: str, bit_count: int | None) -> tuple[Decimal, Decimal] | None:
    """Return the open interval of the numbers that a tool may write as `text`, or None if it is exact."""
    error = Decimal(0)
    if _SCIENTIFIC_NOTATION.fullmatch(text):
        number = Decimal(text.replace(",", "."))
        min_digit_count = _MIN_SPREADSHEET_DIGIT_COUNT if "E+" in text else _MIN_PRINTF_DIGIT_COUNT
        error = Decimal(10) ** (number.adjusted() + 1 - max(len(number.as_tuple().digits), min_digit_count))
    elif match := _LONG_INTEGER.fullmatch(text):
        number, digits = Decimal(match[1]), match[1].lstrip("-")
        if lost_digit_count := len(digits) - max(len(digits.rstrip("0")), _EXACT_DIGIT_COUNT):
            error = Decimal(10) ** lost_digit_count
        if abs(number) >= 2**53 and float(number) == number:
            bit_count = bit_count or 53
    elif bit_count or _EXPANDED_NOTATION.fullmatch(text):
        number = Decimal(text)
    else:
        return None
    if match := _EXPANDED_NOTATION.fullmatch(text):
        error = Decimal(10) ** len(match[1])
    if bit_count and number.is_finite():
        error = max(error, Decimal(2) ** (frexp(number)[1] - bit_count))
    return (number - error, number + error) if error else None


def _index_wrong_decodings(texts: Mapping[str, int]) -> dict[str, list[str]]:
    """Return the `texts` by their folded forms when written in one encoding and read in another."""
    index: dict[str, list[str]] = {}
    for text in (text for text in texts if not text.isascii()):
        forms = {
            spelling.encode(written, "replace").decode(read, "replace")
            for spelling in {text, text.lower(), text.upper(), text.capitalize()}
            for written, read in permutations(_COMMON_ENCODINGS, 2)
        }
        for form in set(map(fold_text, forms)):
            index.setdefault(form, []).append(text)
    return index
