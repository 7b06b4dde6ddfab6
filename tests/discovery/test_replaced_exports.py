"""The graph after a refresh replaces a source of the plan, which stays in use."""

from datetime import date

import pytest

from fedcausal.ingest.table import MemoryTable
from testbed.accuracy_harness import build_study, find_errors
from testbed.plan_history import PlanHistory
from tests.discovery.test_plan_histories import CASE

ROW_COUNTS = (230_000, *[40_000] * 7)


def search_after_refresh(change_columns):
    dictionary, tables = build_study(CASE, ROW_COUNTS, 1)
    columns = dict(tables["site00"].columns)
    history = PlanHistory(dictionary, tables | {"site00": MemoryTable(columns | change_columns(columns))})
    plan, history.today = history.collect_roster().plan, date(2028, 1, 20)
    history.refresh_export("site00", build_study(CASE, ROW_COUNTS[:1], 2)[1]["site00"])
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


def test_refresh_with_the_same_slopes_loses_no_edge():
    assert find_errors(CASE, search_after_refresh(lambda _: {})) == {}
