"""Measures how often the interval of a direct effect's moment test holds the effect of the population.

python -m benchmarks.moment_coverage [--scenarios NAME...] [--rows 10000 ...] [--graphs 8] [--processes 4]

The studies are those of `benchmarks.moment_null`. The population's effect is that of the same test on
other records, 3 million a site, with no privacy noise and no missing values. A cell is the percentage
for the test's interval, then for the sites' 95% intervals. In parentheses is the percentage of intervals
within 0.01 of the effect.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np

from benchmarks.moment_null import NULL_SCENARIOS, build_engine, generate_study_model, list_alternative_keys
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.test_keys import build_batch
from fedcausal.simulation.synthetic.truth import build_truth

POPULATION_ROW_COUNT = 3_000_000


def describe_direct_effects(model, noise_seed):
    """Return the effects by key, and by key and site, each with its interval."""
    engine, keys = build_engine(model, noise_seed), list_alternative_keys(build_truth(model))
    rule = VerdictRule(len(model.dictionary.names), engine.compute_records, Thresholds())
    tests = rule.summarize_tests(build_batch(keys, model.dictionary), model.dictionary)
    return (
        {test.key: test for test in tests if test.site_count},
        {(test.key, site.site): site for test in tests for site in engine.describe_test(test.key).sites},
    )


def count_covered(estimates, population):
    """Return how many intervals hold the effect, how many are within 0.01 of it, and how many there are."""
    distances = [
        max(item.effect_lower - population[key].effect, population[key].effect - item.effect_upper)
        for key, item in estimates.items()
        if key in population
    ]
    return sum(value <= 0 for value in distances), sum(value <= 0.01 for value in distances), len(distances)


def measure_graph(row_counts, name, seed):
    model = generate_study_model(name, POPULATION_ROW_COUNT, seed)
    sites = [replace(site, random_missing_rates=[0.0] * len(model.traits)) for site in model.sites]
    population = describe_direct_effects(replace(model, seed=seed + 1, sites=sites, panels=[]), None)
    studies = (describe_direct_effects(generate_study_model(name, rows, seed), seed) for rows in row_counts)
    return [list(map(count_covered, study, population)) for study in studies]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--scenarios", nargs="+", choices=NULL_SCENARIOS, default=NULL_SCENARIOS)
    parser.add_argument("--rows", nargs="+", type=int, default=[10**4, 10**5, 10**6])
    parser.add_argument("--graphs", type=int, default=8)
    parser.add_argument("--first-seed", type=int, default=30_000)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    jobs = [
        (name, arguments.first_seed + 100 * NULL_SCENARIOS.index(name) + 2 * index)
        for name in arguments.scenarios
        for index in range(arguments.graphs)
    ]
    print("| Scenario | " + " | ".join(f"{rows:,}" for rows in arguments.rows) + " |")
    with ProcessPoolExecutor(arguments.processes) as pool:
        results = pool.map(partial(measure_graph, arguments.rows), *zip(*jobs, strict=True))
        for name in arguments.scenarios:
            totals = np.sum(list(itertools.islice(results, arguments.graphs)), axis=0)
            shares = 100 * totals[:, :, :2] / totals[:, :, 2:]
            cells = ["{:.0f} ({:.0f}) / {:.0f} ({:.0f})".format(*share.ravel()) for share in shares]
            print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
