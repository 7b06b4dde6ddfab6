"""`reference --roster-from results --output results` deletes results/evidence.zip, a run's only copy.

The control writes to another directory.
"""

import subprocess
import tempfile
from pathlib import Path

from harness import ENVIRONMENT, EXECUTABLE, IS_CONTROL, run_scenario


def check_reference():
    with tempfile.TemporaryDirectory() as directory:

        def run_command(*arguments, check=True):
            options = {"cwd": directory, "capture_output": True, "text": True, "timeout": 170}
            return subprocess.run([EXECUTABLE, *arguments], env=ENVIRONMENT, check=check, **options)

        run_command("simulate", "study", "--variables", "6", "--sites", "2", "--rows", "20000")
        run_command("run", "study", "--output", "results")
        run_command("verify", "results")
        output = "pooled" if IS_CONTROL else "results"
        result = run_command("reference", "study", "--roster-from", "results", "-o", output, check=IS_CONTROL)
        is_deleted = not Path(directory, "results/evidence.zip").exists()
        return (
            is_deleted,
            f"exit code {result.returncode}; evidence.zip is {'deleted' if is_deleted else 'kept'}",
        )


run_scenario(check_reference)
