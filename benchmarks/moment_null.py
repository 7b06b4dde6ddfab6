"""Measures the moment test's rejection rate under true nulls, and its power, at default privacy.

python -m benchmarks.moment_null [--scenarios NAME...] [--rows 10000 ...] [--processes 4]

Each study has 4 sites of equal size and 20 variables. A null is a non-adjacent pair given a minimal
d-separating set that is not empty, unless measurement errors connect its recorded values at two or more
sites. An alternative is a direct effect given the child's other parents.
A cell is "default/single/power" in percent: null rejections at the default thresholds, null rejections
at alpha 0.01 with no correction for the number of pairs, and detected alternatives at the defaults.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from statistics import NormalDist

import networkx as nx
import numpy as np
from msgspec.structs import replace

from fedcausal.citest.engine import TestEngine
from fedcausal.citest.records import COMPONENT_NAMES
from fedcausal.citest.verdicts import ThresholdTester
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.test_keys import build_batch
from fedcausal.protocol.tester import Verdict
from fedcausal.simulation.reference import PooledSites
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import SCENARIOS, get_scenario
from fedcausal.simulation.synthetic.truth import build_truth

EXCLUDED_SCENARIOS = ("demo", "consortium", "linear_gaussian", "discrete_network")
SITE_COUNT, VARIABLE_COUNT = 4, 20


def list_null_keys(truth):
    graph = nx.DiGraph(truth.dag_edges)
    graph.add_nodes_from(truth.variables)
    keys = []
    for x, y in itertools.combinations(truth.variables, 2):
        given = nx.find_minimal_d_separator(graph, {x}, {y}, restricted=set(truth.variables) - {x, y})
        if given:
            keys.append(TestKey(x, y, tuple(sorted(given))))
    return keys


def count_dependent_sites(model, truth, key):
    """Return the number of sites whose measurement errors d-connect the recorded variables of a null key."""
    count = 0
    for site in model.sites:
        graph, recorded = nx.DiGraph(truth.dag_edges), {name: name for name in truth.variables}
        graph.add_nodes_from(truth.variables)
        for index, error in enumerate(site.measurement_errors):
            for name in (model.node_names[node] for node in error.nodes):
                recorded[name] = ("recorded", name)
                graph.add_edges_from([(name, recorded[name]), (("error", index), recorded[name])])
        given = {recorded[name] for name in key.given}
        count += not nx.is_d_separator(graph, {recorded[key.x]}, {recorded[key.y]}, given)
    return count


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


def count_rejections(name, row_count, seed):
    """Return [rejected, tested] for the nulls, the nulls as single tests, and the alternatives."""
    scenario = get_scenario(
        name, site_count=SITE_COUNT, variable_count=VARIABLE_COUNT, total_row_count=SITE_COUNT * row_count
    )
    model = generate_model(
        replace(
            scenario,
            sites=replace(scenario.sites, size_ratio=1.0),
            graph=replace(scenario.graph, core_share=1.0),
        ),
        seed,
    )
    truth, engine = build_truth(model), build_engine(model, seed)
    default, single = (
        ThresholdTester(engine.site_variables, engine.compute_records, Thresholds()) for _ in range(2)
    )
    single.critical_z = -NormalDist().inv_cdf(Thresholds().alpha / len(COMPONENT_NAMES))
    nulls = [key for key in list_null_keys(truth) if count_dependent_sites(model, truth, key) < 2]
    counts = []
    for tester, keys in ((default, nulls), (single, nulls), (default, list_alternative_keys(truth))):
        verdicts = tester.run_tests(build_batch(keys, model.dictionary)).verdict
        counts.append([(verdicts == Verdict.DEPENDENT).sum(), len(keys)])
    return counts


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--scenarios", nargs="+", default=[name for name in SCENARIOS if name not in EXCLUDED_SCENARIOS]
    )
    parser.add_argument("--rows", nargs="+", type=int, default=[10**4, 10**5, 10**6, 10**7])
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    print("| Scenario | " + " | ".join(f"{rows:,} rows" for rows in arguments.rows) + " | Nulls |")
    with ProcessPoolExecutor(arguments.processes) as pool:
        # Each scenario has its own graphs. Larger studies get fewer seeds.
        futures = [
            [
                [
                    pool.submit(count_rejections, name, rows, 1000 + 10 * list(SCENARIOS).index(name) + index)
                    for index in range(8 if rows < 10**6 else 3 if rows < 10**7 else 1)
                ]
                for rows in arguments.rows
            ]
            for name in arguments.scenarios
        ]
        for name, row in zip(arguments.scenarios, futures, strict=True):
            totals = np.array([np.sum([future.result() for future in cell], axis=0) for cell in row])
            cells = ["{:.1f}/{:.1f}/{:.0f}".format(*(100 * total[:, 0] / total[:, 1])) for total in totals]
            print(
                f"| {name} | {' | '.join(cells)} | {totals[:, 0, 1].min()}-{totals[:, 0, 1].max()} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
