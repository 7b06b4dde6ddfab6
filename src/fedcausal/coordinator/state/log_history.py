"""Decides whether a witnessed position is a part of this cluster's history. No I/O.

Compaction deletes the entries themselves, so the state keeps a prefix of a hash chain for each one.
"""

import hashlib
import time
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache

import msgspec

from fedcausal.coordinator.state.records import Identity, LogHistory, Rollback, State
from fedcausal.graph.phrases import join_some_names
from fedcausal.protocol.errors import UnavailableError
from fedcausal.protocol.log_position import LogPosition, SearchEvent
from fedcausal.protocol.study_names import qualify_search_id, split_search_id

# A diverged log escapes one witness with a probability of 2^-32.
_DIGEST_BYTES = 4
_INDEX_BYTES = 8
# A receipt for all of them fits a response header, even with the longest ids.
_MAX_RECENT_EVENT_COUNT = 64

ROLLBACK_SUMMARY = "the replicas have lost confirmed writes"
ROLLBACK_REMEDY = (
    "The cluster confirms no write until the operator starts the replicas from their newest disks, or "
    "accepts the loss with `fedcausal cluster accept-rollback`"
)


def count_entries(history: LogHistory) -> int:
    return len(history.entry_digests) // _DIGEST_BYTES


def record_entry(history: LogHistory, payload: bytes) -> None:
    history.head_digest = hashlib.sha256(history.head_digest + payload).digest()
    history.entry_digests += history.head_digest[:_DIGEST_BYTES]


def record_search_event(state: State, search_id: str) -> None:
    """Record that the last entry submitted or published the search."""
    if search := state.searches.get(search_id):
        graph_digest = search.publication.graph_digest if search.publication else ""
        qualified_id = qualify_search_id(state.study_name, search_id)
        event = SearchEvent(count_entries(state.log), qualified_id, search.status.submitted_at, graph_digest)
        state.log.recent_events.append(event)
        del state.log.recent_events[:-_MAX_RECENT_EVENT_COUNT]


def build_position(state: State) -> LogPosition:
    history, digest = state.log, state.log.head_digest[:_DIGEST_BYTES]
    return LogPosition(
        history.generation,
        count_entries(history),
        digest,
        state.clock,
        compute_identities_digest(state),
        state.get_revocations(),
    )


def compute_identities_digest(state: State) -> bytes:
    """Each log entry needs it, and few change it. At 500 sites the encoding takes a tenth of the time."""
    return _digest_identities(msgspec.msgpack.encode((state.identities, state.memberships)))


@lru_cache(1)
def _digest_identities(encoded: bytes) -> bytes:
    """Witnesses keep the digests of earlier releases, so it has a fixed list of fields."""
    items, memberships = msgspec.msgpack.decode(
        encoded, type=tuple[dict[str, Identity], dict[str, list[str]]]
    )
    identities = {
        name: {"role": item.role, "token_hash": item.token_hash, "is_suspended": item.is_suspended}
        for name, item in items.items()
    }
    content = (identities, memberships) if memberships else identities
    return hashlib.sha256(msgspec.msgpack.encode(content)).digest()[:_DIGEST_BYTES]


def contains_position(history: LogHistory, position: LogPosition) -> bool:
    return (
        position.generation == history.generation
        and position.index <= count_entries(history)
        and _get_entry_digest(history, position.index) == position.digest
    )


def build_history_mark(history: LogHistory) -> bytes:
    """Return the position that replicas compare among themselves: the digest, followed by the index."""
    return history.head_digest[:_DIGEST_BYTES] + count_entries(history).to_bytes(_INDEX_BYTES)


def contradicts_history(history: LogHistory, history_mark: bytes) -> bool:
    digest, index = history_mark[:-_INDEX_BYTES], int.from_bytes(history_mark[-_INDEX_BYTES:])
    return index <= count_entries(history) and _get_entry_digest(history, index) != digest


def _get_entry_digest(history: LogHistory, index: int) -> bytes:
    """Index 0 has an empty digest."""
    return bytes(history.entry_digests[max(0, index - 1) * _DIGEST_BYTES : index * _DIGEST_BYTES])


def needs_report(history: LogHistory, position: LogPosition | None) -> bool:
    """Return whether the history neither contains `position`, nor records the loss of one as new."""
    if position is None or contains_position(history, position):
        return False
    return history.rollback is None or position.is_after(history.rollback.position)


def select_lost_events(state: State, events: Iterable[SearchEvent]) -> list[SearchEvent]:
    """Return the events, from a witness and oldest first, whose search or graph `state` does not have."""
    events_by_id = defaultdict(list)
    for event in dict.fromkeys(events):
        events_by_id[event.search_id].append(event)
    return [
        event
        for same_id in events_by_id.values()
        # The id of a search that was deleted without a graph can be used again.
        for event in [item for item in same_id if item.graph_digest] or same_id[-1:]
        if not _contains_event(state, event)
    ]


def _contains_event(state: State, event: SearchEvent) -> bool:
    study_name, search_id = split_search_id(event.search_id)
    if study_name not in state.list_study_names():
        return event.search_id in state.retired_search_ids
    if (search := (state := state.select_study(study_name)).searches.get(search_id)) is None:
        return search_id in state.retired_search_ids
    if event.graph_digest:
        return search.publication is not None and search.publication.graph_digest == event.graph_digest
    return search.status.submitted_at == event.submitted_at


def check_no_rollback(state: State) -> None:
    if state.log.rollback:
        raise UnavailableError(describe_rollback(state.log.rollback))


def describe_loss(rollback: Rollback) -> str:
    position = rollback.position
    date = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(position.time))
    witness = repr(rollback.witness) if rollback.witness else "a client with an unknown token"
    own_log = (
        f"ends at write {rollback.entry_count}"
        if rollback.entry_count < position.index
        else "has another write with that number"
    )
    parts = [
        f"{ROLLBACK_SUMMARY}: {witness} has seen write {position.index} of {date}, but their log {own_log}"
    ]
    if rollback.lost_search_ids:
        parts.append(f"Lost searches or graphs: {join_some_names(rollback.lost_search_ids)}")
    if rollback.has_lost_tokens:
        parts.append("The identities or their tokens differ from those at that write")
    return ". ".join(parts)


def describe_rollback(rollback: Rollback) -> str:
    return f"{describe_loss(rollback)}. {ROLLBACK_REMEDY}"
