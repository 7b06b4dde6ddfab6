"""A replica whose virtual machine resumes from a snapshot of its disk and its memory."""

import asyncio
import copy
import shutil

import pytest

from fedcausal.replication.frames import MAX_HANDSHAKE_BYTES, Hello, Receipt, encode_frame
from fedcausal.replication.records import Accept, Prepare
from fedcausal.replication.rollback import MAX_RECEIPT_COUNT, RollbackDetector
from testbed.replication.cluster import run_async, run_cluster, wait_until

ROLLBACK_DETAIL = "resumed from a snapshot"


def drop_entries(patch, driver):
    receive_message = driver.receive_message

    async def filter_message(peer_id, message):
        if not isinstance(message, Accept | Prepare):
            await receive_message(peer_id, message)

    patch.setattr(driver, "receive_message", filter_message)


async def wait_for_reports(driver, peer_id, report_count=4):
    send_times = set()
    while len(send_times) < report_count:
        send_times.add((await wait_until(lambda: driver.peers.get_presence(peer_id))).send_time)
        await asyncio.sleep(0.3)


@pytest.mark.parametrize("restart_count", [0, 1, 2], ids=["no_restart", "own_restart", "both_restart"])
@run_async
async def test_resumed_replica_forms_no_quorum_with_a_peer_that_lacks_an_entry(
    tmp_path, monkeypatch, restart_count
):
    async with run_cluster(tmp_path) as cluster:
        leader_id, resumed_id, stale_id = await cluster.wait_until_healthy()
        driver = cluster.replicas[resumed_id]._driver
        await wait_until(lambda: driver.core.log.durable_chosen_slot == driver.core.log.last_slot)
        core, detector = copy.deepcopy((driver.core, driver.rollback_detector))
        shutil.copytree(tmp_path / resumed_id, tmp_path / "snapshot")
        for replica_id in (resumed_id, stale_id)[:restart_count]:
            await cluster.stop_replicas([replica_id])
            await cluster.start_replica(replica_id)
            await cluster.wait_until_healthy()
        stale_driver = cluster.replicas[stale_id]._driver
        with monkeypatch.context() as patch:
            drop_entries(patch, stale_driver)
            await cluster.append(b"confirmed")
            await wait_for_reports(stale_driver, resumed_id)
            await cluster.stop_replicas([leader_id, resumed_id])
        cluster.replace_disk(resumed_id, tmp_path / "snapshot")
        resumed = await cluster.start_replica(resumed_id)
        resumed._driver.core, resumed._driver.rollback_detector = core, detector
        await wait_until(lambda: cluster.find_leader_id() or ROLLBACK_DETAIL in resumed.get_status().detail)
        await cluster.start_replica(leader_id)
        for replica_id in await cluster.wait_until_healthy():
            assert await cluster.read_payloads(replica_id) == [b"confirmed"]


@run_async
async def test_restarts_are_no_rollback(tmp_path, caplog):
    async with run_cluster(tmp_path) as cluster:
        for replica_ids in ("a", "a", "b", "c", "ab", "abc", "b"):
            await cluster.stop_replicas(replica_ids)
            await cluster.start_replicas(replica_ids)
            await cluster.wait_until_healthy()
    assert ROLLBACK_DETAIL not in caplog.text


@run_async
async def test_reports_that_arrive_after_their_senders_restart_are_no_rollback(tmp_path, monkeypatch, caplog):
    record_presence, delayed_calls = RollbackDetector.record_presence, []

    def delay_presence(detector, peer_id, presence):
        if peer_id == "a":
            delayed_calls.append((detector, peer_id, presence))
        else:
            record_presence(detector, peer_id, presence)

    monkeypatch.setattr(RollbackDetector, "record_presence", delay_presence)
    async with run_cluster(tmp_path) as cluster:
        await wait_until(lambda: any(presence.receipt for *_, presence in delayed_calls))
        await cluster.stop_replicas("a")
        driver = (await cluster.start_replica("a"))._driver
        await cluster.wait_until_healthy()
        for arguments in delayed_calls:
            record_presence(*arguments)
        for peer_id in "bc":
            driver.check_receipts(peer_id, cluster.replicas[peer_id]._driver.list_receipts("a"))
    assert ROLLBACK_DETAIL not in caplog.text


def test_all_receipts_fit_in_a_handshake():
    receipts = (Receipt(1 << 62, 1 << 62, 0.1),) * (MAX_RECEIPT_COUNT + 1)
    hello = Hello(1, "c" * 64, "0" * 64, "keepalive", "h" * 300, receipts, 1 << 62)
    assert len(encode_frame(hello)) < MAX_HANDSHAKE_BYTES
