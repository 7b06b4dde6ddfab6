"""Compares designs of the family release by the noise and the bias that they leave on tested effects.

python -m experiments.family_queries.measurements.compare_designs designs|prices|bias [--seed 51]
    [--variables 120] [--sites 12] [--rows 3000000]
"""

import argparse
from dataclasses import replace

import numpy as np
import pandas as pd

from experiments.family_queries.measurements.oracle_plan import scale_coefficients
from experiments.family_queries.measurements.study import MIN_RECORD_COUNT, Study, summarize_effects
from fedcausal.queries.family.allocation import Tuning, allocate_noise
from fedcausal.queries.family.complete_cases import GATE_RHO_SHARE
from fedcausal.queries.family.release import Design

RHO, FLOOR_SHARE = 0.044, 0.315
# Of the exact coefficients. It stands for the error of those that the first round gives.
START_SHARE = 0.85


def compare_designs(study: Study) -> dict[str, dict[str, float]]:
    fitted, linear = study.fit_plan(), study.fit_plan(uses_logit=False)
    query = scale_coefficients(fitted, START_SHARE)
    variants = {
        "chosen": (query, Tuning()),
        "exact coefficients": (fitted, Tuning()),
        "half of the coefficients": (scale_coefficients(fitted, 0.5), Tuning()),
        "linear": (scale_coefficients(linear, START_SHARE), Tuning()),
        "linear, no coefficients": (scale_coefficients(linear, 0), Tuning()),
        "plain Gram matrix": (scale_coefficients(linear, 0), Tuning(information_ratio=1.0)),
        "rare features not scaled": (query, Tuning(max_score_jump=2.0, max_information_jump=2.0)),
        "information as precise as scores": (query, Tuning(information_ratio=1.0)),
        "no floor on fitted values": (query, Tuning(fitted_value_share=None)),
    }
    effects = {
        name: study.measure_effects(plan, RHO, FLOOR_SHARE, tuning)
        for name, (plan, tuning) in variants.items()
    }
    effects["no floor"] = study.measure_effects(
        query, RHO, 100.0, Tuning(headroom=5.0, fitted_value_share=None)
    )
    effects["a bound for each family"] = study.measure_effects(
        query, RHO, FLOOR_SHARE, change_design=_separate_chains
    )
    print(
        "Distinct sums of the plain Gram matrices:",
        _measure_distinct_share(study.build_designs(linear, RHO, FLOOR_SHARE, Tuning())),
    )
    return {name: summarize_effects(table) for name, table in effects.items()}


def _separate_chains(design: Design) -> Design:
    chains, tuning = range(len(design.models)), Tuning(max_spending_share=1.0, max_family_share=0.7)
    rho, precision = (1 - GATE_RHO_SHARE) * RHO, FLOOR_SHARE / MIN_RECORD_COUNT**2
    return replace(design, allocation=allocate_noise(design.models, chains, rho, precision, tuning))


def _measure_distinct_share(designs: list[Design]) -> float:
    """Two families share a sum if it has the same terms and they require the same incomplete variables."""
    keys = []
    for site, design in enumerate(designs):
        for model in design.models:
            rows = frozenset(
                name
                for name in (*model.outcome_names, *model.required_names)
                if design.tables.marginals[name].needs_mask
            )
            terms = [(model.response,), *(term.factors for term in model.terms)]
            keys += [
                (site, rows, frozenset((first, second)))
                for index, first in enumerate(terms)
                for second in terms[index:]
            ]
    return len(set(keys)) / len(keys)


def compare_prices(study: Study) -> dict[str, dict[str, float]]:
    query = scale_coefficients(study.fit_plan(), START_SHARE)
    prices = [(0.125 * share, 0.9 * share) for share in (0.15, 0.35, 0.5, 0.7)]
    prices += [
        (RHO / 2, FLOOR_SHARE),
        (RHO, 2 * FLOOR_SHARE),
        (0.011, 0.055),
        (0.011, 0.11),
        (0.011, FLOOR_SHARE),
    ]
    return {
        f"rho {rho:.3f}, floor {share:.3f}": summarize_effects(study.measure_effects(query, rho, share))
        for rho, share in prices
    }


def measure_bias(study: Study) -> dict[str, dict[str, float]]:
    """Return the z scores, without noise, of false candidates for binary responses. Ideally N(0, 1)."""
    fitted, rows = study.fit_plan(), {}
    plans = {
        f"logit, {share} of the coefficients": scale_coefficients(fitted, share)
        for share in (1, START_SHARE, 0.5)
    }
    for name, query in {**plans, "linear": study.fit_plan(uses_logit=False)}.items():
        nulls = study.measure_effects(query, RHO, FLOOR_SHARE).query("is_null and is_binary")
        for label, scores in (
            (name, nulls.exact_z),
            (f"{name}, clipped", nulls.exact_z + nulls.clipping_shift),
        ):
            rows[label] = {
                "count": len(scores),
                "mean": scores.mean(),
                "root_mean_square": np.sqrt(np.square(scores).mean()),
                "largest": scores.abs().max(),
                "largest_correlation": (scores.abs() / np.sqrt(nulls.record_count)).max(),
                "over_5_and_0.002": (scores.abs() > 5 + 0.002 * np.sqrt(nulls.record_count)).sum(),
                "over_5": (scores.abs() > 5).sum(),
            }
    return rows


def main() -> None:
    measurements = {"designs": compare_designs, "prices": compare_prices, "bias": measure_bias}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="+", choices=measurements)
    for option, default in (("seed", 51), ("variables", 120), ("sites", 12), ("rows", 3_000_000)):
        parser.add_argument(f"--{option}", type=int, default=default)
    options = parser.parse_args()
    study = Study(options.seed, options.variables, options.sites, options.rows)
    for name in options.names:
        print(pd.DataFrame(measurements[name](study)).T.round(3).to_string(), flush=True)


if __name__ == "__main__":
    main()
