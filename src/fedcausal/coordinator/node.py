"""One coordinator replica, apart from its HTTP server."""

import asyncio
import copy
import logging
import shutil
import ssl
from collections import Counter
from pathlib import Path

import httpx
from msgspec.structs import replace

from fedcausal.api.bundle_signing import add_plain_endorsement, create_bundle_key
from fedcausal.coordinator.api_load import ApiLoad
from fedcausal.coordinator.audit.database import AUDIT_DIRECTORY_NAME
from fedcausal.coordinator.audit.trail import AuditTrail
from fedcausal.coordinator.explanation_parts import ExplanationPeers
from fedcausal.coordinator.leader import Leader
from fedcausal.coordinator.peer_transport import PeerTransport
from fedcausal.coordinator.position_signer import PositionSigner
from fedcausal.coordinator.read_admission import ReadAdmission
from fedcausal.coordinator.replica_proofs import ReplicaProofs
from fedcausal.coordinator.services import Services
from fedcausal.coordinator.setup import read_replica_settings
from fedcausal.coordinator.sites.storage_quota import StorageQuota, compute_quota
from fedcausal.coordinator.sites.write_pacing import WritePacer
from fedcausal.coordinator.state.commands.signatures import FIRST_ROTATING_FORMAT_VERSION, RecordBundleKey
from fedcausal.coordinator.state.store import ChangeSignal, Store
from fedcausal.coordinator.storage.bundle_files import BundleFiles
from fedcausal.coordinator.web_listener import WebListener
from fedcausal.protocol.endorsement import Revocations
from fedcausal.protocol.errors import UnavailableError
from fedcausal.replication.certificates import CertificateFiles
from fedcausal.replication.interface import Leadership, NotLeaderError
from fedcausal.replication.replica import Replica
from fedcausal.transport.credentials import KeyPair

logger = logging.getLogger(__name__)

# An elected replica leads once its first entry is confirmed, which takes one round trip.
_TAKEOVER_TIMEOUT = 1.0
# Short, so that a client moves on quickly from a replica with a slow disk.
_FIRST_GRAPH_TIMEOUT = 1.5
# The leader checks its key once a second.
_KEY_ROTATION_TIMEOUT = 3.0
_MAX_SIGN_IN_COUNT = 16


