"""Three replicas: failover, loss of the quorum, sealing, replacement, backup and restore."""

import asyncio
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fedcausal.api import endpoints as api
from fedcausal.api import site_messages as messages
from fedcausal.cli.operator import cluster_app
from fedcausal.evidence.concealment import Concealment
from fedcausal.protocol.dictionary_file import write_dictionary
from fedcausal.protocol.errors import AuthorizationError, InputError, UnavailableError
from fedcausal.transport.connection import read_credential
from testbed.coordinator_cluster import TIMEOUT, Cluster, wait_until
from testbed.scripted_site import (
    DICTIONARY,
    ScriptedSite,
    compute_reference,
    create_table,
    is_plan_batch,
)


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", DICTIONARY, replica_count=3) as running_cluster:
        yield running_cluster


@pytest.fixture
def site(cluster):
    scripted_site = ScriptedSite(cluster.invite("site"), create_table(0)).start()
    yield scripted_site
    scripted_site.stop()


def run_command(cluster, *arguments, exit_code=0):
    environment = {"FEDCAUSAL_CREDENTIAL": str(cluster.layout.get_credential_path("admin"))}
    result = CliRunner().invoke(
        cluster_app, list(map(str, arguments)), env=environment, catch_exceptions=False
    )
    assert result.exit_code == exit_code, result.output
    return result.output


def format_address(address):
    return f"{address.host}:{address.api_port}:{address.peer_port}"


def list_tests(connection, roster_version):
    return api.LIST_TESTS.call(
        connection, api.TestPageRequest(limit=10_000), roster_version=roster_version
    ).tests


def test_failover_then_replacement_of_the_lost_leader(cluster, site):
    site.choose_action = lambda batch: "hold" if is_plan_batch(batch) else "answer"
    search_id = cluster.submit_search()
    held_batch_ids = wait_until(
        lambda: [key for key, batch in list(site.held_batches.items()) if is_plan_batch(batch)]
    )
    lost_id = cluster.find_leader_id()
    cluster.stop_replica(lost_id)

    new_leader = cluster.nodes[cluster.find_leader_id()].get_leader()
    wait_until(lambda: new_leader.site_service.queues[site.name].get_cohort_id(held_batch_ids[0]))
    assert list(site.held_batches) == held_batch_ids, "the site's pass survives the failover"
    site.choose_action = lambda batch: "answer"
    graph = cluster.wait_for_graph(search_id)
    assert graph == compute_reference([site], graph)
    assert set(site.charge_counts.values()) == {1}
    assert not cluster.get_status(search_id).is_sealed
    assert "degraded" in run_command(cluster, "status", exit_code=1)

    run_command(
        cluster, "create-replica", cluster.directory, "replica-4", format_address(cluster.reserve_address())
    )
    cluster.start_replica("replica-4")
    run_command(cluster, "replace-replica", cluster.directory, lost_id, "replica-4")
    wait_until(lambda: cluster.get_status(search_id).is_sealed)
    wait_until(lambda: not api.GET_CLUSTER.call(cluster.connect_to(cluster.find_leader_id())).is_degraded)
    assert lost_id not in run_command(cluster, "status")
    assert api.GET_GRAPH.call(cluster.connect_to("replica-4", 60), search_id=api.LATEST).graph == graph


