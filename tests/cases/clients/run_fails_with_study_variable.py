"""With FEDCAUSAL_STUDY set, `fedcausal run` asks its own temporary cluster for that study, and fails.

The control leaves the variable unset.
"""

import subprocess
import tempfile

from harness import ENVIRONMENT, EXECUTABLE, IS_CONTROL, run_scenario


def check_run():
    with tempfile.TemporaryDirectory() as directory:
        options = {"cwd": directory, "capture_output": True, "text": True, "timeout": 170}
        arguments = "simulate", "study", "--variables", "6", "--sites", "2", "--rows", "20000"
        subprocess.run([EXECUTABLE, *arguments], env=ENVIRONMENT, check=True, **options)
        environment = ENVIRONMENT | ({} if IS_CONTROL else {"FEDCAUSAL_STUDY": "renal"})
        result = subprocess.run([EXECUTABLE, "run", "study", "-o", "results"], env=environment, **options)
        if result.returncode and "renal" not in result.stderr:
            raise RuntimeError(f"run exited with {result.returncode}: {result.stderr}")
        return bool(result.returncode), f"exit code {result.returncode}: {result.stderr.splitlines()[-1]}"


run_scenario(check_run)
