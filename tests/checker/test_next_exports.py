"""P10 accepts last year's export only while the sites wait for a cancelled refresh."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from checker.history import Fault, History, Report
from checker.plan import NEXT_YEAR_DATE
from checker.promises.records import check_next_exports
from checker.workload import FINAL_SEARCH_ID
from fedcausal.protocol.epochs import get_epoch

EPOCH = get_epoch(NEXT_YEAR_DATE)


def list_violations(
    snapshots=("next_year", "export.parquet"),
    refresh_epochs=(EPOCH,),
    site_names=("north", "south"),
    has_waiting_refresh=True,
    previous_id="north 2030",
):
    """By default, the steward of `south` has cancelled its refresh, and `north` waits for that site."""
    previous = previous_id and SimpleNamespace(cohorts=[SimpleNamespace(cohort_id=previous_id)])
    offers = {
        "north": [SimpleNamespace(previous_export=previous)],
        "south": [SimpleNamespace(previous_export=None, refresh_epoch=epoch) for epoch in refresh_epochs],
    }
    sites = [{"name": name, "cohorts": [{"cohort_id": f"{name} 2030"}]} for name in site_names]
    statements = [{"name": "north", "waiting": {"has_waiting_refresh": has_waiting_refresh}}]
    observations = SimpleNamespace(
        plan=SimpleNamespace(refreshing_site="south", lifetime_rhos=dict.fromkeys(offers, 1.0)),
        graphs={FINAL_SEARCH_ID: {"roster_version": "version", "site_records": statements}},
        rosters={"version": {"sites": sites}},
        history=History(
            faults=[Fault(0, "new_snapshot", "south", detail=detail) for detail in snapshots],
            reports=[Report("next_export", name, 0, 0, "") for name in offers],
        ),
        directory=SimpleNamespace(get_next_export_path=lambda name: Path(f"{name} 2031")),
        list_valid_offers=lambda search_id, name: offers[name],
    )
    exports = SimpleNamespace(paths={f"{name} 2030": [Path(f"{name} 2030")] for name in offers})
    return list(check_next_exports(observations, exports))


def test_wait_for_a_cancelled_refresh_is_accepted():
    assert list_violations() == []


@pytest.mark.parametrize(
    "change",
    [
        {"snapshots": ("next_year",)},
        {"snapshots": ("export.parquet",)},
        {"snapshots": ("export.parquet", "next_year")},
        {"refresh_epochs": (EPOCH + 4,)},
        {"refresh_epochs": (EPOCH, EPOCH + 4)},
        {"refresh_epochs": (None,)},
        {"site_names": ("north",)},
        {"has_waiting_refresh": False},
        {"previous_id": None},
        {"previous_id": "north 2029"},
    ],
    ids=str,
)
def test_last_years_export_is_reported_if_one_condition_of_the_wait_is_absent(change):
    assert list_violations(**change) == [f"graph {FINAL_SEARCH_ID} rests on last year's export of north"]
