"""Keeps the local ledger, the replicas' copy and the checkpoints in agreement.

Three rules decide whether the site knows what it has spent:

1. The ledger must contain the head in each checkpoint.
2. After a restore of the cluster, only a process that has run through it can tell that no charge is missing.
   Every file, the checkpoints included, may be an old copy that looks like the original.
3. If an earlier directory had the secret, a confirmed checkpoint must show that no charge is hidden.

If the first or second fails, the site stops. If the third does, it repeats paid answers and charges nothing.
The steward's confirmation overrides all three.
"""

import logging
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from fedcausal.api.site_messages import RECOVERY_DETAILS, LedgerPage, Requester, SignedLedgerEntry
from fedcausal.privacy.ledger import Ledger, LedgerChain, LedgerError, read_chain
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.errors import AuthorizationError, UnavailableError
from fedcausal.site.lifecycle.commands import ConfirmSpending
from fedcausal.site.publication.authorization import RefusalError
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.replicated_history import open_link
from fedcausal.site.storage.checkpoint import Checkpoint, write_checkpoint
from fedcausal.site.storage.directory import LockedError, SiteDirectory

_SERVICE_CHECK_INTERVAL = 0.2
CONFIRMATION_REMEDY = "The site charges nothing until its steward runs `fedcausal site confirm-spending`"
RESTORE_CAUSE = (
    "the coordinator's ledger is from a backup, and no service of this site has seen every charge up to the "
    "restore, so later charges may be missing from both ledgers"
)

_logger = logging.getLogger(__name__)


def read_intact_chain(directory: SiteDirectory, site_name: str) -> LedgerChain:
    """A damaged ledger counts as a lost one."""
    signing_key = directory.read_keys().signing_key
    with suppress(LedgerError):
        return read_chain(directory.ledger_path, site_name, signing_key)
    return LedgerChain(site_name, signing_key)


def is_restored_ledger(directory: SiteDirectory, page: LedgerPage) -> bool:
    """Return whether the coordinator may have lost charges of the site in a restore."""
    # A restored coordinator knows nothing of a site that was invited after the backup.
    return page.may_be_incomplete or (
        not page.head_sequence_number
        and directory.read_credential().generation > directory.read_config().confirmed_generation
    )


def contains_checkpoints(chain: LedgerChain, checkpoints: Iterable[Checkpoint]) -> bool:
    return all(chain.contains_entry(item.sequence_number, item.digest) for item in checkpoints)


def is_confirmed_chain(
    directory: SiteDirectory, chain: LedgerChain, checkpoints: Iterable[Checkpoint]
) -> bool:
    """Return whether the third rule holds."""
    is_confirmed = any(item.is_confirmed for item in checkpoints)
    return is_confirmed or not (chain.has_own_charge or directory.read_history().has_merge)


def is_local_ledger_current(directory: SiteDirectory) -> bool:
    """Return whether the local ledger reaches a confirmed checkpoint. Both may still be old copies."""
    checkpoints = directory.read_checkpoints().values()
    chain = read_intact_chain(directory, directory.read_config().site_name)
    return any(item.is_confirmed for item in checkpoints) and contains_checkpoints(chain, checkpoints)


def advance_checkpoints(
    directory: SiteDirectory, chain: LedgerChain, *, is_vouched_for: bool = False
) -> None:
    """Write the head of `chain` to each checkpoint. Only with `is_vouched_for` is a later one lost."""
    with directory.hold_lock("checkpoint"):
        checkpoints = directory.read_checkpoints()
        is_confirmed = is_vouched_for or is_confirmed_chain(directory, chain, checkpoints.values())
        # The steward's is first, so that a copy of the directory is never ahead of it.
        for path, checkpoint in reversed(checkpoints.items()):
            advanced = replace(
                checkpoint,
                sequence_number=chain.head_sequence_number,
                digest=chain.head_digest,
                charged_rho=chain.charged_rho,
                is_confirmed=is_confirmed,
            )
            is_regression = checkpoint.sequence_number > advanced.sequence_number and not is_vouched_for
            if advanced != checkpoint and not is_regression:
                write_checkpoint(path, advanced)


