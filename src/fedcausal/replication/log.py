"""A replica's acceptor state in memory, and the writes that make it durable."""

from dataclasses import dataclass, field

from fedcausal.replication.records import Entry, Membership, Snapshot

EMPTY_SNAPSHOT = Snapshot(slot=0, ballot=0, membership=Membership({}))


@dataclass(frozen=True)
class DiskState:
    """What a boot reads. The defaults describe an empty directory."""

    snapshot: Snapshot = EMPTY_SNAPSHOT
    entries: tuple[Entry, ...] = ()
    promised_ballot: int = 0
    chosen_slot: int = 0
    has_lost_data: bool = True


@dataclass(frozen=True)
class DiskWrite:
    """One atomic transaction. `entries` replace every stored entry from `first_slot` on."""

    snapshot: Snapshot | None
    first_slot: int
    entries: tuple[Entry, ...]
    promised_ballot: int
    chosen_slot: int
    has_lost_data: bool


@dataclass
class SegmentIndex:
    """The caller keeps both sets of digests current."""

    durable: set[str]
    lost: set[str] = field(default_factory=set)
    """No member has an intact copy. Waiting for those of chosen entries would block a replica forever."""

    def is_settled(self, digest: str, *, is_chosen: bool) -> bool:
        return digest in self.durable or (is_chosen and digest in self.lost)


class Log:
    """Slots `snapshot.slot + 1` to `last_slot`. At most one `DiskWrite` is in flight."""

    def __init__(self, state: DiskState) -> None:
        self.promised_ballot = state.promised_ballot
        self.chosen_slot = state.chosen_slot
        self.has_lost_data = state.has_lost_data
        self._reset(state.snapshot, state.entries)
        self.durable_slot = self._submitted_slot = self.last_slot
        self.durable_ballot = state.promised_ballot
        self.durable_chosen_slot = state.chosen_slot
        """A boot without a quorum applies the entries up to this slot."""
        self._submitted_header = self._get_header()
        self._submitted_snapshot = state.snapshot
        self._write_in_flight: DiskWrite | None = None

    def _reset(self, snapshot: Snapshot, entries: tuple[Entry, ...]) -> None:
        self.snapshot = snapshot
        self.last_slot = snapshot.slot
        self._entries: list[Entry] = []
        self._cumulative_sizes = [0]
        self._memberships = [(snapshot.slot, snapshot.membership)]
        for entry in entries:
            self.append(entry)

    def get_entry(self, slot: int) -> Entry:
        return self._entries[slot - self.snapshot.slot - 1]

    def get_entries(self, first_slot: int, last_slot: int) -> tuple[Entry, ...]:
        return tuple(self._entries[first_slot - self.snapshot.slot - 1 : last_slot - self.snapshot.slot])

    def get_position(self, slot: int) -> tuple[int, int]:
        """Return (ballot, slot). The log with the greater last position is the more recent."""
        return (self.snapshot.ballot if slot == self.snapshot.slot else self.get_entry(slot).ballot, slot)

    def has_position(self, position: tuple[int, int]) -> bool:
        slot = position[1]
        return self.snapshot.slot <= slot <= self.last_slot and self.get_position(slot) == position

    def get_size(self, after_slot: int, last_slot: int) -> int:
        """Return the approximate bytes of the retained entries in (`after_slot`, `last_slot`]."""
        sizes, base = self._cumulative_sizes, self.snapshot.slot
        return sizes[max(last_slot - base, 0)] - sizes[max(after_slot - base, 0)]

    def get_membership(self, slot: int) -> Membership:
        return next(membership for start, membership in reversed(self._memberships) if start <= slot)

    def get_active_memberships(self) -> list[Membership]:
        """Return the memberships that must each have a quorum: old and new until a change is chosen."""
        start, latest = self._memberships[-1]
        return [latest] if start <= self.chosen_slot else [self._memberships[-2][1], latest]

    def list_segments(self) -> set[str]:
        return {*self.snapshot.list_segments(), *(d for entry in self._entries for d in entry.segments)}

    def append(self, entry: Entry) -> int:
        self._entries.append(entry)
        self._cumulative_sizes.append(self._cumulative_sizes[-1] + entry.estimate_size())
        self.last_slot += 1
        if entry.membership is not None:
            self._memberships.append((self.last_slot, entry.membership))
        return self.last_slot

    def truncate(self, last_slot: int) -> None:
        if last_slot < self.chosen_slot:
            raise AssertionError(f"truncation to slot {last_slot} is below chosen_slot {self.chosen_slot}")
        self._reset(self.snapshot, self.get_entries(self.snapshot.slot + 1, last_slot))
        self.durable_slot = min(self.durable_slot, last_slot)
        self._submitted_slot = min(self._submitted_slot, last_slot)

    def install_snapshot(self, snapshot: Snapshot) -> None:
        """Adopt `snapshot`, and keep the later entries if they continue it."""
        if not self.has_position((snapshot.ballot, snapshot.slot)):
            self.truncate(self.chosen_slot)
        self._reset(snapshot, self.get_entries(snapshot.slot + 1, self.last_slot))
        self.chosen_slot = max(self.chosen_slot, snapshot.slot)

    def _get_header(self) -> tuple[int, int, bool]:
        return self.promised_ballot, self.chosen_slot, self.has_lost_data

    def is_snapshot_durable(self) -> bool:
        is_writing = self._write_in_flight is not None and self._write_in_flight.snapshot is not None
        return self.snapshot is self._submitted_snapshot and not is_writing

    def take_write(self) -> DiskWrite | None:
        """Return every change since the previous write, or None if there is none or one is in flight."""
        has_new_snapshot = self.snapshot is not self._submitted_snapshot
        has_changes = self._submitted_slot < self.last_slot or self._submitted_header != self._get_header()
        if self._write_in_flight is not None or not (has_new_snapshot or has_changes):
            return None
        first_slot = max(self._submitted_slot, self.snapshot.slot) + 1
        entries = self.get_entries(first_slot, self.last_slot)
        snapshot = self.snapshot if has_new_snapshot else None
        self._write_in_flight = DiskWrite(snapshot, first_slot, entries, *self._get_header())
        self._submitted_slot = self.last_slot
        self._submitted_header = self._get_header()
        self._submitted_snapshot = self.snapshot
        return self._write_in_flight

    def complete_write(self) -> None:
        assert self._write_in_flight is not None
        self.durable_slot = self._submitted_slot
        self.durable_ballot = self._write_in_flight.promised_ballot
        self.durable_chosen_slot = self._write_in_flight.chosen_slot
        self._write_in_flight = None
