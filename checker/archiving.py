"""Runs `fedcausal cluster archive` again and again, while analysts write and nodes fail."""

import random
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from checker.history import Report
from checker.operations import run_command
from checker.supervisor import Supervisor

_COMMAND_TIMEOUT = 300.0
_COMMAND_INTERVAL = 2.0


@contextmanager
def archive_continuously(supervisor: Supervisor) -> Iterator[None]:
    """Half of the commands are killed after some seconds. The last one runs after the faults have ended."""
    directory, stop_requested = supervisor.directory, threading.Event()
    generator = random.Random(f"{supervisor.plan.seed} archives")
    copied_ids: set[str] = set()

    def run_archive(timeout: float) -> None:
        arguments = "cluster", "archive", directory.archive_directory, "--before", "2999-01-01"
        try:
            run_command(directory, *arguments, should_check=False, timeout=timeout)
        finally:
            for path in directory.archive_directory.glob("[!.]*/evidence.zip"):
                if (search_id := path.parent.name) not in copied_ids:
                    copied_ids.add(search_id)
                    report = Report("archived_copy", search_id, path.stat().st_mtime, time.time(), "")
                    supervisor.recorder.record_event(report)

    def repeat_archive() -> None:
        while not stop_requested.wait(_COMMAND_INTERVAL):
            if generator.random() < 0.5:
                run_archive(_COMMAND_TIMEOUT)
            else:
                with suppress(subprocess.TimeoutExpired):
                    run_archive(generator.uniform(2, 8))

    with ThreadPoolExecutor(1) as executor:
        loop = executor.submit(repeat_archive)
        try:
            yield
        finally:
            stop_requested.set()
        supervisor.end_faults()
        supervisor.run_concurrently(loop.result)
    supervisor.run_concurrently(lambda: run_archive(_COMMAND_TIMEOUT))
