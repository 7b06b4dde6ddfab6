"""Requests that arrive after later writes, from callers that speak plain HTTP."""

import contextlib
import http.client
import json

import msgspec
import pytest

from fedcausal.api import endpoints as api
from fedcausal.api import site_messages
from fedcausal.coordinator import server
from fedcausal.coordinator.state import write_order
from fedcausal.coordinator.state.commands.administration import SetDictionary
from fedcausal.coordinator.state.machine import CoordinatorStateMachine, encode_entry
from fedcausal.coordinator.state.write_order import StaleWriteError, WriteRequest
from fedcausal.protocol.dictionary import Dictionary
from fedcausal.protocol.errors import AuthorizationError, InputError, NotFoundError, UnavailableError
from fedcausal.transport.credentials import create_client_context
from fedcausal.transport.tokens import create_token, hash_token
from testbed.coordinator_cluster import HOST, TIMEOUT, Cluster, wait_until
from testbed.scripted_site import DICTIONARY


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), DICTIONARY, replica_count=3) as running_cluster:
        yield running_cluster


def find_follower_id(cluster):
    leader_id = cluster.find_leader_id()
    return next(name for name in cluster.nodes if name != leader_id)


def open_connection(cluster, replica_id):
    """To the replica, a request that is sent later on this connection equals one that a link delayed."""
    context = create_client_context(cluster.admin.credential.authority_pem)
    port = cluster.nodes[replica_id].settings.address.api_port
    connection = http.client.HTTPSConnection(HOST, port, context=context, timeout=TIMEOUT)
    connection.connect()
    return contextlib.closing(connection)


def send_request(cluster, connection, method, path, body=None, headers=None):
    headers = {"Authorization": f"Bearer {cluster.admin.credential.token}", **(headers or {})}
    connection.request(method, path, None if body is None else msgspec.json.encode(body), headers)
    response = connection.getresponse()
    response.read()
    return response


def confirm_write(cluster, method, path, body=None):
    cluster.admin.send_request(method, path, content=None if body is None else msgspec.json.encode(body))


def read_state(cluster):
    paths = ("identities", "dictionary", "schedules", "official-settings")
    state = {path: cluster.admin.send_request("GET", f"/v1/{path}").json() for path in paths}
    searches = api.LIST_SEARCHES.call(cluster.admin)
    return state, [(search.search_id, search.submitted_at, search.cancelled_by) for search in searches]


def build_writes(cluster, kind):
    """Return the writes that precede the delayed one, that one, and the writes that follow its retry."""
    name = cluster.create_name(kind)
    token, schedule, search = f"/v1/identities/{name}/token", f"/v1/schedules/{name}", f"/v1/searches/{name}"
    invite = "PUT", f"/v1/identities/{name}", {"token_hash": hash_token(create_token()), "role": "analyst"}
    rotate, revoke = ("PUT", token, {"token_hash": hash_token(create_token())}), ("DELETE", token)
    exploratory = {"kind": "exploratory"}
    set_schedule = "PUT", schedule, {"utc_time": "01:00", "settings": exploratory}
    submit, cancel, delete = ("PUT", search, exploratory), ("POST", f"{search}/cancel"), ("DELETE", search)
    return {
        "rotate": ([invite], rotate, [revoke]),
        "revoke": ([invite], revoke, [rotate]),
        "dictionary": (
            [],
            ("PUT", "/v1/dictionary", Dictionary(DICTIONARY.variables[:2])),
            [("PUT", "/v1/dictionary", DICTIONARY)],
        ),
        "schedule": ([], set_schedule, [("DELETE", schedule)]),
        "unschedule": ([set_schedule], ("DELETE", schedule), [set_schedule]),
        "official": (
            [],
            ("PUT", schedule, {"utc_time": "01:00", "settings": {"max_depth": 1}, "changes_official": True}),
            [("PUT", search, {"max_depth": 2, "changes_official": True})],
        ),
        "submit": ([], submit, [cancel, delete]),
        "cancel": ([submit], cancel, [delete, submit]),
        "delete": ([submit, cancel], delete, [submit, cancel]),
    }[kind]


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize(
    "kind",
    ["rotate", "revoke", "dictionary", "schedule", "unschedule", "official", "submit", "cancel", "delete"],
)
def test_delayed_attempt_does_not_undo_later_writes(cluster, kind, is_forwarded):
    earlier, delayed, later = build_writes(cluster, kind)
    for write in earlier:
        confirm_write(cluster, *write)
    replica_id = find_follower_id(cluster) if is_forwarded else cluster.find_leader_id()
    with open_connection(cluster, replica_id) as connection:
        for write in (delayed, *later):
            confirm_write(cluster, *write)
        expected = read_state(cluster)
        response = send_request(cluster, connection, *delayed)
        assert read_state(cluster) == expected
        assert (response.status, response.headers["Retry-After"]) == (503, "0")
        assert send_request(cluster, connection, *delayed).status in (200, 204)


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize("kind", ["rotate", "revoke", "cancel"])
def test_delayed_attempt_of_a_refused_request_has_no_effect(cluster, kind, is_forwarded):
    """The retry is refused, and the write that the request needs follows."""
    [creation], delayed, _ = build_writes(cluster, kind)
    replica_id = find_follower_id(cluster) if is_forwarded else cluster.find_leader_id()
    with open_connection(cluster, replica_id) as connection:
        with pytest.raises(NotFoundError):
            confirm_write(cluster, *delayed)
        confirm_write(cluster, *creation)
        response = send_request(cluster, connection, *delayed)
        assert (response.status, response.headers["Retry-After"]) == (503, "0")
        assert send_request(cluster, connection, *delayed).status in (200, 204)


