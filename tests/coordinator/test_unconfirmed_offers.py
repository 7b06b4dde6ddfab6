"""A search does not take its quorum from an offer that a restore has left unconfirmed."""

import pytest

from fedcausal.coordinator.state.commands import searches
from fedcausal.protocol.settings import SearchSettings
from tests.coordinator.test_state_machine import Replica


@pytest.mark.parametrize(("format_version", "expected_digest"), [(3, "offer-old"), (4, "offer-new")])
def test_first_confirmed_offer_counts_as_submitted(format_version, expected_digest):
    replica = Replica()
    replica.state.format_version = format_version
    replica.offer_cohort("old")
    replica.state.sites["site"].is_offer_unconfirmed = True
    replica.commit(searches.SubmitSearch("search", SearchSettings(), "analyst"))
    replica.offer_cohort("new")
    replica.offer_cohort("later")
    assert replica.state.searches["search"].baseline["site"].digest == expected_digest
