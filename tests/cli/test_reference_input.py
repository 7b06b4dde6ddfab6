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
