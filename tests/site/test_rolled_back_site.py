"""A site directory from a backup undoes no decision, changes no graph and refunds no charge.

The replica and the site's service are processes.
"""

import json
import shutil

import pytest

from fedcausal.site.service.replicated_history import open_link
from fedcausal.site.storage.directory import SiteDirectory
from testbed.coordinator_cluster import wait_until
from tests.site.test_steward_commands import write_export
from tests.support.earlier_sites import convert_to_format_1
from tests.support.site_harness import Site, generate_columns
from tests.support.site_processes import SiteDeployment


@pytest.fixture
def deployment(tmp_path):
    with SiteDeployment(tmp_path) as result:
        result.run_steward_command("snapshot", write_export(tmp_path / "first.csv"))
        result.run_steward_command("approve", "--yes")
        yield result


def publish_graph(deployment):
    """Return the roster version, which names the records and the variables, and the spent rho."""
    status = deployment.run_search()
    assert status.state == "published", status
    return status.roster_version, deployment.get_site_status().spent_rho


def check_site_is_excluded(deployment, state, expected_text):
    wait_until(lambda: deployment.get_site_status().state == state)
    site = deployment.get_site_status()
    assert expected_text in site.detail
    assert expected_text in deployment.run_search(site_timeout=1).pause_reason
    assert deployment.get_site_status().spent_rho == site.spent_rho


@pytest.mark.parametrize("checkpoint", ["current", "old", "lost"])
def test_old_directory_stays_withdrawn(deployment, checkpoint):
    deployment.back_up_site()
    deployment.run_steward_command("withdraw")
    deployment.restore_site(restores_checkpoint=checkpoint == "old")
    if checkpoint == "lost":
        deployment.checkpoint_path.unlink()
        assert "site enrol` with --checkpoint" in deployment.start_service()
        deployment.enrol_site("--checkpoint", deployment.checkpoint_path)
    assert '"status": "withdrawn"' in deployment.start_service()
    assert deployment.get_site_status().state == "withdrawn"


def test_old_directory_keeps_a_restriction_also_as_the_default_of_the_next_approval(deployment):
    deployment.back_up_site()
    deployment.run_steward_command("approve", "--yes", "--exclude", "crp", "--no-evidence")
    for runs_command in (False, True):
        deployment.restore_site(restores_checkpoint=True)
        if runs_command:
            assert "caught up" in deployment.run_steward_command("approve", "--yes", "--lifetime-rho", 2)
        deployment.start_service()
        assert "crp" not in deployment.get_site_status().cohorts[0].variable_names
        assert not SiteDirectory(deployment.site_path).read_config().approval.allows_evidence_bundles


@pytest.mark.parametrize("options", [("--add",), ()], ids=["addition", "refresh"])
def test_old_directory_recovers_its_records_or_says_why_it_releases_nothing(deployment, tmp_path, options):
    deployment.back_up_site()
    deployment.run_steward_command("snapshot", export := write_export(tmp_path / "new.csv", 10_000), *options)
    deployment.start_service()
    expected = publish_graph(deployment)
    deployment.restore_site(restores_checkpoint=True)
    deployment.start_service()
    assert publish_graph(deployment) == expected

    archived_path = export.rename(tmp_path / "archived.csv")
    write_export(export, 20_000)
    deployment.restore_site()
    deployment.start_service()
    check_site_is_excluded(deployment, "needs_recovery", "lacks records")
    assert "new.csv" in deployment.run_steward_command("recover", exit_code=2)
    deployment.run_steward_command("recover", archived_path, "--mapping", tmp_path / "new.mapping.toml")
    wait_until(lambda: deployment.get_site_status().cohorts)
    assert publish_graph(deployment) == expected


def test_nightly_addition_in_an_old_directory_continues_from_the_latest_records(deployment, tmp_path):
    deployment.back_up_site()
    deployment.run_steward_command("snapshot", write_export(tmp_path / "monday.csv", 10_000), "--add")
    deployment.restore_site(restores_checkpoint=True)
    overlapping_path = write_export(tmp_path / "overlapping.csv", 15_000)
    assert "1000 of the" in deployment.run_steward_command("snapshot", overlapping_path, "--add", exit_code=2)
    deployment.run_steward_command("snapshot", write_export(tmp_path / "tuesday.csv", 20_000), "--add")
    deployment.start_service()
    assert len(deployment.get_site_status().cohorts) == 3


