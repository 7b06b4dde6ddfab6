"""A real site against a real coordinator that is restored from a backup."""

import shutil
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from fedcausal.api import endpoints as api
from fedcausal.coordinator import setup
from fedcausal.coordinator.operations import rotate_token
from fedcausal.coordinator.storage.backup import restore_backup, write_backup
from fedcausal.privacy.ledger import LedgerError
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.protocol.settings import SearchSettings
from fedcausal.site.lifecycle.calendar_updates import replace_export
from fedcausal.site.lifecycle.enrolment import enrol_site, withdraw_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.lifecycle.spending_confirmation import confirm_spending
from fedcausal.site.reports import build_ledger_report
from fedcausal.site.service.replicated_ledger import fetch_lost_ledger
from fedcausal.transport.connection import read_credential
from testbed.coordinator_cluster import TIMEOUT, Cluster, wait_until
from tests.site.test_open_privacy_limits import PrivacyLimitError
from tests.support.earlier_sites import convert_to_format_1
from tests.support.site_harness import DICTIONARY, SECRET, Site, generate_table

REPLICA_ID = "replica-1"


class Deployment:
    def __init__(self, cluster, directory):
        self.cluster, self.directory, self.sites = cluster, directory, []
        self.site = self.start_site(cluster.invite("north"), SECRET)

    def start_site(self, invitation, secret):
        self.sites.append(site := Site(self.directory / f"site-{len(self.sites)}"))
        enrol_site(site.path, invitation, secret)
        take_snapshot(site.path, generate_table(), DICTIONARY)
        site.approve()
        return site.start()

    def get_site_status(self):
        return api.LIST_SITES.call(self.cluster.admin)[0]

    def wait_for_new_cohorts(self, previous):
        wait_until(lambda: self.get_site_status().cohorts not in ((), previous))

    def run_search(self):
        self.cluster.wait_for_graph(self.cluster.submit_search(max_depth=0))
        return self.get_site_status().spent_rho

    def rotate_token(self):
        rotate_token(self.cluster.admin, "north", self.directory / "invitation.json")
        return read_credential(self.directory / "invitation.json")

    def write_backup(self):
        write_backup(self.cluster.admin, self.directory / "backup")

    def restore_backup(self):
        self.cluster.stop_replica(REPLICA_ID)
        authority, output = setup.read_authority(self.cluster.directory), self.directory / "restored"
        restore_backup(self.directory / "backup", authority, self.cluster.addresses, output)
        self.cluster.start_replica(REPLICA_ID, output)
        admin = self.cluster.connect(read_credential(setup.get_credential_path(output, "restore-admin")))
        for name in ("admin", "analyst", "north"):
            api.REINSTATE_IDENTITY.call(admin, name=name)

    def close(self):
        for site in self.sites:
            site.stop()


@pytest.fixture
def deployment(tmp_path):
    with (
        Cluster(tmp_path / "cluster", DICTIONARY) as cluster,
        closing(Deployment(cluster, tmp_path)) as result,
    ):
        result.wait_for_new_cohorts(())
        yield result


def test_running_site_resends_its_ledger_unasked_also_under_a_new_secret(deployment):
    deployment.write_backup()
    first_rho, cohorts = deployment.run_search(), deployment.get_site_status().cohorts
    deployment.site.stop()
    site = deployment.start_site(deployment.rotate_token(), b"n" * 32)
    wait_until(lambda: site.directory.read_config().table)
    replace_export(site.path)
    deployment.wait_for_new_cohorts(cohorts)
    total_rho = deployment.run_search()
    assert total_rho > first_rho > 0
    deployment.restore_backup()
    enrol_site(site.path, deployment.rotate_token())
    wait_until(lambda: deployment.get_site_status().spent_rho == total_rho)
    assert deployment.run_search() == total_rho == site.get_spending().rho


