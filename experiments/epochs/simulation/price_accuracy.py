"""Measures what an export's rho and the cumulative floor each cost the moment-based search.

    python -m experiments.epochs.simulation.price_accuracy --sites 8 --rows 8000000 --seeds 1 2

Only the count, the marginals and the moments get the new prices. Tables and regressions keep their own.
"""

import argparse
from contextlib import ExitStack
from unittest.mock import patch

from benchmarks.clinical.development_generator import Registry
from benchmarks.clinical.scorer import format_table, score_pairs
from experiments.epochs.count_units import limit_tied_features
from experiments.epochs.prices import FLOOR_SHARE_PER_RHO
from fedcausal.ingest.table import load_table
from fedcausal.privacy.keys import SiteKeys
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.epochs import Price, Round
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery, compute_query_id
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries import features
from fedcausal.simulation import reference
from fedcausal.site.publication.answering import MechanismFactory, create_keyed_factory

ROUND_NAMES: dict[object, Round] = {
    CountQuery(): "count",
    MarginalQuery(): "marginals",
    MomentQuery(): "moments",
}
# The moments have 4.9 floors for each unit of rho, where they had 16.3. The floor's noise grows with the
# square of `max_jump`, so this factor on it restores the balance with the noise that rho requires.
MAX_JUMP_FACTOR = (4.9 / 16.3) ** 0.25
VARIANTS = [
    (0.125, "separate"),
    (0.125, "cumulative, lower max_jump"),
    (0.03125, "separate"),
    (0.03125, "cumulative"),
    (0.03125, "cumulative, lower max_jump"),
    (0.125, "cumulative, lower max_jump, tied values"),
    (0.03125, "cumulative, lower max_jump, tied values"),
]


def create_floored_factory(keys: SiteKeys) -> MechanismFactory:
    def create_mechanism(cohort, query, rho):
        if query not in ROUND_NAMES:
            return create_keyed_factory(keys)(cohort, query, rho)
        export_price = Price(1, FLOOR_SHARE_PER_RHO).scale_by(cohort.noise_plan.search_rho)
        price = get_round_price(export_price, ROUND_NAMES[query], 10)
        price = Price(price.rho, 1.0) if query == CountQuery() else price
        return DiscreteGaussianMechanism(
            keys.derive_noise_key(cohort.cohort_id, compute_query_id(query)), price, 10
        )

    return create_mechanism


def patch_floor(variant: str, variable_count: int) -> ExitStack:
    stack, build_map = ExitStack(), features._build_discrete_map

    def build_scaled_map(marginal, basis_size, max_jump, weight):
        return build_map(marginal, basis_size, MAX_JUMP_FACTOR * max_jump, weight)

    def build_tied_map(marginal, *arguments):
        max_jump = MAX_JUMP_FACTOR * max(3.0, 0.22 * (1 + 1.7 * variable_count)) ** 0.5
        return limit_tied_features(build_continuous_map(marginal, *arguments), marginal, max_jump)

    build_continuous_map = features.build_continuous_map
    if "tied" in variant:
        stack.enter_context(patch.object(features, "build_continuous_map", build_tied_map))
    if "cumulative" in variant:
        stack.enter_context(patch.object(reference, "create_keyed_factory", create_floored_factory))
    if "max_jump" in variant:
        stack.enter_context(patch.object(features, "_build_discrete_map", build_scaled_map))
    return stack


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--variables", type=int, default=120)
    parser.add_argument("--sites", type=int, default=8)
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    options = parser.parse_args()
    scores = {f"rho {rho}, {variant}": [] for rho, variant in VARIANTS}
    for seed in options.seeds:
        registry = Registry(seed, options.variables, options.sites, options.rows)
        truth, tables = (
            registry.measure_truth(),
            {name: load_table(item) for name, item in registry.tables.items()},
        )
        for rho, variant in VARIANTS:
            with patch_floor(variant, options.variables):
                sites = reference.PooledSites(registry.dictionary, tables, seed, NoisePlan(rho))
                scores[f"rho {rho}, {variant}"].append(
                    score_pairs(truth, reference.run_reference(sites).graph.edges)
                )
        print(f"Up to seed {seed}:\n{format_table(scores)}", flush=True)


if __name__ == "__main__":
    main()
