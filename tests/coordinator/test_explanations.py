"""The leader explains a graph once, and every replica serves the result under the current consent."""

import asyncio
import io
import logging
import zipfile
from collections import Counter
from threading import Event

import pytest

from fedcausal.api import endpoints as api
from fedcausal.api.explanations import EXPLAIN_PART
from fedcausal.client import Client
from fedcausal.coordinator import consent, explanation_parts, explanations
from fedcausal.coordinator.evidence_copy import compute_evidence_digest
from fedcausal.coordinator.http import explanation_routes
from fedcausal.coordinator.node import Node
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.state import records
from fedcausal.coordinator.workers import messages
from fedcausal.coordinator.workers.pool import WorkerPool
from fedcausal.evidence.bundle.archive import EXPLANATIONS_NAME
from fedcausal.evidence.explanation.published import decode_explanations
from fedcausal.evidence.verification.verifier import verify_bundle
from fedcausal.protocol.errors import UnavailableError
from fedcausal.replication.interface import SegmentUnavailableError
from fedcausal.replication.replica import Replica
from fedcausal.transport.background import run_in_background
from fedcausal.web import endpoints
from testbed.coordinator_cluster import TIMEOUT, Cluster, wait_until
from testbed.scripted_site import DICTIONARY


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), DICTIONARY, replica_count=3) as running_cluster:
        yield running_cluster


class TaskLog:
    """Records the workers' tasks. `ExplainGraph` waits for `may_explain`, and then raises `error`."""

    def __init__(self):
        self.tasks, self.may_explain, self.error = [], Event(), None
        self.may_explain.set()

    def count_tasks(self, task_type, search_id):
        return sum(isinstance(task, task_type) and task.graph.search_id == search_id for task in self.tasks)


@pytest.fixture(autouse=True)
def log(monkeypatch):
    log, run_task = TaskLog(), WorkerPool.run_task

    async def record_task(pool, task, *arguments, **options):
        log.tasks.append(task)
        if isinstance(task, messages.ExplainGraph):
            await asyncio.to_thread(log.may_explain.wait, TIMEOUT)
            if log.error:
                raise log.error
        return await run_task(pool, task, *arguments, **options)

    monkeypatch.setattr(WorkerPool, "run_task", record_task)
    monkeypatch.setattr(explanations, "_BACKGROUND_DELAY", 3600)
    yield log
    log.may_explain.set()


@pytest.fixture
def site(create_site):
    return create_site().start()


@pytest.fixture
def search_id(cluster, site):
    cluster.wait_for_state(search_id := cluster.submit_search(max_depth=0), "published")
    return search_id


def connect_to_follower(cluster):
    return cluster.connect_to(min(cluster.nodes.keys() - {cluster.find_leader_id()}), retry_timeout=TIMEOUT)


def download_bundle(connection, search_id):
    return api.GET_EVIDENCE_BUNDLE.call(connection, timeout=TIMEOUT, search_id=search_id)


def read_explanations(bundle):
    with zipfile.ZipFile(io.BytesIO(bundle)) as archive:
        return [
            pair.read_explanation() for pair in decode_explanations(archive.read(EXPLANATIONS_NAME)).pairs
        ]


def explain_pair(connection, search_id, explanation):
    request = api.PairRequest(explanation.y, explanation.x)
    return endpoints.EXPLAIN_PAIR.call(connection, request, TIMEOUT, search_id=search_id)


def list_entries(cluster, search_id):
    return cluster.nodes[cluster.find_leader_id()].store.state.searches[search_id].publication.explanations


def test_followers_serve_the_leaders_explanations_under_the_current_consent(cluster, site, search_id, log):
    follower = connect_to_follower(cluster)
    bundle = download_bundle(follower, search_id)
    explanation = next(entry for entry in read_explanations(bundle) if entry.effects)
    for connection in map(cluster.connect_to, cluster.nodes):
        assert explain_pair(connection, search_id, explanation) == explanation
    assert download_bundle(cluster.connect_to(cluster.find_leader_id()), search_id) == bundle
    endpoints.GET_REPORT.call(follower, timeout=TIMEOUT, search_id=search_id)
    assert log.count_tasks(messages.ExplainGraph, search_id) == 1
    assert log.count_tasks(messages.ExplainPair, search_id) == 0

    site.send_offer(allows_evidence_bundles=False)
    for entry in (
        explain_pair(follower, search_id, explanation),
        *read_explanations(download_bundle(follower, search_id)),
    ):
        assert not entry.effects and all(test.summary.effect is None for test in entry.tests)
    site.send_offer()
    assert download_bundle(follower, search_id) == bundle
    assert log.count_tasks(messages.ExplainGraph, search_id) == 2


