"""Connects the consensus core to the clock, the disk, the network and the state machine."""

import asyncio
import logging
import math
import random
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from msgspec.structs import replace

from fedcausal.replication.cold_segments import ColdSegments
from fedcausal.replication.core import Core
from fedcausal.replication.database import DatabaseAccessError, Identity, LogDatabase
from fedcausal.replication.disk_probe import DiskProbe
from fedcausal.replication.follower import Follower
from fedcausal.replication.frames import (
    ChosenPrefix,
    FrameError,
    Hello,
    HelloReply,
    Keepalive,
    Message,
    Presence,
    Receipt,
    TransferMessage,
)
from fedcausal.replication.interface import (
    Leadership,
    ReplicaConfig,
    StateMachine,
    StorageError,
    UnknownOutcomeError,
)
from fedcausal.replication.keepalive import SUCCESSOR_PERIOD_SECONDS, KeepaliveThread, LoopReport
from fedcausal.replication.leader import Leader
from fedcausal.replication.log import DiskState, DiskWrite, SegmentIndex
from fedcausal.replication.object_store import open_object_store
from fedcausal.replication.peers import PRESENCE_SECONDS, PeerMonitor
from fedcausal.replication.records import Accept, Prepare
from fedcausal.replication.rollback import RollbackDetector
from fedcausal.replication.segments import SegmentStore, verify_file
from fedcausal.replication.tasks import TaskSet
from fedcausal.replication.transfer import SegmentTransfer
from fedcausal.replication.transport import DIVERGENCE_REFUSAL, Transport

_TICK_SECONDS = 0.025
# Time for which this process was not running says nothing about its peers.
_MAX_TICK_SECONDS = 0.1
_MAX_APPLY_SECONDS = 0.02
# An election that ends this soon after a leader's last keepalive was caused by its stall.
_SUCCESSION_SECONDS = 3.0
_FETCH_RETRY_SECONDS = 0.1
_MAX_REQUIRED_FETCHES = 256
_ABSENT_ROUNDS_UNTIL_LOST = 3
_REBOOT_SECONDS = 3.0

_logger = logging.getLogger(__name__)
_Result = TypeVar("_Result")


