"""Archived segments in a real S3 server."""

import contextlib
import json
from dataclasses import replace

import pytest

from fedcausal.protocol.errors import InputError
from fedcausal.replication import object_store
from fedcausal.replication.interface import SegmentUnavailableError
from testbed.object_server import age_segment_files
from testbed.replication.cluster import Cluster, run_async, wait_until
from tests.replication import test_maintenance
from tests.replication.test_backfill import archive_segments, restart_empty
from tests.replication.test_maintenance import list_segment_files

SCHEDULE = replace(test_maintenance.SCHEDULE, object_listing_seconds=0.5, object_scrub_seconds=1.0)


@contextlib.asynccontextmanager
async def run_cluster(directory, server, **overrides):
    async with contextlib.aclosing(Cluster(directory, "abc", SCHEDULE, directory.name)) as cluster:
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
