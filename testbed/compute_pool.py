"""A compute pool as real processes, beside a `LocalCluster`."""

import shutil

from fedcausal.api import endpoints as api
from fedcausal.coordinator.setup import read_authority
from fedcausal.coordinator.workers.remote.credential import POOL_DIRECTORY_NAME, create_pool_credential
from fedcausal.simulation.local_cluster import reserve_port
from fedcausal.simulation.node import Node
from fedcausal.transport.connection import Connection
from testbed.coordinator_cluster import wait_until


class LocalPool:
    """`stack` kills its processes."""

    def __init__(self, stack, cluster):
        self._stack, self._cluster = stack, cluster
        self.directory = cluster.directory / "pool"
        authority = read_authority(cluster.directory)
        create_pool_credential(authority, self.directory, "127.0.0.1", reserve_port(stack), replica_port=0)
        for node in cluster.replicas.values():
            shutil.copytree(self.directory, node.directory / POOL_DIRECTORY_NAME)
        self._admin = Connection(cluster.read_credential("admin"), 120)
        stack.callback(self._admin.close)
        self.scheduler = self._start_node("scheduler", "scheduler")

    def start_machine(self, name, thread_count=1):
        return self._start_node(name, "worker", "--name", name, "--threads", thread_count)

    def get_cache_directory(self, name):
        return self._cluster.directory / "temporary" / name

    def get_status(self):
        return api.GET_CLUSTER.call(self._admin)

    def wait_for_machines(self, *names):
        wait_until(lambda: self.get_status().compute_slots.keys() == set(names))

    def _start_node(self, name, command, *options):
        cache_directory = self.get_cache_directory(name)
        cache_directory.mkdir(parents=True, exist_ok=True)
        if command == "worker":
            options = (*options, "--cache-directory", cache_directory)
        arguments = ["fedcausal.cli.main", "compute", command, self.directory, *options]
        node = Node(name, self.directory, arguments, self._cluster.directory / "logs" / f"{name}.log")
        self._stack.callback(node.kill)
        node.start()
        return node
