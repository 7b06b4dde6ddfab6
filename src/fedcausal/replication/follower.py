"""A replica's state while it accepts the entries of one ballot."""

from fedcausal.replication.log import Log, SegmentIndex
from fedcausal.replication.records import Accept, Accepted, Entry, Snapshot, Standing


class Follower:
    """Stages received entries, and moves each into the log once its segments are durable."""

    def __init__(self, leader_id: str, log: Log, segments: SegmentIndex) -> None:
        self.leader_id = leader_id
        self.gate_slot: int | None = None
        self._log = log
        self._segments = segments
        self._matched_slot = log.chosen_slot
        self._received_slot = log.chosen_slot
        self._leader_chosen_slot = 0
        self._staged_entries: dict[int, Entry] = {}
        self._staged_snapshot: Snapshot | None = None
        self._sequence = 0
        self._has_gap = False
        self._leader_snapshot_id: tuple[int, str | None] = (0, None)
        self._last_reply: Accepted | None = None

    def receive_accept(self, message: Accept, boot_id: int) -> None:
        self._leader_chosen_slot = max(self._leader_chosen_slot, message.chosen_slot)
        if message.gate is not None and message.gate[0] == boot_id:
            self.gate_slot = message.gate[1]
        if self._log.has_position(message.previous_position):
            self._skip_to(message.previous_position[1])
        snapshot = message.snapshot
        if snapshot is not None and snapshot.slot > self._matched_slot:
            if self._staged_snapshot is None or snapshot.slot >= self._staged_snapshot.slot:
                self._staged_snapshot = snapshot
            self._received_slot = max(self._received_slot, snapshot.slot)
        previous_slot = message.previous_position[1]
        if message.sequence > self._sequence:
            self._sequence = message.sequence
            self._has_gap = previous_slot > self._received_slot
            self._leader_snapshot_id = message.snapshot_id
        if previous_slot <= self._received_slot:
            for entry in message.entries[self._received_slot - previous_slot :]:
                self._received_slot += 1
                self._staged_entries[self._received_slot] = entry

    def _skip_to(self, slot: int) -> None:
        """Record that the log equals the leader's up to `slot`."""
        if slot > self._matched_slot:
            self._matched_slot = slot
            self._received_slot = max(self._received_slot, slot)
            self._staged_entries = {key: entry for key, entry in self._staged_entries.items() if key > slot}

    def _has_segments(self, digests: tuple[str, ...], slot: int) -> bool:
        is_chosen = slot <= self._leader_chosen_slot
        return all(self._segments.is_settled(digest, is_chosen=is_chosen) for digest in digests)

    def accept_staged(self) -> None:
        log, snapshot = self._log, self._staged_snapshot
        if snapshot is not None and snapshot.slot > self._matched_slot:
            has_state = snapshot.state_digest is None or snapshot.state_digest in self._segments.durable
            if has_state and self._has_segments(snapshot.hot_segments, snapshot.slot):
                log.install_snapshot(snapshot)
                self._skip_to(snapshot.slot)
        else:
            self._staged_snapshot = None
        while (entry := self._staged_entries.get(self._matched_slot + 1)) is not None:
            if not self._has_segments(entry.segments, self._matched_slot + 1):
                break
            self._matched_slot += 1
            del self._staged_entries[self._matched_slot]
            if not log.has_position((entry.ballot, self._matched_slot)):
                if log.last_slot >= self._matched_slot:
                    log.truncate(self._matched_slot - 1)
                log.append(entry)
        log.chosen_slot = max(log.chosen_slot, min(self._leader_chosen_slot, self._matched_slot))

    def list_staged_segments(self) -> list[str]:
        digests = [digest for entry in self._staged_entries.values() for digest in entry.segments]
        return (
            digests if self._staged_snapshot is None else [*self._staged_snapshot.list_segments(), *digests]
        )

    def get_durable_slot(self) -> int:
        return min(self._matched_slot, self._log.durable_slot)

    def _get_resend_slot(self) -> int | None:
        staged_id = self._staged_snapshot and self._staged_snapshot.get_id()
        if self._matched_slot < self._leader_snapshot_id[0] and staged_id != self._leader_snapshot_id:
            return self._matched_slot + 1
        return self._received_slot + 1 if self._has_gap else None

    def take_reply(self, standing: Standing) -> Accepted | None:
        """Return a reply if it differs from the previous one."""
        resend_slot = self._get_resend_slot()
        durable_slot = self.get_durable_slot()
        reply = Accepted(self._log.promised_ballot, self._sequence, standing, durable_slot, resend_slot)
        if reply == self._last_reply:
            return None
        self._last_reply = reply
        return reply
