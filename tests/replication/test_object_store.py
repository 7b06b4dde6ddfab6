"""Archived segments in a real S3 server."""

import contextlib
import json
import shutil
import time
from dataclasses import replace
from types import SimpleNamespace

import pytest

from fedcausal.protocol.errors import InputError
from fedcausal.replication import object_store, offloading
from fedcausal.replication.cold_segments import ColdSegments
from fedcausal.replication.interface import SegmentUnavailableError
from fedcausal.replication.maintenance import MaintenanceSchedule
from testbed.object_server import age_segment_files
from testbed.replication.cluster import Cluster, run_async, wait_until
from tests.replication import test_maintenance
from tests.replication.test_backfill import archive_segments, restart_empty
from tests.replication.test_maintenance import list_segment_files

SCHEDULE = replace(
    test_maintenance.SCHEDULE,
    object_listing_seconds=0.5,
    object_scrub_seconds=1.0,
    object_retention_seconds=0,
)


@contextlib.asynccontextmanager
async def run_cluster(directory, server, schedule=SCHEDULE, **overrides):
    async with contextlib.aclosing(Cluster(directory, "abc", schedule, directory.name)) as cluster:
        for replica_id in "abc":
            server.write_settings(cluster.get_object_store_path(replica_id), **overrides)
        cluster.initialize_members()
        await cluster.start_replicas("abc")
        await cluster.wait_for_leader()
        yield cluster


async def offload_segments(cluster, digests):
    def have_left_disks():
        for replica_id in cluster.replicas:
            age_segment_files(cluster.directory / replica_id)
        return all(list_segment_files(cluster, item).isdisjoint(digests) for item in cluster.replicas)

    await wait_until(have_left_disks)


@run_async
async def test_objects_are_read_repaired_adopted_and_collected(tmp_path, object_server):
    async with run_cluster(tmp_path, object_server) as cluster:
        segments, hot_digest = await archive_segments(cluster), await cluster.append_segment(b"hot")
        await offload_segments(cluster, segments)
        prefix, (corrupt, deleted, dropped, read, _) = f"{tmp_path.name}/0/a", segments
        assert object_server.list_names(prefix) == segments.keys()
        assert hot_digest in list_segment_files(cluster, "a")
        assert (await cluster.replicas["b"].get_segment_path(read)).read_bytes() == segments[read]

        object_server.bucket.put(f"{prefix}/{corrupt}", b"damaged")
        object_server.bucket.delete(f"{prefix}/{deleted}")
        assert await cluster.replicas["a"].read_segment(corrupt) == segments[corrupt]
        await wait_until(lambda: {corrupt, deleted} <= list_segment_files(cluster, "a"))
        await offload_segments(cluster, segments)
        for digest in (corrupt, deleted):
            assert object_server.bucket.get(f"{prefix}/{digest}").bytes() == segments[digest]

        for replica_id in "abc":
            await restart_empty(cluster, replica_id)
            await cluster.wait_until_healthy()
        for digest, content in segments.items():
            assert await cluster.replicas["a"].read_segment(digest) == content
        await cluster.append(f"drop {dropped}".encode())
        await wait_until(lambda: object_server.list_names(tmp_path.name) == segments.keys() - {dropped})


@run_async
async def test_outage_stops_only_reads_of_objects(tmp_path, object_server, monkeypatch):
    async with run_cluster(tmp_path, object_server) as cluster:
        segments, hot_digest = await archive_segments(cluster), await cluster.append_segment(b"hot")
        await offload_segments(cluster, segments)
        with object_server.pause(), monkeypatch.context() as patch:
            patch.setattr(object_store, "REQUEST_TIMEOUT", 0.3)
            with pytest.raises(SegmentUnavailableError, match="object store"):
                await cluster.replicas["a"].read_segment(min(segments))
            await cluster.stop_replicas("abc")
            await cluster.start_replicas("abc")
            later_digest = await cluster.append_segment(b"archived during the outage", "archive")
            await wait_until(lambda: all(item.get_status().is_voter for item in cluster.replicas.values()))
            age_segment_files(tmp_path / "a")
            empty = await restart_empty(cluster, "b")
            await wait_until(lambda: hot_digest in list_segment_files(cluster, "b"))
            await cluster.append(b"the others continue")
            assert await empty.read_segment(hot_digest) == b"hot"
            # The peers' outage is no evidence that the segments are lost.
            assert (
                not await empty._driver.settle_segment(min(segments))
                and empty.get_status().missing_segment_count
            )
            assert not empty.get_status().is_voter
            assert later_digest in list_segment_files(cluster, "a")
            assert "object store of a is unavailable" in cluster.replicas["c"].get_status().detail
        await cluster.wait_until_healthy()
        for digest, content in segments.items():
            assert await empty.read_segment(digest) == content


