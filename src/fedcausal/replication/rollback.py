"""Detects that this process was resumed from a snapshot of its memory. No I/O.

Such a process has forgotten entries and promises without passing the boot gate. So each replica issues
receipts for its peers' reports, and every handshake returns them to it before any other message. A receipt
that it does not remember proves the rollback. An incarnation lasts until a restart or such a proof.
"""

import math
import secrets
from collections.abc import Sequence

from fedcausal.replication.frames import Presence, Receipt

# For each peer. They must fit in a handshake.
MAX_RECEIPT_COUNT = 64


class RollbackDetector:
    def __init__(self) -> None:
        self.incarnation_id = secrets.randbits(62)
        self._issued_receipts: dict[str, Receipt] = {}
        """The last one for each peer."""
        self._received_times: dict[int, float] = {}
        """The greatest `send_time` of each incarnation of a peer."""
        self._held_receipts: dict[str, dict[int, Receipt]] = {}
        """By peer, then by `issuer_id`, oldest first."""
        self._checked_peer_ids: set[str] = set()
        self._earlier_ids: set[int] = set()
        """This replica's incarnations that a peer named in its first handshake with this one."""

    def record_presence(self, peer_id: str, presence: Presence) -> None:
        sender_id, send_time = presence.incarnation_id, presence.send_time
        if sender_id is not None and send_time is not None:
            self._received_times[sender_id] = max(send_time, self._received_times.get(sender_id, -math.inf))
            self._issued_receipts[peer_id] = Receipt(self.incarnation_id, sender_id, send_time)
        if presence.receipt is not None:
            receipts = self._held_receipts.setdefault(peer_id, {})
            receipts[presence.receipt.issuer_id] = presence.receipt
            if len(receipts) > MAX_RECEIPT_COUNT:
                del receipts[next(iter(receipts))]

    def get_issued_receipt(self, peer_id: str) -> Receipt | None:
        return self._issued_receipts.get(peer_id)

    def list_held_receipts(self, peer_id: str, connected_id: int | None) -> tuple[Receipt, ...]:
        """The first receipt of incarnation `connected_id` may arrive after its successor's handshake.

        So a placeholder names it to the successor. A placeholder proves no rollback.
        """
        placeholders = {} if connected_id is None else {connected_id: Receipt(connected_id, 0, -math.inf)}
        return tuple((placeholders | self._held_receipts.get(peer_id, {})).values())

    def detect_rollback(self, peer_id: str, receipts: Sequence[Receipt]) -> bool:
        """Return whether the peer's `receipts` prove a rollback. If so, start a new incarnation."""
        if peer_id not in self._checked_peer_ids:
            self._checked_peer_ids.add(peer_id)
            self._earlier_ids.update(receipt.issuer_id for receipt in receipts)
        if all(map(self._is_remembered, receipts)):
            return False
        self._earlier_ids.add(self.incarnation_id)
        self.incarnation_id = secrets.randbits(62)
        self._checked_peer_ids.clear()
        self._issued_receipts.clear()
        return True

    def _is_remembered(self, receipt: Receipt) -> bool:
        if receipt.issuer_id != self.incarnation_id:
            return receipt.issuer_id in self._earlier_ids or receipt.send_time == -math.inf
        return receipt.send_time <= self._received_times.get(receipt.sender_id, -math.inf)
