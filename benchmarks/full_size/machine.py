"""Starts and stops one machine's replica or sites. Each trial starts from a cluster that has no answers."""

import json
import math
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from benchmarks.full_size.layout import read_layout
from benchmarks.site_failures import read_cpu_seconds
from fedcausal.evidence.bundle.archive import ANSWER_PREFIX, BundleReader
from fedcausal.ingest.frozen.cohort import RECORDS_FILE_NAME
from fedcausal.ingest.sources.source import open_source
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.epochs import ONE_OFF_EXPORT_RHO
from fedcausal.protocol.plans import collect_cohorts
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.site.lifecycle.enrolment import approve_study, enrol_site, list_frozen_variables
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.lifecycle.state import Approval
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory
from fedcausal.site.storage.directory import SiteDirectory
from fedcausal.transport.connection import read_credential

# "run" is the approval of `fedcausal run`, and "epoch" the default of `site approve`.
BUDGETS = {"run": BudgetOptions(export_rho=ONE_OFF_EXPORT_RHO, is_one_off=True), "epoch": BudgetOptions()}
# Each snapshot uses every core, and over a gigabyte.
CONCURRENT_SNAPSHOT_COUNT = 3
IDLE_INTERVAL = 2.0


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
    start_process(trial_directory, replica_id, "fedcausal.cli.main", "coordinator", "serve", directory)


def freeze_site(study, work_directory, name):
    """Take the snapshot that later trials share, unless it exists."""
    if (directory := work_directory / "frozen" / name).exists():
        return
    invitation = read_credential(study / "cluster/credentials" / f"{name}.json")
    enrol_site(directory, invitation, derive_site_secret(read_layout(study).seed, name))
    dictionary, path = read_dictionary(study / "variables.csv"), work_directory / "sites" / name
    source = open_source(path if path.is_dir() else path.with_suffix(".parquet"), dictionary)
    take_snapshot(directory, source, dictionary, is_trial=False)


def link_or_copy(source, destination):
    (os.link if Path(source).name == RECORDS_FILE_NAME else shutil.copy2)(source, destination)


def save_summaries(site, path):
    """Copy the site's answer store to `path` once it has exactly the summaries. Return whether it had."""
    with (
        suppress(sqlite3.Error),
        closing(sqlite3.connect(f"file:{site.answers_path}?mode=ro", uri=True)) as database,
    ):
        if {row[0] for row in database.execute("SELECT query_id FROM answers")} == set(SUMMARY_QUERIES):
            path.parent.mkdir(parents=True, exist_ok=True)
            database.execute("VACUUM INTO ?", [str(path)])
    return path.exists()


def wait_until_idle(process, log_path):
    """A site draws its sample and loads its kernels after its offer and its summaries."""
    previous_seconds = -math.inf
    while True:
        time.sleep(IDLE_INTERVAL)
        seconds = read_cpu_seconds(process.pid)
        if seconds - previous_seconds < IDLE_INTERVAL / 10:
            return
        previous_seconds = seconds if "offer_published" in log_path.read_text() else -math.inf


def start_sites(study, work_directory, trial_directory, machine_index, price):
    """Freeze, approve and serve the machine's sites. Return once each has done all that it does unasked."""
    layout, started_at = read_layout(study), time.time()
    names = layout.machines[machine_index]

    def start_site(name, snapshot):
        snapshot.result()
        frozen_at = time.time()
        site = SiteDirectory(trial_directory / "sites" / name)
        shutil.copytree(work_directory / "frozen" / name, site.path, copy_function=link_or_copy)
        approve_study(site.path, Approval(list_frozen_variables(site), BUDGETS[price]))
        if (summaries_path := work_directory / "summaries" / price / name).exists():
            site.state_directory.mkdir(exist_ok=True)
            shutil.copy(summaries_path, site.answers_path)
        # Twice the site's share of the cores, because small sites finish early.
        share = 2 * layout.row_counts[name] / sum(layout.row_counts[item] for item in names)
        thread_count = math.ceil(min(share, 1) * count_usable_cores())
        arguments = "site", "serve", site.path, "--threads", thread_count
        process = start_process(trial_directory, name, "fedcausal.cli.main", *arguments)
        while not (summaries_path.exists() or save_summaries(site, summaries_path)):
            assert process.poll() is None, f"site {name} exited with code {process.returncode}"
            time.sleep(0.1)
        summarized_at = time.time()
        wait_until_idle(process, trial_directory / f"{name}.log")
        return [round(moment - started_at, 1) for moment in (frozen_at, summarized_at, time.time())]

    with ProcessPoolExecutor(CONCURRENT_SNAPSHOT_COUNT) as processes:
        snapshots = [processes.submit(freeze_site, study, work_directory, name) for name in names]
        with ThreadPoolExecutor(len(names)) as threads:
            seconds = dict(zip(names, threads.map(start_site, names, snapshots), strict=True))
    print(json.dumps({"started_at": round(started_at, 1), "frozen_summarized_idle_seconds": seconds}))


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
