"""The `date` type: one column of an export gives a continuous trend and a categorical season."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedcausal.ingest.table import MISSING_CODE, Column
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.errors import InputError

_MONTHS = tuple(f"{number:02}" for number in range(1, 13))


class DateColumns(NamedTuple):
    # Since 1970-01-01. float32 holds them exactly.
    days: Column
    months: Column


def list_date_variables(name: str) -> tuple[Variable, Variable]:
    """Return the variables for `DateColumns`. The order search needs the season as a variable."""
    return Variable(name, "continuous"), Variable(f"{name}_month", "categorical", _MONTHS)


def convert_dates(name: str, array: pa.Array) -> DateColumns:
    """Accept dates, timestamps in their own time zone, and ISO 8601 text without a zone."""
    if pa.types.is_string(array.type) or pa.types.is_large_string(array.type):
        try:
            array = array.cast(pa.timestamp("us"))
        except pa.ArrowInvalid:
            # Arrow's message quotes a record's value.
            raise InputError(
                f"variable {name!r} has text that is not a date of the form YYYY-MM-DD"
            ) from None
    if not (
        pa.types.is_date(array.type) or pa.types.is_timestamp(array.type) or pa.types.is_null(array.type)
    ):
        raise InputError(
            f"variable {name!r} has type {array.type}, whose origin and unit are unknown; "
            "export it as YYYY-MM-DD"
        )
    dates = array.cast(pa.date32())
    days = dates.cast(pa.int32()).to_numpy(zero_copy_only=False).astype(np.float32)
    months = pc.subtract(pc.month(dates), 1).fill_null(MISSING_CODE).to_numpy().astype(np.uint8)
    return DateColumns(days, months)
