"""Without a site_timeout, a search continues without a disconnected site, and publishes once it is lost."""

import asyncio
import time
from threading import Event
from types import SimpleNamespace

import pytest
from msgspec import UNSET

from fedcausal.api.endpoints import Schedule
from fedcausal.api.site_messages import WORK_PATH, Requester, WorkPoll
from fedcausal.coordinator.duties import DUTY_INTERVAL
from fedcausal.coordinator.searches.collection import AnswerCollector, Readiness
from fedcausal.coordinator.searches.engine_preload import preload_engines
from fedcausal.coordinator.searches.planning import Planner
from fedcausal.coordinator.sites import dispatch, running_clock
from fedcausal.coordinator.state.commands.administration import UpgradeFormat
from fedcausal.coordinator.state.records import ScheduleState, State
from fedcausal.coordinator.workers import messages
from fedcausal.independence.engine_cache import compute_engine_key
from fedcausal.protocol.errors import InputError
from fedcausal.protocol.settings import Quorum, SearchSettings
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY, compute_reference, create_table
from tests.coordinator.test_roster_life_cycle import (
    check_graph,
    read_roster,
    script_plan_work,
    start_sites,
    wait_for_plan_work,
)

QUORUM = Quorum(0.6, 0.5)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), DICTIONARY, site_timeout=None) as running_cluster:
        yield running_cluster


@pytest.fixture
def disconnect_site(cluster, monkeypatch):
    """Only the sites given to this function lose their connection, and their grace period never ends."""
    monkeypatch.setattr(dispatch, "OFFLINE_TIMEOUT", 1000.0)
    monkeypatch.setattr(dispatch, "RESTART_GRACE_PERIOD", 10_000.0)

    def stop_and_backdate(site, silence=1000):
        site.stop()
        service = cluster.nodes["replica-1"].get_leader().site_service
        queue, silent_since = service.queues[site.name], service.clock.get_time() - silence
        queue.record_contact(silent_since)
        queue._created_at = silent_since

    return stop_and_backdate


def wait_for_computed_graph(cluster, search_id, absent_sites):
    def is_waiting():
        status = cluster.get_status(search_id)
        progress = status.progress
        # Between the roster's commit and the search's first progress, only `test_count` differs.
        is_computed = status.roster_version and progress.test_count
        return is_computed and (progress.phase, progress.pending_sites) == ("site_answers", names)

    names = tuple(sorted(site.name for site in absent_sites))
    wait_until(is_waiting)
    assert cluster.get_status(search_id).progress.test_count


def test_deaths_in_different_rounds_share_one_wait(cluster, sites, disconnect_site):
    sites[0].choose_action = lambda batch: "hold"
    script_plan_work(sites[1], "hold")
    start_sites(sites)
    search_id = cluster.submit_search(quorum=QUORUM)
    wait_until(lambda: sites[0].held_batches)
    disconnect_site(sites[0])
    wait_for_plan_work(sites[1])
    disconnect_site(sites[1])
    wait_for_computed_graph(cluster, search_id, sites[:2])
    for site in sites[:2]:
        disconnect_site(site, silence=10_000)
    check_graph(cluster, search_id, sites, {site.name: "timeout" for site in sites[:2]})
    assert len(cluster.get_status(search_id).roster_versions) == 1


def test_engine_without_a_dead_site_is_loaded_while_others_compute(
    cluster, sites, disconnect_site, monkeypatch
):
    services, finished_tasks = cluster.nodes["replica-1"].services, []
    run_task = services.compute_pool.run_task

    async def record_task(task, handle_call):
        result = await run_task(task, handle_call)
        finished_tasks.append(task)
        return result

    def list_smaller_preloads():
        tasks = (item for item in list(finished_tasks) if isinstance(item, messages.LoadEngine))
        return [item for item in tasks if item.settings and len(item.roster.sites) < len(sites)]

    async def start_preloading():
        return asyncio.create_task(preload_engines(services, lambda: True))

    monkeypatch.setattr(services.compute_pool, "run_task", record_task)
    for site in sites[:2]:
        script_plan_work(site, "hold")
    start_sites(sites)
    search_id = cluster.submit_search(quorum=QUORUM)
    for site in sites[:2]:
        wait_for_plan_work(site)
    # The log has a new site's presence only after up to DUTY_INTERVAL.
    wait_until(lambda: all(services.store.state.sites[site.name].is_online for site in sites))
    preloading = cluster.run_coroutine(start_preloading())
    try:
        disconnect_site(sites[0], silence=10_000)
        wait_until(list_smaller_preloads)
    finally:
        preloading.get_loop().call_soon_threadsafe(preloading.cancel)
    script_plan_work(sites[1], "answer")
    roster = read_roster(cluster, check_graph(cluster, search_id, sites, {sites[0].name: "timeout"}))
    [task] = list_smaller_preloads()
    assert compute_engine_key(task.roster) == compute_engine_key(roster)


