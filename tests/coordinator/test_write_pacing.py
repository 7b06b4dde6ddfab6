import asyncio

import pytest

from fedcausal.coordinator.sites import write_pacing


class Load:
    """Replaces the clock and the measurement of CPU time."""

    def __init__(self, monkeypatch, cpu_shares):
        self.now, self.sample_count, self._cpu_shares = 100.0, 0, cpu_shares
        monkeypatch.setattr(write_pacing, "time", self)
        monkeypatch.setattr(write_pacing, "_measure_cpu_share", self._measure_cpu_share)

    def monotonic(self):
        return self.now

    async def _measure_cpu_share(self):
        self.now, self.sample_count = self.now + 0.005, self.sample_count + 1
        return self._cpu_shares[self.sample_count - 1]


@pytest.mark.parametrize(("cpu_shares", "expected_count"), [([0.1], 1), ([0.9, 0.1], 2), ([1.0] * 100, 3)])
def test_write_waits_for_an_idle_process_but_not_for_ever(monkeypatch, cpu_shares, expected_count):
    load, pacer = Load(monkeypatch, cpu_shares), write_pacing.WritePacer()
    pacer.record_read()
    asyncio.run(pacer.admit_write())
    assert load.sample_count == expected_count


def test_write_is_not_paced_without_readers_or_after_a_takeover(monkeypatch):
    load, pacer = Load(monkeypatch, [1.0] * 100), write_pacing.WritePacer()
    pacer.record_read()
    load.now += 10
    asyncio.run(pacer.admit_write())
    pacer.record_takeover()
    pacer.record_read()
    asyncio.run(pacer.admit_write())
    assert load.sample_count == 0


def test_writes_do_not_queue_behind_each_other_without_bound(monkeypatch):
    async def admit_writes():
        pacer.record_read()
        await asyncio.gather(*(pacer.admit_write() for _ in range(500)))

    async def measure_full_load():
        sample_times.append(write_pacing.time.monotonic())
        await asyncio.sleep(0.02)
        return 1.0

    pacer, sample_times = write_pacing.WritePacer(), []
    monkeypatch.setattr(write_pacing, "_measure_cpu_share", measure_full_load)
    asyncio.run(admit_writes())
    assert len(sample_times) < 250
