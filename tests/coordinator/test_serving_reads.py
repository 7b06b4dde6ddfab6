"""Cached results, entity tags, pages and forked readers serve what one reader would compute now."""

import asyncio
import itertools
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedcausal.api import endpoints as api
from fedcausal.client import Client, build_test_key
from fedcausal.coordinator import readers
from fedcausal.coordinator.workers import messages
from fedcausal.effects.fit_messages import EffectRequest
from fedcausal.protocol.errors import InputError, NotFoundError
from testbed.coordinator_cluster import wait_until


@pytest.fixture
def site(create_site):
    return create_site().start()


@pytest.fixture
def graph(cluster, site):
    return cluster.wait_for_graph(cluster.submit_search(max_depth=1))


@pytest.fixture
def client(cluster):
    with Client(cluster.analyst.credential) as client:
        yield client


@pytest.fixture
def services(cluster):
    return cluster.nodes["replica-1"].services


def send_read(cluster, path, **headers):
    credential = cluster.analyst.credential
    headers = {"Authorization": f"Bearer {credential.token}"} | headers
    return cluster.http.get(f"{credential.urls[0]}/v1/graphs/latest{path}", headers=headers)


def test_parts_equal_the_whole_graph_under_each_consent(cluster, site, graph, client):
    documents, edge = [], next(edge for edge in graph.edges if edge.status == "adjacent")
    for allows_evidence in (True, False, True):
        site.send_offer(allows_evidence_bundles=allows_evidence)
        documents.append(document := client.get_graph().document)
        assert document == api.GET_GRAPH.call(cluster.analyst, search_id=api.LATEST).graph
        assert client.list_edges().edges == document.edges
        pages = [client.list_separations(limit=2, offset=i) for i in range(0, len(document.separated) + 2, 2)]
        assert tuple(item for page in pages for item in page.separations) == document.separated
        for item in document.separated:
            assert client.list_separations(item.y, item.x).separations == (item,)
        name = document.separated[0].y
        expected = tuple(item for item in document.separated if name in (item.x, item.y))
        page = client.list_separations(name, offset=1)
        assert (page.total_count, page.separations) == (len(expected), expected[1:])
        assert client.list_separations(edge.source, edge.target).total_count == 0
        assert bool(client.explain_pair(edge.source, edge.target).effects) == allows_evidence
    assert documents[0] == documents[2] == graph
    assert all(item.effect_upper == 1 for item in documents[1].separated)
    with pytest.raises(NotFoundError, match="'missing' is not in the graph"):
        client.list_separations("missing")
    with pytest.raises(InputError, match="limit"):
        client.list_separations(limit=0)


def test_entity_tag_follows_the_graph_and_needs_a_token(cluster, graph, client):
    condition = {"If-None-Match": send_read(cluster, "").headers["ETag"]}
    response = send_read(cluster, "", **condition)
    assert (response.status_code, response.content) == (304, b"")
    assert send_read(cluster, "", **condition, Authorization="Bearer unknown").status_code == 401
    assert client.get_graph().document is client.get_graph().document
    cluster.wait_for_graph(search_id := cluster.submit_search(max_depth=0))
    assert send_read(cluster, "", **condition).status_code == 200
    assert client.get_graph().search_id == client.list_edges().search_id == search_id


@pytest.fixture
def tasks(services, monkeypatch):
    """Those that have reached the readers."""
    run_task, recorded_tasks = services._interactive_readers.run_task, []

    async def record_task(task, handle_call):
        recorded_tasks.append(task)
        return await run_task(task, handle_call)

    monkeypatch.setattr(services._interactive_readers, "run_task", record_task)
    return recorded_tasks


def test_tests_of_a_graph_stay_cached_while_others_are_decided(graph, client, tasks):
    x, y, *given = graph.variables
    version, old_key, new_key = graph.roster_version, build_test_key(x, y), build_test_key(x, y, given)
    old_test, absent_test = (client.find_tests(version, [key])[0] for key in (old_key, new_key))
    assert old_test is not None and absent_test is None
    [new_test] = client.decide_tests(version, [new_key])
    tasks.clear()
    assert client.find_tests(version, [old_key]) == [old_test] and not tasks
    assert client.find_tests(version, [new_key, old_key]) == [new_test, old_test]