def test_site_that_lost_its_ledger_does_not_trust_a_restored_copy(deployment, tmp_path):
    site, spent_rho = deployment.site, deployment.run_search()
    deployment.write_backup()
    site.stop()
    deployment.restore_backup()
    shutil.rmtree(site.directory.state_directory)
    for _ in range(2):
        error = site.start().wait_for_exit()
        assert isinstance(error, LedgerError)
        assert "from a backup" in str(error)
    enrol_site(site.path, site.directory.read_credential(), checkpoint_path=tmp_path / "checkpoint")
    assert "from a backup" in str(site.start().wait_for_exit())
    confirm_spending(site.directory, 0, TIMEOUT)
    site.start()
    assert deployment.run_search() == spent_rho


def test_site_that_lost_its_ledger_does_not_trust_a_backup_without_entries(deployment):
    site = deployment.site
    deployment.write_backup()
    deployment.run_search()
    site.stop()
    deployment.restore_backup()
    shutil.rmtree(site.directory.state_directory)
    for _ in range(2):
        assert "from a backup" in str(site.start().wait_for_exit())


def test_withdrawal_needs_no_service_and_survives_a_restore(deployment):
    cluster = deployment.cluster
    deployment.run_search()
    deployment.site.stop()
    deployment.write_backup()
    withdraw_site(deployment.site.path)
    assert deployment.get_site_status().state == "withdrawn"
    deployment.restore_backup()
    assert deployment.get_site_status().state == "unconfirmed"
    search_id = cluster.submit_search(max_depth=0, site_timeout=1)
    assert "north (unconfirmed)" in cluster.wait_for_state(search_id, "paused").pause_reason


def test_unconfirmed_withdrawal_says_what_remains(deployment):
    deployment.site.stop()
    deployment.cluster.stop_replica(REPLICA_ID)
    with pytest.raises(UnavailableError, match="new graphs may still use the answers"):
        withdraw_site(deployment.site.path, retry_timeout=0)
    assert deployment.site.directory.read_config().is_withdrawn


def test_search_that_was_unfinished_in_the_backup_never_runs_again(deployment):
    cluster = deployment.cluster
    deployment.site.stop()
    search_id = cluster.submit_search()
    deployment.write_backup()
    deployment.restore_backup()
    assert "unfinished in the backup" in cluster.wait_for_state(search_id, "failed").error
    api.DELETE_SEARCH.call(cluster.admin, search_id=search_id)
    with pytest.raises(InputError, match="in use before a restore"):
        api.SUBMIT_SEARCH.call(cluster.analyst, SearchSettings(), search_id=search_id)


def test_old_copy_of_the_ledger_is_not_trusted_after_a_restore(deployment, tmp_path):
    site = deployment.site
    site.stop()
    shutil.copytree(site.directory.state_directory, tmp_path / "old")
    deployment.write_backup()
    site.start()
    spent_rho = deployment.run_search()
    site.stop()
    deployment.restore_backup()
    shutil.rmtree(site.directory.state_directory)
    shutil.copytree(tmp_path / "old", site.directory.state_directory)
    site.start()
    wait_until(lambda: site.error or deployment.get_site_status().state != "unconfirmed")
    assert site.error or site.get_spending().rho == spent_rho


@pytest.mark.parametrize("is_copy", [False, True])
def test_site_that_was_stopped_during_a_restore_needs_a_confirmation(deployment, tmp_path, is_copy):
    site = deployment.site
    site.stop()
    shutil.copytree(site.path, tmp_path / "old")
    deployment.write_backup()
    site.start()
    spent_rho = deployment.run_search()
    site.stop()
    deployment.restore_backup()
    if is_copy:
        shutil.rmtree(site.path)
        shutil.copytree(tmp_path / "old", site.path)
    for _ in range(2):
        site.start()
        wait_until(lambda: site.error or deployment.get_site_status().state != "unconfirmed")
        assert "from a backup" in str(site.error)
    confirm_spending(site.directory, 0, TIMEOUT)
    site.start()
    assert deployment.run_search() == spent_rho


def spend_and_restore_site_and_cluster(deployment):
    """Back up the stopped site and the cluster, run a search, and restore both. Return the search's rho."""
    site, copy_path = deployment.site, deployment.directory / "copy"
    shutil.copytree(site.path, copy_path)
    deployment.write_backup()
    site.start()
    spent_rho = deployment.run_search()
    site.stop()
    deployment.restore_backup()
    shutil.rmtree(site.path)
    shutil.copytree(copy_path, site.path)
    return spent_rho


