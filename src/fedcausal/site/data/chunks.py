"""The stored form of one column of one block. journal/frozen-format.md compares it with other formats.

Level codes are bit-packed. Measurements have few distinct values, so they are stored as 8- or 16-bit
indices into a table of those values, and as plain float32 only if there are too many.
"""

import struct

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.site.table import Column

# Encoding, bits per value, and the code offset or the number of distinct values.
_HEADER = struct.Struct("<BBH")
_PACKED_CODES, _INDEXED_FLOATS, _PLAIN_FLOATS = range(3)
_MAX_DISTINCT_COUNT = 1 << 14
_HASH_BITS = 15


def encode_chunk(column: Column) -> bytes:
    if column.dtype == np.uint8:
        return _pack_codes(column)
    words = column.view(np.uint32)
    words.flags.writeable = False
    distinct, indices = _index_values(words)
    if len(distinct) == 0 or distinct.nbytes + indices.nbytes > column.nbytes:
        return _HEADER.pack(_PLAIN_FLOATS, 32, 0) + column.tobytes()
    indices = indices.astype(np.uint8) if len(distinct) <= 256 else indices
    header = _HEADER.pack(_INDEXED_FLOATS, 8 * indices.itemsize, len(distinct))
    return header + distinct.tobytes() + indices.tobytes()


def decode_chunk(content: bytes, row_count: int) -> Column:
    """`content` must be verified first: indices are not checked."""
    encoding, bit_width, parameter = _HEADER.unpack_from(content)
    if encoding == _PLAIN_FLOATS:
        return np.frombuffer(content, np.float32, row_count, _HEADER.size)
    column: Column
    if encoding == _PACKED_CODES:
        column = np.empty(row_count, np.uint8)
        _unpack_codes(np.frombuffer(content, np.uint8, offset=_HEADER.size), bit_width, parameter, column)
    else:
        distinct = np.frombuffer(content, np.float32, parameter, _HEADER.size)
        index_type = np.uint8 if bit_width == 8 else np.uint16
        column = np.empty(row_count, np.float32)
        _gather_values(
            distinct, np.frombuffer(content, index_type, row_count, _HEADER.size + 4 * parameter), column
        )
    column.flags.writeable = False
    return column


def _pack_codes(column: Column) -> bytes:
    """Byte i holds rows i, i + byte_count, i + 2 * byte_count and so on, so that unpacking vectorizes."""
    # Adding 1 wraps the missing code, 255, to 0, next to the first level.
    shifted = column + np.uint8(1)
    minimum = int(shifted.min())
    span = int(shifted.max()) - minimum
    bit_width = next(width for width in (1, 2, 4, 8) if span < 1 << width)
    planes = np.zeros((8 // bit_width, -(-len(column) * bit_width // 8)), np.uint8)
    np.subtract(shifted, np.uint8(minimum), out=planes.reshape(-1)[: len(column)])
    planes *= (1 << np.arange(0, 8, bit_width, dtype=np.uint8))[:, None]
    header = _HEADER.pack(_PACKED_CODES, bit_width, (minimum - 1) % 256)
    return header + np.bitwise_or.reduce(planes).tobytes()


@numba.njit(cache=True, nogil=True)
def _unpack_codes(packed: NDArray[np.uint8], bit_width: int, offset: int, codes: NDArray[np.uint8]) -> None:
    mask = (1 << bit_width) - 1
    for plane_index in range(8 // bit_width):
        plane = codes[plane_index * len(packed) : (plane_index + 1) * len(packed)]
        shift = (plane_index * bit_width) & 7
        for index in range(len(plane)):
            plane[index] = ((packed[index] >> shift) & mask) + offset


@numba.njit(cache=True, nogil=True)
def _index_values(words: NDArray[np.uint32]) -> tuple[NDArray[np.uint32], Column]:
    """Return the distinct words and each row's index among them, or no words if there are too many."""
    # An open-addressing table of indices into `distinct`, counted from 1.
    slots = np.zeros(1 << _HASH_BITS, np.uint16)
    distinct = np.empty(_MAX_DISTINCT_COUNT + 1, np.uint32)
    indices = np.empty(len(words), np.uint16)
    distinct_count = 0
    for row in range(len(words)):
        word = words[row]
        slot = (np.uint64(word) * np.uint64(0x9E3779B97F4A7C15)) >> np.uint64(64 - _HASH_BITS)
        while slots[slot] != 0 and distinct[slots[slot]] != word:
            slot = (slot + np.uint64(1)) & np.uint64(len(slots) - 1)
        if slots[slot] == 0:
            if distinct_count == _MAX_DISTINCT_COUNT:
                return distinct[:0], indices
            distinct_count += 1
            slots[slot] = distinct_count
            distinct[distinct_count] = word
        indices[row] = slots[slot] - 1
    return distinct[1 : distinct_count + 1], indices


@numba.njit(cache=True, nogil=True)
def _gather_values(distinct: NDArray[np.float32], indices: Column, values: NDArray[np.float32]) -> None:
    for row in range(len(values)):
        values[row] = distinct[indices[row]]
