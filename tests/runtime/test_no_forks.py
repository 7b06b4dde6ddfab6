import re
from pathlib import Path

import fedcausal

FORK_PATTERN = re.compile(r'os\.fork|preexec_fn|get_context\("fork"\)')


def test_no_module_forks_a_process_that_may_have_threads():
    """A child inherits the locks that other threads hold. `warm_up` forks from a process of its own."""
    root = Path(fedcausal.__file__).parent
    paths = [path for path in root.rglob("*.py") if FORK_PATTERN.search(path.read_text())]
    assert paths == [root / "simulation" / "warm_up.py"]
