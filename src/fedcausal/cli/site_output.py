"""The text that the steward's commands print."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from fedcausal.cli.analyst_output import format_time, print_line, print_table, print_warning
from fedcausal.protocol.study_names import DEFAULT_STUDY

if TYPE_CHECKING:
    from fedcausal.protocol.dictionary import Dictionary
    from fedcausal.protocol.epochs import Price
    from fedcausal.site.calendar_report import Calendar
    from fedcausal.site.lifecycle.calendar_updates import Forecast
    from fedcausal.site.lifecycle.history import History
    from fedcausal.site.lifecycle.state import Approval, CohortEntry, SiteConfig
    from fedcausal.site.publication.preview import CohortPreview, VariablePreview
    from fedcausal.site.reports import EntrySummary, LedgerReport
    from fedcausal.site.storage.directory import SiteDirectory

TOO_FEW_RECORDS_WARNING = "the cohort has too few records to pass the count gate, so it would release nothing"

_ANSWER_CONTENTS = {
    "schedule": "counts of additions, which decide when they count",
    "count": "the number of records",
    "marginals": "quantiles, level counts and missing counts",
    "moments": "sums of products of two variables' features",
    "profiles": "sums that show the shape of each association",
    "families": "sums of the plan's regressions",
    "follow_up": "sums of the plan's second round of regressions",
}
# By the class name of a command.
_COMMAND_LINES = {
    "MoveCluster": "enrol --move-cluster",
    "Approve": "approve",
    "LowerBudget": "confirm-spending",
    "Withdraw": "withdraw",
    "Refresh": "snapshot",
    "Add": "snapshot --add",
    "Replace": "replace",
    "Retract": "retract",
    # Of release 0.7.0.
    "ReplaceSnapshot": "snapshot",
    "DeferSnapshot": "snapshot",
    "AddCohort": "snapshot --add",
}


def print_names(label: str, names: Sequence[str]) -> None:
    if names:
        print_line(f"{label}: {', '.join(names)}")


def print_preview(preview: "CohortPreview", ignored_columns: Sequence[str]) -> None:
    print_line(f"The data are valid: {preview.record_count:,} records of {len(preview.variables)} variables.")
    print_names("Columns that are never released", ignored_columns)
    print_names("Study variables without a column", preview.absent_variables)
    print_line()
    print_table(
        (
            "Variable",
            "Values (exact, stays here)",
            "Range (exact, stays here)",
            "Released (one draw of the noise)",
        ),
        (
            (
                variable.name,
                f"{preview.record_count - variable.exact.missing_count:,}",
                ""
                if variable.exact.minimum is None
                else f"{variable.exact.minimum:g} to {variable.exact.maximum:g}",
                _describe_release(variable),
            )
            for variable in preview.variables
        ),
    )
    print_line()
    if preview.noisy_record_count is not None:
        print_table(
            ("Round", "Content, always with noise", "rho"),
            ((cost.name, _ANSWER_CONTENTS[cost.name], f"{cost.total_rho:.4g}") for cost in preview.costs),
        )
        print_line(
            f"An export costs at most rho {preview.search_rho:.4g} (epsilon {preview.search_epsilon:.2f}), "
            "however often it is searched."
        )
    elif preview.search_rho:
        print_warning(TOO_FEW_RECORDS_WARNING)
    print_line()
    print_calendar(preview.calendar)


def _describe_release(variable: "VariablePreview") -> str:
    if not variable.is_approved:
        return "nothing: not approved"
    if not variable.noisy_observed_count:
        return "withheld: too few values"
    if variable.noisy_median is not None:
        return f"{variable.noisy_observed_count:,} values, median {variable.noisy_median:.4g}"
    counts = [f"{level}: {count:,}" for level, count in variable.noisy_level_counts.items()]
    return "; ".join([*counts, *(f"{level}: withheld" for level in variable.withheld_levels)])


def print_approval(approval: "Approval") -> None:
    print_names(f"Variables ({len(approval.variable_names)})", approval.variable_names)
    print_line(f"Minimum record count: {approval.options.min_record_count}")
    print_line(
        f"Answers in evidence bundles: {'allowed' if approval.allows_evidence_bundles else 'not allowed'}"
    )


def print_dictionary_changes(config: "SiteConfig", dictionary: "Dictionary") -> None:
    """Compare the study's `dictionary` with that of the newest snapshot."""
    frozen_names = config.newest_snapshot.dictionary.names if config.newest_snapshot else ()
    print_names("New in the study, and not released", sorted(set(dictionary.names).difference(frozen_names)))
    if changed_names := config.list_changed_variables(dictionary):
        print_warning(
            f"the study's dictionary defines {', '.join(changed_names)} otherwise, and is not approved. Run "
            "`fedcausal site snapshot` again, and then this command"
        )
    elif outdated_names := config.list_outdated_variables(dictionary):
        print_warning(
            f"the study's dictionary has changed or removed {', '.join(outdated_names)}, so no search under "
            "it can use the present export. Run `fedcausal site snapshot` again"
        )


