"""No read and no free search gives away a statistic that a steward withholds."""

import asyncio
import time
from functools import partial
from threading import Event, Lock

import pytest

from fedcausal.api import endpoints as api
from fedcausal.client import Client
from fedcausal.coordinator import graph_concealment, services
from fedcausal.coordinator.storage.cache import AsyncCache
from fedcausal.evidence.concealment import Concealment
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import SearchSettings, Thresholds
from fedcausal.transport.background import run_in_background
from fedcausal.web import endpoints
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, ScriptedSite, create_table

OFFICIAL_THRESHOLDS = Thresholds(alpha=0.02)


@pytest.fixture
def site(create_site):
    return create_site().start()


@pytest.fixture
def graph(cluster, site):
    return cluster.wait_for_graph(cluster.submit_search(max_depth=0, thresholds=OFFICIAL_THRESHOLDS))


def read_test(cluster, graph, thresholds, endpoint=api.FIND_TESTS):
    key = next(edge.weakest_test.key for edge in graph.edges if edge.status == "adjacent")
    request = api.TestRequest((key,), thresholds)
    [test] = endpoint.call(cluster.analyst, request, roster_version=graph.roster_version)
    return test.summary


@pytest.mark.parametrize("endpoint", [api.FIND_TESTS, api.DECIDE_TESTS], ids=["find", "decide"])
def test_reads_cannot_bisect_a_concealed_statistic(cluster, site, graph, endpoint):
    bounds = [0.0, 0.999]
    while bounds[1] - bounds[0] > 1e-4:
        middle = sum(bounds) / 2
        bounds[read_test(cluster, graph, Thresholds(min_effect=middle)).verdict != "dependent"] = middle
    probes = [Thresholds(min_effect=bound) for bound in bounds]
    assert len({read_test(cluster, graph, probe, endpoint).verdict for probe in probes}) == 2
    site.send_offer(allows_evidence_bundles=False)
    probes += [Thresholds(alpha=1e-9), Thresholds(max_undetected_effect=0.001)]
    [summary] = {read_test(cluster, graph, probe, endpoint) for probe in probes}
    assert (summary.verdict, summary.flags, summary.effect) == ("concealed", ("concealed",), None)
    for thresholds in (Thresholds(), OFFICIAL_THRESHOLDS):
        assert read_test(cluster, graph, thresholds, endpoint).verdict == "dependent"


@pytest.mark.parametrize("kind", ["stored_only", "exploratory", "official"])
def test_searches_cannot_bisect_a_concealed_statistic(cluster, site, graph, kind):
    site.send_offer(allows_evidence_bundles=False)
    search_id = cluster.submit_search(kind=kind, max_depth=0, thresholds=Thresholds(min_effect=0.2154))
    assert f"the evidence of {site.name} is withheld" in cluster.wait_for_state(search_id, "failed").error
    for thresholds in (OFFICIAL_THRESHOLDS, Thresholds(min_effect=0.05)):
        cluster.wait_for_graph(cluster.submit_search(kind=kind, max_depth=0, thresholds=thresholds))


@pytest.mark.parametrize("padding_size", [0, 13 << 20])
def test_concealed_graph_needs_no_worker_and_equals_that_of_a_worker(
    cluster, site, graph, monkeypatch, padding_size
):
    async def read_padded_graph(*arguments):
        return await read_graph(*arguments) + b" " * padding_size

    node, connection = cluster.nodes[replica_id := cluster.find_leader_id()], cluster.connect_to(replica_id)
    site.send_offer(allows_evidence_bundles=False)
    read_graph, roster = (
        node.store.read_graph,
        cluster.run_coroutine(node.store.read_roster(graph.roster_version)),
    )
    monkeypatch.setattr(node.store, "read_graph", read_padded_graph)
    monkeypatch.setattr(node.services, "_presentations", AsyncCache(1))
    monkeypatch.setattr(node.services, "_bulk_readers", None)
    monkeypatch.setattr(graph_concealment, "_FINDINGS_PER_STEP", 4)
    concealed = api.GET_GRAPH.call(connection, search_id=api.LATEST).graph
    assert len(graph.separated) > 4 and graph.edges
    assert concealed == Concealment(roster, [site.name]).conceal_graph(graph) != graph


def test_graphs_are_concealed_in_one_thread_at_a_time(cluster, site, graph, monkeypatch):
    def conceal_slowly(*arguments):
        acquisitions.append(has_entered := lock.acquire(blocking=False))
        time.sleep(0.3)
        if has_entered:
            lock.release()
        return conceal_document(*arguments)

    search_ids = []
    for _ in range(2):
        search_ids.append(cluster.submit_search(max_depth=0, thresholds=OFFICIAL_THRESHOLDS))
        cluster.wait_for_graph(search_ids[-1])
    lock, acquisitions, conceal_document = Lock(), [], services.conceal_encoded_graph
    monkeypatch.setattr(services, "conceal_encoded_graph", conceal_slowly)
    site.send_offer(allows_evidence_bundles=False)
    connection = cluster.connect_to(cluster.find_leader_id())
    reads = [run_in_background(partial(api.GET_GRAPH.call, connection, search_id=key)) for key in search_ids]
    assert all(read.result().graph for read in reads)
    assert len(acquisitions) >= 2 and all(acquisitions)


