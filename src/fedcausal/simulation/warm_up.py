"""Compiles the kernels of a search's later phases while the nodes compile those that they need earlier.

numba compiles one kernel at a time in a process, so each task runs in its own. See journal/search-time.md.
"""

import multiprocessing

import numpy as np

from fedcausal.discovery.order.sampling import create_pairwise_model, sample_orders
from fedcausal.discovery.order.search import fit_parents
from fedcausal.discovery.orientation.facts import NO_FACTS
from fedcausal.discovery.orientation.fixpoint import Premises, apply_premises
from fedcausal.export.layout.components import draw_component
from fedcausal.ingest.table import MemoryTable
from fedcausal.numerics.arithmetic import compute_logarithm
from fedcausal.numerics.eigenvectors import decompose_symmetric
from fedcausal.numerics.linear_algebra import multiply, solve
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.protocol.tester import Correlations
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.web.report import render_report

_ROW_COUNT = 50_000
_NODE_COUNT = 100
_DICTIONARY = Dictionary(
    (Variable("a", "binary", ("0", "1")), Variable("b", "continuous"), Variable("c", "continuous"))
)
_CORRELATIONS = Correlations(np.arange(3), np.eye(2), np.zeros((2, 2)))
_NO_PAIRS = np.zeros((2, 2), np.bool_)


def compile_search() -> None:
    """Run a whole search and its report, for the family pass and the small kernels."""
    a, b, c = np.random.default_rng(0).standard_normal((3, _ROW_COUNT), np.float32)
    table = MemoryTable({"a": (a > 0).astype(np.uint8), "b": b, "c": a + b + c})
    sites = PooledSites(_DICTIONARY, {"site": table}, thread_count=1)
    result = run_reference(sites)
    render_report(result.graph, result.inspector.roster, result.inspector)


def compile_order_and_layout() -> None:
    fit_parents(create_pairwise_model(_CORRELATIONS), np.arange(2))
    sample_orders(create_pairwise_model(_CORRELATIONS), np.arange(2), _NO_PAIRS, seed=0)
    chain = np.eye(_NODE_COUNT, k=1, dtype=bool)
    draw_component(chain | chain.T, np.full((_NODE_COUNT, 2), 50.0))


def compile_rules() -> None:
    apply_premises(_NO_PAIRS, NO_FACTS, Premises._make([_NO_PAIRS] * 5 + [True]), 0)


def compile_linear_algebra() -> None:
    decompose_symmetric(solve(multiply(np.eye(2), np.eye(2)), np.eye(2)))


TASKS = (compile_search, compile_order_and_layout, compile_rules, compile_linear_algebra)

if __name__ == "__main__":
    # The forked processes share the cost of the imports and of numba's initialization.
    compute_logarithm(1.0)
    for task in TASKS:
        multiprocessing.get_context("fork").Process(target=task).start()
