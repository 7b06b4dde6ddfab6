"""Baselines, official settings and schedules in the state machine, and the duties that act on them."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from fedcausal.api.endpoints import Schedule, SearchProgress
from fedcausal.coordinator.http.search_routes import _check_may_cancel
from fedcausal.coordinator.maintenance import RETENTION, Maintenance
from fedcausal.coordinator.state.commands import administration, searches
from fedcausal.coordinator.state.commands.base import ConflictError
from fedcausal.coordinator.state.official_settings import get_official_settings, list_restorable_settings
from fedcausal.coordinator.storage import packing
from fedcausal.protocol.errors import AuthorizationError, InputError
from fedcausal.protocol.settings import SearchSettings
from fedcausal.replication.interface import MAX_PAYLOAD_BYTES
from tests.coordinator.test_state_machine import DAY, Replica


@pytest.fixture
def replica():
    replica = Replica()
    for name, role in (("other", "site"), ("alice", "analyst"), ("bob", "analyst")):
        replica.commit(administration.InviteIdentity(name, role, name))
    return replica


@pytest.fixture
def format_4(replica):
    """Log entries of format 4, which chose baselines, must replay to the same state."""
    replica.state.format_version = 4


def submit_search(replica, search_id, max_depth=None, changes_official=False):
    settings = SearchSettings(max_depth=max_depth)
    replica.commit(searches.SubmitSearch(search_id, settings, "alice", "", changes_official))


def commit_roster(replica, search_id, site_names=("site",)):
    """Return the graph that the search continues from."""
    ranges = dict.fromkeys(site_names, (0, 0))
    replica.commit(searches.CommitRoster(search_id, search_id, f"roster-{search_id}", ranges, ()))
    return replica.state.searches[search_id].previous


def publish_search(replica, search_id, site_names=("site",), has_baseline=True, **options):
    submit_search(replica, search_id, **options)
    previous = commit_roster(replica, search_id, site_names)
    graph_digest = f"graph-{search_id}"
    replica.commit(searches.PublishGraph(search_id, search_id, graph_digest, SearchProgress(), has_baseline))
    return previous and previous.graph_digest


def get_official_depth(replica):
    return get_official_settings(replica.state).settings.max_depth


@pytest.mark.parametrize("has_baseline", [True, False])
@pytest.mark.usefixtures("format_4")
def test_no_baseline_descends_from_a_site_that_missed_searches_and_left(replica, has_baseline):
    publish_search(replica, "first", ("site", "other"))
    assert publish_search(replica, "second") == "graph-first"
    assert publish_search(replica, "third", has_baseline=has_baseline) == "graph-second"
    replica.commit(administration.SetToken("other", None))
    assert publish_search(replica, "fourth") == (None if has_baseline else "graph-third")
    assert publish_search(replica, "fifth") == "graph-fourth"


@pytest.mark.usefixtures("format_4")
def test_baseline_names_no_roster_that_also_has_a_graph_from_a_departed_site(replica):
    publish_search(replica, "first", ("site", "other"))
    publish_search(replica, "second")
    replica.commit(administration.SetToken("other", None))
    submit_search(replica, "repeat")
    replica.commit(searches.CommitRoster("repeat", "second", "roster-second", {"site": (0, 0)}, ()))
    replica.publish_graph("repeat", "second")
    assert publish_search(replica, "third") is None


@pytest.mark.usefixtures("format_4")
def test_graph_is_refused_if_a_site_of_its_baseline_left_during_the_search(replica):
    publish_search(replica, "first", ("site", "other"))
    submit_search(replica, "second")
    assert commit_roster(replica, "second")
    replica.commit(administration.SetToken("other", None))
    with pytest.raises(ConflictError, match="other"):
        replica.publish_graph("second", "second")
    assert commit_roster(replica, "second") is None
    replica.publish_graph("second", "second")


@pytest.mark.usefixtures("format_4")
def test_running_search_keeps_its_baseline_after_an_archive_and_a_reuse_of_the_id(replica):
    publish_search(replica, "weekly")
    submit_search(replica, "running")
    previous = commit_roster(replica, "running")
    publish_search(replica, "newer")
    replica.commit(searches.DeleteSearch("weekly"))
    for _ in range(3):
        replica.expire_after(RETENTION + DAY)
    submit_search(replica, "weekly")
    replica.commit(searches.CancelSearch("weekly"))
    assert replica.state.searches["running"].previous == previous
    assert {"graph-weekly", "roster-weekly"} <= replica.state.collect_live_segments()
    replica.commit(searches.CancelSearch("running"))
    assert "graph-weekly" not in replica.state.collect_live_segments()


def test_id_of_a_demoted_search_cannot_change_the_official_settings(replica):
    publish_search(replica, "first")
    submit_search(replica, "strict", 1)
    with pytest.raises(InputError, match="under a new id"):
        submit_search(replica, "strict", 1, changes_official=True)
    for _ in range(2):
        submit_search(replica, "strict-2", 1, changes_official=True)
    assert get_official_depth(replica) == 1


@pytest.mark.parametrize("end_search", [searches.CancelSearch, searches.FailSearch])
@pytest.mark.parametrize("order", ["abc", "cba", "bca"])
def test_change_of_the_official_settings_ends_with_its_searches(replica, end_search, order):
    publish_search(replica, "first", max_depth=5)
    replica.commit(searches.SetSchedule("nightly", Schedule("02:00", SearchSettings(max_depth=5))))
    depths = {"a": 1, "b": 1, "c": 2}
    for search_id, depth in depths.items():
        submit_search(replica, search_id, depth, changes_official=search_id != "b")
    for search_id in order:
        replica.commit(end_search(search_id, "alice"))
        del depths[search_id]
        assert get_official_depth(replica) == max(depths.values(), default=5)
        assert replica.state.schedules["nightly"].schedule.settings.max_depth == get_official_depth(replica)


@pytest.mark.parametrize("is_published", [True, False])
def test_change_that_a_graph_or_a_schedule_confirmed_outlasts_a_cancellation(replica, is_published):
    publish_search(replica, "first")
    submit_search(replica, "change", 1, changes_official=True)
    if is_published:
        publish_search(replica, "second", max_depth=1)
    else:
        replica.commit(searches.SetSchedule("nightly", Schedule("02:00", SearchSettings(max_depth=1))))
    replica.commit(searches.CancelSearch("change"))
    assert get_official_depth(replica) == 1


def test_new_time_of_a_schedule_confirms_no_change_of_the_official_settings(replica):
    publish_search(replica, "first", max_depth=5)
    replica.commit(searches.SetSchedule("nightly", Schedule("02:00", SearchSettings(max_depth=5))))
    submit_search(replica, "change", 1, changes_official=True)
    replica.commit(searches.SetSchedule("nightly", Schedule("03:00", SearchSettings(max_depth=1))))
    replica.commit(searches.CancelSearch("change"))
    assert get_official_depth(replica) == 5
    assert replica.state.schedules["nightly"].schedule == Schedule("03:00", SearchSettings(max_depth=5))


def test_cancelled_return_to_the_graphs_settings_is_undone_at_once(replica):
    publish_search(replica, "first")
    submit_search(replica, "change", 1, changes_official=True)
    submit_search(replica, "return", changes_official=True)
    replica.commit(searches.CancelSearch("return"))
    assert get_official_depth(replica) == 1
    replica.commit(searches.CancelSearch("change"))
    assert get_official_depth(replica) is None


@pytest.mark.parametrize("start_search", [submit_search, publish_search])
def test_older_unfinished_search_keeps_no_cancelled_change(replica, start_search):
    submit_search(replica, "older")
    start_search(replica, "change", max_depth=1, changes_official=True)
    submit_search(replica, "return", changes_official=True)
    replica.commit(searches.CancelSearch("return"))
    assert get_official_depth(replica) == 1


@pytest.mark.parametrize("start_search", [submit_search, publish_search])
@pytest.mark.parametrize("has_second_change", [False, True])
def test_cancelled_search_does_not_undo_the_change_of_a_schedule(replica, start_search, has_second_change):
    start_search(replica, "first", max_depth=3)
    replica.commit(
        searches.SetSchedule("nightly", Schedule("02:00", SearchSettings(max_depth=5)), "bob", True)
    )
    submit_search(replica, "return", 3, changes_official=True)
    if has_second_change:
        submit_search(replica, "second", 2, changes_official=True)
        replica.commit(searches.CancelSearch("second"))
    replica.commit(searches.CancelSearch("return"))
    assert get_official_depth(replica) == replica.state.schedules["nightly"].schedule.settings.max_depth == 5


def test_cancelled_first_change_leaves_no_official_settings(replica):
    submit_search(replica, "first", 1, changes_official=True)
    replica.commit(searches.CancelSearch("first"))
    assert get_official_settings(replica.state) is None


@pytest.mark.parametrize("second_depth", [0, 1])
@pytest.mark.parametrize("order", [("trial", "second"), ("second", "trial")])
@pytest.mark.parametrize("format_version", [5, 6])
def test_cancelled_first_search_and_change_leave_no_official_settings(
    replica, second_depth, order, format_version
):
    replica.state.format_version, depths = format_version, {"trial": 0, "second": second_depth}
    submit_search(replica, "trial", 0)
    submit_search(replica, "second", second_depth, changes_official=True)
    replica.commit(searches.CancelSearch(order[0]))
    assert get_official_depth(replica) == depths[order[1]]
    replica.commit(searches.CancelSearch(order[1]))
    # Entries of format 5 have the same effect as in release 0.5.0.
    assert (get_official_settings(replica.state) is None) == (format_version == 6)


def test_replacing_a_schedule_gives_no_right_to_cancel_its_search(replica):
    replica.commit(searches.SetSchedule("nightly", Schedule("02:00"), "alice"))
    replica.commit(searches.SubmitScheduledSearch("nightly", "first", replica.time + 1))
    replica.commit(searches.PauseSearch("first", "reason", ()))
    replica.commit(searches.SetSchedule("nightly", Schedule("03:00"), "bob"))
    replica.commit(searches.SubmitScheduledSearch("nightly", "second", replica.time + 2))
    search = replica.state.searches["first"]
    assert search.is_active
    _check_may_cancel("alice", search, is_admin=False)
    with pytest.raises(AuthorizationError, match="only 'alice'"):
        _check_may_cancel("bob", search, is_admin=False)


def create_maintenance(replica):
    async def commit(command, *segment):
        replica.commit(command)
        assert len(replica.entries[-1]) <= MAX_PAYLOAD_BYTES

    async def read_segment(digest):
        return b"segment"

    replica.log = SimpleNamespace(read_segment=read_segment)
    return Maintenance(SimpleNamespace(store=replica), SimpleNamespace(commit=commit, store=replica), None)


def test_refused_schedule_does_not_block_the_next(replica, monkeypatch):
    exploratory = SearchSettings(kind="exploratory")
    for index in range(searches.MAX_ACTIVE_SEARCH_COUNT):
        replica.commit(searches.SubmitSearch(f"sweep-{index}", exploratory, "bob"))
    replica.commit(searches.SetSchedule("refused", Schedule("02:00", exploratory)))
    replica.commit(searches.SetSchedule("nightly", Schedule("02:00")))
    monkeypatch.setattr(time, "time", lambda: replica.time + DAY)
    asyncio.run(create_maintenance(replica).submit_due_searches())
    assert list(replica.state.searches.values())[-1].status.submitted_by == "schedule:nightly"


def test_roster_with_many_small_segments_is_packed(replica):
    submit_search(replica, "cancelled")
    commit_roster(replica, "cancelled")
    replica.commit(searches.CancelSearch("cancelled"))
    publish_search(replica, "first")
    publish_search(replica, "second")
    for version in ("first", "cancelled"):
        replica.state.rosters[version].test_segments = [f"{index:064x}" for index in range(17_000)]
    replica.expire_after(2 * packing.PACK_DELAY)
    asyncio.run(create_maintenance(replica).pack_cold_segments())
    assert [len(replica.state.rosters[version].test_segments) for version in ("first", "cancelled")] == [2, 2]


def test_earlier_settings_are_restorable_while_a_change_is_unfinished(replica):
    submit_search(replica, "first", 0)
    assert not list_restorable_settings(replica.state)
    submit_search(replica, "change", 1, changes_official=True)
    assert [settings.max_depth for settings in list_restorable_settings(replica.state)] == [0]
    replica.commit(searches.CancelSearch("change"))
    assert not list_restorable_settings(replica.state)
