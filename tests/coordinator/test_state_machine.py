import msgspec
import pytest

from fedcausal.api.endpoints import Schedule, SearchProgress
from fedcausal.coordinator.maintenance import RETENTION
from fedcausal.coordinator.state.commands import administration, searches, sites
from fedcausal.coordinator.state.commands.base import ConflictError
from fedcausal.coordinator.state.machine import (
    CoordinatorStateMachine,
    decode_state,
    encode_entry,
    encode_state,
)
from fedcausal.coordinator.state.restoration import mark_restored
from fedcausal.coordinator.state.schedules import choose_search_id, find_last_occurrence
from fedcausal.coordinator.state.site_records import OfferState
from fedcausal.coordinator.storage import packing
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import SearchSettings

DAY = 86400.0


class Replica:
    def __init__(self):
        self.machine, self.time, self.entries = CoordinatorStateMachine(), 1000 * DAY, []
        self.commit(administration.SetDictionary("dictionary"))
        self.commit(administration.InviteIdentity("site", "site", "hash"))

    @property
    def state(self):
        return self.machine.state

    def commit(self, command, *segments):
        self.entries.append(encode_entry(command, self.time, segments))
        before = self.machine.create_snapshot()
        if error := self.machine.apply(len(self.entries), self.entries[-1]):
            assert self.state == msgspec.structs.replace(decode_state(before), clock=self.state.clock)
            raise error

    def offer_cohort(self, cohort_id):
        self.commit(
            sites.RecordOffer(
                "site", "hash", b"key", OfferState(f"offer-{cohort_id}", "approved", (cohort_id,))
            )
        )
        self.commit(
            sites.RecordAnswers("site", cohort_id, f"answers-{cohort_id}", 100, 1000), f"answers-{cohort_id}"
        )

    def start_search(self, search_id, cohort_id, kind="official"):
        number = self.state.sites["site"].cohorts[cohort_id].number
        self.commit(searches.SubmitSearch(search_id, SearchSettings(kind=kind), "analyst"))
        self.commit(
            searches.CommitRoster(search_id, cohort_id, f"roster-{cohort_id}", {"site": (number, number)}, ())
        )
        self.commit(searches.DecideTests(cohort_id, f"tests-{cohort_id}"), f"tests-{cohort_id}")

    def publish_graph(self, search_id, roster_version):
        self.commit(
            searches.PublishGraph(search_id, roster_version, f"graph-{search_id}", SearchProgress()),
            f"graph-{search_id}",
        )

    def expire_after(self, duration):
        self.time += duration
        self.commit(administration.ExpireUnusedData(RETENTION, duration))

    def get_official_id(self):
        return next(self.state.iterate_official_searches()).status.search_id


@pytest.fixture
def replica():
    replica = Replica()
    replica.offer_cohort("a")
    return replica


def test_neither_an_older_nor_an_exploratory_search_replaces_the_official_graph(replica):
    for search_id, kind in (("older", "official"), ("newer", "official"), ("trial", "exploratory")):
        replica.start_search(search_id, "a", kind)
    for search_id in ("newer", "older", "trial"):
        replica.publish_graph(search_id, "a")
        assert replica.get_official_id() == "newer"
    with pytest.raises(InputError, match="latest official graph"):
        replica.commit(searches.DeleteSearch("newer"))


@pytest.mark.parametrize(
    "command",
    [
        searches.CancelSearch("search"),
        searches.PauseSearch("search", "reason", ()),
        searches.CommitRoster("search", "b", "roster-b", {}, ()),
        administration.SetToken("site", None),
        sites.RecordOffer("site", "hash", b"key", OfferState("offer", "withdrawn", ())),
    ],
    ids=lambda command: type(command).__name__,
)
def test_publication_is_refused_if_its_roster_no_longer_applies(replica, command):
    replica.start_search("search", "a")
    replica.commit(command)
    with pytest.raises(ConflictError):
        replica.publish_graph("search", "a")


def test_published_search_never_changes(replica):
    replica.start_search("search", "a")
    replica.publish_graph("search", "a")
    status = replica.state.searches["search"].status
    replica.commit(searches.CancelSearch("search"))
    for command in (
        searches.FailSearch("search", "error"),
        searches.ReportProgress("search", SearchProgress("late")),
    ):
        with pytest.raises(ConflictError):
            replica.commit(command)
    assert replica.state.searches["search"].status == status