def test_graph_is_readable_without_a_quorum_and_after_a_restore(cluster, site, tmp_path):
    search_id = cluster.submit_search()
    graph = cluster.wait_for_graph(search_id)
    wait_until(lambda: cluster.get_status(search_id).is_sealed)
    tests = list_tests(cluster.analyst, graph.roster_version)
    ledger = api.GET_SITE_LEDGER.call(cluster.analyst, name=site.name)
    site.stop()
    # The leader stores the explanations by itself, which could otherwise happen between the two backups.
    for store in [node.store for node in cluster.nodes.values()]:
        wait_until(lambda store=store: store.state.get_search(search_id).publication.explanations)
    run_command(cluster, "backup", tmp_path / "backup")
    assert "0 are new" in run_command(cluster, "backup", tmp_path / "backup")
    for replica_id in list(cluster.nodes):
        assert not api.GET_GRAPH.call(
            cluster.connect_to(replica_id), search_id=api.LATEST
        ).possibly_not_latest
    for replica_id in list(cluster.nodes):
        cluster.stop_replica(replica_id)

    cluster.start_replica("replica-2")
    connection = cluster.connect_to("replica-2")
    published = api.GET_GRAPH.call(connection, search_id=api.LATEST)
    roster = api.GET_GRAPH_ROSTER.call(connection, search_id=search_id)
    concealed_graph = Concealment(roster, graph.sites).conceal_graph(graph)
    assert (published.graph, published.possibly_not_latest) == (concealed_graph, True)
    assert not api.GET_HEALTH.call(connection).has_quorum
    # Neither "undecided" nor "no such search" may come from one disk alone.
    with pytest.raises(UnavailableError):
        api.FIND_TESTS.call(
            connection, api.TestRequest((tests[0].summary.key,)), roster_version=graph.roster_version
        )
    with pytest.raises(UnavailableError):
        api.GET_GRAPH.call(connection, search_id="unknown")
    cluster.stop_replica("replica-2")

    shutil.rmtree(cluster.directory / "replicas")
    addresses = [f"--replica={format_address(address)}" for address in cluster.addresses]
    restore_arguments = [
        "restore",
        tmp_path / "backup",
        cluster.directory,
        "-o",
        tmp_path / "restored",
        *addresses,
    ]
    segment_path = next((tmp_path / "backup" / "segments").iterdir())
    content = segment_path.read_bytes()
    segment_path.write_bytes(content + b"\0")
    with pytest.raises(InputError, match="missing or corrupt"):
        run_command(cluster, *restore_arguments)
    segment_path.write_bytes(content)
    run_command(cluster, *restore_arguments)
    for replica_id in cluster.layout.replica_urls:
        cluster.start_replica(replica_id, tmp_path / "restored")
    credential_path = tmp_path / "restored" / "credentials" / "restore-admin.json"
    run_command(cluster, "reinstate", "admin", "analyst", site.name, "--credential", credential_path)
    assert api.GET_SITE_LEDGER.call(cluster.analyst, name=site.name) == replace(
        ledger, may_be_incomplete=True
    )
    search_id = cluster.submit_search(site_timeout=1)
    [excluded] = cluster.wait_for_state(search_id, "paused").excluded_sites
    assert excluded.reason == "unconfirmed"
    site.send_offer()
    assert list_tests(cluster.analyst, graph.roster_version) == tests
    assert cluster.wait_for_graph(search_id).edges == graph.edges
    assert cluster.wait_for_graph(cluster.submit_search()) == graph


def test_every_replica_accepts_writes_from_a_client_that_follows_no_header(cluster):
    cluster.invite("site")
    headers = {"Authorization": f"Bearer {cluster.analyst.credential.token}"}
    for replica_id, url in cluster.layout.replica_urls.items():
        wait_until(lambda: api.GET_HEALTH.call(cluster.connect_to(replica_id)).has_quorum)  # noqa: B023
        response = cluster.http.put(f"{url}/v1/searches/via%20{replica_id}", json={}, headers=headers)
        assert response.json()["search_id"] == f"via {replica_id}"
        assert (
            cluster.http.put(f"{url}/v1/searches/other", json={"max_depth": -1}, headers=headers).status_code
            == 400
        )
        assert cluster.http.delete(f"{url}/v1/schedules/absent", headers=headers).status_code == 204
        assert cluster.http.delete(f"{url}/v1/identities/site/token", headers=headers).status_code == 403


def test_deposed_leader_never_tells_a_site_to_drop_its_work(cluster, site):
    site.choose_action = lambda batch: "hold"
    cluster.submit_search()
    poll = messages.WorkPoll(wait_until(lambda: tuple(site.held_batches)), progress_count=0)
    leader_id = cluster.find_leader_id()
    service = cluster.nodes[leader_id].get_leader().site_service
    cluster.stop_replica(leader_id)
    wait_until(lambda: not service.queues[site.name].get_cohort_id(poll.held_batch_ids[0]))
    with pytest.raises(UnavailableError, match="ended during the poll"):
        cluster.run_coroutine(service.poll_work(site.name, poll))


