"""Random and hand-made search problems with a separation oracle."""

import re
from dataclasses import dataclass
from functools import partial
from unittest.mock import patch

import numpy as np

from fedcausal.discovery import engine
from fedcausal.discovery.checks.nonadditive import check_joint_causes
from fedcausal.discovery.skeleton.statuses import ALL_CHECKS, decide_skeleton
from fedcausal.graph.bitsets import find_reachable, pack_rows
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.protocol.tester import NO_VARIABLE
from testbed.search.gaussian import GaussianTester, compute_covariance, draw_weights

# The least margin that the test records resolve.
_ORACLE_MARGIN = 4e-12


@dataclass(frozen=True)
class SeparationOracle:
    """A linear model with arbitrary weights and exact tests, which are independent only if m-separated."""

    # dag[a, b] is a -> b. Nodes from index `site_variables.shape[1]` on are hidden.
    dag: np.ndarray
    site_variables: np.ndarray
    # Hidden nodes on which every test is conditioned.
    selection_nodes: tuple = ()

    @property
    def tester(self):
        weights = draw_weights(np.random.default_rng(0), self.dag, 0.3, 0.8)
        kept = np.setdiff1d(np.arange(len(self.dag)), self.selection_nodes)
        covariance = np.linalg.inv(np.linalg.inv(compute_covariance(weights))[np.ix_(kept, kept)])
        return GaussianTester(covariance, self.site_variables, _ORACLE_MARGIN)

    def build_inputs(self, dictionary):
        return self.tester.build_inputs(dictionary)


def create_names(count):
    return [f"v{index:04}" for index in range(count)]


def create_random_dag(rng, observed_count, latent_count, mean_degree, selection_count=0):
    """Return dag[a, b]. Observed nodes come first, in random causal order, and selection nodes last."""
    upper = np.triu(rng.random((observed_count, observed_count)) < mean_degree / (observed_count - 1), 1)
    order = rng.permutation(observed_count)
    dag = np.zeros((observed_count + latent_count + selection_count,) * 2, bool)
    dag[:observed_count, :observed_count] = upper[np.ix_(order, order)]
    for node in range(observed_count, len(dag)):
        others = rng.choice(observed_count, 2 + (rng.random() < 0.2), replace=False)
        if node < observed_count + latent_count:
            dag[node, others] = True
        else:
            dag[others, node] = True
    return dag


def create_complete_case(seed, selection_count=0):
    """Return an oracle with 4 to 20 observed variables, all at one site."""
    rng = np.random.default_rng(seed)
    count = int(rng.integers(4, 21))
    dag = create_random_dag(
        rng, count, int(rng.integers(1, count // 2 + 2)), rng.uniform(1, 3), selection_count
    )
    return SeparationOracle(
        dag, np.ones((1, count), bool), tuple(range(len(dag) - selection_count, len(dag)))
    )


def create_overlap_case(seed, min_count, max_count):
    """Return an oracle with 2 to 8 sites that each lack some variables. The size is log-uniform."""
    rng = np.random.default_rng(seed)
    count = int(np.exp(rng.uniform(np.log(min_count), np.log(max_count + 1))))
    dag = create_random_dag(rng, count, int(rng.integers(0, count // 4 + 2)), rng.uniform(1, 3))
    site_count = int(rng.integers(2, min(count, 9)))
    while True:
        site_variables = np.ones((site_count, count), bool)
        for row in site_variables:
            row[rng.choice(count, max(1, int(count * rng.uniform(0, 0.45))), replace=False)] = False
        site_variables[rng.integers(site_count, size=count), np.arange(count)] |= ~site_variables.any(axis=0)
        if not site_variables.all(axis=1).any():
            return SeparationOracle(dag, site_variables)


def create_oracle(edges, sites=None):
    """Return (oracle, names) for text such as "a>b L>b L>c". Upper-case nodes are hidden.

    `sites` is text such as "abc bcd".
    """
    nodes = sorted(set(edges) - set("> "), key=lambda node: (node.isupper(), node))
    names = [node for node in nodes if node.islower()]
    dag = np.zeros((len(nodes), len(nodes)), bool)
    for edge in edges.split():
        if ">" in edge:
            dag[nodes.index(edge[0]), nodes.index(edge[2])] = True
    site_variables = np.array(
        [[name in site for name in names] for site in (sites or "".join(names)).split()]
    )
    return SeparationOracle(dag, site_variables), names


def create_dictionary(names):
    return Dictionary(tuple(Variable(name, "continuous") for name in names))


def run_search(tester, names=None, dictionary=None, report_progress=None, extra_checks=(), **settings):
    """`tester` is a `SeparationOracle` or a `GaussianTester`. No effect is too small to count."""
    dictionary = dictionary or create_dictionary(names or create_names(tester.site_variables.shape[1]))
    settings = SearchSettings(**{"thresholds": Thresholds(min_effect=0)} | settings)
    # That check doubts moment tests until a family adjusts for a product. Exact tests have no such bias.
    checks = [check for check in ALL_CHECKS if check is not check_joint_causes]
    with patch.object(engine, "decide_skeleton", partial(decide_skeleton, checks=[*checks, *extra_checks])):
        return engine.search_graph(tester.build_inputs(dictionary), settings, report_progress)


def get_marks(edges):
    """Return {(a, b): the mark at b} by index, for names from `create_names`."""
    marks = {}
    for edge in edges:
        source, target = int(edge.source[1:]), int(edge.target[1:])
        marks[source, target], marks[target, source] = edge.target_mark, edge.source_mark
    return marks


def format_edges(edges):
    """Return a set of strings such as "a o-> b". An unresolved pair has ? in the middle."""
    left, right = {"circle": "o", "arrow": "<", "tail": "-"}, {"circle": "o", "arrow": ">", "tail": "-"}
    return {
        f"{edge.source} {left[edge.source_mark]}{'-' if edge.status == 'adjacent' else '?'}"
        f"{right[edge.target_mark]} {edge.target}"
        for edge in edges
    }


def list_wrong_marks(marks, dag):
    """List the ends whose mark disagrees with the ancestral relations of `dag`."""
    children = pack_rows(dag)
    descendants = [find_reachable(children, 1 << node) for node in range(len(dag))]
    return [
        (a, b)
        for (a, b), mark in marks.items()
        if mark != "circle" and (mark == "tail") != bool(descendants[b] >> a & 1)
    ]


def count_notes(result, names):
    """Return how many notes name all of `names`."""
    return sum(set(names) <= set(re.findall(r"\w+", note)) for note in result.notes)


def pad_sets(sets):
    """Lay out sets of variables like `TestBatch.z`."""
    rows = np.full((len(sets), max(map(len, sets))), NO_VARIABLE, np.int16)
    for row, members in zip(rows, sets, strict=True):
        row[: len(members)] = sorted(members)
    return rows
