"""Times row-level tests: one test on 40 sites beside python-fedci, and a batch on one large cohort.

python -m benchmarks.row_level_speed test [--repeats 3] [--peer]
python -m benchmarks.row_level_speed batch [--rows 10000000] [--threads 8]

`test` counts the CPU time of all sites and of combining them, with noise, as the median of 5 calls:

- "alone": each site answers one query, and so encodes the four columns for it.
- "first of its shape": each site also builds the plan for these variable types, which holds no data.
- "in a batch": the mean over a batch of six queries on the same columns, for as many pairs.

Like the peer's figure, these have no file reading, network, imports or loading of compiled code. Each side's
set-up is left out too: the peer's clients, and the marginal answers that all tests of a search share.
`--peer` needs uv. It runs python-fedci with its default thread pools and with one thread.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from fedcausal.independence.row_level.engine import combine_answers
from fedcausal.ingest.frozen.cohort import freeze_cohort, open_cohort
from fedcausal.protocol.dictionary import build_dictionary
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.queries.regression.stages import plan_regression
from fedcausal.queries.row_level.executor import compute_row_level_answers
from fedcausal.simulation.synthetic.study import write_parquet
from testbed.row_level_harness import (
    PAIR_QUERY,
    answer_queries,
    create_mechanism_factory,
    create_table,
    create_variable,
    draw_response,
    simulate_pair,
)

PAIR_CASES = [
    (("continuous", "continuous"), "linear"),
    (("binary", "binary"), "linear"),
    (("categorical", "categorical"), "linear"),
    (("categorical", "categorical"), "discrete"),
]


def prepare_cohort(dictionary, table, seed, thread_count=1):
    """Return a function that answers a batch of queries."""
    _, marginals = answer_queries(dictionary, table, [CountQuery(), MarginalQuery()], seed, thread_count)
    factory = create_mechanism_factory(dictionary, seed)
    return lambda queries: compute_row_level_answers(
        table, dictionary.variables, marginals, queries, factory, thread_count
    )


def time_peer(dictionary, tables):
    """Return the CPU seconds with the default thread pools, and with one thread."""
    one_thread = dict.fromkeys(("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "POLARS_MAX_THREADS"), "1")
    with tempfile.TemporaryDirectory() as study:
        Path(study, "sites").mkdir()
        for index, table in enumerate(tables):
            write_parquet(Path(study, "sites", f"site_{index}.parquet"), table, dictionary)
        script = Path(__file__).with_name("peers") / "run_fedci.py"
        command = ["uv", "run", "--quiet", script, study, *PAIR_QUERY.variable_names]
        outputs = [subprocess.check_output(command, env=os.environ | extra) for extra in ({}, one_thread)]
    return [json.loads(output)["cpu_seconds"] for output in outputs]


def time_tests(dictionary, cohorts, queries, builds_plans=False):
    """Return the median CPU seconds for one of `queries`."""
    durations = []
    for _ in range(5):
        start, answers = time.process_time(), []
        for answer_batch in cohorts:
            if builds_plans:
                plan_regression.cache_clear()
            answers.append(answer_batch(queries))
        for query, own_answers in zip(queries, zip(*answers, strict=True), strict=True):
            key = TestKey(query.x, query.y, query.given)
            next(combine_answers(dictionary, query, list(own_answers), range(len(cohorts)), [key]))
        durations.append((time.process_time() - start) / len(queries))
    return statistics.median(durations)


def time_single_tests(options):
    names = PAIR_QUERY.variable_names
    batch = [
        RowLevelQuery(*pair, tuple(name for name in names if name not in pair))
        for pair in itertools.combinations(names, 2)
    ]
    for types, shape in PAIR_CASES:
        dictionary, sites = simulate_pair(options.seed, types, shape, 40, 100_000)
        tables = [create_table(dictionary, columns) for columns in sites]
        cohorts = [
            prepare_cohort(dictionary, table, (options.seed, index)) for index, table in enumerate(tables)
        ]
        time_tests(dictionary, cohorts[:1], batch)
        for _ in range(options.repeats):
            seconds = {
                "alone": time_tests(dictionary, cohorts, [PAIR_QUERY]),
                "first of its shape": time_tests(dictionary, cohorts, [PAIR_QUERY], builds_plans=True),
                "in a batch": time_tests(dictionary, cohorts, batch),
            }
            figures = ", ".join(f"{label} {1000 * value:.1f} ms" for label, value in seconds.items())
            print(f"{', '.join(types)}, {shape} conditioners: {figures}", flush=True)
            # The peer's discrete models need more memory or time than a benchmark can give them.
            if options.peer and types[0] == "continuous":
                peer_seconds = time_peer(dictionary, tables)
                ratios = ", ".join(f"{min(peer_seconds) / value:.0f}" for value in seconds.values())
                print(
                    "  python-fedci {:.2f} s, on one thread {:.2f} s;".format(*peer_seconds),
                    f"ratios {ratios}",
                )


def time_batch(options):
    generator = np.random.default_rng(options.seed)
    types = {
        f"v{index:02}": kind
        for index, kind in enumerate((["continuous"] * 5 + ["binary"] * 3 + ["ordinal", "categorical"]) * 2)
    }
    dictionary, factor = (
        build_dictionary(map(create_variable, types, types.values())),
        generator.normal(size=options.rows),
    )
    table = create_table(
        dictionary,
        {name: draw_response(generator, kind, factor / 2).astype(np.float32) for name, kind in types.items()},
    )
    groups = [
        generator.permutation(dictionary.names)[: 4 + index % 3].tolist() for index in range(options.queries)
    ]
    queries = [RowLevelQuery(*sorted(names[:2]), tuple(sorted(names[2:]))) for names in groups]
    with tempfile.TemporaryDirectory() as directory:
        freeze_cohort(table, Path(directory, "cohort"))
        answer_batch = prepare_cohort(
            dictionary, open_cohort(Path(directory, "cohort")), options.seed, options.threads
        )
        answer_batch(queries[:3])
        for _ in range(options.repeats):
            wall_start, cpu_start = time.perf_counter(), time.process_time()
            answer_batch(queries)
            wall_seconds, cpu_seconds = time.perf_counter() - wall_start, time.process_time() - cpu_start
            nanoseconds = 1e9 * cpu_seconds / (options.rows * len(queries))
            print(f"{wall_seconds:.1f} s wall, {cpu_seconds:.1f} s CPU, {nanoseconds:.0f} ns a row and query")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=["test", "batch"])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=80_000)
    parser.add_argument("--peer", action="store_true")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--queries", type=int, default=30)
    parser.add_argument("--threads", type=int, default=8)
    options = parser.parse_args()
    (time_single_tests if options.mode == "test" else time_batch)(options)


if __name__ == "__main__":
    main()
