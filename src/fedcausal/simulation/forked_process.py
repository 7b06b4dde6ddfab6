"""The supervisor's side of `fork_server.py`."""

import json
import os
import select
import signal
import socket
import subprocess
import sys
from collections.abc import Mapping, Sequence
from contextlib import nullcontext, suppress
from pathlib import Path


class ForkedProcess:
    """The part of `subprocess.Popen` that a `Node` uses."""

    def __init__(self, connection: socket.socket) -> None:
        self.returncode: int | None = None
        self._connection = connection
        self._pid: int | None = None

    @property
    def pid(self) -> int:
        """Wait for the fork. Raise ProcessLookupError if the server has exited without it."""
        if self._pid is None and self.returncode is None:
            self._read_number()
        if self._pid is None:
            raise ProcessLookupError("the fork server exited before it started the node")
        return self._pid

    def poll(self) -> int | None:
        poller = select.poll()
        poller.register(self._connection, select.POLLIN)
        while self.returncode is None and poller.poll(0):
            self._read_number()
        return self.returncode

    def communicate(self) -> None:
        while self.returncode is None:
            self._read_number()
        self._connection.close()

    def _read_number(self) -> None:
        """The node holds the socket too, so an end of file means that it and the server have exited."""
        line = b""
        with suppress(ConnectionError):
            while not line.endswith(b"\n") and (byte := self._connection.recv(1)):
                line += byte
        if not line:
            self.returncode = -signal.SIGKILL
        elif self._pid is None and int(line) > 1:
            self._pid = int(line)
        else:
            self.returncode = int(line)


class ForkServer:
    def __init__(self, log_path: Path | None, environment: Mapping[str, str]) -> None:
        """Without `log_path`, an error of the server goes to this process's standard error."""
        self._requests, server_end = socket.socketpair()
        command = [sys.executable, "-P", "-m", "fedcausal.simulation.fork_server", str(server_end.fileno())]
        with server_end, log_path.open("ab") if log_path else nullcontext() as log:
            self._process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
                pass_fds=[server_end.fileno()],
                process_group=0,
            )

    def fork_node(self, arguments: Sequence[str], log_path: Path) -> ForkedProcess | None:
        """Return without waiting for the server's imports, or None if the server has exited."""
        connection, node_end = socket.socketpair()
        try:
            with node_end:
                connection.sendall(json.dumps([os.fspath(log_path.absolute()), *arguments]).encode() + b"\n")
                socket.send_fds(self._requests, [b"\0"], [node_end.fileno()])
        except OSError:
            connection.close()
            return None
        return ForkedProcess(connection)

    def close(self) -> None:
        """The nodes keep running, but their exit codes are lost."""
        self._process.kill()
        self._process.wait()
        self._requests.close()
