"""The moment test's verdicts on every pair, given a set that separates it unless it is a true edge.

python -m benchmarks.parent_tests SCENARIO [--seeds 1 2] [--no-noise] [--cache DIRECTORY]

No search takes part, so these errors are the test's own. The set is the later variable's district among the
pair's ancestors, with the parents of that district. Derived variables are left out.
"""

import argparse
import tempfile
from collections import Counter, defaultdict
from itertools import combinations
from pathlib import Path

import numpy as np

from benchmarks.answer_cache import CachedSites, add_search_options
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.settings import Thresholds
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.projection import build_mag, list_ancestor_sets
from fedcausal.simulation.synthetic.scenarios import SCENARIOS, get_scenario


def list_keys(model):
    """Return the keys of the true edges, and those of the other pairs that a site holds."""
    structure, names = model.structure, model.node_names
    mag, ancestors = build_mag(structure.parents, structure.latents), list_ancestor_sets(structure.parents)
    parents, spouses, edges, nulls = defaultdict(set), defaultdict(set), [], []
    for cause, effect in mag.directed:
        parents[effect].add(cause)
    for first, second in mag.bidirected:
        spouses[first].add(second)
        spouses[second].add(first)
    held_sets = [set(site.nodes) for site in model.sites]
    for x, y in combinations(sorted(set(structure.observed) - set(structure.derived_inputs)), 2):
        district, frontier, allowed = {y}, {y}, (ancestors[x] | ancestors[y]) - {x}
        while frontier := set().union(*(spouses[node] for node in frontier)) & allowed - district:
            district |= frontier
        given = district.union(*(parents[node] for node in district)) - {x, y}
        if any({x, y} <= held for held in held_sets):
            key = TestKey(*sorted((names[x], names[y])), tuple(sorted(names[node] for node in given)))
            (edges if x in parents[y] | spouses[y] else nulls).append(key)
    return edges, nulls


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS, metavar="SCENARIO")
    parser.add_argument("--no-noise", action="store_true")
    add_search_options(parser, [1, 2])
    options = parser.parse_args()
    for seed in options.seeds:
        model = generate_model(get_scenario(options.scenario), seed)
        tables = {name: model.get_table(name) for name in model.site_names}
        with tempfile.TemporaryDirectory() as temporary_directory:
            noise_seed, directory = None if options.no_noise else seed, Path(temporary_directory)
            sites = CachedSites(
                model.dictionary, tables, noise_seed, options.threads, options.cache or directory
            )
            inspector = Inspector(sites.build_roster()[0], sites, DecidedTests(), options.threads)
            for label, keys in zip(("edges", "nulls"), list_keys(model), strict=True):
                summaries = [test.summary for test in inspector.decide_tests(keys, Thresholds())]
                counts = dict(Counter(summary.verdict for summary in summaries).most_common())
                bound = np.quantile([summary.effect_upper for summary in summaries], 0.9)
                print(f"{options.scenario} {seed} {label}: {counts}; 90% of upper bounds under {bound:.3f}")


if __name__ == "__main__":
    main()
