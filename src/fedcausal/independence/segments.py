"""The stored form of a batch of decided tests."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.records import FORMAT_1_DTYPE, FORMAT_2_DTYPE, RECORD_DTYPE, Records
from fedcausal.protocol.encoding import check_format_version, decode_arrays, encode_arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.tester import Method, TestBatch

# Increment with any change to RECORD_DTYPE, and convert older records in `decode_segment`.
SEGMENT_FORMAT_VERSION = 3
# By format version. Each format is a prefix of the next.
_RECORD_SIZES = {1: FORMAT_1_DTYPE.itemsize, 2: FORMAT_2_DTYPE.itemsize, 3: RECORD_DTYPE.itemsize}


def get_format_version(test_code_version: int) -> int:
    """Return the format in which the release of `test_code_version` stores its tests."""
    return 1 if test_code_version < 8 else 2 if test_code_version < 11 else 3


def view_record_bytes(records: Records) -> NDArray[np.uint8]:
    """Return shape (count, itemsize). NumPy gathers these rows much faster than structured elements."""
    return np.ascontiguousarray(records).view(np.uint8).reshape(len(records), RECORD_DTYPE.itemsize)


def get_stored_bytes(records: Records, format_version: int) -> NDArray[np.uint8]:
    """Like `view_record_bytes`, with only the fields that `format_version` has."""
    return view_record_bytes(records)[:, : _RECORD_SIZES[format_version]]


def filter_segment(
    segment: bytes | memoryview, select_rows: Callable[[TestBatch], NDArray[np.bool_]]
) -> bytes:
    """Return the selected tests, in the format of `segment`."""
    batch, records = decode_segment(segment)
    is_kept = select_rows(batch)
    return encode_segment(
        batch.select_rows(is_kept), records[is_kept], int(decode_arrays(segment)["format_version"])
    )


def encode_segment(batch: TestBatch, records: Records, format_version: int = SEGMENT_FORMAT_VERSION) -> bytes:
    return encode_arrays(
        {
            "format_version": np.array(format_version, np.int32),
            "method": np.array(batch.method, np.uint8),
            "x": batch.x.astype(np.int16, copy=False),
            "y": batch.y.astype(np.int16, copy=False),
            "z": batch.z.astype(np.int16, copy=False),
            "restriction": batch.restriction.astype(np.int16, copy=False),
            "records": np.ascontiguousarray(get_stored_bytes(records, format_version)),
        }
    )


def decode_segment(segment: bytes | memoryview) -> tuple[TestBatch, Records]:
    """Return read-only views of `segment`, or a copy of the records of an earlier format."""
    arrays = decode_arrays(segment)
    try:
        record_bytes = arrays["records"]
        if (version := int(arrays["format_version"])) in range(1, SEGMENT_FORMAT_VERSION):
            record_bytes = np.pad(record_bytes, ((0, 0), (0, RECORD_DTYPE.itemsize - _RECORD_SIZES[version])))
        else:
            check_format_version("test segment", version, SEGMENT_FORMAT_VERSION)
        method = Method(int(arrays["method"]))
        batch = TestBatch(arrays["x"], arrays["y"], arrays["z"], arrays["restriction"], method)
        records = record_bytes.reshape(-1).view(RECORD_DTYPE)
    except (KeyError, TypeError, ValueError) as error:
        raise InputError(f"malformed test segment: {error!r}") from error
    for column, dimension_count in ((batch.x, 1), (batch.y, 1), (batch.z, 2), (batch.restriction, 2)):
        if column.dtype != np.int16 or column.ndim != dimension_count or len(column) != len(records):
            raise InputError(f"malformed test segment: key columns do not match {len(records)} records")
    if method == Method.FAMILY and batch.restriction.shape[1] != 1:
        raise InputError("malformed test segment: a family test needs one regression index")
    return batch, records
