"""The audit trail's content, its limits, and the detection of altered blocks."""

import asyncio
import shutil
import sqlite3
import threading
import time
from contextlib import closing

import msgspec
import pytest

from fedcausal.api import endpoints as api
from fedcausal.api.audit import AuditEntry, BlockRequest
from fedcausal.coordinator.audit import limiter
from fedcausal.coordinator.audit import trail as trail_module
from fedcausal.coordinator.audit.report import TrailCopy, find_problems, list_records
from fedcausal.coordinator.audit.trail import AuditTrail, ChainWriter
from fedcausal.transport.tokens import create_token, hash_token
from testbed.coordinator_cluster import Cluster
from testbed.scripted_site import DICTIONARY
from tests.support.commands import run_command


def run_audit(cluster, *options):
    return run_command("cluster", "audit", *options, "-c", cluster.layout.get_credential_path("admin"))


def send_request(cluster, method, path, token, url=None, headers=(), **options):
    headers = {"Authorization": f"Bearer {token}", **dict(headers)}
    return cluster.http.request(method, (url or cluster.admin.url) + path, headers=headers, **options)


def create_entry(identity="alice", address="192.0.2.1", status=200, unix_time=None, request_id=""):
    return AuditEntry(unix_time or time.time(), identity, address, "GET", "/v1/sites", "", status, request_id)


async def read_copy(trail):
    page = await trail.read_page(BlockRequest())
    assert not page.has_more
    return TrailCopy(0.0, {item.digest: item.verify_block() for item in page.blocks}, page.deleted_until)


def test_trail_names_reads_writes_and_refusals_and_holds_no_secret(cluster):
    viewer, wrong_token = cluster.invite("regulator", "viewer"), create_token()
    send_request(cluster, "GET", "/v1/searches?limit=7", viewer.token)
    send_request(cluster, "PUT", "/v1/searches/first", viewer.token, json={})
    send_request(cluster, "GET", f"/v1/searches?access_token={viewer.token}", viewer.token)
    send_request(cluster, "GET", f"/v1/unknown/{viewer.token}", viewer.token)
    send_request(cluster, "GET", "/v1/cluster", viewer.token)
    api.REVOKE_IDENTITY.call(cluster.admin, name=viewer.name)
    send_request(cluster, "GET", "/metrics", viewer.token)
    send_request(cluster, "GET", "/v1/dictionary", wrong_token)

    result = run_audit(cluster, "--json")
    fields = "identity", "method", "path", "detail", "outcome", "status"
    records = result.decode_json()["records"]
    assert {record["address"] for record in records} == {"127.0.0.1"}
    rows = [tuple(record[name] for name in fields) for record in records]
    assert sorted(row for row in rows if row[0] != "admin" or row[1] != "GET") == [
        ("", "GET", "/v1/dictionary", "", "refused", 401),
        ("admin", "DELETE", "/v1/identities/regulator/token", "", "applied", 204),
        ("admin", "PUT", "/v1/identities/regulator", "role=viewer lifetime=0", "applied", 204),
        ("regulator", "GET", "/metrics", "", "refused", 401),
        ("regulator", "GET", "/v1/searches", "", "refused", 400),
        ("regulator", "GET", "/v1/searches", "limit=7", "served", 200),
        ("regulator", "GET", "/v1/unknown/[token]", "", "refused", 404),
        ("regulator", "PUT", "/v1/searches/first", "", "refused", 403),
    ]
    for token in (viewer.token, wrong_token, cluster.admin.credential.token):
        assert token not in result.stdout and hash_token(token) not in result.stdout
    lines = run_audit(
        cluster, "--identity=regulator", "--outcome=refused", "--path=first"
    ).stdout.splitlines()
    assert lines[1].split()[2:] == ["regulator", "127.0.0.1", "refused", "403", "PUT", "/v1/searches/first"]
    assert lines[2].startswith("1 records since") and lines[2].endswith("are intact.")


def test_record_names_the_graph_that_latest_meant(cluster, create_site):
    create_site().start()
    cluster.wait_for_graph(search_id := cluster.submit_search(max_depth=0))
    api.GET_EVIDENCE_BUNDLE.call(cluster.analyst, timeout=120, search_id="latest")
    (record,) = run_audit(cluster, "--json", "--path=evidence.zip").decode_json()["records"]
    assert (record["identity"], record["detail"]) == ("analyst", f"latest={search_id}")


@pytest.mark.parametrize("option", ["--since=yesterday", "--since=0d", "--since=", "--until=2001-01-01"])
def test_invalid_time_is_refused(cluster, option):
    result = run_audit(cluster, option)
    assert result.exit_code == 2 and option.split("=")[0] in result.stderr


