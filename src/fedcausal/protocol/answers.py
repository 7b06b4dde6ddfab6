"""Answers: the only data-derived values that leave a site."""

from collections.abc import Sequence
from typing import Protocol

import msgspec

from fedcausal.protocol.encoding import Arrays, compute_digest, encode_canonical
from fedcausal.protocol.queries import Query

ANSWER_FORMAT_VERSION = 1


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


def encode_signed_content(key: AnswerKey, body: bytes) -> bytes:
    return encode_canonical(["fedcausal answer", ANSWER_FORMAT_VERSION, key, compute_digest(body)])


class AnswerSource(Protocol):
    def get_answers(self, keys: Sequence[AnswerKey]) -> list[Arrays]:
        """Return the decoded body of each answer, in order. One call is one round trip to all sites.

        Block until every answer is available, or raise. A result is never partial.
        """