@pytest.mark.parametrize("fault", [None, "stall", "other_consent"])
def test_replicas_on_separate_hosts_explain_parts(cluster, site, search_id, monkeypatch, fault):
    leader = cluster.nodes[cluster.find_leader_id()]
    faulty = next(node for node in cluster.nodes.values() if node is not leader)
    reference = leader.services.build_graph_reference(leader.store.state.searches[search_id], False)
    graph = cluster.run_coroutine(consent.conceal_graph(leader.store, reference))
    expected = cluster.run_coroutine(leader.services.run_export_task(messages.ExplainGraph(graph)))
    part_counts, run_export_task, may_finish = Counter(), Services.run_export_task, Event()

    async def record_part(services, task):
        if fault == "stall" and services is faulty.services:
            await asyncio.to_thread(may_finish.wait, TIMEOUT)
            return b""
        part_counts[services] += 1
        return await run_export_task(services, task)

    monkeypatch.setattr(Services, "run_export_task", record_part)
    monkeypatch.setattr(Node, "has_own_host", lambda node: True)
    monkeypatch.setattr(explanation_parts, "_MIN_EDGE_COUNT", 0)
    monkeypatch.setattr(explanation_parts, "_EXTRA_TIMEOUT", 0 if fault == "stall" else TIMEOUT)
    if fault == "other_consent":
        site.send_offer(allows_evidence_bundles=False)
    try:
        explaining = leader.services.explanation_peers.explain_graph(leader.services, graph)
        assert cluster.run_coroutine(explaining) == expected
    finally:
        may_finish.set()
    assert part_counts[leader.services] in {None: [1], "stall": [2, 3], "other_consent": [3]}[fault]
    assert part_counts[faulty.services] == (fault is None)


def test_only_a_replica_gets_a_part_of_the_explanations(cluster, search_id):
    url = cluster.analyst.credential.urls[0] + EXPLAIN_PART.path
    headers = {"Authorization": f"Bearer {cluster.admin.credential.token}"}
    assert cluster.http.get(url, params={"search_id": search_id}, headers=headers).status_code == 401


def test_earlier_releases_explanations_are_concealed_when_a_steward_withholds(
    cluster, site, search_id, monkeypatch
):
    download_bundle(cluster.analyst, search_id)
    for module in (records, consent):
        monkeypatch.setattr(module, "TEST_CODE_VERSION", records.TEST_CODE_VERSION + 1)
    node = cluster.nodes[cluster.find_leader_id()]
    graph = node.services.build_graph_reference(node.store.state.searches[search_id], False)
    assert cluster.run_coroutine(consent.conceal_graph(node.store, graph)).explanations_digest
    site.send_offer(allows_evidence_bundles=False)
    assert not cluster.run_coroutine(consent.conceal_graph(node.store, graph)).explanations_digest


def test_bundle_omits_an_earlier_releases_explanations_that_conceal_further_sites(
    cluster, site, search_id, monkeypatch, tmp_path
):
    site.send_offer(allows_evidence_bundles=False)
    concealed = download_bundle(cluster.analyst, search_id)
    cluster.wait_for_state(cluster.submit_search(max_depth=0), "published")
    for module in (records, consent):
        monkeypatch.setattr(module, "TEST_CODE_VERSION", records.TEST_CODE_VERSION + 1)
    assert download_bundle(cluster.analyst, search_id) == concealed
    site.send_offer()
    (path := tmp_path / "evidence.zip").write_bytes(download_bundle(cluster.analyst, search_id))
    assert verify_bundle(path).outcome == "consistent"
    request = api.DeletionRequest(compute_evidence_digest(path), {})
    api.DELETE_SEARCH.call(cluster.admin, request, TIMEOUT, search_id=search_id)


