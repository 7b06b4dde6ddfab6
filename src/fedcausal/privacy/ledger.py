"""A site's local copy of its signed, hash-chained ledger of charges."""

import logging
import math
import threading
import time
from collections import defaultdict
from collections.abc import Generator, Mapping, Sequence
from contextlib import closing
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import asdict

from fedcausal.api import site_messages as messages
from fedcausal.api.site_messages import (
    ENTRY_FORMAT_VERSION,
    EndorsedLedgerEntry,
    LedgerEntry,
    SignedLedgerEntry,
    decode_message,
    encode_endorsement,
    encode_message,
    encode_signed_entry,
    verify_ledger_entry,
)
from fedcausal.privacy.accounting import ROUNDING_FACTOR, Spending, get_charged_rho, get_gate_delta
from fedcausal.privacy.database import DATABASE_ERRORS, is_corruption, open_database, set_aside_database
from fedcausal.privacy.reservations import Charge, compose_charges
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.transport.credentials import get_public_key, sign_content

# Of the database. Each entry has its own version.
LEDGER_FORMAT_VERSION = 1

_SCHEMA = (
    "CREATE TABLE IF NOT EXISTS entries (sequence_number INTEGER PRIMARY KEY, signed_entry BLOB NOT NULL)"
)

# Entries, charges and members under other keys. A coordinator can forge them, and each takes memory.
_MAX_FOREIGN_ITEM_COUNT = 1_000_000
_BYTES_PER_ITEM = 256
# Of a charge whose noisy count stays at the site. No answer matches it.
_NO_COMMITMENT = bytes(32)

_logger = logging.getLogger(__name__)


class LedgerError(FedcausalError):
    """The site cannot establish what it has spent, so it releases nothing."""


def convert_entry(entry: LedgerEntry, *, is_own: bool = True) -> list[Charge]:
    """Return the charges of `entry`. That of a pool, from before epochs, is made to each of its members.

    An entry under another key than the site's follows a lost secret, or is forged by the coordinator. It
    counts against the budget and the floor. Its cohort ids get a prefix, so that it pays for nothing.
    """
    prefix, index = "" if is_own else "foreign ", entry.snapshot_index
    if entry.format_version == ENTRY_FORMAT_VERSION:
        return [
            Charge(
                index,
                prefix + item.cohort_id,
                item.query_id,
                item.purpose,
                Price(item.rho * ROUNDING_FACTOR, item.floor_share),
                entry.reservation,
            )
            for item in entry.charges
        ]
    # One charge for each cohort, because such an entry can have hundreds of queries and members.
    rhos = defaultdict[str, list[float]](list)
    for item in entry.charges:
        rhos["" if entry.member_ids else item.cohort_id].append(item.rho)
    prices = {cohort_id: Price(math.fsum(items) * ROUNDING_FACTOR, 0.0) for cohort_id, items in rhos.items()}
    return [
        Charge(index, prefix + member_id, "", "legacy", price)
        for cohort_id, price in prices.items()
        for member_id in entry.member_ids or (cohort_id,)
    ]


