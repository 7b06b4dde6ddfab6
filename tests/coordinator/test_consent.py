import asyncio
from types import SimpleNamespace

import pytest

from fedcausal.coordinator.consent import conceal_roster
from fedcausal.coordinator.state.records import RosterState
from fedcausal.replication.interface import SegmentUnavailableError


def test_unavailable_offer_fails_the_read_instead_of_concealing_the_site():
    async def read_offer(digest):
        raise SegmentUnavailableError(digest)

    sites = {"north": SimpleNamespace(offer=SimpleNamespace(digest="offer"), is_offer_unconfirmed=False)}
    roster = RosterState("roster", 0.0, cohort_ranges={"north": (0, 0)})
    state = SimpleNamespace(sites=sites, get_roster=lambda _: roster)
    store = SimpleNamespace(state=state, read_offer=read_offer, find_loaded_offer={}.get)
    with pytest.raises(SegmentUnavailableError):
        asyncio.run(conceal_roster(store, "version", None))