def test_site_that_returns_after_the_search_was_computed_is_in_the_graph(cluster, sites, disconnect_site):
    start_sites(sites)
    disconnect_site(sites[0])
    search_id = cluster.submit_search(quorum=QUORUM)
    wait_for_computed_graph(cluster, search_id, sites[:1])
    charge_counts = [site.charge_counts.copy() for site in sites[1:]]
    sites[0].start()
    graph = check_graph(cluster, search_id, sites, {})
    assert charge_counts == [site.charge_counts for site in sites[1:]]
    assert sites[0].name not in {site.name for site in read_roster(cluster, graph).plan.rounds[0].sources}
    assert any(f"derived without {sites[0].name!r}" in note for note in graph.notes)


def test_silent_site_without_heartbeats_is_awaited(cluster, sites, disconnect_site):
    sites[0].sends_heartbeats, sites[0].choose_action = False, lambda batch: "hold"
    start_sites(sites)
    search_id = cluster.submit_search(quorum=QUORUM)
    wait_until(lambda: sites[0].held_batches)
    disconnect_site(sites[0], silence=10_000)
    leader = cluster.nodes["replica-1"].get_leader()
    queue = leader.site_service.queues[sites[0].name]
    collector = AnswerCollector(None, leader.site_service, None, Requester("search", search_id, "analyst"))
    assert collector.check_timeout(sites[0].name, queue.last_poll_at, "") is Readiness.PENDING
    sites[0].choose_action = sites[1].choose_action
    sites[0].start()
    graph = check_graph(cluster, search_id, sites, {})
    assert graph == compute_reference(sites, graph)


def test_site_that_returns_during_a_derivation_is_a_source(cluster, sites, disconnect_site, monkeypatch):
    is_deriving, derive_round = Event(), Planner.derive_round

    async def block_first_derivation(*arguments):
        if not is_deriving.is_set():
            is_deriving.set()
            await asyncio.Event().wait()
        await derive_round(*arguments)

    monkeypatch.setattr(Planner, "derive_round", block_first_derivation)
    start_sites(sites)
    disconnect_site(sites[0])
    search_id = cluster.submit_search(quorum=QUORUM)
    wait_until(is_deriving.is_set)
    sites[0].start()
    graph = check_graph(cluster, search_id, sites, {})
    assert graph == compute_reference(sites, graph)


def test_search_pauses_only_once_the_grace_period_has_ended(cluster, sites, disconnect_site):
    start_sites(sites)
    for site in sites[:2]:
        disconnect_site(site)
    search_id, names = cluster.submit_search(), tuple(sorted(site.name for site in sites[:2]))
    wait_until(lambda: cluster.get_status(search_id).progress.pending_sites == names)
    assert cluster.get_status(search_id).state == "running"
    for site in sites[:2]:
        disconnect_site(site, silence=10_000)
    assert "3 of 5 sites" in cluster.wait_for_state(search_id, "paused").pause_reason


def test_site_that_was_lost_before_the_submission_delays_only_a_search_with_a_timeout(
    cluster, sites, disconnect_site
):
    start_sites(sites)
    disconnect_site(sites[0], silence=10_000)
    waiting_id = cluster.submit_search(quorum=QUORUM, site_timeout=86400, kind="exploratory")
    check_graph(cluster, cluster.submit_search(quorum=QUORUM), sites, {sites[0].name: "timeout"})
    assert cluster.get_status(waiting_id).roster_version is None
    sites[0].start()
    check_graph(cluster, waiting_id, sites, {})


