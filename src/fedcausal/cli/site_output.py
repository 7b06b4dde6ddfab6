"""The text that the steward's commands print."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from fedcausal.cli.analyst_output import format_time, print_line, print_table, print_warning

if TYPE_CHECKING:
    from fedcausal.site.lifecycle.history import History
    from fedcausal.site.lifecycle.state import Approval, CohortEntry
    from fedcausal.site.publication.preview import CohortPreview, VariablePreview
    from fedcausal.site.publication.release_plan import ReleasePlan
    from fedcausal.site.reports import BudgetOutlook, LedgerReport

TOO_FEW_RECORDS_WARNING = "the cohort has too few records to pass the count gate, so it would release nothing"

_ANSWER_CONTENTS = {
    "count": "the number of records",
    "marginals": "quantiles, level counts and missing counts",
    "moments": "sums of products of two variables' features",
    "row_level": "a contingency table or regression sums for one test",
}
# By the class name of a command.
_COMMAND_LINES = {
    "MoveCluster": "enrol --move-cluster",
    "Approve": "approve",
    "LowerBudget": "confirm-spending",
    "Withdraw": "withdraw",
    "ReplaceSnapshot": "snapshot",
    "DeferSnapshot": "snapshot (waiting)",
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
    if preview.noisy_record_count is None:
        print_warning(TOO_FEW_RECORDS_WARNING)
        return
    print_table(
        ("Answer", "Content, always with noise", "Most in a search", "rho"),
        (
            (cost.name, _ANSWER_CONTENTS[cost.name], cost.max_answer_count, f"{cost.total_rho:.4g}")
            for cost in preview.costs
        ),
    )
    print_line(
        f"A first search costs at most rho {preview.search_rho:.4g} (epsilon {preview.search_epsilon:.2f}). "
        "An answer is never charged twice."
    )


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
    print_line(f"Minimum record count: {approval.noise_plan.min_record_count}")
    print_line(
        f"Answers in evidence bundles: {'allowed' if approval.allows_evidence_bundles else 'not allowed'}"
    )
    print_line(f"Planned cost of searching a snapshot: rho {approval.noise_plan.search_rho:g}")
    print_line(f"Quota for exploratory searches: rho {approval.budget.exploratory_rho:g}")


def print_outlook(outlook: "BudgetOutlook") -> None:
    print_line(f"Lifetime budget: rho {outlook.lifetime_rho:g} (epsilon {outlook.lifetime_epsilon:.2f})")
    print_line(
        f"Spent: rho {outlook.spent_rho:.4g}; after a search of this snapshot: {outlook.projected_rho:.4g}"
    )
    if not outlook.is_affordable:
        print_warning("the budget does not cover this snapshot's moments; searches would exclude the site")
    elif outlook.remaining_refresh_count < 0:
        print_warning(
            "the budget does not cover a full search of this snapshot; it would skip row-level tests"
        )
    else:
        print_line(
            f"Refreshes remaining: {outlook.remaining_refresh_count}, of which "
            f"{outlook.reserved_refresh_count} are reserved and the rest depend on row-level queries"
        )


def warn_about_waiting_refresh(outlook: "BudgetOutlook") -> None:
    print_warning(
        f"the refresh is waiting for budget: rho {outlook.spent_rho:.4g} of {outlook.lifetime_rho:g} is "
        "spent, and the rest does not cover it. The previous snapshot stays in service, and every graph says "
        "so. To put the refresh into service, raise --lifetime-rho or lower --search-rho with "
        "`fedcausal site approve`"
    )


def warn_about_lost_refresh(error: Exception) -> None:
    print_warning(f"the waiting refresh is lost until `fedcausal site recover` restores it: {error}")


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
    if config.snapshot:
        first, *additions = config.snapshot.cohorts
        print_line(f"Snapshot: {describe_cohort(first)}. Additions: {len(additions)}.")
    if config.approval:
        print_approval(config.approval)
        print_line(f"Lifetime budget: rho {config.approval.budget.lifetime_rho:g}")
    if config.is_withdrawn:
        print_line("The site is withdrawn.")


def print_release_plan(plan: "ReleasePlan") -> None:
    """Say when the added records will count."""
    from fedcausal.site.publication.release_schedule import POLICY

    schedule = plan.schedule
    if schedule is None and not plan.waiting.addition_count:
        return print_line("The added records count from the next search.")
    if schedule is None and plan.waiting.reason != "budget":
        return print_warning(
            "the added records wait until --add is repeated for each addition in the ledger, or until "
            f"{format_time(plan.expires_at)}. If one is still absent then, new patients cost a refresh"
        )
    if schedule is None:
        return print_warning(
            "the added records are waiting for budget; raise --lifetime-rho with `fedcausal site approve`"
        )
    if len(plan.frozen) - 1 not in schedule.waiting:
        print_line("The new records count from the next search.")
    if not schedule.waiting:
        return None
    record_count = sum(plan.frozen[index].table.row_count for index in schedule.waiting)
    print_line(f"Additions that are waiting: {len(schedule.waiting)}, with {record_count:,} records.")
    if schedule.missing_record_count:
        return print_line(
            f"They are too few for the privacy noise. They count at the first release after about "
            f"{schedule.missing_record_count:,} more records are added, or at the next refresh. The next "
            f"release is at {format_time(schedule.due_at)}, and then every {POLICY.interval} days."
        )
    return print_line(
        f"They count from {format_time(schedule.due_at)}, or sooner after "
        f"{schedule.missing_addition_count} more additions or a refresh."
    )


def print_ledger(report: "LedgerReport") -> None:
    print_line(f"Site {report.site}, key fingerprint {report.key_fingerprint}")
    if report.entries:
        print_table(
            ("Entry", "Time", "Snapshot", "Cohort", "Search", "Answers", "rho", "Total"),
            (
                (
                    entry.sequence_number,
                    format_time(entry.created_at),
                    entry.snapshot_index,
                    entry.cohort_id[:8],
                    entry.kind,
                    ", ".join(f"{count} {name}" for name, count in entry.answer_counts.items()),
                    f"{entry.rho:.4g}",
                    f"{entry.spent_rho:.4g}",
                )
                for entry in report.entries
            ),
        )
    print_line(
        f"Spent for any one patient: rho {report.spent_rho:.4g} of {report.lifetime_rho:g} "
        f"(epsilon {report.epsilon:.2f}, delta {report.delta:.2g})"
    )
    print_line(
        f"Exploratory searches: rho {report.exploratory_spent_rho:.4g} of {report.exploratory_quota_rho:g}"
        " for the lifetime"
    )
