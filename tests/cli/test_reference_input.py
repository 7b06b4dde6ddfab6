"""`reference` keeps the bundle that it reads."""

import pytest

from fedcausal.evidence.local_graph import LocalGraph
from tests.support.commands import run_command
from tests.support.system_studies import create_study


def test_reference_keeps_the_bundle_of_roster_from(tmp_path):
    study, results = create_study(tmp_path / "study", site_count=2, row_count=40_000), tmp_path / "results"
    if (result := run_command("run", study, "--output", results)).exit_code:
        pytest.fail(result.stderr)
    run_command("reference", study, "--roster-from", results, "--output", results)
    assert (results / "evidence.zip").exists()


def test_reference_refuses_a_bundle_with_answers_that_it_does_not_recompute(tmp_path, monkeypatch):
    study, results = create_study(tmp_path / "study", site_count=2, row_count=40_000), tmp_path / "results"
    assert run_command("run", study, "--output", results, "--seed", 1).exit_code == 0
    arguments = "reference", study, "--roster-from", results, "--seed", 1, "--alpha", 0.02, "--no-report"
    assert run_command(*arguments, "--output", tmp_path / "same").exit_code == 0
    earlier_answers = [(key, body + b"\0") for key, body in LocalGraph(results).iterate_answers()]
    monkeypatch.setattr(LocalGraph, "iterate_answers", lambda self: earlier_answers)
    result = run_command(*arguments, "--output", tmp_path / "other")
    assert result.exit_code == 2 and "computes other answers" in " ".join(result.stderr.split())
    assert not (tmp_path / "other/graph.json").exists()


@pytest.mark.parametrize("command", ["reference", "run"])
def test_population_variable_that_a_site_lacks_is_refused(tmp_path, command):
    (tmp_path / "study/sites").mkdir(parents=True)
    (tmp_path / "study/variables.csv").write_text("name,type\nx,continuous\ny,continuous\nadult,binary\n")
    (tmp_path / "study/sites/north.csv").write_text("x,y,adult\n1.5,2.5,1\n")
    (tmp_path / "study/sites/south.csv").write_text("x,y\n1.5,2.5\n")
    result = run_command(command, tmp_path / "study", "--where", "adult = 1", "-o", tmp_path / "results")
    assert result.exit_code == 2
    assert "'adult', which site 'south' lacks" in " ".join(result.stderr.split())
