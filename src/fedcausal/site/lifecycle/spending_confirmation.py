"""The steward's statement of what has been spent, for a site that cannot prove it."""

from dataclasses import dataclass

from msgspec.structs import replace

from fedcausal.api.site_messages import LedgerPage, Offer
from fedcausal.privacy.ledger import LedgerChain
from fedcausal.protocol.errors import AuthorizationError
from fedcausal.runtime.calendar_clock import get_today
from fedcausal.site.lifecycle.commands import LowerBudget
from fedcausal.site.publication.offer import build_empty_offer
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.service.replicated_history import ReplicatedHistory, open_link
from fedcausal.site.service.replicated_ledger import (
    RESTORE_CAUSE,
    ReplicatedLedger,
    contains_checkpoints,
    is_confirmed_chain,
    is_restored_ledger,
    read_intact_chain,
    update_local_ledger,
)
from fedcausal.site.storage.checkpoint import write_checkpoint
from fedcausal.site.storage.directory import SiteDirectory


@dataclass(frozen=True)
class SpendingReview:
    # By the entries that the site and the coordinator hold together.
    spent_rho: float
    entry_count: int
    # The charges that a checkpoint has counted and those entries lack. None if it has not counted them.
    missing_rho: float | None
    # Why the site cannot prove that there are no others. Empty if it can.
    causes: list[str]


def _fetch_chain(
    directory: SiteDirectory, link: CoordinatorLink, site_name: str
) -> tuple[LedgerChain, LedgerPage]:
    """Return the entries that the site and the coordinator hold together, and the coordinator's last page."""
    chain = read_intact_chain(directory, site_name)
    while (page := link.get_ledger_page(chain.head_sequence_number)).entries:
        for signed_entry in page.entries:
            chain.add_entry(signed_entry, chain.verify_successor(signed_entry))
    return chain, page


def review_spending(directory: SiteDirectory, timeout: float) -> SpendingReview:
    """Catch up with the coordinator's history, and compare the ledgers with the checkpoints."""
    with open_link(directory, timeout) as link:
        site_name = ReplicatedHistory(directory, link).synchronize().config.site_name
        checkpoints = directory.read_checkpoints()
        chain, page = _fetch_chain(directory, link, site_name)
    causes, missing_rhos = [RESTORE_CAUSE] if is_restored_ledger(directory, page) else [], []
    for path, checkpoint in checkpoints.items():
        if not contains_checkpoints(chain, [checkpoint]):
            causes.append(f"checkpoint {path} names ledger entry {checkpoint.sequence_number}, which is lost")
            # A checkpoint of format 1 has no total, and that of a shorter, different chain shows nothing.
            is_ahead = checkpoint.sequence_number > chain.head_sequence_number
            missing_rhos.append(checkpoint.charged_rho - chain.charged_rho if is_ahead else 0.0)
    missing_rho = max(missing_rhos, default=0.0) if all(rho > 0 for rho in missing_rhos) else None
    if not is_confirmed_chain(directory, chain, checkpoints.values()):
        causes.append(
            "the site was restored without its checkpoint, so the coordinator could be hiding charges"
        )
    return SpendingReview(chain.get_spending().rho, chain.head_sequence_number, missing_rho, causes)


def confirm_spending(directory: SiteDirectory, missing_rho: float, timeout: float) -> None:
    """Lower the lifetime budget by `missing_rho`, and accept the entries that the two ledgers hold.

    The coordinator records the confirmation of a restore. No file does, so no backup can repeat it.
    """

    def build_offer() -> Offer:
        offer = build_empty_offer(config := directory.read_config(), directory.read_keys())
        is_usable = config.approval is not None and not (config.is_withdrawn or offer.recovery_reason)
        return replace(offer, awaits_service=is_usable)

    def accept_ledger(ledger: ReplicatedLedger) -> None:
        try:
            ledger.accept_ledger()
        except AuthorizationError:
            # Under a new token, entries are accepted only once an offer has pinned the key.
            history.put_offer(build_offer)
            ledger.accept_ledger()
        if link.get_ledger_page(ledger.chain.head_sequence_number).may_be_incomplete:
            history.put_offer(build_offer, ledger_head_digest=ledger.chain.head_digest)

    with open_link(directory, timeout) as link:
        site_name = (history := ReplicatedHistory(directory, link)).synchronize().config.site_name
        if missing_rho:
            chain, _ = _fetch_chain(directory, link, site_name)
            directory.commit_command(LowerBudget(missing_rho, chain.charges, get_today()))
            history.synchronize()
        if not update_local_ledger(directory, link, timeout, accept_ledger):
            # The running service has the ledger, and lacks only a confirmed checkpoint.
            with directory.hold_lock("checkpoint"):
                for path, checkpoint in directory.read_checkpoints().items():
                    write_checkpoint(path, replace(checkpoint, is_confirmed=True))
            directory.offer_request_path.touch()
