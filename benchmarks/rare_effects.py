"""Measures the coverage, width and refusal rate of plain `effect`, for outcomes from 0.1% to 50%.

python -m benchmarks.rare_effects [--designs NAME...] [--seeds 101 102 ...]

Each of 6 exposures acts on 5 binary outcomes and on a continuous one. Every outcome is asked about with its
cause and with another exposure, with and without age and sex, which confound the pairs if the seed is odd.
The reference is statsmodels on the pooled rows, with their expected outcomes in place of the drawn ones, so
an interval must cover sampling error too. With heterogeneous effects it uses the mean of their distribution.
"""

import argparse
import re
from collections import defaultdict
from itertools import product
from typing import NamedTuple

import numpy as np
import statsmodels.api as sm
from scipy.special import expit, logit
from threadpoolctl import threadpool_limits

from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.results import EffectQuestion, EffectRefusedError
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.simulation.reference import PooledSites

# The sites' row counts, and the standard deviation of a binary exposure's coefficient between sites.
DESIGNS = {
    "even_12": ([50_000] * 12, 0.0),
    "even_40": ([100_000] * 40, 0.0),
    "uneven_8": (np.geomspace(5_000, 400_000, 8), 0.0),
    "uneven_40": (np.geomspace(8_000, 400_000, 40), 0.0),
    "heterogeneous_20": (np.geomspace(20_000, 300_000, 20), 0.3),
    "million_40": ([1_000_000] * 40, 0.0),
}
DRUG_PREVALENCES = {"drug_0.5%": 0.005, "drug_2%": 0.02, "drug_5%": 0.05, "drug_30%": 0.3}
EXPOSURES = [*DRUG_PREVALENCES, "normal_dose", "skewed_count"]
# The number of an exposure's units that have the effect of one binary exposure.
UNITS = dict.fromkeys(DRUG_PREVALENCES, 1) | {"normal_dose": 16, "skewed_count": 6}
OUTCOME_PREVALENCES = (0.001, 0.005, 0.02, 0.1, 0.5, None)
COEFFICIENTS = (-1.2, -0.4, 0.4, 1.2)
SITE_BASELINES = np.array([-0.3, 0.0, 0.3])
# Rows are counted by site baseline, age, sex and exposure, so that a reference fit is small.
GRID_SHAPE = (len(SITE_BASELINES), 70, 2, 80)


class Outcome(NamedTuple):
    name: str
    cause: str
    # None for a continuous outcome.
    prevalence: float | None
    coefficient: float

    def compute_means(self, baseline_index, age, sex, exposure, coefficient_shift=0.0):
        centered = (exposure - 40.0 * (self.cause == "normal_dose")) / UNITS[self.cause]
        predictor = SITE_BASELINES[baseline_index] + 0.03 * (age - 35) + 0.4 * (sex - 0.5)
        predictor = predictor + (self.coefficient + coefficient_shift) * centered
        return expit(logit(self.prevalence) + predictor) if self.prevalence else predictor


class Question(NamedTuple):
    exposure: str
    outcome: Outcome
    given: tuple[str, ...]
    # By measure. An odds ratio is its logarithm.
    references: dict[str, float]


def draw_study(design, seed):
    """Return the dictionary, the sites' tables and the questions."""
    row_counts, between_deviation = DESIGNS[design]
    generator = np.random.default_rng([seed, list(DESIGNS).index(design)])
    outcomes = [
        Outcome(f"outcome_{index:02d}", cause, prevalence, generator.choice(COEFFICIENTS))
        for index, (cause, prevalence) in enumerate(product(EXPOSURES, OUTCOME_PREVALENCES))
    ]
    tables, counts = {}, {name: np.zeros(GRID_SHAPE) for name in EXPOSURES}
    for site_index, row_count in enumerate(map(int, row_counts)):
        age = (70 * generator.beta(2.5, 2.5, row_count)).astype(int)
        strata = site_index % len(SITE_BASELINES), age, generator.integers(2, size=row_count)
        score = seed % 2 * (0.035 * (age - 35) + 0.4 * (strata[2] - 0.5))
        columns = {
            name: generator.random(row_count) < expit(logit(prevalence) + score)
            for name, prevalence in DRUG_PREVALENCES.items()
        }
        columns["normal_dose"] = generator.normal(40 + 5 * score, 8).round().clip(0, 79)
        columns["skewed_count"] = generator.poisson(generator.gamma(1.5, np.exp(score / 3))).clip(0, 79)
        for name in EXPOSURES:
            np.add.at(counts[name], (*strata, columns[name].astype(int)), 1)
        for outcome in outcomes:
            means = outcome.compute_means(
                *strata, columns[outcome.cause], generator.normal(0, between_deviation)
            )
            columns[outcome.name] = (
                generator.random(row_count) < means if outcome.prevalence else generator.normal(means)
            )
        columns |= {"age": age + 20, "sex": strata[2] == 1}
        tables[f"site_{site_index:02d}"] = MemoryTable(
            {
                name: values.astype(np.uint8 if values.dtype == bool else np.float32)
                for name, values in columns.items()
            }
        )
    dictionary = build_dictionary(
        Variable(name, "binary", ("0", "1")) if values.dtype == bool else Variable(name, "continuous")
        for name, values in columns.items()
    )
    questions = [
        Question(exposure, outcome, given, fit_references(counts, exposure, outcome, bool(given)))
        for outcome in outcomes
        for exposure in (outcome.cause, str(generator.choice([x for x in EXPOSURES if x != outcome.cause])))
        for given in ((), ("age", "sex"))
    ]
    return dictionary, tables, questions


