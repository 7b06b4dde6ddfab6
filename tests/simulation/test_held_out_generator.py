"""The held-out generator's contract. These tests say nothing about its model."""

import pyarrow.parquet as pq
import pytest

from benchmarks.clinical import held_out_generator as generator
from benchmarks.clinical.held_out_model import build_registry
from benchmarks.clinical.truth import read_truth
from fedcausal.ingest.table import load_table
from fedcausal.simulation.local_study import open_study
from fedcausal.simulation.reference import open_tables


@pytest.mark.parametrize("variable_count", [40, 47, 300, 1000])
def test_model_has_the_requested_variable_count(variable_count):
    variables = build_registry(0, variable_count).variables.values()
    assert sum(not variable.node.is_hidden for variable in variables) == variable_count


def test_sites_that_are_written_separately_form_one_readable_study(tmp_path, monkeypatch):
    monkeypatch.setattr(generator, "CHUNK_ROW_COUNT", 4000)
    study = generator.Study(0, 40, 3, 30_000)
    for site_index in range(3):
        generator.write_site(tmp_path, study, site_index)
    generator.write_metadata(tmp_path, study, sample_row_count=20_000)
    generator.write_site(tmp_path / "alone", generator.Study(0, 40, 3, 30_000), 2)
    (path,) = (tmp_path / "alone" / "sites").iterdir()
    assert pq.read_table(path).equals(pq.read_table(tmp_path / "sites" / path.name))
    tables = list(map(load_table, open_tables(open_study(tmp_path)).values()))
    assert sum(table.row_count for table in tables) == 30_000
    expected_names = {node.name for node in read_truth(tmp_path).nodes if not node.is_hidden}
    assert {name for table in tables for name in table.variable_names} == expected_names
