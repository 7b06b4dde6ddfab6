"""Rewrites evidence that no search is using into fewer and smaller segments. No test or answer changes."""

import asyncio
from collections.abc import Sequence

from fedcausal.coordinator.state.commands.searches import PackTests
from fedcausal.coordinator.state.commands.sites import PackAnswers
from fedcausal.coordinator.state.records import State
from fedcausal.coordinator.state.store import Writer
from fedcausal.coordinator.storage.answer_segments import decode_answer_segment, encode_answer_segment
from fedcausal.coordinator.storage.segment_packs import encode_pack
from fedcausal.protocol.answers import SignedAnswer
from fedcausal.protocol.encoding import compute_digest

# Seconds after a roster's last search. Until then it is likely to be searched again.
PACK_DELAY = 86400.0
# Of the input. It bounds the leader's memory, and the time that other entries wait behind the result.
_MAX_PACK_BYTES = 32 << 20
# Keeps the command, which lists their digests, under the payload limit.
_MAX_PACKED_SEGMENT_COUNT = 10_000


def list_cold_rosters(state: State) -> list[str]:
    """Return the rosters of earlier searches that have unpacked segments. Other rosters expire instead."""
    retained = {version for search in state.searches.values() for version in search.status.roster_versions}
    in_use = {
        search.status.roster_version
        for search in state.searches.values()
        if (search.status.finished_at or state.clock) > state.clock - PACK_DELAY
    }
    if official := next(state.iterate_official_searches(), None):
        in_use.add(official.status.roster_version)
    cold = retained - in_use
    return [
        version
        for version, roster in state.rosters.items()
        if version in cold and roster.pack_count < len(roster.test_segments)
    ]


def list_cold_cohorts(state: State, site_name: str) -> list[str]:
    site = state.sites[site_name]
    offered_ids = set(site.offer.cohort_ids if site.offer else ())
    return [
        cohort_id
        for cohort_id, cohort in site.cohorts.items()
        if not cohort.is_packed
        and 1 < len(cohort.answer_segments) <= _MAX_PACKED_SEGMENT_COUNT
        and cohort.answer_byte_count <= _MAX_PACK_BYTES
        and cohort_id not in offered_ids
    ]


async def pack_tests(writer: Writer, roster_version: str) -> None:
    store = writer.store
    while (roster := store.state.get_roster(roster_version)).pack_count < len(roster.test_segments):
        digests = roster.test_segments[roster.pack_count : store.state.find_pack_limit(roster_version)]
        segments: list[bytes] = []
        byte_count = 0
        for digest in digests[:_MAX_PACKED_SEGMENT_COUNT]:
            segments.append(await store.log.read_segment(digest))
            byte_count += len(segments[-1])
            if byte_count >= _MAX_PACK_BYTES:
                break
        pack = await asyncio.to_thread(encode_pack, segments)
        digest = await asyncio.to_thread(compute_digest, pack)
        await writer.commit(PackTests(roster_version, tuple(digests[: len(segments)]), digest), pack, digest)


async def pack_answers(writer: Writer, site_name: str, cohort_id: str) -> None:
    digests = tuple(writer.store.state.sites[site_name].cohorts[cohort_id].answer_segments)
    segments = [await writer.store.log.read_segment(digest) for digest in digests]
    merged = await asyncio.to_thread(_merge_answer_segments, segments)
    digest = await asyncio.to_thread(compute_digest, merged)
    await writer.commit(PackAnswers(site_name, cohort_id, digests, digest), merged, digest)


def _merge_answer_segments(segments: Sequence[bytes]) -> bytes:
    answers: dict[str, SignedAnswer] = {}
    for segment in segments:
        for query_id, answer in decode_answer_segment(segment).items():
            answers.setdefault(query_id, answer)
    return encode_answer_segment(answers)
