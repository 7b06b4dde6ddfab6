"""Applies the date and the ledger to the steward's decisions, or predicts the result."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import date
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fedcausal.api.site_messages import Study
from fedcausal.ingest.frozen.cohort import compute_projection_digest
from fedcausal.privacy.prices import PriceTable
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.epochs import Price, get_epoch, get_epoch_start
from fedcausal.protocol.errors import InputError
from fedcausal.runtime.calendar_clock import get_today
from fedcausal.site.lifecycle import commands
from fedcausal.site.lifecycle.enrolment import get_default_approval
from fedcausal.site.lifecycle.quotes import is_refresh_included, quote_export
from fedcausal.site.lifecycle.state import CohortEntry, SiteConfig, Snapshot
from fedcausal.site.lifecycle.transitions import apply_command
from fedcausal.site.service.replicated_ledger import read_intact_chain
from fedcausal.site.storage.cohort_files import delete_unlisted_cohorts
from fedcausal.site.storage.directory import LockedError, SiteDirectory


@dataclass(frozen=True)
class Forecast:
    """What the service makes of a configuration today, by the local ledger."""

    config: SiteConfig
    charges: Sequence[Charge]
    today: date
    # Only for a further study: that of the default study. `config` already has the options that bind it.
    site_config: SiteConfig | None = None

    @property
    def site_table(self) -> PriceTable | None:
        return self.site_config.table if self.site_config else None

    def quote_replacement(self) -> Price | None:
        table = self.config.table
        return quote_export(table, self.charges, get_epoch(self.today), self.site_config) if table else None

    def is_own_cohort(self, entry: CohortEntry) -> bool:
        export = self.config.export
        groups = map(export.list_entries, export.cohorts) if export else ()
        return any([item.directory_name for item in group] == [entry.directory_name] for group in groups)

    def needs_export_in_service(self, study: Study | None) -> bool:
        """Return whether searches could not use the waiting export in its place, as before a new dictionary.

        `study` is None without the coordinator.
        """
        export, waiting, approval = self.config.export, self.config.waiting_snapshot, self.config.approval
        if not (export and waiting and approval):
            return False

        def is_defined_by(snapshot: Snapshot, dictionary: Dictionary) -> bool:
            names = set(approval.variable_names).intersection(snapshot.dictionary.names)
            names.difference_update(snapshot.cohorts[0].omitted_names)
            definitions = dictionary.select_definitions(names.intersection(dictionary.names))
            is_same_study = snapshot.dictionary.study_digest == dictionary.study_digest
            return is_same_study and definitions == snapshot.dictionary.select_definitions(names)

        is_searched = (
            not study or study.has_earlier_dictionary or is_defined_by(export.snapshot, study.dictionary)
        )
        return is_searched and not is_defined_by(waiting, export.snapshot.dictionary)

    def has_released_export(self) -> bool:
        """Return whether the current period has."""
        table = self.config.table
        return table is not None and not is_refresh_included(table, self.charges, get_epoch(self.today))

    def find_start_date(self) -> date | None:
        """Return the first day of the next quarter in which the waiting export is included and has room."""
        if (table := self.config.table) is None:
            return None
        first_period = table.get_period(get_epoch(self.today)) + 1
        last_epoch = table.get_first_epoch(max(table.period_count, first_period))
        for epoch in range(get_epoch(self.today) + 1, last_epoch + 1):
            is_included = is_refresh_included(table, self.charges, epoch)
            if is_included and quote_export(table, self.charges, epoch, self.site_config):
                return get_epoch_start(epoch)
        return None


def advance_date(directory: SiteDirectory, charges: Sequence[Charge]) -> None:
    """Commit AdvanceDate if it is due. `charges` is the caught-up ledger, which must not grow meanwhile."""
    while True:
        history = directory.read_history()
        site_config = directory.site.read_config() if directory.is_further_study else None
        command, config = _build_command(directory, charges, site_config), history.config
        if not config.is_advance_due(command.today, command.keys, site_config):
            return
        snapshot = config.newest_snapshot
        if snapshot and directory.list_missing_cohorts(snapshot.cohorts):
            # The service's own recovery comes first, and the command stays due.
            if directory.list_missing_cohorts(config.list_required_entries()):
                return
            # It loads the file readers, which a service otherwise never needs.
            from fedcausal.site.lifecycle.cohort_recovery import recover_cohorts

            with suppress(LockedError):
                recover_cohorts(directory)
        # This pass over the records fills their digest caches, so the commit holds its lock only briefly.
        advanced = apply_command(config, command)
        if directory.commit_command(command, expected=history):
            break
    if advanced.list_directory_names() != config.list_directory_names():
        delete_unlisted_cohorts(directory)


def build_forecast(directory: SiteDirectory, config: SiteConfig | None = None) -> Forecast:
    """`config` need not be the stored one. Nothing is stored or sent."""
    config = config or directory.read_config()
    site_config = build_forecast(directory.site).config if directory.is_further_study else None
    command = _build_command(directory, read_intact_chain(directory, config.site_name).charges, site_config)
    config = replace(apply_command(config, command), approval=config.limit_approval(site_config))
    return Forecast(config, command.charges, command.today, site_config)


def build_default_forecast(directory: SiteDirectory) -> Forecast:
    """Return the forecast after an approval without options."""
    command = commands.Approve(get_default_approval(directory.path))
    return build_forecast(directory, apply_command(directory.read_config(), command))


def quote_replacement(forecast: Forecast) -> Price:
    """Return the price of the waiting export today, or raise InputError with the reason why it has none."""
    config = forecast.config
    if config.waiting_snapshot is None:
        raise InputError("no export is waiting; freeze the corrected one with `fedcausal site snapshot`")
    if config.effective_approval is None or config.list_changed_variables(config.waiting_snapshot.dictionary):
        raise InputError("the waiting export is not approved; run `fedcausal site approve`")
    if (price := forecast.quote_replacement()) is None:
        start_date = forecast.find_start_date()
        remedy = f"It enters service on {start_date}" if start_date else "Raise --lifetime-rho to buy more"
        raise InputError(
            "the budget for corrections or this quarter's noise floor has no room for another export. "
            + remedy
        )
    return price


def replace_export(site_directory: Path) -> None:
    """Accept the quote for the waiting export, unless its period includes it."""
    directory = SiteDirectory(site_directory)
    if (forecast := build_forecast(directory)).config.waiting_snapshot:
        directory.commit_command(commands.Replace(quote_replacement(forecast)))


def _build_command(
    directory: SiteDirectory, charges: Sequence[Charge], site_config: SiteConfig | None
) -> commands.AdvanceDate:
    project_entry = partial(_project_entry, directory)
    return commands.AdvanceDate(
        get_today(), tuple(charges), directory.read_keys(), project_entry, site_config
    )


def _project_entry(
    directory: SiteDirectory, entry: CohortEntry, variable_names: tuple[str, ...]
) -> commands.Projection | None:
    with suppress(InputError):
        table = directory.open_cohort(entry)
        names = tuple(sorted(set(table.variable_names).intersection(variable_names)))
        digest = compute_projection_digest(directory.get_cohort_path(entry), table, names)
        return commands.Projection(names, digest, table.row_count)
    return None
