"""Compares noise-free row-level statistics with statsmodels on the pooled rows of three sites.

python -m benchmarks.row_level_agreement [--rows 50000] [--seed 70000] [--repeats 20]
python -m benchmarks.row_level_agreement --coverage [--repeats 200]

Each difference is the mean and standard deviation over data sets. `--coverage` instead adds the default
noise, and counts how often a 95% interval covers the true effect.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from tests.rowlevel import statsmodels_comparison as comparison
from tests.rowlevel.harness import LEVEL_COUNTS, PAIR_QUERY, run_test, simulate_pair

COVERAGE_TYPES = [("continuous", "continuous"), ("binary", "continuous"), ("binary", "binary")]
COVERAGE_SIZES = [(2, 30_000), (20, 30_000), (10, 100_000), (3, 500_000)]
SLOPE = 0.4


def compare_statistics(row_count, seed):
    results = [
        *(
            comparison.compare_test_statistic(seed, variable_type, row_count)
            for variable_type in LEVEL_COUNTS
        ),
        *(
            comparison.compare_slope(seed, variable_type, row_count)
            for variable_type in ("continuous", "binary")
        ),
        *(comparison.compare_logistic_odds_ratio(seed, row_count, shape) for shape in ("linear", "rare")),
        comparison.compare_stratified_table(seed, row_count),
    ]
    return {name: actual / expected - 1 for rows in results for name, actual, expected in rows}


def check_coverage(types, site_count, row_count, seed):
    dictionary, sites = simulate_pair(seed, types, "linear", site_count, row_count, SLOPE)
    effect = run_test(dictionary, sites, PAIR_QUERY, noise_seed=seed)[1][0]
    if types[1] == "binary":
        return effect.lower < np.exp(SLOPE) < effect.upper
    ratios = [(site["x"].std() if types[0] == "continuous" else 1) / site["y"].std() for site in sites]
    # In standard deviations the slope differs between sites. The common one weights them by precision.
    return effect.lower < SLOPE * np.average(ratios, weights=np.power(ratios, -2.0)) < effect.upper


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, default=50_000, help="rows at each site")
    parser.add_argument("--seed", type=int, default=70_000)
    parser.add_argument("--repeats", type=int)
    parser.add_argument("--coverage", action="store_true")
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + (options.repeats or (200 if options.coverage else 20)))
    with ProcessPoolExecutor(options.processes) as executor:
        if options.coverage:
            print("| x, y | Sites | Rows a site | Coverage |\n|---|---|---|---|")
            for types, (site_count, row_count) in itertools.product(COVERAGE_TYPES, COVERAGE_SIZES):
                share = np.mean(
                    list(executor.map(partial(check_coverage, types, site_count, row_count), seeds))
                )
                print(f"| {', '.join(types)} | {site_count} | {row_count:,} | {share:.1%} |", flush=True)
            return
        results = list(executor.map(partial(compare_statistics, options.rows), seeds))
    print("| Statistic | Difference from statsmodels | Standard deviation |\n|---|---|---|")
    for name in results[0]:
        differences = [result[name] for result in results]
        print(f"| {name} | {np.mean(differences):+.1%} | {np.std(differences):.1%} |")


if __name__ == "__main__":
    main()
