"""Commands under what their caller provides: signal actions, pipes and descriptors."""

import os
import signal
import subprocess
import sys

from fedcausal.protocol.files import write_output

FORKING_PROGRAM = """
from fedcausal.cli import main
from fedcausal.runtime.forked_processes import ForkedMap

def run_app():
    with ForkedMap(abs, [-1, -2], 2) as results:
        print(results.collect_results())

main.run_app = run_app
main.main()
"""


def test_command_that_inherits_an_ignored_child_signal_ends():
    output = subprocess.check_output(
        [sys.executable, "-c", FORKING_PROGRAM],
        preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN),
        timeout=120,
    )
    assert output == b"[1, 2]\n"


def test_output_is_written_to_a_pipe_without_replacing_it(tmp_path):
    os.mkfifo(path := tmp_path / "graph.csv")
    with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as pipe:
        write_output(path, b"edges")
        assert path.is_fifo() and pipe.read() == b"edges"
