"""Sites and clients detect replicas that have lost confirmed writes. Every node is a real process."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.client import Client
from fedcausal.protocol.errors import AuthorizationError, InputError, UnavailableError
from fedcausal.protocol.log_position import LogPosition
from fedcausal.simulation.node import Node
from fedcausal.transport import credentials
from fedcausal.transport.statements import decode_statement, sign_statement
from fedcausal.transport.tokens import hash_token
from fedcausal.transport.witness import Witness
from testbed.coordinator_cluster import wait_until
from tests.support.deployment import publish_graph, read_key_pair
from tests.support.system_studies import list_charges, run_fedcausal

LOSS_MESSAGE = "lost confirmed writes"


def send_write(connection):
    api.DELETE_SCHEDULE.call(connection, name="absent")


def get_position(connection):
    return decode_statement(connection.witness.read_position(), LogPosition)


def check_witness_stops_cluster(deployment, witness):
    with pytest.raises(UnavailableError, match=LOSS_MESSAGE):
        api.LIST_SCHEDULES.call(deployment.connect(witness=witness, retry_timeout=2))
    with pytest.raises(UnavailableError, match=LOSS_MESSAGE):
        send_write(deployment.connect(retry_timeout=0))


def test_sites_stop_a_rolled_back_cluster_until_the_operator_accepts_the_loss(create_deployment):
    deployment = create_deployment()
    cluster = deployment.cluster
    deployment.start_sites()
    deployment.start_replicas()
    first = publish_graph(deployment.create_client(), "first")
    deployment.copy_disks("data", "old")
    publish_graph(deployment.create_client(), "second")
    # A restarted site has caught up with the cluster by the time that it offers its cohorts.
    site = next(iter(cluster.sites.values()))
    site.kill()
    offer_count = site.log_path.read_text().count("offer_published")
    site.start()
    wait_until(lambda: site.log_path.read_text().count("offer_published") > offer_count)
    for node in cluster.sites.values():
        node.kill()
    deployment.copy_disks("old", "data")
    site.start()
    wait_until(lambda: all(health.rollback_id for health in cluster.get_health(5).values()))

    status = deployment.run_operator_command("status", exit_code=1)
    assert LOSS_MESSAGE in status and site.name in status and "graphs: second" in status
    client = deployment.create_client(retry_timeout=0)
    for send_request in (client.submit_search, client.list_sites, lambda: client.get_graph("second")):
        with pytest.raises(UnavailableError, match="accept-rollback"):
            send_request()
    stale = deployment.create_client().get_graph()
    assert (stale.search_id, stale.possibly_not_latest) == ("first", True)

    assert "second" in deployment.run_operator_command("accept-rollback", "--keep-tokens")
    deployment.confirm_spending()
    client = deployment.create_client()
    with pytest.raises(InputError, match="choose another"):
        client.submit_search(search_id="second")
    assert publish_graph(client, "third").document == first.document
    for node in cluster.sites.values():
        assert len(charges := list_charges(node.directory)) == len(set(charges))
    assert "no rollback" in deployment.run_operator_command("accept-rollback", exit_code=2)


def test_command_line_detects_a_diverged_log_and_no_revoked_token_returns(create_deployment):
    deployment = create_deployment()
    deployment.start_replicas()
    deployment.copy_disks("data", "old")
    earlier_admin = deployment.connect("admin")
    deployment.run_operator_command("revoke", "analyst")
    deployment.run_operator_command("rotate", "admin", "-o", deployment.admin_path)
    deployment.copy_disks("old", "data")
    connection = deployment.connect()
    for _ in range(10):
        send_write(connection)

    assert LOSS_MESSAGE in deployment.run_operator_command("status", exit_code=3)
    wait_until(lambda: all(health.rollback_id for health in deployment.cluster.get_health(5).values()))
    assert "has another write" in api.GET_CLUSTER.call(connection).lost_writes
    token_hash = hash_token(earlier_admin.credential.token)
    unsigned = api.RollbackAcceptance(token_hash, "admin", api.GET_HEALTH.call(connection).rollback_id)
    with pytest.raises(AuthorizationError, match="signature"):
        api.ACCEPT_ROLLBACK.call(earlier_admin, unsigned)
    assert "revive" in deployment.run_operator_command("accept-rollback", "--keep-tokens", exit_code=2)
    output = " ".join(deployment.run_operator_command("accept-rollback").split())
    assert output.index("`study remove`") < output.index("cluster reinstate")
    with pytest.raises(UnavailableError, match="suspended"):
        api.LIST_SITES.call(deployment.connect(retry_timeout=0))
    with pytest.raises(AuthorizationError):
        api.LIST_SITES.call(earlier_admin)
    deployment.run_operator_command("reinstate", "analyst")
    send_write(connection)

    # The same old disks also lack the acceptance.
    deployment.copy_disks("old", "data")
    check_witness_stops_cluster(deployment, connection.witness)


def test_cluster_continues_by_itself_once_its_newest_disks_are_back(create_deployment):
    deployment = create_deployment(replica_count=1)
    deployment.copy_disks("data", "old")
    send_write(connection := deployment.connect())
    deployment.copy_disks("data", "new")
    deployment.copy_disks("old", "data")
    check_witness_stops_cluster(deployment, connection.witness)
    deployment.copy_disks("new", "data")
    send_write(connection)


def test_replica_with_a_rolled_back_log_cannot_rejoin_the_newest_disks(create_deployment):
    deployment = create_deployment()
    deployment.copy_disks("data", "old")
    api.SET_SCHEDULE.call(connection := deployment.connect(), api.ScheduleRequest("00:00"), name="kept")
    deployment.copy_disks("data", "new")
    deployment.copy_disks("old", "data")
    check_witness_stops_cluster(deployment, connection.witness)
    deployment.kill_replicas()
    *repaired_nodes, diverged_node = deployment.cluster.replicas.values()
    for node in repaired_nodes:
        shutil.rmtree(node.directory / "data")
        (node.directory / "new").rename(node.directory / "data")
        node.start()
    diverged_node.start()
    for name in deployment.cluster.replicas:
        direct = deployment.connect(replica_id=name)
        wait_until(lambda direct=direct: "diverged" in api.GET_CLUSTER.call(direct).detail)
    assert "diverged" in deployment.run_operator_command("status", exit_code=1)
    diverged_node.kill()
    shutil.rmtree(diverged_node.directory / "data")
    deployment.start_replicas()
    assert "kept" in api.LIST_SCHEDULES.call(
        deployment.connect("analyst", connection.witness, diverged_node.name)
    )


def test_replicas_that_resume_with_old_memory_are_detected(create_deployment, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    deployment = create_deployment()
    replicas = deployment.cluster.replicas
    for name, node in replicas.items():
        arguments = ["tests.support.rewindable_replica", "coordinator", "serve", node.directory]
        replicas[name] = Node(name, node.directory, arguments, node.log_path)

    def signal_replicas(number):
        for node in replicas.values():
            api.LIST_SCHEDULES.call(deployment.connect(replica_id=node.name))
            os.kill(node.get_pid(), number)
        wait_until(lambda: all(number.name in node.log_path.read_text() for node in replicas.values()))

    deployment.start_replicas()
    signal_replicas(signal.SIGUSR1)
    send_write(connection := deployment.connect())
    signal_replicas(signal.SIGUSR2)
    send_write(other := deployment.connect())
    assert get_position(other).index == get_position(connection).index
    check_witness_stops_cluster(deployment, connection.witness)


@pytest.mark.parametrize("is_write_lost", [True, False])
def test_forced_removal_stops_the_cluster_only_if_it_loses_a_write(create_deployment, is_write_lost):
    deployment = create_deployment()
    deployment.start_replicas()
    if is_write_lost:
        deployment.kill_replicas("replica-3")
    send_write(connection := deployment.connect())
    if not is_write_lost:
        api.LIST_SCHEDULES.call(deployment.connect(replica_id="replica-3"))
    deployment.kill_replicas("replica-1", "replica-2")
    deployment.cluster.replicas["replica-3"].start()
    wait_until(lambda: api.GET_CLUSTER.call(connection).leader_id is None)
    deployment.run_operator_command("remove-replica", "--force", "replica-1", "replica-2")
    if is_write_lost:
        check_witness_stops_cluster(deployment, connection.witness)
        deployment.run_operator_command("accept-rollback", "--keep-tokens")
        forged = replace(get_position(connection), generation=1 << 50)
        removed_key = read_key_pair(deployment.cluster.replicas["replica-1"])
        connection.witness.record_position(sign_statement(removed_key, forged))
    send_write(connection)


def test_forged_position_stops_nothing_and_is_replaced(create_deployment):
    deployment = create_deployment()
    deployment.start_replicas()
    deployment.kill_replicas("replica-3")
    deployment.run_operator_command("remove-replica", "replica-3")
    send_write(connection := deployment.connect())
    forged = replace(get_position(connection), index=1_000_000)
    other_authority = credentials.create_authority(connection.credential.cluster_id)
    foreign = sign_statement(credentials.issue_replica_certificate(other_authority, "replica-1"), forged)
    altered = f"{foreign.partition('.')[0]}.{connection.witness.read_position().partition('.')[2]}"
    removed = sign_statement(read_key_pair(deployment.cluster.replicas["replica-3"]), forged)
    for statement in (foreign, altered, removed, removed[:-20]):
        (witness := Witness()).record_position(statement)
        assert witness.read_position() == statement
        send_write(presenter := deployment.connect(witness=witness, retry_timeout=10))
        assert get_position(presenter).index < 100
    assert not api.GET_CLUSTER.call(connection).lost_writes


def test_lag_failover_and_one_old_disk_raise_no_alarm(create_deployment):
    deployment = create_deployment()
    deployment.copy_disks("data", "old")
    connection = deployment.connect()
    for name, node in deployment.cluster.replicas.items():
        direct = deployment.connect(witness=connection.witness, replica_id=name)
        node.pause()
        api.SET_SCHEDULE.call(connection, api.ScheduleRequest("00:00"), timeout=1, name=name)
        node.resume()
        assert name in api.LIST_SCHEDULES.call(direct)
        node.kill()
        api.DELETE_SCHEDULE.call(connection, name=name)
        shutil.rmtree(node.directory / "data")
        shutil.copytree(node.directory / "old", node.directory / "data")
        node.start()
        assert not api.GET_CLUSTER.call(direct).lost_writes
        assert api.LIST_SCHEDULES.call(direct) == {}
        deployment.start_replicas()


def test_id_of_a_lost_search_never_names_a_second_graph(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=1)
    deployment.start_sites()
    deployment.start_replicas()
    deployment.run_operator_command("backup", tmp_path / "backup")
    graph = publish_graph(deployment.create_client(), "seen-by-sites")
    for node in deployment.cluster.sites.values():
        node.kill()
    credential_path = shutil.copy(deployment.cluster.get_credential_path(), tmp_path)
    with Client(credential_path) as client:
        client.submit_search(search_id="seen-by-analyst", max_depth=0)
    deployment.restore_backup(tmp_path / "backup")
    deployment.confirm_spending()

    publish_graph(
        client := deployment.create_client(), "seen-by-analyst", variables=graph.document.variables[:3]
    )
    with pytest.raises(InputError, match="choose another"):
        client.submit_search(search_id="seen-by-sites")
    with Client(credential_path) as client, pytest.raises(InputError, match="ambiguous"):
        client.get_graph("seen-by-analyst")


def test_first_readmitted_site_is_no_quorum_after_a_restore(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=1)
    deployment.start_sites()
    deployment.start_replicas()
    publish_graph(client := deployment.create_client(), "first")
    for node in deployment.cluster.sites.values():
        node.kill()
    deployment.run_operator_command("backup", tmp_path / "backup")
    deployment.restore_backup(tmp_path / "backup")
    client.submit_search(search_id="second", max_depth=0)
    for name in deployment.cluster.sites:
        deployment.run_operator_command("revoke", name)
    deployment.run_operator_command("rotate", node.name, "-o", tmp_path / "invitation.json")
    run_fedcausal("site", "enrol", node.directory, tmp_path / "invitation.json")
    deployment.confirm_spending(node.name)
    wait_until(lambda: (status := client.get_search("second")).finished_at or "1 of 2" in status.pause_reason)
    assert client.get_search("second").state == "paused"
