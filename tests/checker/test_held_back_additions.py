"""P10 accepts a count of unlisted additions only after a disk loss, if it is exact, and for 14 nights."""

from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from checker.history import Condition, Exchange, Fault, History, Report
from checker.impairments import DAY
from checker.promises.records import OFFER_TAG_QUERY, _is_held_back, check_records
from fedcausal.api.site_messages import LEDGER_PATH, OFFER_PATH, Offer
from fedcausal.protocol.roster import Cohort, NoisePlan, WaitingRecords

FIRST, ADDITION = (Cohort(cohort_id, (), NoisePlan()) for cohort_id in ("first", "addition"))
LISTING_TIME, OFFER_TIME = 10, 20


def create_offer(start, **fields):
    offer = Offer(bytes(32), "approved", (FIRST,), "", True, 1.0, **fields)
    return Exchange("north", "PUT", "", OFFER_PATH, "", b"", start, node="north"), offer


def create_history(wipe_time, addition_time, names):
    additions = [Report("addition", "north", addition_time, addition_time + 0.5, name) for name in names]
    return History([], [], [Fault(wipe_time, "wipe", "north")], [], additions)


def is_count_accepted(history, count):
    offers = [
        create_offer(LISTING_TIME, frozen_cohorts=(FIRST, ADDITION)),
        create_offer(OFFER_TIME, waiting=WaitingRecords("next_release", count, None)),
    ]
    waiting = {"reason": "next_release", "addition_count": count, "noisy_record_count": None}
    return _is_held_back(SimpleNamespace(offers=offers, history=history), offers[1][1], set(), waiting)


@pytest.mark.parametrize(
    ("wipe_time", "addition_time", "count", "expected"),
    [
        pytest.param(12, 14, 2, True, id="addition_after_a_loss"),
        pytest.param(12, 14, 3, False, id="overstated_count"),
        pytest.param(12, 14, 1, False, id="understated_count"),
        pytest.param(8, 14, 2, False, id="wipe_before_any_addition"),
        pytest.param(14, 12, 2, False, id="addition_before_the_loss"),
        pytest.param(12, 24, 2, False, id="addition_after_the_offer"),
        pytest.param(22, 24, 2, False, id="loss_after_the_offer"),
    ],
)
def test_only_an_earlier_loss_justifies_unlisted_additions(wipe_time, addition_time, count, expected):
    assert is_count_accepted(create_history(wipe_time, addition_time, "cd"), count) == expected


@pytest.mark.parametrize(("tag_time", "expected"), [(13, True), (15, False)])
def test_count_may_lack_only_an_addition_that_overlaps_the_offer(tag_time, expected):
    history = create_history(12, 14, "cd")
    history.exchanges.append(
        Exchange("north", "GET", "", LEDGER_PATH, OFFER_TAG_QUERY, b"", tag_time, node="north")
    )
    assert is_count_accepted(history, 1) == expected


@pytest.mark.parametrize(
    ("day_count", "start", "end", "expected"),
    [
        pytest.param(14, 16, 22, False, id="overdue"),
        pytest.param(13, 16, 22, True, id="not_due"),
        pytest.param(14, 13, 22, True, id="added_after_the_jump"),
        pytest.param(14, 16, 18, True, id="clock_has_returned"),
    ],
)
def test_additions_are_held_back_for_14_nights_of_the_sites_clock(day_count, start, end, expected):
    history = create_history(12, 14, "cd")
    history.faults.append(Fault(start, "clock_jump", "north", detail=str({"clock_offset": day_count * DAY})))
    history.conditions.append(Condition("clock_jump", "north", start, end))
    assert is_count_accepted(history, 2) == expected


@pytest.mark.parametrize(("used_ids", "violation_count"), [(["first", "repeated"], 0), (["first"], 1)])
def test_unlisted_additions_do_not_justify_an_omitted_cohort(used_ids, violation_count):
    repeated = replace(ADDITION, cohort_id="repeated")
    exchange, offer = create_offer(OFFER_TIME, waiting=WaitingRecords("next_release", 2, None))
    offer = replace(offer, cohorts=(FIRST, repeated))
    waiting = {"reason": "next_release", "addition_count": 2, "noisy_record_count": None}
    statement = {"name": "north", "noisy_record_count": 5000 * len(used_ids), "waiting": waiting}
    graph = {"roster_version": "roster", "settings": {"kind": "official"}, "site_records": [statement]}
    site = {"name": "north", "cohorts": [{"cohort_id": cohort_id} for cohort_id in used_ids]}
    observations = SimpleNamespace(
        offers=[create_offer(LISTING_TIME, frozen_cohorts=(FIRST, repeated, ADDITION)), (exchange, offer)],
        history=create_history(12, 14, "bcd"),
        current_graphs={"search": graph},
        rosters={"roster": {"sites": [site]}},
        test_reads=[],
        list_valid_offers=lambda search_id, name: [offer],
        get_submission_interval=lambda search_id: (OFFER_TIME, OFFER_TIME),
    )
    exports = SimpleNamespace(
        paths={"first": [Path("a")], "repeated": [Path("b")]}, count_records=lambda path: 5000
    )
    assert len(list(check_records(observations, exports))) == violation_count
