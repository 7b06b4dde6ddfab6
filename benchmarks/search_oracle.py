"""Checks the search against a separation oracle. Run it from the repository root.

python -m benchmarks.search_oracle complete        one variable set: the output is the true PAG
python -m benchmarks.search_oracle causal-learn    it equals causal-learn's where that is the true PAG
python -m benchmarks.search_oracle overlap         overlapping sets: no wrong mark or separation
python -m benchmarks.search_oracle iod             the share of exact IOD's common marks that it finds
"""

import argparse
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from testbed.search import comparisons


def check_overlap(seed):
    """Every twentieth case has 40 to 300 variables, and every thousandth exactly 300."""
    size_range = (300, 300) if seed % 1000 == 0 else (40, 300) if seed % 20 == 0 else (4, 40)
    return comparisons.check_soundness(seed, *size_range)


def check_iod(seed):
    return comparisons.compare_with_iod(seed, max_count=6)


# The check, its default number of cases, and the counters that must be zero.
CHECKS = {
    "complete": (comparisons.compare_with_true_pag, 10_000, ["wrong_graphs"]),
    "causal-learn": (comparisons.compare_with_causal_learn, 500, ["disagreements"]),
    "overlap": (check_overlap, 10_000, ["wrong_marks", "wrongly_separated", "conflicts"]),
    "iod": (
        check_iod,
        1_000,
        ["marks_not_common", "false_adjacent", "lists_without_the_true_pag", "conflicts"],
    ),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("check", choices=CHECKS)
    parser.add_argument("--cases", type=int)
    parser.add_argument("--first-seed", type=int, default=300_000)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    check, case_count, error_names = CHECKS[arguments.check]
    seeds = range(arguments.first_seed, arguments.first_seed + (arguments.cases or case_count))
    totals, start = Counter(), time.perf_counter()
    with ProcessPoolExecutor(arguments.processes) as executor:
        for seed, counts in zip(seeds, executor.map(check, seeds, chunksize=5), strict=True):
            totals.update(counts)
            if any(counts[name] for name in error_names):
                print(f"seed {seed} fails: {dict(counts)}", flush=True)
    for name in sorted({*totals, *error_names}):
        print(f"{name:32} {totals[name]}")
    print(f"{time.perf_counter() - start:.0f} s")
    raise SystemExit(any(totals[name] for name in error_names))


if __name__ == "__main__":
    main()
