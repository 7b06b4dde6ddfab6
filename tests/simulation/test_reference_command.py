import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.evidence.noise_free import is_noise_free
from fedcausal.protocol.graph_document import decode_graph
from tests.support.commands import run_command
from tests.support.system_studies import create_study


@pytest.fixture
def study(tmp_path):
    return create_study(tmp_path / "study", site_count=2, row_count=20_000)


def run_reference_command(study, *options):
    return run_command("reference", study, "--output", study.parent / "results", "--no-report", *options)


def read_graph(study):
    return decode_graph((study.parent / "results" / "graph.json").read_bytes())


def test_noise_free_graph_says_that_it_is_not_private(study):
    assert "Not private" in run_reference_command(study).stdout
    assert is_noise_free(read_graph(study))


def test_seeded_run_says_that_its_noise_is_removable(study):
    assert "can remove the noise" in run_reference_command(study, "--seed", "1").stderr
    assert not is_noise_free(read_graph(study))


def test_undeclared_missing_code_is_refused(study):
    path = study / "sites" / "site_01.parquet"
    table = pq.read_table(path)
    name = next(name for name in table.column_names if name.startswith("lab"))
    values = np.where(np.arange(len(table)) % 20 == 0, -999, table[name].to_numpy())
    pq.write_table(table.set_column(table.column_names.index(name), name, pa.array(values)), path)
    result = run_reference_command(study)
    assert result.exit_code == 2
    assert f"{name!r} has -999" in result.stderr
