"""Measures rejections under true nulls, and power, at default privacy and thresholds.

python -m benchmarks.moment_null [--scenarios NAME...] [--rows 10000 ...] [--graphs 16] [--processes 4]

Each study has 4 sites of equal size and 20 variables. A null is a non-adjacent pair given a minimal
d-separating set, unless measurement errors connect its recorded values at two or more sites. An
alternative is a direct effect given the child's other parents. There is one table for each measure.
A study of 10 million rows a site takes about two minutes and 3 GB of memory.
"""

import argparse
import itertools
import math
from concurrent.futures import ProcessPoolExecutor

import networkx as nx
import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from fedcausal.independence.engine import TestEngine
from fedcausal.ingest.table import load_table
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.settings import Thresholds
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import SCENARIOS, get_scenario
from fedcausal.simulation.synthetic.truth import build_truth

EXCLUDED_SCENARIOS = ("demo", "consortium", "linear_gaussian", "discrete_network")
NULL_SCENARIOS = [name for name in SCENARIOS if name not in EXCLUDED_SCENARIOS]
SITE_COUNT, VARIABLE_COUNT = 4, 20
MEASURES = (
    "Nulls with conditioners that the moment test rejects",
    "Alternatives that the moment test detects",
    "Nulls without conditioners that the moment test rejects",
    "Nulls with conditioners whose p-value is under 0.01",
    "Null pairs that the whole search publishes as adjacent",
    "Null pairs that the whole search publishes as unresolved",
)


def list_null_keys(truth):
    graph = nx.DiGraph(truth.dag_edges)
    graph.add_nodes_from(truth.variables)
    keys = []
    for x, y in itertools.combinations(truth.variables, 2):
        given = nx.find_minimal_d_separator(graph, {x}, {y}, restricted=set(truth.variables) - {x, y})
        if given is not None:
            keys.append(TestKey(x, y, tuple(sorted(given))))
    return keys


def build_site_graph(model, truth, site):
    """Return the graph with the site's measurement errors, and the node of each variable's recorded value."""
    graph, recorded = nx.DiGraph(truth.dag_edges), {name: name for name in truth.variables}
    graph.add_nodes_from(truth.variables)
    for index, error in enumerate(site.measurement_errors):
        for name in (model.node_names[node] for node in error.nodes):
            recorded[name] = ("recorded", name)
            graph.add_edges_from([(name, recorded[name]), (("error", index), recorded[name])])
    return graph, recorded


def list_dependent_sites(model, truth, key):
    """Return the sites whose measurement errors d-connect the recorded variables of a null key."""
    sites = []
    for site in model.sites:
        graph, recorded = build_site_graph(model, truth, site)
        given = {recorded[name] for name in key.given}
        if not nx.is_d_separator(graph, {recorded[key.x]}, {recorded[key.y]}, given):
            sites.append(site.name)
    return sites


def list_alternative_keys(truth):
    edges = [edge for edge in truth.dag_edges if edge[0] in truth.variables]
    return [
        TestKey(cause, effect, tuple(other for other, child in edges if child == effect and other != cause))
        for cause, effect in edges
    ]


def build_engine(model, seed, **options):
    sites = PooledSites(
        model.dictionary,
        {name: model.get_table(name) for name in model.site_names},
        seed,
        thread_count=1,
        **options,
    )
    return TestEngine(sites.build_roster()[0], sites, thread_count=1)


def generate_study_model(name, row_count, seed):
    scenario = get_scenario(
        name, site_count=SITE_COUNT, variable_count=VARIABLE_COUNT, total_row_count=SITE_COUNT * row_count
    )
    sites, graph = replace(scenario.sites, size_ratio=1.0), replace(scenario.graph, core_share=1.0)
    return generate_model(replace(scenario, sites=sites, graph=graph), seed)


def measure_study(name, row_count, seed):
    """Return [count, total] for each of MEASURES."""
    threadpool_limits(1)
    model = generate_study_model(name, row_count, seed)
    truth = build_truth(model)
    tables = {site: load_table(model.get_table(site)) for site in model.site_names}
    result = run_reference(PooledSites(model.dictionary, tables, seed, thread_count=1))
    nulls = [key for key in list_null_keys(truth) if len(list_dependent_sites(model, truth, key)) < 2]
    conditional, unconditional, alternatives = (
        [test.summary for test in result.inspector.decide_tests(keys, Thresholds())]
        for keys in (
            [key for key in nulls if key.given],
            [key for key in nulls if not key.given],
            list_alternative_keys(truth),
        )
    )
    statuses = {frozenset((edge.source, edge.target)): edge.status for edge in result.graph.edges}
    null_statuses = [statuses.get(frozenset((key.x, key.y))) for key in nulls]
    outcomes = (
        [test.verdict == "dependent" for test in conditional],
        [test.verdict == "dependent" for test in alternatives],
        [test.verdict == "dependent" for test in unconditional],
        [test.log_p < math.log(0.01) for test in conditional],
        [status == "adjacent" for status in null_statuses],
        [status == "unresolved" for status in null_statuses],
    )
    return [[sum(values), len(values)] for values in outcomes]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--scenarios", nargs="+", choices=NULL_SCENARIOS, default=NULL_SCENARIOS)
    parser.add_argument("--rows", nargs="+", type=int, default=[10**4, 10**5, 10**6, 10**7])
    parser.add_argument("--graphs", type=int, default=16, help="the number of studies in each cell")
    parser.add_argument("--first-seed", type=int, default=20_000)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    # Each scenario has its own graphs.
    jobs = [
        (name, rows, arguments.first_seed + 100 * NULL_SCENARIOS.index(name) + index)
        for name in arguments.scenarios
        for rows in arguments.rows
        for index in range(arguments.graphs)
    ]
    with ProcessPoolExecutor(arguments.processes) as pool:
        counts = np.array(list(pool.map(measure_study, *zip(*jobs, strict=True))))
    totals = counts.reshape(len(arguments.scenarios), len(arguments.rows), -1, len(MEASURES), 2).sum(axis=2)
    for index, measure in enumerate(MEASURES):
        print(f"\n{measure}\n| Scenario | " + " | ".join(f"{rows:,}" for rows in arguments.rows) + " |")
        for name, row in zip(arguments.scenarios, totals[:, :, index], strict=True):
            cells = [f"{100 * count / total:.1f}% ({count} of {total})" for count, total in row]
            print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