def check_start_refunds_no_charge(deployment, spent_rho):
    site = deployment.site.start()
    wait_until(lambda: site.error or deployment.get_site_status().state != "unconfirmed")
    if not site.error and site.get_spending().rho < spent_rho:
        raise PrivacyLimitError(f"the restore refunded rho {spent_rho}")


def test_rolled_back_disk_image_is_not_trusted_after_a_restore(deployment):
    deployment.site.stop()
    check_start_refunds_no_charge(deployment, spend_and_restore_site_and_cluster(deployment))


def test_copied_directory_without_a_marker_is_not_trusted_after_a_restore(deployment):
    deployment.site.stop()
    convert_to_format_1(deployment.site)
    check_start_refunds_no_charge(deployment, spend_and_restore_site_and_cluster(deployment))


@pytest.mark.parametrize("lost_path", ["state", "."])
def test_site_invited_after_the_backup_does_not_get_a_new_budget(deployment, lost_path):
    deployment.write_backup()
    site = deployment.start_site(deployment.cluster.invite("south"), b"s" * 32)
    deployment.run_search()
    site.stop()
    assert api.LIST_SITES.call(deployment.cluster.admin)[1].spent_rho > 0
    shutil.rmtree(site.path / lost_path)
    deployment.restore_backup()
    generation = api.GET_CLUSTER.call(deployment.cluster.admin).generation
    enrol_site(site.path, replace(deployment.cluster.invite("south"), generation=generation), b"s" * 32)
    site.start()
    wait_until(lambda: site.error or api.LIST_SITES.call(deployment.cluster.admin)[1].lifetime_rho)
    assert "confirm-spending" in str(site.error)


@pytest.mark.parametrize(
    "is_copied",
    [False, True],
    ids=["shared_checkpoint", "copied_checkpoint"],
)
def test_clone_at_a_restored_cluster_does_not_spend_again(deployment, tmp_path, is_copied):
    site, clone, path = deployment.site, Site(tmp_path / "clone"), tmp_path / "checkpoint"
    site.stop()
    enrol_site(site.path, credential := site.directory.read_credential(), checkpoint_path=path)
    fetch_lost_ledger(site.directory, TIMEOUT)
    shutil.copy(path, tmp_path / "copy")
    deployment.write_backup()
    site.start()
    spent_rho = deployment.run_search()
    site.stop()
    deployment.restore_backup()
    enrol_site(clone.path, credential, SECRET, tmp_path / "copy" if is_copied else path)
    deployment.sites.append(clone.start())
    wait_until(lambda: clone.error or deployment.get_site_status().state != "unconfirmed")
    if not clone.error:
        raise PrivacyLimitError(f"the clone has a budget without the rho {spent_rho} of the other cluster")
    assert isinstance(clone.error, LedgerError)


def assert_start_is_refused(deployment):
    site = deployment.site.start()
    wait_until(lambda: site.error or deployment.get_site_status().state != "unconfirmed")
    assert isinstance(site.error, LedgerError)


@pytest.mark.parametrize("fault", ["lost_checkpoint", "older_local_checkpoint", "lost_ledger_file"])
def test_incomplete_copy_is_not_trusted_after_a_restore(deployment, tmp_path, fault):
    site, path = deployment.site, tmp_path / "checkpoint"
    credential, first_checkpoint = (
        site.directory.read_credential(),
        site.directory.local_checkpoint_path.read_bytes(),
    )
    if fault == "lost_checkpoint":
        enrol_site(site.path, credential, checkpoint_path=path)
    deployment.run_search()
    site.stop()
    deployment.write_backup()
    deployment.restore_backup()
    shutil.copytree(site.path.rename(tmp_path / "original"), site.path)
    if fault == "older_local_checkpoint":
        site.directory.local_checkpoint_path.write_bytes(first_checkpoint)
    else:
        (path if fault == "lost_checkpoint" else site.directory.ledger_path).unlink()
        enrol_site(site.path, credential, checkpoint_path=path)
    assert_start_is_refused(deployment)


