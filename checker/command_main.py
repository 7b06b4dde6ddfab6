"""Runs a `fedcausal` command over a run's impaired links: python -m checker.command_main RUN ARGUMENTS."""

import runpy
import sys
from pathlib import Path

from checker.injection import ImpairmentMonitor
from checker.link_relay import install_link_relays
from checker.plan import RunDirectory

if __name__ == "__main__":
    directory = RunDirectory(Path(sys.argv.pop(1)))
    monitor = ImpairmentMonitor(directory.impairments_path, "operator")
    install_link_relays(monitor, directory.read_plan().replica_endpoints)
    runpy.run_module("fedcausal.cli.main", run_name="__main__", alter_sys=True)
