"""Small simulated studies, and the fedcausal command as a subprocess."""

import subprocess
import sys

import msgspec

from fedcausal.api.site_messages import LedgerEntry
from fedcausal.privacy.ledger import read_entries
from fedcausal.protocol.graph_document import decode_graph
from fedcausal.simulation.synthetic.model import generate_model
from fedcausal.simulation.synthetic.scenarios import get_scenario
from fedcausal.simulation.synthetic.study import write_study
from fedcausal.site.storage.directory import SiteDirectory

COMMAND = [sys.executable, "-m", "fedcausal.cli.main"]


def create_study(directory, scenario="demo", seed=0, site_count=3, variable_count=10, row_count=150_000):
    sizes = {"site_count": site_count, "variable_count": variable_count, "total_row_count": row_count}
    write_study(directory, generate_model(get_scenario(scenario, **sizes), seed), thread_count=2)
    return directory


def run_fedcausal(*arguments, exit_code=0):
    result = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == exit_code, result.stdout + result.stderr
    return result


def read_graph(output_directory):
    return decode_graph((output_directory / "graph.json").read_bytes())


def list_charges(site_directory):
    """Return the cohort and query of each charge in the site's own ledger."""
    return [
        (charge.cohort_id, charge.query_id)
        for entry in read_entries(SiteDirectory(site_directory).ledger_path)
        for charge in msgspec.msgpack.decode(entry.content, type=LedgerEntry).charges
    ]
