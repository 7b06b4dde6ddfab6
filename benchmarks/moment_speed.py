"""Times a site's passes against BLAS, and the engine's start and test kernel.

env -u OPENBLAS_CORETYPE -u OPENBLAS_L2_SIZE python -m benchmarks.moment_speed {site,engine} [options]

`site` answers the three queries from a frozen cohort on disk, with real noise. `--repeat` reads its blocks
several times, which gives the memory and the rate of a larger cohort. `engine` gives every site a copy of
one site's answers, with all variables, which is the most work that a test can take.
"""

import argparse
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from fedcausal.independence.engine import TestEngine
from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.ingest.table import load_table
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.protocol.roster import Cohort, NoisePlan, Roster, RosterCohort, RosterSite
from fedcausal.protocol.tester import TestBatch
from fedcausal.queries.executor import compute_answers
from fedcausal.queries.registry import get_query_price
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario

QUERIES = (CountQuery(), MarginalQuery(), MomentQuery())


class RepeatedTable:
    def __init__(self, table, repeat_count):
        self._table, self.variable_names = table, table.variable_names
        self.row_count, self.block_count = table.row_count * repeat_count, table.block_count * repeat_count

    def read_block(self, block_index, variable_names):
        return self._table.read_block(block_index % self._table.block_count, variable_names)


class CopiedAnswers:
    def __init__(self, answers):
        self._answers = answers

    def get_answers(self, keys):
        return [{name: array.copy() for name, array in self._answers[key.query].items()} for key in keys]


def simulate_site(arguments):
    scenario = get_scenario(
        "consortium", site_count=1, variable_count=arguments.variables, total_row_count=arguments.rows
    )
    model = generate_model(scenario, 101)
    return model.dictionary, model.get_table(model.site_names[0])


def answer_queries(table, dictionary, thread_count, search_rho=0.125):
    """Return the answers, and the wall and CPU seconds of each."""
    cohort, answers, durations = Cohort("cohort", table.variable_names, NoisePlan(search_rho)), {}, {}

    def create_mechanism(query):
        return DiscreteGaussianMechanism(bytes(32), get_query_price(cohort, query), 10)

    for query in QUERIES:
        wall, cpu = time.perf_counter(), time.process_time()
        (answers[query],) = compute_answers(
            table, dictionary, cohort, [query], answers.get, create_mechanism, thread_count=thread_count
        )
        durations[query] = time.perf_counter() - wall, time.process_time() - cpu
    return answers, durations


def time_syrk(feature_count):
    """Return the CPU seconds for one row in float32 syrk, on a matrix that is already in memory."""
    matrix = np.random.default_rng(0).standard_normal((feature_count, 16384), np.float32)
    with threadpool_limits(1):
        start = time.process_time()
        for _ in range(8):
            matrix @ matrix.T
        return (time.process_time() - start) / (8 * matrix.shape[1])


def get_peak_gigabytes():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6


def measure_site(arguments):
    dictionary, simulated = simulate_site(arguments)
    with tempfile.TemporaryDirectory() as directory:
        freeze_cohort(simulated, Path(directory, "cohort"))
        table = RepeatedTable(open_cohort(Path(directory, "cohort")), arguments.repeat)
        for _ in range(arguments.runs):
            answers, durations = answer_queries(table, dictionary, arguments.threads)
            feature_count = int(np.sqrt(2 * answers[MomentQuery()]["gram"].size))
            share = time_syrk(feature_count) * table.row_count / durations[MomentQuery()][1]
            print(
                f"{table.row_count:,} rows, {feature_count} features:",
                "marginals {:.1f} s ({:.0f} CPU s),".format(*durations[MarginalQuery()]),
                "moments {:.1f} s ({:.0f} CPU s),".format(*durations[MomentQuery()]),
                f"{share:.0%} of syrk's rate by CPU time, peak {get_peak_gigabytes():.2f} GB",
                flush=True,
            )


def measure_engine(arguments):
    dictionary, simulated = simulate_site(arguments)
    table = RepeatedTable(load_table(simulated), arguments.repeat)
    # The larger budget gives the cohort the features of one with 30 times its rows.
    answers, _ = answer_queries(table, dictionary, arguments.threads, search_rho=0.125 * 30**2)
    cohort = RosterCohort("cohort", table.variable_names, NoisePlan(), table.row_count)
    roster = Roster(
        dictionary, tuple(RosterSite(f"site_{index:04d}", (cohort,)) for index in range(arguments.sites))
    )
    for _ in range(2):
        engine, start = None, time.perf_counter()
        engine = TestEngine(roster, CopiedAnswers(answers), thread_count=arguments.threads)
        print(
            f"start with {answers[MomentQuery()]['slots'].size} features: {time.perf_counter() - start:.2f} s"
        )
    rng = np.random.default_rng(0)
    for given_count in (0, 0, 1, 2, 3, 6):
        keys = rng.integers(
            len(dictionary.names),
            size=(200_000 * arguments.threads // arguments.sites, given_count + 2),
            dtype=np.int16,
        )
        keys = keys[(np.diff(np.sort(keys)) > 0).all(axis=1)]
        pairs = np.sort(keys[:, :2])
        batch = TestBatch(pairs[:, 0], pairs[:, 1], np.sort(keys[:, 2:]), keys[:, :0])
        wall, cpu = time.perf_counter(), time.process_time()
        engine.compute_records(batch)
        wall, cpu = time.perf_counter() - wall, time.process_time() - cpu
        print(
            f"{given_count} conditioners: {len(batch) / wall:,.0f} tests/s,",
            f"{cpu / len(batch) * 1e6:.1f} CPU microseconds each",
        )
    print(f"peak {get_peak_gigabytes():.2f} GB")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("part", choices=("site", "engine"))
    for name, default in {
        "rows": 500_000,
        "repeat": 2,
        "variables": 300,
        "sites": 40,
        "threads": 4,
        "runs": 3,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    (measure_site if arguments.part == "site" else measure_engine)(arguments)


if __name__ == "__main__":
    main()
