"""P10 accepts a count of unlisted additions only after a disk loss, and only up to those added since."""

from types import SimpleNamespace

import pytest

from checker.history import Exchange, Fault
from checker.promises.records import _is_held_back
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
