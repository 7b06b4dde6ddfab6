"""Keeps the local ledger, the replicas' copy and the steward's checkpoint in agreement."""

import logging
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from itertools import starmap
from pathlib import Path

import msgspec

from fedcausal.api.site_messages import Charge, SearchKind, SignedLedgerEntry
from fedcausal.privacy.ledger import Ledger, LedgerChain, LedgerError, read_chain
from fedcausal.protocol.encoding import check_format_version
from fedcausal.protocol.errors import UnavailableError
from fedcausal.protocol.files import read_input, write_atomically
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.site.lifecycle.ledger_marker import LedgerMarker, read_file_identity, read_marker, write_marker
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.storage.directory import LockedError, SiteConfig, SiteDirectory

CHECKPOINT_FORMAT_VERSION = 1
_SERVICE_CHECK_INTERVAL = 0.2
_REMEDY = (
    "Restore state/ledger.sqlite from a backup that has every charge; or lower --lifetime-rho by what may be "
    "missing, and run `fedcausal site enrol` with --assume-ledger-complete"
)

_logger = logging.getLogger(__name__)


class Checkpoint(msgspec.Struct, frozen=True):
    """A chain head that every later ledger must contain. It is written before answers are released."""

    sequence_number: int = 0
    digest: str = ""
    format_version: int = CHECKPOINT_FORMAT_VERSION
    # False until the site has compared its ledger with the replicas'. Until then, earlier charges may exist.
    is_confirmed: bool = True
    # The steward accepts the ledger of a restored coordinator, once.
    is_assumed_complete: bool = False


def read_checkpoint(path: Path) -> Checkpoint:
    try:
        checkpoint = msgspec.json.decode(read_input(path), type=Checkpoint)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise LedgerError(f"cannot read ledger checkpoint {path}: {error}") from error
    check_format_version(str(path), checkpoint.format_version, CHECKPOINT_FORMAT_VERSION)
    return checkpoint


def write_checkpoint(path: Path, checkpoint: Checkpoint) -> None:
    write_atomically(path, msgspec.json.encode(checkpoint))


def read_intact_chain(directory: SiteDirectory, site_name: str) -> LedgerChain:
    """A damaged ledger counts as a lost one."""
    signing_key = directory.read_keys().signing_key
    with suppress(LedgerError):
        return read_chain(directory.ledger_path, site_name, signing_key)
    return LedgerChain(site_name, signing_key)


def read_recorded_heads(directory: SiteDirectory) -> list[tuple[int, str]]:
    """Return the sequence number and the digest in the marker, and in the checkpoint if it is readable."""
    heads: list[Checkpoint | LedgerMarker] = [read_marker(directory)]
    with suppress(LedgerError):
        heads.append(read_checkpoint(directory.get_checkpoint_path(directory.read_config())))
    return [(head.sequence_number, head.digest) for head in heads]


def has_recorded_charge(directory: SiteDirectory) -> bool:
    return any(sequence_number for sequence_number, _ in read_recorded_heads(directory))


def is_assumed_complete(directory: SiteDirectory) -> bool:
    with suppress(LedgerError):
        return read_checkpoint(directory.get_checkpoint_path(directory.read_config())).is_assumed_complete
    return False


def fetch_lost_ledger(directory: SiteDirectory, timeout: float) -> None:
    """Return once the local ledger shows what has been spent, so that a steward's command can rely on it."""
    deadline, config = time.monotonic() + timeout, directory.read_config()
    with suppress(LedgerError):
        checkpoint = read_checkpoint(directory.get_checkpoint_path(config))
        heads, chain = read_recorded_heads(directory), read_intact_chain(directory, config.site_name)
        if checkpoint.is_confirmed and all(starmap(chain.contains_entry, heads)):
            return
    with closing(CoordinatorLink(directory.credential_path, timeout)) as link:
        while time.monotonic() < deadline:
            with suppress(LockedError), directory.hold_lock("serve", should_wait=False):
                directory.state_directory.mkdir(mode=0o700, exist_ok=True)
                signing_key = directory.read_keys().signing_key
                with closing(Ledger(directory.ledger_path, config.site_name, signing_key)) as ledger:
                    return ReplicatedLedger(ledger, link, directory).catch_up()
            # The running service fetches the ledger.
            page = link.get_ledger_page(0)
            chain = read_intact_chain(directory, config.site_name)
            if chain.contains_entry(page.head_sequence_number, page.head_digest):
                return
            time.sleep(_SERVICE_CHECK_INTERVAL)
    raise UnavailableError(f"the service has not restored {directory.ledger_path}; restart it")


