"""Stability and plausibility of the graphs of a real survey, over several draws of the privacy noise.

python -m benchmarks.real_surveys STUDY... [--seeds 1 2 3 4 5] [--reference] [--knowledge FILE]

STUDY is a study directory, such as one made from BRFSS or NHANES. `--reference` runs `fedcausal reference`
in place of `fedcausal run`, which gives the same graph sooner.

A separation's pooled effect comes from the exact rows that have all its variables. Each site regresses x and
y on the conditioners and scales the residuals to variance 1; the effect is their pooled correlation, or the
largest canonical correlation for a categorical variable. "Linear" takes continuous values as recorded.
"Additive" takes their normal scores within each site, and adjusts for cubic polynomials of those.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from collections import Counter
from functools import cache
from math import ceil
from pathlib import Path

import numpy as np
from scipy.special import ndtri
from scipy.stats import rankdata
from threadpoolctl import threadpool_limits

from benchmarks.scoring import get_marks
from fedcausal.ingest.table import find_missing, load_table
from fedcausal.protocol.graph_document import decode_graph
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import open_tables

MIN_RESIDUAL_DEGREES_OF_FREEDOM = 30
RECURRENCE_SHARE = 0.8


class PooledEffects:
    def __init__(self, dictionary, tables, is_additive):
        self._dictionary, self._is_additive = dictionary, is_additive
        self._sites = [load_table(table).columns for table in tables.values()]
        self.compute_effect = cache(self._compute_effect)

    def _encode_variable(self, name, values, is_conditioner):
        variable = self._dictionary.get_variable(name)
        if variable.type == "categorical" or (variable.is_discrete and is_conditioner):
            return np.eye(len(variable.levels))[values, 1:]
        values = values.astype(np.float64)[:, None]
        if self._is_additive and not variable.is_discrete:
            scores = ndtri((rankdata(values, axis=0) - 0.5) / len(values))
            return scores ** np.arange(1, 4 if is_conditioner else 2)
        return values

    def _compute_effect(self, x, y, given):
        """Return NaN if no site has enough complete rows."""
        names, residuals = (x, y, *given), []
        for columns in (columns for columns in self._sites if columns.keys() >= set(names)):
            is_complete = ~np.any([find_missing(columns[name]) for name in names], axis=0)
            first, second, *conditioners = (
                self._encode_variable(name, columns[name][is_complete], name in given) for name in names
            )
            design = np.hstack([np.ones((len(first), 1)), *conditioners])
            if len(design) >= design.shape[1] + MIN_RESIDUAL_DEGREES_OF_FREEDOM:
                responses = np.hstack([first, second])
                responses -= design @ np.linalg.lstsq(design, responses)[0]
                deviations = responses.std(axis=0)
                residuals.append(responses / np.where(deviations > 1e-8, deviations, np.inf))
                split_index = first.shape[1]
        if not residuals:
            return np.nan
        pooled = np.concatenate(residuals)
        gram = pooled.T @ pooled
        first, second, cross = (
            gram[:split_index, :split_index],
            gram[split_index:, split_index:],
            gram[:split_index, split_index:],
        )
        squares = np.linalg.eigvals(np.linalg.pinv(first) @ cross @ np.linalg.pinv(second) @ cross.T)
        return float(np.sqrt(np.abs(squares).max()))


def search_study(command, study_directory, *options):
    with tempfile.TemporaryDirectory() as output_directory:
        executable = Path(sys.executable).with_name("fedcausal")
        arguments = [executable, command, study_directory, "--output", output_directory, *options]
        process = subprocess.run(arguments, capture_output=True, text=True)
        if process.returncode:
            sys.exit(f"fedcausal {command} exited with code {process.returncode}:\n{process.stderr}")
        return decode_graph(Path(output_directory, "graph.json").read_bytes())


def summarize_marks(graphs, root_names):
    """Return the reversed ends, the (cause, root) pairs, and the counts of recurring and of all marks."""
    counts = Counter(
        (end, mark) for graph in graphs for end, mark in get_marks(graph.edges).items() if mark != "circle"
    )
    tails = sorted(end for end, mark in counts if mark == "tail")
    return (
        [end for end in tails if (end, "arrow") in counts],
        [(cause, effect) for effect, cause in tails if effect.lower() in root_names],
        sum(count >= ceil(RECURRENCE_SHARE * len(graphs)) for count in counts.values()),
        len(counts),
    )


def format_edge_counts(graph):
    unresolved_count = sum(edge.status == "unresolved" for edge in graph.edges)
    mark_count = sum(mark != "circle" for mark in get_marks(graph.edges).values())
    return (
        f"{len(graph.edges)} edges, {unresolved_count / max(1, len(graph.edges)):.0%} unresolved, "
        f"{mark_count} marks, {len(graph.separated)} separations"
    )


def print_separations(graphs, study, shows_details):
    inputs = {item.name: set(item.inputs) for item in study.dictionary.derivations}
    # Its inputs fix a derived variable, so its residual is only the misfit of the regression.
    separations = [
        item
        for graph in graphs
        for item in graph.separated
        if not any(name in inputs and inputs[name] <= set(item.given) for name in (item.x, item.y))
    ]
    for label in ("linear", "additive"):
        effects = PooledEffects(study.dictionary, open_tables(study), label == "additive")
        values = np.array([effects.compute_effect(s.x, s.y, s.given) for s in separations])
        excesses = values - [separation.effect_upper for separation in separations]
        print(
            f"  separations with a {label} pooled effect above their bound: {(excesses > 0).sum()} of "
            f"{len(values)} ({(excesses > 0).sum() / max(1, len(values)):.1%}); above 0.05: "
            f"{(values > 0.05).sum()}; too few complete rows: {np.isnan(values).sum()}"
        )
        for index in np.argsort(-excesses)[: min(10, (excesses > 0).sum()) if shows_details else 0]:
            s = separations[index]
            print(f"    {s.x}, {s.y} given {s.given}: {values[index]:.3f} > {s.effect_upper:.3f}")


def measure_study(directory, options):
    knowledge = ["--knowledge", options.knowledge] if options.knowledge else []
    command, extra = ("reference", ["--no-report"]) if options.reference else ("run", [])
    graphs = []
    print(f"{directory.name}, through `{command}`")
    for seed in options.seeds:
        start_time = time.perf_counter()
        graphs.append(search_study(command, directory, "--seed", str(seed), *knowledge, *extra))
        seconds = time.perf_counter() - start_time
        print(f"  seed {seed}: {format_edge_counts(graphs[-1])}, {seconds:.0f} s", flush=True)
    print(
        f"  no noise: {format_edge_counts(search_study('reference', directory, '--no-report', *knowledge))}"
    )
    reversed_ends, causes, recurring_count, mark_count = summarize_marks(graphs, options.roots)
    print(f"  ends that are both a tail and an arrowhead: {len(reversed_ends)}", end=" ")
    print(*(f"{b}({a})" for a, b in reversed_ends if options.details))
    print(f"  claimed causes of age, sex or race: {len(causes)}", end=" ")
    print(*(f"{cause}>{root}" for cause, root in causes if options.details))
    print(f"  marks that recur in {RECURRENCE_SHARE:.0%} of the seeds: {recurring_count} of {mark_count}")
    print_separations(graphs, open_study(directory), options.details)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directories", nargs="+", type=Path, metavar="STUDY")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3, 4, 5])
    parser.add_argument("--reference", action="store_true")
    parser.add_argument("--knowledge", type=Path, metavar="FILE")
    parser.add_argument(
        "--roots",
        nargs="+",
        type=str.lower,
        default=["age", "agecategory", "sex", "race", "ethnicity"],
        help="the variables that nothing causes",
    )
    parser.add_argument("--details", action="store_true", help="name the violations")
    options = parser.parse_args()
    threadpool_limits(1)
    for directory in options.directories:
        measure_study(directory, options)


if __name__ == "__main__":
    main()
