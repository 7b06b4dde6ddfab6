"""Score `fedcausal reference` on hospitals that differ strongly but share one causal graph.

    python -m benchmarks.independent_sites .venv/bin/fedcausal --seeds 1 2 3

The generator was written without reading the method, and imports nothing from fedcausal.
Run it only to report: a method that is tuned on it has no independent check left.
See journal/independent-site-generator.md.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import networkx as nx
import numpy as np

from benchmarks.hospital_study.model import Variable, create_model, find_ancestors, format_dictionary
from benchmarks.hospital_study.sites import SiteSummary, write_site

# A true edge is clear if it reaches all three limits at the sites that record both of its variables.
CLEAR_CORRELATION = 0.1
CLEAR_RECORD_COUNT = 200_000
CLEAR_SITE_COUNT = 3


def write_study(
    directory: Path, seed: int, options: argparse.Namespace
) -> tuple[dict[str, Variable], list[SiteSummary]]:
    random = np.random.default_rng(seed)
    model = create_model(options.variables, random)
    panel_shares = np.r_[1.0, random.uniform(0.25, 0.9, max(variable.panel for variable in model.values()))]
    sizes = np.sort(np.exp(random.uniform(0, np.log(50), options.sites)))[::-1]
    row_counts = (options.rows * sizes / sizes.sum()).astype(int).tolist()
    (directory / "sites").mkdir(parents=True)
    (directory / "variables.csv").write_text(format_dictionary(model))
    paths = [directory / "sites" / f"hospital_{index:02}.parquet" for index in range(options.sites)]
    seeds = [[seed, index + 1] for index in range(options.sites)]
    write = partial(write_site, model=model, panel_shares=panel_shares, spread=0 if options.control else 1)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return model, list(pool.map(write, paths, row_counts, seeds))


def find_clear_edges(summaries: list[SiteSummary]) -> list[tuple[str, str]]:
    clear_edges = []
    for edge in sorted({edge for summary in summaries for edge in summary.edge_effects}):
        effects = [summary.edge_effects[edge] for summary in summaries if edge in summary.edge_effects]
        correlations, record_counts = np.transpose(effects)
        if (
            np.average(correlations, weights=record_counts) >= CLEAR_CORRELATION
            and record_counts.sum() >= CLEAR_RECORD_COUNT
            and len(effects) >= CLEAR_SITE_COUNT
        ):
            clear_edges.append(edge)
    return clear_edges


def count_separating_sites(model: dict[str, Variable], x: str, y: str, holders: list[SiteSummary]) -> int:
    """Count the sites that record a set which d-separates x and y. If any set does, their ancestors do."""
    dag = nx.DiGraph({name: list(variable.coefficients) for name, variable in model.items()}).reverse()
    ancestors = (nx.ancestors(dag, x) | nx.ancestors(dag, y)) - {x, y}
    return sum(nx.is_d_separator(dag, x, y, ancestors & holder.recorded) for holder in holders)


def score_graph(
    graph: dict, model: dict[str, Variable], summaries: list[SiteSummary]
) -> tuple[Counter, list]:
    """Return the counts, and one line for each wrong claim. Marks are scored on `adjacent` edges.

    A false edge is also `inseparable` if no site records a set that d-separates its pair.
    """
    ancestors = find_ancestors(model)
    true_pairs = {frozenset((parent, name)) for name in model for parent in model[name].coefficients}
    statuses = {frozenset((entry["x"], entry["y"])): "separated" for entry in graph.get("separated", [])}
    counts, errors = Counter(true_edges=len(true_pairs), excluded_sites=len(graph["excluded_sites"])), []
    for edge in graph["edges"]:
        source, target, status = edge["source"], edge["target"], edge.get("status", "adjacent")
        pair = frozenset((source, target))
        statuses[pair] = status
        counts[status] += 1
        counts[f"false_{status}"] += pair not in true_pairs
        if status != "adjacent":
            continue
        if pair not in true_pairs:
            holders = [summary for summary in summaries if pair <= summary.recorded]
            site_count = count_separating_sites(model, source, target, holders)
            counts["inseparable"] += site_count == 0
            errors.append(
                f"false adjacent: {source} - {target}, separable at {site_count} of {len(holders)} sites"
            )
        for end, other, mark in (
            (source, target, edge["source_mark"]),
            (target, source, edge["target_mark"]),
        ):
            counts["marks"] += mark != "circle"
            if mark == ("arrow" if end in ancestors[other] else "tail"):
                counts["wrong_marks"] += 1
                errors.append(f"wrong mark: {mark} at {end}, on its edge with {other}")
    for parent, child in find_clear_edges(summaries):
        status = statuses.get(frozenset((parent, child)), "never_observed")
        counts.update(["clear", f"clear_{status}"])
        if status == "separated":
            errors.append(f"clear edge separated: {parent} -> {child}")
    return counts, errors


def format_counts(counts: Counter) -> str:
    ratios = [("false_adjacent", "adjacent"), ("inseparable", "false_adjacent")]
    ratios += [("wrong_marks", "marks"), ("false_unresolved", "unresolved")]
    ratios += [(f"clear_{status}", "clear") for status in ("adjacent", "unresolved", "separated")]
    parts = [
        f"{part} {counts[part]}/{counts[total]} ({counts[part] / max(counts[total], 1):.1%})"
        for part, total in ratios
    ]
    return ", ".join(
        [*parts, f"true_edges {counts['true_edges']}", f"excluded_sites {counts['excluded_sites']}"]
    )


def run_seed(directory: Path, seed: int, options: argparse.Namespace) -> Counter:
    start_time = time.monotonic()
    model, summaries = write_study(directory / "study", seed, options)
    search_start_time = time.monotonic()
    output_directory = (options.output or directory) / f"seed_{seed}"
    command = [options.executable, "reference", directory / "study", "--output", output_directory]
    result = subprocess.run([*command, "--seed", str(seed), "--no-report"], capture_output=True, text=True)
    if result.returncode:
        raise SystemExit(f"reference exited with {result.returncode} for seed {seed}:\n{result.stderr}")
    search_seconds = time.monotonic() - search_start_time
    counts, errors = score_graph(json.loads((output_directory / "graph.json").read_text()), model, summaries)
    print(f"seed {seed}: generation {search_start_time - start_time:.0f} s, reference {search_seconds:.0f} s")
    print(*(f"  {line}" for line in (format_counts(counts), *errors)), sep="\n", flush=True)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("executable", help="the fedcausal executable to score")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--variables", type=int, default=120)
    parser.add_argument("--rows", type=int, default=30_000_000, help="the total over all sites")
    parser.add_argument("--control", action="store_true", help="make the sites differ in size only")
    parser.add_argument("--output", type=Path, help="keep each seed's results in this directory")
    options = parser.parse_args()
    totals: Counter = Counter()
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as directory:
            totals.update(run_seed(Path(directory), seed, options))
    print(f"total: {format_counts(totals)}")


if __name__ == "__main__":
    main()
