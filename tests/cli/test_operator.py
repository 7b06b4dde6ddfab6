"""An operator's mistyped path destroys no file and invalidates no token."""

import pytest

from tests.support.commands import run_command, start_small_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_small_cluster(tmp_path_factory.mktemp("operator"), replica_count=1) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def admin_session(cluster, monkeypatch):
    monkeypatch.setenv("FEDCAUSAL_CREDENTIAL", str(cluster.get_credential_path("admin")))
    monkeypatch.chdir(cluster.directory)


@pytest.mark.parametrize("output", ["authority.json", "credentials/admin.json", "logs", "absent/new.json"])
def test_rotation_refuses_an_output_that_is_not_the_identitys_credential(cluster, output):
    paths = [cluster.directory / "authority.json", cluster.get_credential_path("admin")]
    contents = [path.read_bytes() for path in paths]
    result = run_command("cluster", "rotate", "analyst", "--output", output)
    assert result.exit_code == 2 and output in result.stderr
    assert [path.read_bytes() for path in paths] == contents
    assert run_command("search", "list", "--credential", cluster.get_credential_path()).exit_code == 0


def test_rotation_replaces_the_identitys_own_credential(cluster):
    token = cluster.read_credential().token
    assert run_command("cluster", "rotate", "analyst", "-o", cluster.get_credential_path()).exit_code == 0
    assert cluster.read_credential().token != token


def test_archive_keeps_an_earlier_search_with_the_same_id(tmp_path):
    def submit_and_archive(search_id, min_effect):
        arguments = ["--id", search_id, "--exploratory", "--min-effect", min_effect]
        assert run_command("search", "submit", *arguments).exit_code == 0
        return run_command("cluster", "archive", tmp_path, "--before", "2999-01-01")

    assert submit_and_archive("earlier", 0.01).exit_code == 0
    assert "archived" in run_command("search", "submit", "--id", "earlier").stderr
    # Another cluster, or release 0.6.0, may have archived a search under an id that is free here.
    (tmp_path / "earlier").rename(tmp_path / "trial")
    content = (tmp_path / "trial" / "graph.json").read_bytes()
    assert "holds another graph" in submit_and_archive("trial", 0.2).stderr
    assert (tmp_path / "trial" / "graph.json").read_bytes() == content
    assert run_command("graph", "show", "trial").exit_code == 0
