"""What the steward reads: the ledger, and the fingerprints that a verifier needs."""

import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec

from fedcausal.api.site_messages import Requester, SignedLedgerEntry
from fedcausal.privacy.ledger import LedgerChain, LedgerError, read_entries
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.endorsement import Revocations
from fedcausal.protocol.errors import AuthorizationError, UnavailableError
from fedcausal.protocol.log_position import LogPosition
from fedcausal.protocol.study_names import DEFAULT_STUDY
from fedcausal.site.service.replicated_history import open_link
from fedcausal.site.service.replicated_ledger import (
    CONFIRMATION_REMEDY,
    RESTORE_CAUSE,
    contains_checkpoints,
    is_confirmed_chain,
    is_restored_ledger,
)
from fedcausal.site.storage.directory import SiteDirectory
from fedcausal.transport.credentials import compute_authority_fingerprint
from fedcausal.transport.statements import decode_statement
from fedcausal.transport.witness import open_witness

_LEDGER_TIMEOUT = 10.0


class EntrySummary(msgspec.Struct, frozen=True):
    sequence_number: int
    created_at: int
    snapshot_index: int
    cohort_id: str
    # By purpose: a round, "fit", "size", or "legacy" before release 0.8.0.
    answer_counts: dict[str, int]
    rho: float
    # The most that any one patient had been charged after this entry.
    spent_rho: float
    # None if the site charged for its own offer, or if it or the coordinator ran a release before 0.9.0.
    requester: Requester | None = None
    study: str = DEFAULT_STUDY
    # Its name. Empty for all records of the export.
    population: str = ""


class LedgerReport(msgspec.Struct, frozen=True):
    site: str
    # A regulator compares it with the key that signed the site's answers.
    key_fingerprint: str
    entries: tuple[EntrySummary, ...]
    head_digest: str
    spent_rho: float
    epsilon: float
    delta: float
    lifetime_rho: float
    # Why the site cannot prove that these are all its charges. Empty if it can.
    warnings: tuple[str, ...] = ()


def get_key_fingerprint(site_directory: Path) -> str:
    return SiteDirectory(site_directory).read_key_fingerprint()


def get_cluster_fingerprint(site_directory: Path) -> str:
    """Return the fingerprint of the authority that the site's credential pins."""
    return compute_authority_fingerprint(SiteDirectory(site_directory).read_credential().authority_pem)


def read_revocations(site_directory: Path) -> Revocations:
    """Return the cluster's former replicas, as of the site's last request."""
    directory = SiteDirectory(site_directory)
    witness = open_witness(directory.credential_path, directory.read_credential().cluster_id)
    position = decode_statement(witness.read_position(), LogPosition)
    return position.revocations if position else Revocations()


def _read_all_entries(
    directory: SiteDirectory, chain: LedgerChain, warnings: list[str]
) -> Iterator[SignedLedgerEntry]:
    """Yield the local entries, then those that only the coordinator has. The caller adds each to `chain`.

    Raise LedgerError if charges are known to be missing, or may have been lost in a restore.
    """
    checkpoints = [directory.read_local_checkpoint()]
    try:
        checkpoints = list(directory.read_checkpoints().values())
    except LedgerError as error:
        warnings.append(str(error))
    yield from read_entries(directory.ledger_path)
    is_current = contains_checkpoints(chain, checkpoints) and any(item.is_confirmed for item in checkpoints)
    try:
        with open_link(directory, 0 if is_current else _LEDGER_TIMEOUT) as link:
            while (page := link.get_ledger_page(chain.head_sequence_number)).entries:
                yield from page.entries
    except (UnavailableError, AuthorizationError) as error:
        if not is_current:
            raise
        warnings.append(f"if the directory is from a backup, the coordinator may have later charges: {error}")
        return
    known = f"at least rho {chain.get_spending().rho:.4g} is spent, but the spent rho is unknown"
    if is_restored_ledger(directory, page):
        raise LedgerError(f"{known}: {RESTORE_CAUSE}. {CONFIRMATION_REMEDY}")
    if not contains_checkpoints(chain, checkpoints):
        written_count = max(item.sequence_number for item in checkpoints)
        raise LedgerError(
            f"{known}: the site has written {written_count} ledger entries, and the last is missing from the "
            f"{chain.head_sequence_number} that it and the coordinator hold"
        )
    if not is_confirmed_chain(directory, chain, checkpoints):
        warnings.append(f"no checkpoint shows that the coordinator hides no charge. {CONFIRMATION_REMEDY}")


def build_ledger_report(site_directory: Path) -> LedgerReport:
    """Verify the ledger and summarize it."""
    directory = SiteDirectory(site_directory).site
    config = directory.read_config()
    chain = LedgerChain(config.site_name, directory.read_keys().signing_key)
    summaries, warnings = [], list[str]()
    for signed_entry in _read_all_entries(directory, chain, warnings):
        entry = chain.verify_successor(signed_entry)
        chain.add_entry(signed_entry, entry)
        selection = entry.reservation and entry.reservation.selection
        summaries.append(
            EntrySummary(
                sequence_number=entry.sequence_number,
                created_at=entry.created_at,
                snapshot_index=entry.snapshot_index,
                cohort_id=entry.charges[0].cohort_id if entry.charges else "",
                answer_counts=dict(Counter(charge.purpose for charge in entry.charges)),
                rho=math.fsum(charge.rho for charge in entry.charges),
                spent_rho=chain.get_spending().rho,
                requester=entry.requester or None,
                study=entry.reservation.study if entry.reservation else DEFAULT_STUDY,
                population=selection.population.name if selection else "",
            )
        )
    spending, options = chain.get_spending(), config.approval.options if config.approval else BudgetOptions()
    return LedgerReport(
        site=config.site_name,
        key_fingerprint=get_key_fingerprint(site_directory),
        entries=tuple(summaries),
        head_digest=chain.head_digest,
        spent_rho=spending.rho,
        epsilon=spending.epsilon,
        delta=spending.delta,
        lifetime_rho=options.lifetime_rho,
        warnings=tuple(warnings),
    )
