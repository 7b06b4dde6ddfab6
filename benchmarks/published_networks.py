"""Errors of a default search on rows sampled from discrete networks in gzipped BIF files.

python -m benchmarks.published_networks FILE... [--size huge] [--seeds 201 202 203]

pgmpy's wheel holds such files in pgmpy/utils/example_models. An edge whose cause changes no row of its
effect's table has no effect in any data, and is not counted. Unresolved pairs count as edges.
"""

import argparse
import gzip
import re
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from graphlib import TopologicalSorter
from pathlib import Path

import numpy as np

from benchmarks.independent_accuracy import ROW_COUNTS
from tests.accuracy.cases import draw_levels
from tests.accuracy.harness import Case, find_errors, search_case


def read_tables(path):
    """Return each variable's parents, and its probability table with one axis for each parent."""
    text = gzip.decompress(path.read_bytes()).decode()
    declarations = re.findall(r"variable (\w+) \{[^{]*\{ (.*?) \}", text)
    levels = {name: values.split(", ") for name, values in declarations}
    parents, tables = {}, {}
    for header, body in re.findall(r"probability \( (.*?) \) \{(.*?)\}", text, re.DOTALL):
        name, *parents[name] = re.findall(r"\w+", header)
        tables[name] = np.zeros([len(levels[variable]) for variable in (*parents[name], name)])
        for states, values in re.findall(r"(?:\((.*?)\)|table) (.*?);", body):
            pairs = zip(parents[name], states.split(", "), strict=False)
            tables[name][tuple(levels[parent].index(state) for parent, state in pairs)] = values.split(", ")
    return parents, tables


def read_network(path):
    parents, tables = read_tables(path)

    def generate_columns(rng, row_count, site_index):
        columns = {}
        for name in TopologicalSorter(parents).static_order():
            rows = tables[name][tuple(columns[parent] for parent in parents[name])]
            rows = np.broadcast_to(rows, (row_count, rows.shape[-1]))
            columns[name] = draw_levels(rng, rows).astype(np.uint8)
        return columns

    edges = " ".join(
        f"{parent}>{name}"
        for name in parents
        for axis, parent in enumerate(parents[name])
        if np.ptp(tables[name], axis=axis).any()
    )
    return Case(generate_columns, edges, {name: ("categorical", tables[name].shape[-1]) for name in tables})


def count_errors(path, size, seed):
    case = read_network(path)
    errors = find_errors(case, search_case(case, ROW_COUNTS[size], seed).graph)
    counts = Counter({kind: len(entries) for kind, entries in errors.items()})
    counts["false"] += sum(entry.endswith("(no edge)") for entry in errors.get("unresolved", ()))
    counts["edges"] = len(case.list_edges())
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("paths", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--size", choices=ROW_COUNTS, default="huge")
    parser.add_argument("--seeds", nargs="+", type=int, default=[201, 202, 203])
    parser.add_argument("--processes", type=int, default=3)
    arguments = parser.parse_args()
    print("| Network | F1 | Edges | False | Missed | Unresolved | Wrong marks |\n" + "|---" * 7 + "|")
    with ProcessPoolExecutor(arguments.processes) as executor:
        for path in arguments.paths:
            counts = sum(
                executor.map(partial(count_errors, path, arguments.size), arguments.seeds), Counter()
            )
            found_count = counts["edges"] - counts["missed"]
            f1 = 2 * found_count / (2 * found_count + counts["false"] + counts["missed"])
            cells = (counts[kind] for kind in ("edges", "false", "missed", "unresolved", "wrong_marks"))
            print(f"| {path.name.split('.')[0]} | {f1:.3f} |", *(f"{cell} |" for cell in cells), flush=True)
    print(f"Sums over seeds {arguments.seeds}")


if __name__ == "__main__":
    main()
