"""Runs a module as a node of the local cluster, and exits when the supervisor does.

Usage: python -m fedcausal.simulation.node_main MODULE [arguments]
"""

import os
import runpy
import signal
import sys
import threading


def _exit_with_supervisor() -> None:
    # The supervisor holds the only write end of standard input, and never writes.
    os.read(0, 1)
    os.killpg(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    threading.Thread(target=_exit_with_supervisor, daemon=True).start()
    del sys.argv[0]
    runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
