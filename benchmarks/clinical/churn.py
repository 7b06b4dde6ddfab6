"""Measures how many marks and claims of a clinical study change with its inputs.

python -m benchmarks.clinical.churn [--generators development] [--size medium] [--seeds 1 2 3] [--processes 3]

Churn is the share of the ends with a mark in either of two graphs whose mark differs, without declared edges.
A claim is an `adjacent` edge or a mark. It is reversed if the other graph separates the pair, or has the
opposite mark. Each change is at the site of median size. A refresh keeps 98% of its rows, and draws its noise
again. An addition brings its last 10%.
"""

import argparse
import importlib
import tempfile
from collections import defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.clinical.evaluate import SIZES, parse_size
from benchmarks.scoring import get_marks
from fedcausal.discovery.pipeline import run_analysis
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.ingest.table import MemoryTable, load_table
from fedcausal.protocol import plans
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.graph_document import GraphDocument
from fedcausal.protocol.settings import SearchSettings
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference


class Churn(NamedTuple):
    mark_count: int
    changed_mark_count: int
    edge_count: int
    changed_edge_count: int
    reversed_count: int


def measure_churn(dictionary: Dictionary, graphs: Sequence[GraphDocument]) -> Churn:
    declared = {frozenset((item.name, item.selector)) for item in dictionary.subgroups}
    declared |= {frozenset((item.name, name)) for item in dictionary.derivations for name in item.inputs}
    marks, adjacent, listed = [], [], []
    for graph in graphs:
        edges = {frozenset((edge.source, edge.target)): edge for edge in graph.edges}
        edges = {pair: edge for pair, edge in edges.items() if pair not in declared}
        marks.append({end: mark for end, mark in get_marks(edges.values()).items() if mark != "circle"})
        adjacent.append({pair for pair, edge in edges.items() if edge.status == "adjacent"})
        listed.append(edges.keys() | set(map(frozenset, graph.never_observed)))
    changed = {end for end, _ in marks[0].items() ^ marks[1].items()}
    reversed_count = len(changed & marks[0].keys() & marks[1].keys())
    reversed_count += len(adjacent[0] - listed[1]) + len(adjacent[1] - listed[0])
    return Churn(
        len(marks[0] | marks[1]),
        len(changed),
        len(adjacent[0] | adjacent[1]),
        len(adjacent[0] ^ adjacent[1]),
        reversed_count,
    )


def search_with_plan(sites: PooledSites, planned: PooledSites) -> GraphDocument:
    """Search `sites` after they have answered the plan of `planned`."""
    roster_sites = sites.list_sites()[0]
    plan = plans.start_plan(sites.dictionary, roster_sites)
    roster = plans.build_roster(sites.dictionary, roster_sites, plan)
    for plan_round in planned.build_roster()[0].plan.rounds:
        roster = sites.commit_round(roster, planned.get_round_content(plan_round))
    return run_analysis(roster, (), SearchSettings(), sites, DecidedTests(), thread_count=sites.thread_count)


def slice_table(table: MemoryTable, start_share: float, stop_share: float) -> MemoryTable:
    rows = slice(int(start_share * table.row_count), int(stop_share * table.row_count))
    return MemoryTable({name: column[rows] for name, column in table.columns.items()})


def measure_changes(dictionary: Dictionary, tables: Mapping[str, MemoryTable], seed: int) -> dict[str, Churn]:
    site = sorted(tables, key=lambda name: tables[name].row_count)[len(tables) // 2]
    others = {name: table for name, table in tables.items() if name != site}

    def create_sites(stop_share: float, noise_seed: int = seed) -> PooledSites:
        own = {site: slice_table(tables[site], 0, stop_share)} if stop_share else {}
        return PooledSites(dictionary, others | own, noise_seed, thread_count=1)

    original, refreshed, added, remaining = map(create_sites, (0.9, 0.9 * 0.98, 0.9, 0))
    added.add_cohort(site, slice_table(tables[site], 0.9, 1))
    graph = run_reference(original).graph
    without_site = search_with_plan(remaining, original)
    pairs = {
        "An addition, with the same plan": (graph, search_with_plan(added, original)),
        "A refresh, with the same plan": (graph, search_with_plan(refreshed, original)),
        "A departure, with the same plan": (graph, without_site),
        "A refresh, with a new plan": (graph, run_reference(refreshed).graph),
        "New noise at all sites, with a new plan": (
            graph,
            run_reference(create_sites(0.9, seed + 1000)).graph,
        ),
        "A plan from a departed site, against a new one": (
            without_site,
            run_reference(remaining).graph,
        ),
    }
    return {label: measure_churn(dictionary, graphs) for label, graphs in pairs.items()}


def measure_study(size: tuple[int, int, int], generator_name: str, seed: int) -> dict[str, Churn]:
    generator = importlib.import_module(f"benchmarks.clinical.{generator_name}_generator")
    with tempfile.TemporaryDirectory() as directory:
        generator.write_study(Path(directory), seed, *size)
        study = open_study(Path(directory))
        tables = {name: load_table(table) for name, table in open_tables(study).items()}
    return measure_changes(study.dictionary, tables, seed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--generators", nargs="+", choices=["development", "held_out"], default=["development"]
    )
    parser.add_argument("--size", type=parse_size, default=SIZES["medium"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--processes", type=int, default=1)
    options, churns = parser.parse_args(), defaultdict(list)
    with ProcessPoolExecutor(options.processes) as executor:
        arguments = zip(*product(options.generators, options.seeds), strict=True)
        for results in executor.map(partial(measure_study, options.size), *arguments):
            for label, churn in results.items():
                churns[label].append(churn)
    print(
        "| Change | Marks that change | `adjacent` edges that change | Reversed claims |\n|---|---|---|---|"
    )
    for label, rows in churns.items():
        total = Churn(*np.sum(rows, axis=0).tolist())
        print(
            f"| {label} | {total.changed_mark_count / max(total.mark_count, 1):.1%} of {total.mark_count} "
            f"| {total.changed_edge_count / max(total.edge_count, 1):.1%} of {total.edge_count} "
            f"| {total.reversed_count} |"
        )


if __name__ == "__main__":
    main()