@pytest.mark.parametrize("is_moved", [False, True], ids=["damaged_configuration", "moved_checkpoint"])
def test_enrolment_leaves_no_outdated_checkpoint_that_is_trusted(deployment, tmp_path, is_moved):
    site, path = deployment.site, tmp_path / "checkpoint"
    site.stop()
    enrol_site(site.path, credential := site.directory.read_credential(), checkpoint_path=path)
    fetch_lost_ledger(site.directory, TIMEOUT)
    deployment.write_backup()
    if not is_moved:
        site.directory.config_path.write_text("")
    enrol_site(site.path, credential, checkpoint_path=tmp_path / "moved" if is_moved else None)
    site.approve()
    site.start()
    assert deployment.run_search() > 0
    site.stop()
    deployment.restore_backup()
    shutil.rmtree(site.path)
    enrol_site(site.path, credential, SECRET, path)
    assert_start_is_refused(deployment)


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_running_site_can_move_its_checkpoint_during_a_restore(deployment, tmp_path, has_checkpoint):
    site, credential = deployment.site, deployment.site.directory.read_credential()
    enrol_site(site.path, credential, checkpoint_path=tmp_path / "checkpoint" if has_checkpoint else None)
    spent_rho = deployment.run_search()
    deployment.write_backup()
    deployment.restore_backup()
    enrol_site(site.path, credential, checkpoint_path=tmp_path / "moved")
    assert deployment.run_search() == spent_rho


def test_checkpoint_that_was_unmounted_during_its_move_is_not_trusted(deployment, tmp_path):
    site, path = deployment.site, tmp_path / "checkpoint"
    site.stop()
    enrol_site(site.path, credential := site.directory.read_credential(), checkpoint_path=path)
    fetch_lost_ledger(site.directory, TIMEOUT)
    deployment.write_backup()
    unmounted_path = path.rename(tmp_path / "unmounted")
    enrol_site(site.path, credential, checkpoint_path=tmp_path / "moved")
    unmounted_path.rename(path)
    site.start()
    assert deployment.run_search() > 0
    site.stop()
    deployment.restore_backup()
    shutil.rmtree(site.path)
    enrol_site(site.path, credential, SECRET, path)
    with suppress(LedgerError):
        fetch_lost_ledger(site.directory, TIMEOUT)
        raise PrivacyLimitError("the site accepts a ledger without the charges since the move")


def test_new_directory_has_a_ledger_report_after_a_restore_once_it_is_assumed_complete(deployment):
    site, credential = deployment.site, deployment.site.directory.read_credential()
    site.stop()
    deployment.write_backup()
    deployment.restore_backup()
    shutil.rmtree(site.path)
    enrol_site(site.path, credential, SECRET)
    with pytest.raises(LedgerError, match="spent rho is unknown"):
        build_ledger_report(site.path)
    confirm_spending(site.directory, 0, TIMEOUT)
    assert build_ledger_report(site.path).spent_rho < 0.01


def test_ledger_report_of_an_old_copy_does_not_understate_the_spending_after_a_restore(deployment, tmp_path):
    site = deployment.site
    site.stop()
    fetch_lost_ledger(site.directory, TIMEOUT)
    shutil.copytree(site.path, tmp_path / "copy")
    deployment.write_backup()
    site.start()
    spent_rho = deployment.run_search()
    site.stop()
    deployment.restore_backup()
    with suppress(LedgerError):
        if (stated_rho := build_ledger_report(tmp_path / "copy").spent_rho) < spent_rho:
            raise PrivacyLimitError(f"the report states rho {stated_rho} for {spent_rho}")


def test_confirmed_site_is_not_called_unapproved_before_its_service_starts(deployment):
    deployment.wait_for_new_cohorts(())
    deployment.write_backup()
    deployment.site.stop()
    deployment.restore_backup()
    confirm_spending(deployment.site.directory, 0, TIMEOUT)
    status = deployment.get_site_status()
    assert status.state == "unconfirmed" and "its service has sent no offer" in status.detail
    deployment.site.start()
    assert deployment.run_search() > 0
