"""Nights of additions, refreshes, absences and searches on the registry scenario, with real processes.

python -m benchmarks.nightly_cluster [--nights 365] [--refreshes 4] [--absence 0.05] [--exploratory 10]

Each night every site that is present adds its new patients, and an official search runs. Exploratory searches
of random subsets follow. An absent site's service is stopped. The sites' release clock advances by a day each
night. It exits with 1 if budget is exceeded, excludes a site, or leaves an official search without a test.
"""

import argparse
import logging
import multiprocessing
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from multiprocessing.managers import BaseManager
from pathlib import Path
from unittest import mock

from fedcausal.site.publication.release_schedule import DAY

from benchmarks.continual_release import draw_addition_sizes, draw_additions
from fedcausal.client import Client, SearchFailedError
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.ingest.table import ConcatenatedTable, load_table
from fedcausal.simulation.local_cluster import LocalCluster, reserve_port
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.site.lifecycle.enrolment import approve_study, enrol_site, get_default_approval
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from fedcausal.site.service.startup import serve_site


class Site:
    """The real service, in a thread."""

    def __init__(self, path, credential, model, row_counts):
        self.path, self.name, self._dictionary = path, credential.name, model.dictionary
        self._tables = [load_table(model.get_table(self.name)), *draw_additions(model, self.name, row_counts)]
        self._thread, self._frozen_count = None, 1
        enrol_site(path, credential, derive_site_secret(model.seed, self.name))
        take_snapshot(path, self._tables[0], model.dictionary)
        approve_study(path, get_default_approval(path))
        self.cohort_count, self.is_refresh_due = 1, False

    def start_service(self):
        if self._thread is None:
            self._stop_event = threading.Event()
            self._thread = threading.Thread(
                target=serve_site, args=(self.path, self._stop_event), daemon=True
            )
            self._thread.start()

    def stop_service(self):
        if self._thread:
            self._stop_event.set()
            self._thread.join()
            self._thread = None

    def freeze_records(self, night):
        """Freeze the patients of every night since the site was last present."""
        start, self._frozen_count = 0 if self.is_refresh_due else self._frozen_count, night + 1
        table = ConcatenatedTable(self._tables[start : night + 1], self._dictionary)
        if self.is_refresh_due:
            take_snapshot(self.path, table, self._dictionary, is_trial=False)
        else:
            add_cohort(self.path, table, is_known_disjoint=True)
        self.cohort_count, self.is_refresh_due = 1 if self.is_refresh_due else self.cohort_count + 1, False


class SiteGroup:
    """The sites of one process. It is also their release clock, in place of the `time` module."""

    def __init__(self, directory, credentials, model, sizes):
        # Refusals for lack of quota are expected.
        logging.disable(logging.WARNING)
        self._night, self._pool = 0, ThreadPoolExecutor(len(credentials))
        for module_name in ("publication.offer", "reports", "lifecycle.snapshots"):
            mock.patch(f"fedcausal.site.{module_name}.time", self).start()
        self._sites = [Site(directory / item.name, item, model, sizes[item.name]) for item in credentials]

    def time(self):
        return (self._night + 0.5) * DAY

    def start_night(self, night, absent_names, refreshing_names, is_searched):
        """Return the name and the number of frozen cohorts of each site that is present."""
        present = [site for site in self._sites if site.name not in absent_names]
        list(self._pool.map(Site.stop_service, [site for site in self._sites if site not in present]))
        self._night = night
        for site in self._sites:
            site.is_refresh_due |= site.name in refreshing_names
        for site in present:
            if night:
                site.freeze_records(night)
            if is_searched:
                site.start_service()
        return [(site.name, site.cohort_count) for site in present]


class SiteManager(BaseManager):
    pass


SiteManager.register("SiteGroup", SiteGroup)


def run_search(client, **settings):
    """Return the final status, or the first paused one."""
    search_id = client.submit_search(**settings).search_id
    statuses = []

    def check_status(status):
        statuses.append(status)
        if status.state == "paused":
            raise SearchFailedError(status.pause_reason)

    with suppress(SearchFailedError):
        client.wait_for_search(search_id, check_status)
    status = statuses[-1]
    if status.state == "paused":
        print(f"paused: {status.pause_reason}", flush=True)
        client.cancel_search(search_id)
    return status


def read_peak_megabytes(process_id):
    """Return the largest peak resident size among a replica's workers, and reset the peaks. Linux only."""
    sizes = []
    for children in Path(f"/proc/{process_id}/task").glob("*/children"):
        for child in children.read_text().split():
            lines = Path(f"/proc/{child}/status").read_text().splitlines()
            sizes += [int(line.split()[1]) / 1000 for line in lines if line.startswith("VmHWM")]
            Path(f"/proc/{child}/clear_refs").write_text("5")
    return max(sizes, default=0)


