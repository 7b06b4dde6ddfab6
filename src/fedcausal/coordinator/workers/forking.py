"""A worker's side of `ForkReader`. The child shares the loaded answers, tests and graph, without a copy."""

import gc
import os
import socket
import sys
import threading
import warnings

from fedcausal.coordinator.workers.channel import Channel
from fedcausal.protocol.errors import UnavailableError

# Below the replica's event loop, and above a search.
_NICENESS = 2


def fork_reader(channel: Channel, socket_path: str) -> bytes:
    """Return the child's id. The child returns an empty result, with its channel moved to `socket_path`."""
    try:
        with socket.socket(socket.AF_UNIX) as connection, warnings.catch_warnings():
            warnings.filterwarnings("ignore", ".*multi-threaded, use of fork", DeprecationWarning)
            connection.connect(socket_path)
            if pid := os.fork():
                threading.Thread(target=os.waitpid, args=(pid, 0), daemon=True).start()
                return str(pid).encode()
            channel.replace_connection(connection)
    except OSError as error:
        raise UnavailableError(f"a reader process cannot start: {error}") from error
    # A collection would write to every inherited object, and so copy its page.
    gc.freeze()
    os.nice(_NICENESS)
    threading.Thread(target=_exit_with_replica, daemon=True).start()
    return b""


def _exit_with_replica() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(0)
