"""Errors of a default search on rows sampled from discrete networks in gzipped BIF files.

python -m benchmarks.published_networks FILE... [--size huge] [--seeds 201 202 203] [--cache DIRECTORY]

pgmpy 0.1.26's wheel holds such files in pgmpy/utils/example_models, among them pathfinder.bif.gz, for which
`--size equal` gives 4 sites of 1 million rows. An edge whose cause changes no row of its effect's table has
no effect in any data, and is not counted. Unresolved pairs count as edges in F1.
"""

import argparse
import gzip
import re
from graphlib import TopologicalSorter
from pathlib import Path

import numpy as np

from benchmarks.answer_cache import add_search_options, search_tables
from benchmarks.independent_accuracy import ROW_COUNTS
from benchmarks.scoring import build_dag_truth, format_search
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.simulation.accuracy import score_edges

SIZES = ROW_COUNTS | {"equal": (1_000_000,) * 4}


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


class NetworkTable:
    """A `CohortTable` that samples each block when it is read. `parents` is in causal order."""

    def __init__(self, parents, probabilities, row_count, seed):
        self._parents, self._seed = parents, seed
        self._thresholds = {name: table.cumsum(axis=-1)[..., :-1] for name, table in probabilities.items()}
        self.variable_names, self.row_count = tuple(sorted(parents)), row_count
        self.block_count = -(-row_count // BLOCK_ROW_COUNT)

    def read_block(self, block_index, variable_names):
        row_count = min(BLOCK_ROW_COUNT, self.row_count - block_index * BLOCK_ROW_COUNT)
        rng, columns = np.random.default_rng([*self._seed, block_index]), {}
        for name, parents in self._parents.items():
            thresholds = self._thresholds[name][tuple(columns[parent] for parent in parents)]
            columns[name] = (rng.random((row_count, 1)) > thresholds).sum(axis=1, dtype=np.uint8)
            columns[name].flags.writeable = False
        return [columns[name] for name in variable_names]


def measure_network(path, seed, options):
    parents, probabilities = read_tables(path)
    names = list(TopologicalSorter(parents).static_order())
    parents = {name: parents[name] for name in names}
    dictionary = build_dictionary(
        Variable(name, "categorical", tuple(map(str, range(table.shape[-1]))))
        for name, table in probabilities.items()
    )
    tables = {
        f"site{index:02}": NetworkTable(parents, probabilities, row_count, (seed, index))
        for index, row_count in enumerate(SIZES[options.size])
    }
    effective_parents = [
        [names.index(p) for axis, p in enumerate(parents[name]) if np.ptp(probabilities[name], axis).any()]
        for name in names
    ]
    truth = build_dag_truth(effective_parents, names, tables, seed)
    search = search_tables(dictionary, tables, seed, options.threads, options.cache)
    accuracy = score_edges(search.graph.edges, truth)
    marks = accuracy.marks
    mark_count = marks.arrowhead_count + marks.tail_count
    right_count = marks.arrowhead_count * (marks.arrowhead_agreement or 0)
    right_count += marks.tail_count * (marks.tail_agreement or 0)
    print(f"{path.name.split('.')[0]} {seed}, {len(truth.edges)} edges: {format_search(search, truth)}")
    print(
        f"  wrong: {1 - accuracy.resolved_adjacency.precision:.1%} of adjacent edges, "
        f"{mark_count - round(right_count)} of {mark_count} marks",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("paths", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--size", choices=SIZES, default="huge")
    add_search_options(parser, [201, 202, 203])
    options = parser.parse_args()
    for path in options.paths:
        for seed in options.seeds:
            measure_network(path, seed, options)


if __name__ == "__main__":
    main()
