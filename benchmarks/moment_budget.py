"""Measures the default search's adjacency F1 against the privacy budget and the size of the sites.

python -m benchmarks.moment_budget [--rows 3000 ...] [--seeds 311 312 ...] [--processes 4]

Each study has 10 sites and 60 variables, with the site differences of the `demo` scenario. `rows` is the
mean for a site; the largest has ten times the rows of the smallest. The last columns compare the default
budget with the noise-free reference: the pairs whose adjacency differs, and how many of those are marked
borderline or unresolved. Then come the shares of all adjacent and all separated pairs that are borderline.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from fedcausal.ingest.table import load_table
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.accuracy import score_graph
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.truth import build_truth

SEARCH_RHOS = (0.008, 0.03, 0.125, 0.5)
COUNT_COLUMNS = ("Changed", "Marked", "Adjacent marked", "Separated marked")


def count_marked_pairs(graph, exact_graph):
    """Return the count of each of COUNT_COLUMNS, then the graph's adjacent and separated pairs."""
    exact_pairs = {frozenset((edge.source, edge.target)) for edge in exact_graph.edges}
    changed = [
        "borderline" in edge.flags or edge.status == "unresolved"
        for edge in graph.edges
        if frozenset((edge.source, edge.target)) not in exact_pairs
    ]
    changed += [item.borderline for item in graph.separated if frozenset((item.x, item.y)) in exact_pairs]
    adjacent = ["borderline" in edge.flags for edge in graph.edges if edge.status == "adjacent"]
    separated = [item.borderline for item in graph.separated]
    return len(changed), sum(changed), sum(adjacent), sum(separated), len(adjacent), len(separated)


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
    return scores, count_marked_pairs(results[SEARCH_RHOS.index(NoisePlan().search_rho)].graph, exact.graph)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", nargs="+", type=int, default=[3000, 10**4, 3 * 10**4, 10**5, 10**6])
    parser.add_argument("--seeds", nargs="+", type=int, default=list(range(311, 317)))
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    columns = ["Rows", *(f"rho {rho}" for rho in SEARCH_RHOS), "No noise", *COUNT_COLUMNS]
    print(f"| {' | '.join(columns)} |")
    with ProcessPoolExecutor(arguments.processes) as pool:
        futures = [
            [pool.submit(measure_study, rows, seed) for seed in arguments.seeds] for rows in arguments.rows
        ]
        for rows, row in zip(arguments.rows, futures, strict=True):
            scores, counts = zip(*(future.result() for future in row), strict=True)
            totals = np.sum(counts, axis=0)
            cells = [f"{score:.3f}" for score in np.mean(scores, axis=0)]
            cells += [*map(str, totals[:2]), *(f"{share:.0%}" for share in totals[2:4] / totals[4:])]
            print(f"| {rows:,} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
