"""A command that fills an output directory replaces earlier results, and no file of another program."""

import os
import zipfile

import pytest

from fedcausal.client import Client
from fedcausal.protocol.errors import InputError
from tests.support.commands import run_command, start_small_cluster

NAMES = ["graph.json", "report.html", "evidence.zip", "verifier/requirements.txt"]


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with (
        start_small_cluster(tmp_path_factory.mktemp("cluster"), replica_count=1) as cluster,
        Client(cluster.read_credential()) as client,
    ):
        client.run_search(search_id="first")
        yield client


def write_own_file(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".zip":
        with zipfile.ZipFile(path, "w") as archive:
            archive.writestr("ethics approval.pdf", "signed")
    else:
        path.write_text('{"title": "My analysis with fedcausal"}')
    return path.read_bytes()


@pytest.mark.parametrize("name", NAMES)
def test_download_keeps_a_file_of_another_program(client, tmp_path, name):
    expected = write_own_file(tmp_path / name)
    with pytest.raises(InputError, match="is not a result of fedcausal"):
        client.download_results("first", tmp_path)
    assert [path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()] == [expected]


def test_download_replaces_whole_and_truncated_results(client, tmp_path):
    client.download_results("first", tmp_path, with_verifier=True)
    expected = [(tmp_path / name).read_bytes() for name in NAMES]
    for size in (None, 200, 0):
        for name in NAMES if size is not None else ():
            os.truncate(tmp_path / name, size)
        client.download_results("first", tmp_path, with_verifier=True)
        assert [(tmp_path / name).read_bytes() for name in NAMES] == expected


@pytest.mark.parametrize("command", ["reference", "run"])
def test_local_search_is_refused_before_it_starts(tmp_path, command):
    study = tmp_path / "study"
    assert run_command("simulate", study, "--variables", 4, "--sites", 2, "--rows", 4000).exit_code == 0
    expected = write_own_file(path := tmp_path / "results" / "report.html")
    result = run_command(command, study, "--output", path.parent)
    assert result.exit_code == 2 and "is not a result of fedcausal" in result.stderr
    assert path.read_bytes() == expected
