"""Work on the answers so far saves later work, and changes no result even if it is cancelled."""

import itertools
import threading

import pytest
from msgspec.structs import replace

from fedcausal.discovery.pipeline import run_analysis
from fedcausal.discovery.planning import derive_plan_round
from fedcausal.discovery.precomputation import precompute_next_stage
from fedcausal.independence import engine as engine_module
from fedcausal.independence.decided_tests import DecidedTests
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.independence.moment import result_cache
from fedcausal.protocol.plans import iterate_derivations
from fedcausal.protocol.settings import SearchSettings
from fedcausal.runtime import background_task
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import add_noise, draw_binary, hide_values
from testbed.accuracy_harness import Case, build_study


@pytest.fixture(scope="module")
def stages():
    """Return the source of the answers, and the roster before each round and before the search."""

    def generate_columns(rng, row_count, site_index):
        a, b, c = rng.normal(size=(3, row_count))
        d = add_noise(rng, a + 0.5 * b**2 + 0.4 * a * c)
        e = draw_binary(rng, 0.8 * d - b + 0.5 * c - 1)
        return {"a": a, "b": b, "c": hide_values(c, draw_binary(rng, a - 1)), "d": d, "e": e}

    study = build_study(Case(generate_columns, ""), (60_000, 100_000, 40_000), 1)
    inspector = run_reference(PooledSites(*study, 1, thread_count=1)).inspector
    rosters = [roster for roster, _ in iterate_derivations(inspector.roster)]
    return inspector.source, [*rosters, inspector.roster]


def run_stage(stages, index, cache):
    source, rosters = stages
    if index < 2:
        return derive_plan_round(rosters[index], source, 2, cache)
    return run_analysis(rosters[2], (), SearchSettings(), source, DecidedTests(), thread_count=2, cache=cache)


def load_waiting_engine(stages, index, cache):
    """The plan has the round before stage `index`, which no site has answered."""
    source, rosters = stages
    return cache.load_engine(replace(rosters[index], sites=rosters[index - 1].sites), source, 2)


@pytest.mark.parametrize("index", [1, 2])
def test_stage_gives_the_same_result_from_fewer_new_tests(stages, index, monkeypatch):
    test_counts, annotate_records = [], engine_module.annotate_records

    def count_tests(summary, batch, records):
        test_counts.append(len(batch))
        annotate_records(summary, batch, records)

    monkeypatch.setattr(engine_module, "annotate_records", count_tests)
    expected, cache = run_stage(stages, index, EngineCache()), EngineCache()
    full_count = sum(test_counts)
    precompute_next_stage(load_waiting_engine(stages, index, cache), SearchSettings())
    test_counts.clear()

    assert run_stage(stages, index, cache) == expected
    assert sum(test_counts) < full_count / 2


@pytest.mark.parametrize("check_count", [0, 3, 10, 20])
@pytest.mark.parametrize("index", [1, 2])
def test_cancelled_precomputation_changes_no_result(stages, index, check_count, monkeypatch):
    cache, task, counter = EngineCache(), background_task.BackgroundTask(), itertools.count()
    engine, has_started, outcomes = load_waiting_engine(stages, index, cache), threading.Event(), []

    def wait_for_cancellation():
        if threading.current_thread() is outcomes[0] and next(counter) == check_count:
            has_started.set()
            assert task._cancellation.wait(60)
        background_task.check_cancellation()

    def precompute():
        outcomes.append(threading.current_thread())
        precompute_next_stage(engine, SearchSettings())
        outcomes.append("finished")

    with monkeypatch.context() as patch:
        patch.setattr(result_cache, "check_cancellation", wait_for_cancellation)
        task.start_function(precompute)
        assert has_started.wait(600)
        task.cancel_function()

    assert len(outcomes) == 1 and not outcomes[0].is_alive()
    assert run_stage(stages, index, cache) == run_stage(stages, index, EngineCache())
