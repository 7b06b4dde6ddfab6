"""Canonical byte encodings and digests."""

import hashlib
from collections.abc import Mapping
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from fedcausal.protocol.errors import InputError

Arrays = Mapping[str, NDArray[Any]]

ARRAYS_FORMAT_VERSION = 1
_DTYPES = frozenset(["|b1", "|i1", "|u1", "<i2", "<u2", "<i4", "<u4", "<i8", "<u8", "<f4", "<f8"])
# The limits bound the memory that decoding takes, and the length of an error that quotes a name.
_Name = Annotated[str, Meta(max_length=100)]


class _EncodedArray(msgspec.Struct, array_like=True):
    dtype: _Name
    shape: Annotated[tuple[int, ...], Meta(max_length=32)]
    content: memoryview


class _EncodedArrays(msgspec.Struct, array_like=True):
    format_version: int
    arrays: Annotated[dict[_Name, _EncodedArray], Meta(max_length=1000)]


def encode_canonical(value: object) -> bytes:
    """Return JSON with sorted keys: equal values give equal bytes, whatever the order of fields."""
    return msgspec.json.encode(value, order="sorted")


def compute_digest(content: bytes | memoryview) -> str:
    return hashlib.sha256(content).hexdigest()


def check_format_version(name: str, actual: int, supported: int) -> None:
    if actual != supported:
        raise InputError(f"{name} has format version {actual}; this release reads version {supported}")


def encode_arrays(arrays: Arrays) -> bytes:
    """Encode named numeric arrays as MessagePack. Equal arrays give equal bytes."""
    encoded = {
        name: _EncodedArray(array.dtype.str, array.shape, np.ravel(array).view(np.uint8).data)
        for name, array in sorted(arrays.items())
    }
    return msgspec.msgpack.encode(_EncodedArrays(ARRAYS_FORMAT_VERSION, encoded))


def decode_arrays(content: bytes | memoryview) -> dict[str, NDArray[Any]]:
    """Invert `encode_arrays` without copying. The arrays are read-only views and may be unaligned."""
    try:
        encoded = msgspec.msgpack.decode(content, type=_EncodedArrays)
        check_format_version("array container", encoded.format_version, ARRAYS_FORMAT_VERSION)
        return {name: _decode_array(name, array) for name, array in encoded.arrays.items()}
    except (msgspec.DecodeError, ValueError, OverflowError) as error:
        raise InputError(f"malformed array container: {error}") from error


def _decode_array(name: str, array: _EncodedArray) -> NDArray[Any]:
    if array.dtype not in _DTYPES:
        raise ValueError(f"array {name!r} has unsupported dtype {array.dtype!r}")
    return np.frombuffer(array.content, dtype=array.dtype).reshape(array.shape)
