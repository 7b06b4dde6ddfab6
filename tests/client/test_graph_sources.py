"""Interrupted downloads, names that are both a path and a search id, and malformed arguments."""

import zipfile

import pytest

from fedcausal.client import Client
from fedcausal.protocol import files
from tests.support.commands import run_command, start_small_cluster


@pytest.fixture(scope="module")
def two_search_cluster(tmp_path_factory):
    with start_small_cluster(tmp_path_factory.mktemp("cluster"), replica_count=1) as cluster:
        with Client(cluster.read_credential()) as client:
            client.run_search(search_id="first")
            client.run_search(search_id="strict", kind="stored_only", min_effect=0.2)
        yield cluster


@pytest.mark.parametrize("failing_name", ["evidence.zip", "graph.json", "report.html"])
def test_interrupted_download_leaves_the_files_of_one_search(
    two_search_cluster, tmp_path, monkeypatch, failing_name
):
    def read_files(directory):
        return {path.name: path.read_bytes() for path in directory.iterdir()}

    def write_or_interrupt(path, content):
        if path.name == failing_name:
            raise KeyboardInterrupt
        write_atomically(path, content)

    write_atomically = files.write_atomically
    with Client(two_search_cluster.read_credential()) as client:
        client.download_results("first", tmp_path)
        old_files = read_files(tmp_path)
        monkeypatch.setattr(files, "write_atomically", write_or_interrupt)
        with pytest.raises(KeyboardInterrupt):
            client.download_results("strict", tmp_path)
    assert len({content == old_files[name] for name, content in read_files(tmp_path).items()}) == 1
    assert zipfile.is_zipfile(tmp_path / "evidence.zip")


def test_directory_does_not_shadow_a_search_with_another_graph(two_search_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FEDCAUSAL_CREDENTIAL", str(two_search_cluster.get_credential_path()))
    (tmp_path / "first").mkdir()
    expected = run_command("graph", "show", "latest", "--json")
    assert run_command("graph", "show", "first", "--json") == expected
    for name in ("first", "strict", "results"):
        assert run_command("graph", "download", "first", "--output", name).exit_code == 0
    for name in ("first", "./strict", "results"):
        assert run_command("graph", "show", name, "--json") == expected
    result = run_command("graph", "show", "strict")
    assert result.exit_code == 2 and "./strict" in result.stderr


@pytest.mark.parametrize("names", ["age\nsex", "age\rsex", "a" * 200_000], ids=["lf", "cr", "long"])
def test_malformed_list_of_names_is_invalid_input(tmp_path, names):
    result = run_command("reference", tmp_path, "--output", tmp_path / "results", "--variables", names)
    assert result.exit_code == 2 and "list of names" in result.stderr


@pytest.mark.parametrize("replica_id", ["r" * 80, "é" * 40], ids=["ascii", "multibyte"])
def test_replica_id_that_fits_no_certificate_is_invalid_input(two_search_cluster, replica_id):
    cluster = two_search_cluster
    arguments = cluster.directory, replica_id, "localhost:27001:27002"
    result = run_command("cluster", "create-replica", *arguments, "-c", cluster.get_credential_path("admin"))
    assert result.exit_code == 2 and "64 bytes" in " ".join(result.stderr.split())
    assert not (cluster.directory / "replicas" / replica_id).exists()