class Node:
    def __init__(
        self,
        directory: Path,
        thread_count: int,
        bind_host: str | None = None,
        web_listener: WebListener | None = None,
    ) -> None:
        self.settings = read_replica_settings(directory)
        self.log_config = self.settings.build_log_config(directory, bind_host)
        self.store = Store(lambda state_machine: Replica(self.log_config, state_machine))
        self.certificates = CertificateFiles(self.log_config)
        peer_context = self.certificates.create_peer_context(
            ssl.PROTOCOL_TLS_CLIENT, lambda: self.store.log.get_status().removed_members
        )
        self.authority_pem = self.log_config.authority_path.read_text()
        key_pair = KeyPair(self.log_config.certificate_path.read_text(), self.log_config.key_path.read_text())
        self._key_pair = key_pair
        self.position_signer = PositionSigner(key_pair)
        self.web_listener = web_listener
        # By replica id. Those of the peers are from their last health report.
        self.web_urls = {self.settings.replica_id: web_listener.url} if web_listener else {}
        # A sign-in needs no credential, and makes the leader send requests to the provider.
        self.sign_in_slots = asyncio.Semaphore(_MAX_SIGN_IN_COUNT)
        # For the chunks of large request bodies. Each has up to 256 kB, which take about 1 ms.
        self.chunk_slots = asyncio.Semaphore(4)
        self.write_pacer = WritePacer()
        self.api_load = ApiLoad()
        # By an endpoint's role. Clients probe a replica while their reads wait, so each has its own queue.
        self.read_admissions = {"viewer": ReadAdmission(), "monitor": ReadAdmission()}
        # Requests in progress with a large body, by site.
        self.upload_counts: Counter[str] = Counter()
        volume = self.log_config.data_directory if self.log_config.data_directory.exists() else directory
        self.site_quota = StorageQuota(compute_quota(shutil.disk_usage(volume).total))
        self.replica_proofs = ReplicaProofs(
            key_pair, self.authority_pem, lambda: self.store.log.get_status().members
        )
        # Outside the data directory, which an operator may empty.
        self.audit_trail = AuditTrail(
            directory / AUDIT_DIRECTORY_NAME,
            self.settings.replica_id,
            shutil.disk_usage(directory).total,
            lambda: self.store.state.audited_writes,
        )
        # Holds evidence bundles while they are written.
        self.export_directory = directory / "exports"
        self.bundle_files = BundleFiles(self.export_directory)
        # See `create_client_context`.
        peer_context.check_hostname = False
        # Forwards writes to the leader.
        self.peer_client = httpx.AsyncClient(
            transport=PeerTransport(peer_context),
            timeout=httpx.Timeout(30.0, connect=2.0),
            trust_env=False,
        )
        peers = ExplanationPeers(self.peer_client, self.replica_proofs, self._list_remote_peers)
        self.services = Services(
            self.store, thread_count, create_bundle_key(self.authority_pem, key_pair), peers
        )
        self.services.default_site_timeout = self.settings.site_timeout or None
        self.leadership_changes = ChangeSignal()
        self._leader: Leader | None = None
        # The result of `select_study` reads the leadership from here.
        self._default_node = self
        self._study_nodes: dict[str, Node] = {}
        self._reported_write_number = 0

    @property
    def is_leading(self) -> bool:
        return self._default_node._leader is not None

    def select_study(self, name: str) -> "Node":
        """Return this replica with the store, the services and the leader of an existing study."""
        if name == self.store.study_name:
            return self
        if name not in self._study_nodes:
            node = self._study_nodes[name] = copy.copy(self)
            node.services = self.services.select_study(name)
            node.store = node.services.store
            node._first_graph_write = asyncio.create_task(node._wait_for_first_graph())
        return self._study_nodes[name]

    async def start(self) -> None:
        self.store.log.add_leadership_listener(self._handle_leadership)
        self._first_graph_write = asyncio.create_task(self._wait_for_first_graph())
        await self.store.log.start()
        shutil.rmtree(self.export_directory, ignore_errors=True)

    async def prepare_stop(self) -> None:
        """See `Leader.prepare_stop`. The replica keeps serving meanwhile."""
        if self._leader:
            await self._leader.prepare_stop()

    async def stop(self) -> None:
        self._handle_leadership(Leadership(leader_id=None, term=None))
        for node in (self, *self._study_nodes.values()):
            node._first_graph_write.cancel()
        self.bundle_files.close()
        self.services.stop()
        await self.peer_client.aclose()
        await self.store.log.stop()
        await self.audit_trail.close()

    async def _wait_for_first_graph(self) -> None:
        await self.store.changes.wait_until(lambda: any(self.store.state.iterate_official_searches()))
        await self.store.log.wait_until_durable()

    async def require_durable_graph(self) -> None:
        """Return once an official graph would survive a restart without a quorum.

        Only the first graph is awaited, because such a restart may serve an earlier one with a label.
        """
        write = self._first_graph_write
        if not write.done() and not (await asyncio.wait([write], timeout=_FIRST_GRAPH_TIMEOUT))[0]:
            raise UnavailableError("this replica's disk has not stored the first official graph yet")

    async def rotate_bundle_key(self) -> None:
        """On the leader, replace a bundle key that a former replica has."""
        state = self.store.state
        if self._leader and not self._has_current_bundle_key():
            revocations = self._build_revocations()
            key = create_bundle_key(self.authority_pem, self._key_pair, revocations)
            if not state.is_upgraded:
                # An earlier release would drop this field. It is added after the upgrade.
                key = replace(key, plain_endorsement=None)
            await self._leader.writer.commit(RecordBundleKey(key))
            logger.info("bundle key rotated", extra={"removed_replicas": revocations.replica_ids})
        elif (
            self._leader
            and state.is_upgraded
            and state.bundle_key
            and state.bundle_key.lacks_plain_endorsement
        ):
            # This key was rotated before the upgrade.
            key = add_plain_endorsement(state.bundle_key, self._key_pair)
            await self._leader.writer.commit(RecordBundleKey(key))

    async def require_current_bundle_key(self) -> None:
        """A bundle that is signed between a removal and the key's rotation would not verify."""
        await self.store.changes.wait_until(self._has_current_bundle_key, _KEY_ROTATION_TIMEOUT)
        if not self._has_current_bundle_key():
            raise UnavailableError("the bundle key has not been replaced since the last removal or restore")

    def _has_current_bundle_key(self) -> bool:
        state = self.store.state
        if state.format_version < FIRST_ROTATING_FORMAT_VERSION:
            return True
        return state.get_revocations().includes_all(self._build_revocations())

    def _build_revocations(self) -> Revocations:
        return Revocations(self.certificates.generation, self.store.log.get_status().removed_members)

    def get_leader_url(self) -> str | None:
        """Return None unless another replica is known to lead."""
        leader_id = self.store.log.get_leadership().leader_id
        return (
            None
            if leader_id in (None, self.settings.replica_id)
            else self.store.state.replica_urls.get(leader_id or "")
        )

    def get_write_number(self) -> int:
        """Return the number of the last write that this replica knows to be applied."""
        return max(self.store.state.writes.last_number, self._reported_write_number)

    def record_write_number(self, write_number: int) -> None:
        """A follower's state can lack a write whose response it has already forwarded."""
        self._reported_write_number = max(self._reported_write_number, write_number)

    def has_remote_leader(self) -> bool:
        """A standby on the leader's own machine would take memory from the search, and fail with it."""
        url = self.get_leader_url()
        return url is not None and httpx.URL(url).host != httpx.URL(self.settings.address.url).host

    def has_own_host(self) -> bool:
        """Whether the replica has peers, and none of them shares its host, as those of a local run do."""
        hosts = [httpx.URL(url).host for url in self.store.get_member_urls().values()]
        return len(hosts) > 1 and hosts.count(httpx.URL(self.settings.address.url).host) == 1

    def _list_remote_peers(self) -> dict[str, str]:
        urls = self.store.get_member_urls() if self.has_own_host() else {}
        return {name: url for name, url in urls.items() if name != self.settings.replica_id}

    async def wait_for_takeover(self) -> None:
        """Return at once, unless this replica is elected and does not lead yet."""

        def is_settled() -> bool:
            return self.is_leading or self.store.log.get_leadership().leader_id != self.settings.replica_id

        if not is_settled():
            await self.leadership_changes.wait_until(is_settled, _TAKEOVER_TIMEOUT)

    def get_leader(self) -> Leader:
        if (leader := self._default_node._leader) is None:
            leader_id = self.store.log.get_leadership().leader_id
            detail = f"the leader is {leader_id!r}" if leader_id else "no leader is known"
            raise NotLeaderError(f"replica {self.settings.replica_id!r} does not lead; {detail}", leader_id)
        return leader.select_study(self.services)

    def _handle_leadership(self, leadership: Leadership) -> None:
        if self._leader and self._leader.writer.term != leadership.term:
            logger.info("leadership ended", extra={"term": self._leader.writer.term})
            self._leader.stop()
            self._leader = None
        if self._leader is None and leadership.term is not None:
            logger.info("leadership started", extra={"term": leadership.term})
            self.write_pacer.record_takeover()
            self._leader = Leader(self.services, leadership.term, self.site_quota, self.settings.cluster_id)
            for name in self.store.state.studies:
                self.select_study(name).get_leader()
        self.leadership_changes.notify()
