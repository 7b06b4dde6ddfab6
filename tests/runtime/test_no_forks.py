import re
from pathlib import Path

import fedcausal

FORK_PATTERN = re.compile(r'os\.fork|preexec_fn|get_context\("fork"\)')


def test_no_module_forks_a_process_that_may_have_threads():
    """A child inherits the locks that other threads hold. The fork server is a process of its own.

    `ForkedMap` computes the items of a deadlocked child again, which test_forked_processes.py checks.
    `ReaderPool` repeats the read of a child that does not run, which test_serving_reads.py checks.
    """
    root = Path(fedcausal.__file__).parent
    paths = sorted(path for path in root.rglob("*.py") if FORK_PATTERN.search(path.read_text()))
    expected = [
        "coordinator/workers/forking.py",
        "runtime/forked_processes.py",
        "simulation/fork_server.py",
    ]
    assert paths == [root / name for name in expected]
