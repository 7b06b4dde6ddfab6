"""Forks the local cluster's sites from one process, so that they share the time and memory of its imports.

Usage: python -m fedcausal.simulation.fork_server SOCKET_DESCRIPTOR

Each request on that socket is the descriptor of a node's own socket. There the supervisor sends one JSON line
with the log's path and the arguments, and this server replies with the process id and later the exit code.
"""

import gc
import json
import os
import select
import signal
import socket
import sys
from contextlib import suppress

from fedcausal.simulation.node_main import run_node


def load_site_modules() -> None:
    """This takes 1.3 s and 200 MB. A site then loads its cached kernels in 0.1 s."""
    gc.disable()
    import numba

    import fedcausal.site.lifecycle.snapshots
    import fedcausal.site.service.startup  # noqa: F401

    # numba initializes its compiler at the first compilation, and needs it to load a kernel too.
    numba.njit(lambda: 0)()
    # A collection in a site would otherwise write to every shared page.
    gc.freeze()
    gc.enable()


def serve_requests(requests: socket.socket) -> tuple[int, bytes]:
    """Return only in a forked child, with the descriptor of its socket and its request."""
    wakeup_reader, wakeup_writer = socket.socketpair()
    wakeup_writer.setblocking(False)
    signal.set_wakeup_fd(wakeup_writer.fileno())
    signal.signal(signal.SIGCHLD, lambda *_: None)
    connections: dict[int, socket.socket] = {}
    while True:
        readable = select.select([requests, wakeup_reader], [], [])[0]
        if wakeup_reader in readable:
            wakeup_reader.recv(4096)
            while connections and (result := os.waitpid(-1, os.WNOHANG))[0]:
                with connections.pop(result[0]) as connection, suppress(OSError):
                    connection.sendall(b"%d\n" % os.waitstatus_to_exitcode(result[1]))
        if requests in readable:
            if not (descriptors := socket.recv_fds(requests, 1, 1)[1]):
                sys.exit()
            connection = socket.socket(fileno=descriptors[0])
            with connection.makefile("rb") as reader:
                request = reader.readline()
            if not (pid := os.fork()):
                signal.set_wakeup_fd(-1)
                signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                for inherited in (requests, wakeup_reader, wakeup_writer, *connections.values()):
                    inherited.close()
                return connection.detach(), request
            connections[pid] = connection


def _become_node(descriptor: int, request: bytes) -> None:
    log_path, *arguments = json.loads(request)
    os.setpgid(0, 0)
    # Only now can the supervisor signal the group.
    os.write(descriptor, b"%d\n" % os.getpid())
    os.dup2(descriptor, 0)
    os.close(descriptor)
    with open(log_path, "ab") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    run_node(arguments)


if __name__ == "__main__":
    load_site_modules()
    _become_node(*serve_requests(socket.socket(fileno=int(sys.argv[1]))))
