"""A local run has no stored answers."""

from tests.support.commands import run_command


def test_run_refuses_stored_only_before_it_creates_anything(tmp_path):
    result = run_command("run", tmp_path, "--output", tmp_path / "results", "--stored-only")
    assert result.exit_code == 2 and "--stored-only needs" in result.stderr
    assert not (tmp_path / "results").exists()
