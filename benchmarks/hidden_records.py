"""Measures effects whose variables have suppressed levels or a few missing values, against the pooled rows.

python -m benchmarks.hidden_records [--first-seed 1] [--studies 40] [--processes 3]

Each study draws its sites, prevalences, effects and hidden records at random. Some hidden counts are 0.
The reference is statsmodels' fit on the pooled complete cases, with an indicator for every level.
"""

import argparse
import math
import warnings
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pandas as pd
import statsmodels.api as sm
from msgspec.structs import astuple
from threadpoolctl import threadpool_limits

from benchmarks.effect_coverage import estimate_effects
from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.results import EffectQuestion
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.simulation.reference import PooledSites

LEVEL_COUNTS = {"flag": 2, "diagnosis": 4, "drug": 2, "agent": 3, "event": 2, "bleed": 2}
DICTIONARY = build_dictionary(
    [Variable(name, "continuous") for name in ("age", "lab", "score")]
    + [
        Variable(name, "binary" if count == 2 else "categorical", tuple(map(str, range(count))))
        for name, count in LEVEL_COUNTS.items()
    ]
)
QUESTIONS = {
    "rare binary confounder": EffectQuestion("drug", "event", ("age", "flag")),
    "rare level of a confounder": EffectQuestion("drug", "score", ("age", "diagnosis")),
    "rare level of the exposure": EffectQuestion("agent", "bleed"),
    "missing outcomes": EffectQuestion("drug", "lab"),
    "missing exposures": EffectQuestion("lab", "drug"),
}


def generate_sites(seed: int) -> list[pd.DataFrame]:
    rng = np.random.default_rng(seed)
    site_count, row_count = rng.integers(4, 9), rng.choice([50_000, 100_000, 200_000])
    rare_count, missing_count = rng.choice([0, 60, 150, 250, 350], 2)
    drug_log_odds, event_log_odds = rng.uniform(-4.4, -1), rng.uniform(-4.4, -1.5)
    confounding, effect, lab_effect = rng.uniform(1, 4), rng.choice([0, 0.5, -0.5]), rng.uniform(-2, 2)

    def generate_site() -> pd.DataFrame:
        def draw_binary(log_odds):
            return rng.logistic(size=row_count) < log_odds

        age = rng.normal(size=row_count)
        flag, is_rare, is_third = rng.random((3, row_count)) < rare_count * rng.uniform(0.6, 1.4) / row_count
        drug = draw_binary(drug_log_odds + 0.3 * age + confounding * (flag | is_rare))
        agent = np.where(is_third, 2, rng.random(row_count) < 0.35)
        is_missing = drug & (rng.random(row_count) < min(missing_count / drug.sum(), 0.4))
        columns = {
            "age": age,
            "lab": np.where(is_missing, np.nan, lab_effect * drug + rng.normal(size=row_count)),
            "score": effect * drug + 0.3 * age + confounding * is_rare + rng.normal(size=row_count),
            "flag": flag,
            "diagnosis": np.where(is_rare, 3, rng.choice(3, row_count, p=[0.6, 0.3, 0.1])),
            "drug": drug,
            "agent": agent,
            "event": draw_binary(event_log_odds + effect * drug + 0.3 * age + confounding * flag),
            "bleed": draw_binary(event_log_odds + effect * (agent == 1) + 1.3 * confounding * is_third),
        }
        return pd.DataFrame(columns).astype(float)

    return [generate_site() for _ in range(site_count)]


def build_table(frame: pd.DataFrame) -> MemoryTable:
    return MemoryTable(
        {
            name: column.fillna(MISSING_CODE).to_numpy(np.uint8)
            if name in LEVEL_COUNTS
            else column.to_numpy(np.float32)
            for name, column in frame.items()
        }
    )


def fit_pooled_rows(pooled: pd.DataFrame, question: EffectQuestion) -> float:
    """Return the coefficient of the exposure, or of its second level."""
    rows = pooled[list(question.names)].dropna()
    regressors = rows.drop(columns=question.outcome)
    level_names = [name for name in regressors if name in LEVEL_COUNTS]
    design = pd.get_dummies(regressors, columns=level_names, drop_first=True, dtype=float)
    model = sm.Logit if question.outcome in LEVEL_COUNTS else sm.OLS
    coefficients = model(rows[question.outcome], sm.add_constant(design)).fit(disp=0).params
    return coefficients[question.exposure + "_1.0" * (question.exposure in LEVEL_COUNTS)]


def iterate_rows(seed: int) -> Iterator[dict]:
    frames = generate_sites(seed)
    tables = {str(index): build_table(frame) for index, frame in enumerate(frames)}
    sites, pooled = PooledSites(DICTIONARY, tables, seed, thread_count=1), pd.concat(frames)
    estimator = EffectEstimator(sites.build_roster()[0], sites)
    for kind, question in QUESTIONS.items():
        expected = fit_pooled_rows(pooled, question)
        for is_fit in (False, True):
            effects = [e for e in estimate_effects(estimator, question, is_fit) if e.measure != "correlation"]
            row = {"seed": seed, "kind": kind, "is_fit": is_fit, "is_refused": float(not effects)}
            if effects:
                bounds = astuple(effects[0].combined)
                _, lower, upper = np.log(bounds) if effects[0].is_ratio else bounds
                row |= {"covers": float(lower <= expected <= upper), "margin": (upper - lower) / 2}
                row |= {"is_unbounded": float(math.isinf(upper - lower))}
            yield row


def measure_study(seed: int) -> list[dict]:
    threadpool_limits(1)
    warnings.simplefilter("ignore")
    return list(iterate_rows(seed))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--studies", type=int, default=40)
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.studies)
    with ProcessPoolExecutor(arguments.processes) as executor:
        frame = pd.DataFrame([row for rows in executor.map(measure_study, seeds) for row in rows])
    statistics = {"is_refused": "sum", "covers": ["count", "mean"], "is_unbounded": "sum", "margin": "median"}
    print(frame.groupby(["is_fit", "kind"]).agg(statistics).round(3).to_string())
    print(f"{frame.covers.mean():.1%} of {frame.covers.count()} intervals cover the pooled estimate")


if __name__ == "__main__":
    main()