@run_async
async def test_slow_scan_of_the_disk_does_not_prolong_an_outage(tmp_path, object_server, monkeypatch):
    async def scan_slowly(local_days):
        """Takes an hour by the offloader's clock, as during a pause of the process."""
        scan_durations.append(3600.0)
        return []

    scan_durations = []
    clock = SimpleNamespace(time=time.time, monotonic=lambda: time.monotonic() + sum(scan_durations))
    async with run_cluster(tmp_path, object_server) as cluster:
        await offload_segments(cluster, segments := await archive_segments(cluster))
        replica = cluster.replicas["a"]
        monkeypatch.setattr(offloading, "time", clock)
        monkeypatch.setattr(replica._maintenance.offloader, "_list_idle_segments", scan_slowly)
        await wait_until(lambda: scan_durations)
        cold_segments = replica._driver.cold_segments
        cold_segments.record_error(OSError("status 503"))
        await wait_until(lambda: cold_segments.error is None)
        assert await cold_segments.read(min(segments)) == segments[min(segments)]


async def wait_for_collection(cluster):
    """Return once every replica has deleted a segment that was dropped after the call."""
    digest = await cluster.append_segment(b"marker", "archive")
    await offload_segments(cluster, [digest])
    await cluster.append(f"drop {digest}".encode())
    indices = [replica._driver.cold_segments for replica in cluster.replicas.values()]
    await wait_until(lambda: all(digest not in cold.digests and not cold._garbage for cold in indices))


@run_async
async def test_old_disks_delete_no_object_of_the_newer_disks(tmp_path, object_server):
    async def copy_disks(name):
        await cluster.stop_replicas("abc")
        for replica_id in "abc":
            shutil.copytree(tmp_path / replica_id, tmp_path / f"{name}-{replica_id}")

    async def start_from_disks(name):
        await cluster.stop_replicas(list(cluster.replicas))
        for replica_id in "abc":
            cluster.replace_disk(replica_id, tmp_path / f"{name}-{replica_id}")
        await cluster.start_replicas("abc")
        await cluster.wait_until_healthy()

    async with run_cluster(tmp_path, object_server) as cluster:
        await cluster.wait_until_healthy()
        await copy_disks("old")
        await start_from_disks("old")
        await offload_segments(cluster, segments := await archive_segments(cluster))
        await copy_disks("new")
        await start_from_disks("old")
        await wait_for_collection(cluster)
        await start_from_disks("new")
        for digest, content in segments.items():
            assert await cluster.replicas["a"].read_segment(digest) == content


@run_async
async def test_old_disks_find_the_objects_that_later_writes_dropped(tmp_path, object_server):
    async def collect_garbage():
        for replica_id, replica in cluster.replicas.items():
            await cluster.read_payloads(replica_id)
            await replica._maintenance._compact_log()
            await wait_until(lambda core=replica._driver.core: digest not in core.list_referenced_segments())
            for _ in range(3):
                await replica._maintenance._collect_garbage()

    schedule = replace(SCHEDULE, object_retention_seconds=MaintenanceSchedule.object_retention_seconds)
    async with run_cluster(tmp_path, object_server, schedule) as cluster:
        await offload_segments(cluster, segments := await archive_segments(cluster))
        await cluster.stop_replicas("abc")
        for replica_id in "abc":
            shutil.copytree(tmp_path / replica_id, tmp_path / f"old-{replica_id}")
        await cluster.start_replicas("abc")
        await cluster.wait_until_healthy()
        await cluster.append(f"drop {(digest := min(segments))}".encode())
        await collect_garbage()
        assert all(digest in replica._driver.cold_segments.digests for replica in cluster.replicas.values())

        await cluster.stop_replicas("abc")
        for replica_id in "abc":
            cluster.replace_disk(replica_id, tmp_path / f"old-{replica_id}")
        await cluster.start_replicas("abc")
        await cluster.wait_until_healthy()
        assert await cluster.replicas["a"].read_segment(digest) == segments[digest]


