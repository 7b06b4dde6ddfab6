"""Searches that only wait for a site share one allowance of the leader's event loop."""

import asyncio
import selectors
from collections import Counter
from types import SimpleNamespace

from fedcausal.api.site_messages import Requester
from fedcausal.coordinator.searches import collection

CHECK_DURATION, DURATION = 0.01, 60


class VirtualClockLoop(asyncio.SelectorEventLoop):
    """Advances its clock instead of sleeping."""

    def __init__(self):
        self.now, selector = 0.0, selectors.SelectSelector()
        selector.select = self.advance_clock
        super().__init__(selector)

    def advance_clock(self, duration):
        self.now += duration or 0
        return []

    def time(self):
        return self.now


def test_waiting_searches_use_a_tenth_of_the_loop_and_delay_no_official_one(monkeypatch):
    loop, check_counts = VirtualClockLoop(), Counter()
    monkeypatch.setattr(collection, "time", SimpleNamespace(monotonic=loop.time))
    service = SimpleNamespace(queues={}, waiting_counts=Counter())

    async def wait_for_site(is_official):
        requester = Requester("search", "id", "analyst")
        collector = collection.AnswerCollector(None, service, None, requester, is_official)
        while (started_at := loop.time()) < DURATION:
            loop.advance_clock(CHECK_DURATION)
            check_counts[is_official] += 1
            await collector.wait_for_next_check(started_at, ["absent"])

    loop.run_until_complete(asyncio.wait([loop.create_task(wait_for_site(not i)) for i in range(101)]))
    loop.close()
    assert 0.05 < check_counts[False] * CHECK_DURATION / DURATION < 0.15
    assert check_counts[True] > DURATION / 0.25


def test_checks_of_500_sites_use_a_tenth_of_the_loop(monkeypatch):
    loop, durations = VirtualClockLoop(), []
    monkeypatch.setattr(collection, "time", SimpleNamespace(monotonic=loop.time))
    service = SimpleNamespace(queues=dict.fromkeys(range(500)), waiting_counts=Counter())

    async def wait_for_site():
        collector = collection.AnswerCollector(None, service, None, Requester("search", "id", "analyst"))
        while (started_at := loop.time()) < DURATION:
            loop.advance_clock(0.3)
            durations.append(0.3)
            await collector.wait_for_next_check(started_at, ["absent"])

    loop.run_until_complete(wait_for_site())
    loop.close()
    assert 0.05 < sum(durations) / DURATION < 0.15
