"""The floor on the real summaries of one export, and averaged over all epochs."""

import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.privacy.mechanism import DiscreteGaussianMechanism
from fedcausal.privacy.prices import BudgetOptions, build_price_table
from fedcausal.privacy.round_prices import ROUND_SHARES, get_round_price
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.epochs import SUMMARY_ROUNDS, Price
from fedcausal.protocol.roster import NoisePlan
from fedcausal.queries.features import FEATURE_UNIT, build_feature_maps
from fedcausal.queries.marginal.answer import decode_marginals
from fedcausal.queries.moment.copies import count_copies
from tests.queries.replay import answer_summaries, compare_stages

# Of the other stages, an answer holds only a norm bound, a gate's decision or quantiles, and not the sums.
RELEASED_STAGES = ("records", "levels", "gram")
SUMMARY_SHARE = sum(ROUND_SHARES[name].floor_share for name in SUMMARY_ROUNDS)


def generate_records(variable_count, row_count=300_000):
    prevalences = np.resize([0.05, 0.05, 0.5, 0.2], variable_count)
    return (np.random.default_rng(1).random((row_count, variable_count)) < prevalences).astype(np.uint8)


def measure_information(records, changed_records, price, min_record_count):
    """Return the Fisher information about the change, in floors."""
    names = [f"x{index:02d}" for index in range(records.shape[1])]
    definition = ("binary", ("0", "1")) if records.dtype == np.uint8 else ("continuous",)
    changes = compare_stages(
        *(MemoryTable(dict(zip(names, values.T, strict=True))) for values in (records, changed_records)),
        build_dictionary(Variable(name, *definition) for name in names),
        NoisePlan(price.rho, min_record_count, price.floor_share),
    )
    return min_record_count**2 * sum(
        np.square(change.difference / change.deviation).sum()
        for (_, label), change in changes.items()
        if label.startswith(RELEASED_STAGES)
    )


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
    # A total has three more floors in the histograms.
    assert 0 < measure_share(with_cell, 1) <= SUMMARY_SHARE
    assert 0 < measure_share(with_level, 2000) <= SUMMARY_SHARE
    assert 0 < measure_share(np.vstack([records, records]), len(records)) <= 3 + SUMMARY_SHARE


def test_level_keeps_the_floor_beside_many_incomplete_variables():
    """A mask is not centered, so each one's products repeat the count of every other variable's level."""
    records = generate_records(30, 100_000)
    records[:, 1:][np.random.default_rng(4).random((100_000, 29)) < 0.45] = MISSING_CODE
    with_level, price = records.copy(), Price(20, 0.275)
    with_level[np.flatnonzero(records[:, 0] == 0)[:2000], 0] = 1
    assert (
        0 < measure_information(records, with_level, price, 10) / 2000**2 / price.floor_share <= SUMMARY_SHARE
    )


def test_released_counts_of_a_continuous_variable_have_the_floors_noise():
    """The bins that stay at the site have less."""
    plan, names = NoisePlan(0.125, 10, 0.2), ("x", "y")
    dictionary, errors = build_dictionary(Variable(name, "continuous") for name in names), []
    for seed in range(40):
        values = np.random.default_rng(seed).normal(size=10_000).astype(np.float32)
        values[: 6000 + seed], values[-2000 - seed :] = 0, np.nan
        answer = answer_summaries(MemoryTable(dict.fromkeys(names, values)), dictionary, plan)["marginals"]
        errors.append([answer["zero_counts"][0] - 6000 - seed, answer["missing_counts"][1] - 2000 - seed])
    floor_deviation = 10 / get_round_price(plan.price, "marginals", 10).floor_share ** 0.5
    assert np.std(errors) == pytest.approx(floor_deviation, rel=0.2)


def measure_moment_share(shares, row_count, min_record_count):
    """Return the used part of the moments' floor share. The first two values of `shares` are neighbours."""
    generator, price = np.random.default_rng(2), Price(0.125, 0.625)
    records = generator.choice(np.float32(list(shares)), (row_count, 8), p=list(shares.values()))
    common, other, *_ = shares
    records[:2] = common
    records[0, 0] = records[1, 1] = other
    with_cell = records.copy()
    with_cell[:2, 1] = other, common
    limit = get_round_price(price, "moments", min_record_count).floor_share
    return measure_information(records, with_cell, price, min_record_count) / limit


TIED_SHARES = [
    {2: 0.34, 3: 0.33, 1: 0.33},
    {1: 0.7, 2: 0.3},
    {1: 0.97, 2: 0.03},
    {0: 0.95, 5: 0.05},
    {1: 0.95, 9: 0.05},
    {1: 0.84, -3: 0.16},
    {1: 0.99, 2: 0.01},
    {0: 0.7, 1: 0.1, 2: 0.1, 9: 0.1},
    {2: 0.1, 9: 0.1, 0: 0.7, 1: 0.1},
]
ISOLATED_VALUE = {3: 0.3, 9: 0.02, 1: 0.3, 2: 0.38}


@pytest.mark.parametrize("shares", [*TIED_SHARES, ISOLATED_VALUE], ids=str)
@pytest.mark.parametrize("min_record_count", [10, 50])
def test_continuous_variables_with_few_values_stay_within_the_floor(min_record_count, shares):
    assert 0 < measure_moment_share(shares, 300_000, min_record_count) <= 1


