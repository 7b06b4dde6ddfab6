"""Measures how often row-level tests reject a true null, and their power, at default privacy.

python -m benchmarks.row_level_null [--rows 10000 100000] [--repeats 100]

"p" is the share of tests with p < 0.01. "edge" is the share with the verdict `dependent` in a search of 60
variables. Power is "edge" where y also depends on x, with the given slope or log odds ratio.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.tester import create_batch
from testbed.row_level_harness import PAIR_QUERY, run_test, simulate_pair
from testbed.search.cases import pad_sets

CASES = [
    *(
        (("continuous", "continuous"), shape)
        for shape in ("linear", "interaction", "threshold", "skewed", "heteroscedastic", "missing")
    ),
    (("binary", "continuous"), "interaction"),
    (("binary", "binary"), "interaction"),
    (("binary", "binary"), "rare"),
    (("ordinal", "categorical"), "linear"),
    (("ordinal", "categorical"), "discrete"),
]
SEARCH_DICTIONARY = build_dictionary(Variable(f"v{index}", "continuous") for index in range(60))


def measure_test(case, seed, slope, site_count, row_count):
    """Return whether p < 0.01, whether the verdict is `dependent`, and whether the test could be run."""
    dictionary, sites = simulate_pair(seed, *case, site_count, row_count, slope)
    record = run_test(dictionary, sites, PAIR_QUERY, noise_seed=seed)
    rule = VerdictRule(60, lambda batch: np.array([record] * len(batch)), Thresholds())
    (summary,) = rule.summarize_tests(create_batch([0], [1], pad_sets([[2, 3]])), SEARCH_DICTIONARY)
    return summary.log_p < np.log(0.01), summary.verdict == "dependent", summary.verdict != "untestable"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, nargs="+", default=[10_000, 100_000], help="rows at each site")
    parser.add_argument("--sites", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=100)
    parser.add_argument("--slope", type=float, default=0.1)
    parser.add_argument("--first-seed", type=int, default=50_000)
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    print(
        "| Rows a site | x, y | Case | Testable | Null: p | Null: edge | Power |", "|---" * 7 + "|", sep="\n"
    )
    seeds = itertools.count(options.first_seed)
    with ProcessPoolExecutor(options.processes) as executor:
        for row_count, case in itertools.product(options.rows, CASES):
            null, alternative = (
                [
                    executor.submit(measure_test, case, next(seeds), slope, options.sites, row_count)
                    for _ in range(count)
                ]
                for slope, count in ((0.0, options.repeats), (options.slope, max(options.repeats // 5, 1)))
            )
            rejected, dependent, testable = np.mean([future.result() for future in null], axis=0)
            power = np.mean([future.result()[1] for future in alternative])
            print(
                f"| {row_count:,} | {', '.join(case[0])} | {case[1]} | {testable:.0%} | {rejected:.1%} "
                f"| {dependent:.1%} | {power:.0%} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
