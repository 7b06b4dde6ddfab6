"""Years of additions, corrections, absences and searches on a real replica, under a simulated calendar.

python -m benchmarks.nightly_cluster [--years 5] [--step 1] [--sites 10] [--variables 40] [--rows 8000000]

Each night every site that is present adds its new patients, and an official search runs. Each quarter every
site freezes a full export. One site joins after a fifth of the time, and one withdraws after three fifths.
It exits with 1 if a night with a quorum has no graph, a site refuses a query, a ledger exceeds a limit, or a
sampled graph differs from the reference. The study is a clinical registry, and each year's distinct graphs
are scored together.
"""

import argparse
import logging
import random
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from contextlib import ExitStack, suppress
from datetime import date, timedelta
from pathlib import Path

import numpy as np

from benchmarks.clinical.development_generator import Registry
from benchmarks.clinical.scorer import format_table, score_pairs
from fedcausal.client import Client, SearchFailedError
from fedcausal.ingest.table import MemoryTable, load_table
from fedcausal.privacy.prices import BudgetOptions
from fedcausal.privacy.reservations import compose_charges
from fedcausal.protocol.epochs import QUERY_ROUNDS, get_epoch, get_epoch_start
from fedcausal.protocol.plans import collect_cohorts
from fedcausal.runtime.calendar_clock import get_today
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.simulation.roster_reference import run_roster_reference
from fedcausal.site.lifecycle.enrolment import approve_study, enrol_site, withdraw_site
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from fedcausal.site.lifecycle.state import Approval
from fedcausal.site.service.replicated_ledger import read_intact_chain
from fedcausal.site.service.startup import serve_site
from fedcausal.site.storage.directory import SiteDirectory
from testbed.calendar import set_date, simulate_calendar
from testbed.coordinator_cluster import Cluster, wait_until

START_DATE = date(2030, 1, 1)
LATE_REFRESH_SHARE = 0.1
# Any other reason is a site's refusal.
EXPECTED_EXCLUSIONS = {"timeout", "withdrawn", "not_approved", "too_few_records"}
TOLERANCE = 1 + 1e-8


class Site:
    """The real service, in a thread. Its patients are the first rows of one table."""

    def __init__(self, path, invite_site, model, final_growth, day_count):
        self.name, self.directory, self.is_withdrawn = path.name, SiteDirectory(path), False
        self._invite_site, self._model, self._thread = invite_site, model, None
        generator = np.random.default_rng([model.seed, list(model.tables).index(self.name)])
        table, weights = model.tables[self.name], generator.lognormal(0, 0.5, day_count)
        first_count = int(table.row_count / (1 + final_growth))
        added_counts = np.cumsum(weights) / weights.sum() * final_growth * first_count
        self._patient_counts = first_count + np.append(0, added_counts).astype(int)
        self._columns = load_table(table).columns
        self._frozen_count, self._refresh_date, self._generator = 0, date.min, generator
        # The rows of each frozen file by its directory name, and of each cohort by its id.
        self._entry_rows, self._cohort_rows = {}, {}

    def start_service(self):
        if self._thread is None:
            self._stop_event = threading.Event()
            self._thread = threading.Thread(target=serve_site, args=(self.directory.path, self._stop_event))
            self._thread.start()

    def stop_service(self):
        if self._thread:
            self._stop_event.set()
            self._thread.join()
            self._thread = None

    def freeze_records(self, today):
        """Freeze a full export if it is due, or else the patients since the site was last present."""
        path, dictionary, is_new = self.directory.path, self._model.dictionary, not self._frozen_count
        if is_new:
            enrol_site(path, self._invite_site(self.name), derive_site_secret(self._model.seed, self.name))
        is_refresh, end = today >= self._refresh_date, self._patient_counts[(today - START_DATE).days]
        rows, self._frozen_count = np.arange(0 if is_refresh else self._frozen_count, end), end
        if is_refresh:
            entry = take_snapshot(path, self._select_rows(rows), dictionary, is_trial=False)
            delay = self._generator.integers(45 if self._generator.random() < LATE_REFRESH_SHARE else 10)
            self._refresh_date = get_epoch_start(get_epoch(today) + 1) + timedelta(int(delay))
        else:
            add_cohort(path, self._select_rows(rows), is_known_disjoint=True)
            entry = self.directory.read_config().newest_snapshot.cohorts[-1]
        self._entry_rows[entry.directory_name] = (rows[0], end) if len(rows) else (end, end)
        if is_new:
            names = tuple(sorted(self._columns))
            approve_study(path, Approval(names, BudgetOptions()))

    def is_offered(self, status):
        """Return whether the coordinator has the offer that follows from today's commands."""
        config = self.directory.read_config()
        if config.is_advance_due(get_today(), self.directory.read_keys()):
            return False
        for cohort in config.export.cohorts:
            entries = config.export.list_entries(cohort)
            self._cohort_rows[cohort.cohort_id] = [self._entry_rows[item.directory_name] for item in entries]
        return [item.cohort_id for item in status.cohorts] == [
            item.cohort_id for item in config.export.cohorts
        ]

    def list_tables(self, cohort_ids):
        """Return the records of each cohort, with the full exports first."""
        ranges = sorted(self._cohort_rows[cohort_id] for cohort_id in cohort_ids)
        return [self._select_rows(np.concatenate([np.arange(*item) for item in items])) for items in ranges]

    def measure_ledger(self):
        """Return a patient's most rho, floors in an epoch and floors in all, and a round's most charges."""
        charges = read_intact_chain(self.directory, self.name).charges
        epochs = {item.reservation.epoch for item in charges if item.reservation}
        epoch_totals = (
            compose_charges(item for item in charges if item.reservation and item.reservation.epoch == epoch)
            for epoch in epochs
        )
        rounds = Counter((item.cohort_id, item.purpose) for item in charges if item.purpose in QUERY_ROUNDS)
        total = compose_charges(charges)
        return (
            total.rho,
            max(item.floor_share for item in epoch_totals),
            total.floor_share,
            max(rounds.values()),
        )

    def _select_rows(self, rows):
        return MemoryTable({name: column[rows] for name, column in self._columns.items()})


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
    if statuses[-1].state != "published":
        print(f"{get_today()}: {statuses[-1].pause_reason or statuses[-1].error}", flush=True)
    if statuses[-1].state == "paused":
        client.cancel_search(search_id)
    return statuses[-1]


