"""Measures how often the interval of a direct effect's moment test holds the effect of the population.

python -m benchmarks.moment_coverage [--scenarios NAME...] [--rows 10000 ...] [--graphs 4] [--processes 4]

The studies are those of `benchmarks.moment_null`. The population's effect is that of the same test on
other records, 3 million a site, with no privacy noise and no missing values.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np

from benchmarks.moment_null import NULL_SCENARIOS, build_engine, generate_study_model, list_alternative_keys
from fedcausal.citest.verdicts import ThresholdTester
from fedcausal.protocol.settings import Thresholds
from fedcausal.protocol.test_keys import build_batch
from fedcausal.simulation.synthetic.truth import build_truth

POPULATION_ROW_COUNT = 3_000_000


def summarize_direct_effects(model, noise_seed):
    engine = build_engine(model, noise_seed)
    batch = build_batch(list_alternative_keys(build_truth(model)), model.dictionary)
    tester = ThresholdTester(engine.site_variables, engine.compute_records, Thresholds())
    return tester.summarize_tests(batch, model.dictionary)


def count_misses(row_counts, name, seed):
    """Return, for each size: the effects below their intervals, those above them, and all tested effects."""
    model = generate_study_model(name, POPULATION_ROW_COUNT, seed)
    sites = [replace(site, random_missing_rates=[0.0] * len(model.traits)) for site in model.sites]
    population = summarize_direct_effects(replace(model, seed=seed + 1, sites=sites, panels=[]), None)
    counts = []
    for row_count in row_counts:
        tests = summarize_direct_effects(generate_study_model(name, row_count, seed), seed)
        outcomes = [
            (expected.effect < test.effect_lower, expected.effect > test.effect_upper, True)
            for test, expected in zip(tests, population, strict=True)
            if test.site_count and expected.site_count
        ]
        counts.append(np.sum(outcomes, axis=0))
    return counts


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--scenarios", nargs="+", choices=NULL_SCENARIOS, default=NULL_SCENARIOS)
    parser.add_argument("--rows", nargs="+", type=int, default=[10**4, 10**5, 10**6])
    parser.add_argument("--graphs", type=int, default=4)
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
        results = pool.map(partial(count_misses, arguments.rows), *zip(*jobs, strict=True))
        for name in arguments.scenarios:
            totals = np.sum(list(itertools.islice(results, arguments.graphs)), axis=0)
            cells = [
                f"{1 - (below + above) / count:.1%} ({below} below, {above} above, of {count})"
                for below, above, count in totals
            ]
            print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
