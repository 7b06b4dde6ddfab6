"""The asyncio interface of the replicated log. Payloads and segments are opaque bytes.

`fedcausal.replication.replica.Replica(config, state_machine)` implements `ReplicatedLog`, and
`fedcausal.replication.administration.initialize_replica` creates its storage once.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, Protocol

from fedcausal.protocol.encoding import compute_digest as compute_digest
from fedcausal.protocol.errors import FedcausalError, UnavailableError

MAX_PAYLOAD_BYTES = 1 << 20
MAX_SEGMENT_BYTES = 256 << 20
MAX_SEGMENTS_PER_ENTRY = 4096

MembershipStep = Callable[[], Awaitable[None]]


class NotLeaderError(UnavailableError):
    """This replica does not lead the given term. The entry was not appended and never will be."""

    def __init__(self, message: str, leader_id: str | None = None) -> None:
        super().__init__(message)
        self.leader_id = leader_id


class UnknownOutcomeError(UnavailableError):
    """Leadership ended after the entry was proposed. A later leader may still choose it."""


class SegmentUnavailableError(UnavailableError):
    """No reachable replica has an intact copy of the segment. This never means that it did not exist."""


class StorageError(FedcausalError):
    """The data directory cannot be used: it is locked, full, failing or of another cluster."""


@dataclass(frozen=True)
class LiveSegments:
    """Digests of the segments that the state refers to. All other segments are eventually deleted."""

    hot: frozenset[str] = frozenset()
    """A replica fetches these before it installs a snapshot."""
    archive: frozenset[str] = frozenset()
    """A replica also needs these to vote. Move a segment here only after `ensure_on_all_replicas`."""


class StateMachine(Protocol):
    """Replicated state. Every method is deterministic and is called on the event loop."""

    def apply(self, slot: int, payload: bytes) -> Any:
        """Apply one chosen entry and return the result for `append`.

        Slots increase and may skip numbers. An exception stops the replica: return a refusal instead.
        """

    def create_snapshot(self) -> bytes:
        """Serialize the whole state."""

    def restore_snapshot(self, snapshot: bytes) -> None:
        """Replace the whole state. Called at boot, and on a running follower that fell far behind."""

    def get_live_segments(self) -> LiveSegments:
        """Return the segments that the current state refers to."""

    def get_cold_segments(self) -> frozenset[str]:
        """Return the part of the archive that may be unreadable while an object store is down."""

    def has_lost_writes(self) -> bool:
        """Return whether the state is known to lack confirmed entries. No segment is collected meanwhile."""

    def get_history_mark(self) -> bytes:
        """Return a few bytes that identify the sequence of applied entries."""

    def contradicts_history(self, history_mark: bytes) -> bool:
        """Return whether a peer's mark is of other entries. That of a longer history gives False."""


@dataclass(frozen=True)
class ReplicaConfig:
    replica_id: str
    """Equals the common name of the certificate."""
    cluster_id: str
    data_directory: Path
    addresses: Mapping[str, str]
    """Replica id to "host:port", this replica included. The log holds the addresses of later members."""
    bind_address: str
    """The "host:port" on which this replica listens for its peers."""
    authority_path: Path
    certificate_path: Path
    key_path: Path
    state_format_version: int = 0
    """The newest format that this replica's state machine can apply. Peers learn it."""
    object_store_path: Path | None = None
    """If this file exists at the start, it holds the `ObjectStoreSettings`."""


@dataclass(frozen=True)
class Leadership:
    leader_id: str | None
    """The leader as far as this replica knows; a hint for redirects."""
    term: int | None
    """Set only while this replica leads and has applied every entry of earlier terms. Terms increase."""


@dataclass(frozen=True)
class ReplicaStatus:
    replica_id: str
    role: Literal["recovering", "follower", "candidate", "leader", "removed", "stopped"]
    is_voter: bool
    """Whether the boot gate has passed. Until then the applied state may be stale."""
    leader_id: str | None
    applied_slot: int
    members: Mapping[str, str]
    """Replica id to "host:port"."""
    removed_members: tuple[str, ...]
    forced_removals: tuple[str, ...]
    """Former members that `force_remove_members` removed."""
    unreachable_members: tuple[str, ...]
    slow_members: tuple[str, ...]
    """Those with a slow disk or link, or that lag behind the leader. This replica can be one."""
    state_format_versions: Mapping[str, int]
    """Of each reachable member, this replica included."""
    missing_segment_count: int
    is_degraded: bool
    """A member is unreachable, slow or not voting, or a live segment awaits repair."""
    detail: str
    """The cause of `is_degraded`, for operators; empty otherwise."""


