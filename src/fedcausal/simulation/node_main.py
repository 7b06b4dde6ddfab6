"""Runs a module as a node of the local cluster, and exits when the supervisor does.

Usage: python -m fedcausal.simulation.node_main MODULE [arguments]
"""

import contextlib
import os
import runpy
import signal
import sys
import threading


def _exit_with_supervisor() -> None:
    # The supervisor holds the only write end of standard input, and never writes.
    with contextlib.suppress(ConnectionError):
        os.read(0, 1)
    os.killpg(os.getpid(), signal.SIGKILL)


def run_node(arguments: list[str]) -> None:
    threading.Thread(target=_exit_with_supervisor, daemon=True).start()
    sys.argv = arguments
    runpy.run_module(arguments[0], run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    run_node(sys.argv[1:])
