"""Compares designs for missing values by their bias under true nulls. See journal/missing-values.md.

python -m experiments.moments_missing_values

Exact linear moments at one site of 400,000 rows, so that only the design differs. Each figure is the
share of nulls whose partial correlation exceeds 0.01 plus four standard errors of the complete cases.
"""

import numpy as np

from benchmarks.moment_null import list_null_keys
from fedcausal.ingest.table import find_missing, load_table
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.truth import build_truth

DESIGNS = ("masks as conditioners", "pairwise", "one Gram for each panel", "complete cases")


def compute_partial_correlation(covariance):
    precision = np.linalg.pinv(covariance, 1e-9, hermitian=True)
    return abs(precision[0, 1]) / np.sqrt(abs(precision[0, 0] * precision[1, 1]))


def compute_pairwise_covariance(values, masks):
    counts, sums = masks @ masks.T, values @ masks.T
    return values @ values.T / counts - sums * sums.T / counts**2


def estimate_designs(values, masks):
    """Rows are X, Y, then Z. `values` are centered, and 0 where `masks` are."""
    panel_rows = masks[2 + np.argmin(masks[2:].sum(axis=1))] > 0
    complete_rows = masks.all(axis=0)
    covariances = (
        np.cov(np.vstack([values, masks[2:]])),
        compute_pairwise_covariance(values, masks),
        compute_pairwise_covariance(values[:, panel_rows], masks[:, panel_rows]),
        np.cov(values[:, complete_rows]),
    )
    return np.array(list(map(compute_partial_correlation, covariances))) > 0.01 + 4 / np.sqrt(
        complete_rows.sum()
    )


def main():
    for name in ("missingness_shift", "missing_panels"):
        results = []
        for seed in (1, 2, 3):
            model = generate_model(
                get_scenario(name, site_count=1, variable_count=30, total_row_count=400_000), seed
            )
            columns = load_table(model.get_table(model.site_names[0])).columns
            masks = {key: ~find_missing(column) for key, column in columns.items()}
            values = {
                key: np.where(masks[key], column - column[masks[key]].mean(dtype=float), 0)
                for key, column in columns.items()
            }
            for key in list_null_keys(build_truth(model)):
                names = (key.x, key.y, *key.given)
                # One linear feature cannot stand for a discrete conditioner of several levels.
                if all(len(model.dictionary.get_variable(given).levels) < 3 for given in key.given):
                    results.append(
                        estimate_designs(
                            *(np.array([item[n] for n in names], float) for item in (values, masks))
                        )
                    )
        print(
            name,
            len(results),
            "nulls:",
            dict(zip(DESIGNS, (100 * np.mean(results, axis=0)).round(1).tolist(), strict=True)),
        )


if __name__ == "__main__":
    main()
