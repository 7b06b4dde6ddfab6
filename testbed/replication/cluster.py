"""Real replicas in one event loop, over loopback TLS, with a state machine that records its entries."""

import asyncio
import contextlib
import functools
import shutil
import socket

import msgspec

from fedcausal.protocol.encoding import compute_digest
from fedcausal.replication.administration import initialize_replica
from fedcausal.replication.interface import LiveSegments, ReplicaConfig
from fedcausal.replication.replica import Replica
from fedcausal.transport import credentials


class RecordingStateMachine:
    """A payload "hot DIGEST", "archive DIGEST" or "drop DIGEST" also changes the live segments."""

    def __init__(self):
        self.payloads = []
        self.segments = {}
        self.restore_count = 0

    def apply(self, slot, payload):
        self.payloads.append(payload)
        if payload.startswith((b"hot ", b"archive ", b"drop ")):
            action, digest = payload.decode().split()
            self.segments[digest] = action
        return len(self.payloads)

    def create_snapshot(self):
        return msgspec.msgpack.encode((self.payloads, self.segments))

    def restore_snapshot(self, snapshot):
        self.payloads, self.segments = msgspec.msgpack.decode(snapshot)
        self.restore_count += 1

    def get_live_segments(self):
        hot = frozenset(digest for digest, action in self.segments.items() if action == "hot")
        archive = frozenset(digest for digest, action in self.segments.items() if action == "archive")
        return LiveSegments(hot, archive)

    def get_cold_segments(self):
        return self.get_live_segments().archive

    def has_lost_writes(self):
        return b"lost writes" in self.payloads[-1:]

    def get_history_mark(self):
        return b""

    def contradicts_history(self, history_mark):
        return False


async def wait_until(predicate, timeout=60):
    async with asyncio.timeout(timeout):
        while not (value := predicate()):
            await asyncio.sleep(0.01)
    return value


def run_async(test):
    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        asyncio.run(test(*arguments, **keywords))

    return run_test


class Cluster:
    def __init__(self, directory, member_ids="abc", schedule=None, cluster_id="test-cluster"):
        self.directory = directory
        self.schedule = schedule
        self.cluster_id = cluster_id
        self.authority = credentials.create_authority(cluster_id)
        self.replicas = {}
        self.state_machines = {}
        self._reserved_sockets = {}
        self.members = {replica_id: self.get_address(replica_id) for replica_id in member_ids}

    def get_address(self, replica_id):
        """Reserve a port until the cluster closes, so that no other process takes it during a restart."""
        if replica_id not in self._reserved_sockets:
            reserved = self._reserved_sockets[replica_id] = socket.socket()
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{self._reserved_sockets[replica_id].getsockname()[1]}"

    def create_config(self, replica_id, key_pair=None):
        key_pair = key_pair or credentials.issue_replica_certificate(self.authority, replica_id)
        self.directory.mkdir(parents=True, exist_ok=True)
        paths = [self.directory / f"{replica_id}-{name}.pem" for name in ("authority", "certificate", "key")]
        texts = (self.authority.certificate_pem, key_pair.certificate_pem, key_pair.private_key_pem)
        for path, text in zip(paths, texts, strict=True):
            path.write_text(text)
        address = self.get_address(replica_id)
        addresses = {**self.members, replica_id: address}
        return ReplicaConfig(
            replica_id,
            self.cluster_id,
            self.directory / replica_id,
            addresses,
            address,
            *paths,
            object_store_path=self.get_object_store_path(replica_id),
        )

    def get_object_store_path(self, replica_id):
        return self.directory / f"{replica_id}-object-store.json"

    def initialize_members(self):
        for replica_id in self.members:
            initialize_replica(self.directory / replica_id, replica_id, self.cluster_id, self.members)

    async def start_replica(self, replica_id, config=None):
        self.state_machines[replica_id] = RecordingStateMachine()
        replica = Replica(
            config or self.create_config(replica_id), self.state_machines[replica_id], self.schedule
        )
        await replica.start()
        self.replicas[replica_id] = replica
        return replica

    async def start_replicas(self, replica_ids):
        for replica_id in replica_ids:
            await self.start_replica(replica_id)

    async def stop_replicas(self, replica_ids):
        for replica in [self.replicas.pop(replica_id) for replica_id in list(replica_ids)]:
            await replica.stop()
            await replica.wait_until_stopped()

    async def aclose(self):
        await self.stop_replicas(self.replicas)
        for reserved in self._reserved_sockets.values():
            reserved.close()

    def find_leader_id(self):
        terms = {replica.get_leadership().term: replica_id for replica_id, replica in self.replicas.items()}
        terms.pop(None, None)
        return terms[max(terms)] if terms else None

    async def wait_for_leader(self):
        return self.replicas[await wait_until(self.find_leader_id)]

    async def wait_until_healthy(self):
        """Return the leader's id, followed by the other ids."""
        replicas = self.replicas.values()
        await wait_until(
            lambda: self.find_leader_id() and not any(r.get_status().is_degraded for r in replicas)
        )
        leader_id = self.find_leader_id()
        return [leader_id, *sorted(self.replicas.keys() - {leader_id})]

    async def append(self, payload, segments=()):
        leader = await self.wait_for_leader()
        return await leader.append(payload, segments, term=leader.get_leadership().term)

    async def append_segment(self, content, action="hot"):
        digest = compute_digest(content)
        await self.append(f"{action} {digest}".encode(), [content])
        return digest

    async def read_payloads(self, replica_id):
        await self.replicas[replica_id].read_barrier(timeout=60)
        return self.state_machines[replica_id].payloads

    def get_segment_path(self, replica_id, digest):
        return self.directory / replica_id / "segments" / digest

    def replace_disk(self, replica_id, source_directory=None):
        shutil.rmtree(self.directory / replica_id)
        if source_directory is not None:
            shutil.copytree(source_directory, self.directory / replica_id)


@contextlib.asynccontextmanager
async def run_cluster(directory, member_ids="abc", schedule=None):
    async with contextlib.aclosing(Cluster(directory, member_ids, schedule)) as cluster:
        cluster.initialize_members()
        await cluster.start_replicas(member_ids)
        await cluster.wait_until_healthy()
        yield cluster
