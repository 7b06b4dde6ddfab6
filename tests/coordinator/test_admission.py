"""Neither reads nor searches can take the event loop or the memory that consensus needs."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator import read_admission
from fedcausal.coordinator.read_admission import MAX_READS_PER_ITERATION, ReadAdmission
from fedcausal.coordinator.search_admission import MEMORY_SHARE, SearchAdmission, estimate_search_bytes
from fedcausal.coordinator.searches.engine_preload import preload_engines
from fedcausal.coordinator.workers import messages
from fedcausal.protocol.errors import OverloadedError
from fedcausal.protocol.settings import SearchSettings
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table, is_plan_batch


def test_reads_start_in_order_and_few_in_each_loop_iteration(monkeypatch):
    monkeypatch.setattr(read_admission, "MAX_WAITING_READ_COUNT", 100)
    admission, iterations = ReadAdmission(), [[]]

    async def run_read(index):
        await admission.admit_read()
        iterations[-1].append(index)

    async def run_burst():
        reads = asyncio.gather(*map(run_read, range(150)), return_exceptions=True)
        while not reads.done():
            iterations.append([])
            await asyncio.sleep(0)
        await run_read("later")
        return await reads

    admitted_count = 100 + MAX_READS_PER_ITERATION
    outcomes = asyncio.run(run_burst())
    assert list(itertools.chain(*iterations)) == [*range(admitted_count), "later"]
    assert max(map(len, iterations)) == MAX_READS_PER_ITERATION
    assert all(isinstance(outcome, OverloadedError) for outcome in outcomes[admitted_count:])


@pytest.mark.parametrize(
    ("sizes", "expected"),
    [
        ({"a": 40, "b": 40, "c": 40}, ["a", "ab", "bc"]),
        # A small search does not pass a larger one, which would then never start.
        ({"a": 60, "b": 60, "c": 10}, ["a", "b", "bc"]),
        ({"a": 60, "b": 500, "c": 10}, ["a", "b", "c"]),
        ({"a": 60, "b": 60, "O": 60}, ["a", "O", "b"]),
        ({"a": 60, "b": 60, "O": 30}, ["a", "aO", "Ob"]),
    ],
)
def test_searches_start_when_their_memory_fits(sizes, expected):
    """An upper-case name is official. Each entry of `expected` lists the running searches after a start."""
    admission, running, starts = SearchAdmission(round(100 / MEMORY_SHARE)), [], []

    async def run_search(name):
        async with admission.reserve_memory(sizes[name], name.isupper()):
            running.append(name)
            starts.append("".join(running))
            await asyncio.Event().wait()

    async def run_searches():
        tasks = {name: asyncio.create_task(run_search(name)) for name in sizes}
        for _ in sizes:
            for _ in range(10):
                await asyncio.sleep(0)
            tasks[running.pop(0)].cancel()

    asyncio.run(run_searches())
    assert starts == expected


def test_search_waits_in_the_queue_for_memory(cluster, create_site):
    create_site().start()
    reservation = cluster.nodes["replica-1"].services.search_admission.reserve_memory(1 << 60, True)
    cluster.run_coroutine(reservation.__aenter__())
    search_id = cluster.submit_search(max_depth=0)
    wait_until(lambda: cluster.nodes["replica-1"].services.search_admission._waiting)
    assert cluster.get_status(search_id).finished_at is None
    cluster.run_coroutine(reservation.__aexit__(None, None, None))
    cluster.wait_for_graph(search_id)


def test_preloading_and_derivation_wait_for_memory_and_a_cancellation_ends_the_preloading(
    tmp_path, monkeypatch
):
    async def record_task(task, handle_call):
        result = await run_task(task, handle_call)
        tasks.append(type(task))
        return result

    async def start_preloading():
        return asyncio.create_task(preload_engines(services, lambda: True))

    with Cluster(tmp_path, DICTIONARY) as cluster, contextlib.ExitStack() as stack:
        services, tasks = cluster.nodes["replica-1"].services, []
        run_task = services.compute_pool.run_task
        monkeypatch.setattr(services.compute_pool, "run_task", record_task)
        site = ScriptedSite(cluster.invite("site"), create_table(0))
        site.choose_action = lambda batch: "hold" if is_plan_batch(batch) else "answer"
        stack.callback(site.connection.close)
        stack.callback(site.start().stop)
        preloading = cluster.run_coroutine(start_preloading())
        stack.callback(preloading.get_loop().call_soon_threadsafe, preloading.cancel)
        reservation = services.search_admission.reserve_memory(1 << 60, True)
        cluster.run_coroutine(reservation.__aenter__())
        search_id = cluster.submit_search()
        wait_until(lambda: services.search_admission._waiting)
        assert not tasks
        cluster.run_coroutine(reservation.__aexit__(None, None, None))
        wait_until(lambda: tasks == [messages.DeriveRound, messages.LoadEngine])
        [worker] = services.compute_pool._idle
        api.CANCEL_SEARCH.call(cluster.admin, search_id=search_id)
        wait_until(lambda: not worker.is_reusable)


@pytest.mark.parametrize(
    ("variable_counts", "site_count", "measured_bytes"),
    [((40, 100, 55, 85), 500, 1875 << 20), ((300, 240, 120, 180), 40, 1488 << 20), ((700, 1000), 200, 8.2e9)],
)
def test_estimate_covers_the_measured_memory_of_a_worker(variable_counts, site_count, measured_bytes):
    cohorts = [SimpleNamespace(variable_names=range(count)) for count in variable_counts]
    sites = [SimpleNamespace(cohorts=[cohorts[index % len(cohorts)]]) for index in range(site_count)]
    roster = SimpleNamespace(sites=sites, dictionary=SimpleNamespace(names=range(max(variable_counts))))
    assert measured_bytes < estimate_search_bytes(roster, SearchSettings()) < 2 * measured_bytes