def fetch_lost_ledger(directory: SiteDirectory, timeout: float) -> None:
    """Return once the local ledger shows what has been spent, so that a steward's command can rely on it.

    A ledger that reaches the checkpoints needs no coordinator, but gets its entries if it answers at once.
    """
    if not is_local_ledger_current(directory := directory.site):
        with open_link(directory, timeout) as link:
            update_local_ledger(directory, link, timeout, ReplicatedLedger.catch_up)
        return
    with suppress(UnavailableError, AuthorizationError), open_link(directory, 0) as link:
        update_local_ledger(directory, link, 0, ReplicatedLedger.catch_up)


def update_local_ledger(
    directory: SiteDirectory,
    link: CoordinatorLink,
    timeout: float,
    update_ledger: Callable[["ReplicatedLedger"], None],
) -> bool:
    """Call `update_ledger` and return True, or return False once a running service has caught up."""
    deadline, site_name = time.monotonic() + timeout, directory.read_config().site_name
    while True:
        with (
            suppress(LockedError),
            directory.hold_lock("ledger"),
            directory.hold_lock("serve", should_wait=False),
        ):
            directory.state_directory.mkdir(mode=0o700, exist_ok=True)
            with closing(
                Ledger(directory.ledger_path, site_name, directory.read_keys().signing_key)
            ) as ledger:
                update_ledger(ReplicatedLedger(ledger, link, directory))
            return True
        chain = read_intact_chain(directory, site_name)
        page = link.get_ledger_page(chain.head_sequence_number)
        if chain.contains_entry(page.head_sequence_number, page.head_digest) and not page.may_be_incomplete:
            return False
        if time.monotonic() >= deadline:
            raise UnavailableError(f"the service has not restored {directory.ledger_path}; restart it")
        time.sleep(_SERVICE_CHECK_INTERVAL)


