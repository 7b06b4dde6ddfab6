"""A worker's side of `ForkReader`. The child shares the loaded answers, tests and graph, without a copy."""

import gc
import os
import select
import socket
import threading
import warnings
from collections.abc import Callable

from fedcausal.coordinator.workers.channel import Channel
from fedcausal.coordinator.workers.messages import ForkReader, Success
from fedcausal.protocol.errors import UnavailableError


def fork_worker(channel: Channel, task: ForkReader, serve_channel: Callable[[], None]) -> bytes:
    """Return the child's id. The child moves `channel` to the task's socket, ends the task, and serves."""
    try:
        with socket.socket(socket.AF_UNIX) as connection, warnings.catch_warnings():
            warnings.filterwarnings("ignore", ".*multi-threaded, use of fork", DeprecationWarning)
            connection.connect(task.socket_path)
            if pid := os.fork():
                threading.Thread(target=os.waitpid, args=(pid, 0), daemon=True).start()
                return str(pid).encode()
            descriptor = channel.replace_connection(connection)
    except OSError as error:
        raise UnavailableError(f"a worker process cannot fork: {error}") from error
    try:
        # A collection would write to every inherited object, and so copy its page.
        gc.freeze()
        os.nice(task.niceness)
        threading.Thread(target=_exit_with_connection, args=(descriptor,), daemon=True).start()
        channel.send_message(Success())
        serve_channel()
    finally:
        os._exit(0)


def _exit_with_connection(descriptor: int) -> None:
    """The child outlives its parent, but not the replica."""
    poller = select.poll()
    poller.register(descriptor, select.POLLHUP)
    poller.poll()
    os._exit(0)
