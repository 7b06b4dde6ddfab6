"""Computes each row-level statistic without noise, and with statsmodels on the pooled rows.

The pooled models have site-specific intercepts and effects of the conditioners.
"""

from typing import NamedTuple

import numpy as np
import statsmodels.api as sm
from scipy.linalg import block_diag
from statsmodels.miscmodels.ordinal_model import OrderedModel

from testbed.row_level_harness import PAIR_QUERY, run_test, simulate_pair


class Comparison(NamedTuple):
    name: str
    actual: float
    expected: float


def _stack_sites(sites, *names):
    return [np.concatenate([columns[name] for columns in sites]) for name in names]


def _build_nuisance_design(sites):
    return block_diag(*(np.column_stack([np.ones(len(site["x"])), site["z1"], site["z2"]]) for site in sites))


def _fit_model(variable_type, response, design):
    if variable_type == "continuous":
        return sm.OLS(response, design).fit()
    if variable_type == "ordinal":
        # The thresholds take the place of the first site's intercept.
        return OrderedModel(response, design[:, 1:], distr="logit").fit(
            method="bfgs", maxiter=300, disp=False
        )
    return (sm.Logit if variable_type == "binary" else sm.MNLogit)(response, design).fit(disp=False)


def compare_test_statistic(seed, response_type, row_count):
    """The effect of a test is sqrt(likelihood-ratio statistic / records) for a weak dependence."""
    dictionary, sites = simulate_pair(seed, ("continuous", response_type), "linear", 3, row_count, slope=0.2)
    (x, y), nuisance = _stack_sites(sites, "x", "y"), _build_nuisance_design(sites)
    null, full = (
        _fit_model(response_type, y, design) for design in (nuisance, np.column_stack([nuisance, x]))
    )
    record = run_test(dictionary, sites, PAIR_QUERY)
    expected = np.sqrt(-np.expm1(-2 * (full.llf - null.llf) / len(x)))
    return [Comparison(f"{response_type} response: effect", float(record["effect"]), expected)]


def compare_stratified_table(seed, row_count):
    """The pooled statistic of a table is that of Cochran, Mantel and Haenszel."""
    dictionary, sites = simulate_pair(seed, ("binary", "binary"), "discrete", 3, row_count, slope=0.5)
    tables = [
        np.histogramdd(np.column_stack([site["x"], site["y"], 3 * site["z1"] + site["z2"]]), (2, 2, 9))[0]
        for site in sites
    ]
    statistic = sm.stats.StratifiedTable(np.concatenate(tables, axis=2)).test_null_odds().statistic
    record = run_test(dictionary, sites, PAIR_QUERY)
    return [Comparison("table: Mantel-Haenszel z-score", float(record["z_score"]), np.sqrt(statistic))]
