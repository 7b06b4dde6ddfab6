import gc
import json
import subprocess
import sys
from pathlib import Path

from numba.core.dispatcher import Dispatcher

from fedcausal.coordinator.workers.warm_up import run_warm_up_search
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables, run_reference


def test_warm_up_reaches_conditional_tests_and_orientation():
    edges = [(edge.source, edge.target, edge.target_mark) for edge in run_warm_up_search().edges]
    assert edges == [("a", "c", "arrow"), ("b", "c", "arrow"), ("c", "d", "arrow")]


def list_loaded_kernels():
    packages = tuple(f"fedcausal.{name}" for name in ("discovery", "independence", "numerics"))
    return {
        f"{kernel.py_func.__module__}.{kernel.__name__}, signature {index}"
        for kernel in gc.get_objects()
        if isinstance(kernel, Dispatcher) and kernel.py_func.__module__.startswith(packages)
        for index in range(len(kernel.signatures))
    }


class ObservedSites(PooledSites):
    """Collects the kernels that sites load. A site that compiles its own also loads those that they call."""

    site_kernels = frozenset()

    def get_answers(self, keys):
        loaded = list_loaded_kernels()
        answers = super().get_answers(keys)
        self.site_kernels |= list_loaded_kernels() - loaded
        return answers


def print_kernels_beyond_warm_up(study_directory):
    study = open_study(Path(study_directory))
    sites = ObservedSites(study.dictionary, open_tables(study), seed=1, thread_count=2)
    sites.build_roster()
    run_warm_up_search()
    loaded = list_loaded_kernels()
    graph = run_reference(sites).graph
    further_kernels = list_loaded_kernels() - loaded - sites.site_kernels
    print(json.dumps([len(loaded), len(graph.edges), sorted(further_kernels)]))


def test_search_needs_no_kernel_that_the_warm_up_left_out(tmp_path):
    """Compiling one would delay the first search on a new machine, or the first after a failover."""
    shape = ["--sites=3", "--variables=45", "--rows=300000", "--seed=1"]
    simulate = [Path(sys.executable).with_name("fedcausal"), "simulate", tmp_path / "study", *shape]
    subprocess.run(simulate, check=True, capture_output=True)
    # Other tests have loaded kernels into this process.
    output = subprocess.check_output([sys.executable, "-P", __file__, tmp_path / "study"])
    kernel_count, edge_count, further_kernels = json.loads(output)
    assert kernel_count > 10 and edge_count > 20
    assert further_kernels == []


if __name__ == "__main__":
    print_kernels_beyond_warm_up(sys.argv[1])
