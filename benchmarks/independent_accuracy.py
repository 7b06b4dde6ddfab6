"""Errors of a default search on the generators of tests/accuracy/, which share no code with the simulator.

Run from the repository root: python -m benchmarks.independent_accuracy
"""

import argparse
import re
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import product

from testbed.accuracy_cases import CASES
from testbed.accuracy_harness import find_errors, search_case

ROW_COUNTS = {
    "tiny": (2_000, 3_000, 2_500),
    "small": (5_000, 8_000, 12_000),
    "medium": (100_000, 20_000, 50_000, 10_000, 35_000),
    "single": (50_000,),
    "many": (5_000,) * 12,
    "large": (2_000_000, 300_000, 700_000),
    "huge": (4_000_000, 2_500_000, 1_500_000, 1_200_000, 800_000),
}
ERROR_KINDS = ("false", "missed", "wrong_marks", "unresolved")


def run_job(job: tuple[str, str, str, int]) -> dict[str, list[str]]:
    name, size, noise, seed = job
    graph = search_case(CASES[name], ROW_COUNTS[size], seed, has_noise=noise == "on").graph
    return find_errors(CASES[name], graph)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", default="", help="a regular expression for the names")
    parser.add_argument("--sizes", nargs="+", choices=ROW_COUNTS, default=["small", "medium"])
    parser.add_argument("--noise", nargs="+", choices=("on", "off"), default=["on"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[101, 102, 103])
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--details", action="store_true", help="list the errors of each search")
    arguments = parser.parse_args()
    names = [name for name in CASES if re.search(arguments.cases, name)]
    columns = list(product(arguments.sizes, arguments.noise))
    jobs = list(product(names, arguments.sizes, arguments.noise, arguments.seeds))
    counts: Counter[tuple[str, ...]] = Counter()
    with ProcessPoolExecutor(arguments.processes) as executor:
        for job, errors in zip(jobs, executor.map(run_job, jobs), strict=True):
            for (kind, entries), name in product(errors.items(), (job[0], "total")):
                counts[name, job[1], job[2], kind] += len(entries)
            if errors and arguments.details:
                print(*job, errors, flush=True)
    print(
        f"Sums over {len(arguments.seeds)} seeds: {' / '.join(ERROR_KINDS)}. Cases with none are omitted.\n"
    )
    print("| Case |", *(f"{size}, noise {noise} |" for size, noise in columns))
    print("|---" * (len(columns) + 1) + "|")
    for name in (*names, "total"):
        rows = [[counts[name, *column, kind] for kind in ERROR_KINDS] for column in columns]
        if any(map(any, rows)):
            print(f"| {name} |", *("/".join(map(str, row)) + " |" if any(row) else "|" for row in rows))


if __name__ == "__main__":
    main()