@pytest.mark.parametrize("shares", TIED_SHARES, ids=str)
def test_few_values_of_a_small_cohort_stay_within_the_floor(shares):
    """The count gate may suppress the variables."""
    assert measure_moment_share(shares, 10_000, 10) <= 1


@pytest.mark.parametrize("row_count", [2500, 5000, 10_000, 30_000])
@pytest.mark.parametrize(
    "shares", [ISOLATED_VALUE, {5: 0.1, 30: 0.02, 1: 0.2, 2: 0.3, 3: 0.2, 4: 0.18}], ids=str
)
def test_isolated_value_of_a_small_cohort_stays_within_the_floor(shares, row_count):
    assert max(measure_moment_share(shares, row_count, count) for count in (10, 50)) <= 1


@pytest.mark.parametrize(("x_count", "y_count", "share"), [(8, 1, 0.03), (3, 3, 0.03), (20, 2, 0.4)])
def test_copies_of_a_variable_give_a_cell_no_more_precision_and_keep_their_noise(x_count, y_count, share):
    """Each copy of x and each of y gives the count of x = y = 1. The other variables are no copies."""
    x, y, *others = (np.random.default_rng(3).random((8, 200_000)) < share).astype(np.uint8)
    columns = {f"x{index:02}": x for index in range(x_count)} | {f"y{index}": y for index in range(y_count)}
    columns |= {f"z{index}": values for index, values in enumerate(others)}
    dictionary = build_dictionary(Variable(name, "binary", ("0", "1")) for name in columns)
    answers = answer_summaries(MemoryTable(columns), dictionary)
    answer, marginals = answers["moments"], decode_marginals(dictionary.variables, answers["marginals"])
    expected_counts = {name: x_count if name < "y" else y_count for name in columns if name < "z"}
    assert count_copies(dictionary.names, answer, set(columns)) == {
        name: count for name, count in expected_counts.items() if count > 1
    }
    assert (answer["feature_scales"][-len(others) :] == 1).all()
    tables = np.array(
        [item.table[0, :2] / FEATURE_UNIT for item in build_feature_maps(marginals, answers["marginals"])]
    )
    tables *= answer["feature_scales"][:, None]
    squared_jumps, deviation = np.square(tables[:, 1] - tables[:, 0]), answer["noise_deviation"][0]
    information = (
        squared_jumps[:x_count].sum() * squared_jumps[x_count : x_count + y_count].sum() / deviation**2
    )
    assert information <= 1.0001 * get_round_price(NoisePlan().price, "moments", 10).floor_share / 10**2
    features = np.array([np.ones(len(x)), *map(np.take, tables, columns.values())])
    rows, entry_columns = np.tril_indices(len(features), -1)
    errors = (
        answer["gram"][rows * (rows + 1) // 2 + entry_columns] - (features @ features.T)[rows, entry_columns]
    )
    assert errors.std() == pytest.approx(deviation, rel=0.2)


@pytest.mark.parametrize("incomplete_count", [1, 4, 20])
def test_masks_of_variables_that_are_missing_together_give_a_cell_no_more_precision(incomplete_count):
    """Each mask repeats the count of the records that have y = 1 and are outside the subgroup."""
    generator, plan = np.random.default_rng(5), NoisePlan(2.0)
    selector, y = (generator.random((2, 100_000)) < [[0.3], [0.03]]).astype(np.uint8)
    columns = {"selector": selector, "y": y} | {
        f"z{index:02}": np.where(selector, generator.normal(size=100_000), np.nan).astype(np.float32)
        for index in range(incomplete_count)
    }
    dictionary = build_dictionary(
        Variable(name, "continuous") if name > "z" else Variable(name, "binary", ("0", "1"))
        for name in columns
    )
    answers = answer_summaries(MemoryTable(columns), dictionary, plan)
    answer, marginals = answers["moments"], decode_marginals(dictionary.variables, answers["marginals"])
    jumps = [
        np.ptp(item.table[0, :2]) / FEATURE_UNIT
        for item in build_feature_maps(marginals, answers["marginals"])[:2]
    ]
    jumps *= answer["feature_scales"][:2]
    deviation, ratios = answer["noise_deviation"][0], answer["mask_noise_ratios"][2:]
    information = (jumps[0] ** 2 + (ratios**-2).sum()) * jumps[1] ** 2 / deviation**2
    assert information <= 1.0001 * get_round_price(plan.price, "moments", 10).floor_share / 10**2
    # The masks' products with each other and with the intercept are all one count.
    if incomplete_count == 20:
        masks = 2 + np.cumsum(answer["feature_counts"][2:].astype(int) + 1)
        rows, entry_columns = (masks[indices] for indices in np.tril_indices(len(masks), -1))
        assert answer["gram"][rows * (rows + 1) // 2 + entry_columns].std() == pytest.approx(
            deviation * ratios.mean() ** 2, rel=0.2
        )


@pytest.mark.parametrize("record_count", [100_000, 1_000_000])
def test_average_of_a_lifetime_of_releases_is_as_noisy_as_that_of_five_snapshots(record_count):
    """Every release gives each of 20,000 cells with the least noise that the mechanism permits."""
    table = build_price_table(BudgetOptions(), {}, record_count, 0, 0)
    export_count = round(table.limits["graph"] / table.export_rho)
    exports = [table.export_rho] * export_count + [table.limits["studies"] / 2] * 2
    prices = [*map(table.get_export_price, exports), *[table.fit_allowance] * table.options.year_count]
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
