"""A wrong file or a repeated command ends with a message that names the cause."""

import os
import time

import pyarrow.parquet as pq
import pytest

from fedcausal.cli.analyst_options import build_settings
from fedcausal.protocol.errors import InputError
from fedcausal.simulation.local_cluster import LocalCluster
from fedcausal.simulation.local_study import open_study
from tests.support.commands import run_command, start_small_cluster
from tests.support.system_studies import create_study


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_small_cluster(tmp_path_factory.mktemp("mistakes"), replica_count=1) as cluster:
        assert run_command("search", "submit", "-c", cluster.get_credential_path()).exit_code == 0
        yield cluster


@pytest.mark.parametrize(
    "command",
    [
        "graph show large.json",
        "search list --credential large.json",
        "search submit --settings large.json",
        "search submit --knowledge large.json",
        "verify evidence.zip --trusted-keys large.json",
        "reference ../study --output pooled --roster-from large.json",
        "site check sites/site_01 ../study/sites/site_01.parquet --mapping large.json",
        "site enrol new credentials/site_01.json --secret large.json",
        "site enrol new credentials/site_01.json --checkpoint large.json",
    ],
)
def test_oversized_file_is_refused_unread(cluster, monkeypatch, command):
    monkeypatch.chdir(cluster.directory)
    with open("large.json", "wb") as file:
        file.truncate(3 << 30)
    result = run_command(*command.split())
    assert result.exit_code != 0 and "large.json" in result.stderr and "larger than" in result.stderr


def test_misspelled_variable_of_a_test(cluster):
    result = run_command("test", "age", "Sex", "-c", cluster.get_credential_path())
    assert result.exit_code == 5 and "did you mean 'sex'" in result.stderr


def test_json_does_not_ignore_the_variable(cluster):
    result = run_command("graph", "show", "--json", "--variable", "age", "-c", cluster.get_credential_path())
    assert result.exit_code == 2 and "--variable" in result.stderr


def test_suffix_of_a_knowledge_file_in_upper_case(tmp_path):
    (tmp_path / "TIERS.JSON").write_text('{"tiers": [["age"]]}')
    assert build_settings(knowledge_file=tmp_path / "TIERS.JSON").knowledge.tiers == (("age",),)


def test_second_cluster_up_is_refused(cluster):
    result = run_command("cluster", "up", cluster.directory)
    assert result.exit_code == 2 and "already running" in result.stderr
    cluster.check_nodes()


def test_files_changed_after_the_snapshot_are_reported(cluster):
    assert cluster.list_outdated_sites() == []
    path = cluster.directory.parent / "study" / "sites" / "site_02.parquet"
    os.utime(path, (time.time() + 1,) * 2)
    assert cluster.list_outdated_sites() == ["site_02"]


def test_site_added_to_the_study_needs_an_invitation(cluster, tmp_path):
    (tmp_path / "sites").mkdir()
    (tmp_path / "sites" / "late.csv").touch()
    (tmp_path / "variables.csv").symlink_to(cluster.directory.parent / "study" / "variables.csv")
    with pytest.raises(InputError, match="'late' of the study has no invitation"):
        LocalCluster(cluster.directory, open_study(tmp_path))


def test_misspelled_column_is_reported(tmp_path):
    study = create_study(tmp_path / "study", site_count=2, row_count=20_000)
    path = study / "sites" / "site_01.parquet"
    pq.write_table(pq.read_table(path).rename_columns({"age": "agee"}), path)
    result = run_command("reference", study, "--output", tmp_path / "results", "--no-report")
    [warning] = [line for line in result.stderr.splitlines() if line.startswith("Warning")]
    assert "site site_01: variable 'age' has no column, and column 'agee' is ignored" in warning


def test_truth_without_a_variable_of_the_study_is_reported(tmp_path):
    study = create_study(tmp_path / "study", site_count=2, row_count=20_000)
    (study / "truth.json").write_text((study / "truth.json").read_text().replace('"age"', '"years"'))
    result = run_command("reference", study, "--output", tmp_path / "results", "--no-report")
    assert "truth.json has no variable 'age'" in result.stderr
    assert (tmp_path / "results" / "graph.json").exists()
