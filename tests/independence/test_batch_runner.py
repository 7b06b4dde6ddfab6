import gc
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedcausal.independence.engine import TestEngine
from fedcausal.independence.kernel import batch as batch_module
from fedcausal.protocol.graph_document import TestKey
from fedcausal.protocol.test_keys import build_batch
from testbed.moment_studies import Study

NAMES = "abcdefghijkl"


@pytest.fixture(scope="module")
def study():
    rng = np.random.default_rng(0)
    sites = [{name: rng.normal(size=5000) for name in NAMES if name != absent} for absent in "  kl"]
    return Study(sites, noise_seed=None)


@pytest.fixture(scope="module")
def batch(study):
    keys = [
        TestKey(x, y, tuple(name for name in NAMES if name not in (x, y))[:size], restriction)
        for x, y in itertools.combinations(NAMES[:6], 2)
        for size in range(9)
        for restriction in ((), ("l",), ("k", "l"))
    ]
    return build_batch(keys, study.dictionary)


@pytest.fixture(scope="module")
def expected(study, batch):
    rows = range(len(batch))
    return np.concatenate([study.engine.compute_records(batch.select_rows(slice(i, i + 1))) for i in rows])


def list_kernel_threads():
    return {thread for thread in threading.enumerate() if thread.name.startswith("test-engine")}


def test_concurrent_callers_of_every_batch_size_get_their_own_records(study, batch, expected):
    engine = TestEngine(study.roster, study, thread_count=5)

    def check_batch(seed):
        rng = np.random.default_rng(seed)
        rows = rng.integers(len(batch), size=rng.choice([1, 3, 130, 300, 700]))
        return engine.compute_records(batch.select_rows(rows)).tobytes() == expected[rows].tobytes()

    with ThreadPoolExecutor(3) as pool:
        assert all(pool.map(check_batch, range(300)))


@pytest.mark.parametrize(("max_cell_count", "core_count"), [(150, 1), (2000, 1), (2000, 8), (10**6, 8)])
def test_sizes_of_chunks_and_tasks_change_no_record(
    study, batch, expected, monkeypatch, max_cell_count, core_count
):
    monkeypatch.setattr(batch_module, "_MAX_CELL_COUNT", max_cell_count)
    monkeypatch.setattr(batch_module, "_MIN_ESTIMATION_WORK", 1)
    monkeypatch.setattr(batch_module, "_MIN_COMBINATION_WORK", 1)
    monkeypatch.setattr(batch_module, "count_usable_cores", lambda: core_count)
    engine = TestEngine(study.roster, study, thread_count=2)
    assert engine.compute_records(batch).tobytes() == expected.tobytes()


def test_threads_end_with_their_engine(study, batch, expected, monkeypatch):
    others = list_kernel_threads()
    monkeypatch.setattr(batch_module, "_MIN_ESTIMATION_WORK", 1)
    engine = TestEngine(study.roster, study, thread_count=3)
    assert engine.compute_records(batch).tobytes() == expected.tobytes()
    threads = list_kernel_threads() - others
    assert 1 <= len(threads) <= 3

    del engine
    gc.collect()
    for thread in threads:
        thread.join(60)
        assert not thread.is_alive()
