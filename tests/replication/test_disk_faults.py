"""Real replicas whose disks come back old, empty, corrupt or full."""

import asyncio
import contextlib
import errno
import shutil
import sqlite3

import pytest

from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import UnavailableError
from fedcausal.replication import segments
from fedcausal.replication.database import DATABASE_NAME, LogDatabase
from fedcausal.replication.interface import (
    NotLeaderError,
    SegmentUnavailableError,
    StorageError,
    UnknownOutcomeError,
)
from testbed.replication.cluster import Cluster, run_async, run_cluster, wait_until


def roll_back_disk(data_directory):
    shutil.rmtree(data_directory)
    shutil.copytree(data_directory.parent / "old-copy", data_directory)


def corrupt_last_rows(data_directory):
    with contextlib.closing(sqlite3.connect(data_directory / DATABASE_NAME)) as connection, connection:
        connection.execute("UPDATE records SET content = zeroblob(40) WHERE key > 3")


def overwrite_database(data_directory):
    (data_directory / DATABASE_NAME).write_bytes(b"not a database" * 1000)


def delete_segments(data_directory):
    shutil.rmtree(data_directory / "segments")


@pytest.mark.parametrize(
    "damage", [roll_back_disk, shutil.rmtree, corrupt_last_rows, overwrite_database, delete_segments]
)
@run_async
async def test_damaged_replica_waits_for_the_only_intact_copy(tmp_path, damage):
    async with run_cluster(tmp_path) as cluster:
        leader_id, damaged_id, lagging_id = await cluster.wait_until_healthy()
        await cluster.stop_replicas([damaged_id])
        shutil.copytree(tmp_path / damaged_id, tmp_path / "old-copy")
        await cluster.start_replica(damaged_id)
        await cluster.wait_until_healthy()
        await cluster.stop_replicas([lagging_id])
        digest = await cluster.append_segment(b"confirmed")
        await cluster.stop_replicas([leader_id, damaged_id])
        damage(tmp_path / damaged_id)

        await cluster.start_replicas([damaged_id, lagging_id])
        with pytest.raises(UnavailableError):
            await cluster.replicas[damaged_id].read_barrier(timeout=0.7)

        await cluster.start_replica(leader_id)
        await cluster.wait_until_healthy()
        await cluster.stop_replicas([leader_id])
        for replica_id in (damaged_id, lagging_id):
            assert await cluster.read_payloads(replica_id) == [f"hot {digest}".encode()]
            assert await cluster.replicas[replica_id].read_segment(digest, local_only=True) == b"confirmed"


@run_async
async def test_empty_directories_never_create_a_cluster(tmp_path):
    async with contextlib.aclosing(Cluster(tmp_path)) as cluster:
        await cluster.start_replicas("abc")
        with pytest.raises(UnavailableError, match="the log is empty"):
            await cluster.replicas["a"].read_barrier(timeout=1)