def print_calendar(calendar: "Calendar") -> None:
    export_rho, dates = calendar.export_price.rho, calendar.export_dates
    print_line(f"Lifetime budget: rho {calendar.lifetime_rho:g} (epsilon {calendar.lifetime_epsilon:.2f})")
    if not export_rho:
        return print_warning("the budget is spent, so no further export is released; raise --lifetime-rho")
    study_rhos = {
        "Spent or reserved in all studies": calendar.committed_rho,
        "Left for populations and further studies": calendar.study_rho,
        f"Each export of study {calendar.study_name}": export_rho,
    }
    default_rhos = {
        "Spent or reserved": calendar.committed_rho,
        f"Full exports: {len(dates)} at rho {export_rho:.4g}": len(dates) * export_rho,
        "Corrections within a period": calendar.correction_rho,
        f"Fitted effects, rho {calendar.yearly_fit_allowance.rho:.4g} a year": calendar.fit_rho,
        "Kept for populations and further studies": calendar.study_rho,
    }
    for label, rho in (default_rhos if calendar.study_name == DEFAULT_STUDY else study_rhos).items():
        print_line(f"  {label:<44}{rho:.4f}")
    if dates:
        print_line("One full export is included from each of these dates:")
    for index in range(0, len(dates), 4):
        print_line("  " + "  ".join(map(str, dates[index : index + 4])))
    print_line(f"The budget ends on {calendar.end_date}. The last export stays in service.")
    if calendar.correlation_noise is not None:
        print_line(
            f"Noise on a correlation: about {calendar.correlation_noise:.2g}, beside a sampling error of "
            f"{calendar.correlation_sampling_error:.2g}."
        )
    return print_line(
        f"Noise on a small count: at least {calendar.count_noise:g} records in a quarter, and "
        f"{calendar.averaged_count_noise:.1f} in an average of all quarters."
    )


def print_forecast_calendar(forecast: "Forecast") -> None:
    from fedcausal.site.calendar_report import build_calendar

    config = forecast.config
    if config.table and config.approval and (snapshot := config.newest_snapshot):
        entry = snapshot.cohorts[0]
        variable_count = len(set(config.approval.variable_names).difference(entry.omitted_names))
        record_count = max(entry.row_count or config.noisy_record_count, 0)
        print_calendar(
            build_calendar(config.table, forecast.charges, forecast.today, record_count, variable_count)
        )


def print_entry(entry: "CohortEntry", dictionary: "Dictionary") -> None:
    variable_count = len(set(dictionary.names).difference(entry.omitted_names))
    print_line(
        f"Frozen: {entry.row_count:,} records of {variable_count} variables, id {entry.directory_name}."
    )


