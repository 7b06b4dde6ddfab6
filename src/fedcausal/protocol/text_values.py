"""How delimited text files spell headers, numbers and missing values."""

import csv
import io
import re
import string
import unicodedata
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from itertools import islice
from typing import Literal, get_args

DecimalMark = Literal[".", ","]

# In the form that `fold_text` gives.
MISSING_SPELLINGS = frozenset(
    ["", "na", "n/a", "#n/a", "<na>", "nan", "null", "none", "?"]
    # MySQL and PostgreSQL write the first, and SQL Server's bcp the second for an empty string.
    + ["\\n", "\0"]
    # SPSS and SQL clients.
    + ["#null!", "(null)", "[null]", "<null>", "{null}"]
    # SAS and Stata.
    + [f".{letter}" for letter in ("", "_", *string.ascii_lowercase)]
)

BINARY_SPELLINGS = {
    **dict.fromkeys(["0", "false", "f", "no", "n", "unchecked"], 0),
    **dict.fromkeys(["1", "true", "t", "yes", "y", "checked"], 1),
}

THOUSANDS_SEPARATOR = "[,. '\u2019\xa0\u202f]"
DELIMITERS = ",;\t|"
_MAX_PREAMBLE_LINE_COUNT = 20
# A quoted name may hold line breaks.
_MAX_HEADER_LINE_COUNT = 100
# Has a letter, and no delimiter that would show that the line was split at the wrong one.
_COLUMN_NAME = re.compile(r"(?=.*[^\W\d])[^;\t]*")
# R's write.table separates quoted names by spaces.
_QUOTED_NAMES = re.compile(r'"[^"]*"( "[^"]*")+')
_PLAIN_NUMBER = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]+)?")
_GROUPED_NUMBER = r"[+-]?[1-9][0-9]{{0,2}}([{separator}][0-9]{{3}})+([{mark}][0-9]*)?"


class NumberError(ValueError):
    """The message is a predicate whose subject is the text, and does not contain the text."""


class AmbiguousNumberError(NumberError):
    """The text is a number under either decimal mark, and the two numbers differ."""


@dataclass(frozen=True)
class Header:
    # The last line of the header, counted from 1.
    line: int
    delimiter: str
    cells: list[str]


@dataclass(frozen=True)
class NumberFormat:
    """How to read a text such as 1,234, whose only separator may mark decimals or thousands.

    It is a fraction if the separator is `decimal_mark`, and an integer only if the other mark is declared.
    """

    decimal_mark: DecimalMark | None
    is_declared: bool = False


def fold_text(text: str) -> str:
    """Return a key that ignores letter case, Unicode normalization form and stray spaces."""
    return " ".join(unicodedata.normalize("NFKC", text).replace("\ufeff", "").casefold().split())


def fold_column_name(name: str) -> str:
    """Return a key that also equates the word separators that export tools substitute for each other.

    Repeated underscores are kept: REDCap names the choices 1 and -1 of a checkbox race___1 and race____1.
    """
    return re.sub(r"[ _.\-]+", lambda match: match[0] if "__" in match[0] else "_", fold_text(name))


def find_header(text: str, expected_names: Collection[str] | None) -> Header | None:
    """Find the line and delimiter that give the most `expected_names`, or without them the most names.

    Titles, comments and blank lines may precede the header.
    """
    expected = None if expected_names is None else {fold_column_name(name) for name in expected_names}
    best_header, best_score = None, 0
    lines = list(islice(io.StringIO(text, newline=None), _MAX_PREAMBLE_LINE_COUNT + _MAX_HEADER_LINE_COUNT))
    for index, line in enumerate(lines[: _MAX_PREAMBLE_LINE_COUNT + 1]):
        for delimiter in " " if _QUOTED_NAMES.fullmatch(line.rstrip("\n")) else DELIMITERS:
            reader = csv.reader(lines[index:], delimiter=delimiter, skipinitialspace=True)
            try:
                cells = next(reader, [])
            except csv.Error:
                continue
            if any(holds_rows(cell, delimiter, position, len(cells)) for position, cell in enumerate(cells)):
                continue
            if expected is None:
                score = sum(bool(_COLUMN_NAME.fullmatch(cell)) for cell in cells)
            else:
                score = sum(fold_column_name(cell) in expected for cell in cells)
            if score > best_score:
                best_header, best_score = Header(index + reader.line_num, delimiter, cells), score
    return best_header


def holds_rows(field: str, delimiter: str, column_index: int, column_count: int) -> bool:
    """Return whether two stray quotes made `field` of the end of one row, and the start of a later one."""
    lines = re.split(r"\r\n|\r|\n", field)
    first, *later = (line.count(delimiter) for line in lines)
    # The text before the stray quote's row ends may hold delimiters and line breaks of its own.
    ends_row = first >= column_count - 1 - column_index or any(n >= column_count - 1 for n in later[:-1])
    if field.endswith('"') and lines[-1].count('"') % 2:
        # The next row's opening quote closed the field, so its closing quote was read as text.
        ends_row |= any(n >= column_count - 1 - column_index for n in later[:-1])
    return bool(later) and ends_row and later[-1] >= column_index


def _read_under_each_mark(text: str) -> dict[DecimalMark, float]:
    # Folding would make an exponent in superscript into a further digit.
    if any(character.isdigit() and not character.isdecimal() for character in text):
        return {}
    folded = fold_text(text).replace("\u2212", "-")
    return {
        mark: value for mark in get_args(DecimalMark) if (value := _read_number(folded, mark)) is not None
    }


def _read_number(text: str, mark: DecimalMark) -> float | None:
    other_mark = "," if mark == "." else "."
    for separator in (other_mark, " ", "'", "\u2019"):
        if separator in text and re.fullmatch(_GROUPED_NUMBER.format(separator=separator, mark=mark), text):
            text = text.replace(separator, "")
    if other_mark in text:
        return None
    text = text.replace(mark, ".")
    return float(text) if _PLAIN_NUMBER.fullmatch(text) else None


def infer_number_format(texts: Iterable[str], delimiter: str | None) -> NumberFormat:
    """Take the decimal mark from the `texts` that can be read under one mark only, if they agree.

    Without such a text the mark is a point, except in a file whose `delimiter` is not a comma: locales
    with decimal commas write those.
    """
    readings = (_read_under_each_mark(text) for text in texts if "." in text or "," in text)
    marks = {mark for reading in readings if len(reading) == 1 for mark in reading}
    if not marks and delimiter in (",", None):
        return NumberFormat(".")
    return NumberFormat(marks.pop() if len(marks) == 1 else None)


def parse_number(text: str, number_format: NumberFormat) -> float:
    """Parse a decimal number, which may group its thousands, or raise NumberError."""
    readings = _read_under_each_mark(text)
    mark = number_format.decimal_mark
    if not readings:
        raise NumberError("is not a finite number")
    if mark is not None and number_format.is_declared:
        if mark not in readings:
            raise NumberError(f"does not use the declared decimal mark {mark!r}")
        return readings[mark]
    if mark is not None and mark not in readings:
        # Such texts as 1.234 may already have been read under the wrong mark.
        raise AmbiguousNumberError(f"does not use the decimal mark {mark!r} that the first rows suggest")
    if len(set(readings.values())) == 1:
        return next(iter(readings.values()))
    if mark is None or mark not in text:
        raise AmbiguousNumberError("is ambiguous: its separator may mark decimals or thousands")
    return readings[mark]
