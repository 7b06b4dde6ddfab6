"""The graph after a refresh replaces a source of the plan, which stays in use."""

from datetime import date

import numpy as np
import pytest

from fedcausal.ingest.table import MemoryTable
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, build_study, find_errors
from testbed.plan_history import PlanHistory
from tests.discovery.test_plan_histories import CASE, OWN_CAUSES
from tests.support.open_bugs import check_promise, mark_open_bug

ROW_COUNTS = (230_000, *[40_000] * 7)


def search_after_refresh(change_columns, case=CASE, row_counts=ROW_COUNTS):
    dictionary, tables = build_study(case, row_counts, 1)
    columns = dict(tables["site00"].columns)
    history = PlanHistory(dictionary, tables | {"site00": MemoryTable(columns | change_columns(columns))})
    plan, history.today = history.collect_roster().plan, date(2028, 1, 20)
    history.refresh_export("site00", build_study(case, row_counts[:1], 2)[1]["site00"])
    graph = history.search_graph()
    assert history.roster.plan == plan
    return graph


@pytest.mark.parametrize(
    "change_columns",
    [
        lambda columns: {"age": columns["urate"], "urate": columns["age"]},
        lambda columns: {"female": 1 - columns["female"]},
    ],
    ids=["swapped_columns", "reversed_levels"],
)
def test_families_from_a_wrong_export_confirm_no_false_edge(change_columns):
    assert find_errors(CASE, search_after_refresh(change_columns)).keys() <= {"unresolved"}


@mark_open_bug("the other sites' families were planned from the wrong export")
def test_correction_of_a_wrong_export_leaves_no_pair_unresolved():
    graph = search_after_refresh(lambda columns: {"age": columns["urate"], "urate": columns["age"]})
    pairs = find_errors(CASE, graph).get("unresolved")
    check_promise(not pairs, f"{pairs} are unresolved")


def test_refresh_with_the_same_slopes_loses_no_edge():
    assert find_errors(CASE, search_after_refresh(lambda _: {})) == {}


def create_categorical_case(activities):
    """`activities` has the effect of each level of `genotype`."""

    def generate_columns(rng, row_count, site_index):
        shares = 1 / np.arange(4, 4 + len(activities))
        genotype = rng.choice(len(activities), row_count, p=shares / shares.sum())
        age, activity = rng.normal(size=row_count), np.array(activities)[genotype]
        columns = {"age": age, "genotype": genotype}
        for effect, cause in OWN_CAUSES.items():
            columns[cause] = rng.normal(size=row_count)
            columns[effect] = add_noise(rng, 0.4 * age + (0.3 + 0.6 * age) * activity + 0.5 * columns[cause])
        return columns

    edges = CASE.edges.replace("female", "genotype")
    return Case(generate_columns, edges, {"genotype": ("categorical", len(activities))})


@pytest.mark.parametrize(
    ("activities", "wrong_levels"),
    [((0, 0.7, -0.7), (0, 2, 1)), ((0.3, 0.8, -0.9, 0.2, -0.5, 0), (5, 4, 3, 2, 1, 0))],
)
def test_contrasts_from_a_wrong_export_confirm_no_false_edge(activities, wrong_levels):
    case, levels = create_categorical_case(activities), np.array(wrong_levels, np.uint8)
    graph = search_after_refresh(lambda columns: {"genotype": levels[columns["genotype"]]}, case)
    assert find_errors(case, graph).keys() <= {"unresolved"}
    assert find_errors(case, search_after_refresh(lambda _: {}, case)) == {}


CATEGORICAL_EFFECTS = {f"effect_{index}": f"cause_{index}" for index in range(4)}


def generate_categorical_effects(rng, row_count, site_index):
    age, (female, urban) = rng.normal(size=row_count), rng.random((2, row_count)) < 0.5
    columns = {"age": age, "female": female, "urban": urban}
    for effect, cause in CATEGORICAL_EFFECTS.items():
        own = columns[cause] = rng.normal(size=row_count)
        log_odds = [0 * age, 0.5 * age + (0.4 + age) * female + 0.5 * own, 0.3 * age - 0.4 * own]
        columns[effect] = np.argmax(log_odds + rng.gumbel(size=(3, row_count)), axis=0)
    return columns


@pytest.mark.parametrize(
    "change_columns",
    [
        lambda columns: {"female": 1 - columns["female"]},
        lambda columns: {"female": columns["urban"], "urban": columns["female"]},
    ],
    ids=["reversed_levels", "swapped_columns"],
)
def test_wrong_export_confirms_no_false_edge_among_categorical_effects(change_columns):
    edges = " ".join(f"age>{y} female>{y} {x}>{y}" for y, x in CATEGORICAL_EFFECTS.items())
    case = Case(generate_categorical_effects, edges, dict.fromkeys(CATEGORICAL_EFFECTS, ("categorical", 3)))
    graph = search_after_refresh(change_columns, case, (300_000, *[55_000] * 7))
    assert find_errors(case, graph).keys() <= {"unresolved"}


def test_site_in_service_with_swapped_levels_gives_no_false_edge():
    case = create_categorical_case((0, 0.7, -0.7))
    dictionary, tables = build_study(case, ROW_COUNTS, 1)
    columns = dict(tables["site00"].columns)
    columns["genotype"] = np.array([0, 2, 1], np.uint8)[columns["genotype"]]
    errors = find_errors(
        case, PlanHistory(dictionary, tables | {"site00": MemoryTable(columns)}).search_graph()
    )
    assert errors.keys() <= {"unresolved"}
