"""What a steward has to do next. Nothing is stored, and nothing is charged."""

import shlex
from collections.abc import Iterator, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from fedcausal.api.site_messages import Study, compute_dictionary_digest
from fedcausal.privacy.ledger import LedgerError
from fedcausal.privacy.prices import MIN_EXPORT_RHO
from fedcausal.privacy.reservations import Charge
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.epochs import PLAN_ROUNDS, get_epoch
from fedcausal.protocol.errors import AuthorizationError, UnavailableError
from fedcausal.protocol.extraction import find_study_mismatch
from fedcausal.site.calendar_report import build_calendar
from fedcausal.site.lifecycle.calendar_updates import Forecast, build_forecast
from fedcausal.site.lifecycle.cohort_recovery import list_lost_retractions
from fedcausal.site.lifecycle.quotes import quote_export
from fedcausal.site.lifecycle.snapshots import fetch_study
from fedcausal.site.lifecycle.state import SiteConfig
from fedcausal.site.publication.authorization import (
    Authority,
    RefusalError,
    authorize_offers,
    build_authority,
    can_pay_cohort,
    exclude_unaffordable_additions,
)
from fedcausal.site.publication.offer import build_offer
from fedcausal.site.reports import build_ledger_report
from fedcausal.site.storage.directory import LockedError, SiteDirectory

_SITE_COMMANDS = ("enrol", "serve", "confirm-spending")
# More than any export costs.
_AMPLE_RHO = 1e9


class Step(msgspec.Struct, frozen=True):
    # A stable name for scripts.
    code: str
    cause: str
    # Empty if no command helps.
    command: str = ""
    # Until it is done, a search can lack the site.
    is_required: bool = True


class SiteReport(msgspec.Struct, frozen=True):
    site: str
    is_serving: bool
    # None if the coordinator's ledger cannot be read.
    spent_rho: float | None
    # In the order in which to take them.
    steps: tuple[Step, ...]


def build_site_report(directory: SiteDirectory, timeout: float) -> SiteReport:
    """The whole site's report also has the required steps of each further study that the steward approved."""
    config, steps, spent_rho, study = directory.read_config(), [], None, None
    directory.read_keys()
    try:
        study = fetch_study(directory.path, timeout)
        ledger = build_ledger_report(directory.path)
        spent_rho = ledger.spent_rho
        steps += [Step("spending_unconfirmed", warning) for warning in ledger.warnings]
    except AuthorizationError as error:
        cause = f"The coordinator refuses the site: {error}. Ask the operator for a new invitation."
        steps.append(Step("credential_rejected", cause, _format_command(directory, "enrol", "INVITATION")))
    except UnavailableError as error:
        cause = f"The coordinator is unavailable: {error}. Check the network and HTTPS_PROXY."
        steps.append(Step("coordinator_unavailable", cause))
    except LedgerError as error:
        steps.append(Step("spending_unconfirmed", str(error), _format_command(directory, "confirm-spending")))
    steps += _iterate_study_steps(directory, study)
    is_withdrawn = config.is_withdrawn or directory.site.read_config().is_withdrawn
    if study and not is_withdrawn:
        steps += _iterate_further_study_steps(directory, timeout)
    if not (is_serving := _is_serving(directory)) and not is_withdrawn:
        steps.append(Step("not_serving", "The service is not running.", _format_command(directory, "serve")))
    steps.sort(key=lambda step: not step.is_required)
    return SiteReport(config.site_name, is_serving, spent_rho, tuple(steps))


def _iterate_further_study_steps(directory: SiteDirectory, timeout: float) -> Iterator[Step]:
    for item in map(directory.select_study, directory.list_study_names()):
        if item.config_path.exists() and item.read_config().approval:
            # The operator may have removed the site from the study.
            with suppress(AuthorizationError, UnavailableError):
                for step in _iterate_study_steps(item, fetch_study(item.path, timeout)):
                    if step.is_required:
                        yield replace(step, cause=f"Study {item.study_name}: {step.cause}")