def test_conflicting_commands_without_a_coordinator_release_nothing_until_resolved(deployment, tmp_path):
    deployment.back_up_site()
    deployment.run_steward_command("snapshot", write_export(tmp_path / "corrected.csv", 1))
    deployment.run_steward_command("approve", "--yes", "--exclude", "crp")
    deployment.start_service()
    expected = publish_graph(deployment)
    deployment.restore_site(restores_checkpoint=True)
    deployment.stop_replica()
    deployment.run_steward_command("snapshot", write_export(tmp_path / "night.csv", 10_000), "--add")
    assert "cannot check" in deployment.run_steward_command("approve", "--yes", "--lifetime-rho", 2)
    deployment.start_replica()
    deployment.start_service()
    check_site_is_excluded(deployment, "needs_recovery", "conflicts with")
    output = deployment.run_steward_command("recover", "--yes", exit_code=2)
    assert "night.csv" in output and "different approvals" in output
    deployment.run_steward_command("approve", "--yes")
    assert publish_graph(deployment) == expected


def test_withdrawal_that_only_the_checkpoint_has_outlasts_a_restore_of_site_and_cluster(deployment):
    deployment.start_service()
    deployment.back_up_site()
    deployment.back_up_cluster()
    deployment.run_steward_command("withdraw")
    deployment.restore_cluster()
    deployment.restore_site()
    assert "The site is withdrawn" in deployment.run_steward_command("confirm-spending", "--yes")
    assert '"status": "withdrawn"' in deployment.start_service()


def test_old_copy_beside_the_original_changes_nothing_and_follows_a_withdrawal(deployment, tmp_path):
    deployment.back_up_site()
    deployment.start_service(copy := deployment.create_service(tmp_path / "site-backup"))
    deployment.start_service()
    copy.pause()
    deployment.run_steward_command("snapshot", export := write_export(tmp_path / "corrected.csv", 1))
    export.unlink()
    expected = publish_graph(deployment)
    copy.resume()
    wait_until(lambda: "cohorts_missing" in copy.read_log_tail())
    assert publish_graph(deployment) == expected
    deployment.service.kill()
    deployment.run_steward_command("withdraw")
    wait_until(lambda: '"status": "withdrawn"' in copy.read_log_tail())


@pytest.mark.parametrize("rollback", ["disk_image", "earlier_release", "new_directory", "moved_checkpoint"])
def test_site_charges_nothing_after_a_cluster_restore_until_the_steward_confirms(
    deployment, tmp_path, rollback
):
    deployment.start_service()
    deployment.back_up_site()
    deployment.back_up_cluster()
    if rollback == "moved_checkpoint":
        deployment.checkpoint_path.unlink()
        deployment.enrol_site("--checkpoint", tmp_path / "moved.json")
    deployment.start_service()
    _, lost_rho = publish_graph(deployment)
    deployment.restore_site(restores_checkpoint=True)
    deployment.restore_cluster()
    if rollback == "earlier_release":
        convert_to_format_1(Site(deployment.site_path))
    elif rollback != "disk_image":
        shutil.rmtree(deployment.site_path)
        deployment.enrol_site("--checkpoint", deployment.checkpoint_path)
    assert "confirm-spending" in deployment.start_service()
    check_site_is_excluded(deployment, "unconfirmed", "confirm-spending")
    assert "spent rho is unknown" in deployment.run_steward_command("ledger", exit_code=1)
    deployment.run_steward_command("confirm-spending", "--yes", "--missing-rho", lost_rho)
    deployment.start_service()
    publish_graph(deployment)
    assert deployment.get_site_status().lifetime_rho == 1 - lost_rho


def test_confirmation_deducts_the_lost_charges_that_the_checkpoint_has_counted(deployment):
    deployment.back_up_site()
    deployment.back_up_cluster()
    deployment.start_service()
    _, lost_rho = publish_graph(deployment)
    deployment.restore_site()
    deployment.restore_cluster()
    for _ in range(2):
        deployment.run_steward_command("confirm-spending", "--yes")
    report = json.loads(deployment.run_steward_command("ledger", "--json"))
    assert report["lifetime_rho"] == pytest.approx(1 - lost_rho) and lost_rho > 0.07


def test_export_whose_charges_are_lost_keeps_its_noise(deployment):
    deployment.back_up_cluster()
    deployment.start_service()
    roster_version, _ = publish_graph(deployment)
    deployment.restore_cluster()
    deployment.service.kill()
    shutil.rmtree(deployment.site_path / "state")
    deployment.run_steward_command("confirm-spending", "--yes")
    deployment.start_service()
    assert publish_graph(deployment)[0] == roster_version


def test_steward_withholds_the_evidence_of_a_retracted_export(deployment):
    deployment.start_service()
    publish_graph(deployment)
    deployment.service.kill()
    deployment.run_steward_command("retract", "--yes")
    for _ in range(2):
        deployment.run_steward_command("approve", "--yes", "--no-evidence", "--exclude", "crp")
    with open_link(directory := SiteDirectory(deployment.site_path), 30) as link:
        assert not link.get_consent().allows_evidence_bundles
    config = directory.read_config()
    assert tuple(item.name for item in config.approved_variables) == config.approval.variable_names
    assert "no snapshot" in deployment.run_steward_command("approve", "-y", "--variables", "crp", exit_code=2)


