"""A local run has only the default study."""

from tests.support.commands import run_command
from tests.support.system_studies import create_study


def test_run_ignores_the_study_variable(tmp_path, monkeypatch):
    directory = create_study(tmp_path / "study", site_count=2, row_count=40_000)
    monkeypatch.setenv("FEDCAUSAL_STUDY", "renal")
    result = run_command("run", directory, "--output", tmp_path / "results")
    assert result.exit_code == 0, result.stderr