def test_forwarded_write_has_one_record_and_a_client_cannot_choose_its_address(tmp_path):
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster:
        leader_id, token = cluster.find_leader_id(), cluster.analyst.credential.token
        follower_id = next(name for name in cluster.nodes if name != leader_id)
        api.LIST_SITES.call(cluster.connect_to(follower_id, retry_timeout=60))
        origin = {"Fedcausal-Origin": "0123 192.0.2.1", "Fedcausal-Replica-Proof": "a.b.c"}
        for name in (follower_id, leader_id):
            url = cluster.layout.replica_urls[name]
            assert send_request(
                cluster, "PUT", f"/v1/searches/{name}", token, url, origin, content="{}"
            ).is_success
        records = run_audit(cluster, "--json", "--path=/v1/searches/").decode_json()["records"]
    assert [(item["replica_id"], item["address"], item["outcome"], item["detail"]) for item in records] == [
        (name, "127.0.0.1", "applied", "{}") for name in (follower_id, leader_id)
    ]


@pytest.mark.parametrize(
    ("statement", "problem"),
    [
        ("UPDATE blocks SET content = zeroblob(9) WHERE number = 1", "differ from their digests"),
        ("DELETE FROM blocks WHERE number = 1", "block 0 of chain"),
        ("DELETE FROM blocks", "which the checkpoint names"),
    ],
)
def test_edited_database_is_reported(tmp_path, statement, problem):
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster:
        checkpoint = tmp_path / "checkpoint.json"
        for _ in range(2):
            assert run_audit(cluster, "--checkpoint", checkpoint).exit_code == 0
        saved_heads = checkpoint.read_bytes()
        path = cluster.layout.replica_directories["replica-1"] / "audit" / "trail.sqlite3"
        with closing(sqlite3.connect(path)) as connection, connection:
            connection.execute(statement)
        result = run_audit(cluster, "--checkpoint", checkpoint)
    assert result.exit_code == 1 and problem in result.stderr
    assert checkpoint.read_bytes() == saved_heads


def test_rewritten_block_conflicts_with_the_copy_of_another_replica():
    writer = ChainWriter("replica-1", "access")
    stored_blocks = [writer.seal_block([create_entry(unix_time=index + 1.0)]) for index in range(3)]
    blocks = {item.digest: item.verify_block() for item in stored_blocks}
    assert find_problems(TrailCopy(0.0, blocks), {}) == []
    assert find_problems(TrailCopy(2.0, dict(list(blocks.items())[1:])), {}) == []
    rewritten = msgspec.structs.replace(stored_blocks[2].verify_block(), compressed_entries=b"")
    (problem,) = find_problems(TrailCopy(0.0, blocks | {"other": rewritten}), {})
    assert "two versions of block 2" in problem


def test_flood_is_counted_and_leaves_other_sources_their_entries():
    refusals, flood_count = limiter.RefusalLimiter(0.0), 100_000
    admitted_count = sum(refusals.admit_entry(create_entry("", status=401), 0.0) for _ in range(flood_count))
    assert admitted_count == limiter.SOURCE_BURST_COUNT
    assert refusals.admit_entry(create_entry("", "192.0.2.2", 401), 0.0)
    entries = (create_entry("", f"2001:db8::{index:x}", 401) for index in range(flood_count))
    admitted_count += sum(refusals.admit_entry(entry, 0.0) for entry in entries)
    assert admitted_count == limiter.ANONYMOUS_BURST_COUNT - 1
    assert refusals.admit_entry(create_entry(status=403), 0.0)
    counts = refusals.take_counts(1.0)
    assert len(counts) == limiter.MAX_COUNTED_ADDRESS_COUNT + 1
    assert sum(entry.count for entry in counts) == 2 * flood_count - admitted_count
    assert refusals.admit_entry(create_entry("", status=401), 60.0)


def test_replica_records_the_start_of_a_flood_and_counts_the_rest(tmp_path):
    with Cluster(tmp_path, DICTIONARY) as cluster:
        for index in range(500):
            assert send_request(cluster, "GET", f"/v1/searches/{index}", "wrong").status_code == 401
        send_request(cluster, "GET", "/v1/cluster/state", cluster.analyst.credential.token)
        records = run_audit(cluster, "--json", "--outcome=refused").decode_json()["records"]
    flood = [record for record in records if not record["identity"]]
    assert sum(record["count"] for record in flood) == 500
    assert limiter.SOURCE_BURST_COUNT < len(flood) < limiter.SOURCE_BURST_COUNT + 10
    assert [record["path"] for record in records if record["identity"]] == ["/v1/cluster/state"]


