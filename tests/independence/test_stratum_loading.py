"""Strata are converted once, by any number of processes, with the same bits."""

import os

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.independence import stratum_loading
from fedcausal.independence.engine import TestEngine
from fedcausal.independence.engine_cache import EngineCache
from fedcausal.protocol.queries import MomentQuery
from testbed.moment_studies import Study, sample_fork


@pytest.fixture(scope="module")
def study():
    generator = np.random.default_rng(5)
    sites = [sample_fork(generator, 20_000) for _ in range(5)]
    for columns in sites:
        columns["x"][columns["z"] + generator.normal(size=20_000) > 0.5] = np.nan
    return Study(sites)


def list_bytes(engine):
    summary = engine.summary
    arrays = (*summary.correlations, summary.pair_counts, engine.square_correlations, engine.is_irregular)
    return [np.asarray(item).tobytes() for item in (*arrays, *(a for item in engine.moments for a in item))]


@pytest.mark.parametrize("max_batch_entry_count", [1, 10**9])
def test_forked_processes_give_the_bits_of_one_process(study, monkeypatch, tmp_path, max_batch_entry_count):
    read_covariances = stratum_loading.read_covariances

    def record_process(*arguments):
        (tmp_path / str(os.getpid())).touch()
        return read_covariances(*arguments)

    monkeypatch.setattr(stratum_loading, "read_covariances", record_process)
    monkeypatch.setattr(stratum_loading, "_MIN_VARIABLES_PER_PROCESS", 1)
    monkeypatch.setattr(stratum_loading, "_MAX_BATCH_ENTRY_COUNT", max_batch_entry_count)

    engine = TestEngine(study.roster, study, thread_count=2)

    assert list_bytes(engine) == list_bytes(study.engine)
    assert {path.name for path in tmp_path.iterdir()} - {str(os.getpid())}


def test_cache_converts_only_the_cohorts_that_its_previous_roster_lacks(study):
    cache, sites = EngineCache(), study.roster.sites
    cache.load_engine(replace(study.roster, sites=sites[2:]), study)
    roster = replace(study.roster, sites=sites[:-1])
    study.requested_keys.clear()

    engine = cache.load_engine(roster, study)

    keys = [key for keys in study.requested_keys for key in keys if key.query == MomentQuery()]
    assert [key.site for key in keys] == [site.name for site in sites[:2]]
    assert list_bytes(engine) == list_bytes(TestEngine(roster, study))
