"""Applies log entries to the state. No I/O but logging, no clock and no randomness."""

import functools
import logging
import operator
from collections.abc import Callable
from typing import Any

import msgspec

from fedcausal.api.audit import AuditEntry
from fedcausal.coordinator.state.cold_segments import collect_cold_segments
from fedcausal.coordinator.state.commands import (
    administration,
    explanations,
    fits,
    plans,
    populations,
    rollbacks,
    searches,
    sessions,
    signatures,
    sites,
    studies,
    webhooks,
)
from fedcausal.coordinator.state.commands.base import Command
from fedcausal.coordinator.state.log_history import (
    build_history_mark,
    check_no_rollback,
    contradicts_history,
    record_entry,
    record_search_event,
)
from fedcausal.coordinator.state.records import READABLE_FORMAT_VERSIONS, STATE_FORMAT_VERSION, State
from fedcausal.coordinator.state.studies import edit_study
from fedcausal.coordinator.state.write_order import (
    WriteRequest,
    check_not_refused,
    check_write_order,
    record_write,
)
from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.protocol.study_names import DEFAULT_STUDY
from fedcausal.replication.interface import LiveSegments

logger = logging.getLogger(__name__)

_MAX_AUDITED_WRITE_COUNT = 1000
_COMMAND_TYPES = [
    value
    for module in (
        administration,
        explanations,
        fits,
        plans,
        populations,
        rollbacks,
        searches,
        sessions,
        signatures,
        sites,
        studies,
        webhooks,
    )
    for value in vars(module).values()
    if isinstance(value, type) and issubclass(value, Command) and value is not Command
]
_COMMAND_DECODER: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(
    functools.reduce(operator.or_, _COMMAND_TYPES)
)
_WitnessedSearchCommand = searches.SubmitSearch | searches.SubmitScheduledSearch | searches.PublishGraph


class _Entry(msgspec.Struct, array_like=True):
    format_version: int
    # By the leader's clock.
    time: float
    # The segments that were appended with the entry.
    segments: tuple[str, ...]
    command: msgspec.Raw
    # From format 4, for the command of an analyst or admin.
    request: WriteRequest | None = None
    # From format 9, for the command of a user.
    audit_entry: AuditEntry | None = None
    # From format 9: the study to whose view the command applies.
    study_name: str = DEFAULT_STUDY


class _Versioned(msgspec.Struct):
    format_version: int


def encode_entry(
    command: Command,
    time: float,
    segments: tuple[str, ...] = (),
    format_version: int = STATE_FORMAT_VERSION,
    request: WriteRequest | None = None,
    audit_entry: AuditEntry | None = None,
    study_name: str = DEFAULT_STUDY,
) -> bytes:
    try:
        encoded_command = msgspec.Raw(msgspec.msgpack.encode(command))
        # An entry that cannot be decoded would stop every replica, at every start.
        _COMMAND_DECODER.decode(encoded_command)
    except (msgspec.ValidationError, OverflowError, UnicodeError) as error:
        raise InputError(f"{type(command).__name__} has an invalid value: {error}") from error
    request = request if format_version >= 4 else None
    audit_entry = audit_entry if format_version >= 9 else None
    return msgspec.msgpack.encode(
        _Entry(format_version, time, segments, encoded_command, request, audit_entry, study_name)
    )


def encode_state(state: State) -> bytes:
    return msgspec.msgpack.encode(state)


def decode_state(snapshot: bytes) -> State:
    version = msgspec.msgpack.decode(snapshot, type=_Versioned).format_version
    _check_readable("coordinator state", version)
    return msgspec.msgpack.decode(snapshot, type=State)


def _check_readable(name: str, format_version: int) -> None:
    if format_version not in READABLE_FORMAT_VERSIONS:
        check_format_version(name, format_version, STATE_FORMAT_VERSION)


