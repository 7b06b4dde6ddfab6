"""The profile answer: its sums, its sensitivity, its gate and its floor."""

from functools import cache

import numpy as np
import pytest

from fedcausal.ingest.table import MISSING_CODE, MemoryTable
from fedcausal.privacy.round_prices import get_round_price
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.encoding import encode_arrays
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.queries import ProfileQuery
from fedcausal.protocol.roster import Cohort, NoisePlan
from fedcausal.queries.profile.answer import BIN_COUNT, COSINE_UNIT, decode_profiles, get_cosine_basis
from fedcausal.queries.registry import check_answer
from tests.queries.replay import answer_summaries, compare_stages

ROW_COUNT, DAY_COUNT = 200_000, 3650
DICTIONARY = build_dictionary(
    [
        *(Variable(name, "continuous") for name in ("born", "day", "dose", "early", "lab", "score")),
        *(Variable(name, "binary", ("0", "1")) for name in ("flu", "rare", "unused")),
    ],
    dates=["born"],
)


def compute_season(days):
    return np.cos(2 * np.pi * days / 365)


@cache
def generate_columns():
    generator = np.random.default_rng(0)
    days = generator.uniform(0, DAY_COUNT, ROW_COUNT)
    is_early = np.arange(ROW_COUNT) < 20_000
    columns = {
        "born": generator.normal(0, 2000, ROW_COUNT).round(),
        "day": np.where(is_early, np.nan, days),
        "dose": generator.choice([10.0, 20.0], ROW_COUNT),
        # Nine records have both it and `day`.
        "early": np.where(np.arange(ROW_COUNT) < 20_009, generator.normal(size=ROW_COUNT), np.nan),
        "lab": generator.normal(0.5 * compute_season(days)),
        "score": generator.normal(size=ROW_COUNT),
    }
    return {name: values.astype(np.float32) for name, values in columns.items()} | {
        "flu": (generator.random(ROW_COUNT) < 0.2 + 0.1 * compute_season(days)).astype(np.uint8),
        "rare": (generator.random(ROW_COUNT) < 0.01).astype(np.uint8),
    }


@cache
def get_answer():
    return answer_summaries(MemoryTable(generate_columns()), DICTIONARY)["profiles"]


def get_profiles():
    profiles = decode_profiles(DICTIONARY, sorted(generate_columns()), get_answer())
    return {DICTIONARY.names[index]: profile for index, profile in profiles.items()}


def test_dates_and_flat_variables_without_ties_have_profiles():
    assert list(get_profiles()) == ["born", "day"]


def test_profile_gives_the_correlation_of_each_variable_with_a_season():
    profile, columns = get_profiles()["day"], generate_columns()
    shape = np.sqrt(2) * compute_season(profile.bin_centers)
    assert profile.row_counts.sum() == pytest.approx(180_000, rel=0.02)
    for name in ("flu", "lab", "rare", "score"):
        index = DICTIONARY.get_index(name)
        expected = np.corrcoef(compute_season(columns["day"][20_000:]), columns[name][20_000:])[0, 1]
        margin = 4 * profile.noises[index] * np.sqrt(BIN_COUNT) / 180_000 + 0.05 * abs(expected)
        assert shape @ profile.sums[:, index] / 180_000 == pytest.approx(expected, abs=margin)


def test_stated_noise_is_that_of_the_coefficients():
    profile, index = get_profiles()["day"], DICTIONARY.get_index("rare")
    coefficients = get_cosine_basis(80)[1:] @ profile.sums[:, index] / COSINE_UNIT
    assert coefficients.std() == pytest.approx(
        np.hypot(profile.noises[index], np.sqrt(180_000 / BIN_COUNT)), rel=0.2
    )


def test_variable_that_few_of_the_owners_records_have_is_not_released():
    profiles, indices = get_profiles(), [DICTIONARY.get_index(name) for name in ("early", "unused")]
    assert not profiles["day"].sums[:, indices].any() and not profiles["day"].observed_shares[indices].any()
    assert profiles["born"].observed_shares[indices] == pytest.approx([0.1, 0], abs=0.01)