def test_site_without_a_usable_cohort_restricts_no_schedule(cluster, site, create_site):
    small_site = create_site(create_table(1, 5)).start()
    graph = cluster.wait_for_graph(cluster.submit_search(max_depth=0, thresholds=OFFICIAL_THRESHOLDS))
    assert graph.sites == (site.name,)
    small_site.send_offer(allows_evidence_bundles=False)
    settings = SearchSettings(kind="exploratory", thresholds=Thresholds(alpha=0.005))
    api.SET_SCHEDULE.call(cluster.analyst, api.ScheduleRequest("02:00", settings), name="nightly")
    assert api.LIST_SCHEDULES.call(cluster.analyst)["nightly"].settings == settings
    api.DELETE_SCHEDULE.call(cluster.analyst, name="nightly")


@pytest.mark.parametrize(
    ("kind", "status"), [("exploratory", "approved"), ("official", "approved"), ("official", "not_approved")]
)
def test_schedule_whose_searches_would_fail_for_their_thresholds_is_refused(
    cluster, site, graph, kind, status
):
    def set_schedule(thresholds):
        settings = SearchSettings(kind=kind, max_depth=0, thresholds=thresholds)
        request = api.ScheduleRequest("02:00", settings, changes_official=kind == "official")
        api.SET_SCHEDULE.call(cluster.analyst, request, name="nightly")
        api.DELETE_SCHEDULE.call(cluster.analyst, name="nightly")

    site.send_offer(status, allows_evidence_bundles=False)
    expected = api.LIST_OFFICIAL_SETTINGS.call(cluster.analyst)
    with pytest.raises(InputError, match=f"the evidence of {site.name} is withheld"):
        set_schedule(Thresholds(alpha=0.005))
    assert api.LIST_OFFICIAL_SETTINGS.call(cluster.analyst) == expected
    set_schedule(OFFICIAL_THRESHOLDS)


def test_graph_and_bundle_are_served_during_long_reports(cluster, site, graph, monkeypatch):
    pool, is_released, held_tasks = cluster.nodes["replica-1"].services.compute_pool, Event(), []
    run_task = pool.run_task

    async def hold_reports(task, handle_call):
        if getattr(task, "presentation", "") not in ("report", "stability"):
            return await run_task(task, handle_call)
        held_tasks.append(task)
        while not is_released.is_set():
            await asyncio.sleep(0.02)
        return b"[]"

    def start_request(endpoint):
        return run_in_background(lambda: endpoint.call(cluster.analyst, None, 300, search_id=api.LATEST))

    monkeypatch.setattr(pool, "run_task", hold_reports)
    site.send_offer(allows_evidence_bundles=False)
    responses = [start_request(item) for item in (endpoints.GET_REPORT, endpoints.GET_STABILITY)]
    try:
        wait_until(lambda: len(held_tasks) == 2)
        for endpoint in (api.GET_GRAPH, endpoints.GET_GRAPH_VIEW, api.GET_EVIDENCE_BUNDLE):
            assert start_request(endpoint).result(timeout=60)
    finally:
        is_released.set()
    assert not any(response.exception() for response in responses)


def test_download_of_evidence_keeps_a_complete_bundle(cluster, site, graph, tmp_path):
    with Client(cluster.analyst.credential) as client:
        client.download_evidence(path := tmp_path / "evidence.zip")
        expected = path.read_bytes()
        site.send_offer(allows_evidence_bundles=False)
        with pytest.raises(InputError, match="not overwritten"):
            client.download_evidence(path)
    assert path.read_bytes() == expected


def test_site_is_concealed_after_a_restore_until_it_confirms_its_consent(cluster, site, graph):
    site.stop()
    # As `mark_restored` leaves it.
    cluster.nodes["replica-1"].store.state.sites[site.name].is_offer_unconfirmed = True
    assert read_test(cluster, graph, Thresholds()).effect is None
    assert (
        api.GET_GRAPH.call(cluster.analyst, search_id=api.LATEST).graph.edges[0].weakest_test.effect is None
    )
    site.send_offer()
    assert api.GET_GRAPH.call(cluster.analyst, search_id=api.LATEST).graph == graph


def test_lone_replica_conceals_a_site_that_withheld_its_evidence_meanwhile(tmp_path):
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster:
        site = ScriptedSite(cluster.invite("north"), create_table(0)).start()
        try:
            search_id = cluster.submit_search(max_depth=0)
            wait_until(lambda: cluster.get_status(search_id).is_sealed)
            lone_id = next(name for name in cluster.nodes if name != cluster.find_leader_id())
            api.GET_GRAPH.call(cluster.connect_to(lone_id, retry_timeout=60), search_id=api.LATEST)
            site.stop()
            cluster.stop_replica(lone_id)
            site.send_offer(allows_evidence_bundles=False)
        finally:
            site.stop()
            site.connection.close()
        for replica_id in list(cluster.nodes):
            cluster.stop_replica(replica_id)
        cluster.start_replica(lone_id)
        graph = api.GET_GRAPH.call(cluster.connect_to(lone_id, retry_timeout=60), search_id=api.LATEST).graph
        assert graph.edges[0].weakest_test.effect is None
