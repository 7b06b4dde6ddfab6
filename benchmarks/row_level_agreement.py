"""Compares noise-free row-level statistics with statsmodels on the pooled rows of three sites.

python -m benchmarks.row_level_agreement [--rows 50000] [--seed 70000]
"""

import argparse

from tests.rowlevel import statsmodels_comparison as comparison
from tests.rowlevel.harness import LEVEL_COUNTS


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, default=50_000, help="rows at each site")
    parser.add_argument("--seed", type=int, default=70_000)
    options = parser.parse_args()
    seed, row_count = options.seed, options.rows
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
    print("| Statistic | fedcausal | statsmodels | Difference |\n|---|---|---|---|")
    for name, actual, expected in (row for rows in results for row in rows):
        print(f"| {name} | {actual:.4f} | {expected:.4f} | {actual / expected - 1:+.1%} |")


if __name__ == "__main__":
    main()
