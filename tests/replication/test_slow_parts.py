"""Real replicas of which one has a hung disk or a slow link. Each fault lasts until the writes succeed."""

import asyncio
import contextlib
import os
import random
import threading
import time
from pathlib import Path

import pytest

from fedcausal.protocol.errors import UnavailableError
from fedcausal.replication import peers, segments
from fedcausal.replication.database import LogDatabase
from fedcausal.replication.disk_probe import PROBE_FILE_NAME
from fedcausal.replication.frames import Presence, SlowLink
from testbed.replication.cluster import run_async, run_cluster, wait_until
from tests.support.replication.links import run_linked_cluster


@contextlib.contextmanager
def hang_disk(data_directory):
    released = threading.Event()
    write_atomically, write_rows, fsync = segments.write_atomically, LogDatabase.write, os.fsync

    def wait_for_disk(path):
        if path.is_relative_to(data_directory):
            released.wait()

    def write_file(path, content):
        wait_for_disk(path)
        write_atomically(path, content)

    def write_log(database, write):
        wait_for_disk(database._path)
        write_rows(database, write)

    def sync_file(descriptor):
        probe_path = Path(data_directory, PROBE_FILE_NAME)
        if probe_path.exists() and os.path.samestat(os.fstat(descriptor), probe_path.stat()):
            released.wait()
        fsync(descriptor)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(segments, "write_atomically", write_file)
        monkeypatch.setattr(LogDatabase, "write", write_log)
        monkeypatch.setattr(os, "fsync", sync_file)
        try:
            yield
        finally:
            released.set()


async def append_with_retry(cluster, content):
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(UnavailableError):
                return await cluster.append_segment(content)


async def wait_for_report(cluster, replica_id, slow_id, text):
    get_status = cluster.replicas[replica_id].get_status
    await wait_until(lambda: slow_id in get_status().slow_members and text in get_status().detail)
    assert get_status().is_degraded


@pytest.mark.parametrize("slow_index", [0, 1], ids=["leader", "follower"])
@run_async
async def test_hung_disk_stops_no_write_and_is_named(tmp_path, slow_index):
    async with run_cluster(tmp_path) as cluster:
        replica_ids = await cluster.wait_until_healthy()
        slow_id = replica_ids[slow_index]
        with hang_disk(tmp_path / slow_id):
            digest = await append_with_retry(cluster, bytes(1 << 20))
            assert not cluster.get_segment_path(slow_id, digest).exists()
            await wait_until(lambda: cluster.find_leader_id() not in (None, slow_id))
            await append_with_retry(cluster, b"second")
            for replica_id in replica_ids:
                await wait_for_report(cluster, replica_id, slow_id, f"the disk of {slow_id} is slow")
        await cluster.wait_until_healthy()
        assert await cluster.read_payloads(slow_id) == await cluster.read_payloads(replica_ids[2])
        assert (await cluster.replicas[slow_id].get_segment_path(digest)).read_bytes() == bytes(1 << 20)


