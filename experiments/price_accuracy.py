"""Measures what an export's rho and its floor share each cost a search.

python -m experiments.price_accuracy --sites 8 --rows 8000000 --seeds 1 2
"""

import argparse

from benchmarks.clinical.development_generator import Registry
from benchmarks.clinical.scorer import format_table, score_pairs
from fedcausal.ingest.table import load_table
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.roster import NoisePlan
from fedcausal.simulation.reference import PooledSites, run_reference

PRICES = {
    "run": Price(0.125, 0.9),
    "yearly": Price(0.125, 0.625),
    "quarterly, with the yearly floor share": Price(0.03125, 0.625),
    "quarterly": Price(0.03125, 0.15625),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--variables", type=int, default=120)
    parser.add_argument("--sites", type=int, default=8)
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    options = parser.parse_args()
    scores = {label: [] for label in PRICES}
    for seed in options.seeds:
        registry = Registry(seed, options.variables, options.sites, options.rows)
        truth = registry.measure_truth()
        tables = {name: load_table(item) for name, item in registry.tables.items()}
        for label, price in PRICES.items():
            sites = PooledSites(
                registry.dictionary, tables, seed, NoisePlan(price.rho, 10, price.floor_share)
            )
            scores[label].append(score_pairs(truth, run_reference(sites).graph.edges))
        print(f"Up to seed {seed}:\n{format_table(scores)}", flush=True)


if __name__ == "__main__":
    main()
