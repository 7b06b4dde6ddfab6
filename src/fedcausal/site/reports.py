"""What the steward reads: the ledger, the budget that remains, and what a search would release."""

import math
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from fedcausal.api.site_messages import Charge, SearchKind, SignedLedgerEntry
from fedcausal.privacy.accounting import (
    CONVERSION_DELTA,
    ROUNDING_FACTOR,
    Accountant,
    Budget,
    convert_rho_to_epsilon,
)
from fedcausal.privacy.ledger import LedgerChain, LedgerError, read_chain, read_entries
from fedcausal.protocol.endorsement import Revocations
from fedcausal.protocol.errors import AuthorizationError, UnavailableError
from fedcausal.protocol.log_position import LogPosition
from fedcausal.protocol.queries import (
    SUMMARY_RHO_SHARE,
    CountQuery,
    MarginalQuery,
    MomentQuery,
    Query,
    compute_query_id,
)
from fedcausal.site.lifecycle.frozen_cohorts import open_frozen_cohorts
from fedcausal.site.lifecycle.state import Approval, Snapshot
from fedcausal.site.publication.release_plan import ReleasePlan, plan_releases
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
QUERY_NAMES: dict[Query, str] = {
    CountQuery(): "count",
    MarginalQuery(): "marginals",
    MomentQuery(): "moments",
}
_NAMES_BY_QUERY_ID = {compute_query_id(query): name for query, name in QUERY_NAMES.items()}


class EntrySummary(msgspec.Struct, frozen=True):
    sequence_number: int
    created_at: int
    snapshot_index: int
    cohort_id: str
    kind: SearchKind
    # By kind of query: count, marginals, moments or row_level.
    answer_counts: dict[str, int]
    rho: float
    # The most that any one patient had been charged after this entry.
    spent_rho: float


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
    exploratory_spent_rho: float
    exploratory_quota_rho: float
    # Why the site cannot prove that these are all its charges. Empty if it can.
    warnings: tuple[str, ...] = ()


class BudgetOutlook(msgspec.Struct, frozen=True):
    spent_rho: float
    # After one full search of the current snapshot.
    projected_rho: float
    lifetime_rho: float
    lifetime_epsilon: float
    # Further snapshots that can each have one full search. -1 if even the current one cannot.
    remaining_refresh_count: int
    # Those among them whose budget no search can use.
    reserved_refresh_count: int
    # The budget covers the snapshot's count, marginals and moments, which is all that a search needs.
    is_affordable: bool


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
    known = f"at least rho {chain.accountant.get_spending().rho:.4g} is spent, but the spent rho is unknown"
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
    directory = SiteDirectory(site_directory)
    config = directory.read_config()
    chain = LedgerChain(config.site_name, directory.read_keys().signing_key)
    summaries, warnings = [], list[str]()
    for signed_entry in _read_all_entries(directory, chain, warnings):
        entry = chain.verify_successor(signed_entry)
        chain.add_entry(signed_entry, entry)
        summaries.append(
            EntrySummary(
                sequence_number=entry.sequence_number,
                created_at=entry.created_at,
                snapshot_index=entry.snapshot_index,
                cohort_id=entry.charges[0].cohort_id if entry.charges else "",
                kind=entry.kind,
                answer_counts=_count_answers(entry.charges),
                rho=math.fsum(charge.rho for charge in entry.charges),
                spent_rho=chain.accountant.get_spending().rho,
            )
        )
    spending, budget = (
        chain.accountant.get_spending(),
        config.approval.budget if config.approval else Budget(),
    )
    return LedgerReport(
        site=config.site_name,
        key_fingerprint=get_key_fingerprint(site_directory),
        entries=tuple(summaries),
        head_digest=chain.head_digest,
        spent_rho=spending.rho,
        epsilon=spending.epsilon,
        delta=spending.delta,
        lifetime_rho=budget.lifetime_rho,
        exploratory_spent_rho=spending.exploratory_rho,
        exploratory_quota_rho=budget.exploratory_rho,
        warnings=tuple(warnings),
    )


def build_release_plan(site_directory: Path, approval: Approval, snapshot: Snapshot) -> ReleasePlan:
    """Return what the service offers under `approval` and `snapshot`, by the local ledger."""
    return _plan_snapshot(SiteDirectory(site_directory), approval, snapshot)[0]


def build_outlook(
    site_directory: Path, approval: Approval, snapshot: Snapshot | None = None
) -> BudgetOutlook:
    """Project the local ledger under `approval` and `snapshot`, which need not be the current ones."""
    directory = SiteDirectory(site_directory)
    plan, accountant = _plan_snapshot(directory, approval, snapshot or directory.read_snapshot())
    spent_rho, lifetime_rho = accountant.get_spending().rho, approval.budget.lifetime_rho
    projected_rho = _project_search(accountant, plan, 1.0)
    refresh_count = math.floor((lifetime_rho - projected_rho) / approval.noise_plan.search_rho + 1e-9)
    return BudgetOutlook(
        spent_rho=spent_rho,
        projected_rho=projected_rho,
        lifetime_rho=lifetime_rho,
        lifetime_epsilon=convert_rho_to_epsilon(lifetime_rho, CONVERSION_DELTA),
        remaining_refresh_count=max(refresh_count, -1),
        reserved_refresh_count=plan.budget.reserved_refresh_count,
        is_affordable=_project_search(accountant, plan, SUMMARY_RHO_SHARE / ROUNDING_FACTOR**2)
        <= max(lifetime_rho, spent_rho),
    )


def _plan_snapshot(
    directory: SiteDirectory, approval: Approval, snapshot: Snapshot
) -> tuple[ReleasePlan, Accountant]:
    config, keys = directory.read_config(), directory.read_keys()
    accountant = read_chain(directory.ledger_path, config.site_name, keys.signing_key).accountant
    frozen, snapshot = open_frozen_cohorts(directory, keys, approval, snapshot, accountant)
    return plan_releases(frozen, snapshot, keys, approval, accountant, time.time()), accountant


def _project_search(accountant: Accountant, plan: ReleasePlan, rho_share: float) -> float:
    """Return the spent rho once each offered cohort has paid `rho_share` of its `search_rho`."""
    index = accountant.choose_snapshot_index([item.cohort.cohort_id for item in plan.frozen])
    projected_rho = accountant.get_spending().rho
    for item in plan.offered:
        cohort_id, planned_rho = item.cohort.cohort_id, rho_share * item.cohort.noise_plan.search_rho
        unpaid_rho = max(planned_rho - accountant.get_cohort_rho(cohort_id), 0.0)
        projected_rho = max(
            projected_rho, accountant.project_rho(index, item.member_ids or [cohort_id], [unpaid_rho])
        )
    return projected_rho


def _count_answers(charges: Sequence[Charge]) -> dict[str, int]:
    return dict(Counter(_NAMES_BY_QUERY_ID.get(charge.query_id, "row_level") for charge in charges))