def _iterate_study_steps(directory: SiteDirectory, study: Study | None) -> Iterator[Step]:
    config = directory.read_config()
    if step := _find_site_step(directory) or _find_blocking_step(
        directory, config, study.dictionary if study else None
    ):
        yield step
        return
    forecast = build_forecast(directory, config)
    authority = build_authority(forecast.config, directory.read_keys(), forecast.site_config)
    yield from _iterate_calendar_steps(directory, forecast, authority, study)
    yield from _iterate_budget_steps(directory, authority, forecast.charges)
    yield from _iterate_mismatch_steps(directory, forecast, authority, study)
    if lost := list_lost_retractions(directory, config):
        cause = f"New patients cannot be added without the retracted addition {lost[0].export_path}."
        yield Step("retraction_lost", cause, _format_command(directory, "recover", "EXPORT"), False)
    yield from _iterate_population_steps(directory, config, study) if study else ()


def _find_site_step(directory: SiteDirectory) -> Step | None:
    """Return the default study's step, if that keeps the further study of `directory` from serving."""
    config = directory.site.read_config()
    if directory.is_further_study and (config.is_withdrawn or config.has_approval_conflict):
        return _find_blocking_step(directory.site, config, None)
    return None


def _iterate_budget_steps(
    directory: SiteDirectory, authority: Authority, charges: Sequence[Charge]
) -> Iterator[Step]:
    if not authority.exports:
        return
    export, command = authority.exports[0], _format_command(directory, "approve", "--lifetime-rho RHO")
    try:
        authorize_offers(authority, charges)
    except RefusalError as refusal:
        remedy = (
            command if refusal.reason == "over_budget" else _format_command(directory, "snapshot", "DATA")
        )
        yield Step("export_refused", f"The export cannot be offered: {refusal.detail}.", remedy)
        return
    planned_ids = {charge.cohort_id for charge in charges if charge.purpose in PLAN_ROUNDS}
    if export.cohorts[0].cohort_id not in planned_ids and not can_pay_cohort(
        authority, charges, export.cohorts[0]
    ):
        yield Step("export_refused", "The budget cannot pay the export's remaining answers.", command)
    elif exclude_unaffordable_additions(authority, charges).exports[0].cohorts != export.cohorts:
        yield Step("additions_refused", "The budget cannot pay the newest additions.", command, False)


def _iterate_mismatch_steps(
    directory: SiteDirectory, forecast: Forecast, authority: Authority, study: Study | None
) -> Iterator[Step]:
    cohort_ids = {path.stem for path in directory.mismatch_directory.glob("*")}
    exports = *authority.exports[:1], *authority.populations
    if any(cohort.cohort_id in cohort_ids for export in exports for cohort in export.cohorts):
        cause = (
            "The service cannot reproduce a paid answer, and refuses queries until a changed export starts."
        )
        if forecast.config.waiting_snapshot:
            yield Step("answer_lost", cause, _find_waiting_command(directory, forecast, study))
        else:
            yield Step("answer_lost", cause, _format_command(directory, "snapshot", "DATA"))


def _find_waiting_command(directory: SiteDirectory, forecast: Forecast, study: Study | None) -> str:
    """Return the command that gives a site without a usable export one, or the empty text."""
    config = forecast.config
    assert config.table
    if forecast.quote_replacement():
        return _format_command(directory, "approve" if forecast.needs_export_in_service(study) else "replace")
    epoch = get_epoch(forecast.today)
    limits = {account: limit + _AMPLE_RHO for account, limit in config.table.limits.items()}
    table = replace(config.table, limits=limits, export_rho=config.table.export_rho or MIN_EXPORT_RHO)
    # Otherwise the quarter's noise floor is used up, which no command changes.
    lacks_only_budget = quote_export(table, forecast.charges, epoch, forecast.site_config)
    return _format_command(directory, "approve", "--lifetime-rho RHO") if lacks_only_budget else ""


