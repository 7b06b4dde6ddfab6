"""Measures adjacencies and marks on simulated consortia with latents and overlap, at default privacy.

python -m benchmarks.search_accuracy [--scenarios NAME...] [--seeds 201 202] [--rows N] [--cache DIRECTORY]
                                     [--peer-timeout S]

The peer is causal-learn's FCI (Fisher's z, alpha 0.01, depth 3) on the exact rows, stacked over the sites
that hold the most variables. It is scored on those variables.
"""

import argparse
import contextlib
import io
import multiprocessing
import time
from collections import Counter

import numpy as np
from causallearn.search.ConstraintBased.FCI import fci

from benchmarks.answer_cache import add_search_options, search_tables
from benchmarks.scoring import format_score, format_search
from fedcausal.ingest.table import find_missing
from fedcausal.protocol.graph_document import Edge
from fedcausal.simulation.accuracy import score_edges
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.truth import build_truth
from testbed.search.comparisons import get_causal_learn_marks

MAX_PEER_VALUE_COUNT = 100_000_000


def stack_rows(tables):
    """Return the variables of the widest site, and complete rows from every site that holds them."""
    names = max((table.variable_names for table in tables), key=len)
    holders = [table for table in tables if set(names) <= set(table.variable_names)]
    share = min(1, MAX_PEER_VALUE_COUNT / len(names) / sum(table.row_count for table in holders))
    blocks = []
    for table in holders:
        for block_index in range(max(1, int(share * table.block_count))):
            columns = table.read_block(block_index, names)
            is_complete = ~np.any([find_missing(column) for column in columns], axis=0)
            blocks.append(np.array(columns, np.float64).T[is_complete])
    return names, np.concatenate(blocks)


def run_peer(scenario, seed):
    model = generate_model(scenario, seed)
    names, rows = stack_rows([model.get_table(name) for name in model.site_names])
    with contextlib.redirect_stdout(io.StringIO()):
        marks = get_causal_learn_marks(fci(rows, "fisherz", 0.01, depth=3, show_progress=False)[0])
    return names, [Edge(names[a], names[b], marks[b, a], marks[a, b], "adjacent") for a, b in marks if a < b]


def format_error_kinds(edges, truth, model):
    """A pair counts under the first of these kinds that one of its variables has."""
    structure = model.structure
    kinds = {
        "derived": structure.derived_inputs,
        "code": structure.code_nodes,
        "subgroup": structure.subgroup_nodes,
        "block": [node for block in structure.blocks for node in block],
        "rare": [node for node, traits in enumerate(model.traits) if traits.is_rare],
        "panel": [node for panel in model.panels for node in panel.nodes],
        "hub": structure.hubs,
        "other": structure.observed,
    }
    names = {kind: {model.node_names[node] for node in nodes} for kind, nodes in kinds.items()}
    score = score_edges(edges, truth).adjacency
    true_counts, false_counts, missed_counts = (
        Counter(next(kind for kind in kinds if names[kind].intersection(pair)) for pair in pairs)
        for pairs in ([(e.source, e.target) for e in truth.edges], score.false_pairs, score.missed_pairs)
    )
    cells = [f"{kind} {false_counts[kind]}/{missed_counts[kind]}/{true_counts[kind]}" for kind in kinds]
    return f"  false/missed/true: {', '.join(cells)}"


def measure_study(name, seed, arguments):
    scenario = get_scenario(name, total_row_count=arguments.rows, variable_count=arguments.variables)
    model = generate_model(scenario, seed)
    truth = build_truth(model)
    tables = {site: model.get_table(site) for site in model.site_names}
    search = search_tables(model.dictionary, tables, seed, arguments.threads, arguments.cache)
    print(f"{name} {seed} fedcausal     {format_search(search, truth)}", flush=True)
    if arguments.errors:
        print(format_error_kinds(search.graph.edges, truth, model), flush=True)
    if arguments.peer_timeout:
        start = time.perf_counter()
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            try:
                names, edges = pool.apply_async(run_peer, (scenario, seed)).get(arguments.peer_timeout)
                summary = format_score(edges, truth, names)
            except multiprocessing.TimeoutError:
                summary = "timeout"
        print(f"{name} {seed} causal-learn  {summary}  {time.perf_counter() - start:.0f} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scenarios", nargs="+", default=["demo", "homogeneous"])
    add_search_options(parser, [201, 202, 203])
    parser.add_argument("--rows", type=int, help="the total over all sites, in place of the scenario's")
    parser.add_argument("--variables", type=int, help="in place of the scenario's")
    parser.add_argument("--errors", action="store_true", help="count the wrong pairs by kind of variable")
    parser.add_argument("--peer-timeout", type=float, default=0, help="by default the peer is skipped")
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        for seed in arguments.seeds:
            measure_study(name, seed, arguments)


if __name__ == "__main__":
    main()