@run_async
async def test_retention_of_an_object_continues_after_a_restart(tmp_path, monkeypatch):
    async def retire_at(unix_time):
        cold_segments = ColdSegments(tmp_path, SimpleNamespace(location_id="store"))
        cold_segments.load_index()
        with monkeypatch.context() as patch:
            patch.setattr("fedcausal.replication.cold_segments.time", SimpleNamespace(time=lambda: unix_time))
            return await cold_segments.retire_objects({owned_digest, "b" * 64}, retention_seconds=100)

    (tmp_path / "objects-store").mkdir()
    (tmp_path / "objects-store" / (owned_digest := "a" * 64)).touch()
    assert [await retire_at(unix_time) for unix_time in (1000, 1099, 1100)] == [set(), set(), {owned_digest}]


@run_async
async def test_nothing_is_collected_while_writes_are_known_to_be_lost(tmp_path, object_server):
    async with run_cluster(tmp_path, object_server) as cluster:
        await offload_segments(cluster, segments := await archive_segments(cluster))
        await cluster.append(b"lost writes")
        for replica_id, replica in cluster.replicas.items():
            await cluster.read_payloads(replica_id)
            replica._driver.state_machine.segments.clear()
            for _ in range(3):
                await replica._maintenance._collect_garbage()
            assert replica._driver.cold_segments.digests == segments.keys()


@pytest.mark.parametrize("is_read", [False, True])
@run_async
async def test_objects_that_the_store_denies_for_a_while_return(
    tmp_path, object_server, monkeypatch, is_read
):
    """No periodic listing or scrub comes to help."""

    async def list_nothing(store):
        return set()

    async def read_nothing(store, name):
        return None

    monkeypatch.setitem(globals(), "SCHEDULE", test_maintenance.SCHEDULE)
    async with run_cluster(tmp_path, object_server) as cluster:
        await offload_segments(cluster, segments := await archive_segments(cluster))
        replicas = list(cluster.replicas.values())
        with monkeypatch.context() as patch:
            patch.setattr(object_store.ObjectStore, "list_names", list_nothing)
            patch.setattr(object_store.ObjectStore, "read_object", read_nothing)
            if is_read:
                with pytest.raises(SegmentUnavailableError):
                    await replicas[0].read_segment(min(segments))
            else:
                for replica in replicas:
                    replica._driver.cold_segments.record_error(OSError("status 500"))
            await wait_until(lambda: all(item.get_status().missing_segment_count for item in replicas))
        await wait_until(lambda: not any(item.get_status().missing_segment_count for item in replicas))
        for digest, content in segments.items():
            assert await replicas[0].read_segment(digest) == content


@run_async
async def test_refused_key_keeps_segments_on_disk_and_out_of_messages(tmp_path, object_server, caplog):
    async with run_cluster(tmp_path, object_server, secret_access_key="wrong-secret") as cluster:
        segments = await archive_segments(cluster)
        age_segment_files(tmp_path / "a")
        await wait_until(lambda: "object store of b" in cluster.replicas["a"].get_status().detail)
        text = cluster.replicas["a"].get_status().detail + caplog.text
        assert "403" in text and "wrong-secret" not in text and object_server.access_key_id not in text
        assert segments.keys() <= list_segment_files(cluster, "a")


@pytest.mark.parametrize(
    ("overrides", "mode", "cause"),
    [
        ({}, 0o644, "chmod 600"),
        ({"endpoint": "http://store.example.org"}, 0o600, "endpoint must be"),
        ({"endpoint": "https://user:hidden@store.example.org"}, 0o600, "endpoint must be"),
        ({"secret_access_key": ""}, 0o600, "secret_access_key"),
        ({"local_days": 0}, 0o600, "local_days"),
    ],
)
def test_invalid_settings_name_the_cause_and_no_secret(tmp_path, overrides, mode, cause):
    settings = {"endpoint": "https://store.example.org", "bucket": "b", "access_key_id": "hidden"}
    path = tmp_path / "object-store.json"
    path.write_text(json.dumps(settings | {"secret_access_key": "hidden"} | overrides))
    path.chmod(mode)
    with pytest.raises(InputError, match=cause) as raised:
        object_store.read_settings(path)
    assert "hidden" not in str(raised.value)
