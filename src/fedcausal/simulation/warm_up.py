"""Compiles the kernels of a search on several cores, while the nodes start. See journal/cold-start.md.

numba compiles one kernel at a time in a process, so this takes several processes.
"""

import multiprocessing

import numpy as np

from fedcausal.ingest.table import MemoryTable
from fedcausal.numerics.arithmetic import compute_logarithm
from fedcausal.numerics.kernel_list import compile_listed_kernel, read_kernel_list
from fedcausal.protocol.dictionary import Dictionary, Variable
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.reference import PooledSites, run_reference
from fedcausal.web.report import render_report

_ROW_COUNT = 50_000
_DICTIONARY = Dictionary(
    (Variable("a", "binary", ("0", "1")), Variable("b", "continuous"), Variable("c", "continuous"))
)
# The slowest kernel takes about a tenth of the whole time.
_MAX_PROCESS_COUNT = 12


def compile_search() -> None:
    """Run a whole search and its report, for any kernel that the list lacks."""
    a, b, c = np.random.default_rng(0).standard_normal((3, _ROW_COUNT), np.float32)
    table = MemoryTable({"a": (a > 0).astype(np.uint8), "b": b, "c": a + b + c})
    sites = PooledSites(_DICTIONARY, {"site": table}, thread_count=1)
    result = run_reference(sites)
    render_report(result.graph, result.inspector.roster, result.inspector)


if __name__ == "__main__":
    # The forked processes share the cost of the imports and of numba's initialization.
    compute_logarithm(1.0)
    process_count = min(count_usable_cores(), _MAX_PROCESS_COUNT)
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        pool.map(compile_listed_kernel, read_kernel_list("fedcausal."), chunksize=1)
    compile_search()