def _prepare_checkpoint(directory: SiteDirectory) -> None:
    """A checkpoint beside the ledger is lost with it. One that the steward keeps must be readable."""
    config = directory.read_config()
    try:
        read_checkpoint(path := directory.get_checkpoint_path(config))
    except LedgerError:
        if config.checkpoint_path:
            raise
        write_checkpoint(path, Checkpoint(is_confirmed=False))


def _is_copied(directory: SiteDirectory, marker: LedgerMarker) -> bool:
    """Return whether no checkpoint is the file that `marker` names. Both may then be old copies.

    A crash between their writes also gives True, because it looks like a backup that ran between them.
    """
    identities = {""}
    for config in (SiteConfig(), directory.read_config()):
        with suppress(OSError):
            identities.add(read_file_identity(directory.get_checkpoint_path(config)))
    return marker.checkpoint_identity not in identities


class ReplicatedLedger:
    """Used by one thread at a time, except for `repair_replicas`.

    LedgerError means that the site must stop; UnavailableError allows a retry.
    """

    def __init__(self, ledger: Ledger, link: CoordinatorLink, directory: SiteDirectory) -> None:
        self.chain = ledger.chain
        self._ledger = ledger
        self._link = link
        # Its site.json names the checkpoint, which the steward can move while the site runs.
        self._directory = directory
        _prepare_checkpoint(directory)
        # Cleared once the ledger is known to be complete.
        self._is_copied = _is_copied(directory, read_marker(directory))
        # The last entry that was built, with its arguments. A retry sends the same bytes, and so resumes.
        self._built_entry: tuple[object, SignedLedgerEntry] | None = None

    def catch_up(self) -> None:
        """Return once the local ledger equals the replicas' copy and contains the checkpoint."""
        config = self._directory.read_config()
        checkpoint = read_checkpoint(path := self._directory.get_checkpoint_path(config))
        marker = read_marker(self._directory)
        self._resend_entries(self._fetch_entries(checkpoint, bool(config.checkpoint_path), marker))
        if not self.chain.contains_entry(checkpoint.sequence_number, checkpoint.digest):
            raise LedgerError(
                f"checkpoint {path} names ledger entry {checkpoint.sequence_number}, which "
                f"is missing from the {self.chain.head_sequence_number} entries that the site and the "
                "coordinator hold; restore the ledger of either from a backup"
            )
        if not (
            checkpoint.is_assumed_complete or self.chain.contains_entry(marker.sequence_number, marker.digest)
        ):
            raise LedgerError(
                f"the site has written {marker.sequence_number} ledger entries, and the last is missing from "
                f"the {self.chain.head_sequence_number} that the site and the coordinator hold. {_REMEDY}"
            )
        self._is_copied = False
        if checkpoint != self._get_head() or marker.checkpoint_identity != read_file_identity(path):
            self._advance_checkpoint()

    def repair_replicas(self) -> None:
        """Resend what the replicas lost in a restore. Nothing local changes, so any thread may call this."""
        local_count = self.chain.head_sequence_number
        page = self._link.get_ledger_page(local_count)
        if page.head_sequence_number < local_count:
            self._resend_entries(page.head_sequence_number)

    def confirm_checkpoint(self) -> None:
        """Catch up unless the checkpoint is at the local head, as after an interrupted commit."""
        if read_checkpoint(self._get_checkpoint_path()) != self._get_head():
            self.catch_up()

    def try_commit(
        self,
        snapshot_index: int,
        kind: SearchKind,
        charges: Sequence[Charge],
        member_ids: tuple[str, ...],
        row_level_queries: tuple[RowLevelQuery, ...] = (),
        dense_sets: tuple[tuple[str, ...], ...] = (),
    ) -> None:
        """Commit the charges or, if the chain head has moved, catch up. The caller then checks the chain.

        The replicas come first, because their compare-and-swap decides between clones of the site. A
        crash between the two commits loses nothing: no answer is released, and the next boot fetches it.
        """
        previous_digest = self.chain.head_digest
        arguments = (
            previous_digest,
            snapshot_index,
            kind,
            tuple(charges),
            member_ids,
            row_level_queries,
            dense_sets,
        )
        if self._built_entry is None or self._built_entry[0] != arguments:
            self._built_entry = arguments, self.chain.build_entry(*arguments[1:])
        entry = self._built_entry[1]
        if self._link.append_ledger_entry(entry):
            self._ledger.append_entry(entry)
            self._advance_checkpoint()
            return
        self.catch_up()
        if self.chain.head_digest == previous_digest:
            raise UnavailableError("the coordinator rejected a ledger entry that extends its chain head")

    def _get_head(self) -> Checkpoint:
        return Checkpoint(self.chain.head_sequence_number, self.chain.head_digest)

    def _get_checkpoint_path(self) -> Path:
        return self._directory.get_checkpoint_path(self._directory.read_config())

    def _advance_checkpoint(self) -> None:
        with self._directory.hold_lock("checkpoint"):
            write_checkpoint(path := self._get_checkpoint_path(), head := self._get_head())
            write_marker(
                self._directory, LedgerMarker(head.sequence_number, head.digest, read_file_identity(path))
            )

    def _fetch_entries(self, checkpoint: Checkpoint, is_separate: bool, marker: LedgerMarker) -> int:
        """Store the entries that the local ledger lacks, and return the replicas' head sequence number."""
        is_trusted = checkpoint.is_assumed_complete or (is_separate and checkpoint.is_confirmed)
        has_no_history = not (checkpoint.is_confirmed or self.chain.head_sequence_number)
        while True:
            page = self._link.get_ledger_page(self.chain.head_sequence_number)
            # A restored coordinator knows nothing of a site that was invited after the backup.
            is_restored = page.may_be_incomplete or (
                marker.may_predate_restore and not page.head_sequence_number
            )
            if is_restored and not is_trusted and (page.entries or has_no_history or self._is_copied):
                raise LedgerError(
                    "the site's ledger is incomplete or a copy, and the coordinator's is from a backup, so "
                    f"later charges may be missing from both. {_REMEDY}"
                )
            for signed_entry in page.entries:
                self._ledger.append_entry(signed_entry)
            if not page.entries or page.head_sequence_number <= self.chain.head_sequence_number:
                break
        if not self.chain.contains_entry(page.head_sequence_number, page.head_digest):
            raise LedgerError(
                f"the coordinator's ledger (head {page.head_sequence_number}) and the local ledger "
                f"(head {self.chain.head_sequence_number}) are different chains"
            )
        return page.head_sequence_number

    def _resend_entries(self, replicated_count: int) -> None:
        """Restore the entries that a coordinator lacks, as after its restore from a backup."""
        for sequence_number in range(replicated_count + 1, self.chain.head_sequence_number + 1):
            _logger.warning("ledger_entry_resent", extra={"sequence_number": sequence_number})
            entry = self.chain.endorse_entry(self._ledger.get_entry(sequence_number))
            if not self._link.append_ledger_entry(entry):
                raise LedgerError(f"the coordinator lacks ledger entry {sequence_number} and rejects it")
