"""Answers: the only data-derived values that leave a site."""

from collections.abc import Sequence
from functools import lru_cache
from typing import Protocol

import msgspec

from fedcausal.protocol.encoding import Arrays, compute_digest, encode_canonical
from fedcausal.protocol.queries import Query, encode_canonical_query

ANSWER_FORMAT_VERSION = 1

_QUERY_DECODER: msgspec.msgpack.Decoder[Query] = msgspec.msgpack.Decoder(Query)
# Every site repeats the same query of a round, which can take 50 ms to decode.
_decode_large_query = lru_cache(2)(_QUERY_DECODER.decode)
_MIN_CACHED_QUERY_BYTES = 4096


class AnswerKey(msgspec.Struct, frozen=True):
    site: str
    cohort_id: str
    query: Query


class SignedAnswer(msgspec.Struct, frozen=True):
    """Sent and stored as MessagePack."""

    key: AnswerKey
    # `encode_arrays` of the released values.
    body: bytes
    # The site's Ed25519 signature of `encode_signed_content(key, body)`.
    signature: bytes
    format_version: int = ANSWER_FORMAT_VERSION


class _RawKey(msgspec.Struct):
    site: str
    cohort_id: str
    query: msgspec.Raw


class _RawAnswer(msgspec.Struct):
    """A `SignedAnswer` whose query is still encoded."""

    key: _RawKey
    body: bytes
    signature: bytes
    format_version: int = ANSWER_FORMAT_VERSION

    def decode_query(self) -> SignedAnswer:
        is_large = len(self.key.query) >= _MIN_CACHED_QUERY_BYTES
        query = (_decode_large_query if is_large else _QUERY_DECODER.decode)(bytes(self.key.query))
        key = AnswerKey(self.key.site, self.key.cohort_id, query)
        return SignedAnswer(key, self.body, self.signature, self.format_version)


def decode_answers(content: bytes | msgspec.Raw) -> list[SignedAnswer]:
    """Decode a MessagePack list. The answers to a round share one query object."""
    return [item.decode_query() for item in msgspec.msgpack.decode(content, type=list[_RawAnswer])]


def encode_signed_content(key: AnswerKey, body: bytes) -> bytes:
    raw_key = _RawKey(key.site, key.cohort_id, msgspec.Raw(encode_canonical_query(key.query)))
    return encode_canonical(["fedcausal answer", ANSWER_FORMAT_VERSION, raw_key, compute_digest(body)])


class AnswerSource(Protocol):
    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        """Return the decoded body of each answer, in order. One call is one round trip to all sites.

        Block until every answer is available, or raise. A result is never partial.
        """
