"""Accuracy of a default private search on dense linear Gaussian graphs with latent confounders.

python -m benchmarks.dense_graphs [--variables 100 300] [--degrees 6 10 20] [--seeds 1] [--cache DIRECTORY]
                                  [--peers boss boss_fci] [--peer-timeout S] [--no-search]
                                  [--held-shares 0.5 0.75]

Each pair has an edge with equal probability. Weights are 0.15 to 0.6 noise standard deviations, of either
sign and not screened for cancellation, and each variable is scaled to variance 1 before it acts on its
children. A latent is a root whose children are drawn at random, so it can create inducing paths. F1 is
against the true MAG, which has an edge for each of those, however weak. An edge is "under min_effect" if its
population partial correlation given the pair's observed ancestors is.

The peers are tetrad-port's, at their defaults except alpha 0.01, on 100,000 exact rows. They need uv and a
Python 3.12 that uv can find or download.
"""

import argparse
import json
import subprocess
import tempfile
from itertools import product
from pathlib import Path

import numpy as np

from benchmarks.answer_cache import add_search_options, search_tables
from benchmarks.peers.compare_pooled_search import install_peer
from benchmarks.scoring import build_dag_truth, format_score, format_search
from fedcausal.ingest.table import BLOCK_ROW_COUNT
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.graph_document import Edge
from fedcausal.protocol.settings import Thresholds
from fedcausal.simulation.accuracy import score_edges
from fedcausal.simulation.synthetic.projection import list_ancestor_sets
from fedcausal.simulation.synthetic.study import write_parquet

WEIGHT_RANGE = (0.15, 0.6)
PEER_ROW_COUNT = 100_000
PEER_MARKS = {"-": "tail", "<": "arrow", ">": "arrow", "o": "circle"}