class ReplicatedLedger:
    """Used by the holder of `lock`, except for `repair_replicas`.

    LedgerError means that the site must stop; UnavailableError allows a retry.
    """

    def __init__(self, ledger: Ledger, link: CoordinatorLink, directory: SiteDirectory) -> None:
        self.chain = ledger.chain
        # Held from the authorization of a charge to its commit, and by any other user, in all studies.
        self.lock = threading.Lock()
        self._ledger = ledger
        self._link = link
        # Its site.json names the checkpoint, which the steward can move while the site runs.
        self._directory = directory
        # The longest ledger that the replicas have shown to this process. None until it has caught up once.
        self._witnessed_count: int | None = None
        # The last entry that was built, with its arguments. A retry sends the same bytes, and so resumes.
        self._built_entry: tuple[object, SignedLedgerEntry] | None = None

    def catch_up(self) -> None:
        """Return once the local ledger equals the replicas' copy and contains the checkpoints."""
        # Read first, because a clone that shares the steward's checkpoint may advance it meanwhile.
        checkpoints = self._directory.read_checkpoints()
        replicated_count = self._fetch_entries(self._check_restore)
        self._check_checkpoints(checkpoints)
        self._resend_entries(replicated_count)
        self._witnessed_count = self.chain.head_sequence_number
        advance_checkpoints(self._directory, self.chain)

    def accept_ledger(self) -> None:
        """Like `catch_up`, for a steward who vouches that the budget allows for every missing charge."""
        self._resend_entries(self._fetch_entries(lambda page: None))
        advance_checkpoints(self._directory, self.chain, is_vouched_for=True)

    def repair_replicas(self) -> None:
        """Resend what the replicas lost in a restore. The chain stays, so any thread may call this."""
        self.check_replicas(page := self._link.get_ledger_page(self.chain.head_sequence_number))
        self._resend_entries(page.head_sequence_number)

    def check_replicas(self, page: LedgerPage) -> None:
        """Raise LedgerError if `page` is from a backup, and this process is known to have missed a charge."""
        if is_restored_ledger(self._directory, page):
            self._check_witnessed_entries(0)
            self._check_checkpoints(self._directory.read_checkpoints())
        elif self._witnessed_count is not None:
            self._witnessed_count = max(self._witnessed_count, page.head_sequence_number)

    def confirm_checkpoint(self) -> None:
        """Precedes every charge. Catch up unless the checkpoints are at the local head.

        Raise RefusalError if none of them is confirmed.
        """
        checkpoints = self._directory.read_checkpoints().values()
        if any(item.digest != self.chain.head_digest for item in checkpoints):
            self.catch_up()
        if not is_confirmed_chain(self._directory, self.chain, checkpoints):
            raise RefusalError("spending_unconfirmed", RECOVERY_DETAILS["spending_unconfirmed"])

    def try_commit(
        self, charges: Sequence[Charge], commitments: Mapping[str, bytes], requester: Requester | None = None
    ) -> None:
        """Commit the charges or, if the chain head has moved, catch up. The caller then checks the chain.

        The replicas come first, because their compare-and-swap decides between clones of the site. A
        crash between the two commits loses nothing: no answer is released, and the next boot fetches it.
        """
        previous_digest = self.chain.head_digest
        arguments = previous_digest, tuple(charges), commitments
        if self._built_entry is None or self._built_entry[0] != arguments:
            self._built_entry = arguments, self.chain.build_entry(charges, commitments, requester)
        entry = self._built_entry[1]
        if self._link.append_ledger_entry(entry):
            self._ledger.append_entry(entry)
            advance_checkpoints(self._directory, self.chain)
            return
        self.catch_up()
        if self.chain.head_digest == previous_digest:
            raise UnavailableError("the coordinator rejected a ledger entry that extends its chain head")

    def _check_restore(self, page: LedgerPage) -> None:
        if is_restored_ledger(self._directory, page):
            self._check_witnessed_entries(page.head_sequence_number)

    def _check_witnessed_entries(self, replicated_count: int) -> None:
        """An entry that the local ledger lacks is from a clone, which may have made further charges."""
        witnessed_count = self._witnessed_count
        if (
            witnessed_count is None
            or max(witnessed_count, replicated_count) > self.chain.head_sequence_number
        ):
            raise LedgerError(f"{RESTORE_CAUSE}. {CONFIRMATION_REMEDY}")

    def _check_checkpoints(self, checkpoints: dict[Path, Checkpoint]) -> None:
        for path, checkpoint in checkpoints.items():
            if not contains_checkpoints(self.chain, [checkpoint]):
                raise LedgerError(
                    f"checkpoint {path} names ledger entry {checkpoint.sequence_number}, which is missing "
                    f"from the {self.chain.head_sequence_number} entries that the site and the coordinator "
                    "hold. Restore state/ledger.sqlite from a backup that has the entry, or run "
                    "`fedcausal site confirm-spending`"
                )

    def _fetch_entries(self, check_page: Callable[[LedgerPage], None]) -> int:
        """Store the entries that the local ledger lacks, and return the replicas' head sequence number."""
        while True:
            check_page(page := self._link.get_ledger_page(self.chain.head_sequence_number))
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
        generation = self._directory.read_credential().generation
        for sequence_number in range(replicated_count + 1, self.chain.head_sequence_number + 1):
            _logger.warning("ledger_entry_resent", extra={"sequence_number": sequence_number})
            entry = self.chain.endorse_entry(self._ledger.get_entry(sequence_number))
            if not self._link.append_ledger_entry(entry):
                raise LedgerError(f"the coordinator lacks ledger entry {sequence_number} and rejects it")
        if generation > self._directory.read_config().confirmed_generation:
            self._directory.commit_command(ConfirmSpending(generation))
