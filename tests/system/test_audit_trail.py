"""The audit trail against the clients' own record, while replicas are killed, paused and lose their disks."""

import itertools
import json
import os
import shutil
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import httpx

from fedcausal.api import endpoints as api
from fedcausal.transport.credentials import create_client_context
from fedcausal.transport.tokens import create_token, hash_token
from testbed.coordinator_cluster import wait_until
from tests.support.system_studies import run_fedcausal

# docs/audit.md: a replica that fails can take this many seconds of its reads and refusals with it.
LOSS_WINDOW = 2.0


class Exchange(NamedTuple):
    url: str
    identity: str
    method: str
    path: str
    # Empty if the trail has none for the request.
    query: str
    # 0 without a response.
    status: int
    ended_at: float


def send_requests(cluster, url, numbers, stop_event):
    """Send each request once, with a unique path or query, and return the exchanges."""
    admin, analyst, exchanges = cluster.read_credential("admin"), cluster.read_credential(), []
    with httpx.Client(
        verify=create_client_context(admin.authority_pem), trust_env=False, timeout=3
    ) as client:
        for step in itertools.count():
            if stop_event.wait(0.02):
                return exchanges
            number, body, query = next(numbers), None, ""
            if step % 10 == 0:
                credential, method, path = admin, "PUT", f"/v1/identities/user-{number}"
                body = {"token_hash": hash_token(create_token()), "role": "viewer"}
            elif step % 50 == 1:
                credential, method, path = admin, "GET", f"/v1/searches/absent-{number}"
            else:
                credential, method, path, query = analyst, "GET", "/v1/searches", f"offset={number}"
            headers = {"Authorization": f"Bearer {credential.token}"}
            try:
                status = client.request(
                    method, url + path, params=query, json=body, headers=headers
                ).status_code
            except httpx.TransportError:
                status = 0
            exchanges.append(Exchange(url, credential.name, method, path, query, status, time.time()))


def test_trail_matches_the_clients_record_under_replica_faults(create_deployment):
    deployment = create_deployment()
    cluster, numbers, stop_event = deployment.cluster, itertools.count(), threading.Event()
    deployment.start_replicas()
    urls = dict(zip(cluster.replicas, cluster.read_credential().urls, strict=True))
    kill_times = {}

    def destroy_replica(node):
        time.sleep(1.5 * LOSS_WINDOW)
        kill_times.setdefault(urls[node.name], []).append(time.time())
        node.kill()
        for name in ("data", "audit"):
            shutil.rmtree(node.directory / name)

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(send_requests, cluster, url, numbers, stop_event) for url in urls.values()]
        try:
            first_leader = wait_until(cluster.find_leader)
            destroy_replica(first_leader)
            deployment.start_replicas(first_leader.name)
            (paused := wait_until(cluster.find_leader)).pause()
            time.sleep(LOSS_WINDOW)
            paused.resume()
            destroy_replica(
                second := next(node for node in cluster.replicas.values() if node is not first_leader)
            )
            time.sleep(LOSS_WINDOW)
        finally:
            stop_event.set()
    exchanges = [exchange for client in clients for exchange in client.result()]
    identities = api.LIST_IDENTITIES.call(deployment.connect("admin"))
    report = json.loads(run_fedcausal("cluster", "audit", "--json", "-c", deployment.admin_path).stdout)
    assert (report["problems"], list(report["unavailable_replicas"])) == ([], [second.name])

    records = report["records"]
    applied_paths = sorted(record["path"] for record in records if record["outcome"] == "applied")
    assert applied_paths == sorted(
        f"/v1/identities/{item.name}" for item in identities if item.role == "viewer"
    )
    assert {item.path for item in exchanges if item.status == 204} <= set(applied_paths)

    def is_in_window(exchange):
        return any(
            exchange.ended_at > end - LOSS_WINDOW and exchange.ended_at < end + 0.5
            for end in kill_times.get(exchange.url, ())
        )

    recorded = Counter(
        (urls[item["replica_id"]], item["identity"], item["path"], item["detail"], item["status"])
        for item in records
        if item["status"] in (200, 404) and item["path"].startswith("/v1/searches")
    )
    reads = {
        (item.url, item.identity, item.path, item.query): item for item in exchanges if item.method == "GET"
    }
    assert set(recorded.values()) == {1}
    assert all(reads[key[:-1]].status in (0, key[-1]) for key in recorded)
    expected = {
        (*key, item.status)
        for key, item in reads.items()
        if item.status in (200, 404) and not is_in_window(item)
    }
    assert expected <= recorded.keys()
    assert {key[0] for key in expected} == set(urls.values()) and {key[-1] for key in expected} == {200, 404}


def test_stopped_replica_leaves_its_last_reads_to_its_peers(create_deployment):
    deployment = create_deployment()
    deployment.start_replicas()
    leader = wait_until(deployment.cluster.find_leader)
    follower = next(node for node in deployment.cluster.replicas.values() if node is not leader)
    api.LIST_SEARCHES.call(deployment.connect(replica_id=follower.name), api.SearchListRequest(offset=7))
    os.kill(follower.get_pid(), signal.SIGTERM)
    wait_until(lambda: follower.get_exit_code() is not None)
    options = "--json", "--identity=analyst", "--outcome=served", "-c", deployment.admin_path
    records = json.loads(run_fedcausal("cluster", "audit", *options).stdout)["records"]
    assert {(record["replica_id"], record["detail"]) for record in records} == {(follower.name, "offset=7")}


def test_restore_continues_the_trail_of_the_backup(create_deployment):
    deployment = create_deployment(replica_count=1)
    deployment.start_replicas()
    for offset in (1, 2):
        api.LIST_SEARCHES.call(deployment.connect(), api.SearchListRequest(offset=offset))
        deployment.run_operator_command("backup", deployment.directory / "backup")
    deployment.restore_backup(deployment.directory / "backup")
    options = "--json", "--identity=analyst", "-c", deployment.admin_path
    records = json.loads(run_fedcausal("cluster", "audit", *options).stdout)["records"]
    assert [record["detail"] for record in records] == ["offset=1", "offset=2"]
