"""A command that forks never ends if its parent ignores SIGCHLD. It needs 2 cores.

The control's parent has the default action.
"""

import signal
import subprocess

from database_harness import run_script


def reproduce_bug(site, is_control):
    sizes = ["--variables", "130", "--sites", "3", "--rows", "300000"]
    site.require_command("simulate", "study", "--scenario", "consortium", *sizes)
    try:
        subprocess.run(
            [site.executable, "reference", "study", "--output", "results", "--seed", "5"],
            cwd=site.directory,
            preexec_fn=lambda: signal.signal(
                signal.SIGCHLD, signal.SIG_DFL if is_control else signal.SIG_IGN
            ),
            capture_output=True,
            timeout=120,
            check=True,
        )
    except subprocess.TimeoutExpired:
        return ["`reference` has not ended after 120 s"]
    return []


run_script(reproduce_bug)
