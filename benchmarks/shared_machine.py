"""Times the summaries of several `site serve` processes that share the cores, with default settings.

python -m benchmarks.shared_machine STUDY [--sites 5] [--port 16500] [--python EXECUTABLE] [--cold]

STUDY comes from `benchmarks.largest_site`, and every site freezes its export once. The services run with
--python, which may be another checkout's. With --cold they start from an empty kernel cache. Needs Linux.
"""

import argparse
import hashlib
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from benchmarks.full_size.machine import link_or_copy
from benchmarks.largest_site import SITE_NAME
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.ingest.frozen.cohort import RECORDS_FILE_NAME
from fedcausal.ingest.sources.source import open_source
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.protocol.dictionary_file import read_dictionary
from fedcausal.protocol.queries import SUMMARY_QUERIES
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.site.lifecycle.enrolment import approve_study, enrol_site, list_frozen_variables
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.lifecycle.state import Approval
from fedcausal.site.storage.directory import SiteDirectory
from fedcausal.transport.connection import read_credential


def freeze_sites(study, directory, names, port):
    """The sites' frozen records are equal, so they share one file."""
    dictionary, first_path = read_dictionary(study / "variables.csv"), None
    init_cluster(directory / "cluster", dictionary, [ReplicaAddress("127.0.0.1", port, port + 1)], names)
    for name in names:
        invitation = read_credential(directory / "cluster/credentials" / f"{name}.json")
        enrol_site((site := SiteDirectory(directory / name)).path, invitation, derive_site_secret(1, name))
        entry = take_snapshot(site.path, open_source(study / "sites" / SITE_NAME, dictionary), dictionary)
        path = site.get_cohort_path(entry) / RECORDS_FILE_NAME
        if first_path:
            path.unlink()
            os.link(first_path, path)
        first_path = first_path or path


def read_summaries(site):
    """Return the bodies in the site's answer store, once it has all summaries."""
    with (
        suppress(sqlite3.Error),
        closing(sqlite3.connect(f"file:{site.answers_path}?mode=ro", uri=True)) as database,
    ):
        bodies = dict(database.execute("SELECT query_id, body FROM answers"))
        if bodies.keys() >= SUMMARY_QUERIES.keys():
            return b"".join(bodies[query_id] for query_id in SUMMARY_QUERIES)
    return None


def read_usage(pid):
    """Return the process's user and system seconds, and its minor page faults."""
    fields, tick_rate = Path(f"/proc/{pid}/stat").read_text().split(), os.sysconf("SC_CLK_TCK")
    return int(fields[13]) / tick_rate, int(fields[14]) / tick_rate, int(fields[9])


def time_summaries(directory, names, python, environment):
    with ExitStack() as stack, (directory / "services.log").open("ab") as log:

        def start_command(*arguments):
            command = [python, "-m", "fedcausal.cli.main", *arguments]
            process = stack.enter_context(subprocess.Popen(command, stderr=log, stdout=log, env=environment))
            stack.callback(process.terminate)
            return process

        start_command("coordinator", "serve", next((directory / "cluster/replicas").iterdir()))
        processes = {name: start_command("site", "serve", directory / name) for name in names}
        while (directory / "services.log").read_text().count("site_started") < len(names):
            assert all(process.poll() is None for process in processes.values()), "a service has exited"
            time.sleep(0.1)
        sites = {name: SiteDirectory(directory / name) for name in names}
        for site in sites.values():
            approve_study(site.path, Approval(list_frozen_variables(site), BudgetOptions()))
        started_at, usages = time.monotonic(), {name: read_usage(processes[name].pid) for name in names}
        seconds, bodies = {}, {}
        while len(bodies) < len(names):
            time.sleep(0.05)
            for name in sites.keys() - bodies.keys():
                if body := read_summaries(sites[name]):
                    seconds[name], bodies[name] = time.monotonic() - started_at, body
                    usages[name] = [
                        after - before
                        for after, before in zip(read_usage(processes[name].pid), usages[name], strict=True)
                    ]
    user_seconds, system_seconds, fault_count = map(sum, zip(*usages.values(), strict=True))
    busy_share = (user_seconds + system_seconds) / max(seconds.values()) / count_usable_cores()
    print(
        f"{min(seconds.values()):.1f} to {max(seconds.values()):.1f} s, {user_seconds:.1f} user s, "
        f"{system_seconds:.1f} system s, {fault_count:,} page faults, {busy_share:.0%} busy, "
        f"answers {hashlib.sha256(b''.join(map(bodies.get, names))).hexdigest()[:6]}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("study", type=Path)
    parser.add_argument("--sites", type=int, default=5)
    parser.add_argument("--port", type=int, default=16500)
    parser.add_argument("--python", default=sys.executable)
    parser.add_argument("--cold", action="store_true")
    options = parser.parse_args()
    names = [f"site-{index}" for index in range(options.sites)]
    if not (frozen_directory := options.study / f"frozen-{options.sites}").exists():
        freeze_sites(options.study, frozen_directory, names, options.port)
    with tempfile.TemporaryDirectory(dir=options.study) as temporary_name:
        directory = shutil.copytree(
            frozen_directory, Path(temporary_name, "trial"), copy_function=link_or_copy
        )
        cache = {"NUMBA_CACHE_DIR": str(directory / "kernels")} if options.cold else {}
        time_summaries(directory, names, options.python, os.environ | cache)


if __name__ == "__main__":
    main()
