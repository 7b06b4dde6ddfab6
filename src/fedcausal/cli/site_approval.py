"""The steward's approval of the study's variables and budget."""

from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from fedcausal.cli import site_output, site_populations, site_recovery
from fedcausal.cli.analyst_options import split_names
from fedcausal.cli.analyst_output import print_line, print_warning
from fedcausal.cli.site_recovery import OPTIONAL_STEP_TIMEOUT, SiteArgument, YesOption
from fedcausal.protocol.errors import FedcausalError, InputError

if TYPE_CHECKING:
    import msgspec

    from fedcausal.api.site_messages import Study
    from fedcausal.privacy.prices import BudgetOptions
    from fedcausal.site.lifecycle.commands import Approve
    from fedcausal.site.lifecycle.delivery import Delivery
    from fedcausal.site.lifecycle.state import Approval, SiteConfig
    from fedcausal.site.storage.directory import SiteDirectory

_Struct = TypeVar("_Struct", bound="msgspec.Struct")
# In seconds. A restriction fails without the coordinator, so it outlasts a change of the leader.
_RESTRICTION_TIMEOUT = 10.0


def approve_study(
    site_directory: SiteArgument,
    variables: Annotated[
        list[str] | None, typer.Option(help="The variables to release, separated by commas, or 'all'.")
    ] = None,
    exclude: Annotated[
        list[str] | None, typer.Option(help="Variables to withhold, separated by commas.")
    ] = None,
    lifetime_rho: Annotated[
        float | None,
        typer.Option(help="The privacy budget: the most that any patient is ever charged. At first 1."),
    ] = None,
    years: Annotated[
        int | None, typer.Option(help="The number of years that the budget lasts. At first 5.")
    ] = None,
    refresh_interval: Annotated[
        int | None,
        typer.Option(
            help="The quarters between full exports: 1, 2 or 4. By default, the site's size decides."
        ),
    ] = None,
    search_rho: Annotated[
        float | None, typer.Option(help="The rho of a full export. By default it follows from --years.")
    ] = None,
    min_record_count: Annotated[
        int | None, typer.Option(help="The smallest group of records that is released. At least 10.")
    ] = None,
    evidence: Annotated[
        bool | None, typer.Option("--evidence/--no-evidence", help="Allow answers in evidence bundles.")
    ] = None,
    population: Annotated[
        list[str] | None, typer.Option(help="Populations to approve too, separated by commas.")
    ] = None,
    population_rho: Annotated[
        float | None,
        typer.Option(help="The rho of each --population. By default a fifth of the budget for them."),
    ] = None,
    exclude_population: Annotated[
        list[str] | None, typer.Option(help="Populations to approve no longer, separated by commas.")
    ] = None,
    yes: YesOption = False,
    planned_refreshes: Annotated[int | None, typer.Option(min=0, hidden=True)] = None,
    # It has no effect, because no search costs anything.
    exploratory_fraction: Annotated[float | None, typer.Option(min=0, max=1, hidden=True)] = None,
) -> None:
    """Approve the study's variables and budget. An option that is left out keeps its current value."""
    from fedcausal.privacy.prices import choose_refresh_interval
    from fedcausal.site.lifecycle import enrolment
    from fedcausal.site.lifecycle.calendar_updates import build_forecast
    from fedcausal.site.lifecycle.commands import Approve
    from fedcausal.site.lifecycle.transitions import apply_command
    from fedcausal.site.storage.directory import SiteDirectory

    directory = SiteDirectory(site_directory)
    site_recovery.catch_up_history(directory)
    is_stated_restriction = bool(
        exclude or exclude_population or evidence is False or (variables and variables != ["all"])
    )
    # It reads whole exports, which must not delay a restriction.
    if not is_stated_restriction:
        site_recovery.catch_up_cohorts(directory)
    history = directory.read_history()
    site_recovery.catch_up_ledger(directory, should_wait=history.config.approval is not None)
    # site.json may have a restriction that the coordinator never received, or may be new.
    may_be_undelivered = is_stated_restriction and bool(
        history.config.approval or directory.site.read_local_checkpoint().digest
    )
    if refresh_interval is None and planned_refreshes is not None:
        refresh_interval = choose_refresh_interval(planned_refreshes)
    study = _fetch_study(directory)
    added_names, excluded_names = (
        split_names(",".join(item or [])) for item in (population, exclude_population)
    )
    while True:
        config = history.config
        current = config.approval or enrolment.get_default_approval(site_directory)
        options = _override_fields(
            current.options,
            lifetime_rho=lifetime_rho,
            year_count=years,
            refresh_interval=refresh_interval,
            export_rho=search_rho,
            min_record_count=min_record_count,
            # A one-off export would take the whole noise floor.
            is_one_off=False if added_names else None,
        )
        if directory.is_further_study:
            options = _limit_study_options(
                directory, options, min_record_count, (lifetime_rho, years, refresh_interval)
            )
        if search_rho is not None and search_rho > options.lifetime_rho:
            raise InputError(
                f"--search-rho {search_rho:g} exceeds --lifetime-rho {options.lifetime_rho:g}; lower "
                "--search-rho"
            )
        names = _select_variables(directory, config, current, variables, exclude or [], study)
        approval = _override_fields(
            current, variable_names=names, options=options, allows_evidence_bundles=evidence
        )
        if added_names or excluded_names or population_rho is not None:
            forecast = build_forecast(directory, apply_command(config, Approve(approval)))
            populations = site_populations.select_populations(
                forecast, study, added_names, excluded_names, population_rho
            )
            approval = _override_fields(approval, populations=populations)
        is_restriction = may_be_undelivered or (
            config.approval is not None
            and (
                approval.restricts_consent(
                    current.variable_names, current.allows_evidence_bundles, current.population_names
                )
                or options.min_record_count > current.options.min_record_count
            )
        )
        command = _review_approval(directory, config, approval, study)
        if not yes:
            typer.confirm("Approve?", abort=True)
        if directory.commit_command(command, expected=history):
            break
        history = directory.read_history()
        if not yes or (history.config.is_withdrawn and not config.is_withdrawn):
            raise InputError(
                f"another command has changed {directory.config_path} meanwhile, so nothing was approved; "
                "repeat the command"
            )
    _deliver_approval(directory, is_restriction, bool(min_record_count and history.config.approval))
    _warn_about_further_studies(directory, set(current.variable_names).difference(approval.variable_names))


