"""Counts the edges that differences between sites leave in the promise checker's studies.

python -m benchmarks.shifted_studies [--first-seed 2000] [--studies 1000] [--processes 4]

Each study is searched in one process, with 6 rosters of 4 to 7 sites and the checker's 9 pairs of
thresholds. The checker's own criterion decides what a violation is.
"""

import argparse
import itertools
import random
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import msgspec
from threadpoolctl import threadpool_limits

from checker.plan import RunDirectory
from checker.promises.accuracy import check_site_differences, list_false_edges
from checker.study import StudySize, prepare_run
from fedcausal.coordinator.setup import ReplicaAddress
from fedcausal.discovery.pipeline import build_graph
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.roster import Roster
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables

THRESHOLDS = list(itertools.starmap(Thresholds, itertools.product((0.001, 0.01, 0.05), (0.002, 0.01, 0.03))))
# No process listens on these.
ADDRESSES = [ReplicaAddress("localhost", port, port + 1) for port in (1, 3)]


def list_absences(plan):
    """List the sets of sites that a run loses: to a tight budget, to withdrawal, and to timeouts."""
    tight, withdrawing = min(plan.lifetime_rhos, key=plan.lifetime_rhos.get), plan.withdrawing_site
    first, second = random.Random(plan.seed).sample(sorted({*plan.eligible_sites} - {tight, withdrawing}), 2)
    return [(), (tight,), (withdrawing,), (tight, withdrawing), (tight, first), (tight, withdrawing, second)]


def check_study(seed):
    threadpool_limits(1)
    with tempfile.TemporaryDirectory() as path:
        directory = RunDirectory(Path(path).resolve())
        plan = prepare_run(directory, seed, StudySize(), ADDRESSES)
        study = open_study(directory.study_directory)
        sites = PooledSites(study.dictionary, open_tables(study, plan.eligible_sites), seed, thread_count=1)
        roster, graphs = sites.build_roster()[0], {}
        for absent in list_absences(plan):
            present = tuple(site for site in roster.sites if site.name not in absent)
            inspector = Inspector(Roster(roster.dictionary, present), sites, DecidedTests(), 1)
            for thresholds in THRESHOLDS:
                graph = build_graph(inspector, [], SearchSettings(thresholds=thresholds))
                graphs[f"of seed {seed} without {absent}, {thresholds}"] = msgspec.to_builtins(graph)
        observations = SimpleNamespace(directory=directory, current_graphs=graphs)
        violations = list(check_site_differences(observations))
        return violations, {
            "studies": 1,
            "studies with a violation": bool(violations),
            "searches": len(graphs),
            "listed edges": sum(len(graph["edges"]) for graph in graphs.values()),
            "false adjacent edges": len(list(list_false_edges(observations))),
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=2000)
    parser.add_argument("--studies", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    totals = Counter()
    with ProcessPoolExecutor(arguments.processes) as executor:
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.studies)
        for violations, counts in executor.map(check_study, seeds):
            totals.update(counts)
            for violation in violations:
                print(violation, flush=True)
    print(dict(totals))
    raise SystemExit(totals["studies with a violation"] > 0)


if __name__ == "__main__":
    main()
