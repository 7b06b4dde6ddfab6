"""Compares noise-free row-level statistics with statsmodels on the pooled rows of three sites.

python -m benchmarks.row_level_agreement [--rows 50000] [--seed 70000] [--repeats 20]

Each difference is the mean and standard deviation over data sets.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from testbed import statsmodels_comparison as comparison
from testbed.row_level_harness import LEVEL_COUNTS


def compare_statistics(row_count, seed):
    results = [
        *(
            comparison.compare_test_statistic(seed, variable_type, row_count)
            for variable_type in LEVEL_COUNTS
        ),
        comparison.compare_stratified_table(seed, row_count),
    ]
    return {name: actual / expected - 1 for rows in results for name, actual, expected in rows}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, default=50_000, help="rows at each site")
    parser.add_argument("--seed", type=int, default=70_000)
    parser.add_argument("--repeats", type=int, default=20)
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.repeats)
    with ProcessPoolExecutor(options.processes) as executor:
        results = list(executor.map(partial(compare_statistics, options.rows), seeds))
    print("| Statistic | Difference from statsmodels | Standard deviation |\n|---|---|---|")
    for name in results[0]:
        differences = [result[name] for result in results]
        print(f"| {name} | {np.mean(differences):+.1%} | {np.std(differences):.1%} |")


if __name__ == "__main__":
    main()