@run_async
async def test_corrupt_segment_is_never_returned_and_is_repaired(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        digest = await cluster.append_segment(b"content")
        replica = cluster.replicas["b"]
        await replica.ensure_on_all_replicas([digest])
        cluster.get_segment_path("b", digest).write_bytes(b"damaged")
        assert await replica.read_segment(digest) == b"content"
        cluster.get_segment_path("b", digest).unlink()
        assert (await replica.get_segment_path(digest)).read_bytes() == b"content"
        cluster.get_segment_path("c", digest).write_bytes(b"damaged")
        await replica.ensure_on_all_replicas([digest])
        assert cluster.get_segment_path("c", digest).read_bytes() == b"content"


@run_async
async def test_segment_lost_everywhere_is_reported_and_blocks_nothing_else(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        digest = await cluster.append_segment(b"content")
        await cluster.append(b"later")
        await cluster.replicas["a"].ensure_on_all_replicas([digest])
        await cluster.stop_replicas("abc")
        for replica_id in "abc":
            cluster.get_segment_path(replica_id, digest).unlink()
        await cluster.start_replicas("abc")
        assert await cluster.append(b"next") == 3
        with pytest.raises(SegmentUnavailableError):
            await cluster.replicas["a"].read_segment(digest)
        assert "1 segments await repair" in cluster.replicas["a"].get_status().detail
        await cluster.append_segment(b"content")
        await cluster.wait_until_healthy()


@contextlib.contextmanager
def fill_disk(data_directory):
    write_atomically, execute_write = segments.write_atomically, LogDatabase._execute_write

    def write_file(path, content):
        if path.is_relative_to(data_directory):
            raise OSError(errno.ENOSPC, "No space left on device")
        write_atomically(path, content)

    def write_rows(database, write):
        if database._path.is_relative_to(data_directory):
            raise sqlite3.OperationalError("database or disk is full")
        execute_write(database, write)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(segments, "write_atomically", write_file)
        monkeypatch.setattr(LogDatabase, "_execute_write", write_rows)
        yield


@run_async
async def test_leader_with_a_full_disk_hands_over_serves_reads_and_recovers(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        digest = await cluster.append_segment(b"published graph")
        leader_id, *_ = await cluster.wait_until_healthy()
        full = cluster.replicas[leader_id]
        term, log = full.get_leadership().term, full._driver.core.log
        # A pending write of the log could fail before the entries are proposed, as in the next test.
        await wait_until(lambda: log.durable_chosen_slot == log.last_slot)
        with fill_disk(tmp_path / leader_id):
            results = [full.append(b"first", [b"segment"], term=term), full.append(b"after", term=term)]
            outcomes = await asyncio.gather(*results, return_exceptions=True)
            assert [type(outcome) for outcome in outcomes] == [UnknownOutcomeError, UnknownOutcomeError]
            # The segment's write and a pending write of the log race to fail first.
            detail = full.get_status().detail
            assert "No space left on device" in detail or "database or disk is full" in detail
            await cluster.append(b"next")
            assert await full.read_segment(digest) == b"published graph"
        await cluster.wait_until_healthy()
        *unconfirmed, last = (await cluster.read_payloads(leader_id))[1:]
        assert last == b"next" and unconfirmed == [b"first", b"after"][: len(unconfirmed)]
        if unconfirmed:
            assert await full.read_segment(compute_digest(b"segment"), local_only=True) == b"segment"


@run_async
async def test_append_that_waits_for_its_segment_when_the_disk_fills_is_refused_and_never_applied(
    tmp_path, monkeypatch
):
    async with run_cluster(tmp_path) as cluster:
        leader_id, *_ = await cluster.wait_until_healthy()
        full = cluster.replicas[leader_id]
        driver, term = full._driver, full.get_leadership().term
        compute_store_digest = driver.store.compute_digest

        async def compute_digest_after_failure(content):
            await wait_until(lambda: driver.storage_error is not None)
            return await compute_store_digest(content)

        with fill_disk(tmp_path / leader_id), monkeypatch.context() as patch:
            patch.setattr(driver.store, "compute_digest", compute_digest_after_failure)
            appends = [(b"pending", []), (b"first", [b"segment"]), (b"after", [])]
            results = [full.append(*append, term=term) for append in appends]
            _, *outcomes = await asyncio.gather(*results, return_exceptions=True)
            assert [type(outcome) for outcome in outcomes] == [NotLeaderError, NotLeaderError]
            await cluster.append(b"next")
        await cluster.wait_until_healthy()
        assert await cluster.read_payloads(leader_id) in ([b"next"], [b"pending", b"next"])


@run_async
async def test_follower_with_a_full_disk_confirms_nothing_and_recovers(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        leader_id, full_id, _ = await cluster.wait_until_healthy()
        with fill_disk(tmp_path / full_id):
            await cluster.append(b"first")
            await wait_until(lambda: "disk is full" in cluster.replicas[full_id].get_status().detail)
            await wait_until(
                lambda: f"{full_id} does not vote" in cluster.replicas[leader_id].get_status().detail
            )
            await cluster.append(b"second")
        await cluster.wait_until_healthy()
        assert await cluster.read_payloads(full_id) == [b"first", b"second"]


@pytest.mark.parametrize("content", [None, b"damaged" * 1000], ids=["absent", "damaged"])
@run_async
async def test_replica_that_boots_on_a_full_disk_without_an_intact_log_recovers(tmp_path, content):
    async with run_cluster(tmp_path) as cluster:
        await cluster.append(b"first")
        _, full_id, _ = await cluster.wait_until_healthy()
        await cluster.stop_replicas([full_id])
        path = tmp_path / full_id / DATABASE_NAME
        path.unlink()
        if content:
            path.write_bytes(content)
        with fill_disk(tmp_path / full_id):
            full = await cluster.start_replica(full_id)
            await cluster.append(b"second")
            assert not full.get_status().is_voter
            assert "disk is full" in full.get_status().detail
        await cluster.wait_until_healthy()
        assert await cluster.read_payloads(full_id) == [b"first", b"second"]
        assert [file.read_bytes() for file in path.parent.glob("*.corrupt")] == ([content] if content else [])


@run_async
async def test_data_directory_in_use_or_of_another_replica_is_refused(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        with pytest.raises(StorageError, match="in use"):
            await cluster.start_replica("a")
        await cluster.stop_replicas("ab")
        cluster.replace_disk("a", tmp_path / "b")
        with pytest.raises(StorageError, match="belongs to replica 'b'"):
            await cluster.start_replica("a")


@run_async
async def test_failed_download_is_forgotten_once_the_disk_takes_writes_again(tmp_path, monkeypatch):
    def fail_write(path, content):
        raise OSError(errno.ENOSPC, "No space left on device")

    async with run_cluster(tmp_path) as cluster:
        leader = await cluster.wait_for_leader()
        with monkeypatch.context() as patch:
            patch.setattr(segments, "write_atomically", fail_write)
            # A download from before this replica led, of a segment that no chosen entry refers to.
            await leader._driver.transfer._store_download(compute_digest(b"content"), b"content")
            assert "cannot store segments" in leader.get_status().detail
        await cluster.wait_until_healthy()
