"""Measures the search's own CPU time and memory, apart from its tester's.

python -m benchmarks.search_speed [pooled | hubs | thousand | factor]

The tester reads exact partial correlations of a random linear model, and finds those above a margin
dependent. Run one workload in a process, because the memory figure is the process's peak.
"""

import argparse
import resource
import time
from dataclasses import replace

import numpy as np

from testbed.search.cases import create_random_dag, run_search
from testbed.search.gaussian import GaussianTester, compute_covariance, draw_weights


def create_pooled_tester(rng, variable_count=300):
    """The margin is that of 100,000 rows."""
    weights = draw_weights(rng, create_random_dag(rng, variable_count, 0, 3.5), 0.3, 0.8)
    return GaussianTester(compute_covariance(weights), np.ones((1, variable_count), bool), 0.016)


def create_hub_tester(rng, variable_count, indicator_count=0):
    """Three hubs cause 40%, 30% and 20% of the variables. Each of 40 sites holds 40% to 97% of the others."""
    dag = create_random_dag(rng, variable_count, variable_count // 16, 2.4)
    dag[:, :3] = False
    dag[:3, 3:variable_count] |= rng.random((3, variable_count - 3)) < [[0.4], [0.3], [0.2]]
    dag[variable_count, 3 : 3 + indicator_count] = True
    site_variables = rng.random((40, variable_count)) < rng.uniform(0.4, 0.97, (40, 1))
    site_variables[:, :3] = True
    return GaussianTester(compute_covariance(draw_weights(rng, dag)), site_variables, 0.004)


WORKLOADS = {
    "pooled": create_pooled_tester,
    "hubs": lambda rng: create_hub_tester(rng, 300),
    "thousand": lambda rng: create_hub_tester(rng, 1000),
    # One hidden factor makes a clique of 100 variables.
    "factor": lambda rng: create_hub_tester(rng, 300, indicator_count=100),
}


class TimedTester:
    def __init__(self, inner):
        self.site_variables, self._inner = inner.site_variables, inner
        self.seconds, self.batch_count = 0.0, 0

    def build_inputs(self, dictionary):
        inputs = self._inner.build_inputs(dictionary)

        def get_records(batch):
            start = time.process_time()
            records = inputs.get_records(batch)
            self.seconds += time.process_time() - start
            self.batch_count += 1
            return records

        return replace(inputs, get_records=get_records)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", nargs="?", choices=WORKLOADS, default="pooled")
    parser.add_argument("--seeds", nargs="+", type=int, default=[201, 202, 203])
    arguments = parser.parse_args()
    # Loads the compiled kernels.
    run_search(create_pooled_tester(np.random.default_rng(0), 20))
    for seed in arguments.seeds:
        tester = TimedTester(WORKLOADS[arguments.workload](np.random.default_rng(seed)))
        start = time.process_time()
        result = run_search(tester)
        seconds = time.process_time() - start - tester.seconds
        print(
            f"seed {seed}: {len(result.edges)} edges "
            f"({sum('no site' in edge.status_reason for edge in result.edges)} unresolved by overlap), "
            f"{result.test_count} tests in {tester.batch_count} batches, search {seconds:.2f} s "
            f"({result.test_count / seconds / 1000:.0f}k tests/s), "
            f"peak memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MB",
            flush=True,
        )


if __name__ == "__main__":
    main()
