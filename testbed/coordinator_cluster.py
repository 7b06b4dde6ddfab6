"""Real replicas on an event loop in this process, with real TLS sockets, disks and worker processes."""

import asyncio
import contextlib
import itertools
import threading
import time

import httpx
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator import setup
from fedcausal.coordinator.event_loop import ReplicaEventLoop
from fedcausal.coordinator.server import run_node
from fedcausal.simulation.local_cluster import reserve_port
from fedcausal.transport.connection import Connection, read_credential
from fedcausal.transport.credentials import create_client_context
from fedcausal.transport.tokens import create_token, hash_token
from fedcausal.transport.witness import open_witness

# Covers the first compilation of the numba kernels on a busy machine.
TIMEOUT = 400
HOST = "127.0.0.1"


def wait_until(get_value, timeout=TIMEOUT):
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, "the condition did not hold in time"
        time.sleep(0.02)
    return value


class Cluster:
    def __init__(self, directory, dictionary, replica_count=1, site_timeout=300.0):
        """A scripted site sends no heartbeats, so searches get `site_timeout` by default."""
        self.directory = directory
        self.nodes = {}
        self._stack = contextlib.ExitStack()
        self._running = {}
        self._numbers = itertools.count()
        self._loop = ReplicaEventLoop()
        self.addresses = [self.reserve_address() for _ in range(replica_count)]
        self.layout = setup.init_cluster(directory, dictionary, self.addresses, site_names=[])
        if site_timeout:
            setup.set_default_site_timeout(self.layout, site_timeout)
        self.admin = self.connect(read_credential(self.layout.get_credential_path("admin")))
        self.analyst = self.connect(read_credential(self.layout.get_credential_path("analyst")))
        context = create_client_context(self.admin.credential.authority_pem)
        self.http = self._stack.enter_context(httpx.Client(verify=context, trust_env=False, timeout=TIMEOUT))

    def __enter__(self):
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        for replica_id in self.layout.replica_urls:
            self.start_replica(replica_id)
        api.LIST_SITES.call(self.admin)
        return self

    def __exit__(self, *exception):
        for replica_id in list(self.nodes):
            self.stop_replica(replica_id)
        self.run_coroutine(self._loop.shutdown_default_executor())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
        self._stack.close()

    def reserve_address(self):
        return setup.ReplicaAddress(HOST, reserve_port(self._stack), reserve_port(self._stack))

    def start_replica(self, replica_id, cluster_directory=None):
        directory = setup.get_replica_directory(cluster_directory or self.directory, replica_id)
        self._running[replica_id] = run_node(directory, thread_count=1)
        self.nodes[replica_id] = self.run_coroutine(self._running[replica_id].__aenter__())

    def stop_replica(self, replica_id):
        del self.nodes[replica_id]
        self.run_coroutine(self._running.pop(replica_id).__aexit__(None, None, None))

    def find_leader_id(self):
        def find_leader():
            return [name for name, node in self.nodes.items() if node.store.log.get_leadership().term]

        return wait_until(find_leader)[0]

    def commit(self, command):
        self.run_coroutine(self.nodes[self.find_leader_id()].get_leader().writer.commit(command))

    def connect(self, credential, retry_timeout=60):
        """All connections share one witness, as the commands on an operator's machine do."""
        witness = open_witness(self.layout.get_credential_path("admin"), credential.cluster_id)
        connection = Connection(credential, retry_timeout, witness=witness)
        return self._stack.enter_context(contextlib.closing(connection))

    def connect_to(self, replica_id, retry_timeout=0):
        """Return an analyst's connection that starts at this replica."""
        url = self.nodes[replica_id].settings.address.url
        return self.connect(replace(self.analyst.credential, urls=(url,)), retry_timeout)

    def create_name(self, prefix):
        return f"{prefix}-{next(self._numbers):03d}"

    def invite(self, name, role="site"):
        token = create_token()
        api.INVITE_IDENTITY.call(self.admin, api.InviteRequest(hash_token(token), role), name=name)
        return replace(self.admin.credential, name=name, role=role, token=token)

    def submit_search(self, **settings):
        """Tests share the cluster, so an official search changes the official settings to its own."""
        search_id, changes_official = (
            self.create_name("search"),
            settings.get("kind", "official") == "official",
        )
        request = api.SearchRequest(**settings, changes_official=changes_official)
        api.SUBMIT_SEARCH.call(self.analyst, request, search_id=search_id)
        return search_id

    def get_status(self, search_id):
        return api.GET_SEARCH.call(self.analyst, search_id=search_id)

    def wait_for_state(self, search_id, state):
        def get_matching_status():
            status = self.get_status(search_id)
            assert status.state == state or status.state not in api.FINAL_SEARCH_STATES, status
            return status if status.state == state else None

        return wait_until(get_matching_status)

    def list_revoked_sites(self):
        """Return the exclusion that every later graph has for each revoked site, by name."""
        return {site.name: "revoked" for site in api.LIST_SITES.call(self.analyst) if site.state == "revoked"}

    def wait_for_graph(self, search_id):
        self.wait_for_state(search_id, "published")
        return api.GET_GRAPH.call(self.analyst, search_id=search_id).graph

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(TIMEOUT)
