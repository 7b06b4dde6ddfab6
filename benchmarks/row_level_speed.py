"""Times row-level tests: one test on 40 sites beside python-fedci, and a batch on one large cohort.

python -m benchmarks.row_level_speed test [--repeats 3] [--peer]
python -m benchmarks.row_level_speed batch [--rows 10000000] [--threads 8]

`test` counts the CPU time of all sites and of combining them, with noise. Like the peer's figure it has no
file reading or network; the marginal answers, which all tests share, are computed beforehand.
`--peer` needs uv.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from fedcausal.citest.rowlevel.engine import combine_answers
from fedcausal.protocol.dictionary import build_dictionary
from fedcausal.protocol.queries import CountQuery, MarginalQuery
from fedcausal.protocol.rowlevel_queries import RowLevelQuery
from fedcausal.simulation.synthetic.study import write_parquet
from fedcausal.site.data.cohort import freeze_cohort, open_cohort
from fedcausal.site.queries.rowlevel.executor import compute_row_level_answers
from tests.rowlevel.harness import (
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
    with tempfile.TemporaryDirectory() as study:
        Path(study, "sites").mkdir()
        for index, table in enumerate(tables):
            write_parquet(Path(study, "sites", f"site_{index}.parquet"), table, dictionary)
        script = Path(__file__).with_name("peers") / "run_fedci.py"
        output = subprocess.run(
            ["uv", "run", "--quiet", script, study, *PAIR_QUERY.variable_names],
            check=True,
            capture_output=True,
        )
    return json.loads(output.stdout)["cpu_seconds"]


def time_single_tests(options):
    for types, shape in PAIR_CASES:
        dictionary, sites = simulate_pair(options.seed, types, shape, 40, 100_000)
        tables = [create_table(dictionary, columns) for columns in sites]
        cohorts = [
            prepare_cohort(dictionary, table, (options.seed, index)) for index, table in enumerate(tables)
        ]
        combine_answers(dictionary, PAIR_QUERY, cohorts[0]([PAIR_QUERY]), [0])
        for _ in range(options.repeats):
            start = time.process_time()
            answers = [answer_batch([PAIR_QUERY])[0] for answer_batch in cohorts]
            combine_answers(dictionary, PAIR_QUERY, answers, range(len(answers)))
            seconds = time.process_time() - start
            line = f"{', '.join(types)}, {shape} conditioners: {seconds:.3f} s CPU"
            # The peer's discrete models need more memory or time than a benchmark can give them.
            if options.peer and types[0] == "continuous":
                peer_seconds = time_peer(dictionary, tables)
                line += f"; python-fedci {peer_seconds:.2f} s, {peer_seconds / seconds:.0f} times as long"
            print(line, flush=True)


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
