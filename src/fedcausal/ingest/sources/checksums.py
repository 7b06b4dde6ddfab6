"""Computes the checksums that sidecars state."""

import hashlib
import struct
import zlib
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedcausal.numerics.compilation import compile_kernel

HADOOP_MAGIC = b"crc\0"
# By the length of the hexadecimal digest, the most common first.
_ALGORITHMS = {
    32: ["md5"],
    40: ["sha1"],
    56: ["sha224"],
    64: ["sha256", "sha3_256", "blake2b"],
    96: ["sha384"],
    128: ["sha512", "blake2b", "sha3_512"],
}
_REVERSED_BITS = bytes(int(f"{byte:08b}"[::-1], 2) for byte in range(256))


def has_digest(read_chunks: Callable[[], Iterable[bytes]], digest: str, byte_count: int | None) -> bool:
    """The length of `digest` gives the algorithm. A short one is a CRC-32, or with `byte_count` cksum's."""
    if len(digest) in _ALGORITHMS:
        for name in _ALGORITHMS[len(digest)]:
            state = (
                hashlib.blake2b(digest_size=len(digest) // 2)
                if name == "blake2b"
                else hashlib.new(name, usedforsecurity=False)
            )
            for chunk in read_chunks():
                state.update(chunk)
            if state.hexdigest() == digest:
                return True
        return False
    if byte_count is not None:
        return _compute_posix_checksum(read_chunks(), byte_count) == int(digest)
    checksum = 0
    for chunk in read_chunks():
        checksum = zlib.crc32(chunk, checksum)
    return checksum == int(digest, 16)


def _compute_posix_checksum(chunks: Iterable[bytes], byte_count: int) -> int:
    """It is zlib's CRC with reversed bits and an initial value of 0, over the content and its size."""
    checksum = 0xFFFFFFFF
    for chunk in chunks:
        checksum = zlib.crc32(chunk.translate(_REVERSED_BITS), checksum)
    size = byte_count.to_bytes((byte_count.bit_length() + 7) // 8, "little")
    return int(f"{zlib.crc32(size.translate(_REVERSED_BITS), checksum):032b}"[::-1], 2)


def has_sum_output(
    read_chunks: Callable[[], Iterable[bytes]], digest: str, block_count: int, byte_count: int
) -> bool:
    """Compare with BSD's `sum`, which counts blocks of 1,024 bytes, and System V's, which counts 512."""
    expected = int(digest) if digest.isdecimal() else -1
    if block_count == -(-byte_count // 512):
        checksum = sum(int(np.frombuffer(chunk, np.uint8).sum()) for chunk in read_chunks()) % 2**32
        while checksum > 0xFFFF:
            checksum = (checksum & 0xFFFF) + (checksum >> 16)
        if checksum == expected:
            return True
    if block_count != -(-byte_count // 1024):
        return False
    checksum = 0
    for chunk in read_chunks():
        checksum = _extend_bsd_checksum(checksum, np.frombuffer(chunk, np.uint8))
    return checksum == expected


@compile_kernel
def _extend_bsd_checksum(checksum: int, content: NDArray[np.uint8]) -> int:
    for byte in content:
        checksum = ((checksum >> 1) + ((checksum & 1) << 15) + byte) & 0xFFFF
    return checksum


def has_hadoop_checksums(path: Path, expected: bytes) -> bool:
    """`expected` is the content of .NAME.crc: HADOOP_MAGIC, the size of a chunk, and each chunk's CRC-32."""
    chunk_size, actual = int.from_bytes(expected[4:8]), bytearray(expected[:8])
    with path.open("rb") as file:
        for chunk in iter(partial(file.read, min(chunk_size, path.stat().st_size)), b""):
            actual += struct.pack(">I", zlib.crc32(chunk))
    return actual == expected
