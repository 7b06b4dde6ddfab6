"""The stored form of one cohort's signed answers."""

from collections.abc import Mapping

import msgspec

from fedcausal.protocol.answers import SignedAnswer, decode_answers
from fedcausal.protocol.encoding import check_format_version

ANSWER_SEGMENT_FORMAT_VERSION = 1


class _AnswerSegment(msgspec.Struct, array_like=True):
    format_version: int
    query_ids: list[str]
    # A list of SignedAnswer, aligned with `query_ids`.
    answers: msgspec.Raw


class AnswerOrigin(msgspec.Struct, frozen=True):
    site: str
    cohort_id: str


class AnswerBody(msgspec.Struct, frozen=True):
    """A `SignedAnswer` without its query, which takes longer to decode than the rest."""

    key: AnswerOrigin
    body: bytes


def encode_answer_segment(answers: Mapping[str, SignedAnswer]) -> bytes:
    """`answers` is keyed by query id."""
    encoded = msgspec.Raw(msgspec.msgpack.encode(list(answers.values())))
    return msgspec.msgpack.encode(_AnswerSegment(ANSWER_SEGMENT_FORMAT_VERSION, list(answers), encoded))


def decode_query_ids(content: bytes | memoryview) -> list[str]:
    return _decode_segment(content).query_ids


def decode_answer_segment(content: bytes | memoryview) -> dict[str, SignedAnswer]:
    segment = _decode_segment(content)
    return dict(zip(segment.query_ids, decode_answers(segment.answers), strict=True))


def decode_answer_bodies(content: bytes | memoryview) -> dict[str, AnswerBody]:
    segment = _decode_segment(content)
    answers = msgspec.msgpack.decode(segment.answers, type=list[AnswerBody])
    return dict(zip(segment.query_ids, answers, strict=True))


def _decode_segment(content: bytes | memoryview) -> _AnswerSegment:
    segment = msgspec.msgpack.decode(content, type=_AnswerSegment)
    check_format_version("answer segment", segment.format_version, ANSWER_SEGMENT_FORMAT_VERSION)
    return segment
