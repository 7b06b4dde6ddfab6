"""The time of an answer shows no more of a cohort's size than its noisy count does."""

import math
import random
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from fedcausal.api.site_messages import LEDGER_PATH
from fedcausal.protocol.encoding import decode_arrays
from fedcausal.protocol.queries import SUMMARY_QUERIES, CountQuery, MomentQuery, ProfileQuery
from fedcausal.queries import executor
from fedcausal.queries.family.kind import FamilyKind
from fedcausal.queries.moment.kind import MomentKind
from fedcausal.queries.profile.kind import ProfileKind
from fedcausal.site.publication import computation
from fedcausal.site.publication.timing import ActivityMonitor, draw_delay, draw_widening_delay
from fedcausal.site.storage.answer_store import AnswerStore
from testbed.coordinator_cluster import wait_until
from tests.support.site_harness import DICTIONARY, FIT_QUERIES, PLAN_QUERIES, SCREENING_QUERIES

COUNT_DEVIATION = 33
SECONDS_PER_RECORD = 1e-5


@pytest.mark.parametrize("record_count", [5000, 1_000_000])
def test_times_of_many_passes_have_a_tenth_of_the_information_of_the_count(record_count):
    """The observer knows the machine's speed, and takes the best linear estimate from 30 exact times."""
    generator, duration = random.Random(0), record_count * SECONDS_PER_RECORD
    times = [
        [
            duration + draw_delay(duration, record_count, COUNT_DEVIATION, number, generator)
            for number in range(1, 31)
        ]
        for _ in range(4000)
    ]
    deviations = np.std(times, axis=0) / SECONDS_PER_RECORD
    assert np.sum((COUNT_DEVIATION / deviations) ** 2) == pytest.approx(math.pi**2 / 96, rel=0.1)


def test_delays_of_a_search_of_100_000_records_are_a_small_part_of_its_passes():
    generator = random.Random(0)
    delays = [draw_delay(1.0, 100_000, COUNT_DEVIATION, number, generator) for number in (1, 2, 3) * 1000]
    assert np.mean(delays) < 0.01 and 0 <= min(delays) <= max(delays) < 0.03


def test_compilation_in_a_pass_of_few_records_does_not_multiply_its_delay():
    assert draw_delay(60.0, 400, COUNT_DEVIATION, 1, random.Random(0)) < 4


def test_each_pass_is_delayed_by_its_noisy_count_before_its_charge(network, coordinator, monkeypatch):
    events = []

    def record_delay(duration, *arguments):
        events.append(arguments)
        return 0.0

    def record_charge(*request):
        if request == ("before", "POST", LEDGER_PATH):
            events.append("charge")

    monkeypatch.setattr(computation, "draw_delay", record_delay)
    network.create_site().start()
    count = decode_arrays(coordinator.request_answers(SCREENING_QUERIES)[CountQuery()])
    events.clear()
    coordinator.hook = record_charge
    for query in (*PLAN_QUERIES, FIT_QUERIES[0], FIT_QUERIES[0]):
        coordinator.request_answers([query])
    public_values = count["record_count"][0], count["noise_deviation"][0]
    assert events == [item for number in (2, 3, 4) for item in ((*public_values, number), "charge")]


def test_delay_of_a_family_pass_covers_a_complete_record(network, coordinator, monkeypatch):
    durations = []
    monkeypatch.setattr(
        computation, "draw_delay", lambda *values: durations.append(values[0] / values[1]) or 0.0
    )
    assert FamilyKind().bound_extra_duration(PLAN_QUERIES[0]) > 0
    monkeypatch.setattr(FamilyKind, "bound_extra_duration", lambda self, query: 1000.0)
    network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES)
    durations.clear()
    coordinator.request_answers(PLAN_QUERIES[:1])
    assert durations == [pytest.approx(1000, abs=1)]


def test_delay_of_the_summaries_covers_an_unusual_record(network, coordinator, monkeypatch):
    durations = []
    monkeypatch.setattr(
        computation, "draw_delay", lambda *values: durations.append(values[0] / values[1]) or 0.0
    )
    assert MomentKind().bound_extra_duration(MomentQuery()) > 0
    assert ProfileKind().bound_extra_duration(ProfileQuery()) > 0
    monkeypatch.setattr(MomentKind, "bound_extra_duration", lambda self, query: 1000.0)
    network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES)
    assert max(durations) == pytest.approx(1000, abs=1)


def test_delay_of_the_summaries_covers_a_record_that_slows_its_block(network, coordinator, monkeypatch):
    """A record that lacks 250 flags adds up to 15 ms to a full block: see journal/answer-timing.md."""
    generator, calls = random.Random(0), []
    assert np.std([draw_widening_delay(250, 65_536, 1, generator) for _ in range(1000)]) > 10 * 0.015
    monkeypatch.setattr(computation, "draw_widening_delay", lambda *values: calls.append(values) or 0.0)
    network.create_site().start()
    count = decode_arrays(coordinator.request_answers([*SCREENING_QUERIES, *PLAN_QUERIES])[CountQuery()])
    assert calls == [(len(DICTIONARY.names), count["record_count"][0], 1)]


def test_summaries_are_computed_ahead_and_charged_on_release(network, coordinator, monkeypatch):
    site = network.create_site().start()
    cohort_id, store = (
        coordinator.wait_for_offer().cohorts[0].cohort_id,
        AnswerStore(site.directory.answers_path),
    )
    wait_until(lambda: len(store.get_bodies(cohort_id, SUMMARY_QUERIES)) == len(SUMMARY_QUERIES))
    store.close()
    assert not coordinator.charges and not coordinator.released_bodies
    monkeypatch.delattr(executor, "compute_answers")
    assert (
        len(coordinator.request_answers(SCREENING_QUERIES))
        == len(coordinator.charges)
        == len(SUMMARY_QUERIES)
    )


def test_polls_do_not_count_the_blocks_of_a_pass(monkeypatch):
    now, monitor = [100.0], ActivityMonitor(threading.Event())
    monkeypatch.setattr("fedcausal.site.publication.timing.time", SimpleNamespace(monotonic=lambda: now[0]))
    assert not monitor.take_progress()
    monitor.record_read()
    assert [monitor.take_progress() for _ in range(5)] == [True] * 5
    now[0] += 3
    assert not monitor.take_progress()