def test_answer_ignores_the_order_of_rows_the_blocks_and_the_threads():
    order = np.random.default_rng(1).permutation(ROW_COUNT)
    table = MemoryTable({name: values[order] for name, values in generate_columns().items()}, 9973)
    answer = answer_summaries(table, DICTIONARY, thread_count=2)["profiles"]
    assert encode_arrays(answer) == encode_arrays(get_answer())


@pytest.mark.parametrize("value", [3e38, -3e38, 0.0, np.nan, 1234.5])
def test_one_record_changes_no_stage_by_more_than_its_sensitivity(value):
    columns, level = generate_columns(), MISSING_CODE if np.isnan(value) else 1
    neighbour = {
        name: np.append(values, values.dtype.type(level if values.dtype == np.uint8 else value))
        for name, values in columns.items()
    }
    changes = compare_stages(MemoryTable(columns), MemoryTable(neighbour), DICTIONARY)
    ratios = {key: np.linalg.norm(item.difference) / item.sensitivity for key, item in changes.items()}
    assert max(ratios.values()) <= 1
    if abs(value) > 1e30:
        assert ratios["profiles", "sums"] > 0.7


@pytest.mark.parametrize(("year_count", "frequency_count"), [(20, 80), (45, 120)])
def test_date_has_the_frequencies_of_its_seasons(year_count, frequency_count):
    generator = np.random.default_rng(3)
    days = generator.uniform(0, 365 * year_count, 100_000).astype(np.float32)
    table = MemoryTable({"born": days, "lab": generator.normal(compute_season(days)).astype(np.float32)})
    answer = answer_summaries(table, DICTIONARY)["profiles"]
    [profile] = decode_profiles(DICTIONARY, table.variable_names, answer).values()
    assert answer["coefficients"].shape[1] == frequency_count
    assert compute_season(profile.bin_centers) @ profile.sums[:, DICTIONARY.get_index("lab")] > 0.25 * 100_000


@pytest.mark.parametrize("copy_count", [0, 5])
@pytest.mark.parametrize(
    "noise_plan", [NoisePlan(), NoisePlan(0.03125, 50, 0.15625), NoisePlan(20, 10, 0.275)]
)
def test_cell_of_a_bin_and_a_level_keeps_the_floor(noise_plan, copy_count):
    generator, names = np.random.default_rng(2), ["flu", *(f"flu{index}" for index in range(copy_count))]
    days, levels = generator.uniform(0, 128, ROW_COUNT).astype(np.float32), generator.random(ROW_COUNT) < 0.05
    dictionary = build_dictionary(
        [Variable("day", "continuous"), *(Variable(name, "binary", ("0", "1")) for name in names)]
    )

    def create_table():
        return MemoryTable({"day": days.copy()} | dict.fromkeys(names, levels.astype(np.uint8)))

    table, changes = create_table(), []
    [bin_edges] = np.linspace(
        *answer_summaries(table, dictionary, noise_plan)["profiles"]["ranges"].T, BIN_COUNT + 1
    ).T
    days[:200] = np.repeat(bin_edges[60] + np.array([-0.01, 0.01]), 100)
    for first_levels in ([0, 1], [1, 0]):
        levels[:200] = np.repeat(first_levels, 100)
        changes.append(compare_stages(table, create_table(), dictionary, noise_plan)["profiles", "sums"])
    difference = (changes[0].difference - changes[1].difference) / (100 * changes[0].deviation)
    information = np.square(get_cosine_basis(80) @ difference / COSINE_UNIT).sum()
    price = get_round_price(noise_plan.price, "profiles", noise_plan.min_record_count)
    assert 0.3 < information * noise_plan.min_record_count**2 / price.floor_share <= 1


@pytest.mark.parametrize(
    ("name", "change"),
    [
        ("owners", lambda array: array[::-1]),
        ("owners", lambda array: array + 100),
        ("owners", lambda array: np.array([0, 4])),
        ("ranges", lambda array: array[:, ::-1]),
        ("coefficients", lambda array: array * np.float32("nan")),
        ("coefficients", lambda array: array[:, 1:]),
        ("units", lambda array: 0 * array),
    ],
)
def test_malformed_answer_is_rejected(name, change):
    cohort, arrays = Cohort("", tuple(sorted(generate_columns())), NoisePlan()), get_answer()
    with pytest.raises(InputError, match=name):
        check_answer(cohort, DICTIONARY, ProfileQuery(), {**arrays, name: change(arrays[name])})
