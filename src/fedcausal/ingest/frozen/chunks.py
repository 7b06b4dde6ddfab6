"""The stored form of one column of one block. journal/frozen-format.md compares it with other formats.

Level codes are bit-packed. Measurements have few distinct values, so they are stored as 8- or 16-bit
indices into a table of those values, and as plain 32-bit words only if there are too many.

A chunk starts with two 32-bit words: the bits per value, and the code offset or the number of distinct
values. It is padded to whole 64-bit words.
"""

from collections.abc import Sequence

import numba
import numpy as np
from numpy.typing import NDArray

from fedcausal.ingest.buffers import allocate_array
from fedcausal.ingest.digest import mix_bits
from fedcausal.ingest.packed import LAYOUT_DTYPE, MAX_VALUE_COUNT, PackedBlock
from fedcausal.ingest.table import Column
from fedcausal.numerics.columns import convert_address, list_addresses
from fedcausal.numerics.compilation import compile_shared_subroutine
from fedcausal.numerics.kernels import compile_cached

Bytes = NDArray[np.uint8]
Words = NDArray[np.uint32]

_HEADER_SIZE = 8
_HASH_BITS = 15
_GOLDEN_RATIO = 0x9E3779B97F4A7C15

_pread = numba.types.ExternalFunction(
    "pread", numba.types.intp(numba.types.intc, numba.types.voidptr, numba.types.uintp, numba.types.int64)
)


def encode_chunks(columns: Sequence[Column]) -> tuple[Bytes, NDArray[np.uint64]]:
    """Return the columns' chunks in one array, and the size and checksum of each."""
    # Only the pages that are written take memory. A table of values can enlarge a short column.
    addresses, row_count = list_addresses(columns), len(columns[0])
    capacity = sum(
        _HEADER_SIZE + 8 + row_count * (1 if size == 1 else 6) for size in addresses[:, 1].tolist()
    )
    content, chunk_index = allocate_array((capacity,), np.uint8), np.empty((len(columns), 2), np.uint64)
    size = _encode_chunks(addresses, row_count, content, chunk_index)
    return content[:size], chunk_index


@compile_cached()
def _encode_chunks(
    addresses: NDArray[np.intp], row_count: int, content: Bytes, chunk_index: NDArray[np.uint64]
) -> int:
    size = 0
    for index in range(len(addresses)):
        pointer = convert_address(addresses[index, 0])
        if addresses[index, 1] == 1:
            chunk = _encode_codes(numba.carray(pointer, row_count, np.uint8), content[size:])
        else:
            chunk = _encode_words(numba.carray(pointer, row_count, np.uint32), content[size:])
        chunk_index[index, 0], chunk_index[index, 1] = len(chunk), _compute_checksum(chunk)
        size += len(chunk)
    return size


def read_chunks(
    descriptor: int, locations: NDArray[np.uint64], is_discrete: NDArray[np.bool_], row_count: int
) -> PackedBlock:
    """Read and verify the chunks whose (offset, size, checksum) are the rows of `locations`.

    Stops before the first chunk that is unreadable or altered. All the work is one call without the
    interpreter lock: handing the lock over for every chunk made 8 threads slower than one.
    """
    buffer = allocate_array((int(locations[:, 1].sum()),), np.uint8)
    layouts = np.zeros(len(locations), LAYOUT_DTYPE)
    valid_count = _read_chunks(descriptor, locations, is_discrete, buffer, layouts)
    return PackedBlock(row_count, layouts[:valid_count], [buffer])


@compile_cached()
def _read_chunks(
    descriptor: int,
    locations: NDArray[np.uint64],
    is_discrete: NDArray[np.bool_],
    buffer: Bytes,
    layouts: NDArray[np.void],
) -> int:
    start = 0
    for index in range(len(locations)):
        chunk, layout = buffer[start : start + np.intp(locations[index, 1])], layouts[index]
        size = _pread(descriptor, chunk.ctypes, len(chunk), np.int64(locations[index, 0]))
        if size != len(chunk) or _compute_checksum(chunk) != locations[index, 2]:
            return index
        layout.bit_width, parameter = chunk.view(np.uint32)[0], chunk.view(np.uint32)[1]
        layout.address, layout.is_discrete = np.int64(chunk.ctypes.data) + _HEADER_SIZE, is_discrete[index]
        if is_discrete[index]:
            layout.code_offset = parameter
        else:
            layout.value_address, layout.value_count = layout.address, parameter
            layout.address += 4 * layout.value_count
        start += size
    return len(locations)


