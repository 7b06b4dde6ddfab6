import re
from pathlib import Path

import fedcausal


def test_no_module_forks_a_process_that_may_have_threads():
    """A child inherits the locks that other threads hold. `warm_up` forks from a process of its own."""
    root, pattern = (
        Path(fedcausal.__file__).parent,
        r"os\.fork|multiprocessing|ProcessPoolExecutor|preexec_fn",
    )
    paths = {
        str(path.relative_to(root)) for path in root.rglob("*.py") if re.search(pattern, path.read_text())
    }
    assert paths == {"simulation/warm_up.py"}
