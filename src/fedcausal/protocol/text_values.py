"""How delimited text files spell headers, numbers and missing values."""

import csv
import re
import unicodedata
from collections.abc import Collection
from dataclasses import dataclass
from typing import Literal

# The characters that may be the decimal mark of a file: one if it is known, otherwise both.
DecimalMarks = Literal[".", ",", ".,"]

# In the form that `fold_text` gives. SAS and Stata write ".", and MySQL and PostgreSQL write "\N".
MISSING_SPELLINGS = frozenset(["", "na", "n/a", "#n/a", "<na>", "nan", "null", "none", ".", "\\n"])

_DELIMITERS = ",;\t|"
_MAX_PREAMBLE_LINE_COUNT = 20
_PLAIN_NUMBER = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]+)?")
_GROUPED_NUMBER = r"[+-]?[1-9][0-9]{{0,2}}({separator}[0-9]{{3}})+({mark}[0-9]*)?"


class NumberError(ValueError):
    """The message is a predicate whose subject is the text, and does not contain the text."""


class AmbiguousNumberError(NumberError):
    """The text is a number under either decimal mark, and the two numbers differ."""


@dataclass(frozen=True)
class Header:
    # Counted from 1.
    line: int
    delimiter: str
    cells: list[str]

    @property
    def decimal_marks(self) -> DecimalMarks:
        """Locales that write decimal commas also write semicolons or tabs between fields."""
        return "." if self.delimiter == "," else ".,"


def fold_text(text: str) -> str:
    """Return a key that ignores letter case, Unicode normalization form and stray spaces."""
    return " ".join(unicodedata.normalize("NFKC", text).replace("\ufeff", "").casefold().split())


def find_header(text: str, expected_names: Collection[str] | None) -> Header | None:
    """Find the line and delimiter that give the most `expected_names`, or without them the most fields.

    Titles, comments and blank lines may precede the header.
    """
    expected = None if expected_names is None else {fold_text(name) for name in expected_names}
    best_header, best_score = None, 0
    lines = re.split(r"\r\n|\r|\n", text, maxsplit=_MAX_PREAMBLE_LINE_COUNT + 1)
    for index, line in enumerate(lines[: _MAX_PREAMBLE_LINE_COUNT + 1]):
        for delimiter in _DELIMITERS:
            try:
                cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
            except csv.Error:
                continue
            score = sum(bool(key) if expected is None else key in expected for key in map(fold_text, cells))
            if score > best_score:
                best_header, best_score = Header(index + 1, delimiter, cells), score
    return best_header


def parse_number(text: str, decimal_marks: DecimalMarks) -> float:
    """Parse a decimal number, which may group its thousands, or raise NumberError. Never guess the mark."""
    folded = fold_text(text).replace("\u2212", "-")
    values = {value for mark in decimal_marks if (value := _parse_with_mark(folded, mark)) is not None}
    if len(values) > 1:
        raise AmbiguousNumberError("is ambiguous: its separator may mark decimals or thousands")
    if not values:
        qualifier = f" with the decimal mark {decimal_marks!r}" if len(decimal_marks) == 1 else ""
        raise NumberError(f"is not a finite number{qualifier}")
    return values.pop()


def _parse_with_mark(text: str, mark: str) -> float | None:
    other_mark = "," if mark == "." else "."
    for separator in (other_mark, " ", "'", "\u2019"):
        if re.fullmatch(_GROUPED_NUMBER.format(separator=re.escape(separator), mark=re.escape(mark)), text):
            text = text.replace(separator, "")
    if other_mark in text:
        return None
    text = text.replace(mark, ".")
    return float(text) if _PLAIN_NUMBER.fullmatch(text) else None