class ReplicatedLog(Protocol):
    async def start(self) -> None:
        """Apply the chosen entries on the local disk, listen for peers and return without a quorum."""

    async def stop(self) -> None: ...

    async def wait_until_stopped(self) -> None:
        """Return after `stop`. Raise the error (such as `StorageError`) if the replica stopped itself."""

    def append(self, payload: bytes, segments: Sequence[bytes] = (), *, term: int) -> asyncio.Future[Any]:
        """Replicate an entry and return an awaitable of the result of `StateMachine.apply`.

        Entries are applied in call order: the position is taken during the call, before any await. If an
        entry is not applied, no later entry of the same term is. Concurrent calls share disk writes.
        `payload` names its segments by `compute_digest`. Cancelling does not withdraw the entry.
        The awaitable raises `NotLeaderError` or `UnknownOutcomeError`; a leader that loses its quorum
        steps down within seconds, so no timeout is needed. The quorum need not include the leader's disk.
        """

    async def stage_segment(self, content: bytes, *, term: int) -> None:
        """Copy a segment to a majority ahead of its `append`, so that later entries do not wait for it.

        Also returns if that fails or `term` ends. Only `append` guarantees durability.
        """

    async def read_barrier(self, timeout: float = 5.0) -> None:
        """Return once the local state includes every entry confirmed before this call, on any replica.

        Raises `UnavailableError` after `timeout` seconds without a quorum.
        """

    async def wait_until_durable(self) -> None:
        """Return once a restart without a quorum would apply every entry that is applied now."""

    async def read_segment(self, digest: str, *, local_only: bool = False) -> bytes:
        """Return a hash-checked segment. An absent or corrupt one is fetched from any reachable peer.

        Needs no quorum. Raises `SegmentUnavailableError`.
        """

    async def get_segment_path(self, digest: str) -> Path:
        """Like `read_segment`, but return the immutable local file, valid while the segment is live."""

    async def ensure_on_all_replicas(self, digests: Collection[str], timeout: float = 60.0) -> None:
        """Return once every member durably holds the segments, and the entries that are applied here now.

        Raises `UnavailableError` on timeout.
        """

    def get_leadership(self) -> Leadership: ...

    def add_leadership_listener(self, listener: Callable[[Leadership], None]) -> None:
        """Call `listener` on the event loop after each change of `get_leadership()`."""

    def get_status(self) -> ReplicaStatus: ...

    def list_members(self) -> Collection[str]:
        """Return the ids of `get_status().members`, at a fraction of its cost."""

    def is_removed(self) -> bool: ...

    def report_unresponsive_peers(self, peer_ids: Collection[str]) -> None:
        """Name the peers that run but serve no client. One that a majority names stops leading."""

    def report_api_load(self, is_busy: bool, is_backlogged: bool) -> None:
        """Tell the peers whether this replica accepts and serves so many clients that a probe may wait.

        `is_backlogged` means that a new connection waits for the replica itself, and not for the network.
        """

    def is_api_busy(self, peer_id: str) -> bool:
        """Return the peer's last report of its load."""

    def is_api_backlogged(self, peer_id: str) -> bool:
        """Return the peer's last report of its backlog."""

    async def add_member(
        self, replica_id: str, address: str, before_proposal: Sequence[MembershipStep] = ()
    ) -> None:
        """On the leader, add a running replica that has an empty data directory. Ids are never reused.

        The steps of `before_proposal` run in turn, each only while the change passes its checks.
        """

    async def replace_member(
        self,
        removed_id: str,
        replica_id: str,
        address: str,
        before_proposal: Sequence[MembershipStep] = (),
    ) -> None:
        """On the leader, remove a member and add another in one step."""

    async def remove_member(self, replica_id: str, before_proposal: Sequence[MembershipStep] = ()) -> None:
        """On the leader, remove a member. Its certificate is refused from then on."""

    async def force_remove_members(self, replica_ids: Collection[str], timeout: float = 30.0) -> None:
        """On any replica of a cluster without a quorum, remove members that are gone for good.

        Entries that only they held are lost. The log records the override in `forced_removals`.
        """
