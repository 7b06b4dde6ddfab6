"""Measures what each bound of the floor for masks and profiles costs a search. See journal/mask-floor.md.

python -m experiments.floor_accuracy registry --seeds 1 2 --variants unchanged masks_only

The variant `unchanged` runs the checkout as it is. The others are the rejected alternatives.
"""

import argparse
import json
import math
from contextlib import ExitStack
from functools import partial
from unittest.mock import patch

import numpy as np

from benchmarks.clinical.development_generator import Registry
from benchmarks.clinical.scorer import score_pairs
from fedcausal.ingest.table import load_table
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.queries import MomentQuery
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries import moment
from fedcausal.queries.profile.answer import COSINE_UNIT
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_harness import Case, build_study, find_errors

PANEL_COUNT, PANEL_SIZE, OTHER_COUNT = 4, 20, 20
PLANS = {"yearly": NoisePlan(0.125, 10, 0.625), "quarterly": NoisePlan(0.03125, 10, 0.15625)}


def bound_adjacent_bins(basis, owner_count):
    return math.sqrt(np.square(np.diff(basis)).sum(axis=0).max()) / COSINE_UNIT


def list_one_group(marginals, selectors, count_deviation):
    """Take all masks as equal, whatever their counts are."""
    groups = moment.mask_floor.list_mask_groups(marginals, selectors, count_deviation)
    return groups._replace(members=groups.members.any(axis=0, keepdims=True))


def protect_with_uniform_noise(gram, deviations, maps, groups, mechanism):
    """Raise the noise of every entry until each mask has the weight 1."""
    limit = deviations.min() * math.sqrt(mechanism.floor_share) / mechanism.min_record_count
    ratio = max(1.0, groups.members.sum(axis=1).max(initial=0) / limit)
    gram += np.random.default_rng(len(gram)).normal(size=len(gram)) * deviations * math.sqrt(ratio**2 - 1)
    result = moment.copies.protect_copies(gram, ratio * deviations, maps, groups, mechanism)
    return result._replace(noise_ratio=ratio * result.noise_ratio)


MASKS_ONLY = {"profile.release._bound_bin_change": bound_adjacent_bins}
VARIANTS = {
    "unchanged": {},
    "masks_only": MASKS_ONLY,
    "one_group": MASKS_ONLY | {"moment.kind.list_mask_groups": list_one_group},
    "all_owners": {"profile.release.bound_copy_count": lambda answer, owners, counts: len(owners)},
    "all_selectors": MASKS_ONLY | {"moment.copies.exclude_selectors": lambda groups, *_: groups},
    "uniform_noise": MASKS_ONLY | {"moment.noisy_gram.protect_copies": protect_with_uniform_noise},
}


def build_panel_case(seed):
    """Return a linear DAG whose four panels are each missing as a whole, more often at a higher `other00`."""
    generator = np.random.default_rng(seed)
    names = [f"other{index:02}" for index in range(OTHER_COUNT)]
    names += [f"panel{panel}_{index:02}" for panel in range(PANEL_COUNT) for index in range(PANEL_SIZE)]
    slopes = {
        name: {
            str(parent): generator.choice([-1, 1]) * generator.uniform(0.1, 0.4)
            for parent in generator.choice(names[:index], min(index, generator.integers(1, 3)), replace=False)
        }
        for index, name in enumerate(names)
    }
    thresholds = {name: generator.uniform(0, 1.8) for name in names[1:] if generator.random() < 0.5}
    missing_logits = generator.uniform(-3.0, 1.2, PANEL_COUNT)

    def generate_columns(rng, row_count, site_index):
        columns, scores = {}, {}
        for name in names:
            values = rng.normal(size=row_count) + sum(
                slope * scores[parent] for parent, slope in slopes[name].items()
            )
            columns[name] = values = 1.0 * (values > thresholds[name]) if name in thresholds else values
            scores[name] = (values - values.mean()) / values.std()
        for panel, logit in enumerate(missing_logits):
            is_missing = rng.logistic(size=row_count) < logit + 0.5 * scores["other00"]
            for index in range(PANEL_SIZE):
                columns[f"panel{panel}_{index:02}"][is_missing] = np.nan
        return columns

    edges = " ".join(f"{parent}>{name}" for name in names for parent in slopes[name])
    return Case(generate_columns, edges, dict.fromkeys(thresholds, ("binary", 2)))


def build_season_case(seed):
    """Return a date and three flat variables, which own profiles, and 40 diagnoses, half of them seasonal."""
    generator = np.random.default_rng(seed)
    logits, phases = generator.uniform(-4, 0, 40), generator.uniform(0, 2 * np.pi, 40)
    amplitudes = generator.uniform(0.1, 0.6, 40) * (np.arange(40) < 20)

    def generate_columns(rng, row_count, site_index):
        dates = rng.integers(18_000, 19_826, row_count).astype(float)
        columns = {"date": dates} | {f"flat{index}": rng.random(row_count) for index in range(3)}
        for index, (logit, phase, amplitude) in enumerate(zip(logits, phases, amplitudes, strict=True)):
            season = amplitude * np.sin(2 * np.pi * dates / 365.25 + phase)
            columns[f"diagnosis{index:02}"] = rng.logistic(size=row_count) < logit + season
        return columns

    return Case(
        generate_columns, " ".join(f"date>diagnosis{index:02}" for index in range(20)), dates=("date",)
    )


def load_case(build_case, seed, site_count, row_count):
    case = build_case(seed)

    def score_graph(graph):
        errors = find_errors(case, graph)
        adjacent_count = sum(edge.status == "adjacent" for edge in graph.edges)
        return {"true_adjacent": adjacent_count - len(errors.get("false", ()))} | {
            kind: len(errors.get(kind, ())) for kind in ("false", "missed", "unresolved", "wrong_marks")
        }

    return *build_study(case, [row_count // site_count] * site_count, seed), score_graph


def load_registry(seed, site_count, row_count):
    registry = Registry(seed, 120, site_count, row_count)
    truth = registry.measure_truth(300_000)

    def score_graph(graph):
        return {name: len(pairs) for name, pairs in vars(score_pairs(truth, graph.edges)).items()}

    return (
        registry.dictionary,
        {name: load_table(item) for name, item in registry.tables.items()},
        score_graph,
    )


STUDIES = {
    "registry": load_registry,
    "panels": partial(load_case, build_panel_case),
    "seasons": partial(load_case, build_season_case),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("study", choices=STUDIES)
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--price", choices=PLANS, default="yearly")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--variants", choices=VARIANTS, nargs="+", default=["unchanged"])
    options = parser.parse_args()
    for seed in options.seeds:
        dictionary, tables, score_graph = STUDIES[options.study](seed, options.sites, options.rows)
        for variant in options.variants:
            with ExitStack() as stack:
                for target, value in VARIANTS[variant].items():
                    stack.enter_context(patch(f"fedcausal.queries.{target}", value))
                sites = PooledSites(dictionary, tables, seed, PLANS[options.price], thread_count=1)
                score = score_graph(run_reference(sites).graph)
            answers = [decode_arrays(item[MomentQuery()]) for item in sites.bodies.values()]
            score["noise"] = np.mean([item["noise_deviation"][0] for item in answers])
            score["mask_ratio"] = np.mean([np.max(item.get("mask_noise_ratios", 1)) for item in answers])
            print(json.dumps({"study": options.study, "seed": seed, "variant": variant} | score), flush=True)


if __name__ == "__main__":
    main()
