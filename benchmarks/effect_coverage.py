"""Measures how often the intervals of effects in clinical units hold the effect that statsmodels fits.

python -m benchmarks.effect_coverage [--scenarios NAME...] [--rows 100000] [--graphs 4] [--fit]
python -m benchmarks.effect_coverage --study DIRECTORY [--pairs 100] [--no-noise]

A scenario has 6 sites and 12 variables, and every direct effect is adjusted for the child's other parents.
The reference is fitted on sites four times as large, with at least 200,000 records. With --study, the pairs
and 0 to 4 covariates are random, and the reference is fitted on the same records.
Effects are those of plain `effect`, or with --fit those of a fit that takes a year's allowance.
A site's interval should hold its own reference, and the combined one the unweighted mean of those.
"""

import argparse
import warnings
from collections import defaultdict
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.fitted_effects.studies import ALLOWANCE
from fedcausal.effects.estimator import EffectEstimator
from fedcausal.effects.fit import run_fit
from fedcausal.effects.fit_records import FitBudget
from fedcausal.effects.planning import plan_fits
from fedcausal.effects.results import EffectQuestion, EffectRefusedError
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import PooledSites, open_tables
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.truth import build_truth
from testbed.effect_reference import fit_reference, read_columns

SITE_COUNT, VARIABLE_COUNT = 6, 12
SCENARIOS = ["homogeneous", *(f"{name}_shift" for name in ("mean", "scale", "prevalence", "noise", "slope"))]
SCENARIOS += ["missingness_shift", "sign_reversal", "skew", "rare_conditions", "missing_panels"]


def estimate_effects(estimator, question, is_fit):
    try:
        if not is_fit:
            return estimator.estimate_effects(question)
        consortium = estimator.consortium
        budgets = {site.name: FitBudget(ALLOWANCE, ALLOWANCE) for site in consortium.roster.sites}
        return run_fit(plan_fits(consortium, [question], budgets, 1.0)[0], consortium.source).result.effects
    except EffectRefusedError:
        return []


def compare_effects(dictionary, tables, reference_tables, questions, seed, is_fit):
    """Yield (group, estimate, lower, upper, reference), or None for a refusal. A ratio is its logarithm."""
    sites = PooledSites(dictionary, tables, seed, thread_count=1)
    estimator = EffectEstimator(sites.build_summary_roster() if is_fit else sites.build_roster()[0], sites)
    columns = {name: read_columns(table) for name, table in reference_tables.items()}
    for exposure, outcome, given in questions:
        if not (
            effects := estimate_effects(estimator, EffectQuestion(exposure, outcome, tuple(given)), is_fit)
        ):
            yield None
        # The correlation and the first clinical effect.
        for effect in {e.measure: e for e in reversed(effects)}.values():
            convert = np.log if effect.is_ratio else float
            references = [fit_reference(effect, dictionary, columns[row.site]) for row in effect.sites]
            for row, reference in zip(
                [*effect.sites, effect.combined], [*references, np.mean(references)], strict=True
            ):
                if np.isfinite(reference):
                    bounds = map(convert, (row.estimate, row.lower, row.upper))
                    yield (effect.source, effect.measure, row is effect.combined), *bounds, reference


def compare_scenario(name, row_count, seed, is_fit):
    def generate_tables(row_count):
        scenario = get_scenario(
            name, site_count=SITE_COUNT, variable_count=VARIABLE_COUNT, total_row_count=SITE_COUNT * row_count
        )
        model = generate_model(replace(scenario, sites=replace(scenario.sites, size_ratio=1.0)), seed)
        return model, {site: model.get_table(site) for site in model.site_names}

    model, tables = generate_tables(row_count)
    truth = build_truth(model)
    edges = [(x, y) for x, y in truth.dag_edges if {x, y} <= set(truth.variables)]
    questions = [(x, y, [z for z, child in edges if child == y and z != x]) for x, y in edges]
    return compare_effects(
        model.dictionary, tables, generate_tables(max(4 * row_count, 200_000))[1], questions, seed, is_fit
    )


def compare_study(directory, pair_count, seed, has_noise, is_fit):
    study, rng = open_study(directory), np.random.default_rng(seed)
    draws = [
        rng.permutation(study.dictionary.names)[: rng.integers(2, 7)].tolist() for _ in range(pair_count)
    ]
    tables = open_tables(study)
    return compare_effects(
        study.dictionary,
        tables,
        tables,
        [(x, y, z) for x, y, *z in draws],
        seed if has_noise else None,
        is_fit,
    )


def print_coverage(name, comparisons):
    groups, comparisons = defaultdict(list), list(comparisons)
    print(f"{name:<18} {comparisons.count(None)} questions are refused")
    for group, *figures in filter(None, comparisons):
        groups[group].append(figures)
    for (source, measure, is_combined), figures in sorted(groups.items()):
        estimate, lower, upper, reference = np.array(figures).T
        coverage = np.mean((lower <= reference) & (reference <= upper))
        error, margin = np.median(
            abs(np.array([estimate - reference, (upper - lower) / 2]) / reference), axis=1
        )
        print(
            f"{name:<18} {source:<8} {measure:<12} {'combined' if is_combined else 'sites':<9} "
            f"{len(figures):>5} "
            f"intervals, {coverage:6.1%} cover; median error {error:6.1%}, margin {margin:6.1%}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scenarios", nargs="+", default=SCENARIOS)
    parser.add_argument("--rows", type=int, default=100_000, help="records at each site")
    parser.add_argument("--graphs", type=int, default=4)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--study", type=Path)
    parser.add_argument("--pairs", type=int, default=100)
    parser.add_argument("--fit", action="store_true")
    parser.add_argument("--no-noise", action="store_true")
    arguments = parser.parse_args()
    threadpool_limits(1)
    warnings.simplefilter("ignore")
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.graphs)
    if arguments.study:
        comparisons = compare_study(
            arguments.study, arguments.pairs, seeds[0], not arguments.no_noise, arguments.fit
        )
        return print_coverage(arguments.study.name, comparisons)
    for name in arguments.scenarios:
        scenarios = (compare_scenario(name, arguments.rows, seed, arguments.fit) for seed in seeds)
        print_coverage(name, (row for rows in scenarios for row in rows))


if __name__ == "__main__":
    main()
