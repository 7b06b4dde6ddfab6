"""The steward's commands about records: check, snapshot and replace."""

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedcausal.cli import site_databases, site_output, site_recovery
from fedcausal.cli.analyst_options import JsonOption
from fedcausal.cli.analyst_output import print_json, print_line, print_warning
from fedcausal.cli.site_databases import OmopOptions, SourceOptions
from fedcausal.cli.site_recovery import COORDINATOR_TIMEOUT, MappingOption, SiteArgument, YesOption
from fedcausal.protocol.errors import InputError

if TYPE_CHECKING:
    from fedcausal.ingest.sources.source import MappedSource
    from fedcausal.protocol.dictionary import Dictionary
    from fedcausal.site.lifecycle.commands import Command
    from fedcausal.site.lifecycle.history import History
    from fedcausal.site.lifecycle.state import CohortEntry
    from fedcausal.site.storage.directory import SiteDirectory

DictionaryOption = Annotated[
    Path | None,
    typer.Option("--dictionary", help="A variables.csv or study file to use instead of the coordinator's."),
]
_DATA_HELP = "A Parquet, CSV, SAS or Stata file, a directory of parts, or a study file for --omop."


def check_data(
    site_directory: SiteArgument,
    data: Annotated[Path | None, typer.Argument(help=f"{_DATA_HELP} By default the newest export.")] = None,
    mapping: MappingOption = None,
    dictionary_path: DictionaryOption = None,
    as_json: JsonOption = False,
    omop_url: site_databases.OmopOption = None,
    schema: site_databases.SchemaOption = None,
    vocabulary_schema: site_databases.VocabularySchemaOption = None,
    cohort_table: site_databases.CohortTableOption = None,
    cutoff_date: site_databases.CutoffDateOption = None,
    should_print_sql: site_databases.PrintSqlOption = False,
    sql_path: site_databases.SqlOption = None,
    database_url: site_databases.DatabaseOption = None,
    export_path: site_databases.SaveExportOption = None,
) -> None:
    """Validate data, and preview the releases and the budget's calendar. Nothing is sent or charged."""
    from fedcausal.site.lifecycle.calendar_updates import build_forecast
    from fedcausal.site.publication.preview import preview_cohort, preview_source
    from fedcausal.site.storage.directory import SiteDirectory

    omop = OmopOptions(omop_url, schema, vocabulary_schema, cohort_table, cutoff_date, should_print_sql)
    options = SourceOptions(data, omop, sql_path, database_url, export_path)
    if should_print_sql:
        return site_databases.print_study_sql(options)
    directory = SiteDirectory(site_directory)
    forecast = build_forecast(directory)
    ignored_columns: tuple[str, ...] = ()
    if options.path is None:
        snapshot = directory.read_newest_snapshot()
        table = directory.open_cohort(snapshot.cohorts[0])
        preview = preview_cohort(table, snapshot.dictionary, forecast)
    else:
        dictionary = _load_dictionary(site_directory, dictionary_path)
        source, _ = _open_source(directory, options, dictionary, mapping)
        preview = preview_source(directory, source, dictionary, forecast)
        ignored_columns = source.ignored_columns
    if as_json:
        print_json(preview)
    else:
        site_output.print_preview(preview, ignored_columns)


