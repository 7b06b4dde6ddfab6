"""Prints the least share of clear edges that a rule must separate, given the precision of a search's tests.

python -m experiments.separation_limit SIZE [--seeds 1 2 3] [--quarterly]

The rule is an oracle. Its tests are unbiased, have the true set, and have the joint precision of the pair's
moment and family tests. It knows the true effects and the number of pairs without an edge in each class of
pairs, which is the two true tiers and the power for a notable effect. By the Neyman-Pearson lemma, no rule
on those z-scores and classes separates fewer clear edges while it lists as few pairs without an edge.
"""

import argparse
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
from scipy.stats import norm

from benchmarks.clinical.evaluate import QUARTERLY_NOISE_PLAN, parse_size
from benchmarks.clinical.scorer import score_pairs
from experiments.family_method.__main__ import load_study
from fedcausal.discovery.inputs import load_evidence, read_inputs
from fedcausal.discovery.knowledge.constraints import IndexedKnowledge
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.family.verdicts import compute_notable_effect
from fedcausal.independence.verdicts import VerdictRule
from fedcausal.protocol.settings import Knowledge, Thresholds
from fedcausal.simulation.reference import ONE_OFF_NOISE_PLAN, PooledSites

Z_SCORES, Z_STEP = np.linspace(0, 12, 301, retstep=True)


def list_pair_errors(sites):
    """Yield the names of each pair, its standard error, and its notable effect."""
    engine = TestEngine(sites.build_roster()[0], sites)
    inputs = read_inputs(engine, engine.compute_records)
    rule = VerdictRule(len(sites.dictionary.names), engine.compute_records, Thresholds())
    variables = np.flatnonzero(inputs.is_usable).tolist()
    evidence = load_evidence(inputs, rule, IndexedKnowledge(Knowledge(), sites.dictionary), variables)
    errors = {pair: {None: test.error} for pair, test in evidence.moment_tests.items()}
    for test in evidence.tester.run_tests(evidence.parent_keys):
        errors[test.key.pair][test.key.regression] = test.error
    for pair, items in errors.items():
        names = frozenset(evidence.summary.dictionary.names[variable] for variable in pair)
        error = sum(max(item, 1e-6) ** -2 for item in items.values()) ** -0.5
        yield names, error, compute_notable_effect(evidence.summary, *pair)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("size", type=parse_size)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--quarterly", action="store_true")
    options, edge_count = parser.parse_args(), 0
    # By class: the density of the clear edges' absolute z-scores, and the number of pairs without an edge.
    densities, null_counts = defaultdict(float), Counter()
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as directory:
            dictionary, tables, truth = load_study("development", seed, options.size, Path(directory))
            noise_plan = QUARTERLY_NOISE_PLAN if options.quarterly else ONE_OFF_NOISE_PLAN
            pairs = list(list_pair_errors(PooledSites(dictionary, tables, seed, noise_plan)))
        true_pairs = set(map(frozenset, score_pairs(truth, []).true_edges))
        clear_edges = {
            frozenset((edge.cause, edge.effect)): edge for edge in truth.strengths if edge.is_clear
        }
        tiers, edge_count = {node.name: node.tier for node in truth.nodes}, edge_count + len(true_pairs)
        for names, error, notable_effect in pairs:
            key = *sorted(map(tiers.get, names)), int(np.clip(np.log2(notable_effect / error) + 2, 0, 5))
            null_counts[key] += names not in true_pairs
            if names in clear_edges:
                mean = min(clear_edges[names].partial_correlation / error, 9)
                densities[key] += norm.pdf(Z_SCORES - mean) + norm.pdf(Z_SCORES + mean)
    edges = np.concatenate(list(densities.values()))
    nulls = np.concatenate([2 * Z_STEP * norm.pdf(Z_SCORES) * null_counts[key] for key in densities])
    ranks = np.argsort(edges / (nulls + 1e-300))
    separated, listed = (
        edges[ranks].cumsum() / edges.sum(),
        (nulls.sum() - nulls[ranks].cumsum()) / edge_count,
    )
    print(f"With 15% false unresolved pairs, {separated[np.argmax(listed <= 0.15)]:.2%} are separated.")
    print(f"With 1% separated, {listed[np.argmax(separated >= 0.01)]:.1%} are false unresolved pairs.")


if __name__ == "__main__":
    main()
