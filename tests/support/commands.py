"""Run the fedcausal command in this process, and start a small cluster for it."""

import contextlib
import io
import json
import signal
from typing import NamedTuple
from unittest import mock

from fedcausal.cli.main import run_app
from fedcausal.simulation.local_cluster import create_local_cluster
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.study import write_study


class CommandResult(NamedTuple):
    exit_code: int
    stdout: str
    stderr: str

    def decode_json(self):
        assert self.exit_code == 0, self.stderr
        return json.loads(self.stdout)


def run_command(*arguments):
    streams = [io.TextIOWrapper(io.BytesIO(), encoding="utf-8", write_through=True) for _ in range(2)]
    with (
        mock.patch.multiple(
            "sys", argv=["fedcausal", *map(str, arguments)], stdout=streams[0], stderr=streams[1]
        ),
        mock.patch.object(signal, "signal"),
    ):
        try:
            run_app()
        except SystemExit as stop:
            return CommandResult(stop.code or 0, *(stream.buffer.getvalue().decode() for stream in streams))


@contextlib.contextmanager
def start_small_cluster(directory, replica_count):
    scenario = get_scenario("demo", site_count=2, variable_count=10, total_row_count=300_000)
    write_study(directory / "study", generate_model(scenario, 3))
    study = open_study(directory / "study")
    with (
        create_local_cluster(study, 1, directory / "cluster", replica_count, thread_count=2) as cluster,
        cluster,
    ):
        yield cluster
