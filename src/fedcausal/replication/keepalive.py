"""Tells the peers that this process is alive while its event loop is busy.

Without it, a leader that computes for longer than the election timeout is replaced by one that then
does the same. A killed or paused process sends nothing, so its failover is as fast as before.
"""

import asyncio
import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass

from fedcausal.replication.frames import ChosenPrefix, Keepalive, Message, Receipt
from fedcausal.replication.interface import ReplicaConfig
from fedcausal.replication.transport import Transport

_INTERVAL_SECONDS = 0.1
# An event loop that is silent for longer is taken to be hung, and its replica is replaced as leader.
MAX_STALL_SECONDS = 3.0
# The successor of such a leader may have to do the same work, so it starts its term with a longer limit.
SUCCESSOR_STALL_SECONDS = 20.0
SUCCESSOR_PERIOD_SECONDS = 60.0


@dataclass(frozen=True)
class LoopReport:
    time: float
    origin: str
    addresses: Mapping[str, str]
    leader_ballot: int | None
    is_successor: bool = False


class KeepaliveThread:
    """The replica's event loop assigns `report` on every tick. Only liveness depends on this thread."""

    def __init__(self, config: ReplicaConfig) -> None:
        self.report = LoopReport(0.0, "", {}, None)
        self._transport = Transport(config, self, channels=("keepalive",))
        self._is_stopping = False
        self._thread = threading.Thread(
            target=lambda: asyncio.run(self._run()), name="keepalive", daemon=True
        )

    def start(self) -> None:
        self._thread.start()

    def stop(self) -> None:
        """Block until the thread ends."""
        self._is_stopping = True
        if self._thread.is_alive():
            self._thread.join()

    async def _run(self) -> None:
        while not self._is_stopping:
            report = self.report
            self._transport.set_origin(report.origin)
            self._transport.update_peers(report.addresses)
            limit = SUCCESSOR_STALL_SECONDS if report.is_successor else MAX_STALL_SECONDS
            if _INTERVAL_SECONDS < time.monotonic() - report.time < limit:
                for peer_id in report.addresses:
                    self._transport.send(peer_id, Keepalive(report.leader_ballot), "keepalive")
            await asyncio.sleep(_INTERVAL_SECONDS)
        await self._transport.stop()

    def is_refused(self, peer_id: str) -> bool:
        return False

    def get_incarnation_id(self) -> None:
        return None

    def list_receipts(self, peer_id: str) -> None:
        """Only the replica's event loop holds receipts."""

    def check_receipts(self, peer_id: str, receipts: tuple[Receipt, ...] | None) -> None:
        """A keepalive counts in no quorum, so its connection needs no check."""

    def get_chosen_prefix(self) -> None:
        return None

    def has_diverged_from(self, prefix: ChosenPrefix | None) -> bool:
        return False

    async def receive_message(self, peer_id: str, message: Message) -> None:
        """This transport does not listen."""

    def handle_disconnect(self, peer_id: str) -> None:
        """The transport redials."""
