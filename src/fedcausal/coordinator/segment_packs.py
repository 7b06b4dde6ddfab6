"""A pack is a run of test segments, compressed without loss and stored as one segment."""

import zlib
from collections.abc import Iterable, Iterator

import msgspec

from fedcausal.protocol.encoding import check_format_version

PACK_FORMAT_VERSION = 1
# No MessagePack value, and so no test segment, starts with this byte.
_PREFIX = b"\xc1"


class _Pack(msgspec.Struct, array_like=True):
    format_version: int
    compressed_segments: list[bytes]


def encode_pack(segments: Iterable[bytes]) -> bytes:
    return _PREFIX + msgspec.msgpack.encode(_Pack(PACK_FORMAT_VERSION, list(map(zlib.compress, segments))))


def unpack_segments(contents: Iterable[bytes]) -> Iterator[bytes]:
    """Yield the original segments of each pack, and any other segment as it is."""
    for content in contents:
        if content.startswith(_PREFIX):
            pack = msgspec.msgpack.decode(memoryview(content)[len(_PREFIX) :], type=_Pack)
            check_format_version("pack of test segments", pack.format_version, PACK_FORMAT_VERSION)
            yield from map(zlib.decompress, pack.compressed_segments)
        else:
            yield content
