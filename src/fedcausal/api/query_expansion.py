"""Bounds the memory of a query that a site sends back with its answer, before that query is decoded.

A site encodes a number in 9 bytes, which take 32 in memory. An integer in its place can have 1 byte.
"""

from functools import lru_cache
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Raw

from fedcausal.protocol import family_queries
from fedcausal.protocol.errors import InputError

# Of a part's size in the encoding that every site uses, to its size in the message.
_MAX_SIZE_RATIO = 1.5


class _QueryParts(msgspec.Struct):
    """The fields of a `FamilyQuery` that can be large."""

    features: Annotated[tuple[Raw, ...], Meta(max_length=family_queries.MAX_FEATURE_COUNT)] = ()
    packed_families: Annotated[tuple[Raw, ...], Meta(max_length=family_queries.MAX_FAMILY_COUNT)] = ()


_FEATURE_DECODER: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(family_queries.Feature)
_FAMILY_DECODER = msgspec.msgpack.Decoder(family_queries.PackedFamily)


# Every site repeats the same query of a round.
@lru_cache(2)
def check_query_expansion(encoded_query: bytes) -> None:
    """Decode one part at a time. Raise InputError or msgspec.DecodeError."""
    parts = msgspec.msgpack.decode(encoded_query, type=_QueryParts)
    for items, decoder in ((parts.features, _FEATURE_DECODER), (parts.packed_families, _FAMILY_DECODER)):
        for item in items:
            if (size := len(msgspec.msgpack.encode(decoder.decode(item)))) > _MAX_SIZE_RATIO * len(item):
                raise InputError(f"a part of the query has {len(item)} bytes, but {size} with 64-bit numbers")