@run_async
async def test_idle_leader_with_a_hung_disk_hands_over(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        leader_id, *_ = await cluster.wait_until_healthy()
        with hang_disk(tmp_path / leader_id):
            await wait_until(lambda: cluster.find_leader_id() not in (None, leader_id))


@run_async
async def test_segment_that_is_only_in_the_leaders_memory_is_not_counted_as_durable(tmp_path, monkeypatch):
    async with run_cluster(tmp_path) as cluster:
        leader_id, follower_id, _ = await cluster.wait_until_healthy()
        await cluster.stop_replicas([follower_id])
        released, write_atomically = threading.Event(), segments.write_atomically

        def write_file(path, content):
            if path.is_relative_to(tmp_path / leader_id):
                released.wait()
            write_atomically(path, content)

        monkeypatch.setattr(segments, "write_atomically", write_file)
        append = asyncio.create_task(append_with_retry(cluster, b"content"))
        await asyncio.wait([append], timeout=1)
        was_confirmed = append.done()
        released.set()
        await append
        assert not was_confirmed


@run_async
async def test_leader_with_a_slow_link_is_replaced_and_named_until_it_recovers(tmp_path, monkeypatch):
    monkeypatch.setattr(peers, "RECHECK_SECONDS", 2.0)
    async with run_linked_cluster(tmp_path) as (cluster, links):
        leader_id, *follower_ids = await cluster.wait_until_healthy()
        for follower_id in follower_ids:
            links[leader_id, follower_id].bytes_per_second = 50_000
        # The slow link would take 160 s.
        await append_with_retry(cluster, random.Random(1).randbytes(8 << 20))
        assert cluster.find_leader_id() != leader_id
        await wait_for_report(cluster, follower_ids[0], leader_id, f"the link from {leader_id} to")
        for link in links.values():
            link.bytes_per_second = None
        await cluster.wait_until_healthy()


@run_async
async def test_idle_link_of_low_throughput_is_named(tmp_path):
    async with run_linked_cluster(tmp_path) as (cluster, links):
        leader_id, slow_id, _ = await cluster.wait_until_healthy()
        for pair, link in links.items():
            link.bytes_per_second = 125_000 if slow_id in pair else None
        await wait_until(lambda: slow_id in cluster.replicas[leader_id].get_status().slow_members, timeout=5)


@pytest.mark.parametrize(
    ("samples", "expected_ids"),
    [
        ({"a": [0.4, 0.45, 0.4], "b": [0.3, 0.02, 0.35]}, ["a"]),
        ({"a": [0.4, 0.45, 0.4], "b": [0.3, 0.25, 0.35]}, []),
        ({"a": [0.4, 0.02, 0.4], "b": [0.02, 0.02, 0.02]}, []),
        ({"a": [0.4, 0.4], "b": [0.02, 0.02]}, []),
        ({"a": [0.4, 0.4, 0.4], "b": []}, []),
    ],
)
def test_capped_link_is_named_although_load_lengthens_other_samples(samples, expected_ids):
    assert peers.list_capped_links(samples) == expected_ids


@run_async
async def test_leader_that_is_too_busy_to_fill_its_links_is_kept(tmp_path, monkeypatch):
    async def send_slowly(peer_id, message):
        await asyncio.sleep(0.5 * (message.request_id != 0))
        await send_bulk(peer_id, message)

    async with run_cluster(tmp_path) as cluster:
        leader_id, *_ = await cluster.wait_until_healthy()
        transport = cluster.replicas[leader_id]._driver.transport
        send_bulk = transport.send_bulk
        monkeypatch.setattr(transport, "send_bulk", send_slowly)
        await cluster.append_segment(random.Random(1).randbytes(5 << 19))
        assert cluster.find_leader_id() == leader_id
        assert "kB/s" not in cluster.replicas[leader_id].get_status().detail


@run_async
async def test_links_that_are_all_slow_keep_the_leader(tmp_path):
    async with run_linked_cluster(tmp_path) as (cluster, links):
        leader_id, *_ = await cluster.wait_until_healthy()
        for link in links.values():
            link.bytes_per_second = 250_000
        await cluster.append_segment(random.Random(1).randbytes(1 << 20))
        assert cluster.find_leader_id() == leader_id
        assert "the link from" not in cluster.replicas[leader_id].get_status().detail


@run_async
async def test_leader_whose_round_trip_grows_gradually_is_named_and_replaced(tmp_path):
    async with run_linked_cluster(tmp_path) as (cluster, links):
        leader_id, follower_id, _ = await cluster.wait_until_healthy()
        for delay in (0.3, 0.6, 0.9):
            for pair, link in links.items():
                link.delay = delay if leader_id in pair else 0.0
            await asyncio.sleep(0.5)
        await wait_for_report(cluster, follower_id, leader_id, "round trip of")
        await wait_until(lambda: cluster.find_leader_id() not in (None, leader_id))
        await append_with_retry(cluster, b"content")


def create_presence(*slow_links):
    return Presence(True, 0, 0.0, slow_links, time.monotonic(), time.monotonic())


@pytest.mark.parametrize(("is_congested", "expected_links"), [(True, [("a", True)]), (False, [])])
def test_link_is_slow_once_messages_arrive_without_a_presence_report(is_congested, expected_links):
    """On a congested link, the next report waits behind other messages. A paused peer sends nothing."""
    monitor = peers.PeerMonitor(transport=None)
    for step in range(20):
        monitor.clock += peers.PRESENCE_SECONDS
        monitor.receive_presence("b", create_presence())
        if step < 9:
            monitor.receive_presence("a", create_presence())
        elif is_congested:
            monitor.record_control_message("a")
    assert [(link.peer_id, link.is_blocking) for link in monitor.list_slow_links()] == expected_links


@pytest.mark.parametrize(
    ("blocking_flags", "expected_ids"), [([True, False], {"a"}), ([False, False], set()), ([True], set())]
)
def test_leader_is_unfit_if_its_link_is_slow_for_a_majority_and_blocks_one(blocking_flags, expected_ids):
    monitor = peers.PeerMonitor(transport=None)
    own_link, *other_links = (SlowLink("a", "measurement", is_blocking) for is_blocking in blocking_flags)
    monitor.receive_presence("b", create_presence(*other_links))
    assert monitor.list_unfit_leaders("abc", create_presence(own_link)) == expected_ids
