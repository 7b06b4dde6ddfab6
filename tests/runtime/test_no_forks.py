import re
from pathlib import Path

import fedcausal

FORK_PATTERN = re.compile(r'os\.fork|preexec_fn|get_context\("fork"\)')


def test_no_module_forks_a_process_that_may_have_threads():
    """A child inherits the locks that other threads hold. These two fork from processes of their own."""
    root = Path(fedcausal.__file__).parent
    paths = sorted(path for path in root.rglob("*.py") if FORK_PATTERN.search(path.read_text()))
    assert paths == [root / "simulation" / "fork_server.py", root / "simulation" / "warm_up.py"]
