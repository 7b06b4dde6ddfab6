"""Nightly additions on the registry scenario, in one process: delay, accuracy, stability, budget and cost.

python -m benchmarks.continual_release [--new-edge] [--rows 4000000] [--variables 100] [--seeds 301]

Sites grow at uneven rates, and by uneven amounts each night, until the records have doubled. The release
schedule, noise, accounting, quotas and search are the product's. A night whose roster is unchanged has the
previous graph, and is not searched again. benchmarks/nightly_cluster.py runs real processes instead.
"""

import argparse
import operator
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import starmap

import numpy as np
from fedcausal.coordinator.searches.costs import select_unaffordable_queries
from fedcausal.discovery.availability import Availability
from fedcausal.site.lifecycle.frozen_cohorts import PlannedCohort
from fedcausal.site.publication.release_plan import plan_releases
from fedcausal.site.publication.release_schedule import DAY

from benchmarks.answer_cache import search_tables
from benchmarks.scoring import get_marks
from fedcausal.api.site_messages import Charge
from fedcausal.discovery.pipeline import run_analysis
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.ingest.table import ConcatenatedTable, MemoryTable, load_table
from fedcausal.privacy.accounting import Accountant, get_charged_rho
from fedcausal.privacy.keys import SiteKeys
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.queries import CountQuery, MomentQuery
from fedcausal.protocol.roster import Roster, RosterCohort, RosterSite
from fedcausal.protocol.settings import SearchSettings
from fedcausal.queries.registry import get_query_rho
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.accuracy import score_edges
from fedcausal.simulation.local_study import derive_site_secret
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.new_edge import add_new_edge
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.truth import build_truth
from fedcausal.site.lifecycle.state import Approval, CohortEntry, Snapshot
from fedcausal.site.publication.answering import CohortAnswerer, create_keyed_factory


def draw_addition_sizes(model, night_count, growth):
    """Return each site's nightly row counts. Together they add `growth` times the first snapshot."""
    generator = np.random.default_rng(model.seed)
    sizes = np.array([model.get_table(name).row_count for name in model.site_names])
    weights = (sizes * generator.lognormal(0, 0.5, len(sizes)))[:, None]
    weights = weights * generator.lognormal(0, 0.5, (len(sizes), night_count))
    counts = np.ceil(weights * growth * sizes.sum() / weights.sum()).astype(int)
    return dict(zip(model.site_names, counts.tolist(), strict=True))


def draw_additions(model, site_name, row_counts, cohort_index=1):
    columns = load_table(model.get_table(site_name, cohort_index, sum(row_counts))).columns
    return [
        MemoryTable({name: column[stop - count : stop] for name, column in columns.items()})
        for count, stop in zip(row_counts, np.cumsum(row_counts), strict=True)
    ]


class Site:
    def __init__(self, name, tables, dictionary, seed):
        self.name, self._dictionary = name, dictionary
        self._keys, self._approval = SiteKeys(derive_site_secret(seed, name)), Approval(dictionary.names)
        plan = self._approval.noise_plan
        self._frozen = [
            PlannedCohort(
                self._keys.describe_cohort(str(night), dictionary, table.variable_names, plan), table
            )
            for night, table in enumerate(tables)
        ]
        self.accountant, self.bodies, self.pass_row_count = Accountant(), {}, 0

    def offer_cohorts(self, night, plan_site):
        frozen = self._frozen[: night + 1]
        snapshot = Snapshot(
            self._dictionary, tuple(CohortEntry("0", "", day * DAY) for day in range(night + 1))
        )
        self.plan = plan_site(frozen, snapshot, self._keys, self._approval, self.accountant, night * DAY)
        self.cohorts = {item.cohort.cohort_id: item for item in self.plan.offered}
        for item in frozen[1:]:
            cohort_id = item.cohort.cohort_id
            if cohort_id not in self.cohorts and not self.accountant.get_cohort_rho(cohort_id):
                self._charge_queries(item, [CountQuery()])
        cohorts = []
        for cohort_id, item in self.cohorts.items():
            self.release_answers(cohort_id, [MomentQuery()])
            count = int(decode_arrays(self.bodies[cohort_id][CountQuery()])["record_count"][0])
            cohorts.append(RosterCohort(cohort_id, item.cohort.variable_names, item.cohort.noise_plan, count))
        self.bodies = {cohort_id: self.bodies[cohort_id] for cohort_id in self.cohorts}
        return RosterSite(self.name, tuple(cohorts))

    def release_answers(self, cohort_id, queries):
        item, known = self.cohorts[cohort_id], self.bodies.setdefault(cohort_id, {})
        answerer = CohortAnswerer(item.table, self._dictionary, item.cohort, create_keyed_factory(self._keys))
        bodies = answerer.compute_bodies(queries, known)
        self._charge_queries(item, bodies)
        self.pass_row_count += item.table.row_count * (MomentQuery() in bodies)
        known.update(bodies)

    def get_query_rho(self, cohort, query):
        return get_charged_rho(get_query_rho(cohort, self._dictionary, query))

    def _charge_queries(self, item, queries):
        charges = [
            Charge(item.cohort.cohort_id, "", self.get_query_rho(item.cohort, query), 0, b"")
            for query in queries
        ]
        self.accountant.add_charges(0, "official", charges, item.member_ids)


