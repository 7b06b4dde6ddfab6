"""A segment whose transfer is slow holds up no other write."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

from fedcausal.api import endpoints as api
from fedcausal.coordinator.state.commands.searches import DecideTests
from fedcausal.coordinator.state.records import RosterState
from fedcausal.protocol.encoding import compute_digest
from fedcausal.replication import peers
from fedcausal.replication.frames import SegmentChunk
from fedcausal.replication.transport import Transport
from testbed.coordinator_cluster import Cluster, wait_until
from testbed.scripted_site import DICTIONARY

SEGMENTS = (bytes(24 << 20), b"small")


def test_write_is_confirmed_during_the_transfer_of_a_large_segment(tmp_path, monkeypatch):
    send_bulk, is_confirmed, sent_sizes = Transport.send_bulk, threading.Event(), []

    async def send_slowly(transport, peer_id, message):
        is_large = isinstance(message, SegmentChunk) and message.segment_size == len(SEGMENTS[0])
        if is_large and not is_confirmed.is_set():
            sent_sizes.append(len(message.content))
            await asyncio.sleep(0.3)
        await send_bulk(transport, peer_id, message)

    monkeypatch.setattr(Transport, "send_bulk", send_slowly)
    # As on a link above 4 MB/s, no follower compares the leader with another peer.
    monkeypatch.setattr(peers, "MAX_PROBE_BYTES", 0)
    with Cluster(tmp_path, DICTIONARY, replica_count=3) as cluster, ThreadPoolExecutor(1) as executor:
        wait_until(lambda: not api.GET_CLUSTER.call(cluster.admin).is_degraded)
        for node in cluster.nodes.values():
            node.store.state.rosters["roster"] = RosterState(node.store.state.dictionary_digest, 0.0)
        writer = cluster.nodes[cluster.find_leader_id()].get_leader().writer

        async def commit_segments():
            await asyncio.gather(
                *(writer.commit(DecideTests("roster", compute_digest(item)), item) for item in SEGMENTS)
            )

        commits = executor.submit(cluster.run_coroutine, commit_segments())
        wait_until(lambda: sent_sizes)
        cluster.invite("site")
        sent_byte_count = sum(sent_sizes)
        is_confirmed.set()
        commits.result()
        assert sent_byte_count < len(SEGMENTS[0])
        assert writer.store.state.rosters["roster"].test_segments == list(map(compute_digest, SEGMENTS))
