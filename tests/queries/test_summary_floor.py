"""The floor on the real count, marginal and moment answers, within an epoch and averaged over all epochs."""

import numpy as np
import pytest
from experiments.epochs.count_units import limit_tied_features

from experiments.epochs.prices import BudgetOptions, build_price_table
from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.epochs import Price
from fedcausal.protocol.queries import CountQuery, MarginalQuery, MomentQuery
from fedcausal.protocol.roster import Cohort, NoisePlan
from fedcausal.queries import features
from fedcausal.queries.executor import compute_answers

ROUND_NAMES = {CountQuery(): "count", MarginalQuery(): "marginals", MomentQuery(): "moments"}
# Of the other stages, an answer holds only a norm bound, a gate's decision or quantiles, and not the sums.
RELEASED_STAGES = ("records", "levels", "gram")


def generate_records(variable_count, row_count=300_000):
    prevalences = np.resize([0.05, 0.05, 0.5, 0.2], variable_count)
    return (np.random.default_rng(1).random((row_count, variable_count)) < prevalences).astype(np.uint8)


def measure_information(records, changed_records, price, min_record_count):
    """Return the Fisher information about the change, in floors. Both runs see the same noisy outputs."""
    names = [f"x{index:02d}" for index in range(records.shape[1])]
    definition = ("binary", ("0", "1")) if records.dtype == np.uint8 else ("continuous",)
    dictionary = build_dictionary(Variable(name, *definition) for name in names)
    stages, informations = {}, []

    class ReplayingMechanism(DiscreteGaussianMechanism):
        def add_noise(self, label, exact_sums, **options):
            options |= {"count_unit": 0} if label == "records" else {}
            first_sums, output = stages.setdefault(
                label, (exact_sums, super().add_noise(label, exact_sums, **options))
            )
            if any(stage in label for stage in RELEASED_STAGES):
                informations.append(np.sum(((exact_sums - first_sums) / output[1]) ** 2))
            return output

    def create_mechanism(query):
        round_price = get_round_price(price, ROUND_NAMES[query], min_record_count)
        return ReplayingMechanism(bytes(32), round_price, min_record_count)

    for values in (records, changed_records):
        table, cohort = (
            MemoryTable(dict(zip(names, values.T, strict=True))),
            Cohort("", tuple(names), NoisePlan()),
        )
        compute_answers(table, dictionary, cohort, list(ROUND_NAMES), None, create_mechanism)
    return sum(informations) * min_record_count**2


@pytest.mark.parametrize("variable_count", [2, 40])
@pytest.mark.parametrize(
    ("price", "min_record_count"),
    [
        (Price(0.03125, 0.15625), 10),
        (Price(0.125, 0.625), 10),
        (Price(0.125, 0.625), 50),
        (Price(20, 0.275), 10),
    ],
)
def test_summaries_stay_within_their_share_of_the_floor(variable_count, price, min_record_count):
    records = generate_records(variable_count)
    records[:2] = 0
    records[0, 0] = records[1, 1] = 1

    def measure_share(changed_records, count):
        return (
            measure_information(records, changed_records, price, min_record_count)
            / count**2
            / price.floor_share
        )

    with_cell = records.copy()
    with_cell[:2, 1] = 1, 0
    with_level = records.copy()
    with_level[np.flatnonzero(records[:, 0] == 0)[:2000], 0] = 1
    # These rounds have 49.5% of the export's floor. A total has three more floors in the histograms.
    assert 0 < measure_share(with_cell, 1) <= 0.495
    assert 0 < measure_share(with_level, 2000) <= 0.495
    assert 0 < measure_share(np.vstack([records, records]), len(records)) <= 3.495


@pytest.mark.parametrize("min_record_count", [10, 50])
@pytest.mark.parametrize(
    "shares", [{2: 0.34, 3: 0.33, 1: 0.33}, {1: 0.7, 2: 0.3}, {1: 0.97, 2: 0.03}, {0: 0.95, 5: 0.05}], ids=str
)
def test_continuous_variables_with_few_values_stay_within_the_floor(shares, min_record_count, monkeypatch):
    generator, price = np.random.default_rng(2), Price(0.125, 0.625)
    records = generator.choice(np.float32(list(shares)), (300_000, 8), p=list(shares.values()))
    common, other, *_ = shares
    records[:2] = common
    records[0, 0] = records[1, 1] = other
    with_cell = records.copy()
    with_cell[:2, 1] = other, common
    limit = get_round_price(price, "moments", min_record_count).floor_share
    # The unchanged features exceed the limit. At a `min_record_count` of 10, rho's noise can hide that.
    assert measure_information(records, with_cell, price, 50) > limit
    build_map = features.build_continuous_map

    def build_limited_map(marginal, *arguments):
        return limit_tied_features(build_map(marginal, *arguments), marginal, max_jump=3.0)

    monkeypatch.setattr(features, "build_continuous_map", build_limited_map)
    assert 0 < measure_information(records, with_cell, price, min_record_count) <= limit


@pytest.mark.parametrize("record_count", [100_000, 1_000_000])
def test_average_of_a_lifetime_of_releases_is_as_noisy_as_that_of_five_snapshots(record_count):
    """Every release gives each of 20,000 cells with the least noise that the mechanism permits."""
    table = build_price_table(BudgetOptions(), {}, record_count, 0, 0)
    export_count = round(table.limits["graph"] / table.export_rho)
    exports = [table.export_rho] * export_count + [table.limits["studies"] / 2] * 2
    prices = [*map(table.get_export_price, exports), *[table.fit_allowance] * table.period_count]
    noises, scales = zip(
        *(
            DiscreteGaussianMechanism(bytes([index] * 32), price, 10).add_noise(
                "cells", np.zeros(20_000, np.int64), l2_sensitivity=100, rho_share=1, count_unit=100
            )
            for index, price in enumerate(prices)
        ),
        strict=True,
    )
    average = np.average(noises, axis=0, weights=np.power(scales, -2)) / 100
    assert average.std() == pytest.approx(10 / 5**0.5, rel=0.015)