class Consortium:
    """An `AnswerSource`."""

    def __init__(self, tables, dictionary, seed, pool):
        self.sites = {name: Site(name, tables[name], dictionary, seed) for name in sorted(tables)}
        self._pool, self.answer_seconds = pool, 0.0

    def get_answers(self, keys):
        start_time, batches = time.perf_counter(), {}
        for key in keys:
            batches.setdefault((key.site, key.cohort_id), []).append(key.query)
        list(self._pool.map(lambda key: self.sites[key[0]].release_answers(key[1], batches[key]), batches))
        self.answer_seconds += time.perf_counter() - start_time
        return [decode_arrays(self.sites[key.site].bodies[key.cohort_id][key.query]) for key in keys]

    def select_skipped_tests(self, tests):
        costs, remaining_rhos = {}, {}
        for site in self.sites.values():
            for quota in site.plan.quotas:
                remaining_rhos[quota.cohort_id] = quota.rho - site.accountant.get_cohort_rho(quota.cohort_id)
        queries = {test: keys[0].query for test, keys in tests.items() if keys}
        for keys in tests.values():
            for key in keys:
                site = self.sites[key.site]
                if key.query not in site.bodies[key.cohort_id]:
                    rho = site.get_query_rho(site.cohorts[key.cohort_id].cohort, key.query)
                    costs.setdefault(key.cohort_id, {})[key.query] = rho
        skipped = select_unaffordable_queries(
            dict.fromkeys(queries.values()), list(costs.values()), [remaining_rhos[key] for key in costs]
        )
        return [test for test, query in queries.items() if query in skipped]


def measure_change(old, new):
    """Return the share of edges, and of stated marks, that only one graph has; and of changed statuses."""
    shares = []
    for list_claims in (
        lambda edges: {frozenset((edge.source, edge.target)) for edge in edges},
        lambda edges: {item for item in get_marks(edges).items() if item[1] != "circle"},
    ):
        before, after = list_claims(old.edges), list_claims(new.edges)
        shares.append(len(before ^ after) / max(len(before), 1))
    statuses = {(edge.source, edge.target): edge.status for edge in old.edges}
    count = sum(statuses.get((edge.source, edge.target), edge.status) != edge.status for edge in new.edges)
    return [*shares, count / max(len(statuses), 1)]


def describe_changes(label, changes):
    changes = np.array(changes)
    figures = (
        f"{name} mean {column.mean():.2%}, most {column.max():.1%}, {(column > 0.01).sum()} above 1%"
        for name, column in zip(("edges", "marks", "statuses"), changes.T, strict=True)
    )
    return f"  changes on {len(changes)} nights {label}: {'; '.join(figures)}"


