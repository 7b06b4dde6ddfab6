"""Finds patient identifiers that have lost digits. A known patient would count as new under one.

journal/altered-values.md lists the tools that round them, and what cannot be detected.
"""

import math
import re
from collections import defaultdict
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

# An unsigned exponent needs the decimal mark, because "1e45" can be a hexadecimal pseudonym.
_SCIENTIFIC_NOTATION = r'(?i)^[\s"]*[1-9](e\+|[.,][0-9]+e\+?)[0-9]{1,3}[\s"]*$'
# R writes 1200000 as 1.2e+06 without loss. A spreadsheet uses that notation from 12 digits.
_MAX_ROUND_DIGIT_COUNT, _MIN_SPREADSHEET_LENGTH = 2, 12
# The significant digits that a tool keeps, and the length from which it rounds an integer to them.
_DECIMAL_ROUNDINGS = {6: _MIN_SPREADSHEET_LENGTH, 15: 16, 16: 17, 17: 18}
# Identifiers in steps of 2 are exact in a float32 up to 2**25, so they are no evidence.
_BINARY_ROUNDINGS = {np.float32: 2**25, np.float64: 2**53}
# Intact identifiers are all this round with a probability of 2e-6.
_MIN_ZERO_BIT_COUNT = 19
_MAX_UINT64_LENGTH = 19


class RoundingDetector:
    """Collects the evidence of one column. One round identifier is chance, unless all are as round."""

    def __init__(self) -> None:
        self._cause: str | None = None
        self._max_significant_digit_count = 0
        # The length and the text of the longest number whose notation omits its last digits.
        self._longest_abbreviation = (0, "")
        # By rounding: the bits that are zero if it has happened, or -inf once a value rules it out.
        self._zero_bit_counts = defaultdict[str, float](float)

    def add_floats(self, values: pa.Array, bit_count: int) -> None:
        if (largest := pc.max(pc.abs(values.cast(pa.float64()))).as_py() or 0) >= 2**bit_count:
            self._cause = f"{largest:.0f} is stored in a float that is exact only up to {2**bit_count}"

    def add_texts(self, texts: pa.Array, normalized: pa.Array) -> None:
        """`texts` are as the export spells them. `normalized` has each integer as plain digits."""
        for text in texts.filter(pc.match_substring_regex(texts, _SCIENTIFIC_NOTATION)).to_pylist():
            self._add_abbreviation(re.sub(r'[\s"]', "", text))
        integers = normalized.filter(pc.ascii_is_decimal(normalized))
        lengths = pc.binary_length(integers).to_numpy()
        digit_counts = pc.binary_length(pc.ascii_rtrim(integers, "0")).to_numpy()
        self._max_significant_digit_count = digit_counts.max(initial=self._max_significant_digit_count)
        for kept_count, min_length in _DECIMAL_ROUNDINGS.items():
            is_long = lengths >= min_length
            is_round = (digit_counts[is_long] <= kept_count).all()
            bit_count = math.log2(10) * (lengths[is_long] - kept_count).sum()
            self._zero_bit_counts[f"{kept_count} digits"] += bit_count if is_round else -math.inf
        numbers = integers.filter(lengths <= _MAX_UINT64_LENGTH).cast(pa.uint64()).to_numpy()
        for float_type, min_number in _BINARY_ROUNDINGS.items():
            long_numbers = numbers[numbers >= min_number]
            floats = long_numbers.astype(float_type)
            is_round = (floats.astype(np.uint64) == long_numbers).all()
            # Identifiers in steps of 100 or 1000 are multiples of a power of 2 as well.
            bit_count = np.log2(np.spacing(floats[long_numbers % 10 > 0])).sum()
            self._zero_bit_counts[f"a {float_type.__name__}"] += bit_count if is_round else -math.inf

    def add_evidence(self, later: "RoundingDetector") -> None:
        """Continue with what `later` has collected from the next rows."""
        self._cause = later._cause or self._cause
        self._max_significant_digit_count = max(
            self._max_significant_digit_count, later._max_significant_digit_count
        )
        self._longest_abbreviation = max(self._longest_abbreviation, later._longest_abbreviation)
        for rounding, bit_count in later._zero_bit_counts.items():
            self._zero_bit_counts[rounding] += bit_count

    def describe_rounding(self) -> str | None:
        """Return why the column's identifiers may have lost digits, or None."""
        length, text = self._longest_abbreviation
        if self._cause or length > self._max_significant_digit_count:
            return self._cause or f"{text!r} omits its last digits"
        for rounding, bit_count in self._zero_bit_counts.items():
            if bit_count >= _MIN_ZERO_BIT_COUNT:
                return f"all long ones are rounded to {rounding}"
        return None

    def _add_abbreviation(self, text: str) -> None:
        number = Decimal(text.replace(",", "."))
        digit_count, length = len(number.as_tuple().digits), number.adjusted() + 1
        is_round = digit_count <= _MAX_ROUND_DIGIT_COUNT and length < _MIN_SPREADSHEET_LENGTH
        if number >= 2**53:
            self._cause = f"{text!r} was a float, which is exact only up to {2**53}"
        elif digit_count < length and not is_round:
            # A spreadsheet rounds single cells. A tool that shows all digits elsewhere omits only zeros.
            if "E+" in text:
                self._cause = f"{text!r} omits its last digits"
            self._longest_abbreviation = max(self._longest_abbreviation, (length, text))