def run_nights(cluster, client, groups, model, options, pool):
    generator, counts, directory = random.Random(model.seed), Counter(), cluster.directory
    (replica,) = cluster.replicas.values()
    interval = options.nights // (options.refreshes + 1) + 1
    refresh_delays = {name: generator.randrange(options.refresh_spread) for name in model.site_names}
    for night in range(options.nights + 1):
        absent = [name for name in model.site_names if night and generator.random() < options.absence]
        refreshing = [
            name for name, delay in refresh_delays.items() if night >= interval and night % interval == delay
        ]
        is_searched = night in options.report or not options.only_reported
        started = [pool.submit(group.start_night, night, absent, refreshing, is_searched) for group in groups]
        expected = {item for future in started for item in future.result()}
        if not is_searched:
            continue
        while expected - {(site.name, len(site.cohorts)) for site in client.list_sites()}:
            time.sleep(0.05)
        read_peak_megabytes(replica.get_pid())
        status = run_search(client, site_timeout=options.site_timeout if absent else 300)
        megabytes = read_peak_megabytes(replica.get_pid())
        counts[f"official {status.state}"] += 1
        counts.update(f"exclusions ({site.reason})" for site in status.excluded_sites)
        if status.state == "published":
            counts["official with skipped tests"] += bool(client.get_graph().document.skipped_tests)
        subsets = [
            generator.sample(model.dictionary.names, options.variables // 2)
            for _ in range(options.exploratory)
        ]
        settings = {"kind": "exploratory", "site_timeout": options.site_timeout}
        trials = [pool.submit(run_search, client, variables=names, **settings) for names in subsets]
        counts.update(f"exploratory {trial.result().state}" for trial in trials)
        rho = max(site.spent_rho for site in client.list_sites())
        if night in options.report or night == options.nights:
            client.download_evidence(directory / "evidence.zip")
            strata = sum(len(site.cohorts) for site in client.get_roster().sites)
            phases = status.progress.phase_seconds
            site_seconds = phases.get("site_summaries", 0) + phases.get("site_answers", 0)
            seconds, size = (
                status.finished_at - status.submitted_at,
                (directory / "evidence.zip").stat().st_size,
            )
            print(
                f"night {night}: {strata} strata; search {seconds:.1f} s, sites {site_seconds:.1f} s; "
                f"worker {megabytes:.0f} MB; bundle {size / 1e6:.1f} MB; most rho {rho:.3f}; {dict(counts)}",
                flush=True,
            )
    failures = ("exclusions (over_budget)", "official failed", "official with skipped tests")
    return rho <= 1.0 and not any(map(counts.__getitem__, failures))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {
        "nights": 365,
        "refreshes": 4,
        "exploratory": 10,
        "sites": 40,
        "variables": 12,
        "rows": 1_000_000,
    }
    for name, default in (defaults | {"seed": 301, "threads": 4, "site-processes": 4}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--absence", type=float, default=0.05)
    parser.add_argument(
        "--refresh-spread", type=int, default=14, help="sites refresh within this many nights"
    )
    parser.add_argument("--growth", type=float, default=1.0, help="added records, relative to the snapshot")
    parser.add_argument("--site-timeout", type=float, default=5.0, help="a loaded machine needs more")
    parser.add_argument("--report", type=int, nargs="+", default=[0, 1, 30, 90, 180, 270], metavar="NIGHT")
    parser.add_argument("--only-reported", action="store_true", help="search only on the reported nights")
    options = parser.parse_args()
    scenario = get_scenario(
        "registry", site_count=options.sites, variable_count=options.variables, total_row_count=options.rows
    )
    model = generate_model(scenario, options.seed)
    sizes = draw_addition_sizes(model, options.nights, options.growth)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedcausal-")))
        address = ReplicaAddress("127.0.0.1", reserve_port(stack), reserve_port(stack))
        init_cluster(directory / "cluster", model.dictionary, [address], model.site_names)
        cluster = stack.enter_context(LocalCluster(directory / "cluster", thread_count=options.threads))
        client = stack.enter_context(Client(cluster.get_credential_path()))
        pool = stack.enter_context(ThreadPoolExecutor(10))
        credentials, groups = list(map(cluster.read_credential, sizes)), []
        for index in range(options.site_processes):
            manager = stack.enter_context(SiteManager(ctx=multiprocessing.get_context("spawn")))
            groups.append(
                manager.SiteGroup(directory, credentials[index :: options.site_processes], model, sizes)
            )
        sys.exit(0 if run_nights(cluster, client, groups, model, options, pool) else 1)


if __name__ == "__main__":
    main()