def test_refusals_over_their_quota_displace_no_entry(tmp_path):
    async def run_flood():
        trail = AuditTrail(tmp_path, "replica-1", 100_000, list)
        for entry in (create_entry(), create_entry(status=403), create_entry(request_id="1")):
            trail.record_entry(entry)
        stored_bytes = []
        for index in range(50):
            trail.record_entry(create_entry("", f"192.0.2.{index}", 401))
            await trail.flush_entries(includes_counts=False)
            await trail.enforce_quotas()
            stored_bytes.append(trail.stored_bytes["refusal"])
        assert stored_bytes[10] == stored_bytes[-1] < trail.quotas["refusal"] + 1000
        await trail.flush_entries()
        copy = await read_copy(trail)
        await trail.close()
        return list_records(copy, bool)

    records = asyncio.run(run_flood())
    assert sorted(record.status for record in records if record.identity) == [200, 200, 403]
    assert sum(record.count for record in records if not record.identity) == 50


def test_quota_deletes_the_oldest_reads_and_no_change(tmp_path):
    async def fill_quota():
        trail = AuditTrail(tmp_path, "replica-1", 20_000, list)
        trail.record_entry(create_entry(unix_time=1.0, request_id="1"))
        for index in range(2, 30):
            trail.record_entry(create_entry(unix_time=float(index)))
            await trail.flush_entries()
        peer_page = await trail.read_page(BlockRequest())
        await trail.enforce_quotas()
        await trail.add_page("replica-2", peer_page)
        new_trail = AuditTrail(tmp_path / "new", "replica-3", 20_000, list)
        await new_trail.add_page("replica-1", await trail.read_page(BlockRequest()))
        copy = await read_copy(new_trail)
        await asyncio.gather(trail.close(), new_trail.close())
        return copy

    copy = asyncio.run(fill_quota())
    first_kept_time = int(copy.deleted_until["access"]) + 1
    assert 20 < first_kept_time < 29
    assert [record.time for record in list_records(copy, bool)] == [1, *range(first_kept_time, 30)]
    assert find_problems(copy, {}) == []


def test_entries_wait_for_an_unusable_directory_and_a_corrupt_file_is_replaced(tmp_path):
    async def record_entries():
        (directory := tmp_path / "audit").touch()
        trail = AuditTrail(directory, "replica-1", 1 << 30, list)
        trail.record_entry(create_entry())
        await trail.flush_entries()
        assert "cannot use the audit trail" in trail.error
        directory.unlink()
        directory.mkdir()
        (directory / "trail.sqlite3").write_bytes(b"corrupt" * 1000)
        await trail.flush_entries()
        copy = await read_copy(trail)
        await trail.close()
        assert not trail.error and len(list(directory.glob("*.corrupt-*"))) == 1
        return copy

    assert len(list_records(asyncio.run(record_entries()), bool)) == 1


async def list_stored_paths(directory):
    """Return the paths that a process finds which starts from `directory`."""
    trail = AuditTrail(directory, "replica-1", 1 << 30, list)
    await trail.flush_entries()
    copy = await read_copy(trail)
    await trail.close()
    assert not find_problems(copy, {})
    return [record.path for record in list_records(copy, bool)]


def test_entry_of_a_served_read_survives_a_crash_once(tmp_path, monkeypatch):
    # The crash precedes the next periodic flush.
    monkeypatch.setattr(trail_module, "FLUSH_INTERVAL", 3600)
    monkeypatch.setattr(trail_module, "STAGING_TIMEOUT", 60)
    with Cluster(tmp_path / "cluster", DICTIONARY) as cluster:
        directory = cluster.layout.replica_directories["replica-1"] / "audit"
        api.LIST_SCHEDULES.call(cluster.analyst)
        cluster.run_coroutine(cluster.nodes["replica-1"].audit_trail.flush_entries())
        api.LIST_SEARCHES.call(cluster.analyst)
        # A copy has what a crash would leave.
        crashed_directory = shutil.copytree(directory, tmp_path / "crashed")
    for start_directory in (crashed_directory, crashed_directory, directory):
        paths = asyncio.run(list_stored_paths(start_directory))
        assert (paths.count("/v1/schedules"), paths.count("/v1/searches")) == (1, 1)


def test_stalled_disk_delays_only_the_first_reads_and_loses_no_entry(tmp_path, monkeypatch):
    async def persist_entries():
        trail, is_released = AuditTrail(tmp_path, "replica-1", 1 << 30, list), threading.Event()
        stall = trail._run_in_thread(is_released.wait)
        await trail.persist_entry(create_entry())
        # A coroutine that waits for nothing ends at its first step.
        with pytest.raises(StopIteration):
            trail.persist_entry(create_entry("bob")).send(None)
        assert not stall.done()
        is_released.set()
        await trail.close()

    monkeypatch.setattr(trail_module, "STAGING_TIMEOUT", 0.05)
    asyncio.run(persist_entries())
    assert asyncio.run(list_stored_paths(tmp_path)) == ["/v1/sites"] * 2
