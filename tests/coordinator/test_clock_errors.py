import asyncio
import time
from types import SimpleNamespace

import pytest

from fedcausal.api.endpoints import Schedule
from fedcausal.coordinator.maintenance import RETENTION, Maintenance
from fedcausal.coordinator.state.commands import administration, searches
from tests.coordinator.test_state_machine import DAY, Replica


@pytest.mark.parametrize("error", [400 * DAY, -400 * DAY])
@pytest.mark.parametrize("format_version", [1, 2])
def test_wrong_clock_expires_nothing(error, format_version):
    replica = Replica()
    replica.state.format_version = format_version
    replica.time += min(error, 0)
    replica.offer_cohort("a")
    replica.start_search("search", "a")
    replica.commit(searches.CancelSearch("search"))
    replica.offer_cohort("b")
    expected = replica.state.collect_live_segments()
    replica.time += abs(error)
    replica.commit(administration.UpgradeFormat(2))
    for _ in range(2):
        replica.commit(administration.ExpireUnusedData(RETENTION, elapsed=DAY))
    assert replica.state.collect_live_segments() == expected
    assert "search" in replica.state.searches


def test_entry_of_format_1_replays_by_its_wall_clock():
    replica = Replica()
    replica.state.format_version = 1
    replica.offer_cohort("a")
    replica.offer_cohort("b")
    replica.time += RETENTION + DAY
    replica.commit(administration.ExpireUnusedData(RETENTION))
    assert list(replica.state.sites["site"].cohorts) == ["b"]


@pytest.mark.parametrize("error_days", [40, 2, -1, -40])
def test_schedule_runs_every_day_after_a_clock_error(monkeypatch, error_days):
    replica = Replica()
    start = replica.time + DAY / 2

    async def commit(command):
        replica.commit(command)

    def count_submissions(day):
        replica.time, previous_count = start + day * DAY, len(replica.state.searches)
        for _ in range(3):
            asyncio.run(maintenance.submit_due_searches())
        return len(replica.state.searches) - previous_count

    maintenance = Maintenance(SimpleNamespace(store=replica), SimpleNamespace(commit=commit), None)
    monkeypatch.setattr(time, "time", lambda: replica.time)
    replica.commit(searches.SetSchedule("nightly", Schedule("02:00")))
    assert count_submissions(0) == 1
    for _ in range(3):
        assert count_submissions(error_days) <= 1
        assert count_submissions(0) <= 1
    assert [count_submissions(day) for day in range(1, 45)] == [1] * 44
