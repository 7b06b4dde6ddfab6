"""Records runs under faults and checks them against the promises in docs/guarantees.md."""

import multiprocessing
import os
import signal
import threading
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from checker import operations
from checker.calendar import DATE_FILE_VARIABLE
from checker.campaign import format_summary, read_verdicts, run_and_check
from checker.history import Condition, ConditionKind, Fault, Recorder, read_history
from checker.local_run import Profile, RunOptions
from checker.new_year import start_new_year
from checker.plan import RunDirectory
from checker.probes import Probes, record_final_status
from checker.study import StudySize, prepare_run
from checker.verdict import Verdict, check_history
from checker.workload import Workload
from fedcausal.coordinator.operations import parse_replica_address

HistoryDirectory = Annotated[Path, typer.Option(help="The directory for events.")]

app = typer.Typer(help=__doc__, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


@app.command("run")
def run_campaign(
    output_directory: Path,
    profile: Profile = "mixed",
    first_seed: int = 0,
    run_count: int = 1,
    jobs: Annotated[int, typer.Option(help="Concurrent runs; each needs about 3 cores.")] = 1,
    earlier_python: Annotated[
        str | None, typer.Option(help="For the upgrade profiles: an interpreter with the earlier release.")
    ] = None,
) -> None:
    """Record and check runs on this machine."""
    if profile.startswith("upgrade") and earlier_python is None:
        raise typer.BadParameter(f"the profile {profile} needs --earlier-python")
    options = RunOptions(profile, earlier_python=earlier_python)
    run_seed = partial(run_and_check, output_directory, options=options)
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as executor:
        _report_verdicts({profile: list(executor.map(run_seed, range(first_seed, first_seed + run_count)))})


@app.command("summarize")
def summarize_campaigns(directories: list[Path]) -> None:
    """Summarize the verdicts that `run` wrote."""
    _report_verdicts(read_verdicts(directories))


@app.command("prepare")
def prepare_directory(
    run_directory: Path,
    replicas: Annotated[list[str], typer.Option("--replica", help="HOST[:API_PORT[:PEER_PORT]]")],
    spare: Annotated[str, typer.Option(help="The address of the replica that can replace one.")],
    seed: int = 0,
    site_count: int = 40,
    variable_count: int = 20,
    row_count: int = 2_000_000,
    growing_site_count: Annotated[int, typer.Option(help="Sites with cohorts to add.")] = 30,
    has_next_year: Annotated[bool, typer.Option(help="Add fits, and exports for `start-year`.")] = False,
) -> None:
    """Write a study and a cluster for separate machines. Each node runs `python -m checker.node_main`."""
    size = StudySize(site_count, variable_count, row_count, growing_site_count, has_next_year=has_next_year)
    addresses = [parse_replica_address(text) for text in [*replicas, spare]]
    prepare_run(RunDirectory(run_directory), seed, size, addresses)


@app.command("add-cohorts")
def add_site_cohorts(run_directory: Path, site: str, history: HistoryDirectory) -> None:
    """Add the new patients of one of the plan's growing sites, on that site's machine."""
    with closing(Recorder(history, "steward")) as recorder:
        operations.add_cohorts(RunDirectory(run_directory), recorder, site)


@app.command("start-year")
def start_next_year(
    run_directory: Path,
    history: HistoryDirectory,
    sites: Annotated[list[str] | None, typer.Argument()] = None,
) -> None:
    """Advance the date of this machine's nodes, and freeze the new year's exports of `sites`."""
    directory = RunDirectory(run_directory)
    os.environ[DATE_FILE_VARIABLE] = str(directory.get_date_path("stewards"))
    with closing(Recorder(history, "steward")) as recorder:
        start_new_year(directory, recorder)
        for site in sites or ():
            operations.freeze_next_export(directory, recorder, site)


@app.command("create-spare")
def create_spare_replica(run_directory: Path) -> None:
    """Write the spare replica's directory, on its machine. Then start it, and run `replace`."""
    operations.create_spare_replica(RunDirectory(run_directory))


@app.command("replace")
def replace_replica(run_directory: Path, replica_id: str, history: HistoryDirectory) -> None:
    """Replace a replica that is gone for good by the running spare."""
    with closing(Recorder(history, operations.OPERATOR_NAME)) as recorder:
        raise typer.Exit(
            int(not operations.replace_replica(RunDirectory(run_directory), recorder, replica_id))
        )


@app.command("record-slow-part")
def record_slow_part(
    kind: ConditionKind, node: str, start: float, end: float, history: HistoryDirectory
) -> None:
    """Declare that this fault, between two Unix times, was the only one of a healthy cluster."""
    with closing(Recorder(history, operations.OPERATOR_NAME)) as recorder:
        recorder.record_event(Fault(start, kind, node, end - start))
        recorder.record_event(Condition(kind, node, start, end, is_isolated=True))


@app.command("load")
def apply_load(
    run_directory: Path,
    history: HistoryDirectory,
    duration: Annotated[float, typer.Option(help="Seconds of submissions; end all faults by then.")] = 300,
    site_timeout: Annotated[float, typer.Option(help="0 uses the default rule for failed sites.")] = 10,
) -> None:
    """Act as the analysts of a prepared cluster whose nodes run elsewhere. SIGTERM ends `duration` early."""
    stop_requested = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_requested.set())
    directory = RunDirectory(run_directory)
    with (
        closing(Recorder(history, "analysts")) as recorder,
        closing(Probes(directory, recorder, should_report_status=True)) as probes,
    ):
        workload = Workload(directory, recorder, RunOptions().reader_count, site_timeout)
        try:
            workload.wait_for_sites()
            workload.start_readers()
            workload.start_watchers()
            workload.start_writers()
            stop_requested.wait(duration)
            probes.finish()
            workload.finish()
            record_final_status(directory, recorder)
        finally:
            workload.abort()


@app.command("check")
def check_directory(
    run_directory: Path,
    history_directories: Annotated[
        list[Path] | None, typer.Argument(help="By default the run's own.")
    ] = None,
    jobs: Annotated[int, typer.Option(help="Processes that compute the reference graphs.")] = 1,
) -> None:
    """Check a recorded history, and print the whole verdict."""
    directory = RunDirectory(run_directory)
    history = read_history(*history_directories or [directory.history_directory])
    verdict = check_history(directory, history, jobs)
    print(msgspec.json.format(msgspec.json.encode(verdict)).decode())
    raise typer.Exit(int(bool(verdict.violations)))


def _report_verdicts(groups: dict[str, list[Verdict]]) -> None:
    for label, verdicts in groups.items():
        print(*format_summary(label, verdicts), sep="\n")
    raise typer.Exit(int(any(verdict.violations for verdicts in groups.values() for verdict in verdicts)))


if __name__ == "__main__":
    app()
