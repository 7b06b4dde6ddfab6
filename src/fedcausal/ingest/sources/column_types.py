"""The one conversion of each column type that a database driver returns.

A column of any other type keeps only the name of that type. So a query may return it, and a variable or an
identifier that reads it is refused.
"""

import re
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedcausal.ingest.errors import DataError
from fedcausal.ingest.mapping.conversion import is_number_type, is_text_type

_TYPE_NAME_KEY, _TYPE_MODIFIER_KEY = b"POSTGRESQL:type", b"POSTGRESQL:typmod"
# The driver returns MONEY and OID as integers too, but not as their values.
_INTEGER_NAMES = ("int2", "int4", "int8")
# DuckDB returns these as their storage bytes, which would be read as text.
_ENCODED_DUCKDB_TYPE = re.compile(r"(BIT|GEOMETRY)\b")
_MAX_DIGIT_COUNT = 38
# PostgreSQL adds this to a NUMERIC's precision and scale.
_TYPE_MODIFIER_OFFSET = 4


class _Conversion(NamedTuple):
    data_type: pa.DataType
    convert_array: Callable[[pa.Array], pa.Array]


def convert_columns(
    batches: pa.RecordBatchReader, time_zone: str | None, duckdb_type_names: Sequence[str] | None = None
) -> pa.RecordBatchReader:
    """`time_zone` is that of a session whose driver labels every timestamp as UTC."""
    type_names = duckdb_type_names or [""] * len(batches.schema)
    conversions = [
        _keep_type_name(name.lower())
        if _ENCODED_DUCKDB_TYPE.match(name)
        else _choose_conversion(field, time_zone)
        for field, name in zip(batches.schema, type_names, strict=True)
    ]
    schema = pa.schema(zip(batches.schema.names, (item.data_type for item in conversions), strict=True))

    def convert_batch(batch: pa.RecordBatch) -> pa.RecordBatch:
        pairs = zip(conversions, batch.columns, strict=True)
        return pa.record_batch([item.convert_array(column) for item, column in pairs], schema=schema)

    return pa.RecordBatchReader.from_batches(schema, map(convert_batch, batches))


def _choose_conversion(field: pa.Field, time_zone: str | None) -> _Conversion:
    data_type, type_name = field.type, (field.metadata or {}).get(_TYPE_NAME_KEY, b"").decode()
    if isinstance(data_type, pa.OpaqueType) and data_type.type_name == "numeric":
        data_type = _choose_decimal_type(int(field.metadata.get(_TYPE_MODIFIER_KEY, -1)))
        return _Conversion(data_type, partial(_parse_numerics, field.name, data_type))
    if isinstance(data_type, pa.UuidType):
        return _Conversion(pa.string(), _format_uuids)
    if isinstance(data_type, pa.JsonType):
        data_type = data_type.storage_type
    elif pa.types.is_timestamp(data_type) and data_type.tz and time_zone:
        if not _is_known_time_zone(time_zone):
            return _keep_type_name(f"timestamptz in the unknown time zone {time_zone}")
        data_type = pa.timestamp(data_type.unit, time_zone)
    checks = (pa.types.is_null, pa.types.is_boolean, pa.types.is_date, pa.types.is_timestamp)
    is_supported = any(check(data_type) for check in (*checks, is_number_type, is_text_type))
    if not is_supported or (pa.types.is_integer(data_type) and type_name not in ("", *_INTEGER_NAMES)):
        return _keep_type_name(type_name or getattr(data_type, "type_name", str(data_type)))
    return _Conversion(data_type, lambda array: array.cast(data_type))


def _format_uuids(array: pa.ExtensionArray) -> pa.Array:
    """Return the text that the database shows, so that a UUID can match a level."""
    values = array.storage.fill_null(bytes(16))
    content = (values.buffers()[1] or pa.py_buffer(b"")).slice(16 * values.offset, 16 * len(values))
    digits = np.frombuffer(content.to_pybytes().hex().encode(), np.uint8).reshape(-1, 32)
    texts = np.ascontiguousarray(np.insert(digits, [8, 12, 16, 20], ord("-"), axis=1)).view("S36").ravel()
    return pa.array(texts, pa.string(), mask=array.is_null().to_numpy(zero_copy_only=False))


def _keep_type_name(type_name: str) -> _Conversion:
    data_type = pa.struct([(f"unsupported {type_name}", pa.bool_())])

    def convert_array(array: pa.Array) -> pa.Array:
        return pa.StructArray.from_arrays([pa.array(np.zeros(len(array), bool))], fields=list(data_type))

    return _Conversion(data_type, convert_array)


def _is_known_time_zone(name: str) -> bool:
    """PostgreSQL reads an offset such as +02 with the POSIX sign, which is the opposite of Arrow's."""
    try:
        pa.array([0], pa.timestamp("s", name)).cast(pa.date32())
    except pa.ArrowException:
        return False
    return name[:1].isalpha()


def _choose_decimal_type(type_modifier: int) -> pa.DataType:
    precision, scale = divmod(type_modifier - _TYPE_MODIFIER_OFFSET, 1 << 16)
    if type_modifier >= 0 and scale <= precision <= _MAX_DIGIT_COUNT:
        return pa.decimal128(precision, scale)
    return pa.decimal256(2 * _MAX_DIGIT_COUNT, _MAX_DIGIT_COUNT)


def _parse_numerics(column_name: str, data_type: pa.DataType, array: pa.ExtensionArray) -> pa.Array:
    """The driver returns a NUMERIC as text. Its NaN is missing, like that of a float."""
    texts = pc.if_else(pc.equal(array.storage, "nan"), None, array.storage)
    if (pc.max(pc.binary_length(texts)).as_py() or 0) > _MAX_DIGIT_COUNT:
        texts = pc.replace_substring_regex(texts, rf"(\.[0-9]{{{_MAX_DIGIT_COUNT}}})[0-9]+$", r"\1")
    try:
        return texts.cast(data_type)
    except pa.ArrowInvalid:
        raise DataError(
            f"the NUMERIC column {column_name!r} has a value that is infinite or has over "
            f"{_MAX_DIGIT_COUNT} digits before the point; correct it in the query"
        ) from None
