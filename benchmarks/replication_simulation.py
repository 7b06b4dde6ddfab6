"""Runs seeded fault schedules against the real consensus core.

python -m benchmarks.replication_simulation --schedules 100000
"""

import argparse
import contextlib
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from testbed.replication.planted_bugs import PLANTED_BUGS
from testbed.replication.random_schedule import RandomSchedule


def run_schedule(bug_name, seed):
    with PLANTED_BUGS[bug_name]() if bug_name else contextlib.nullcontext():
        try:
            return RandomSchedule(seed).run(), None
        except Exception as error:
            return Counter(), f"seed {seed}: {error!r}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--schedules", type=int, default=100_000)
    parser.add_argument("--first-seed", type=int, default=1_000_000)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--plant", choices=sorted(PLANTED_BUGS), help="run with this bug planted")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.schedules)
    start_time, totals, violations = time.monotonic(), Counter(), []
    with ProcessPoolExecutor(arguments.processes) as executor:
        for counts, violation in executor.map(partial(run_schedule, arguments.plant), seeds, chunksize=20):
            totals.update(counts)
            if violation is not None:
                violations.append(violation)
                if len(violations) <= 5:
                    print(violation, flush=True)
    print(", ".join(f"{count:,} {name}" for name, count in sorted(totals.items())))
    print(f"{len(seeds):,} schedules, {len(violations)} violations, {time.monotonic() - start_time:.0f} s")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