def freeze_data(
    site_directory: SiteArgument,
    data: Annotated[Path | None, typer.Argument(help=_DATA_HELP)] = None,
    mapping: MappingOption = None,
    dictionary_path: DictionaryOption = None,
    add: Annotated[
        bool, typer.Option("--add", help="Add new patients to the snapshot. Needs patient_id.")
    ] = False,
    has_one_row_per_patient: Annotated[
        bool,
        typer.Option(
            "--one-row-per-patient", help="Without patient_id: you vouch that no patient has two rows."
        ),
    ] = False,
    # It has no effect. A nightly job that passes it gets the upgrade step if it lacks identifiers.
    assume_disjoint: Annotated[bool, typer.Option("--assume-disjoint", hidden=True)] = False,
    may_shrink: Annotated[
        bool,
        typer.Option(
            "--replace",
            help="Discard the earlier records and additions, even if DATA is equal or under half the size.",
        ),
    ] = False,
    allows_absent_variables: Annotated[
        bool,
        typer.Option(
            "--allow-absent-variables",
            help="You vouch that no ignored column holds a variable that the snapshot has and DATA lacks.",
        ),
    ] = False,
    omop_url: site_databases.OmopOption = None,
    schema: site_databases.SchemaOption = None,
    vocabulary_schema: site_databases.VocabularySchemaOption = None,
    cohort_table: site_databases.CohortTableOption = None,
    cutoff_date: site_databases.CutoffDateOption = None,
    should_print_sql: site_databases.PrintSqlOption = False,
    sql_path: site_databases.SqlOption = None,
    database_url: site_databases.DatabaseOption = None,
    export_path: site_databases.SaveExportOption = None,
) -> None:
    """Freeze the records that searches read. Without --add, they replace the previous export.

    It needs patient_id in the mapping file, or --one-row-per-patient.
    """
    from fedcausal.site.lifecycle import export_checks, snapshots
    from fedcausal.site.storage.directory import SiteDirectory

    omop = OmopOptions(omop_url, schema, vocabulary_schema, cohort_table, cutoff_date, should_print_sql)
    options = SourceOptions(data, omop, sql_path, database_url, export_path)
    if should_print_sql:
        return site_databases.print_study_sql(options)
    if options.path is None:
        raise InputError("expected DATA, or --sql with --database")
    if add and omop_url:
        raise InputError(snapshots.OMOP_ADDITION_MESSAGE)
    directory = SiteDirectory(site_directory)
    if add and (dictionary_path or may_shrink):
        raise InputError(
            "--add keeps the snapshot and its dictionary, so it takes no --dictionary or --replace"
        )
    # A request would show the coordinator that patients were added.
    if not add or directory.read_config().newest_snapshot is None:
        site_recovery.catch_up_history(directory)
    if not may_shrink:
        site_recovery.catch_up_cohorts(directory)
    dictionary = (
        directory.read_newest_snapshot().dictionary
        if add
        else _load_dictionary(site_directory, dictionary_path)
    )
    source, mapping = _open_source(directory, options, dictionary, mapping)
    if not (source.has_identifiers or has_one_row_per_patient or add):
        raise InputError(
            "the privacy guarantee needs one row for each patient. Name the column that identifies patients "
            'in the mapping file, as in patient_id = "mrn", or pass --one-row-per-patient if there is none'
        )
    if not allows_absent_variables:
        export_checks.check_renamed_columns(directory, source)
    if add:
        add_cohort = partial(
            snapshots.add_cohort, site_directory, source, mapping_path=mapping, is_trial=False
        )
        try:
            entry = add_cohort(catch_up_history=partial(site_recovery.catch_up_history, directory))
        except snapshots.OutdatedDirectoryError:
            site_recovery.catch_up_cohorts(directory)
            entry = add_cohort()
        return _report_addition(directory, entry)
    entry = snapshots.take_snapshot(
        site_directory, source, dictionary, mapping_path=mapping, may_shrink=may_shrink, is_trial=False
    )
    return _report_export(directory, entry)


def _report_export(directory: "SiteDirectory", entry: "CohortEntry | None") -> None:
    from fedcausal.site.lifecycle.calendar_updates import build_default_forecast, build_forecast

    if entry is None:
        print_line("These records are in service already. The waiting export stays, unless you retract it.")
        return
    site_recovery.publish_history(directory)
    site_output.print_entry(entry, directory.read_newest_snapshot().dictionary)
    if directory.read_config().approval:
        site_recovery.catch_up_ledger(directory)
    forecast = build_forecast(directory)
    site_output.warn_about_small_export(
        forecast if forecast.config.approval else build_default_forecast(directory)
    )
    site_output.print_export_status(forecast, directory, entry)
    if not site_recovery.warn_about_recovery(directory, forecast.config) and forecast.config.approval:
        _print_delivery(directory)


def _report_addition(directory: "SiteDirectory", entry: "CohortEntry | None") -> None:
    """Send a request only for an addition that the site offers at once."""
    from fedcausal.site.lifecycle.calendar_updates import build_forecast

    if entry is None:
        return print_line("The snapshot already lists these records, so they are not added twice.")
    site_output.print_entry(entry, directory.read_newest_snapshot().dictionary)
    site_output.print_addition_status(forecast := build_forecast(directory), directory, entry)
    if not site_recovery.warn_about_recovery(directory) and forecast.is_own_cohort(entry):
        site_recovery.publish_history(directory)
        _print_delivery(directory)
    return None


