"""One supervised process of the local cluster."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import urllib.request
from collections.abc import Sequence
from pathlib import Path

from fedcausal.simulation.forked_process import ForkedProcess, ForkServer

LOOPBACK_HOST = "127.0.0.1"
_LOG_TAIL_SIZE = 4000
_COMMAND_PREFIX = (sys.executable, "-P", "-m", "fedcausal.simulation.node_main")


def bypass_proxy() -> None:
    """An outbound proxy cannot reach this machine's loopback interface."""
    hosts = urllib.request.getproxies().get("no", "")
    if hosts != "*" and LOOPBACK_HOST not in hosts.split(","):
        os.environ["no_proxy"] = f"{hosts},{LOOPBACK_HOST}".lstrip(",")


def build_node_environment() -> dict[str, str]:
    bypass_proxy()
    # Every parallel pass has its own threads, so idle BLAS threads would only slow the start.
    return os.environ | {"OPENBLAS_NUM_THREADS": "1"}


class Node:
    """The process and its children form a process group, which every signal goes to. Thread-safe."""

    def __init__(self, name: str, directory: Path, arguments: Sequence[object], log_path: Path) -> None:
        """`arguments` are a Python module and its command line."""
        self.name = name
        self.directory = directory
        self.log_path = log_path
        self._command = [*_COMMAND_PREFIX, *map(str, arguments)]
        self._process: subprocess.Popen[bytes] | ForkedProcess | None = None
        self._lock = threading.Lock()

    def start(self, fork_server: ForkServer | None = None) -> None:
        """Do nothing if the node is started."""
        environment = build_node_environment()
        with self._lock, self.log_path.open("ab") as log:
            if fork_server and not self._process:
                self._process = fork_server.fork_node(self._command[len(_COMMAND_PREFIX) :], self.log_path)
            self._process = self._process or subprocess.Popen(
                self._command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment, process_group=0
            )

    def kill(self) -> None:
        with self._lock:
            self._send_signal(signal.SIGKILL)
            if self._process is not None:
                self._process.communicate()
            self._process = None

    def pause(self) -> None:
        with self._lock:
            self._send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        with self._lock:
            self._send_signal(signal.SIGCONT)

    def get_pid(self) -> int | None:
        with self._lock:
            return self._process.pid if self._process else None

    def get_exit_code(self) -> int | None:
        """Return None unless the process has exited by itself."""
        with self._lock:
            return self._process.poll() if self._process else None

    def read_log_tail(self) -> str:
        return self.log_path.read_bytes()[-_LOG_TAIL_SIZE:].decode(errors="replace").strip()

    def _send_signal(self, signal_number: int) -> None:
        if isinstance(self._process, ForkedProcess):
            # The server reaps a node at once, and another process may then get its id.
            self._process.poll()
        if self._process is not None and self._process.returncode is None:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(self._process.pid, signal_number)