def _limit_study_options(
    directory: "SiteDirectory",
    options: "BudgetOptions",
    min_record_count: int | None,
    site_values: tuple[float | None, ...],
) -> "BudgetOptions":
    """Return a further study's options within the site's. `site_values` are the options that it shares."""
    from fedcausal.privacy.study_charges import quote_study_price
    from fedcausal.protocol.epochs import EPOCH_EXPORT_FLOOR_SHARE
    from fedcausal.site.lifecycle.calendar_updates import build_forecast

    remedy = f"run `fedcausal site approve {directory.site.path}` without --study"
    if any(value is not None for value in site_values):
        raise InputError(f"--lifetime-rho, --years and --refresh-interval are the whole site's; {remedy}")
    if (table := build_forecast(directory.site).config.table) is None:
        raise InputError(f"all studies share the budget of the default one, which has none yet; {remedy}")
    if table.default_floor_share >= EPOCH_EXPORT_FLOOR_SHARE:
        raise InputError("this site serves one-off exports, which leave no noise floor for a further study")
    if (min_record_count or table.options.min_record_count) < table.options.min_record_count:
        raise InputError(f"--min-record-count is below the site's, {table.options.min_record_count}")
    quote_study_price(table, options.export_rho)
    return _override_fields(
        options,
        lifetime_rho=table.options.lifetime_rho,
        min_record_count=max(options.min_record_count, table.options.min_record_count),
    )


def _fetch_study(directory: "SiteDirectory") -> "Study | None":
    from fedcausal.site.lifecycle.snapshots import fetch_study

    try:
        return fetch_study(directory.path, OPTIONAL_STEP_TIMEOUT)
    except FedcausalError as error:
        print_warning(f"this approves no later dictionary than that of the last snapshot: {error}")
        return None


def _review_approval(
    directory: "SiteDirectory", config: "SiteConfig", approval: "Approval", study: "Study | None"
) -> "Approve":
    """Print what `approval` means, and return its command.

    If the site would be left without an export, the command also replaces that, at the printed price.
    """
    from fedcausal.site.lifecycle.calendar_updates import build_forecast
    from fedcausal.site.lifecycle.commands import Approve
    from fedcausal.site.lifecycle.transitions import apply_command

    command = Approve(approval, dictionary=(dictionary := study.dictionary if study else None))
    forecast = build_forecast(directory, apply_command(config, command))
    site_output.print_approval(approval)
    if config.newest_snapshot is None:
        return command
    changed_names = config.list_changed_variables(config.newest_snapshot.dictionary)
    site_output.print_names(
        "Defined otherwise than at the last approval",
        sorted(set(changed_names) & set(approval.variable_names)),
    )
    if dictionary:
        site_output.print_dictionary_changes(forecast.config, dictionary)
    site_output.print_forecast_calendar(forecast)
    site_populations.print_populations(forecast, directory)
    site_output.warn_about_small_export(forecast)
    exports = forecast.config.list_offered_exports(directory.read_keys())
    # An export that would return without a price would lose its additions.
    is_offered = exports and not (exports[0].is_closed and exports[0] != config.export)
    price = forecast.quote_replacement() if forecast.has_released_export() else None
    if price and forecast.config.waiting_snapshot and not is_offered:
        print_line(f"The export is released under this approval as a correction, for rho {price.rho:.4g}.")
        return Approve(approval, price, dictionary, not exports and forecast.needs_export_in_service(study))
    site_output.print_waiting_export(forecast, directory)
    return command