def print_export_status(forecast: "Forecast", directory: "SiteDirectory", entry: "CohortEntry") -> None:
    """Say when the full export `entry` will count, and what it costs."""
    from fedcausal.privacy.reservations import list_released_reservations

    config, export = forecast.config, forecast.config.export
    if config.approval and (snapshot := config.newest_snapshot):
        names = set(snapshot.dictionary.names).difference(entry.omitted_names, config.approval.variable_names)
        print_names("Not approved", sorted(names))
    if config.waiting_snapshot or export is None:
        return print_waiting_export(forecast, directory)
    if addition_count := len(export.valid_snapshot.cohorts) - 1:
        print_line(f"Additions that are kept: {addition_count}.")
    if (reservation := export.cohorts[0].reservation) in list_released_reservations(forecast.charges):
        return print_line("These records have been released before, so they keep their answers at no cost.")
    return print_line(f"The export counts from the next search, for rho {reservation.price.rho:.4g}.")


def warn_about_small_export(forecast: "Forecast") -> None:
    from fedcausal.site.lifecycle.additions import get_min_cohort_size

    export = forecast.config.export
    if export and export.snapshot.cohorts[0].row_count < get_min_cohort_size(export, 0):
        print_warning("the export may have too few records to pass the count gate, and then releases nothing")


def print_waiting_export(forecast: "Forecast", directory: "SiteDirectory") -> None:
    """Say what the waiting export, if there is one, waits for."""
    config, approve_command = forecast.config, f"fedcausal site approve {directory.path}"
    if (snapshot := config.waiting_snapshot) is None or config.has_conflict:
        return None
    if config.effective_approval is None:
        return print_line(f"Next: {approve_command}")
    if changed_names := config.list_changed_variables(snapshot.dictionary):
        return print_warning(
            f"the dictionary has changed the definition of {', '.join(changed_names)}, so the export waits "
            f"for `{approve_command}`"
        )
    if directory.list_missing_cohorts(snapshot.cohorts):
        return print_warning("the waiting export is lost until `fedcausal site recover` restores it")
    start_date, price = forecast.find_start_date(), forecast.quote_replacement()
    has_offer = config.list_offered_exports(directory.read_keys())
    cause = f"until {start_date}" if start_date else "for budget"
    message = f"the export is NOT IN SERVICE: it waits {cause}. "
    message += "The previous one stays in service." if has_offer else "No graph uses this site meanwhile."
    if has_offer and config.export and config.export.is_closed:
        message = f"records that were released before are in service at no cost, but additions wait {cause}."
    if price:
        message += f" `fedcausal site replace {directory.path}` starts it now, for rho {price.rho:.4g}"
    elif not start_date:
        message += f" Raise --lifetime-rho with `fedcausal site approve {directory.site.path}`"
    return print_warning(message)


def print_addition_status(forecast: "Forecast", directory: "SiteDirectory", entry: "CohortEntry") -> None:
    """Say when the added records will count."""
    from fedcausal.site.calendar_report import predict_additions

    if not entry.row_count:
        return None
    export, name = forecast.config.export, entry.directory_name
    if export is None or all(item.directory_name != name for item in export.snapshot.cohorts):
        print_line("The new records count with the waiting export.")
        return print_waiting_export(forecast, directory)
    if any(item.directory_name == name for item in forecast.config.list_required_entries()):
        return print_line("The new records count from the next search.")
    outlook = predict_additions(export, forecast.today)
    print_line(f"Added records that are waiting: {outlook.waiting_record_count:,}.")
    if not outlook.missing_record_count:
        return print_line(f"They count from {outlook.next_count_date}.")
    condition = f"from {outlook.next_count_date} if about {outlook.missing_record_count:,} more are added"
    if outlook.expected_date:
        return print_line(f"They count from {outlook.expected_date}, or {condition}.")
    return print_line(
        f"They are too few for the privacy noise. They count with the next full export, or {condition}."
    )


