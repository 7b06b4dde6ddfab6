"""Fits the effect that an `Effect`'s title names to a site's records, with statsmodels."""

import re

import numpy as np
import statsmodels.api as sm

from fedcausal.ingest.table import MISSING_CODE, load_table


def read_columns(table):
    """Return float columns, with NaN for a missing value."""
    columns = load_table(table).columns
    return {
        name: np.where(values == MISSING_CODE, np.nan, values)
        if values.dtype == np.uint8
        else values.astype(float)
        for name, values in columns.items()
    }


def find_levels(variable, title):
    """Return the compared level and the reference, or None for a numeric variable."""
    if len(variable.levels) == 2:
        return 1, 0
    match = re.search(rf"{re.escape(variable.name)} = (.+?) \(versus (.+?)\)(?: for| per|$)", title)
    return match and tuple(map(variable.levels.index, match.groups()))


def expand_covariate(variable, values):
    if variable.type == "categorical" or len(variable.levels) == 2:
        return [values == level for level in np.unique(values)[1:]]
    distinct, indices, counts = np.unique(values, return_inverse=True, return_counts=True)
    ranks = ((np.cumsum(counts) - counts / 2) / len(values) * 2 - 1)[indices]
    powers = [ranks**power for power in range(1, min(4, len(distinct) - 1))]
    return [(values - values.mean()) / (values.std() or 1), *powers]


def fit_reference(effect, dictionary, columns):
    """Use complete cases, with values clipped at the 0.1% quantiles. An odds ratio is its logarithm."""
    variables = list(map(dictionary.get_variable, (effect.exposure, effect.outcome, *effect.given)))
    values = np.array([columns[variable.name] for variable in variables])
    for row, variable in zip(values, variables, strict=True):
        if not variable.is_discrete:
            row[:] = row.clip(*np.nanquantile(row, [0.001, 0.999]))
    x_levels, y_levels = (find_levels(variable, effect.title) for variable in variables[:2])
    is_used = ~np.isnan(values).any(axis=0) & (np.isin(values[1], y_levels) if y_levels else True)
    x, y, *given = values[:, is_used]
    design = [np.ones(len(x))]
    for variable, column in zip(variables[2:], given, strict=True):
        design += expand_covariate(variable, column)
    if x_levels:
        design += [x == level for level in np.unique(x) if level not in x_levels]
        x = x == x_levels[0]
    step = float(match[1]) if (match := re.search(r" per (\S+) units", effect.title)) else 1.0
    design = np.column_stack([x / step, *design])
    y = 1.0 * (y == y_levels[0]) if y_levels else y
    if effect.measure == "odds_ratio":
        try:
            fit = sm.Logit(y, design).fit(disp=False)
        except np.linalg.LinAlgError:
            return np.nan
        return fit.params[0] if fit.bse[0] < 10 else np.nan
    fit = sm.OLS(y, design).fit()
    return (
        fit.params[0]
        if effect.measure == "slope"
        else fit.tvalues[0] / np.hypot(fit.tvalues[0], fit.df_resid**0.5)
    )