def test_retention_keeps_what_any_search_rests_on(replica):
    for cohort_id in ("published", "cancelled", "running", "unused"):
        replica.offer_cohort(cohort_id)
        if cohort_id != "unused":
            replica.start_search(cohort_id, cohort_id)
    replica.offer_cohort("a")
    replica.publish_graph("published", "published")
    replica.commit(searches.CancelSearch("cancelled"))
    before = replica.state.collect_live_segments()
    replica.expire_after(RETENTION - DAY)
    assert replica.state.collect_live_segments() == before
    for _ in range(3):
        replica.expire_after(RETENTION + DAY)
    assert before - replica.state.collect_live_segments() == {"answers-unused"}
    replica.commit(searches.DeleteSearch("cancelled"))
    for _ in range(3):
        replica.expire_after(RETENTION + DAY)
    expected = {"roster-cancelled", "tests-cancelled", "answers-cancelled", "answers-unused"}
    assert before - replica.state.collect_live_segments() == expected
    assert list(replica.state.searches) == ["published", "running"]


def test_pack_never_changes_which_tests_a_graph_rests_on(replica):
    def list_prefixes():
        segments = replica.state.rosters["a"].test_segments
        return [
            segments[: search.publication.test_segment_count] for search in replica.state.searches.values()
        ]

    for search_id, digests in (("first", ["b"]), ("second", ["c", "d"])):
        replica.start_search(search_id, "a")
        for digest in digests:
            replica.commit(searches.DecideTests("a", digest), digest)
        replica.publish_graph(search_id, "a")
    for digests in (("tests-a", "b", "c"), ("b",)):
        with pytest.raises(ConflictError):
            replica.commit(searches.PackTests("a", digests, "refused"), "refused")
    replica.commit(searches.PackTests("a", ("tests-a", "b"), "pack-1"), "pack-1")
    assert list_prefixes() == [["pack-1"], ["pack-1", "c", "d"]]
    replica.commit(searches.PackTests("a", ("c",), "pack-2"), "pack-2")
    assert list_prefixes() == [["pack-1"], ["pack-1", "pack-2", "d"]]


def test_only_evidence_of_earlier_graphs_and_snapshots_is_packed(replica):
    replica.commit(sites.RecordAnswers("site", "a", "more-answers", None, 1000), "more-answers")
    replica.start_search("first", "a")
    replica.publish_graph("first", "a")
    replica.expire_after(2 * packing.PACK_DELAY)
    assert packing.list_cold_rosters(replica.state) == packing.list_cold_cohorts(replica.state, "site") == []
    replica.offer_cohort("b")
    replica.start_search("second", "b")
    replica.publish_graph("second", "b")
    assert (
        packing.list_cold_rosters(replica.state) == packing.list_cold_cohorts(replica.state, "site") == ["a"]
    )
    replica.start_search("third", "a")
    assert packing.list_cold_rosters(replica.state) == []
    with pytest.raises(ConflictError, match="a search is running"):
        replica.commit(searches.PackTests("a", ("tests-a",), "pack"), "pack")
    with pytest.raises(ConflictError):
        replica.commit(sites.PackAnswers("site", "a", ("answers-a",), "merged"), "merged")


def test_nightly_searches_on_one_snapshot_add_no_segment(replica):
    for night in range(20):
        replica.start_search(f"night-{night}", "a")
        replica.commit(searches.PublishGraph(f"night-{night}", "a", "graph", SearchProgress()))
    assert replica.state.collect_live_segments() == {
        "dictionary",
        "offer-a",
        "answers-a",
        "roster-a",
        "tests-a",
        "graph",
    }


def test_sealed_segments_leave_the_boot_gate_except_for_the_official_graph(replica):
    replica.start_search("search", "a")
    replica.publish_graph("search", "a")
    assert "tests-a" in replica.machine.get_live_segments().hot
    replica.commit(administration.Seal(tuple(replica.state.unsealed_segments), ("search",)))
    live = replica.machine.get_live_segments()
    assert live.hot == {"dictionary", "graph-search", "roster-a", "offer-a"}
    assert live.archive == {"answers-a", "tests-a"}


