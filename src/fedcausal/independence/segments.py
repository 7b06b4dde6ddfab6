"""The stored form of a batch of decided tests."""

import numpy as np
from numpy.typing import NDArray

from fedcausal.independence.records import RECORD_DTYPE, Records
from fedcausal.protocol.encoding import check_format_version, decode_arrays, encode_arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.tester import Method, TestBatch

# Increment with any change to RECORD_DTYPE, and convert older records in `decode_segment`.
SEGMENT_FORMAT_VERSION = 1


def view_record_bytes(records: Records) -> NDArray[np.uint8]:
    """Return shape (count, itemsize). NumPy gathers these rows much faster than structured elements."""
    return np.ascontiguousarray(records).view(np.uint8).reshape(len(records), RECORD_DTYPE.itemsize)


def encode_segment(batch: TestBatch, records: Records) -> bytes:
    return encode_arrays(
        {
            "format_version": np.array(SEGMENT_FORMAT_VERSION, np.int32),
            "method": np.array(batch.method, np.uint8),
            "x": batch.x.astype(np.int16, copy=False),
            "y": batch.y.astype(np.int16, copy=False),
            "z": batch.z.astype(np.int16, copy=False),
            "restriction": batch.restriction.astype(np.int16, copy=False),
            "records": view_record_bytes(records),
        }
    )


def decode_segment(segment: bytes | memoryview) -> tuple[TestBatch, Records]:
    """Return read-only views of `segment`."""
    arrays = decode_arrays(segment)
    try:
        check_format_version("test segment", int(arrays["format_version"]), SEGMENT_FORMAT_VERSION)
        method = Method(int(arrays["method"]))
        batch = TestBatch(arrays["x"], arrays["y"], arrays["z"], arrays["restriction"], method)
        records = arrays["records"].reshape(-1).view(RECORD_DTYPE)
    except (KeyError, TypeError, ValueError) as error:
        raise InputError(f"malformed test segment: {error!r}") from error
    for column, dimension_count in ((batch.x, 1), (batch.y, 1), (batch.z, 2), (batch.restriction, 2)):
        if column.dtype != np.int16 or column.ndim != dimension_count or len(column) != len(records):
            raise InputError(f"malformed test segment: key columns do not match {len(records)} records")
    return batch, records
