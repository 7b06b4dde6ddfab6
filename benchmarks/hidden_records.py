"""Measures effects whose variables have suppressed levels or a few missing values, against the pooled rows.

python -m benchmarks.hidden_records [--first-seed 1] [--studies 40] [--processes 3]

Each study draws its sites, prevalences, effects and hidden records at random. Some hidden counts are 0.
It also has a confounder that acts through a threshold, and an event that can occur on day 0.
The reference is statsmodels' fit on the pooled complete cases, with an indicator for every level of a
covariate and for the threshold. For the event it is Cox's model, with Breslow's rule for ties.
A fit leaves out the suppressed levels of an ordinal exposure, and so does its reference.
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
from scipy.optimize import brentq
from threadpoolctl import threadpool_limits

from benchmarks.effect_coverage import estimate_effects
from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.results import EffectQuestion
from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.protocol.dictionary import FollowUp, Variable, build_dictionary
from fedcausal.simulation.reference import PooledSites

LEVEL_COUNTS = {"flag": 2, "diagnosis": 4, "drug": 2, "agent": 3, "event": 2, "bleed": 2}
LEVEL_COUNTS |= {"stage": 4, "grade": 12, "relapse": 2, "statin": 2, "injury": 2, "death": 2}
ORDINAL_NAMES, HORIZON = ("stage", "grade"), 365
DICTIONARY = build_dictionary(
    [Variable(name, "continuous") for name in ("age", "lab", "score", "stay", "egfr")]
    + [
        Variable(
            name,
            "binary" if count == 2 else "ordinal" if name in ORDINAL_NAMES else "categorical",
            tuple(map(str, range(count))),
        )
        for name, count in LEVEL_COUNTS.items()
    ],
    follow_ups=[FollowUp("death", "death_days", HORIZON)],
)
QUESTIONS = {
    "rare binary confounder": EffectQuestion("drug", "event", ("age", "flag")),
    "rare level of a confounder": EffectQuestion("drug", "score", ("age", "diagnosis")),
    "rare level of the exposure": EffectQuestion("agent", "bleed"),
    "missing outcomes": EffectQuestion("drug", "lab"),
    "missing exposures": EffectQuestion("lab", "drug"),
    "rare top level of a trend": EffectQuestion("stage", "stay"),
    "the same, adjusted": EffectQuestion("stage", "stay", ("age",)),
    "rare far levels of a trend": EffectQuestion("grade", "relapse"),
    "threshold of a confounder": EffectQuestion("statin", "injury", ("egfr",)),
    "events on day 0": EffectQuestion("statin", "death"),
}


def generate_sites(seed: int) -> list[pd.DataFrame]:
    rng = np.random.default_rng(seed)
    site_count, row_count = rng.integers(4, 9), rng.choice([50_000, 100_000, 200_000])
    rare_count, missing_count = rng.choice([0, 60, 150, 250, 350], 2)
    drug_log_odds, event_log_odds = rng.uniform(-4.4, -1), rng.uniform(-4.4, -1.5)
    confounding, effect, lab_effect = rng.uniform(1, 4), rng.choice([0, 0.5, -0.5]), rng.uniform(-2, 2)
    trend, tail_effect = rng.choice([0, 0.1, 0.3]), rng.uniform(-2.5, 2.5)
    threshold, day_0_share = rng.uniform(-1.5, 1.5), rng.uniform(0, 0.03)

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
        stage = np.where(is_third, 3, rng.choice(3, row_count, p=[0.7, 0.25, 0.05]))
        grade = np.where(flag, rng.integers(5, 12, row_count), rng.binomial(4, 0.4, row_count))
        egfr = rng.normal(size=row_count)
        is_low = egfr < threshold
        statin = draw_binary(-1.5 + confounding / 2 * is_low)
        ratios = np.exp(effect * statin)
        event_days = np.ceil(rng.exponential(3000 / ratios)) * (rng.random(row_count) > day_0_share * ratios)
        last_days = np.ceil(rng.uniform(30, np.where(statin, 300, 2 * HORIZON))).clip(0, HORIZON)
        columns |= {
            "stage": stage,
            "stay": trend * stage + tail_effect * is_third + 0.3 * age + rng.normal(size=row_count),
            "grade": grade,
            "relapse": draw_binary(event_log_odds + trend * grade.clip(0, 4) + tail_effect * flag),
            "egfr": egfr,
            "is_low": is_low,
            "statin": statin,
            "injury": draw_binary(event_log_odds + 1 + effect * statin + confounding / 3 * is_low),
            "death": event_days <= last_days,
            "death_days": np.minimum(event_days, last_days),
        }
        return pd.DataFrame(columns).astype(float)

    return [generate_site() for _ in range(site_count)]


def build_table(frame: pd.DataFrame) -> MemoryTable:
    return MemoryTable(
        {
            name: column.fillna(MISSING_CODE).to_numpy(np.uint8)
            if name in LEVEL_COUNTS
            else column.to_numpy(np.float32)
            for name, column in frame.drop(columns="is_low").items()
        }
    )


def fit_cox_model(pooled: pd.DataFrame, exposure: str) -> float:
    """Return the log hazard ratio of `death`."""
    days, groups = pooled.death_days.to_numpy(int), pooled[exposure].to_numpy(int)
    events, exits = np.zeros((2, 2, days.max() + 1))
    np.add.at(events, (groups, days), pooled.death)
    np.add.at(exits, (groups, days), 1)
    at_risk = exits[:, ::-1].cumsum(axis=1)[:, ::-1]

    def compute_score(coefficient: float) -> float:
        exposed = at_risk[1] * math.exp(coefficient)
        return events[1].sum() - events.sum(axis=0) @ (exposed / (exposed + at_risk[0]))

    return brentq(compute_score, -5, 5)


def fit_pooled_rows(pooled: pd.DataFrame, question: EffectQuestion) -> float:
    """Return the coefficient of the exposure, or of its second level."""
    if question.outcome == "death":
        return fit_cox_model(pooled, question.exposure)
    rows = pooled[[*question.names, *["is_low"] * ("egfr" in question.given)]].dropna()
    regressors = rows.drop(columns=question.outcome)
    level_names = [name for name in regressors if name in LEVEL_COUNTS and name not in ORDINAL_NAMES]
    design = pd.get_dummies(regressors, columns=level_names, drop_first=True, dtype=float)
    model = sm.Logit if question.outcome in LEVEL_COUNTS else sm.OLS
    coefficients = model(rows[question.outcome], sm.add_constant(design)).fit(disp=0).params
    return coefficients[question.exposure + "_1.0" * (question.exposure in level_names)]


def iterate_rows(seed: int) -> Iterator[dict]:
    frames = generate_sites(seed)
    tables = {str(index): build_table(frame) for index, frame in enumerate(frames)}
    sites, pooled = PooledSites(DICTIONARY, tables, seed, thread_count=1), pd.concat(frames)
    estimator = EffectEstimator(sites.build_roster()[0], sites)
    for kind, question in QUESTIONS.items():
        expected = fit_pooled_rows(pooled, question)
        for is_fit in (False, True):
            if is_fit and (name := question.exposure) in ORDINAL_NAMES:
                released = (
                    frame[cohort.get_marginal(name).level_counts[frame[name].to_numpy(int)] > 0]
                    for frame, cohort in zip(frames, estimator.consortium.cohorts, strict=True)
                )
                expected = fit_pooled_rows(pd.concat(released), question)
            effects = [e for e in estimate_effects(estimator, question, is_fit) if e.measure != "correlation"]
            row = {"seed": seed, "kind": kind, "is_fit": is_fit, "is_refused": float(not effects)}
            if effects:
                if effects[0].measure == "rate_ratio":
                    totals = pooled.groupby(question.exposure)[["death", "death_days"]].sum()
                    reference = float(np.diff(np.log(totals.death / totals.death_days))[0])
                else:
                    reference = expected
                bounds = astuple(effects[0].combined)
                _, lower, upper = np.log(bounds) if effects[0].is_ratio else bounds
                row |= {"covers": float(lower <= reference <= upper), "margin": (upper - lower) / 2}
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