def test_snapshot_at_any_slot_then_replay_gives_the_same_state(replica):
    replica.start_search("z", "a")
    replica.start_search("y", "a")
    replica.publish_graph("y", "a")
    for snapshot_slot in range(len(replica.entries)):
        machine = CoordinatorStateMachine()
        for slot, entry in enumerate(replica.entries):
            machine.apply(slot, entry)
            if slot == snapshot_slot:
                machine.restore_snapshot(machine.create_snapshot())
        assert machine.state == replica.state
        assert list(machine.state.searches) == ["z", "y"]


def test_unknown_state_format_is_refused():
    with pytest.raises(InputError, match="format version 99"):
        decode_state(msgspec.msgpack.encode({"format_version": 99}))


def test_schedule_fires_once_a_day_and_supersedes_its_paused_search(replica):
    replica.commit(searches.SetSchedule("nightly", Schedule("02:00")))
    first_due_at = find_last_occurrence("02:00", replica.time + 3 * 3600).timestamp()
    assert first_due_at == replica.time + 2 * 3600
    assert find_last_occurrence("02:00", replica.time + DAY + 3600).timestamp() == first_due_at
    replica.commit(searches.SubmitScheduledSearch("nightly", "first", first_due_at))
    with pytest.raises(ConflictError):
        replica.commit(searches.SubmitScheduledSearch("nightly", "repeat", first_due_at))
    replica.commit(searches.PauseSearch("first", "reason", ()))
    replica.commit(searches.SubmitScheduledSearch("nightly", "second", first_due_at + DAY))
    assert [search.status.state for search in replica.state.searches.values()] == ["cancelled", "queued"]


def test_command_with_an_internal_error_has_no_effect(caplog):
    replica = Replica()
    replica.offer_cohort("cohort")
    before = decode_state(encode_state(replica.state))
    entry = encode_entry(sites.RecordPresence({"site": True, "unknown": True}), replica.time)
    for _ in range(2):
        assert "internal error" in str(replica.machine.apply(0, entry))
        assert replica.state == before
    caplog.clear()


def test_restore_retires_the_ids_of_scheduled_searches_that_fell_due_after_the_backup():
    replica = Replica()
    replica.commit(searches.SetSchedule("nightly", Schedule("02:00")))
    mark_restored(replica.state, replica.time + 1.5 * DAY)
    search_ids = [
        f"nightly-{find_last_occurrence('02:00', replica.time + day * DAY).date()}" for day in (1, 2, 3)
    ]
    for search_id in search_ids[:2]:
        with pytest.raises(InputError, match="in use before a restore"):
            replica.commit(searches.SubmitSearch(search_id, SearchSettings(), "analyst"))
    replica.commit(searches.SubmitSearch(search_ids[2], SearchSettings(), "analyst"))


def test_search_that_fell_due_before_a_restore_is_submitted_late_under_a_new_id():
    def restore_backup(delay):
        replica = Replica()
        replica.commit(searches.SetSchedule("nightly", Schedule("02:00")))
        mark_restored(replica.state, now := replica.time + 1.5 * DAY + delay)
        due = find_last_occurrence("02:00", now)
        search_id = choose_search_id(replica.state, "nightly", due)
        replica.commit(searches.SubmitScheduledSearch("nightly", search_id, due.timestamp()))
        assert list(replica.state.searches) == [search_id] and search_id.startswith(f"nightly-{due.date()}-")
        return search_id

    assert restore_backup(0) != restore_backup(1)


def test_repeated_schedule_does_not_keep_the_settings_of_a_cancelled_search():
    replica, changed = Replica(), SearchSettings(max_depth=1)
    replica.commit(searches.SetSchedule("nightly", Schedule("02:00")))
    replica.commit(searches.SubmitSearch("change", changed, "analyst", changes_official=True))
    replica.commit(searches.SetSchedule("nightly", replica.state.schedules["nightly"].schedule))
    replica.commit(searches.CancelSearch("change"))
    assert replica.state.official_settings[-1].settings == SearchSettings()
    assert replica.state.schedules["nightly"].schedule == Schedule("02:00")