@compile_shared_subroutine
def _compute_checksum(chunk: Bytes) -> np.uint64:
    """Any change within one 64-bit word changes the sum; other damage escapes with probability 2**-64."""
    words = chunk.view(np.uint64)
    checksum = np.uint64(0)
    for index in range(len(words)):
        checksum += mix_bits(words[index] + np.uint64(index + 1) * np.uint64(_GOLDEN_RATIO))
    return checksum


@compile_shared_subroutine
def _start_chunk(buffer: Bytes, bit_width: int, parameter: int, content_size: int) -> Bytes:
    """Return the start of `buffer`, with a header and zeros."""
    chunk = buffer[: _HEADER_SIZE + (content_size + 7) // 8 * 8]
    for index in range(len(chunk)):
        chunk[index] = 0
    chunk.view(np.uint32)[0], chunk.view(np.uint32)[1] = bit_width, parameter
    return chunk


@compile_shared_subroutine
def _encode_codes(codes: Bytes, buffer: Bytes) -> Bytes:
    """Byte i holds rows i, i + byte_count, i + 2 * byte_count and so on, so that the loops vectorize."""
    # Adding 1 wraps the missing code, 255, to 0, next to the first level.
    least, greatest = np.uint8(255), np.uint8(0)
    for row in range(len(codes)):
        shifted = np.uint8(codes[row] + 1)
        least, greatest = min(least, shifted), max(greatest, shifted)
    bit_width = 1
    while (int(greatest) - int(least)) >> bit_width:
        bit_width *= 2
    offset = (int(least) + 255) % 256
    chunk = _start_chunk(buffer, bit_width, offset, (len(codes) * bit_width + 7) // 8)
    packed = chunk[_HEADER_SIZE:]
    for plane_index in range(8 // bit_width):
        plane = codes[plane_index * len(packed) : (plane_index + 1) * len(packed)]
        shift = (plane_index * bit_width) & 7
        for index in range(len(plane)):
            packed[index] |= (plane[index] - offset) % 256 << shift
    return chunk


@compile_shared_subroutine
def _encode_words(words: Words, buffer: Bytes) -> Bytes:
    distinct, indices = _index_words(words)
    if len(distinct) == 0:
        chunk = _start_chunk(buffer, 32, 0, 4 * len(words))
        _copy_values(words, chunk[_HEADER_SIZE:].view(np.uint32))
        return chunk
    bit_width = 8 if len(distinct) <= 256 else 16
    chunk = _start_chunk(buffer, bit_width, len(distinct), 4 * len(distinct) + len(words) * bit_width // 8)
    _copy_values(distinct, chunk[_HEADER_SIZE:].view(np.uint32))
    stored_indices = chunk[_HEADER_SIZE + 4 * len(distinct) :]
    if bit_width == 8:
        _copy_values(indices, stored_indices)
    else:
        _copy_values(indices, stored_indices.view(np.uint16))
    return chunk


@numba.njit(inline="always")
def _copy_values(source: Column, destination: Column) -> None:
    """Slice assignment compiles several times slower than this loop."""
    for index in range(len(source)):
        destination[index] = source[index]


@compile_shared_subroutine
def _index_words(words: Words) -> tuple[Words, Column]:
    """Return the distinct words and each row's index among them, or no words if there are too many."""
    # An open-addressing table of indices into `distinct`, counted from 1.
    slots = np.zeros(1 << _HASH_BITS, np.uint16)
    distinct = np.empty(MAX_VALUE_COUNT + 1, np.uint32)
    indices = np.empty(len(words), np.uint16)
    distinct_count = 0
    for row in range(len(words)):
        word = words[row]
        slot = (np.uint64(word) * np.uint64(_GOLDEN_RATIO)) >> np.uint64(64 - _HASH_BITS)
        while slots[slot] != 0 and distinct[slots[slot]] != word:
            slot = (slot + np.uint64(1)) & np.uint64((1 << _HASH_BITS) - 1)
        if slots[slot] == 0:
            if distinct_count == MAX_VALUE_COUNT:
                return distinct[:0], indices
            distinct_count += 1
            slots[slot] = distinct_count
            distinct[distinct_count] = word
        indices[row] = slots[slot] - 1
    return distinct[1 : distinct_count + 1], indices
