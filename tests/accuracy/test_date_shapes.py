"""Effects of a date whose range, density or shape differs between sites."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.discovery.pipeline import build_graph
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.inspection import Inspector
from fedcausal.protocol.graph_document import TestKey as Key
from fedcausal.protocol.plans import build_roster
from fedcausal.protocol.roster import NoisePlan
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, build_study, find_errors, search_case

LAST_DAY, DAYS_PER_YEAR, EFFECTS = 19_460, 365.25, "abcd"
EDGES = " ".join(f"day>{name}" for name in EFFECTS)
QUARTERLY_NOISE_PLAN = NoisePlan(0.03125, floor_share=0.15625)


def compute_season(days, site_index):
    return 0.5 * np.cos(2 * np.pi * days / DAYS_PER_YEAR)


def compute_local_wave(days, site_index):
    return 1.2 * np.exp(-(((days - 18_350 - 150 * site_index) / 40) ** 2) / 2)


def draw_days(rng, row_count, year_count, last_day=LAST_DAY):
    return rng.uniform(last_day - year_count * DAYS_PER_YEAR, last_day, row_count)


def create_case(draw_site_days, compute_means=compute_season, is_date=True, unrelated_count=0):
    def generate_columns(rng, row_count, site_index):
        days = np.floor(draw_site_days(rng, row_count, site_index))
        columns = {name: add_noise(rng, compute_means(days, site_index)) for name in EFFECTS}
        unrelated = {f"other{index}": rng.normal(size=row_count) for index in range(unrelated_count)}
        return {"day": days} | columns | unrelated

    return Case(generate_columns, EDGES, dates=("day",) * is_date)


def list_errors(case, graph):
    """Return the wrong claims, and the true edges that are unresolved."""
    return [item for items in find_errors(case, graph).values() for item in items if "no edge" not in item]


@pytest.mark.parametrize("is_date", [True, False])
def test_season_is_adjusted_for_over_the_whole_range_of_each_site(is_date):
    case = create_case(lambda rng, count, index: draw_days(rng, count, 15 - 2 * index), is_date=is_date)
    assert find_errors(case, search_case(case, (200_000,) * 6).graph) == {}


@pytest.mark.parametrize(("growth_factor", "is_date"), [(1.15, False), (1.15, True), (2.0, True)])
def test_season_is_adjusted_for_in_the_years_with_few_admissions(growth_factor, is_date):
    weights = growth_factor ** (np.arange(3652) / DAYS_PER_YEAR)
    case = create_case(
        lambda rng, count, index: 16_000 + rng.choice(len(weights), count, p=weights / weights.sum()),
        is_date=is_date,
    )
    assert find_errors(case, search_case(case, (150_000,) * 6).graph) == {}


@pytest.mark.parametrize(
    ("compute_means", "is_date"),
    [
        (compute_local_wave, True),
        (compute_local_wave, False),
        # `test_opposite_seasons.py` has this without the declaration, over several seeds.
        (lambda days, index: compute_season(days, index) * (-1) ** index, True),
    ],
    ids=["local_waves-True", "local_waves-False", "opposite_phases-True"],
)
def test_shape_that_differs_between_sites_gives_no_false_edge(compute_means, is_date):
    case = create_case(lambda rng, count, index: draw_days(rng, count, 4), compute_means, is_date)
    assert list_errors(case, search_case(case, (150_000,) * 6).graph) == []


def test_weak_edge_among_the_effects_of_local_waves_is_adjacent():
    def generate_columns(rng, row_count, site_index):
        days = np.floor(draw_days(rng, row_count, 4))
        wave = 1.2 * np.exp(-(((days - 18_350 - 150 * site_index) / 40) ** 2) / 2)
        a = add_noise(rng, wave)
        return {"day": days, "a": a, "b": add_noise(rng, wave + 0.15 * a)}

    case = Case(generate_columns, "day>a day>b a>b", dates=("day",))
    assert find_errors(case, search_case(case, (150_000,) * 5).graph) == {}


@pytest.mark.parametrize(("period", "is_date"), [(DAYS_PER_YEAR, True), (250, True), (250, False)], ids=str)
def test_shape_of_a_pinned_plan_gives_no_false_edge_at_later_dates(period, is_date):
    case = create_case(
        lambda rng, count, index: draw_days(rng, count, 4, LAST_DAY + 1100 * (index >= 3)),
        lambda days, index: 0.5 * np.cos(2 * np.pi * days / period),
        is_date,
    )
    sites = PooledSites(*build_study(case, (150_000,) * 6, 1), 1, thread_count=1)
    all_sites, _ = sites.list_sites()
    earlier = sites.derive_roster(all_sites[:3])
    query_ids = earlier.sites[0].cohorts[0].query_ids
    later_sites = [
        replace(site, cohorts=(replace(site.cohorts[0], query_ids=query_ids),)) for site in all_sites[3:]
    ]
    inspector = Inspector(build_roster(sites.dictionary, later_sites, earlier.plan), sites, DecidedTests(), 1)

    assert list_errors(case, build_graph(inspector, (), SearchSettings())) == []


def test_site_with_a_placeholder_range_leaves_the_shape_of_the_others():
    case = create_case(
        lambda rng, count, index: draw_days(rng, count, 5 if index else 5000), compute_season, is_date=False
    )
    assert list_errors(case, search_case(case, (3000, 150_000, 150_000, 150_000)).graph) == []


def test_family_whose_shapes_are_within_the_noise_does_not_separate_a_season_from_its_effect():
    case = create_case(lambda rng, count, index: draw_days(rng, count, 10), unrelated_count=16)
    sites = PooledSites(*build_study(case, (30_000,) * 6, 1), 1, QUARTERLY_NOISE_PLAN, thread_count=1)
    result = run_reference(sites)
    keys = [Key("day", name, method="family") for name in EFFECTS]

    tests = [item.summary for item in result.inspector.decide_tests(keys, Thresholds())]

    assert [test for test in tests if test.key.method == "family" and test.verdict == "independent"] == []
    assert find_errors(case, result.graph).keys() <= {"unresolved"}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="neither a profile nor a family shows the season"
)
def test_season_that_is_within_the_noise_of_every_answer_gives_no_false_edge():
    case = create_case(lambda rng, count, index: draw_days(rng, count, 6), is_date=False, unrelated_count=16)
    assert "false" not in find_errors(case, search_case(case, (5000,) * 6).graph)


def test_effect_that_is_steep_within_a_mode_of_infants_gives_no_false_edge():
    def generate_columns(rng, row_count, site_index):
        adult_ages = rng.normal(60, 16, row_count).clip(18, 105)
        age = np.where(rng.random(row_count) < 0.25, rng.exponential(0.5, row_count), adult_ages)
        return {"age": age} | {name: add_noise(rng, 4 * np.exp(-age / 0.3)) for name in EFFECTS}

    case = Case(generate_columns, " ".join(f"age>{name}" for name in EFFECTS))
    assert "false" not in find_errors(case, search_case(case, (200_000,) * 6).graph)


def test_weak_shape_of_a_common_cause_leaves_the_moment_test_its_verdict():
    """The linear path through `age` is as large as the edge, and its shape correlates only 0.02."""

    def generate_columns(rng, row_count, site_index):
        age = rng.uniform(-1.7, 1.7, row_count)
        x = add_noise(rng, 0.6 * age + 0.035 * np.sin(12 * age))
        return {"age": age, "x": x, "y": add_noise(rng, 0.6 * age + 0.2 * x)}

    inspector = search_case(Case(generate_columns, "age>x age>y x>y"), (300_000,) * 3).inspector

    [test] = inspector.decide_tests([Key("x", "y", ("age",))], Thresholds())

    assert inspector.load_engine().summary.has_shapes(0) and test.summary.verdict == "dependent"