def equals_reference(client, sites, model):
    roster, graph = client.get_roster(), client.get_graph().document
    keys = collect_cohorts(roster)
    exports = {
        site.name: site.list_tables(cohort_id for name, cohort_id in keys if name == site.name)
        for site in sites
    }
    return run_roster_reference(roster, graph, exports, model.seed).graph == graph


def start_night(client, sites, absent_sites):
    present = [site for site in sites if site not in absent_sites and not site.is_withdrawn]
    for site in present:
        site.freeze_records(get_today())
        site.start_service()

    def has_current_offers():
        statuses = {status.name: status for status in client.list_sites()}
        return all(site.is_offered(statuses[site.name]) for site in present)

    wait_until(has_current_offers)


def run_nights(client, sites, model, options):
    generator, counts = random.Random(model.seed), Counter()
    # The clear edges are those of the first exports, so that the years have the same denominator.
    truth = Registry(model.seed, options.variables, options.sites, options.rows).measure_truth()
    days, versions, plans = range(0, 365 * options.years, options.step), set(), set()
    scores = defaultdict(list)
    for day in days:
        members = sites if day >= days.stop / 5 else sites[:-1]
        absent_sites = [site for site in members if day and generator.random() < options.absence]
        for site in absent_sites:
            site.stop_service()
        set_date(today := START_DATE + timedelta(day))
        if day >= days.stop * 3 / 5 and not sites[0].is_withdrawn:
            withdraw_site(sites[0].directory.path)
            sites[0].is_withdrawn = True
        start_night(client, members, absent_sites)
        site_timeout = options.site_timeout if absent_sites else 300
        if generator.random() < options.exploratory:
            names = generator.sample(model.dictionary.names, options.variables // 2)
            trial = run_search(client, kind="exploratory", variables=names, site_timeout=site_timeout)
            counts[f"exploratory {trial.state}"] += 1
        started_at, status = time.monotonic(), run_search(client, site_timeout=site_timeout)
        counts[f"{status.state}{' with all sites' * (status.state != 'published' and not absent_sites)}"] += 1
        counts.update(f"excluded {site.reason}" for site in status.excluded_sites)
        if status.state != "published":
            continue
        roster, seconds = client.get_roster(), time.monotonic() - started_at
        if roster.version not in versions:
            graph = client.get_graph().document
            scores[f"year {day // 365 + 1}"].append(score_pairs(truth, graph.edges, graph.never_observed))
        versions.add(roster.version)
        plans.add(roster.plan)
        if day % options.report < options.step or day == days[-1]:
            counts["equal to reference" if equals_reference(client, members, model) else "different"] += 1
            cohort_count = sum(len(site.cohorts) for site in roster.sites)
            print(
                f"{today}: {cohort_count} cohorts of {len(roster.sites)} sites, {seconds:.1f} s", flush=True
            )
    print(format_table({f"{year}, {len(items)} graphs": items for year, items in scores.items()}))
    rho, epoch_floors, floors, charge_count = np.max([site.measure_ledger() for site in sites], axis=0)
    print(f"{len(days)} nights, {len(versions)} roster versions, {len(plans)} plans: {dict(counts)}")
    print(f"most rho {rho:.3f}, floors in an epoch {epoch_floors:.3f}, floors in all {floors:.2f}")
    reasons = {key.removeprefix("excluded ") for key in counts if key.startswith("excluded ")}
    has_failure = any(key == "different" or "failed" in key or "with all sites" in key for key in counts)
    is_within_limits = max(rho, epoch_floors, floors / 5, charge_count) <= TOLERANCE
    return is_within_limits and reasons <= EXPECTED_EXCLUSIONS and not has_failure


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {"years": 5, "sites": 10, "variables": 40, "rows": 8_000_000, "seed": 601}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--step", type=int, default=1, help="days from one simulated night to the next")
    parser.add_argument("--report", type=int, default=170, help="days between comparisons with the reference")
    parser.add_argument("--absence", type=float, default=0.02, help="a site's probability in each night")
    parser.add_argument("--exploratory", type=float, default=0.1, help="the probability of an earlier search")
    parser.add_argument(
        "--growth", type=float, default=1.0, help="added records, relative to the first export"
    )
    parser.add_argument("--site-timeout", type=float, default=5.0, help="a loaded machine needs more")
    return parser.parse_args()


def main():
    options = parse_options()
    logging.basicConfig(level=logging.ERROR)
    model = Registry(options.seed, options.variables, options.sites, int(options.rows * (1 + options.growth)))
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedcausal-")))
        stack.enter_context(simulate_calendar(directory / "date", START_DATE))
        cluster = stack.enter_context(Cluster(directory / "cluster", model.dictionary))
        client = stack.enter_context(Client(cluster.analyst.credential))
        sites = [
            Site(directory / name, cluster.invite, model, options.growth, 365 * options.years)
            for name in model.tables
        ]
        for site in sites:
            stack.callback(site.stop_service)
        sys.exit(0 if run_nights(client, sites, model, options) else 1)


if __name__ == "__main__":
    main()
