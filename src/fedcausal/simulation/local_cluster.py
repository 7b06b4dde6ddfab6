"""Coordinator replicas and sites as processes on this machine, over TLS sockets on the loopback interface."""

import contextlib
import fcntl
import math
import secrets
import shutil
import socket
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import msgspec

from fedcausal.api import endpoints as api
from fedcausal.coordinator.setup import ReplicaAddress, init_cluster, set_default_site_timeout
from fedcausal.coordinator.sites.dispatch import PROGRESS_TIMEOUT
from fedcausal.protocol.errors import FedcausalError, InputError
from fedcausal.runtime.cores import count_usable_cores
from fedcausal.simulation.forked_process import ForkServer
from fedcausal.simulation.local_study import LocalStudy, derive_site_secret
from fedcausal.simulation.node import LOOPBACK_HOST, Node, build_node_environment, bypass_proxy
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.storage.directory import SiteDirectory
from fedcausal.transport.connection import Credential, read_credential
from fedcausal.transport.credentials import create_client_context

# Below every usual ephemeral range, so that no outgoing connection takes the port of a stopped replica.
_PORTS = range(10000, 16000)


class LocalCluster:
    """The nodes of a directory that `init_cluster` wrote. As a context manager, it starts and kills them."""

    def __init__(
        self,
        directory: Path,
        study: LocalStudy | None = None,
        seed: int | None = None,
        thread_count: int | None = None,
    ) -> None:
        """With `study`, each of its sites gets a process too. `seed` derives the secrets of new sites."""
        self.directory = directory
        self._thread_count = thread_count or count_usable_cores()
        replica_directories = sorted(path for path in directory.glob("replicas/*") if path.is_dir())
        if not replica_directories:
            raise InputError(f"{directory} has no replicas; run `fedcausal cluster init` first")
        (directory / "logs").mkdir(exist_ok=True)
        self.replicas = {path.name: self._create_replica(path) for path in replica_directories}
        self._site_paths = study.site_paths if study else {}
        self._site_sizes = {name: _measure_size(path) for name, path in self._site_paths.items()}
        self.sites = self._create_sites(study, seed) if study else {}
        # A caller can provide one that it has started earlier. The cluster closes it.
        self.fork_server: ForkServer | None = None

    def __enter__(self) -> "LocalCluster":
        self._lock_file = open(self.directory / ".up.lock", "w")
        try:
            fcntl.flock(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self._lock_file.close()
            raise InputError(f"the cluster in {self.directory} is already running") from None
        bypass_proxy()
        try:
            if self.sites and not self.fork_server:
                self.fork_server = ForkServer(
                    self.directory / "logs" / "fork-server.log", build_node_environment()
                )
            for node in self.replicas.values():
                node.start()
            # The largest sites take longest.
            for name in sorted(self.sites, key=lambda name: -self._site_sizes.get(name, 0)):
                self.sites[name].start(self.fork_server)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        if self.fork_server:
            self.fork_server.close()
            self.fork_server = None
        # The kernel takes about 50 ms to free one process's memory.
        with ThreadPoolExecutor(len(self.nodes)) as pool:
            list(pool.map(Node.kill, self.nodes))
        self._lock_file.close()

    @property
    def nodes(self) -> list[Node]:
        return [*self.replicas.values(), *self.sites.values()]

    @contextlib.contextmanager
    def discard_sites(self) -> Iterator[None]:
        """Kill the sites and remove their directories, in the background until the context ends."""

        def discard_site(node: Node) -> None:
            node.kill()
            shutil.rmtree(node.directory, ignore_errors=True)

        with ThreadPoolExecutor() as pool:
            pool.map(discard_site, self.sites.values())
            yield

    def get_credential_path(self, name: str = "analyst") -> Path:
        return self.directory / "credentials" / f"{name}.json"

    def read_credential(self, name: str = "analyst") -> Credential:
        return read_credential(self.get_credential_path(name))

    def list_outdated_sites(self) -> list[str]:
        """Return the sites whose files were modified after their last snapshot."""
        names = []
        for name, data_path in self._site_paths.items():
            directory = SiteDirectory(self.sites[name].directory)
            modified_at = max((file.stat().st_mtime for file in _list_files(data_path)), default=0)
            if (
                directory.read_config().newest_snapshot
                and modified_at > directory.cohorts_directory.stat().st_mtime
            ):
                names.append(name)
        return names

    def check_nodes(self) -> None:
        """Raise if a node has exited by itself, with the error that it printed."""
        for node in self.nodes:
            if (exit_code := node.get_exit_code()) is not None:
                role = "site" if node.name in self.sites else "replica"
                tail = node.read_log_tail()
                if exit_code == InputError.exit_code:
                    raise InputError(f"{role} {node.name}: {tail.rpartition('Error: ')[2]}")
                raise FedcausalError(f"{role} {node.name} exited with code {exit_code}:\n{tail}")

    def get_health(self, timeout: float = 0.5) -> dict[str, api.Health]:
        """Return the health of each replica that responds, by replica id."""
        credential = self.read_credential()
        context = create_client_context(credential.authority_pem)
        reports = []
        with httpx.Client(verify=context, timeout=timeout, trust_env=False) as client:
            for url in credential.urls:
                with contextlib.suppress(httpx.TransportError, msgspec.DecodeError):
                    response = client.get(url + api.GET_HEALTH.path)
                    reports.append(msgspec.json.decode(response.content, type=api.Health))
        return {health.replica_id: health for health in reports}

    def find_leader(self) -> Node | None:
        leader_ids = [name for name, health in self.get_health().items() if health.role == "leader"]
        return self.replicas[leader_ids[0]] if leader_ids else None

    def _create_replica(self, path: Path) -> Node:
        arguments = ["fedcausal.cli.main", "coordinator", "serve", path, "--threads", self._thread_count]
        return Node(path.name, path, arguments, self.directory / "logs" / f"{path.name}.log")

    def _create_sites(self, study: LocalStudy, seed: int | None) -> dict[str, Node]:
        sizes, nodes = self._site_sizes, {}
        for name, data_path in study.site_paths.items():
            path, invitation_path = self.directory / "sites" / name, self.get_credential_path(name)
            if not invitation_path.exists():
                raise InputError(
                    f"site {name!r} of the study has no invitation; start the cluster without --study, and "
                    f"write {invitation_path} with `fedcausal cluster invite`"
                )
            enrol_site(
                path, self.read_credential(name), None if seed is None else derive_site_secret(seed, name)
            )
            # Twice the site's share of the cores, because small sites finish early.
            share = 2 * sizes[name] / max(1, sum(sizes.values()))
            thread_count = min(self._thread_count, max(1, math.ceil(share * self._thread_count)))
            arguments = ["fedcausal.site.launch", path, data_path]
            options = ["--dictionary", study.dictionary_path, "--threads", thread_count]
            if population := study.dictionary.population:
                options += ["--population", msgspec.json.encode(population).decode()]
            nodes[name] = Node(
                name, path, [*arguments, *options], self.directory / "logs" / f"site-{name}.log"
            )
        return nodes


@contextlib.contextmanager
def create_local_cluster(
    study: LocalStudy,
    seed: int | None = None,
    directory: Path | None = None,
    replica_count: int = 3,
    thread_count: int | None = None,
    awaits_sites: bool = True,
) -> Iterator[LocalCluster]:
    """Initialize a cluster on free ports, not started yet. Without `directory`, its state is temporary.

    With `awaits_sites`, no plan is derived without a disconnected site, so `seed` determines the graph.
    """
    with contextlib.ExitStack() as stack:
        if directory is None:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedcausal-")))
            stack.callback(_remove_node_directories, directory)
        addresses = [
            ReplicaAddress(LOOPBACK_HOST, reserve_port(stack), reserve_port(stack))
            for _ in range(replica_count)
        ]
        layout = init_cluster(directory, study.dictionary, addresses, list(study.site_paths))
        if awaits_sites:
            set_default_site_timeout(layout, PROGRESS_TIMEOUT)
        yield LocalCluster(directory.resolve(), study, seed, thread_count)


def reserve_port(stack: contextlib.ExitStack) -> int:
    """Return a free TCP port. The UDP port of the same number is held as a lock against other clusters."""
    for _ in _PORTS:
        port = secrets.choice(_PORTS)
        with contextlib.ExitStack() as attempt, contextlib.suppress(OSError), socket.socket() as probe:
            attempt.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((LOOPBACK_HOST, port))
            probe.bind((LOOPBACK_HOST, port))
            stack.push(attempt.pop_all())
            return port
    raise FedcausalError(f"no port from {_PORTS.start} to {_PORTS.stop - 1} is free on {LOOPBACK_HOST}")


def _remove_node_directories(directory: Path) -> None:
    """Frozen cohorts take gigabytes, which threads remove faster than `TemporaryDirectory` does."""
    with ThreadPoolExecutor() as pool:
        for path in [*directory.glob("sites/*"), *directory.glob("replicas/*")]:
            pool.submit(shutil.rmtree, path, ignore_errors=True)


def _measure_size(path: Path) -> int:
    return sum(file.stat().st_size for file in _list_files(path))


def _list_files(path: Path) -> list[Path]:
    return list(path.rglob("*")) if path.is_dir() else [path]