class LedgerChain:
    """The verified state of a ledger, in memory."""

    def __init__(self, site_name: str, signing_key: bytes) -> None:
        self.site_name = site_name
        # Only ever extended.
        self.charges: list[Charge] = []
        # The sum of all charges, whichever patients they apply to.
        self.charged_rho = 0.0
        self._signing_key = signing_key
        self._public_key = get_public_key(signing_key)
        # By sequence number.
        self._digests = [""]
        self._foreign_item_count = 0
        self._commitments: dict[str, dict[str, bytes]] = {}

    @property
    def head_sequence_number(self) -> int:
        return len(self._digests) - 1

    @property
    def head_digest(self) -> str:
        return self._digests[-1]

    @property
    def has_own_charge(self) -> bool:
        """Whether any charge is under the site's current key."""
        return bool(self._commitments)

    def contains_entry(self, sequence_number: int, digest: str) -> bool:
        return 0 <= sequence_number < len(self._digests) and self._digests[sequence_number] == digest

    def get_commitment(self, cohort_id: str, query_id: str) -> bytes | None:
        """Return the commitment to the answer that was charged for the query, if any."""
        return self._commitments.get(cohort_id, {}).get(query_id)

    def get_spending(self) -> Spending:
        return Spending(get_charged_rho(compose_charges(self.charges).rho))

    def build_entry(
        self,
        charges: Sequence[Charge],
        commitments: Mapping[str, bytes],
        requester: messages.Requester | None = None,
    ) -> SignedLedgerEntry:
        """Return a signed successor of the head. The chain is not changed.

        `charges` share one snapshot index and reservation. `commitments` has their answers', by query id.
        """
        ((snapshot_index, reservation),) = {(item.snapshot_index, item.reservation) for item in charges}
        entry = LedgerEntry(
            site=self.site_name,
            sequence_number=self.head_sequence_number + 1,
            previous_digest=self.head_digest,
            created_at=int(time.time()),
            snapshot_index=snapshot_index,
            charges=tuple(
                messages.Charge(
                    item.cohort_id,
                    item.query_id,
                    get_charged_rho(item.price.rho),
                    get_gate_delta(item.price.rho),
                    commitments.get(item.query_id, _NO_COMMITMENT),
                    item.purpose,
                    item.price.floor_share,
                )
                for item in charges
            ),
            spent_rho=get_charged_rho(compose_charges([*self.charges, *charges]).rho),
            reservation=reservation,
            requester=requester or UNSET,
        )
        content = encode_message(entry)
        signature = sign_content(self._signing_key, encode_signed_entry(content))
        return SignedLedgerEntry(content, self._public_key, signature)

    def endorse_entry(self, signed_entry: SignedLedgerEntry) -> EndorsedLedgerEntry:
        """Vouch for an entry of this chain, which may be signed by an earlier key of the site."""
        endorsement = sign_content(self._signing_key, encode_endorsement(signed_entry.digest))
        return EndorsedLedgerEntry(**asdict(signed_entry), endorsement=endorsement)

    def verify_successor(self, signed_entry: SignedLedgerEntry) -> LedgerEntry:
        sequence_number = self.head_sequence_number + 1
        try:
            entry = verify_ledger_entry(signed_entry)
        except InputError as error:
            raise LedgerError(f"ledger entry {sequence_number} is invalid: {error}") from error
        expected = (self.site_name, sequence_number, self.head_digest)
        if (entry.site, entry.sequence_number, entry.previous_digest) != expected:
            raise LedgerError(f"ledger entry {sequence_number} does not extend the chain of this site")
        if (
            self._foreign_item_count + self._count_foreign_items(signed_entry, entry)
            > _MAX_FOREIGN_ITEM_COUNT
        ):
            raise LedgerError(
                f"ledger entry {sequence_number} exceeds the limit of {_MAX_FOREIGN_ITEM_COUNT} charges and "
                "members under other keys than the site's"
            )
        return entry

    def add_entry(self, signed_entry: SignedLedgerEntry, entry: LedgerEntry) -> None:
        self._digests.append(signed_entry.digest)
        self.charged_rho += sum(charge.rho for charge in entry.charges)
        self._foreign_item_count += self._count_foreign_items(signed_entry, entry)
        is_own = signed_entry.public_key == self._public_key
        self.charges += convert_entry(entry, is_own=is_own)
        if is_own:
            for charge in entry.charges:
                self._commitments.setdefault(charge.cohort_id, {})[charge.query_id] = charge.commitment

    def _count_foreign_items(self, signed_entry: SignedLedgerEntry, entry: LedgerEntry) -> int:
        if signed_entry.public_key == self._public_key:
            return 0
        member_count = len(entry.member_ids)
        return 1 + max(len(entry.charges) + member_count, len(signed_entry.content) // _BYTES_PER_ITEM)


class Ledger:
    """A chain and its durable file. One process writes to it, from one thread; any thread may read."""

    def __init__(self, path: Path, site_name: str, signing_key: bytes) -> None:
        """A damaged file is set aside. The replicas' copy and the checkpoint then restore the chain."""
        try:
            self.chain = read_chain(path, site_name, signing_key)
        except LedgerError as error:
            _logger.error(
                "ledger_set_aside", extra={"cause": str(error), "path": str(set_aside_database(path))}
            )
            self.chain = LedgerChain(site_name, signing_key)
        self._database = open_database(path, _SCHEMA, LEDGER_FORMAT_VERSION, is_durable=True)
        self._database_lock = threading.Lock()

    def close(self) -> None:
        self._database.close()

    def append_entry(self, signed_entry: SignedLedgerEntry) -> None:
        entry = self.chain.verify_successor(signed_entry)
        row = (entry.sequence_number, encode_message(signed_entry))
        try:
            with self._database_lock:
                with self._database:
                    self._database.execute("INSERT OR REPLACE INTO entries VALUES (?, ?)", row)
                # A steward's backup of the file alone must have the entry.
                self._database.execute("PRAGMA wal_checkpoint(FULL)")
        except DATABASE_ERRORS as error:
            raise LedgerError(f"cannot store ledger entry {entry.sequence_number}: {error}") from error
        self.chain.add_entry(signed_entry, entry)

    def get_entry(self, sequence_number: int) -> SignedLedgerEntry:
        statement = "SELECT signed_entry FROM entries WHERE sequence_number = ?"
        with self._database_lock:
            (content,) = self._database.execute(statement, (sequence_number,)).fetchone()
        return decode_message(content, SignedLedgerEntry)


def read_entries(path: Path) -> Generator[SignedLedgerEntry, None, None]:
    """Yield the stored entries without verifying them. Safe while a site is running."""
    if not path.exists():
        return
    try:
        with closing(open_database(path, _SCHEMA, LEDGER_FORMAT_VERSION, is_durable=True)) as database:
            if database.execute("PRAGMA quick_check").fetchone() != ("ok",):
                raise LedgerError(f"cannot read ledger {path}: the database fails its integrity check")
            statement = "SELECT CAST(signed_entry AS BLOB) FROM entries ORDER BY sequence_number"
            for (content,) in database.execute(statement):
                yield _decode_stored_entry(path, content)
    except DATABASE_ERRORS as error:
        error_type = LedgerError if is_corruption(error) else FedcausalError
        raise error_type(f"cannot read ledger {path}: {error}") from error


def read_chain(path: Path, site_name: str, signing_key: bytes) -> LedgerChain:
    chain = LedgerChain(site_name, signing_key)
    with closing(read_entries(path)) as signed_entries:
        for signed_entry in signed_entries:
            chain.add_entry(signed_entry, chain.verify_successor(signed_entry))
    return chain


def _decode_stored_entry(path: Path, content: bytes | None) -> SignedLedgerEntry:
    try:
        return decode_message(content or b"", SignedLedgerEntry)
    except InputError as error:
        raise LedgerError(f"cannot read ledger {path}: {error}") from error