def test_followers_report_a_new_leader_and_stop_forwarding_to_the_old_one(cluster, monkeypatch):
    leader_id = cluster.find_leader_id()
    follower_id = next(name for name in cluster.nodes if name != leader_id)
    urls = cluster.layout.replica_urls
    watcher = cluster.connect(replace(cluster.invite("site"), urls=(urls[follower_id],)))

    def wait_for_leader_url(*known_urls):
        url = known_urls[0]
        while url in known_urls:
            response = watcher.send_request(
                "GET", messages.LEADER_PATH, params={"known_url": url}, response_timeout=TIMEOUT
            )
            url = messages.decode_message(response.content, messages.LeaderReport).url
        return url

    wait_until(lambda: wait_for_leader_url("") == urls[leader_id])
    is_forwarded = threading.Event()

    async def hold_request(*arguments, **options):
        is_forwarded.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(cluster.nodes[follower_id].peer_client, "request", hold_request)
    headers = {"Authorization": f"Bearer {cluster.analyst.credential.token}"}
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(cluster.http.delete, f"{urls[follower_id]}/v1/schedules/a", headers=headers)
        assert is_forwarded.wait(TIMEOUT)
        wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
        cluster.stop_replica(leader_id)
        assert write.result().status_code == 503
    wait_until(lambda: wait_for_leader_url(urls[leader_id], "") == urls[cluster.find_leader_id()])


def test_forced_removal_restores_a_quorum(cluster):
    cluster.stop_replica("replica-2")
    cluster.stop_replica("replica-3")
    wait_until(lambda: api.GET_CLUSTER.call(cluster.admin).leader_id is None)
    run_command(cluster, "remove-replica", "replica-2", "replica-3", "--force")
    cluster.invite("site")
    assert api.GET_CLUSTER.call(cluster.admin).forced_removals == ("replica-2", "replica-3")


def test_credential_commands_take_effect_on_every_replica(cluster, tmp_path):
    def get_identities(path):
        credential = read_credential(path)
        connections = [cluster.connect(replace(credential, urls=(url,))) for url in credential.urls]
        return {api.GET_IDENTITY.call(connection).name for connection in connections}

    path = tmp_path / "second.json"
    run_command(cluster, "invite", "second", "--role", "analyst", "-o", path)
    assert get_identities(path) == {"second"}
    assert path.stat().st_mode & 0o077 == 0
    with pytest.raises(InputError, match="already exists"):
        run_command(cluster, "invite", "second", "-o", tmp_path / "other.json")
    run_command(cluster, "rotate", "second", "-o", tmp_path / "rotated.json")
    assert get_identities(tmp_path / "rotated.json") == {"second"}
    run_command(cluster, "revoke", "second")
    assert "revoked" in run_command(cluster, "identities")
    for name in ("second.json", "rotated.json"):
        with pytest.raises(AuthorizationError):
            get_identities(tmp_path / name)
    assert sorted(path.name for path in tmp_path.glob("*.json*")) == ["rotated.json", "second.json"]


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--replica=a", "--replica=b"], "3 or 5 replicas"),
        (["--replica=a:1", "--replica=a:2", "--replica=b"], "must all differ"),
        (["--replica=a:70000"], "HOST"),
        (["--replica=a", "--site=Admin"], "used twice"),
        (["--replica=a", "--site=../x"], "no slash"),
    ],
)
def test_init_refuses_bad_arguments_and_writes_nothing(tmp_path, arguments, cause):
    write_dictionary(tmp_path / "variables.csv", DICTIONARY)
    command = ["init", str(tmp_path / "cluster"), f"--dictionary={tmp_path / 'variables.csv'}", *arguments]
    with pytest.raises(InputError, match=cause):
        CliRunner().invoke(cluster_app, command, catch_exceptions=False)
    assert not (tmp_path / "cluster").exists()


def test_init_never_overwrites_a_cluster(tmp_path):
    write_dictionary(tmp_path / "variables.csv", DICTIONARY)
    command = [
        "init",
        str(tmp_path),
        f"--dictionary={tmp_path / 'variables.csv'}",
        "--replica=[::1]",
        "--site=a",
    ]
    assert CliRunner().invoke(cluster_app, command).exit_code == 0
    credential = read_credential(tmp_path / "credentials" / "a.json")
    assert (credential.role, credential.urls) == ("site", ("https://[::1]:7443",))
    with pytest.raises(InputError, match="already holds a cluster"):
        CliRunner().invoke(cluster_app, command, catch_exceptions=False)
    assert read_credential(tmp_path / "credentials" / "a.json") == credential