def print_replacement(forecast: "Forecast", price: "Price") -> None:
    config = forecast.config
    assert config.table and config.waiting_snapshot
    print_line(f"Waiting: {describe_cohort(config.waiting_snapshot.cohorts[0])}")
    print_line(
        f"Price: rho {price.rho:.4g} of the budget for corrections, and {price.floor_share:.0%} of this "
        "quarter's noise floor."
    )
    full_price = config.table.get_export_price(config.table.export_rho)
    if (share := min(price.rho / full_price.rho, price.floor_share / full_price.floor_share)) < 0.9:
        print_line(f"Its answers have up to {share**-0.5:.1f} times the noise of a regular export.")
    if start_date := forecast.find_start_date():
        print_line(f"Otherwise it enters service on {start_date}, as that period's export.")


def print_retraction(config: "SiteConfig", entry: "CohortEntry") -> None:
    """Say what goes with `entry`."""
    print_line(f"To be retracted: {describe_cohort(entry)}")
    for snapshot in config.list_valid_snapshots():
        if snapshot.cohorts[0] == entry and snapshot.cohorts[1:]:
            print_line(f"Additions that go with it: {len(snapshot.cohorts) - 1}.")
    if (export := config.export) is None:
        return
    for cohort in export.list_valid_cohorts():
        entries = export.list_entries(cohort)
        if entry.directory_name in {item.directory_name for item in entries}:
            if cohort.entry_indices == (0,):
                print_line("No graph uses this site until another export enters service.")
            elif entries[1:]:
                print_line(f"Additions of its cohort, which wait for the next export: {len(entries) - 1}.")


def describe_cohort(entry: "CohortEntry") -> str:
    return f"{entry.export_path or 'an export'} (frozen at {format_time(entry.frozen_at)})"


def print_decisions(history: "History") -> None:
    """Print the last commands and their result, for a steward who must notice if a later one is absent."""
    config = history.config
    entries = [entry for entry in history.entries if entry.command_name in _COMMAND_LINES][-5:]
    if entries:
        rows = (
            (format_time(entry.created_at) if entry.created_at else "", _COMMAND_LINES[entry.command_name])
            for entry in entries
        )
        print_table(("Time", "Last commands"), rows)
    for snapshot in config.list_valid_snapshots():
        first, *additions = snapshot.cohorts
        label = "Waiting export" if snapshot is config.waiting_snapshot else "Export in service"
        print_line(f"{label}: {describe_cohort(first)}. Additions: {len(additions)}.")
    if config.approval:
        print_approval(config.approval)
        print_line(f"Lifetime budget: rho {config.approval.options.lifetime_rho:g}")
    if config.is_withdrawn:
        print_line("The site is withdrawn.")


def _describe_snapshot(entry: "EntrySummary") -> str:
    parts = [str(entry.snapshot_index) if entry.study == DEFAULT_STUDY else f"study {entry.study}"]
    return ", ".join([*parts, *([f"population {entry.population}"] if entry.population else [])])


def _describe_requester(entry: "EntrySummary") -> tuple[str, str]:
    if requester := entry.requester:
        return f"{requester.kind} {requester.request_id}", requester.submitted_by
    is_own = entry.answer_counts.keys() <= {"size", "schedule"}
    return ("the site's own offer", "the site") if is_own else ("not recorded", "not recorded")


def print_ledger(report: "LedgerReport", is_detailed: bool = False) -> None:
    print_line(f"Site {report.site}, key fingerprint {report.key_fingerprint}")
    if report.entries:
        print_table(
            (
                "Entry",
                "Time",
                "Snapshot",
                "Cohort",
                "Answers",
                "rho",
                "Total",
                *(("Charged for", "Submitter") if is_detailed else ()),
            ),
            (
                (
                    entry.sequence_number,
                    format_time(entry.created_at),
                    _describe_snapshot(entry),
                    entry.cohort_id[:8],
                    ", ".join(f"{count} {name}" for name, count in entry.answer_counts.items()),
                    f"{entry.rho:.4g}",
                    f"{entry.spent_rho:.4g}",
                    *(_describe_requester(entry) if is_detailed else ()),
                )
                for entry in report.entries
            ),
        )
    print_line(
        f"Spent for any one patient: rho {report.spent_rho:.4g} of {report.lifetime_rho:g} "
        f"(epsilon {report.epsilon:.2f}, delta {report.delta:.2g})"
    )