def test_delayed_attempt_of_a_refused_removal_removes_no_replica(tmp_path, monkeypatch):
    # The connection stays idle while a replica stops and catches up.
    monkeypatch.setattr(server, "_KEEP_ALIVE_TIMEOUT", TIMEOUT)
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster:
        wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
        leader_id = cluster.find_leader_id()
        removed_id, stopped_id = sorted(cluster.nodes.keys() - {leader_id})
        leader_log = cluster.nodes[leader_id].store.log
        with open_connection(cluster, leader_id) as connection:
            cluster.stop_replica(stopped_id)
            wait_until(lambda: leader_log.get_status().unreachable_members)
            with pytest.raises(InputError):
                api.REMOVE_MEMBER.call(cluster.admin, replica_id=removed_id)
            cluster.start_replica(stopped_id)
            wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
            response = send_request(cluster, connection, "DELETE", f"/v1/cluster/members/{removed_id}")
            assert (response.status, response.headers["Retry-After"]) == (503, "0")
        assert removed_id in leader_log.get_status().members


def test_leader_without_a_quorum_refuses_nothing_from_its_own_state(tmp_path, monkeypatch):
    """A deposed leader's state lacks the writes that would make the request valid."""

    def fail_request(*arguments, **options):
        raise UnavailableError("no quorum")

    with Cluster(tmp_path, DICTIONARY) as cluster:
        site = cluster.connect(cluster.invite("site"), retry_timeout=0)
        analyst, log = cluster.connect_to("replica-1"), cluster.nodes["replica-1"].store.log
        poll = site_messages.encode_message(site_messages.WorkPoll((), 0))
        for send_invalid_request in (
            lambda: api.SUBMIT_SEARCH.call(analyst, api.SearchRequest(variables=("x", "y")), search_id="id"),
            lambda: site.send_request("POST", site_messages.WORK_PATH, content=poll),
        ):
            with pytest.raises((InputError, AuthorizationError)):
                send_invalid_request()
            with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="no quorum"):
                patch.setattr(log, "read_barrier", fail_request)
                patch.setattr(log, "append", fail_request)
                send_invalid_request()


def test_delayed_attempt_is_refused_by_the_next_leader(cluster):
    earlier, delayed, later = build_writes(cluster, "rotate")
    leader_id = cluster.find_leader_id()
    with open_connection(cluster, find_follower_id(cluster)) as connection:
        for write in (*earlier, delayed, *later):
            confirm_write(cluster, *write)
        cluster.stop_replica(leader_id)
        try:
            expected = read_state(cluster)
            assert send_request(cluster, connection, *delayed).headers["Retry-After"] == "0"
            assert read_state(cluster) == expected
        finally:
            cluster.start_replica(leader_id)
    wait_until(lambda: all(node.store.log.get_status().is_voter for node in cluster.nodes.values()))


def test_consecutive_and_repeated_writes_are_not_refused(cluster):
    path = f"/v1/schedules/{cluster.create_name('schedule')}"
    with (
        open_connection(cluster, find_follower_id(cluster)) as first,
        open_connection(cluster, cluster.find_leader_id()) as second,
    ):
        for minute in range(20):
            body = {"utc_time": f"01:{minute:02}", "settings": {"kind": "exploratory"}}
            assert send_request(cluster, first, "PUT", path, body).status == 204
        assert send_request(cluster, second, "PUT", path, body).status == 204


def test_attempts_with_one_idempotency_key_are_applied_once(cluster):
    [invite], rotate, [revoke] = build_writes(cluster, "rotate")
    confirm_write(cluster, *invite)
    with open_connection(cluster, find_follower_id(cluster)) as connection:
        while send_request(cluster, connection, *rotate, {"Idempotency-Key": "é"}).status != 204:
            pass
    confirm_write(cluster, *revoke)
    expected = read_state(cluster)
    with open_connection(cluster, cluster.find_leader_id()) as connection:
        assert send_request(cluster, connection, *rotate, {"Idempotency-Key": "é"}).status == 204
    assert read_state(cluster) == expected


def test_client_repeats_a_write_that_its_idle_connection_made_stale(cluster):
    name = cluster.create_name("schedule")
    idle = cluster.connect_to(find_follower_id(cluster))
    api.LIST_SCHEDULES.call(idle)
    confirm_write(cluster, "PUT", f"/v1/schedules/{name}", {"utc_time": "01:00", "changes_official": True})
    idle.send_request("PUT", f"/v1/schedules/{name}", content=json.dumps({"utc_time": "02:00"}).encode())
    assert api.LIST_SCHEDULES.call(idle)[name].utc_time == "02:00"


def test_request_older_than_the_history_is_refused_after_a_snapshot(monkeypatch):
    monkeypatch.setattr(write_order, "MAX_PATH_COUNT", 2)

    def apply_write(path, digest, preceding_write_number):
        request = WriteRequest(path, digest, preceding_write_number)
        return machine.apply(0, encode_entry(SetDictionary(digest), 0.0, request=request))

    machine = CoordinatorStateMachine()
    assert [apply_write(path, path, 0) for path in "abc"] == [None] * 3
    machine.restore_snapshot(machine.create_snapshot())
    assert list(machine.state.writes.last_writes) == ["b", "c"]
    assert isinstance(apply_write("a", "delayed", 0), StaleWriteError)
    assert apply_write("a", "new", 1) is None


def test_entry_of_format_3_has_no_request():
    """A replica of the previous release would ignore it, and diverge."""
    entry = encode_entry(SetDictionary("digest"), 0.0, (), 3, WriteRequest("/v1/dictionary", "digest", 0))
    assert msgspec.msgpack.decode(entry)[4] is None
