"""SAS stores a number with a LENGTH below 8 by dropping its last bytes, so 99.9 becomes 99.89996."""

import math

import pyarrow as pa

FLOAT64_BIT_COUNT = 53
# The significand bits that remain at each LENGTH.
SAS_BIT_COUNTS = {length: 8 * length - 11 for length in range(2, 8)}
# A fraction that was truncated to these is recognized by its digits, also after a conversion from SAS.
_EVIDENT_BIT_COUNTS = (SAS_BIT_COUNTS[4], SAS_BIT_COUNTS[5], SAS_BIT_COUNTS[6])
# SAS writes about 10 digits to a text file.
TEXT_TOLERANCE = 1e-9
_MAX_RESTORED_DIGIT_COUNT = 6


def count_significand_bits(data_type: pa.DataType, stored_bit_count: int) -> int | None:
    """Return None unless `data_type` is a float. The source may have stored fewer bits than it delivers."""
    value_type = data_type.value_type if pa.types.is_dictionary(data_type) else data_type
    return {pa.float16(): 11, pa.float32(): 24, pa.float64(): stored_bit_count}.get(value_type)


def list_truncations(number: float, stored_bit_count: int) -> set[float]:
    """Return the other values that `number` may have become in a column of `stored_bit_count` bits."""
    if not math.isfinite(number):
        return set()
    if stored_bit_count < FLOAT64_BIT_COUNT:
        return {_truncate_number(number, stored_bit_count)} - {number}
    truncations = (_truncate_number(number, bit_count) for bit_count in _EVIDENT_BIT_COUNTS)
    return {value for value in truncations if value != number and not value.is_integer()}


def restore_fraction(value: float, stored_bit_count: int) -> float | None:
    """Return the shortest decimal number whose truncation is `value`, or None if `value` is intact."""
    if float(value).is_integer():
        return None
    for digit_count in range(1, _MAX_RESTORED_DIGIT_COUNT + 1):
        if (number := float(f"{value:.{digit_count}g}")) == value:
            break
        truncations = list_truncations(number, stored_bit_count)
        if any(math.isclose(item, value, rel_tol=TEXT_TOLERANCE) for item in truncations):
            return number
    return None


def _truncate_number(number: float, bit_count: int) -> float:
    significand, exponent = math.frexp(number)
    return math.ldexp(math.trunc(math.ldexp(significand, bit_count)), exponent - bit_count)
