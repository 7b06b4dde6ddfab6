"""The audit entries of requests that a follower forwards, and of a replica that is removed."""

import pytest

from fedcausal.api import endpoints as api
from fedcausal.coordinator.audit import copying, trail
from fedcausal.coordinator.audit.copying import _list_reachable_peers
from fedcausal.coordinator.http import admin_routes
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.replication import membership
from testbed.coordinator_cluster import TIMEOUT, Cluster, wait_until
from testbed.scripted_site import DICTIONARY
from tests.coordinator.test_audit import run_audit, send_request


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Only a handover copies blocks. A peer that is slow on a busy machine still gets one."""
    monkeypatch.setattr(copying, "_list_reachable_peers", lambda node: set(node.store.get_member_urls()))
    monkeypatch.setattr(copying, "_RESPONSE_TIMEOUT", TIMEOUT)
    monkeypatch.setattr(copying, "COPY_INTERVAL", 100 * TIMEOUT)
    monkeypatch.setattr(copying, "_HANDOVER_TIMEOUT", TIMEOUT)
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster:
        wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
        yield cluster


def find_follower_id(cluster):
    return min(cluster.nodes.keys() - {cluster.find_leader_id()})


def list_records(cluster, path):
    return run_audit(cluster, "--json", f"--path={path}").decode_json()["records"]


def test_handover_selects_the_reachable_peers(cluster):
    """The fixture replaces this selection for the other tests."""

    def has_selected_running_peers():
        leader_id = cluster.find_leader_id()
        return _list_reachable_peers(cluster.nodes[leader_id]) == running_ids - {leader_id}

    running_ids = set(cluster.nodes)
    wait_until(has_selected_running_peers)
    cluster.stop_replica(stopped_id := find_follower_id(cluster))
    running_ids.remove(stopped_id)
    wait_until(has_selected_running_peers)


def test_trail_keeps_the_reads_and_the_removal_of_a_running_replica(cluster):
    removed_id = find_follower_id(cluster)
    connection = cluster.connect_to(removed_id, retry_timeout=TIMEOUT)
    api.LIST_SEARCHES.call(connection, api.SearchListRequest(offset=7))
    token = cluster.admin.credential.token
    response = send_request(cluster, "DELETE", f"/v1/cluster/members/{removed_id}", token, connection.url)
    assert response.status_code == 204
    cluster.stop_replica(removed_id)

    assert [item["detail"] for item in list_records(cluster, "/v1/searches")] == ["offset=7"]
    removals = list_records(cluster, "/v1/cluster/members")
    assert [(item["identity"], item["outcome"]) for item in removals] == [("admin", "applied")]


def test_replica_serves_no_audited_read_until_its_handover_ends(cluster, monkeypatch):
    def request_handover():
        """`copy_final_blocks` only logs a transport error."""
        cluster.run_coroutine(copying.copy_final_blocks(peer, follower_id))
        return cluster.nodes[follower_id].audit_trail.is_handing_over

    monkeypatch.setattr(trail, "_HANDOVER_DURATION", 100 * TIMEOUT)
    follower_id = find_follower_id(cluster)
    peer = cluster.nodes[min(cluster.nodes.keys() - {follower_id})]
    wait_until(request_handover)
    with pytest.raises(UnavailableError, match="being stopped or removed"):
        api.LIST_SEARCHES.call(cluster.connect_to(follower_id), api.SearchListRequest())
    assert api.GET_HEALTH.call(cluster.connect_to(follower_id)).replica_id == follower_id

    monkeypatch.setattr(trail, "_HANDOVER_DURATION", 0.0)
    wait_until(lambda: not request_handover())
    assert api.LIST_SEARCHES.call(cluster.connect_to(follower_id, TIMEOUT), api.SearchListRequest()) == []


def test_forwarded_read_has_one_record(cluster):
    follower_id, token = find_follower_id(cluster), cluster.admin.credential.token
    url = cluster.connect_to(follower_id).url
    wait_until(lambda: send_request(cluster, "GET", "/v1/webhook", token, url).status_code == 404)
    records = list_records(cluster, "/v1/webhook")
    assert [item["replica_id"] for item in records if item["status"] == 404] == [follower_id]


def test_removal_that_is_refused_after_its_handover_is_not_audited_as_applied(cluster, monkeypatch):
    def refuse_change(*_):
        raise InputError("the members would have no quorum")

    async def lose_quorum(*_):
        monkeypatch.setattr(membership, "_check_quorum", refuse_change)

    monkeypatch.setattr(admin_routes, "copy_final_blocks", lose_quorum)
    with pytest.raises(InputError, match="no quorum"):
        api.REMOVE_MEMBER.call(cluster.admin, replica_id=find_follower_id(cluster))
    outcomes = {item["outcome"] for item in list_records(cluster, "/v1/cluster/members")}
    assert outcomes - {"failed"} == {"refused"}
