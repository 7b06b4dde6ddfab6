"""Checks the effects that `adjust` identifies against every causal graph of four variables.

python -m benchmarks.visible_edges [--rows 20000] [--seed 1]

Each of the 6 pairs has an edge or not, and a hidden common cause or not. The 4,096 linear models have weak
and strong coefficients, and are searched with their causal order as tiers, so that rule R1 applies often.
An effect's bias is that of the population's regression on the stated set.
"""

import argparse
from collections import defaultdict
from itertools import combinations, product

import numpy as np
from msgspec.structs import replace

from fedcausal.effects.adjustment import AdjustmentFinder
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.graph_document import MarkReason
from fedcausal.protocol.settings import Knowledge, SearchSettings
from fedcausal.simulation.reference import PooledSites, run_reference

NAMES = "abcd"
PAIRS = list(combinations(range(len(NAMES)), 2))
DICTIONARY = build_dictionary(Variable(name, "continuous") for name in NAMES)
SETTINGS = SearchSettings(knowledge=Knowledge(tiers=tuple((name,) for name in NAMES)))


def draw_model(pair_states, generator):
    """Return the total effects, by cause and effect, and the covariances."""
    coefficients, error_covariances = np.zeros((len(NAMES),) * 2), np.eye(len(NAMES))
    for pair, (has_edge, is_confounded) in zip(PAIRS, pair_states, strict=True):
        weights = generator.uniform(0.05, 0.9, 3) * generator.choice([-1, 1], 3)
        coefficients[pair] = has_edge * weights[0]
        error_covariances[np.ix_(pair, pair)] += is_confounded * np.outer(weights[1:], weights[1:])
    total_effects = np.linalg.inv(np.eye(len(NAMES)) - coefficients)
    return total_effects, total_effects.T @ error_covariances @ total_effects


def search_model(covariances, row_count, generator):
    rows = generator.multivariate_normal(np.zeros(len(NAMES)), covariances, (2, row_count // 2))
    tables = {
        str(index): MemoryTable(dict(zip(NAMES, np.float32(part.T), strict=True)))
        for index, part in enumerate(rows)
    }
    return run_reference(PooledSites(DICTIONARY, tables, thread_count=1), SETTINGS).graph


def compare_identified_effects(graph, total_effects, covariances):
    """Yield whether each identified effect needs a mark from R1, its slope and its true value."""
    reason = MarkReason("knowledge")
    edges = tuple(replace(edge, source_reason=reason, target_reason=reason) for edge in graph.edges)
    finders = AdjustmentFinder(graph), AdjustmentFinder(replace(graph, edges=edges))
    for cause, effect in PAIRS:
        adjustment, without_r1 = (finder.find_adjustment(NAMES[cause], NAMES[effect]) for finder in finders)
        if adjustment.status == "identified":
            predictors = [cause, *map(NAMES.index, adjustment.given)]
            slopes = np.linalg.solve(
                covariances[np.ix_(predictors, predictors)], covariances[predictors, effect]
            )
            yield without_r1.status != "identified", slopes[0], total_effects[cause, effect]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    groups = defaultdict(list)
    for index, pair_states in enumerate(product(product((0, 1), repeat=2), repeat=len(PAIRS))):
        generator = np.random.default_rng([options.seed, index])
        total_effects, covariances = draw_model(pair_states, generator)
        graph = search_model(covariances, options.rows, generator)
        for needs_r1, *values in compare_identified_effects(graph, total_effects, covariances):
            groups["only by R1" if needs_r1 else "by the bound"].append(values)
    for label, values in sorted(groups.items()):
        slopes, expected = np.array(values).T
        biases = np.abs(slopes - expected) / np.maximum(np.abs(slopes), 1e-6)
        is_reversed = (slopes * expected < 1e-12) & (biases > 0.5)
        print(
            f"Identified {label}: {len(values)}; confounded {np.sum(biases > 1e-6)}, by over half of the "
            f"slope {np.sum(biases > 0.5)}, with no true effect of that sign {is_reversed.sum()}"
        )


if __name__ == "__main__":
    main()