@pytest.mark.parametrize("options", [("--add",), ()], ids=["addition", "refresh"])
def test_new_disk_without_a_checkpoint_repeats_paid_answers_and_charges_nothing(
    deployment, tmp_path, options
):
    deployment.start_service()
    expected = publish_graph(deployment)
    deployment.service.kill()
    shutil.rmtree(deployment.site_path)
    deployment.checkpoint_path.unlink()
    deployment.enrol_site("--checkpoint", deployment.checkpoint_path)
    deployment.start_service()
    assert publish_graph(deployment) == expected
    deployment.run_steward_command("snapshot", write_export(tmp_path / "new.csv", 10_000), *options)
    deployment.run_steward_command("replace", "--yes")
    assert "confirm-spending" in deployment.run_search().pause_reason
    assert deployment.get_site_status().spent_rho == expected[1]
    deployment.run_steward_command("enrol", deployment.invitation_path, "--assume-ledger-complete")
    wait_until(lambda: deployment.get_site_status().cohorts)
    assert publish_graph(deployment)[0] != expected[0]


def test_move_to_another_cluster_needs_a_confirmation_and_a_new_approval(deployment, tmp_path):
    deployment.back_up_site()
    deployment.start_service()
    _, spent_rho = publish_graph(deployment)
    with SiteDeployment(tmp_path / "other") as other:
        assert "--move-cluster" in deployment.run_steward_command("enrol", other.invitation_path, exit_code=2)
        assert '"status": "approved"' in deployment.start_service()
        assert other.get_site_status().state == "invited"
        arguments = "enrol", other.invitation_path, "--move-cluster"
        assert "is running" in deployment.run_steward_command(*arguments, exit_code=2)
        deployment.service.kill()
        deployment.run_steward_command(*arguments)
        assert '"status": "withdrawn"' in deployment.start_service()
        deployment.run_steward_command("approve", "--yes")
        assert publish_graph(other)[1] == spent_rho
    deployment.restore_site()
    assert "but the site belongs to" in deployment.start_service()


def test_addition_is_not_kept_beside_a_corrected_variable(deployment, tmp_path):
    def write_export_with_bmi(name, first_id, sign):
        columns = generate_columns(first_id, 6000)
        return write_export(tmp_path / name, first_id, bmi=100 + sign * (columns["bmi"] - 50))

    deployment.run_steward_command("snapshot", write_export_with_bmi("first.csv", 0, -1))
    deployment.run_steward_command("approve", "--yes", "--variables", "age,bmi")
    deployment.run_steward_command("snapshot", write_export_with_bmi("night.csv", 10_000, -1), "--add")
    deployment.run_steward_command("snapshot", write_export(tmp_path / "first.csv"), exit_code=2)
    corrected_path = write_export_with_bmi("first.csv", 0, 1)
    assert "cannot be kept" in deployment.run_steward_command("snapshot", corrected_path, exit_code=2)
    deployment.run_steward_command("snapshot", corrected_path, "--replace")
    deployment.start_service()
    publish_graph(deployment)
    (edge,) = deployment.client.get_graph().document.edges
    assert edge.status == "adjacent" and edge.weakest_test.record_count < 7000


def test_running_copy_that_has_missed_charges_does_not_confirm_a_restored_ledger(deployment, tmp_path):
    deployment.back_up_site()
    deployment.run_steward_command("snapshot", export := write_export(tmp_path / "corrected.csv", 1))
    export.unlink()
    deployment.start_service()
    deployment.start_service(copy := deployment.create_service(tmp_path / "site-backup"))
    deployment.back_up_cluster()
    publish_graph(deployment)
    deployment.service.kill()
    deployment.run_steward_command("withdraw")
    deployment.restore_cluster()
    wait_until(copy.get_exit_code)
    assert "spent rho is unknown" in deployment.run_steward_command("ledger", exit_code=1)


def test_small_addition_in_an_old_directory_is_a_conflict_that_loses_no_records(deployment, tmp_path):
    deployment.back_up_site()
    deployment.run_steward_command("snapshot", write_export(tmp_path / "monday.csv", 10_000), "--add")
    deployment.restore_site(restores_checkpoint=True)
    deployment.run_steward_command(
        "snapshot", export := write_export(tmp_path / "tuesday.csv", 20_000, 5), "--add"
    )
    assert "tuesday.csv" in deployment.run_steward_command("recover", "--yes")
    deployment.run_steward_command("snapshot", export, "--add")
    entries = SiteDirectory(deployment.site_path).read_newest_snapshot().cohorts
    assert [entry.row_count for entry in entries] == [6000, 6000, 5]
