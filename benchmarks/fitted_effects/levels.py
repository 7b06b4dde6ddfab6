"""Measures the odds ratios of ordinal and categorical outcomes, against OrderedModel and MNLogit.

Usage: python -m benchmarks.fitted_effects.levels OUTPUT.csv [--repeats N]
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from msgspec import structs
from scipy.optimize import minimize
from statsmodels.discrete.discrete_model import MNLogit
from statsmodels.miscmodels.ordinal_model import OrderedModel

from benchmarks.fitted_effects.__main__ import list_cases
from benchmarks.fitted_effects.studies import (
    ALLOWANCE,
    LEVEL_FACTORS,
    QUESTION,
    SETTINGS,
    Case,
    PatternTotals,
    build_pooled_design,
    generate_study,
)
from fedcausal.effects.fit import run_fit
from fedcausal.effects.fit_records import FitBudget
from fedcausal.effects.planning import plan_fits
from fedcausal.effects.results import Effect, EffectRefusedError
from fedcausal.effects.stored_effects import list_stored_effects


def fit_pooled_levels(case: Case, totals: list[PatternTotals]) -> list[float]:
    """Return the treatment's coefficients.

    Neither model takes weights, so this maximizes the sum of its rows' log-likelihoods, times their counts.
    """
    counts = np.concatenate([item.outcomes for item in totals])
    design = build_pooled_design(case, len(totals))
    patterns, levels = np.nonzero(counts)
    weights, options = counts[patterns, levels] / counts.sum(), {"gtol": 1e-7}
    if case.link == "ordinal":
        model = OrderedModel(levels, design[patterns, :-1], distr="logit")
        result = minimize(
            lambda values: -weights @ model.loglikeobs(values), model.start_params, options=options
        )
        return [result.x[0]]
    model = MNLogit(levels, design[patterns])
    result = minimize(
        lambda values: -weights @ model.loglikeobs(values).sum(axis=1),
        np.zeros(model.K * (model.J - 1)),
        jac=lambda values: -weights @ model.score_obs(values),
        options=options,
    )
    return result.x[:: model.K].tolist()


def fit_level_effects(case: Case) -> tuple[list[Effect], list[float]]:
    """Return the common odds ratio or that of each level, and the pooled coefficients."""
    consortium, totals = generate_study(case)
    budgets = {site.name: FitBudget(ALLOWANCE, ALLOWANCE) for site in consortium.roster.sites}
    plans = plan_fits(consortium, [structs.replace(QUESTION, measure="odds_ratio")], budgets)
    fits = [run_fit(plan, consortium.source) for plan in plans]
    if refusals := [fit.result.refusal for fit in fits if fit.result and fit.result.refusal]:
        raise EffectRefusedError(refusals[0])
    effects = list_stored_effects(fits)
    effects = effects[-1:] if case.link == "ordinal" else sorted(effects, key=lambda effect: effect.title)
    return effects, fit_pooled_levels(case, totals)


def measure_case(case: Case) -> list[dict[str, Any]]:
    try:
        effects, pooled_values = fit_level_effects(case)
    except EffectRefusedError as error:
        return [{**asdict(case), "is_refused": 1.0, "reason": str(error)}]
    rows = []
    for effect, pooled, factor in zip(effects, pooled_values, LEVEL_FACTORS[1:], strict=False):
        with np.errstate(divide="ignore"):
            estimate, lower, upper = np.log(structs.astuple(effect.combined))
        rows.append(
            {
                **asdict(case),
                "is_refused": 0.0,
                "covers_truth": float(lower <= factor * case.true_effect <= upper),
                "covers_pooled": float(lower <= pooled <= upper),
                "margin": (upper - lower) / 2,
                "pooled_distance": abs(estimate - pooled),
                "sentence": effect.sentence,
            }
        )
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--first-seed", type=int, default=201)
    parser.add_argument("--repeats", type=int, default=1, help="Each has every setting and model once.")
    parser.add_argument("--settings", nargs="+", choices=SETTINGS, default=list(SETTINGS))
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    outcomes = ("ordinal", 0.25), ("multinomial", 0.15)
    cases = list_cases("small", arguments.first_seed, arguments.repeats, arguments.settings, outcomes)
    rows = []
    with ProcessPoolExecutor(arguments.processes) as executor:
        for own_rows in executor.map(measure_case, cases):
            rows += own_rows
            pd.DataFrame(rows).to_csv(arguments.output_path, index=False)
    statistics = dict.fromkeys(("is_refused", "covers_truth", "covers_pooled"), "mean")
    statistics |= {"seed": "count", "margin": "median", "pooled_distance": "median"}
    for keys in (["link"], ["link", "setting"]):
        print(pd.DataFrame(rows).groupby(keys).agg(statistics).round(3).to_string())


if __name__ == "__main__":
    main()