def replace_export(site_directory: SiteArgument, yes: YesOption = False) -> None:
    """Put the waiting export into service before its period, as a correction at a displayed price."""
    from fedcausal.site.lifecycle.calendar_updates import build_forecast, quote_replacement
    from fedcausal.site.lifecycle.commands import Replace
    from fedcausal.site.service.replicated_ledger import fetch_lost_ledger
    from fedcausal.site.storage.directory import SiteDirectory

    directory = SiteDirectory(site_directory)
    site_recovery.catch_up_history(directory)
    site_recovery.catch_up_cohorts(directory)
    fetch_lost_ledger(directory, COORDINATOR_TIMEOUT)
    history = directory.read_history()
    forecast = build_forecast(directory, history.config)
    if forecast.config.export and not forecast.config.waiting_snapshot:
        return print_line("No export is waiting: the newest one counts from the next search.")
    site_output.print_replacement(forecast, price := quote_replacement(forecast))
    _commit_confirmed(directory, Replace(price), history, "Replace the export in service?", yes)
    print_line("Replaced. The export counts from the next search.")
    return _print_delivery(directory)


def _commit_confirmed(
    directory: "SiteDirectory", command: "Command", expected: "History", question: str, is_confirmed: bool
) -> None:
    if not is_confirmed:
        typer.confirm(question, abort=True)
    if not directory.commit_command(command, expected):
        raise InputError(f"another command has changed {directory.config_path} meanwhile; repeat this one")
    site_recovery.publish_history(directory)


def _print_delivery(directory: "SiteDirectory") -> None:
    if site_recovery.confirm_delivery(directory):
        print_line("The coordinator has confirmed the site's offer.")


def _load_dictionary(site_directory: Path, path: Path | None) -> "Dictionary":
    from fedcausal.ingest.omop.study_dictionary import load_dictionary
    from fedcausal.site.lifecycle.snapshots import fetch_dictionary

    return load_dictionary(path) if path else fetch_dictionary(site_directory)


def _open_source(
    directory: "SiteDirectory", options: SourceOptions, dictionary: "Dictionary", mapping_path: Path | None
) -> tuple["MappedSource", Path | None]:
    """Also return the mapping file, unless there is none or it is empty."""
    from fedcausal.ingest.mapping.mapping_file import SiteMapping, read_mapping
    from fedcausal.ingest.mapping.similar_columns import describe_similar_columns
    from fedcausal.ingest.sources.source import map_source, open_source

    if options.omop.url:
        return site_databases.open_omop_source(options, dictionary, mapping_path)
    assert options.path
    mapping_path = mapping_path or _find_mapping(directory, options.path)
    mapping = read_mapping(mapping_path, dictionary) if mapping_path else SiteMapping()
    if options.sql_path:
        result = site_databases.run_sql_file(options, dictionary, mapping, mapping_path)
        source = map_source(result, dictionary, mapping)
    else:
        source = open_source(options.path, dictionary, mapping)
    print_line(f"Mapping file: {mapping_path or 'none'}", stderr=True)
    for warning in describe_similar_columns(source, dictionary):
        print_warning(warning)
    return source, None if mapping == SiteMapping() else mapping_path


def _find_mapping(directory: "SiteDirectory", data: Path) -> Path | None:
    """Without its mapping, an export can be valid and wrong: -99 is a number, and codes are swapped."""
    from fedcausal.ingest.mapping.mapping_file import MAPPING_SUFFIX, get_mapping_path

    path, misnamed_path = get_mapping_path(data), data.parent / (data.name + MAPPING_SUFFIX)
    if path.exists():
        return path
    if misnamed_path.exists():
        raise InputError(f"{misnamed_path} would be ignored; rename it to {path.name}, or pass --mapping")
    config = directory.read_config()
    entries = config.newest_snapshot.cohorts if config.newest_snapshot else [config.corrected_entry]
    paths = [entry.mapping_path for entry in entries if entry and entry.mapping_path]
    if paths and data.exists():
        raise InputError(
            f"an earlier export was read with the mapping file {paths[-1]}, but {path} does not exist; "
            "pass --mapping with that file, or with an empty file if this export needs none"
        )
    return None