def test_official_graph_is_loaded_before_its_first_read(cluster, graph, client, services, monkeypatch):
    monkeypatch.setattr("fedcausal.coordinator.services._PRELOAD_INTERVAL", 0.01)
    assert not cluster.nodes["replica-1"].has_own_host()

    async def preload_graph():
        preloading = asyncio.create_task(services.preload_official_graph(lambda: True))
        digest = next(services.store.state.iterate_official_searches()).publication.graph_digest
        while not (digest in services._interactive_readers._parent.digests or preloading.done()):
            await asyncio.sleep(0.01)
        assert preloading.cancel()

    async def refuse_call(call, attachment):
        raise AssertionError(f"a loaded reader sent {call}")

    run_task, read_tasks = services._interactive_readers.run_task, []

    async def run_task_without_calls(task, handle_call):
        read_tasks.append(task)
        return await run_task(task, refuse_call)

    cluster.run_coroutine(preload_graph())
    # Only the readers are restricted, because other workers explain earlier tests' graphs meanwhile.
    monkeypatch.setattr(services._interactive_readers, "run_task", run_task_without_calls)
    for x, y in itertools.combinations(graph.variables, 2):
        assert client.explain_pair(x, y).roster_version == graph.roster_version
    assert read_tasks


def test_result_and_refusal_are_computed_once(graph, client, tasks):
    x, y = graph.variables[:2]
    for _ in range(2):
        client.find_adjustment(x, y)
        with pytest.raises(InputError, match="name two different variables"):
            client.find_adjustment(x, x)
    assert len(tasks) == 2


def test_overloaded_readers_refuse_at_once_and_serve_cached_reads(
    cluster, graph, client, services, monkeypatch
):
    monkeypatch.setattr(readers, "MAX_SLOW_QUEUE_LENGTH", 1)
    monkeypatch.setattr(readers, "MAX_QUEUE_DELAY", 0.0)
    pool, expected = services._interactive_readers, client.list_edges()

    async def release_parent():
        pool._release_reader(pool._parent)

    cluster.run_coroutine(pool._wait_for_parent())
    with ThreadPoolExecutor(1) as executor:
        waiting = executor.submit(send_read, cluster, "/separations?limit=1")
        wait_until(lambda: pool._waiters)
        response = send_read(cluster, "/separations?limit=2")
        cached = client.list_edges()
        cluster.run_coroutine(release_parent())
    assert (response.status_code, response.headers["Retry-After"]) == (503, "1")
    assert (cached, waiting.result().status_code) == (expected, 200)
    assert send_read(cluster, "/separations?limit=2").status_code == 200


@pytest.mark.skipif(sys.platform != "linux", reason="readers are forked only on Linux")
def test_forked_readers_agree_and_their_loss_costs_only_time(cluster, graph, services):
    pool, search = readers.ReaderPool(2), next(services.store.state.iterate_official_searches())
    reference = services.build_graph_reference(search, possibly_not_latest=False)
    pairs = list(itertools.combinations(graph.variables, 2))
    tasks = [messages.ExplainPair(reference, api.PairRequest(*pair)) for pair in pairs]
    tasks += [messages.EstimateEffects(reference, EffectRequest(*pair)) for pair in pairs]

    async def run_task(task):
        try:
            return await pool.run_task(task, services.handle_read_call)
        except InputError as error:
            return str(error)

    async def check_readers():
        expected = [await run_task(task) for task in tasks]
        assert not pool._children
        try:
            for signal_number in (signal.SIGKILL, signal.SIGSTOP, None):
                while len(pool._children) < 2 or pool._forking:
                    assert await asyncio.gather(*map(run_task, tasks)) == expected
                    await asyncio.sleep(0.01)
                pids.extend(child.worker.pid for child in pool._children)
                if signal_number:
                    os.kill(pids[-1], signal_number)
                assert await asyncio.gather(*map(run_task, tasks)) == expected
            assert not pool.describe_faults()
        finally:
            pool.stop()

    def is_running(pid):
        try:
            with open(f"/proc/{pid}/stat") as file:
                return file.read().rpartition(")")[2].split()[0] != "Z"
        except OSError:
            return False

    pids = []
    cluster.run_coroutine(check_readers())
    assert len(set(pids)) == 4
    wait_until(lambda: not any(map(is_running, pids)), 30)