def _find_blocking_step(
    directory: SiteDirectory, config: SiteConfig, dictionary: Dictionary | None
) -> Step | None:
    """`dictionary` is the study's, if the coordinator is available."""
    snapshot_command, approve_command = (
        _format_command(directory, "snapshot", "DATA"),
        _format_command(directory, "approve"),
    )
    if config.is_withdrawn:
        return Step("withdrawn", "The site is withdrawn. An approval lets it rejoin.", approve_command, False)
    if config.has_conflict or directory.list_missing_cohorts(config.list_required_entries()):
        cause = (
            "Two copies of the directory got conflicting commands."
            if config.has_conflict
            else "Frozen records are missing."
        )
        return Step("needs_recovery", cause, _format_command(directory, "recover"))
    if (snapshot := config.newest_snapshot) is None:
        return Step("no_snapshot", "No export is frozen.", snapshot_command)
    if dictionary and (mismatch := find_study_mismatch(dictionary.study_digest, snapshot.extraction)):
        return Step(
            "other_study_file",
            f"A new export is needed: {mismatch}.",
            _format_command(directory, "snapshot", "STUDY_FILE --omop URL"),
        )
    if config.approval is None or config.list_changed_variables(snapshot.dictionary):
        return Step("not_approved", "The export is not approved.", approve_command)
    if dictionary and (outdated_names := config.list_outdated_variables(dictionary)):
        cause = (
            f"The study's dictionary has changed or removed {', '.join(outdated_names)}, "
            "which needs a new export."
        )
        return Step("variables_changed", cause, snapshot_command)
    if dictionary and compute_dictionary_digest(dictionary) not in config.dictionary_digests:
        return Step("dictionary_changed", "The study has a new dictionary.", approve_command)
    return None


def _iterate_calendar_steps(
    directory: SiteDirectory, forecast: Forecast, authority: Authority, study: Study | None
) -> Iterator[Step]:
    config = forecast.config
    if config.table is None:
        return
    calendar = build_calendar(config.table, forecast.charges, forecast.today, 0, 0)
    exports = build_offer(authority, forecast.charges, directory.read_keys()).exports
    if study and not study.has_earlier_dictionary:
        exports = tuple(export for export in exports if export.is_defined_by(study.dictionary))
    has_export = bool(exports)
    snapshot_command = _format_command(directory, "snapshot", "DATA")
    if config.waiting_snapshot:
        start_date, price = forecast.find_start_date(), forecast.quote_replacement()
        cause = f"An export waits {f'until {start_date}' if start_date else 'for budget'}."
        cause += f" It can start now for rho {price.rho:.4g}." if price else ""
        if has_export:
            yield Step("export_waiting", cause, _format_command(directory, "replace") if price else "", False)
        else:
            yield Step("export_waiting", cause, _find_waiting_command(directory, forecast, study))
    elif not has_export:
        yield Step("no_export", "No export is in service.", snapshot_command)
    elif config.export and (
        dates := [day for day in calendar.export_dates if get_epoch(day) > config.export.reservation.epoch]
    ):
        if dates[0] <= forecast.today:
            yield Step("export_due", "This period includes a new full export.", snapshot_command, False)
        else:
            yield Step("next_export", f"The next full export is included from {dates[0]}.", "", False)
    if not any(day > forecast.today for day in calendar.export_dates) and not config.table.options.is_one_off:
        cause = f"The budget includes no later period, and ends on {calendar.end_date}."
        yield Step(
            "budget_low",
            cause,
            _format_command(directory, "approve", "--lifetime-rho RHO --years YEARS"),
            False,
        )


def _iterate_population_steps(directory: SiteDirectory, config: SiteConfig, study: Study) -> Iterator[Step]:
    for population in study.populations:
        if config.approval and population.name not in config.approval.population_names:
            cause = f"Population {population.format_title()} is not approved, so its searches lack this site."
            command = _format_command(directory, "approve", f"--population {shlex.quote(population.name)}")
            yield Step("population_not_approved", cause, command, False)


def _is_serving(directory: SiteDirectory) -> bool:
    try:
        # A service takes the first lock while it starts, so this probe never makes it exit.
        with directory.hold_lock("ledger"), directory.hold_lock("serve", should_wait=False):
            return False
    except LockedError:
        return True


def _format_command(directory: SiteDirectory, name: str, arguments: str = "") -> str:
    if directory.is_further_study and name not in _SITE_COMMANDS and "--lifetime-rho" not in arguments:
        arguments += f" --study {directory.study_name}"
    return f"fedcausal site {name} {shlex.quote(str(directory.site.path))} {arguments.strip()}".strip()
