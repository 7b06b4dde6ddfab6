"""Replicas and sites as real processes, with the operator's commands and copies of the replicas' disks."""

import contextlib
import shutil

from msgspec.structs import replace

from fedcausal.client import Client
from fedcausal.coordinator.setup import read_replica_settings
from fedcausal.simulation.local_cluster import LocalCluster, create_local_cluster
from fedcausal.transport import credentials
from fedcausal.transport.connection import Connection
from testbed.coordinator_cluster import TIMEOUT, wait_until
from tests.support.system_studies import run_fedcausal


def publish_graph(client, search_id, **settings):
    client.submit_search(search_id=search_id, max_depth=0, **settings)
    client.wait_for_search(search_id)
    return client.get_graph(search_id)


def read_key_pair(node):
    return credentials.KeyPair(
        *((node.directory / name).read_text() for name in ("certificate.pem", "key.pem"))
    )


class Deployment:
    """No node runs until the test starts it."""

    def __init__(self, stack, directory, study, replica_count=3):
        self.directory, self._stack = directory, stack
        self.cluster = stack.enter_context(
            create_local_cluster(study, 0, directory / "cluster", replica_count, thread_count=1)
        )
        self.admin_path = self.cluster.get_credential_path("admin")
        stack.callback(lambda: [node.kill() for node in self.cluster.nodes])

    def start_replicas(self, *replica_ids):
        replica_ids = replica_ids or self.cluster.replicas
        for replica_id in replica_ids:
            self.cluster.replicas[replica_id].start()

        def are_voting():
            reports = self.cluster.get_health(5).values()
            voters = {item.replica_id for item in reports if item.has_quorum and item.role != "recovering"}
            return voters.issuperset(replica_ids)

        wait_until(are_voting)

    def kill_replicas(self, *replica_ids):
        for replica_id in replica_ids or self.cluster.replicas:
            self.cluster.replicas[replica_id].kill()

    def start_sites(self, *names):
        for name in names or self.cluster.sites:
            self.cluster.sites[name].start()

    def confirm_spending(self, *names):
        """Restart sites whose service did not run through a restore or an accepted rollback."""
        for node in map(self.cluster.sites.get, names or self.cluster.sites):
            node.kill()
            run_fedcausal("site", "confirm-spending", node.directory, "--yes")
            node.start()

    def copy_disks(self, source_name, target_name):
        """Restart every replica. Its own disk is named "data"."""
        self.kill_replicas()
        for node in self.cluster.replicas.values():
            shutil.rmtree(node.directory / target_name, ignore_errors=True)
            shutil.copytree(node.directory / source_name, node.directory / target_name)
        self.start_replicas()

    def restore_backup(self, backup_directory):
        """Replace the replicas, and reinstate the analyst and the sites."""
        self.kill_replicas()
        addresses = [read_replica_settings(node.directory).address for node in self.cluster.replicas.values()]
        options = [f"--replica={item.host}:{item.api_port}:{item.peer_port}" for item in addresses]
        directory = self.directory / "restored"
        run_fedcausal(
            "cluster", "restore", backup_directory, self.cluster.directory, "-o", directory, *options
        )
        restored = LocalCluster(directory, thread_count=1)
        self.cluster.replicas, self.admin_path = (
            restored.replicas,
            restored.get_credential_path("restore-admin"),
        )
        self.start_replicas()
        self.run_operator_command("reinstate", "analyst", *self.cluster.sites)

    def run_operator_command(self, *arguments, exit_code=0):
        """Return the output without its line breaks."""
        result = run_fedcausal("cluster", *arguments, "-c", self.admin_path, exit_code=exit_code)
        return " ".join((result.stdout + result.stderr).split())

    def create_client(self, retry_timeout=TIMEOUT):
        """Return a client that has seen no position yet."""
        return self._stack.enter_context(Client(self.cluster.read_credential(), retry_timeout))

    def connect(self, name="analyst", witness=None, replica_id=None, retry_timeout=TIMEOUT):
        credential = self.cluster.read_credential(name)
        if replica_id:
            address = read_replica_settings(self.cluster.replicas[replica_id].directory).address
            credential = replace(credential, urls=(address.url,))
        connection = Connection(credential, retry_timeout, witness=witness)
        return self._stack.enter_context(contextlib.closing(connection))
