"""Reads the ledgers and approvals of releases without epochs. No stored entry is rewritten."""

from collections.abc import Iterable

from experiments.epochs import commands
from experiments.epochs.accounting import MAIN_STUDY, Charge
from experiments.epochs.prices import REFRESH_INTERVALS, BudgetOptions
from experiments.epochs.state import Context, SiteState, StudyState
from experiments.epochs.transitions import apply_command
from fedcausal.api.site_messages import LedgerEntry, compute_dictionary_digest
from fedcausal.privacy.accounting import ROUNDING_FACTOR, Budget
from fedcausal.protocol.epochs import EPOCHS_PER_YEAR, Price
from fedcausal.protocol.roster import NoisePlan
from fedcausal.site.lifecycle.state import Approval, SiteConfig


def convert_ledger(entries: Iterable[LedgerEntry]) -> list[Charge]:
    """Return one charge for each frozen cohort in each release, so that a pool charges all of its members.

    They count against the lifetime rho and pay for no query. Use it also for entries under another key than
    the site's, which a coordinator can forge.
    """
    return [
        Charge(entry.snapshot_index, member_id, "", "legacy", Price(charge.rho * ROUNDING_FACTOR, 0.0))
        for entry in entries
        for charge in entry.charges
        for member_id in entry.member_ids or (charge.cohort_id,)
    ]


def convert_approval(approval: Approval) -> BudgetOptions:
    """Keep what the steward chose. Old defaults become the new ones, which cost no more for an export."""
    budget, plan = approval.budget, approval.noise_plan
    has_default_rho = (budget.lifetime_rho, plan.search_rho) == (
        Budget().lifetime_rho,
        NoisePlan().search_rho,
    )
    refresh_interval = None
    if budget.planned_refresh_count != Budget().planned_refresh_count:
        epoch_count = EPOCHS_PER_YEAR * BudgetOptions().year_count / (1 + budget.planned_refresh_count)
        refresh_interval = min(REFRESH_INTERVALS, key=lambda interval: abs(interval - epoch_count))
    return BudgetOptions(
        lifetime_rho=budget.lifetime_rho,
        min_record_count=plan.min_record_count,
        refresh_interval=refresh_interval,
        export_rho=None if has_default_rho else plan.search_rho,
    )


def convert_config(config: SiteConfig, origin_epoch: int, context: Context) -> SiteState:
    """Replay the configuration as commands. The newest snapshot becomes the first period's export."""
    snapshot = config.waiting_snapshot or config.snapshot
    state = SiteState(studies={MAIN_STUDY: StudyState(waiting_snapshot=snapshot)})
    if snapshot and (approval := config.approval):
        # Without the digest, the options are kept and the export waits for the next approval.
        needs_approval = config.is_withdrawn or config.has_conflict or config.list_changed_variables(snapshot)
        digest = "" if needs_approval else compute_dictionary_digest(snapshot.dictionary)
        command = commands.Approve(approval.variable_names, digest, convert_approval(approval), origin_epoch)
        state = apply_command(state, command, context)
    return apply_command(state, commands.Withdraw(), context) if config.is_withdrawn else state
