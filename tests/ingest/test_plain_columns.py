"""The kernel for plain columns gives what their converters give, or leaves the column to them."""

import numpy as np
import pyarrow as pa
import pytest

from fedcausal.ingest.mapping.conversion import create_converter
from fedcausal.ingest.mapping.mapping_file import VariableMapping
from fedcausal.ingest.mapping.plain_columns import convert_plain_columns
from fedcausal.ingest.mapping.short_numbers import FLOAT64_BIT_COUNT
from fedcausal.protocol.dictionary import Variable
from fedcausal.protocol.text_values import NumberFormat

BINARY, STAGE = Variable("a", "binary", ("0", "1")), Variable("b", "ordinal", ("3", "1", "2"))
MEASUREMENT = Variable("c", "continuous", lower=0.1, upper=9.0)


def convert_both_ways(variable, array):
    converter = create_converter(variable, VariableMapping(), NumberFormat("."), FLOAT64_BIT_COUNT)
    return convert_plain_columns([converter.plain_rule], [array])[0], converter


@pytest.mark.parametrize(
    ("variable", "values", "type_name"),
    [(BINARY, [0, 1], name) for name in ("uint8", "int16")]
    + [(STAGE, [1, 2, 3], name) for name in ("int8", "uint32", "int64")]
    + [(MEASUREMENT, [0.1, 2.5, 9.0, np.nan], name) for name in ("float32", "float64")],
)
@pytest.mark.parametrize("null_share", [0.0, 0.3, 1.0])
def test_plain_column_equals_its_converters_result(variable, values, type_name, null_share):
    rng = np.random.default_rng(0)
    is_null = rng.random(1003) < null_share
    # A null row's stored value is arbitrary.
    array = pa.array(np.where(is_null, 100, rng.choice(values, 1003)).astype(type_name), mask=is_null)

    for rows in (array, array.slice(16, 501)):
        column, converter = convert_both_ways(variable, rows)
        np.testing.assert_array_equal(column, converter.convert(rows), strict=True)


@pytest.mark.parametrize(
    ("variable", "array"),
    [(BINARY, pa.array([0, value])) for value in (-1, 2, 3, 256, 2**32)]
    + [(BINARY, pa.array([0, -128], pa.int8())), (STAGE, pa.array([1, 0])), (BINARY, pa.array([0.0, 1.0]))]
    + [(MEASUREMENT, pa.array([1.0, value])) for value in (0.0, 9.1, np.inf, 1e300)]
    + [(MEASUREMENT, pa.array([1.0, None, 2.0]).slice(1))],
)
def test_any_other_column_is_left_to_its_converter(variable, array):
    assert convert_both_ways(variable, array)[0] is None