class LinearModel:
    """Nodes are in causal order, latents first. Names do not reveal the order."""

    def __init__(self, variable_count, mean_degree, seed, latent_share=0.05, latent_child_count=2):
        rng = np.random.default_rng([seed, variable_count, round(mean_degree)])
        self.seed, self.latent_count = seed, round(latent_share * variable_count)
        self.names = [f"latent{index}" for index in range(self.latent_count)]
        self.names += [f"v{number:04d}" for number in rng.permutation(variable_count)]
        self.dictionary = build_dictionary(Variable(n, "continuous") for n in self.names[self.latent_count :])
        node_count = len(self.names)
        # Indexed by [child, parent].
        is_edge = np.tril(rng.random((node_count, node_count)) < mean_degree / (variable_count - 1), -1)
        is_edge[:, : self.latent_count] = False
        for latent in range(self.latent_count):
            children = self.latent_count + rng.choice(variable_count, latent_child_count, replace=False)
            is_edge[children, latent] = True
        self.parents = [np.flatnonzero(row).tolist() for row in is_edge]
        self.weights = (
            is_edge * rng.uniform(*WEIGHT_RANGE, is_edge.shape) * rng.choice([-1, 1], is_edge.shape)
        )
        # Each node as a combination of the independent noise terms.
        loadings = np.eye(node_count)
        for node in range(node_count):
            loadings[node] += self.weights[node] @ loadings
            scale = np.linalg.norm(loadings[node])
            loadings[node] /= scale
            self.weights[node] /= scale
        self.noise_scales, self.correlation = np.diag(loadings), loadings @ loadings.T

    def create_tables(self, row_count, site_count, held_shares=(1.0, 1.0)):
        """Each site holds a random share of the variables, within the range `held_shares`."""
        rng, names, tables = np.random.default_rng([self.seed, 9]), self.dictionary.names, {}
        for index in range(site_count):
            table = tables[f"site{index}"] = LinearTable(self, index, row_count // site_count)
            held_names = rng.choice(names, round(len(names) * rng.uniform(*held_shares)), replace=False)
            table.variable_names = tuple(sorted(held_names.tolist()))
        return tables

    def compute_effects(self, pairs):
        """Return each pair's absolute population partial correlation, given its observed ancestors."""
        ancestors, effects = list_ancestor_sets(self.parents), []
        for pair in pairs:
            x, y = map(self.names.index, pair)
            nodes = [x, y, *(ancestors[x] | ancestors[y]) - {x, y, *range(self.latent_count)}]
            precision = np.linalg.solve(self.correlation[np.ix_(nodes, nodes)], np.eye(len(nodes), 2))
            effects.append(abs(precision[0, 1]) / np.sqrt(precision[0, 0] * precision[1, 1]))
        return np.array(effects)


class LinearTable:
    """A `CohortTable` that samples each block when it is read."""

    def __init__(self, model, site_index, row_count):
        self._model, self._site_index = model, site_index
        self.variable_names, self.row_count = model.dictionary.names, row_count
        self.block_count = -(-row_count // BLOCK_ROW_COUNT)

    def read_block(self, block_index, variable_names):
        model, row_count = self._model, min(BLOCK_ROW_COUNT, self.row_count - block_index * BLOCK_ROW_COUNT)
        rng = np.random.Generator(np.random.SFC64([model.seed, self._site_index, block_index]))
        values = rng.standard_normal((len(model.names), row_count), np.float32)
        # A matrix product would round differently on another machine.
        for node, parents in enumerate(model.parents):
            values[node] *= np.float32(model.noise_scales[node])
            for parent in parents:
                values[node] += np.float32(model.weights[node, parent]) * values[parent]
        values.flags.writeable = False
        return [values[model.names.index(name)] for name in variable_names]


def format_weak_edges(model, edges, truth):
    missed_pairs, min_effect = score_edges(edges, truth).adjacency.missed_pairs, Thresholds().min_effect
    direct_pairs = {tuple(sorted(edge)) for edge in truth.dag_edges}
    return (
        f"of the missed: {sum(pair in direct_pairs for pair in missed_pairs)} direct effects, "
        f"{(model.compute_effects(missed_pairs) < min_effect).sum()} under min_effect"
    )


def parse_peer_edge(text, algorithm):
    source, symbol, target = text.split()[:3]
    # BOSS writes "---" where the direction is unknown.
    symbol = "o-o" if (algorithm, symbol) == ("boss", "---") else symbol
    return Edge(source, target, PEER_MARKS[symbol[0]], PEER_MARKS[symbol[-1]], "adjacent")


def measure_peer(model, truth, algorithm, timeout):
    with tempfile.TemporaryDirectory() as study:
        Path(study, "sites").mkdir()
        write_parquet(
            Path(study, "sites/site.parquet"), LinearTable(model, 0, PEER_ROW_COUNT), model.dictionary
        )
        command = [*install_peer("tetrad_port"), study, "--algorithm", algorithm]
        try:
            report = json.loads(subprocess.check_output(command, timeout=timeout))
        except subprocess.TimeoutExpired:
            return f"timeout after {timeout:.0f} s"
    edges = [parse_peer_edge(text, algorithm) for text in report["edges"]]
    return f"{format_score(edges, truth)}  search {report['wall_seconds']:.1f} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--variables", type=int, nargs="+", default=[100, 300])
    parser.add_argument("--degrees", type=int, nargs="+", default=[6, 10, 20])
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--sites", type=int, default=5)
    parser.add_argument("--latent-share", type=float, default=0.05)
    parser.add_argument("--latent-children", type=int, default=2)
    parser.add_argument("--held-shares", type=float, nargs=2, default=[1.0, 1.0], help="of the variables")
    parser.add_argument("--peers", nargs="+", choices=("boss", "boss_fci"), default=[])
    parser.add_argument("--peer-timeout", type=float, default=400)
    parser.add_argument("--no-search", action="store_true", help="run only the peers")
    add_search_options(parser, [1])
    options = parser.parse_args()
    for variable_count, degree, seed in product(options.variables, options.degrees, options.seeds):
        model = LinearModel(variable_count, degree, seed, options.latent_share, options.latent_children)
        tables = model.create_tables(options.rows, options.sites, options.held_shares)
        truth = build_dag_truth(model.parents, model.names, tables, seed)
        indirect_pairs = {(edge.source, edge.target) for edge in truth.edges} - set(truth.dag_edges)
        effects = model.compute_effects(indirect_pairs)
        print(
            f"{variable_count} variables, degree {degree}, seed {seed}: {len(truth.edges)} MAG edges, "
            f"{len(effects)} from latents, of which {(effects < 0.02).sum()} under 0.02 and "
            f"{(effects < Thresholds().min_effect).sum()} under min_effect",
            flush=True,
        )
        if not options.no_search:
            search = search_tables(model.dictionary, tables, seed, options.threads, options.cache)
            print(f"  fedcausal  {format_search(search, truth)}")
            print(f"             {format_weak_edges(model, search.graph.edges, truth)}", flush=True)
        for algorithm in options.peers:
            print(
                f"  {algorithm:9}  {measure_peer(model, truth, algorithm, options.peer_timeout)}", flush=True
            )


if __name__ == "__main__":
    main()
