"""The records that the log stores and the messages that the consensus core exchanges."""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Counter = Annotated[int, Meta(ge=0, le=1 << 62)]


class Membership(Struct, frozen=True):
    addresses: dict[str, str]
    """Replica id to "host:port", for every member."""
    origin: str = ""
    """Digest of the founding members and initial state. Logs of different origins never mix."""
    removed: tuple[str, ...] = ()
    """Ids of former members. They are refused and never reused."""
    forced: tuple[str, ...] = ()
    """The ids in `removed` that an operator removed without a quorum."""

    def remove_members(self, replica_ids: frozenset[str], *, is_forced: bool = False) -> "Membership":
        leaving = tuple(sorted(replica_ids & self.addresses.keys()))
        addresses = {member: address for member, address in self.addresses.items() if member not in leaving}
        return Membership(
            addresses, self.origin, self.removed + leaving, self.forced + (leaving if is_forced else ())
        )

    def add_member(self, replica_id: str, address: str) -> "Membership":
        return replace(self, addresses={**self.addresses, replica_id: address})


class Entry(Struct, frozen=True, array_like=True):
    """The value of one slot. Without `payload` and `membership` it is a no-op."""

    ballot: Counter
    """The ballot of the leader that created the entry. Ballot and slot identify the whole log prefix."""
    payload: bytes | None = None
    segments: tuple[Digest, ...] = ()
    membership: Membership | None = None

    def estimate_size(self) -> int:
        return 64 + len(self.payload or b"") + 66 * len(self.segments)


class Snapshot(Struct, frozen=True):
    """Replaces every entry up to `slot`."""

    slot: Counter
    ballot: Counter
    membership: Membership
    state_digest: Digest | None = None
    """The segment that holds the serialized state machine; None for the initial state."""
    hot_segments: tuple[Digest, ...] = ()

    def get_id(self) -> tuple[int, str | None]:
        return self.slot, self.state_digest

    def list_segments(self) -> tuple[str, ...]:
        return self.hot_segments if self.state_digest is None else (self.state_digest, *self.hot_segments)


class Standing(Struct, frozen=True, array_like=True):
    """How far a reply can be trusted, which decides the quorums in which it counts."""

    boot_id: Counter
    is_voter: bool
    """The boot gate has passed: the sender has forgotten nothing on which a quorum could depend."""
    has_lost_data: bool
    """The sender found its disk empty or corrupt and has not passed the boot gate since."""


class Prepare(Struct, frozen=True, tag=True, array_like=True):
    """Phase 1 request. A pre-vote asks the same question and changes no promise."""

    ballot: Counter
    is_pre_vote: bool
    boot_id: Counter
    last_position: tuple[Counter, Counter]
    """Ballot and slot of the candidate's last entry."""
    abandoned: frozenset[str]


class Promise(Struct, frozen=True, tag=True, array_like=True):
    request: Prepare
    is_granted: bool
    standing: Standing
    promised_ballot: Counter
    chosen_position: tuple[Counter, Counter]


class Accept(Struct, frozen=True, tag=True, array_like=True):
    """Phase 2 request for the slots after `previous_position`. Without entries it is a heartbeat."""

    ballot: Counter
    sequence: Counter
    previous_position: tuple[Counter, Counter]
    entries: tuple[Entry, ...]
    snapshot: Snapshot | None
    snapshot_id: tuple[Counter, Digest | None]
    """Names the leader's snapshot. The segments of earlier entries and snapshots may be deleted."""
    chosen_slot: Counter
    gate: tuple[Counter, Counter] | None
    """A boot id of the recipient, and the slot of an entry created after that boot began."""


class Accepted(Struct, frozen=True, tag=True, array_like=True):
    promised_ballot: Counter
    sequence: Counter
    """The highest `Accept.sequence` received in `promised_ballot`."""
    standing: Standing
    durable_slot: Counter
    """The sender's disk holds the leader's entries, and their segments, up to this slot."""
    resend_slot: Counter | None
    """The first slot of a gap in the entries received."""


class ReadRequest(Struct, frozen=True, tag=True, array_like=True):
    boot_id: Counter
    read_id: Counter
    voter_ballot: Counter | None
    """A voter's promise when it sent the request, which counts toward confirming that ballot."""


class ReadReply(Struct, frozen=True, tag=True, array_like=True):
    request: ReadRequest
    slot: Counter


CoreMessage = Prepare | Promise | Accept | Accepted | ReadRequest | ReadReply
