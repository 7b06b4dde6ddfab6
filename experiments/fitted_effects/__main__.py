"""Measures the coverage, widths and refusals of fitted effects on fixed lists of cases.

Usage: python -m experiments.fitted_effects {small,large,prices,rounds} OUTPUT.csv
"""

import argparse
import math
from collections.abc import Iterator, Mapping
from dataclasses import asdict
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from experiments.fitted_effects.fit import FitRefusedError, FitSettings, fit_effect
from experiments.fitted_effects.studies import (
    SETTINGS,
    Case,
    build_family,
    fit_exact_meta_analysis,
    fit_pooled_rows,
    generate_study,
)
from fedcausal.protocol.epochs import Price

Variants = Mapping[str, tuple[Price, FitSettings]]
# Each is a link and an outcome share.
_OUTCOMES = (*(("logit", share) for share in (0.001, 0.01, 0.03, 0.1, 0.5)), ("identity", 0.5), ("log", 0.1))


def list_cases(first_seed: int, repeat_count: int, **options: Any) -> list[Case]:
    cases = []
    for seed, (_, setting, outcome) in enumerate(
        product(range(repeat_count), SETTINGS, _OUTCOMES), first_seed
    ):
        generator = np.random.default_rng(seed)
        treated_share, effect = generator.choice([0.05, 0.2, 0.5]), generator.choice([-0.7, -0.3, 0.4, 1.1])
        cases.append(Case(seed, setting, *outcome, float(treated_share), float(effect), **options))
    return cases


def list_price_variants(*prices: tuple[float, float]) -> Variants:
    return {f"{rho:g}/{share:g}": (Price(rho, share), FitSettings()) for rho, share in prices}


def list_round_variants() -> Variants:
    options: dict[str, dict[str, Any]] = {
        "1 round": {"round_shares": (1.0,)},
        "2 rounds": {"round_shares": (0.2, 0.8)},
        "3 rounds": {"round_shares": (0.1, 0.1, 0.8)},
        "4 rounds": {},
        "5 rounds": {"round_shares": (0.03, 0.03, 0.04, 0.1, 0.8)},
        "common start": {"has_local_start": False},
        "own information": {"site_deviation": 1e6},
    }
    return {
        name: (Price(0.005, 0.1), FitSettings(max_step_error=math.inf, **item))
        for name, item in options.items()
    }


def build_suites() -> dict[str, tuple[list[Case], Variants]]:
    round_cases = product(("interaction", "site_confounding"), (0.01, 0.1), (-0.7, 0.4, 1.1))
    price_cases = product(
        range(2), (("logit", 0.01), ("logit", 0.03), ("logit", 0.1), ("logit", 0.5), ("identity", 0.5))
    )
    return {
        "small": (
            list_cases(10_000, 36, site_count=10, row_count=150_000, size_deviation=0.6),
            list_price_variants((0.02, 0.1)),
        ),
        "large": (list_cases(20_000, 5), list_price_variants((0.005, 0.025), (0.005, 0.1))),
        "prices": (
            [Case(seed, "plain", *outcome) for seed, (_, outcome) in enumerate(price_cases, 30_000)],
            list_price_variants(
                (0.0005, 0.0025),
                (0.00125, 0.00625),
                (0.005, 0.025),
                (0.0005, 0.1),
                (0.00125, 0.1),
                (0.0025, 0.1),
                (0.005, 0.1),
            ),
        ),
        "rounds": (
            [
                Case(seed, setting, outcome_share=share, effect=effect)
                for seed, (setting, share, effect) in enumerate(round_cases, 40_000)
            ],
            list_round_variants(),
        ),
    }


def measure_case(case: Case, variants: Variants) -> Iterator[dict[str, Any]]:
    sites, totals = generate_study(case)
    exact, pooled = fit_exact_meta_analysis(case, totals), fit_pooled_rows(case, totals)
    for name, (price, settings) in variants.items():
        row = {
            **asdict(case),
            "variant": name,
            "exact_covers": abs(exact.mean - case.true_effect) <= exact.margin,
        }
        try:
            effect = fit_effect(sites, build_family(case), price, settings)
        except FitRefusedError as error:
            yield {**row, "is_refused": 1.0, "reason": str(error)}
            continue
        yield {
            **row,
            "is_refused": 0.0,
            "covers_truth": float(abs(effect.estimate - case.true_effect) <= effect.margin),
            "covers_pooled": float(abs(effect.estimate - pooled) <= effect.margin),
            # In margins.
            "error": (effect.estimate - case.true_effect) / effect.margin,
            "shift": (effect.estimate - exact.mean) / effect.margin,
            "margin": effect.margin,
            "width_ratio": effect.margin / exact.margin,
            "used_site_count": effect.site_count,
        }


def main() -> None:
    suites, parser = build_suites(), argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=suites)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    cases, variants = suites[arguments.suite]
    rows = []
    for case in cases:
        rows += measure_case(case, variants)
        pd.DataFrame(rows).to_csv(arguments.output_path, index=False)
    means = dict.fromkeys(("is_refused", "covers_truth", "covers_pooled", "exact_covers", "shift"), "mean")
    for keys in (["variant", "link", "outcome_share"], ["variant", "setting"]):
        summary = pd.DataFrame(rows).groupby(keys).agg({"seed": "count", **means, "width_ratio": "median"})
        print(summary.rename(columns={"seed": "case_count"}).round(3).to_string())


if __name__ == "__main__":
    main()
