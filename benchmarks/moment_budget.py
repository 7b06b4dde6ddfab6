"""Measures the default search's adjacency F1 against the privacy budget and the size of the sites.

python -m benchmarks.moment_budget [--rows 3000 ...] [--seeds 101 102 103] [--processes 4]

Each study has 10 sites and 60 variables, with the site differences of the `demo` scenario. `rows` is the
mean for a site; the largest has ten times the rows of the smallest. The last columns compare the default
budget with the noise-free reference: the pairs whose adjacency differs, and how many of those are marked
borderline or unresolved.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.accuracy import score_graph
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.truth import build_truth
from fedcausal.site.table import load_table

SEARCH_RHOS = (0.008, 0.03, 0.125, 0.5)


def count_changed_pairs(noisy, exact_graph):
    """Return how many pairs the noise changed, and how many of them the noisy run marks as uncertain."""
    graph = noisy.graph
    exact_pairs = {frozenset((edge.source, edge.target)) for edge in exact_graph.edges}
    extra = [edge for edge in graph.edges if frozenset((edge.source, edge.target)) not in exact_pairs]
    lost = [
        TestKey(key.x, key.y, key.given, key.restriction, key.method)
        for key in graph.separated
        if frozenset((key.x, key.y)) in exact_pairs
    ]
    marked_count = sum("borderline" in edge.flags or edge.status == "unresolved" for edge in extra)
    tests = noisy.inspector.decide_tests(lost, graph.settings.thresholds)
    return len(extra) + len(lost), marked_count + sum("borderline" in test.summary.flags for test in tests)


def measure_study(row_count, seed):
    model = generate_model(
        get_scenario("demo", site_count=10, variable_count=60, total_row_count=10 * row_count), seed
    )
    tables = {name: load_table(model.get_table(name)) for name in model.site_names}
    results = [
        run_reference(PooledSites(model.dictionary, tables, seed, NoisePlan(rho), 1)) for rho in SEARCH_RHOS
    ]
    exact = run_reference(PooledSites(model.dictionary, tables, thread_count=1))
    scores = [score_graph(result.graph, build_truth(model)).adjacency.f1 for result in (*results, exact)]
    return *scores, *count_changed_pairs(results[SEARCH_RHOS.index(NoisePlan().search_rho)], exact.graph)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", nargs="+", type=int, default=[3000, 10**4, 3 * 10**4, 10**5, 10**6])
    parser.add_argument("--seeds", nargs="+", type=int, default=[101, 102, 103])
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    print("| Rows | " + " | ".join(f"rho {rho}" for rho in SEARCH_RHOS) + " | No noise | Changed | Marked |")
    with ProcessPoolExecutor(arguments.processes) as pool:
        futures = [
            [pool.submit(measure_study, rows, seed) for seed in arguments.seeds] for rows in arguments.rows
        ]
        for rows, row in zip(arguments.rows, futures, strict=True):
            results = np.array([future.result() for future in row])
            cells = [f"{score:.3f}" for score in results[:, :-2].mean(axis=0)]
            cells += [f"{count:.0f}" for count in results[:, -2:].sum(axis=0)]
            print(f"| {rows:,} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