@pytest.mark.parametrize("has_new_export", [False, True])
def test_site_that_returns_after_the_publication_answers_what_it_missed(
    cluster, sites, disconnect_site, has_new_export
):
    start_sites(sites)
    disconnect_site(sites[0], silence=10_000)
    first = check_graph(cluster, cluster.submit_search(quorum=QUORUM), sites, {sites[0].name: "timeout"})
    # The leader's duty must see the graph before the offer changes.
    time.sleep(2 * DUTY_INTERVAL)
    if has_new_export:
        sites[0].set_tables(create_table(7))
        sites[0].start()
        time.sleep(2 * DUTY_INTERVAL)
        assert not sites[0].charge_counts
        return
    sites[0].start()
    wait_until(
        lambda: len(sites[0].charge_counts) == len(sites[1].charge_counts) and not sites[0].held_batches
    )
    sites[0].choose_action = lambda batch: "site_error"
    second = check_graph(cluster, cluster.submit_search(quorum=QUORUM), sites, {})
    assert read_roster(cluster, second).plan == read_roster(cluster, first).plan


def test_heartbeat_keeps_a_site_connected(cluster, create_site, disconnect_site):
    disconnect_site(site := create_site().start())
    service = cluster.nodes["replica-1"].get_leader().site_service
    assert service.queues[site.name].is_disconnected(service.clock.get_time())
    site.send_message("POST", WORK_PATH, WorkPoll((), 0, is_heartbeat=True))
    assert service.queues[site.name].is_connected(service.clock.get_time())


@pytest.mark.parametrize(("polls_per_second", "is_lost"), [(10_000, True), (0.1, False)])
def test_grace_period_of_a_large_network_covers_the_extended_timeouts(
    cluster, create_site, disconnect_site, monkeypatch, polls_per_second, is_lost
):
    monkeypatch.setattr(dispatch, "_IDLE_POLLS_PER_SECOND", polls_per_second)
    monkeypatch.setattr(dispatch, "MAX_EXTENDED_TIMEOUT", 10_000.0)
    disconnect_site(site := create_site().start(), silence=15_000)
    service = cluster.nodes["replica-1"].get_leader().site_service
    wait_until(lambda: service.get_poll_duration() == dispatch.choose_poll_duration(1))
    collector = AnswerCollector(None, service, None, Requester("search", "id", "analyst"))
    exclusion = collector.check_timeout(site.name, collector.get_time(), "made no progress")
    assert exclusion.detail.startswith("the site was offline") == is_lost


def test_upgrade_removes_only_the_earlier_default_timeout_of_schedules():
    state = State("", identities={}, sites={}, replica_urls={}, format_version=8)
    for timeout in (300.0, 900.0):
        schedule = Schedule("02:00", SearchSettings(site_timeout=timeout))
        state.schedules[str(timeout)] = ScheduleState(schedule, 0.0)
    UpgradeFormat(9).apply(state)
    assert [entry.schedule.settings.site_timeout for entry in state.schedules.values()] == [UNSET, 900.0]


def test_unknown_required_variable_is_refused(cluster):
    with pytest.raises(InputError, match="required_variables names 'unknown'"):
        cluster.submit_search(quorum=Quorum(required_variables=("unknown",)))


def test_silence_continues_at_a_new_leader():
    queue = dispatch.SiteQueue(now=1000, silent_since=990)
    assert queue.is_disconnected(1000) and not queue.is_lost(1009, 20) and queue.is_lost(1010, 20)
    assert not queue.check_overdue(waiting_since=1000, timeout=300, now=1289)
    assert queue.check_overdue(waiting_since=1000, timeout=300, now=1290)


def test_site_that_restarted_during_an_election_gets_time_to_connect():
    queue = dispatch.SiteQueue(now=1000, silent_since=0)
    assert not queue.is_lost(1004, 20) and queue.is_lost(1005, 20)


def test_overloaded_event_loop_is_no_silence_of_a_site(monkeypatch):
    monkeypatch.setattr(running_clock, "time", fake_time := SimpleNamespace(monotonic=lambda: 0))
    clock = running_clock.RunningClock()
    # Handlers read the clock throughout one long iteration.
    for now in range(10):
        fake_time.monotonic = lambda now=now: now
        assert clock.get_time() <= running_clock.MAX_STEP