def run_nights(design, plan_site, tables, model, new_pair, options, pool):
    consortium, truth = Consortium(tables, model.dictionary, model.seed, pool), build_truth(model)
    sites, changes, delays = consortium.sites.values(), defaultdict(list), []
    roster = graph = searched_night = None
    for night in options.search_nights or range(options.nights + 1):
        previous_roster, previous = roster, graph
        offers = pool.map(lambda site, night=night: site.offer_cohorts(night, plan_site), sites)
        roster = Roster(model.dictionary, tuple(offers))
        delays.append(sum(site.plan.waiting.noisy_record_count or 0 for site in sites))
        if roster != previous_roster:
            start_time, consortium.answer_seconds = time.perf_counter(), 0.0
            availability = Availability({}, consortium.select_skipped_tests)
            graph = run_analysis(
                roster, (), SearchSettings(), consortium, DecidedTests(), None, options.threads, availability
            )
            seconds = time.perf_counter() - start_time - consortium.answer_seconds
        change, score = measure_change(previous or graph, graph), score_edges(graph.edges, truth)
        if searched_night == night - 1:
            first_cohorts = [[site.cohorts[0] for site in item.sites] for item in (previous_roster, roster)]
            changes["without a merge" if operator.eq(*first_cohorts) else "with a merge"].append(change)
        searched_night = night
        bodies = [body for site in sites for item in site.bodies.values() for body in item.values()]
        statuses = [edge.status for edge in graph.edges if {edge.source, edge.target} == set(new_pair)]
        print(
            f"  night {night}: {sum(len(site.cohorts) for site in sites)} strata, search {seconds:.0f} s, "
            f"answers {sum(map(len, bodies)) / 1e6:.1f} MB, {len(graph.edges)} edges, "
            f"F1 {score.adjacency.f1:.3f}, {score.marks.arrowhead_count + score.marks.tail_count} marks, "
            f"skipped {len(graph.skipped_tests)}; changed edges {change[0]:.1%}, marks {change[1]:.1%}, "
            f"statuses {change[2]:.1%}" + "".join(f"; new edge {status}" for status in statuses),
            flush=True,
        )
    added_counts = [sum(site[night].row_count for site in tables.values()) for night in range(1, night + 1)]
    pass_count = sum(site.pass_row_count - tables[site.name][0].row_count for site in sites)
    print(
        f"{design}: F1 {score.adjacency.f1:.3f}; mean delay {np.mean(delays) / np.mean(added_counts):.1f} "
        f"nights; most rho {max(site.accountant.get_spending().rho for site in sites):.3f}; "
        f"{pass_count / sum(added_counts):.1f} passes for each added record",
        *starmap(describe_changes, changes.items()),
        sep="\n",
        flush=True,
    )


def score_snapshot(model, tables, thread_count):
    refreshed = {name: ConcatenatedTable(parts, model.dictionary) for name, parts in tables.items()}
    graphs = [
        search_tables(model.dictionary, refreshed, noise_seed, thread_count).graph
        for noise_seed in (model.seed, model.seed + 1)
    ]
    scores = [f"{score_edges(graph.edges, build_truth(model)).adjacency.f1:.3f}" for graph in graphs]
    edge_share, mark_share, _ = measure_change(*graphs)
    print(
        f"seed {model.seed}, one snapshot of all records: F1 {' and '.join(scores)} under two "
        f"draws of the noise, differing in {edge_share:.1%} of edges and {mark_share:.1%} of marks",
        flush=True,
    )


def compare_designs(designs, description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--designs", nargs="+", choices=designs, default=list(designs))
    parser.add_argument("--new-edge", action="store_true", help="only added patients have it")
    for name, default in {
        "rows": 4_000_000,
        "variables": 100,
        "nights": 100,
        "threads": count_usable_cores(),
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--growth", type=float, default=1.0, help="added records, relative to the snapshot")
    parser.add_argument("--seeds", type=int, nargs="+", default=[301])
    parser.add_argument("--search-nights", type=int, nargs="+", metavar="NIGHT", help="by default all")
    parser.add_argument("--no-snapshot", action="store_true", help="omit the search of one fresh snapshot")
    options = parser.parse_args()
    scenario = get_scenario("registry", variable_count=options.variables, total_row_count=options.rows)
    for seed in options.seeds:
        first_model = generate_model(scenario, seed)
        model, new_pair = add_new_edge(first_model) if options.new_edge else (first_model, ())
        sizes = draw_addition_sizes(model, options.nights, options.growth)

        def draw_tables(name, first_model=first_model, model=model, sizes=sizes):
            return [load_table(first_model.get_table(name)), *draw_additions(model, name, sizes[name])]

        with ThreadPoolExecutor(options.threads) as pool:
            tables = dict(zip(sizes, pool.map(draw_tables, sizes), strict=True))
            if not options.no_snapshot:
                score_snapshot(model, tables, options.threads)
            for design in options.designs:
                run_nights(design, designs[design], tables, model, new_pair, options, pool)


if __name__ == "__main__":
    compare_designs({"merged": plan_releases}, __doc__)
