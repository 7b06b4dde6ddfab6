"""Starts and stops one machine's replica or sites. Each trial starts from a cluster that has no answers."""

import json
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from benchmarks.full_size.layout import read_layout
from benchmarks.full_size.timeline import SAMPLE_INTERVAL, Span, record_span, write_span
from benchmarks.site_failures import read_cpu_seconds
from fedcausal.evidence.bundle.archive import ANSWER_PREFIX, BundleReader
from fedcausal.ingest.frozen.cohort import RECORDS_FILE_NAME
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.epochs import ONE_OFF_EXPORT_RHO
from fedcausal.protocol.plans import collect_cohorts
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.site.lifecycle.enrolment import approve_study, enrol_site, list_frozen_variables
from fedcausal.site.lifecycle.state import Approval
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from fedcausal.site.storage.directory import SiteDirectory
from fedcausal.transport.connection import read_credential

# "run" is the approval of `fedcausal run`, and "epoch" the default of `site approve`.
BUDGETS = {"run": BudgetOptions(export_rho=ONE_OFF_EXPORT_RHO, is_one_off=True), "epoch": BudgetOptions()}
CLI_MODULE = "fedcausal.cli.main"
IDLE_INTERVAL = 5.0


def start_process(trial_directory, name, *arguments):
    """Start a Python module in a process group of its own, which outlives this process."""
    with (trial_directory / f"{name}.log").open("ab") as log:
        command = [sys.executable, "-m", *map(str, arguments)]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
    (trial_directory / f"{name}.pid").write_text(str(process.pid))
    return process


def signal_process(trial_directory, name, signal_number):
    with suppress(ProcessLookupError):
        os.killpg(int((trial_directory / f"{name}.pid").read_text()), signal_number)


def stop_processes(trial_directory):
    for path in trial_directory.glob("*.pid"):
        signal_process(trial_directory, path.stem, signal.SIGKILL)
        path.unlink()
    shutil.rmtree(trial_directory / "sites", ignore_errors=True)


def start_replica(study, trial_directory, replica_id):
    directory = shutil.copytree(study / "cluster/replicas" / replica_id, trial_directory / replica_id)
    start_process(trial_directory, replica_id, CLI_MODULE, "coordinator", "serve", directory)


def freeze_sites(study, work_directory, trial_directory, machine_index):
    """Take the snapshots that later trials share. Each has the whole machine, as at a hospital."""
    layout = read_layout(study)
    shutil.rmtree(work_directory / "frozen", ignore_errors=True)
    for name in layout.machines[machine_index]:
        directory, path = work_directory / "frozen" / name, work_directory / "sites" / name
        invitation = read_credential(study / "cluster/credentials" / f"{name}.json")
        enrol_site(directory, invitation, derive_site_secret(layout.seed, name))
        arguments = directory, path if path.is_dir() else path.with_suffix(".parquet")
        options = "--dictionary", study / "variables.csv", "--one-row-per-patient"
        with record_span(trial_directory, "snapshot", name):
            process = start_process(
                trial_directory, name, CLI_MODULE, "site", "snapshot", *arguments, *options
            )
            assert process.wait() == 0, f"the snapshot of {name} exited with code {process.returncode}"
        (trial_directory / f"{name}.pid").unlink()


def link_or_copy(source, destination):
    (os.link if Path(source).name == RECORDS_FILE_NAME else shutil.copy2)(source, destination)


def has_summaries(site):
    with (
        suppress(sqlite3.Error),
        closing(sqlite3.connect(f"file:{site.answers_path}?mode=ro", uri=True)) as database,
    ):
        return {row[0] for row in database.execute("SELECT query_id FROM answers")} >= set(SUMMARY_QUERIES)
    return False


def wait_until_idle(process):
    """Return the time of the last activity. A site draws its sample and loads kernels after its summaries."""
    active_at, previous_seconds = time.time(), read_cpu_seconds(process.pid)
    while time.time() - active_at < IDLE_INTERVAL:
        time.sleep(SAMPLE_INTERVAL)
        seconds = read_cpu_seconds(process.pid)
        active_at = time.time() if seconds - previous_seconds > SAMPLE_INTERVAL / 5 else active_at
        previous_seconds = seconds
    return active_at


def start_sites(study, work_directory, trial_directory, machine_index, price):
    """Approve and serve the machine's sites. Return once each has done all that it does unasked."""

    def start_site(name):
        site = SiteDirectory(trial_directory / "sites" / name)
        # The log position that the snapshot witnessed is that of an earlier trial's cluster.
        ignore = shutil.ignore_patterns("*.position")
        shutil.copytree(
            work_directory / "frozen" / name, site.path, ignore=ignore, copy_function=link_or_copy
        )
        approve_study(site.path, Approval(list_frozen_variables(site), BUDGETS[price]))
        with record_span(trial_directory, "summaries", name):
            process = start_process(trial_directory, name, CLI_MODULE, "site", "serve", site.path)
            while not has_summaries(site):
                assert process.poll() is None, f"site {name} exited with code {process.returncode}"
                time.sleep(0.1)
        write_span(trial_directory, Span("preparation", name, started_at, wait_until_idle(process)))

    names, started_at = read_layout(study).machines[machine_index], time.time()
    with ThreadPoolExecutor(len(names)) as threads:
        list(threads.map(start_site, names))


def count_equal_answers(work_directory, roster, answers, name):
    """Recompute the site's answers from its records, without its service, ledger or stored answers."""
    site, answer_count = SiteDirectory(work_directory / "frozen" / name), 0
    table = site.open_cohort(site.read_newest_snapshot().cohorts[0])
    for key, (cohort, dictionary) in collect_cohorts(roster).items():
        if key[0] == name:
            bodies = {a.key.query: a.body for a in answers if (a.key.site, a.key.cohort_id) == key}
            factory = create_keyed_factory(site.read_keys())
            answerer, expected = CohortAnswerer(table, dictionary, cohort, factory, count_usable_cores()), {}
            for query in sorted(bodies, key=lambda query: query not in SUMMARY_QUERIES.values()):
                expected |= answerer.compute_bodies([query], expected)
                assert bodies[query] == expected[query], f"{name} answered {type(query).__name__} differently"
            answer_count += len(bodies)
    return answer_count


def check_answers(study, work_directory, machine_index, bundle_path):
    """With `verify`, which derives the plan and the graph from the answers, this replaces `reference`."""
    with BundleReader(bundle_path) as bundle:
        answers = [item for name in bundle.list_members(ANSWER_PREFIX) for item in bundle.read_answers(name)]
        count_answers = partial(count_equal_answers, work_directory, bundle.read_roster(), answers)
    names = read_layout(study).machines[machine_index]
    print(json.dumps({"equal_answer_counts": dict(zip(names, map(count_answers, names), strict=True))}))
