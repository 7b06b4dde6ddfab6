"""Measures fitted effects on fixed lists of cases, against statsmodels.

Usage: python -m benchmarks.fitted_effects {small,large,many_small,tiny} OUTPUT.csv [--repeats N]
"""

import argparse
import math
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from msgspec.structs import astuple

from benchmarks.fitted_effects.studies import (
    ALLOWANCE,
    QUESTION,
    SETTINGS,
    Case,
    fit_exact_meta_analysis,
    fit_pooled_rows,
    generate_study,
)
from fedcausal.effects.fit import run_fit
from fedcausal.effects.fit_records import FitBudget
from fedcausal.effects.planning import plan_fits
from fedcausal.effects.results import EffectRefusedError

# Each is a link and an outcome share.
_OUTCOMES = (*(("logit", share) for share in (0.001, 0.01, 0.03, 0.1, 0.5)), ("identity", 0.5), ("log", 0.1))
_SUITES: dict[str, dict[str, Any]] = {
    "small": {"site_count": 10, "row_count": 150_000, "size_deviation": 0.6},
    "large": {"site_count": 40, "row_count": 1_000_000},
    "many_small": {"site_count": 40, "row_count": 50_000},
    "tiny": {"site_count": 3, "row_count": 10_000, "size_deviation": 0.3},
}


def list_cases(
    suite: str,
    first_seed: int,
    repeat_count: int,
    settings: list[str],
    outcomes: Sequence[tuple[Any, float]] = _OUTCOMES,
) -> list[Case]:
    cases = []
    for seed, (_, setting, outcome) in enumerate(
        product(range(repeat_count), settings, outcomes), first_seed
    ):
        generator = np.random.default_rng(seed)
        treated_share, effect = generator.choice([0.05, 0.2, 0.5]), generator.choice([-0.7, -0.3, 0.4, 1.1])
        cases.append(Case(seed, setting, *outcome, float(treated_share), float(effect), **_SUITES[suite]))
    return cases


def measure_case(case: Case) -> dict[str, Any]:
    consortium, totals = generate_study(case)
    budgets = {site.name: FitBudget(ALLOWANCE, ALLOWANCE) for site in consortium.roster.sites}
    try:
        [plan] = plan_fits(consortium, [QUESTION], budgets)
    except EffectRefusedError as error:
        return {**asdict(case), "is_refused": 1.0, "is_wasted": 0.0, "reason": str(error)}
    fit = run_fit(plan, consortium.source)
    assert fit.result
    row = {**asdict(case), "share": plan.share, "round_count": len(fit.rounds), "reason": fit.result.refusal}
    if not fit.result.effects:
        return {**row, "is_refused": 1.0, "is_wasted": 1.0}
    [effect] = fit.result.effects
    with np.errstate(divide="ignore"):
        estimate, lower, upper = (np.log if effect.is_ratio else np.array)(astuple(effect.combined)).tolist()
    exact, margin = fit_exact_meta_analysis(case, totals), (upper - lower) / 2
    return {
        **row,
        "is_refused": 0.0,
        "is_wasted": 0.0,
        "covers_truth": float(lower <= case.true_effect <= upper),
        "covers_pooled": float(lower <= fit_pooled_rows(case, totals) <= upper),
        "exact_covers": float(abs(exact.mean - case.true_effect) <= exact.margin),
        "is_unbounded": float(math.isinf(margin)),
        # In margins.
        "error": (estimate - case.true_effect) / margin,
        "margin": margin,
        "predicted_margin": plan.predicted_margin,
        "width_ratio": margin / exact.margin,
        "used_site_count": len(effect.sites),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=_SUITES)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--first-seed", type=int, default=201)
    parser.add_argument("--repeats", type=int, default=1, help="Each has every setting and outcome once.")
    parser.add_argument("--settings", nargs="+", choices=SETTINGS, default=list(SETTINGS))
    parser.add_argument("--links", nargs="+", default=["identity", "logit", "log"], help="Skips the others.")
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    cases = list_cases(arguments.suite, arguments.first_seed, arguments.repeats, arguments.settings)
    cases, rows = [case for case in cases if case.link in arguments.links], []
    with ProcessPoolExecutor(arguments.processes) as executor:
        for row in executor.map(measure_case, cases):
            rows.append(row)
            pd.DataFrame(rows).to_csv(arguments.output_path, index=False)
    print_summary(pd.DataFrame(rows))


def print_summary(frame: pd.DataFrame) -> None:
    means = (
        "is_refused",
        "is_wasted",
        "is_unbounded",
        "covers_truth",
        "covers_pooled",
        "exact_covers",
        "is_narrow",
    )
    frame = frame.assign(is_narrow=(frame.width_ratio <= 1.5).where(frame.width_ratio.notna()).astype(float))
    statistics = dict.fromkeys(means, "mean") | dict.fromkeys(
        ("width_ratio", "share", "round_count"), "median"
    )
    for keys in (["link", "outcome_share"], ["setting"]):
        summary = frame.groupby(keys).agg({"seed": "count", "margin": "count", **statistics})
        print(summary.rename(columns={"seed": "cases", "margin": "intervals"}).round(3).to_string())


if __name__ == "__main__":
    main()