class Driver:
    """After a disk error, the core goes silent and boots again; the boot gate makes that safe."""

    def __init__(self, config: ReplicaConfig, state_machine: StateMachine, tasks: TaskSet) -> None:
        self.state_machine = state_machine
        self.store = SegmentStore(config.data_directory)
        self.transport = Transport(config, self)
        objects = open_object_store(config, self.transport.certificates.generation)
        self.cold_segments = ColdSegments(config.data_directory, objects)
        self.transfer = SegmentTransfer(
            self.store,
            self.cold_segments,
            self.transport,
            tasks,
            self._list_sources,
            self.wait_for_durable_slot,
        )
        self.peers = PeerMonitor(self.transport)
        self.disk_probe = DiskProbe(config.data_directory)
        self.rollback_detector = RollbackDetector()
        self.applied_slot = 0
        self.joining_addresses: dict[str, str] = {}
        """Replicas to connect to before they become members."""
        self.missing_segment_count = 0
        self.is_api_busy = self.is_api_backlogged = False
        self._read_waiters: deque[tuple[Core, int, asyncio.Future[None]]] = deque()
        """By ascending read id. Hundreds wait at once, so each is woken only by its own confirmation."""
        self.was_disk_damaged = False
        """The log was empty or corrupt at this boot, so the boot gate hashes every segment."""
        self.storage_error: str | None = None
        self.leadership = Leadership(None, None)
        self.leadership_listeners: list[Callable[[Leadership], None]] = []
        self._replica_id = config.replica_id
        self._state_format_version = config.state_format_version
        self._tasks = tasks
        self._segment_index = SegmentIndex(self.store.digests)
        self._database = LogDatabase(config.data_directory, Identity(config.cluster_id, config.replica_id))
        self._database_executor = ThreadPoolExecutor(1, "log-database")
        self._keepalive = KeepaliveThread(config)
        self._leader_keepalive_time = -math.inf
        self._successor_until = 0.0
        self._unfit_leaders: frozenset[str] = frozenset()
        self._required_fetches: set[str] = set()
        self._proposals: dict[int, asyncio.Future[Any]] = {}
        self._change_event = asyncio.Event()
        self._is_flush_scheduled = False
        self._is_running = False
        self.core = self._create_core(DiskState())

    def _create_core(self, disk: DiskState) -> Core:
        return Core(self._replica_id, disk, self._segment_index, random.Random())

    async def _run_on_disk(self, function: Callable[..., _Result], *arguments: Any) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self._database_executor, function, *arguments)

    async def _boot_core(self) -> None:
        disk = await self._run_on_disk(self._database.load, lambda d: verify_file(self.store.get_path(d)))
        self.core = self._create_core(disk)
        self.was_disk_damaged = disk.has_lost_data
        self.transport.set_origin(disk.snapshot.membership.origin)

    async def start(self) -> None:
        await self._run_on_disk(self.store.load_index)
        await self._run_on_disk(self.cold_segments.load_index)
        try:
            await self._boot_core()
        except DatabaseAccessError as error:
            self.fail_storage(str(error))
        while self._is_apply_due() and self.storage_error is None:
            await self._apply_chosen()
        await self.transport.listen()
        self._keepalive.start()
        self._is_running = True
        for coroutine in (
            self._run_timer(),
            self._run_presence(),
            self._run_applier(),
            self.disk_probe.run_probes(),
            self.transfer.run_write_retries(),
            self.peers.run_throughput_checks(self._get_awaited_leader),
            self.peers.run_link_samples(),
        ):
            self._tasks.start_task(coroutine)

    async def stop(self) -> None:
        self._is_running = False
        self.core.step_down()
        self._update_leadership()
        self._notify_change()
        await self.transport.stop()
        await self._tasks.cancel_tasks()
        self.store.cancel_writes()
        await self._run_on_disk(self._keepalive.stop)
        await self._run_on_disk(self._database.close)
        await self._run_on_disk(self.store.close)
        self._database_executor.shutdown()

    async def wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            await self._change_event.wait()

    async def wait_for_confirmed_entries(self) -> None:
        """Return once every entry that was confirmed before this call is applied."""
        while True:
            core, read_id = self.core, self.core.request_read()
            self.schedule_flush()
            while core is self.core and core.confirmed_read[0] < read_id:
                self._read_waiters.append(
                    (core, read_id, waiter := asyncio.get_running_loop().create_future())
                )
                await waiter
            if core.confirmed_read[0] >= read_id:
                break
        slot = core.confirmed_read[1]
        await self.wait_until(lambda: self.applied_slot >= slot)

    async def wait_for_durable_slot(self, slot: int) -> None:
        """Return once this replica's disk records that `slot` is chosen. Entries are applied earlier."""
        await self.wait_until(lambda: self.core.log.durable_chosen_slot >= slot)

    def _notify_change(self) -> None:
        self._change_event.set()
        self._change_event = asyncio.Event()
        while self._read_waiters:
            core, read_id, waiter = self._read_waiters[0]
            if not waiter.done():
                if core is self.core and core.confirmed_read[0] < read_id:
                    break
                waiter.set_result(None)
            self._read_waiters.popleft()

    def await_proposal(self, slot: int, result: asyncio.Future[Any]) -> None:
        """Complete `result` when the entry just proposed at `slot` is applied or leadership ends."""
        self._proposals[slot] = result
        self.schedule_flush()

    def _list_sources(self) -> list[str]:
        leader_id = self.core.get_leader_id()
        slow_ids = {link.peer_id for link in self.peers.list_slow_links() if link.is_blocking}
        peer_ids = [peer for peer in self.transport.list_connected_peers() if self.peers.get_presence(peer)]
        return sorted(peer_ids, key=lambda peer_id: (peer_id in slow_ids, peer_id != leader_id))

    def _get_awaited_leader(self, seconds: float) -> str | None:
        role = self.core.role
        if not isinstance(role, Follower) or not self.core.is_voter:
            return None
        return role.leader_id if self.transfer.get_download_seconds(role.leader_id) >= seconds else None

    def is_refused(self, peer_id: str) -> bool:
        """An abandoned member may still connect while the override is pending, which withdraws it."""
        core = self.core
        is_awaited = (
            core.is_override_pending() and peer_id in core.log.get_membership(core.log.last_slot).addresses
        )
        return core.is_refused(peer_id) and not is_awaited

    def get_incarnation_id(self) -> int:
        return self.rollback_detector.incarnation_id

    def list_receipts(self, peer_id: str) -> tuple[Receipt, ...]:
        connected_id = self.transport.incarnation_ids.get((peer_id, "control"))
        return self.rollback_detector.list_held_receipts(peer_id, connected_id)

    def check_receipts(self, peer_id: str, receipts: tuple[Receipt, ...] | None) -> None:
        if receipts is not None and self.rollback_detector.detect_rollback(peer_id, receipts):
            self.fail_storage(
                f"this replica was resumed from a snapshot of its memory, as {peer_id} has its later messages"
            )

    def get_chosen_prefix(self) -> ChosenPrefix:
        log = self.core.log
        return ChosenPrefix(*log.get_position(log.chosen_slot), self.state_machine.get_history_mark())

    def has_diverged_from(self, prefix: ChosenPrefix | None) -> bool:
        """The core assumes that chosen entries agree, which a rollback of a majority breaks."""
        if prefix is None:
            return False
        log = self.core.log
        is_comparable = log.snapshot.slot <= prefix.slot <= log.chosen_slot
        has_other_ballot = is_comparable and not log.has_position((prefix.ballot, prefix.slot))
        return has_other_ballot or self.state_machine.contradicts_history(prefix.history_mark)

    async def receive_message(self, peer_id: str, message: Message) -> None:
        if isinstance(message, Hello | HelloReply):
            raise FrameError(f"unexpected {type(message).__name__} after the handshake")
        if isinstance(message, Presence):
            if self.has_diverged_from(message.prefix):
                raise FrameError(DIVERGENCE_REFUSAL)
            self.peers.receive_presence(peer_id, message)
            self.rollback_detector.record_presence(peer_id, message)
            if peer_id in self.core.abandoned and not self.is_refused(peer_id):
                _logger.warning("the operator override is withdrawn: replica %r is running", peer_id)
                self.core.withdraw_override()
        elif isinstance(message, Keepalive):
            self.peers.receive_keepalive(peer_id)
            if message.leader_ballot is not None:
                self._leader_keepalive_time = self.peers.clock
            if peer_id not in self._unfit_leaders:
                self.core.receive_keepalive(peer_id, message.leader_ballot)
        elif isinstance(message, TransferMessage):
            await self.transfer.receive_message(peer_id, message)
        else:
            self.peers.record_control_message(peer_id)
            # Losing a message is always safe, and lets the others elect a leader.
            is_ignored = peer_id in self._unfit_leaders and isinstance(message, Prepare | Accept)
            if isinstance(message, Prepare):
                is_ignored |= any(map(self.peers.get_presence, message.abandoned))
            if not is_ignored and self.storage_error is None:
                self.core.receive(peer_id, message)
                self.schedule_flush()

    def handle_disconnect(self, peer_id: str) -> None:
        self.peers.handle_disconnect(peer_id)
        self.transfer.abort_requests(peer_id)
        self.core.suspect_peer(peer_id)

    def _get_addresses(self) -> dict[str, str]:
        memberships = self.core.log.get_active_memberships()
        return memberships[0].addresses | memberships[-1].addresses

    async def _run_timer(self) -> None:
        while True:
            start_time = time.monotonic()
            self._report_to_keepalive()
            self.schedule_flush()
            await asyncio.sleep(_TICK_SECONDS)
            elapsed = min(time.monotonic() - start_time, _MAX_TICK_SECONDS)
            self.peers.clock += elapsed
            if self.storage_error is None:
                self.core.advance_time(elapsed)
                self._check_proposed_segments()

    def _report_to_keepalive(self) -> None:
        role, origin = self.core.role, self.core.log.snapshot.membership.origin
        ballot = role.ballot if isinstance(role, Leader) else None
        is_elected = ballot is not None and ballot != self._keepalive.report.leader_ballot
        if is_elected and self.peers.clock - self._leader_keepalive_time < _SUCCESSION_SECONDS:
            self._successor_until = self.peers.clock + SUCCESSOR_PERIOD_SECONDS
        is_successor = self.peers.clock < self._successor_until
        self._keepalive.report = LoopReport(
            time.monotonic(), origin, self._get_addresses(), ballot, is_successor
        )

    def build_presence(self) -> Presence:
        is_voter = self.core.is_voter and self.storage_error is None and self.transfer.write_error is None
        disk_seconds, slow_links = self.disk_probe.get_delay(), self.peers.list_slow_links()
        return Presence(
            is_voter,
            self.missing_segment_count,
            disk_seconds,
            slow_links,
            time.monotonic(),
            certificate_error=self.transport.certificates.error,
            state_format_version=self._state_format_version,
            incarnation_id=self.rollback_detector.incarnation_id,
            prefix=self.get_chosen_prefix(),
            object_store_error=self.cold_segments.error,
            is_api_busy=self.is_api_busy,
            is_api_backlogged=self.is_api_backlogged,
        )

    async def _run_presence(self) -> None:
        while True:
            self.transport.update_peers(self._get_addresses() | self.joining_addresses)
            presence = self.build_presence()
            for peer_id in self.transport.list_connected_peers():
                echo_time = self.peers.get_echo_time(peer_id)
                receipt = self.rollback_detector.get_issued_receipt(peer_id)
                byte_count = self.transport.bulk_sent_counts[peer_id]
                own_presence = replace(
                    presence, echo_time=echo_time, receipt=receipt, bulk_byte_count=byte_count
                )
                self.transport.send(peer_id, own_presence)
            self._steer_leadership(presence)
            await asyncio.sleep(PRESENCE_SECONDS if self.core.is_voter else _TICK_SECONDS * 2)

    def _steer_leadership(self, presence: Presence) -> None:
        """Move leadership away from a slow disk or link."""
        core, log = self.core, self.core.log
        unfit_leaders = self.peers.list_unfit_leaders(core.list_members(), presence)
        for peer_id in unfit_leaders - self._unfit_leaders:
            details = [f" ({link.measurement})" for link in presence.slow_links if link.peer_id == peer_id]
            _logger.warning(
                "replica %r may not lead: its link to a majority is slow%s", peer_id, "".join(details)
            )
            core.suspect_peer(peer_id)
        self._unfit_leaders = unfit_leaders
        core.is_reluctant = bool(presence.disk_seconds)
        if not isinstance(core.role, Leader):
            return
        if self._replica_id in unfit_leaders:
            core.hand_over("its link to a majority is slow")
        elif presence.disk_seconds and log.durable_slot == log.chosen_slot == log.last_slot:
            # The core measures the leader's lag by entries.
            core.propose(None)

    def schedule_flush(self) -> None:
        """Run the core once for everything that arrives in this iteration of the event loop."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._tasks.start_task(self._flush())

    async def _flush(self) -> None:
        self._is_flush_scheduled = False
        core, write = self.core, None
        if self._is_running and self.storage_error is None:
            messages = core.take_messages()
            self.transport.set_origin(core.log.snapshot.membership.origin)
            for peer_id, message in messages:
                self.transport.send(peer_id, message)
            write = core.log.take_write()
            self._start_required_fetches()
        self._update_leadership()
        self._notify_change()
        if write is not None:
            await self._persist(core, write)

    async def _persist(self, core: Core, write: DiskWrite) -> None:
        digests = [digest for entry in write.entries for digest in entry.segments]
        try:
            if not await self.store.wait_for_writes(
                [*digests, *(write.snapshot.list_segments() if write.snapshot else ())]
            ):
                raise StorageError("cannot store a segment")
            # A write that failed before this wait has ended the boot.
            if core is not self.core or self.storage_error is not None:
                return
            await self._run_on_disk(self._database.write, write)
        except StorageError as error:
            self.fail_storage(str(error))
        else:
            core.log.complete_write()
            self.schedule_flush()

    def fail_storage(self, cause: str) -> None:
        """Stop taking part in consensus. Local reads go on, and the disk is tried again later."""
        if self.storage_error is None:
            _logger.error("replica %r stops voting: %s", self._replica_id, cause)
            self.storage_error = cause
            self.core.step_down()
            self._update_leadership()
            self._tasks.start_task(self._reboot_core())

    async def _reboot_core(self) -> None:
        while self.storage_error is not None:
            await asyncio.sleep(_REBOOT_SECONDS)
            try:
                await self._boot_core()
                self.storage_error = None
            except StorageError as error:
                self.storage_error = str(error)

    def _check_proposed_segments(self) -> None:
        """A leader cannot replicate past an unchosen entry whose segment it has lost."""
        log = self.core.log
        if isinstance(self.core.role, Leader) and log.chosen_slot < log.last_slot:
            for entry in log.get_entries(log.chosen_slot + 1, log.last_slot):
                if not all(d in self.store.digests or d in self.store.pending_writes for d in entry.segments):
                    self.fail_storage("a segment of an entry that is not yet chosen is absent or corrupt")

    def _start_required_fetches(self) -> None:
        if len(self._required_fetches) > _MAX_REQUIRED_FETCHES // 2:
            return
        missing_digests = self.core.list_missing_segments()
        if not missing_digests:
            self._segment_index.lost.clear()
        # Lost segments come last, so that they never keep the others from being fetched.
        for digest in sorted(missing_digests, key=self._segment_index.lost.__contains__):
            if digest not in self._required_fetches and len(self._required_fetches) < _MAX_REQUIRED_FETCHES:
                self._required_fetches.add(digest)
                self._tasks.start_task(self._fetch_required(digest))

    async def _fetch_required(self, digest: str) -> None:
        if await self.settle_segment(digest) and digest not in self.store.digests:
            self._segment_index.lost.add(digest)
        self._required_fetches.discard(digest)
        self.schedule_flush()

    async def settle_segment(self, digest: str, spares_leader: bool = False) -> bool:
        """Fetch the segment, and return whether it is now durable or every member lacks it."""
        for _ in range(_ABSENT_ROUNDS_UNTIL_LOST):
            lacking_peers = await self.transfer.fetch(digest, spares_leader)
            if lacking_peers is None:
                return True
            await asyncio.sleep(
                _FETCH_RETRY_SECONDS if self.transfer.write_error is None else _REBOOT_SECONDS
            )
            members = set(self.core.list_members())
            if not members or members - lacking_peers - self.core.abandoned - {self._replica_id}:
                return False
        return True

    def _is_apply_due(self) -> bool:
        return self.applied_slot < self.core.log.chosen_slot

    async def _run_applier(self) -> None:
        while True:
            await self.wait_until(lambda: self._is_apply_due() and self.storage_error is None)
            await self._apply_chosen()
            self._update_leadership()
            self._notify_change()
            await asyncio.sleep(0)

    async def _apply_chosen(self) -> None:
        log = self.core.log
        if self.applied_slot < log.snapshot.slot:
            await self._restore_snapshot()
            return
        # A later leader may have filled a proposal's slot with another entry.
        self._update_leadership()
        deadline = time.monotonic() + _MAX_APPLY_SECONDS
        while self.applied_slot < log.chosen_slot and time.monotonic() < deadline:
            slot = self.applied_slot + 1
            entry = log.get_entry(slot)
            value = None if entry.payload is None else self.state_machine.apply(slot, entry.payload)
            self.applied_slot = slot
            result = self._proposals.pop(slot, None)
            if result is not None and not result.done():
                result.set_result(value)

    async def _restore_snapshot(self) -> None:
        snapshot = self.core.log.snapshot
        if snapshot.state_digest is not None:
            state = await self.store.read(snapshot.state_digest)
            if state is None:
                self.fail_storage(f"the snapshot of slot {snapshot.slot} is absent or corrupt")
                return
            self.state_machine.restore_snapshot(state)
        self.applied_slot = snapshot.slot

    def get_term(self) -> int | None:
        """Return the ballot while this replica leads and has applied the entries of earlier ballots."""
        role = self.core.role
        is_leading = isinstance(role, Leader) and self.applied_slot >= role.first_slot and self.core.is_voter
        return self.core.log.promised_ballot if is_leading else None

    def _update_leadership(self) -> None:
        leadership = Leadership(self.core.get_leader_id(), self.get_term())
        if leadership == self.leadership:
            return
        for slot, result in self._proposals.items():
            if not result.done():
                message = (
                    f"leadership ended before slot {slot} was confirmed; the entry may still take effect"
                )
                result.set_exception(UnknownOutcomeError(message))
        self._proposals.clear()
        if cause := self.core.step_down_cause:
            _logger.warning("replica %r stops leading: %s", self._replica_id, cause)
            self.core.step_down_cause = ""
        # The new leader may append the same segments, which must not wait for the old downloads.
        for peer_id in self._unfit_leaders:
            self.transfer.abort_requests(peer_id)
        self.leadership = leadership
        _logger.info(
            "replica %r: leader %r, own term %s", self._replica_id, leadership.leader_id, leadership.term
        )
        for listener in self.leadership_listeners:
            listener(leadership)
