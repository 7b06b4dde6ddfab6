"""Measures which pairs the default search flags as site-specific.

python -m benchmarks.site_specific [--scenarios NAME...] [--seeds 401 402 403] [--processes 3]

"Planted" pairs are those that a measurement error aims at. "Also affected" are other flagged pairs that no
set of recorded variables d-separates at a site with errors, such as a parent and a child of a mismeasured
variable. "Wrong" are all other flagged pairs. Counts are totals over the seeds.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor

import networkx as nx
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.moment_null import build_site_graph
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import SCENARIOS, get_scenario
from fedcausal.simulation.synthetic.truth import build_truth

DEFAULT_SCENARIOS = ("equipment_artefact", "mismeasured_confounder", "combined", "slope_shift", "small_sites")


def has_separator(graph, recorded, pair):
    x, y = (recorded[name] for name in pair)
    others = set(recorded.values()) - {x, y}
    return nx.find_minimal_d_separator(graph, {x}, {y}, restricted=others) is not None


def count_flags(name, seed):
    threadpool_limits(1)
    model = generate_model(get_scenario(name), seed)
    truth = build_truth(model)
    tables = {site: model.get_table(site) for site in model.site_names}
    graph = run_reference(PooledSites(model.dictionary, tables, seed, thread_count=1)).graph
    flagged = {(item.source, item.target) for item in graph.edges if "site_specific" in item.flags}
    planted = {(pair.x, pair.y) for pair in truth.site_specific_pairs}
    true_pairs = {tuple(sorted((edge.source, edge.target))) for edge in truth.edges}
    site_graphs = [build_site_graph(model, truth, site) for site in model.sites if site.measurement_errors]
    affected = {
        pair
        for pair in flagged - planted - true_pairs
        if not all(has_separator(*site_graph, pair) for site_graph in site_graphs)
    }
    return len(planted), len(flagged & planted), len(affected), len(flagged - planted - affected)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--scenarios", nargs="+", choices=SCENARIOS, default=DEFAULT_SCENARIOS, metavar="NAME"
    )
    parser.add_argument("--seeds", nargs="+", type=int, default=[401, 402, 403])
    parser.add_argument("--processes", type=int, default=3, help="each needs about 3 GB of memory")
    arguments = parser.parse_args()
    print("| Scenario | Planted | Planted and flagged | Also affected | Wrong |")
    with ProcessPoolExecutor(arguments.processes) as pool:
        results = pool.map(
            count_flags, *zip(*itertools.product(arguments.scenarios, arguments.seeds), strict=True)
        )
        for name in arguments.scenarios:
            totals = np.sum(list(itertools.islice(results, len(arguments.seeds))), axis=0)
            print(f"| {name} | {' | '.join(map(str, totals))} |", flush=True)


if __name__ == "__main__":
    main()
