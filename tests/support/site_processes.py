"""One replica and one site, each a process, operated through the commands of the manual."""

import shutil
from contextlib import ExitStack, closing

from fedcausal.api import endpoints as api
from fedcausal.client import Client
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster
from fedcausal.simulation.local_cluster import LocalCluster, reserve_port
from fedcausal.simulation.node import Node
from fedcausal.transport.connection import Connection
from testbed.calendar import simulate_calendar
from testbed.coordinator_cluster import TIMEOUT, wait_until
from tests.support.commands import run_command
from tests.support.site_harness import DICTIONARY, SECRET


class SiteDeployment(ExitStack):
    """The site "north" is enrolled with a fixed secret and `checkpoint_path`, and has no snapshot yet."""

    def __init__(self, directory):
        super().__init__()
        self.directory, self.site_path = directory, directory / "site"
        self.checkpoint_path, self.secret_path = directory / "checkpoint.json", directory / "secret"
        directory.mkdir(exist_ok=True)
        self.enter_context(simulate_calendar(directory / "date"))
        self._address = ReplicaAddress("127.0.0.1", reserve_port(self), reserve_port(self))
        init_cluster(directory / "cluster", DICTIONARY, [self._address], ["north"])
        self.cluster = self.enter_context(LocalCluster(directory / "cluster", thread_count=1))
        self.invitation_path = self.cluster.get_credential_path("north")
        self.client = self.enter_context(Client(self.cluster.get_credential_path(), retry_timeout=TIMEOUT))
        self.service = self.create_service(self.site_path)
        self.secret_path.write_text(SECRET.hex())
        self.enrol_site("--checkpoint", self.checkpoint_path)
        self.get_site_status()

    def create_service(self, site_path):
        arguments = ["fedcausal.cli.main", "site", "serve", site_path, "--threads", 1]
        node = Node("north", site_path, arguments, site_path.with_suffix(".log"))
        self.callback(node.kill)
        return node

    def run_steward_command(self, name, *arguments, exit_code=0):
        """Return the output, with single spaces."""
        result = run_command("site", name, self.site_path, *arguments)
        output = " ".join(f"{result.stdout} {result.stderr}".split())
        assert result.exit_code == exit_code, output
        return output

    def enrol_site(self, *options):
        return self.run_steward_command("enrol", self.invitation_path, "--secret", self.secret_path, *options)

    def get_site_status(self):
        return self.client.list_sites()[0]

    def start_service(self, service=None, event="offer_published"):
        """Return the log once it has `event`, or once the service has exited."""
        service = service or self.service
        service.kill()
        service.log_path.write_text("")
        service.start()
        wait_until(lambda: service.get_exit_code() is not None or event in service.read_log_tail())
        return " ".join(service.read_log_tail().split())

    def run_search(self, **settings):
        """Return the search's status once it is published or paused. A paused one is cancelled."""

        def get_final_status():
            status = self.client.get_search(search_id)
            return status if status.state in (*api.FINAL_SEARCH_STATES, "paused") else None

        search_id = self.client.submit_search(max_depth=0, **settings).search_id
        if (status := wait_until(get_final_status)).state == "paused":
            self.client.cancel_search(search_id)
        return status

    def back_up_site(self):
        self.service.kill()
        shutil.copytree(self.site_path, self.directory / "site-backup")
        shutil.copy(self.checkpoint_path, self.directory / "checkpoint-backup")

    def restore_site(self, restores_checkpoint=False):
        self.service.kill()
        shutil.rmtree(self.site_path)
        shutil.copytree(self.directory / "site-backup", self.site_path)
        if restores_checkpoint:
            shutil.copy(self.directory / "checkpoint-backup", self.checkpoint_path)

    def stop_replica(self):
        self.cluster.replicas["replica-1"].kill()

    def start_replica(self):
        self.cluster.replicas["replica-1"].start()
        self.get_site_status()

    def back_up_cluster(self):
        arguments = (
            self.directory / "cluster-backup",
            "--credential",
            self.cluster.get_credential_path("admin"),
        )
        assert run_command("cluster", "backup", *arguments).exit_code == 0

    def restore_cluster(self):
        self.stop_replica()
        address, output_directory = self._address, self.directory / "restored"
        options = "-o", output_directory, f"--replica={address.host}:{address.api_port}:{address.peer_port}"
        result = run_command(
            "cluster", "restore", self.directory / "cluster-backup", self.cluster.directory, *options
        )
        assert result.exit_code == 0, result.stderr
        self.cluster = self.enter_context(LocalCluster(output_directory, thread_count=1))
        with closing(Connection(self.cluster.read_credential("restore-admin"), TIMEOUT)) as connection:
            for name in ("analyst", "north"):
                api.REINSTATE_IDENTITY.call(connection, name=name)
