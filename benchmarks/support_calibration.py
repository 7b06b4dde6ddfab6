"""Reliability of the published support: how often edges and leanings with a given support are true.

python -m benchmarks.support_calibration registry [--seeds 1 2] [--cache DIRECTORY]
uv run --with sempler==0.2.14 python -m benchmarks.support_calibration sempler --seeds 1 2 3 4 5

The first argument is a scenario, or `sempler`: Juan L. Gamella's generator of linear Gaussian models, with
weights uniform from -0.7 to 0.7, mean degree 6, and shifted means at each of 8 sites. A random 5% of its
nodes are hidden. An edge is true if the MAG has it; a leaning is true if it agrees with the DAG's ancestry.
The calibration error is the mean, weighted by count, of the bins' differences between support and truth.
"""

import argparse
from collections import defaultdict

import numpy as np

from benchmarks.answer_cache import add_search_options, search_tables
from benchmarks.scoring import build_dag_truth, format_search
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.simulation.accuracy import find_ancestor_names
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import SCENARIOS, get_scenario
from fedcausal.simulation.synthetic.truth import build_truth

BIN_STARTS = (0.0, 0.3, 0.5, 0.7, 0.9, 0.99)
SEMPLER_SITE_COUNT = 8


def generate_sempler_study(seed, variable_count, row_count):
    import sempler.generators

    rng = np.random.default_rng(seed)
    node_count = round(1.05 * variable_count)
    weights, order = sempler.generators.dag_avg_deg(node_count, 6, -0.7, 0.7, True, random_state=seed)
    model = sempler.LGANM(weights, (0, 1), (0.5, 1.5), random_state=seed)
    observed = rng.choice(node_count, variable_count, replace=False)
    tables = {}
    for index in range(SEMPLER_SITE_COUNT):
        shifts = {node: (rng.normal(0, 0.3), 0) for node in range(node_count)}
        rows = model.sample(
            row_count // SEMPLER_SITE_COUNT, shift_interventions=shifts, random_state=rng.integers(2**31)
        )
        tables[f"site{index}"] = MemoryTable({f"v{n:04d}": rows[:, n].astype(np.float32) for n in observed})
    parents = [np.flatnonzero(column).tolist() for column in weights[np.ix_(order, order)].T]
    assert not np.tril(weights[np.ix_(order, order)]).any(), "sempler's ordering is not causal"
    truth = build_dag_truth(parents, [f"v{node:04d}" for node in order], tables, seed)
    return build_dictionary(Variable(name, "continuous") for name in truth.variables), tables, truth


def generate_study(generator, seed, variable_count, row_count):
    if generator == "sempler":
        return generate_sempler_study(seed, variable_count or 80, row_count or 1_000_000)
    scenario = get_scenario(generator, variable_count=variable_count, total_row_count=row_count)
    model = generate_model(scenario, seed)
    return model.dictionary, {name: model.get_table(name) for name in model.site_names}, build_truth(model)


def list_claims(edges, truth):
    """Yield (kind, support, is_true). The support is None for a status or grade, which has no number."""
    true_pairs = {frozenset((edge.source, edge.target)) for edge in truth.edges}
    ancestors = find_ancestor_names(truth)
    for edge in edges:
        is_true = frozenset((edge.source, edge.target)) in true_pairs
        yield " ".join(filter(None, (edge.status, edge.grade))), None, is_true
        if edge.support is not None:
            yield "edge", edge.support, is_true
        for name, other, leaning, support in (
            (edge.source, edge.target, edge.source_leaning, edge.source_support),
            (edge.target, edge.source, edge.target_leaning, edge.target_support),
        ):
            if leaning in ("tail", "arrow"):
                yield leaning, support, (leaning == "tail") == (name in ancestors[other])


def print_reliability(claims):
    groups = defaultdict(list)
    for kind, support, is_true in claims:
        start = None if support is None else max(start for start in BIN_STARTS if start <= support)
        groups[kind, start].append((support or 0, is_true))
    print("| Claim | Support from | Count | Mean support | True |\n" + "|---" * 5 + "|")
    errors = defaultdict(list)
    for (kind, start), entries in sorted(groups.items()):
        mean_support, true_share = np.mean(entries, axis=0)
        if start is None:
            print(f"| {kind} | | {len(entries)} | | {true_share:.3f} |")
        else:
            print(f"| {kind} | {start} | {len(entries)} | {mean_support:.3f} | {true_share:.3f} |")
            errors[kind] += [abs(mean_support - true_share)] * len(entries)
    for kind, values in errors.items():
        print(f"Calibration error of {kind} support: {np.mean(values):.3f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("generator", choices=["sempler", *SCENARIOS], metavar="GENERATOR")
    parser.add_argument("--variables", type=int)
    parser.add_argument("--rows", type=int)
    add_search_options(parser, [1, 2])
    options = parser.parse_args()
    claims = []
    for seed in options.seeds:
        dictionary, tables, truth = generate_study(options.generator, seed, options.variables, options.rows)
        search = search_tables(dictionary, tables, seed, options.threads, options.cache)
        print(f"{options.generator} {seed}  {format_search(search, truth)}", flush=True)
        claims += list_claims(search.graph.edges, truth)
    print_reliability(claims)


if __name__ == "__main__":
    main()
