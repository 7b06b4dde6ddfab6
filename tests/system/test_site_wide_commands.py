"""A command without --study binds a further study, also without the service or the study's directory."""

import shutil
from pathlib import Path

import pytest

from fedcausal.client import Client
from fedcausal.site.storage.directory import SiteDirectory
from testbed.coordinator_cluster import TIMEOUT, wait_until
from tests.system import test_studies
from tests.system.test_studies import list_states, read_output

deployment, renal_directory = test_studies.deployment, test_studies.renal_directory


def test_minimum_retraction_and_recovery_cover_a_further_study(deployment, renal_directory, tmp_path):
    admin, (first, second) = ("-c", deployment.admin_path), deployment.cluster.sites.values()
    read_output("study", "create", "renal", renal_directory / "variables.csv", *admin)
    read_output("study", "add", "renal", first.name, second.name, *admin)
    renal = Client(deployment.admin_path, TIMEOUT, study="renal")
    # The second site freezes the default study's file, which has three of the four variables.
    paths = renal_directory / "sites/site0.parquet", tmp_path / "default/sites/site1.parquet"
    for node, path in zip((first, second), paths, strict=True):
        read_output("site", "snapshot", node.directory, path, "--one-row-per-patient", "--study", "renal")
        read_output("site", "approve", node.directory, "--yes", "--study", "renal")
    renal.run_search()

    for node in (first, second):
        node.kill()
        shutil.rmtree(node.directory / "further-studies")
    output = read_output("site", "approve", first.directory, "--yes", "--min-record-count", 20)
    assert "No new graph of study default, renal uses this site" in output
    assert "Study renal: To be retracted" in read_output(
        "site", "retract", second.directory, paths[1], "--yes"
    )
    assert list_states(renal) == ["not_approved"] * 2

    # The default study lacks its records, and the further one is known only to the coordinator.
    (tmp_path / "default/sites/site0.parquet").unlink()
    for name in ("cohorts", "further-studies"):
        shutil.rmtree(first.directory / name)
    deployment.start_sites()
    wait_until(lambda: list_states(renal) == ["no_export"] * 2)
    status = read_output("site", "status", first.directory, exit_code=1)
    assert "Study renal: An export waits" in status and f"replace {first.directory} --study renal" in status
    read_output("site", "replace", first.directory, "--yes", "--study", "renal")
    wait_until(lambda: list_states(renal) == ["online", "no_export"])


UNKNOWN_STUDY_XFAIL = pytest.mark.xfail(
    strict=True, reason="the coordinator names only the site's memberships"
)


@pytest.mark.parametrize("has_checkpoint", [True, pytest.param(False, marks=UNKNOWN_STUDY_XFAIL)])
def test_retraction_covers_a_lost_study_that_has_removed_the_site(
    deployment, renal_directory, tmp_path, has_checkpoint
):
    admin, (node, _) = ("-c", deployment.admin_path), deployment.cluster.sites.values()
    path, directory = tmp_path / "default/sites/site0.parquet", SiteDirectory(node.directory)
    node.kill()
    read_output("study", "create", "renal", renal_directory / "variables.csv", *admin)
    read_output("study", "add", "renal", node.name, *admin)
    read_output("site", "snapshot", node.directory, path, "--one-row-per-patient", "--study", "renal")
    read_output("study", "remove", "renal", node.name, *admin)
    shutil.rmtree(node.directory / "further-studies")
    checkpoint_path = directory.read_config().checkpoint_path
    shutil.copy(checkpoint_path, f"{checkpoint_path}.backup")
    if not has_checkpoint:
        Path(f"{checkpoint_path}.renal").unlink()

    assert "Study renal: To be retracted" in read_output("site", "retract", node.directory, path, "--yes")
    assert directory.list_study_names() == ["renal"]
    assert directory.select_study("renal").read_config().newest_snapshot is None