def _deliver_approval(directory: "SiteDirectory", is_restriction: bool, has_minimum: bool) -> None:
    """Any approval also delivers an earlier restriction that the coordinator has not received."""
    site_recovery.publish_history(directory)
    needs_recovery = site_recovery.warn_about_recovery(directory)
    serve_command = f"`fedcausal site serve {directory.site.path}`"
    try:
        deliveries = _deliver_restrictions(directory, is_restriction, has_minimum)
    except FedcausalError as error:
        if is_restriction or has_minimum:
            raise type(error)(
                "the approval is saved, but the coordinator may still have the earlier one, so new graphs "
                f"may use the answers that it holds. Repeat this command. Cause: {error}"
            ) from error
        deliveries = {}
    if emptied_names := [item.study_name for item, result in deliveries.items() if result == "emptied"]:
        scope = f" of study {', '.join(emptied_names)}" if directory.site.list_study_names() else ""
        return print_line(f"Approved. No new graph{scope} uses this site until {serve_command} has sent it.")
    if deliveries.get(directory) == "confirmed":
        return print_line("Approved, and the coordinator has confirmed the restriction.")
    if needs_recovery:
        return None
    if site_recovery.confirm_delivery(directory):
        return print_line("Approved, and the coordinator has confirmed it.")
    return print_line(f"Approved. The coordinator learns of it only while {serve_command} runs.")


def _deliver_restrictions(
    directory: "SiteDirectory", is_restriction: bool, has_minimum: bool
) -> dict["SiteDirectory", "Delivery"]:
    from fedcausal.site.lifecycle.delivery import deliver_restrictions
    from fedcausal.site.lifecycle.studies import fetch_bound_studies

    changes, site_config = {}, directory.site.read_config()
    timeout = _RESTRICTION_TIMEOUT if is_restriction or has_minimum else OPTIONAL_STEP_TIMEOUT
    for item in fetch_bound_studies(directory, timeout):
        if item != directory:
            site_recovery.catch_up_history(item)
        config = item.read_config()
        approval = config.limit_approval(site_config)
        is_stopped = bool(config.export and approval and not approval.permits_export(config.export))
        changes[item] = (is_restriction and item == directory) or (has_minimum and is_stopped)
    return deliver_restrictions(changes, timeout)


def _warn_about_further_studies(directory: "SiteDirectory", excluded_names: set[str]) -> None:
    """Name each study that the approval has stopped, or whose own approval keeps an excluded variable."""
    from fedcausal.site.lifecycle.calendar_updates import build_forecast

    for study in map(directory.select_study, directory.list_study_names()):
        if not (study.config_path.exists() and (approval := study.read_config().effective_approval)):
            continue
        option = f"{directory.path} --study {study.study_name}"
        if names := ",".join(sorted(excluded_names.intersection(approval.variable_names))):
            print_warning(
                f"study {study.study_name} has its own approval of {names}. To withhold it there too, run "
                f"`fedcausal site approve {option} --exclude {names}`"
            )
        config = build_forecast(study).config
        if config.waiting_snapshot and not config.list_offered_exports(study.read_keys()):
            print_warning(
                f"study {study.study_name} has no export in service; run `fedcausal site status {option}`"
            )


def _select_variables(
    directory: "SiteDirectory",
    config: "SiteConfig",
    approval: "Approval",
    variables: list[str] | None,
    exclude: list[str],
    study: "Study | None",
) -> tuple[str, ...]:
    from fedcausal.site.lifecycle.enrolment import list_frozen_variables

    # An export can serve an earlier dictionary with a variable that the newest one has dropped.
    exports = filter(None, (config.export, config.previous_export))
    released_names = {name for export in exports for name in export.variable_names}
    known_names = released_names.union(*(item.dictionary.names for item in config.list_snapshots()))
    if not known_names:
        # The records are retracted, and the approval can only be restricted.
        known_names.update(approval.variable_names, study.dictionary.names if study else ())
    if not variables:
        if config.has_approval_conflict and not config.approved_variables:
            raise InputError("the conflicting approvals share no variable; pass --variables")
        names = known_names.intersection(approval.variable_names)
    elif variables == ["all"]:
        names = released_names.intersection(approval.variable_names).union(list_frozen_variables(directory))
    else:
        names = set(split_names(",".join(variables)))
    excluded_names = set(split_names(",".join(exclude)))
    # A misspelled exclusion would otherwise release the variable.
    for name in sorted((names | excluded_names) - known_names):
        directory.read_newest_snapshot().dictionary.get_index(name)
    return tuple(sorted(names - excluded_names))


def _override_fields(struct: _Struct, **fields: Any) -> _Struct:
    """Construct the struct again, so that its checks run, with each field that is not None replaced."""
    from msgspec.structs import asdict

    return type(struct)(
        **asdict(struct) | {name: value for name, value in fields.items() if value is not None}
    )