def fit_references(counts, exposure, outcome, is_adjusted):
    means = outcome.compute_means(*np.indices(GRID_SHAPE))
    squares = means**2 + 1
    if exposure != outcome.cause:
        # The exposures are independent given age and sex.
        shares = counts[outcome.cause] / np.maximum(counts[outcome.cause].sum(axis=3, keepdims=True), 1)
        means, squares = (
            np.broadcast_to((shares * values).sum(axis=3, keepdims=True), GRID_SHAPE)
            for values in (means, squares)
        )
    baseline_indices, age, sex, values = cells = np.nonzero(counts[exposure])
    weights, means = counts[exposure][cells], means[cells]
    design = np.column_stack(
        [values, np.eye(len(SITE_BASELINES))[baseline_indices], *[age, sex] * is_adjusted]
    )
    if outcome.prevalence:
        fit = sm.GLM(means, design, sm.families.Binomial(), var_weights=weights).fit()
        return {"odds_ratio": fit.params[0]}
    full, reduced = (sm.WLS(means, design[:, start:], weights).fit() for start in (0, 1))
    explained_share = abs(reduced.ssr - full.ssr) / (reduced.ssr + weights @ (squares[cells] - means**2))
    correlation = {} if is_adjusted else {"correlation": np.sign(full.params[0]) * explained_share**0.5}
    return {"slope": full.params[0]} | correlation


def compare_effects(estimator, design, questions):
    """Yield the groups of each effect, with its bounds and reference, or with None if it is refused."""
    for exposure, outcome, given, references in questions:
        try:
            effects = {
                item.measure: item
                for item in estimator.estimate_effects(EffectQuestion(exposure, outcome.name, tuple(given)))
            }
        except EffectRefusedError:
            effects = {}
        for measure, reference in references.items():
            groups = ["all", f"design {design}", f"exposure {exposure}", f"covariates {len(given)}"]
            groups += ["effect real" if exposure == outcome.cause else "effect null"]
            groups += [f"outcome {outcome.prevalence:5.1%}"] if outcome.prevalence else []
            figures = None
            if effect := effects.get(measure):
                bounds = np.array([effect.combined.lower, effect.combined.upper])
                with np.errstate(divide="ignore"):
                    bounds = np.log(bounds) if measure == "odds_ratio" else bounds
                step = float(match[1]) if (match := re.search(r" per (\S+) units", effect.title)) else 1.0
                figures = np.array([*bounds / step, reference]) * (
                    1 if measure == "correlation" else UNITS[exposure]
                )
            yield [(measure, group) for group in groups], figures


def print_table(comparisons):
    results = defaultdict(list)
    for groups, figures in comparisons:
        for group in groups:
            results[group].append(figures)
    print("| Measure | Group | Asked | Refused | Covered | Unbounded | Median width |\n" + "|---" * 7 + "|")
    for (measure, group), items in sorted(results.items()):
        lower, upper, reference = np.reshape([item for item in items if item is not None], (-1, 3)).T
        print(
            f"| {measure} | {group} | {len(items)} | {1 - len(lower) / len(items):.1%} | "
            f"{np.mean((lower <= reference) & (reference <= upper)):.1%} | "
            f"{np.mean(np.isinf(upper - lower)):.1%} | {np.median(upper - lower):.3f} |"
        )


def compare_study(design, seed):
    dictionary, tables, questions = draw_study(design, seed)
    sites = PooledSites(dictionary, tables, seed, thread_count=1)
    return list(compare_effects(EffectEstimator(sites.build_roster()[0], sites), design, questions))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=list(DESIGNS)[:-1])
    parser.add_argument("--seeds", nargs="+", type=int, default=range(101, 107))
    options = parser.parse_args()
    threadpool_limits(1)
    print_table(row for study in product(options.designs, options.seeds) for row in compare_study(*study))


if __name__ == "__main__":
    main()
