"""`reference` keeps the bundle that it reads."""

import pytest

from tests.support.commands import run_command
from tests.support.system_studies import create_study


def test_reference_keeps_the_bundle_of_roster_from(tmp_path):
    study, results = create_study(tmp_path / "study", site_count=2, row_count=40_000), tmp_path / "results"
    if (result := run_command("run", study, "--output", results)).exit_code:
        pytest.fail(result.stderr)
    run_command("reference", study, "--roster-from", results, "--output", results)
    assert (results / "evidence.zip").exists()


@pytest.mark.parametrize("command", ["reference", "run"])
def test_population_variable_that_a_site_lacks_is_refused(tmp_path, command):
    (tmp_path / "study/sites").mkdir(parents=True)
    (tmp_path / "study/variables.csv").write_text("name,type\nx,continuous\ny,continuous\nadult,binary\n")
    (tmp_path / "study/sites/north.csv").write_text("x,y,adult\n1.5,2.5,1\n")
    (tmp_path / "study/sites/south.csv").write_text("x,y\n1.5,2.5\n")
    result = run_command(command, tmp_path / "study", "--where", "adult = 1", "-o", tmp_path / "results")
    assert result.exit_code == 2
    assert "'adult', which site 'south' lacks" in " ".join(result.stderr.split())