def test_graph_that_nobody_downloads_is_explained_and_a_lost_copy_again(
    cluster, search_id, monkeypatch, caplog
):
    # Each replica reports the loss.
    caplog.set_level(logging.CRITICAL, "fedcausal.replication.segments")
    caplog.handler.setLevel(logging.NOTSET)
    monkeypatch.setattr(explanations, "_BACKGROUND_DELAY", 0)
    [entry] = wait_until(lambda: list_entries(cluster, search_id))
    leader = cluster.nodes[cluster.find_leader_id()]
    cluster.run_coroutine(leader.store.log.ensure_on_all_replicas([entry.digest]))
    expected = download_bundle(cluster.analyst, search_id)
    paths = [
        cluster.run_coroutine(node.store.log.get_segment_path(entry.digest))
        for node in cluster.nodes.values()
    ]
    for path in paths:
        path.unlink()
    assert download_bundle(connect_to_follower(cluster), search_id) == expected


def test_graph_and_most_of_the_bundle_arrive_before_the_explanations(cluster, search_id, log, tmp_path):
    log.may_explain.clear()
    url = cluster.analyst.url + api.GET_EVIDENCE_BUNDLE.path.format(search_id=search_id)
    headers = {"Authorization": f"Bearer {cluster.analyst.credential.token}"}
    with (
        Client(cluster.analyst.credential) as client,
        cluster.http.stream("GET", url, headers=headers) as response,
    ):
        download = run_in_background(lambda: client.download_results(search_id, tmp_path))
        wait_until((tmp_path / "graph.json").exists)
        graph_content, chunks = (tmp_path / "graph.json").read_bytes(), response.iter_bytes()
        first_chunk = next(chunks)
        assert not list_entries(cluster, search_id)
        log.may_explain.set()
        download.result(TIMEOUT)
        assert b"".join([first_chunk, *chunks]) == download_bundle(cluster.analyst, search_id)
    assert (tmp_path / "graph.json").read_bytes() == graph_content
    assert read_explanations((tmp_path / "evidence.zip").read_bytes())


def test_bundle_is_refused_while_the_explanations_fail_and_whole_afterwards(cluster, search_id, log):
    log.error = messages.WorkerCrashedError("had an internal error")
    for replica_id in cluster.nodes:
        with pytest.raises(UnavailableError):
            download_bundle(cluster.connect_to(replica_id, retry_timeout=0), search_id)
    log.error = None
    assert read_explanations(download_bundle(connect_to_follower(cluster), search_id))


def test_earlier_releases_bundle_is_refused_while_its_explanations_are_unavailable(
    cluster, search_id, monkeypatch
):
    expected = download_bundle(cluster.analyst, search_id)
    [entry], get_segment_path = list_entries(cluster, search_id), Replica.get_segment_path

    async def deny_explanations(replica, digest):
        if digest == entry.digest:
            raise SegmentUnavailableError("the object store is down")
        return await get_segment_path(replica, digest)

    for module in (explanations, explanation_routes):
        monkeypatch.setattr(module, "is_recomputable", lambda roster: False)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="object store is down"):
        patch.setattr(Replica, "get_segment_path", deny_explanations)
        download_bundle(cluster.connect_to(cluster.find_leader_id(), retry_timeout=0), search_id)
    assert download_bundle(cluster.analyst, search_id) == expected


def test_graph_whose_explanations_keep_failing_holds_up_no_older_one(cluster, search_id, monkeypatch):
    cluster.wait_for_state(newer_id := cluster.submit_search(max_depth=0), "published")
    explain_graph = explanation_parts.ExplanationPeers.explain_graph

    async def fail_for_newer_graph(peers, services, graph):
        if graph.search_id == newer_id:
            raise messages.WorkerStarvedError("ran out of memory")
        return await explain_graph(peers, services, graph)

    monkeypatch.setattr(explanation_parts.ExplanationPeers, "explain_graph", fail_for_newer_graph)
    monkeypatch.setattr(explanations, "_BACKGROUND_DELAY", 0)
    wait_until(lambda: list_entries(cluster, search_id))
    assert not list_entries(cluster, newer_id)