class CoordinatorStateMachine:
    """Implements `fedcausal.replication.interface.StateMachine`."""

    def __init__(self, on_change: Callable[[], None] = lambda: None) -> None:
        # Empty until the first snapshot is restored.
        self.state = State(dictionary_digest="", identities={}, sites={}, replica_urls={})
        self._on_change = on_change
        self._live_segments: LiveSegments | None = None
        self._cold_segments: frozenset[str] | None = None
        # Applying the entries to the snapshot gives `state`. The log's compaction bounds their size.
        self._snapshot = encode_state(self.state)
        self._later_entries: list[tuple[int, bytes]] = []

    def apply(self, slot: int, payload: bytes) -> FedcausalError | None:
        """Return the error of a refused command."""
        entry = msgspec.msgpack.decode(payload, type=_Entry)
        _check_readable(f"log entry {slot}", entry.format_version)
        self.state.clock = entry.time
        if self.state.format_version == 1:
            self.state.retention_clock = entry.time
        command = _COMMAND_DECODER.decode(entry.command)
        self._later_entries.append((slot, payload))
        try:
            with edit_study(self.state, entry.study_name) as view:
                _apply_command(view, command, entry.request, entry.audit_entry)
        except FedcausalError as error:
            return error
        except (LookupError, ArithmeticError, ValueError) as error:
            # It recurs on every replica and in every replay, so stopping would end the cluster for good.
            logger.exception("command failed", extra={"slot": slot, "command": type(command).__name__})
            if self.state.format_version >= 5:
                self._undo_last_entry()
            self._handle_change()
            return FedcausalError(f"{type(command).__name__} had an internal error: {error!r}")
        self.state.unsealed_segments.update(entry.segments)
        if self.state.format_version >= 7:
            record_entry(self.state.log, payload)
            if isinstance(command, _WitnessedSearchCommand):
                record_search_event(view, command.search_id)
        self._handle_change()
        return None

    def _undo_last_entry(self) -> None:
        """Discard the changes that a command made before its internal error."""
        clock, entries = self.state.clock, self._later_entries[:-1]
        self.restore_snapshot(self._snapshot)
        for slot, payload in entries:
            self.apply(slot, payload)
        self.state.clock = clock
        self.create_snapshot()

    def create_snapshot(self) -> bytes:
        self._snapshot, self._later_entries = encode_state(self.state), []
        return self._snapshot

    def restore_snapshot(self, snapshot: bytes) -> None:
        self.state, self._snapshot, self._later_entries = decode_state(snapshot), snapshot, []
        self._handle_change()

    def get_live_segments(self) -> LiveSegments:
        self._live_segments = self._live_segments or _classify_segments(self.state)
        return self._live_segments

    def get_cold_segments(self) -> frozenset[str]:
        if self._cold_segments is None:
            self._cold_segments = self.get_live_segments().archive & collect_cold_segments(self.state)
        return self._cold_segments

    def has_lost_writes(self) -> bool:
        return self.state.log.rollback is not None

    def get_history_mark(self) -> bytes:
        return build_history_mark(self.state.log)

    def contradicts_history(self, history_mark: bytes) -> bool:
        return contradicts_history(self.state.log, history_mark)

    def _handle_change(self) -> None:
        self._live_segments = self._cold_segments = None
        self._on_change()


def _apply_command(
    state: State, command: Command, request: WriteRequest | None, audit_entry: AuditEntry | None
) -> None:
    """A request whose key is known has been applied, so it succeeds without an effect."""
    if not command.is_allowed_after_rollback:
        check_no_rollback(state)
    if request is None:
        command.apply(state)
    elif request.key in state.writes.request_keys:
        return
    else:
        paths = (request.path, *command.list_affected_paths())
        check_write_order(state.writes, request, paths)
        if state.format_version >= 5:
            check_not_refused(state.writes, request)
        command.apply(state)
        record_write(state.writes, request, paths)
    if audit_entry:
        state.audited_writes.append(audit_entry)
        del state.audited_writes[:-_MAX_AUDITED_WRITE_COUNT]


def _classify_segments(state: State) -> LiveSegments:
    """The official graph and the sites' consent stay hot, so that a replica can serve it without a peer."""
    if not state.dictionary_digest:
        return LiveSegments()
    live = state.collect_live_segments()
    hot = live & state.unsealed_segments
    for study in map(state.select_study, state.list_study_names()):
        hot |= {study.dictionary_digest, *(site.offer.digest for site in study.sites.values() if site.offer)}
        official = next(study.iterate_official_searches(), None)
        if official and official.publication and official.status.roster_version:
            hot |= {official.publication.graph_digest, study.rosters[official.status.roster_version].digest}
    live -= hot
    return LiveSegments(frozenset(hot), frozenset(live))
