"""P10 accepts a count of unlisted additions only after a disk loss, and only up to those added since."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from checker.history import Exchange, Fault
from checker.promises.records import _is_held_back, check_records
from fedcausal.protocol.roster import Cohort, NoisePlan, WaitingRecords
from fedcausal.protocol.site_messages import OFFER_PATH, Offer

FIRST, ADDITION = (Cohort(cohort_id, (), NoisePlan()) for cohort_id in ("first", "addition"))
LISTING_TIME, OFFER_TIME = 10, 20


def create_offer(start, **fields):
    offer = Offer(bytes(32), "approved", (FIRST,), "", True, 1.0, **fields)
    return Exchange("north", "PUT", "", OFFER_PATH, "", b"", start), offer


@pytest.mark.parametrize(
    ("wipe_time", "addition_time", "count", "expected"),
    [
        pytest.param(12, 14, 2, True, id="addition_after_a_loss"),
        pytest.param(12, 14, 3, False, id="overstated_count"),
        pytest.param(8, 14, 2, False, id="wipe_before_any_addition"),
        pytest.param(14, 12, 2, False, id="addition_before_the_loss"),
        pytest.param(12, 24, 2, False, id="addition_after_the_offer"),
        pytest.param(22, 24, 2, False, id="loss_after_the_offer"),
    ],
)
def test_only_an_earlier_loss_justifies_unlisted_additions(wipe_time, addition_time, count, expected):
    offers = [
        create_offer(LISTING_TIME, frozen_cohorts=(FIRST, ADDITION)),
        create_offer(OFFER_TIME, waiting=WaitingRecords("next_release", count, None)),
    ]
    faults = [Fault(wipe_time, "wipe", "north"), Fault(addition_time, "added_cohort", "north")]
    observations = SimpleNamespace(offers=offers, history=SimpleNamespace(faults=faults))
    waiting = {"reason": "next_release", "addition_count": count, "noisy_record_count": None}
    assert _is_held_back(observations, "north", offers[1][1], waiting) == expected


@pytest.mark.parametrize(("used_ids", "violation_count"), [(["first", "repeated"], 0), (["first"], 1)])
def test_unlisted_additions_do_not_justify_an_omitted_cohort(used_ids, violation_count):
    repeated = replace(ADDITION, cohort_id="repeated")
    exchange, offer = create_offer(OFFER_TIME, waiting=WaitingRecords("next_release", 2, None))
    offer = replace(offer, cohorts=(FIRST, repeated))
    waiting = {"reason": "next_release", "addition_count": 2, "noisy_record_count": None}
    statement = {"name": "north", "noisy_record_count": 5000 * len(used_ids), "waiting": waiting}
    graph = {"roster_version": "roster", "settings": {"kind": "official"}, "site_records": [statement]}
    site = {"name": "north", "cohorts": [{"cohort_id": cohort_id} for cohort_id in used_ids]}
    faults = [Fault(12, "wipe", "north"), Fault(14, "added_cohort", "north")]
    observations = SimpleNamespace(
        offers=[create_offer(LISTING_TIME, frozen_cohorts=(FIRST, repeated, ADDITION)), (exchange, offer)],
        history=SimpleNamespace(faults=faults, conditions=[]),
        current_graphs={"search": graph},
        rosters={"roster": {"sites": [site]}},
        test_reads=[],
        list_valid_offers=lambda search_id, name: [offer],
        get_submission_interval=lambda search_id: (OFFER_TIME, OFFER_TIME),
    )
    exports = SimpleNamespace(paths={"first": ["a"], "repeated": ["b"]}, count_records=lambda path: 5000)
    assert len(list(check_records(observations, exports))) == violation_count
