"""A lost or outdated site.json loses no records, causes no charge and undoes no decision."""

import shutil

import pytest

from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from tests.site import test_steward_commands
from tests.site.test_steward_commands import run_command, write_export
from tests.support.earlier_sites import create_site_without_history
from tests.support.site_harness import DICTIONARY, generate_columns, generate_table
from tests.support.site_steps import (
    add_tables,
    check_site_waits_for_records,
    pay_for_offer,
    restart_site,
)

site = test_steward_commands.site
approved_site = test_steward_commands.approved_site


def freeze_table(site, table):
    take_snapshot(site.path, table, DICTIONARY, may_shrink=False, is_trial=False)


def count_waiting_records(site):
    entries = site.directory.read_config().waiting_snapshot.cohorts
    return [site.directory.open_cohort(entry).row_count for entry in entries]


def test_search_under_an_old_configuration_charges_no_cohort_again(network, coordinator):
    site = network.create_site()
    add_tables(site, *(generate_table(seed, 1200) for seed in range(1, 4)))
    old_content = site.directory.read_config_content()
    add_tables(site, generate_table(4, 1200))
    expected, charges = pay_for_offer(site, coordinator), coordinator.charges
    site.directory.config_path.write_bytes(old_content)
    assert pay_for_offer(site, coordinator).cohorts == expected.cohorts
    assert coordinator.charges == charges


@pytest.mark.parametrize(
    "command", ["withdraw", "approve --yes --exclude crp", "approve --yes --no-evidence", "snapshot"]
)
def test_old_configuration_undoes_no_later_command(approved_site, tmp_path, command):
    directory, (name, *options) = approved_site.directory, command.split()
    old_content, old_config = directory.read_config_content(), directory.read_config()
    if name == "snapshot":
        options = [write_export(tmp_path / "refresh.csv", 1)]
    run_command(name, approved_site.path, *options)
    expected = directory.read_config()
    directory.config_path.write_bytes(old_content)
    assert directory.read_config() == expected != old_config


def test_old_cohorts_directory_undoes_no_withdrawal(approved_site, tmp_path):
    directory = approved_site.directory
    shutil.copytree(directory.cohorts_directory, tmp_path / "backup")
    run_command("withdraw", approved_site.path)
    shutil.rmtree(directory.cohorts_directory)
    shutil.copytree(tmp_path / "backup", directory.cohorts_directory)
    assert directory.read_config().is_withdrawn


def test_addition_under_an_old_configuration_keeps_the_waiting_refresh(network, coordinator):
    site = network.create_site()
    pay_for_offer(site, coordinator)
    old_content = site.directory.read_config_content()
    freeze_table(site, generate_table(1, 21_000))
    site.directory.config_path.write_bytes(old_content)
    add_tables(site, generate_table(2, 1000))
    assert count_waiting_records(site) == [21_000, 1000]


@pytest.mark.parametrize("repeated_seed", [0, 1], ids=["export_in_service", "waiting_export"])
def test_recovery_keeps_both_snapshots_whichever_was_frozen_last(network, coordinator, repeated_seed):
    site = network.create_site()
    expected = pay_for_offer(site, coordinator)
    freeze_table(site, generate_table(1))
    with pytest.MonkeyPatch.context() as patch:
        frozen_at = site.directory.read_newest_snapshot().cohorts[0].frozen_at
        patch.setattr("fedcausal.site.lifecycle.snapshots.time.time", lambda: frozen_at + 60)
        freeze_table(site, generate_table())
    site.directory.config_path.unlink()
    enrol_site(site.path, coordinator.invitation)
    freeze_table(site, generate_table(repeated_seed))
    shutil.rmtree(site.directory.state_directory)
    run_command("approve", site.path, "--yes")
    assert count_waiting_records(site) == [20_000]
    assert restart_site(site, coordinator).cohorts == expected.cohorts


def test_search_during_the_recovery_of_a_group_on_a_new_disk_is_not_charged(network, coordinator):
    site, tables = network.create_site(), [generate_table(seed, 2300) for seed in range(1, 5)]
    add_tables(site, *tables)
    expected, charges = pay_for_offer(site, coordinator), coordinator.charges
    site = network.create_site()
    for table in tables:
        check_site_waits_for_records(site, coordinator, expected.cohorts[0].cohort_id)
        assert coordinator.charges == charges
        add_tables(site, table)
    offer = restart_site(site, coordinator)
    assert offer.cohorts == expected.cohorts


def test_withdrawal_after_a_loss_of_the_approval_states_what_happens_to_the_evidence(
    approved_site, coordinator, tmp_path
):
    shutil.rmtree(approved_site.path)
    run_command("enrol", approved_site.path, tmp_path / "invitation.json")
    assert "evidence is withheld" in run_command("withdraw", approved_site.path).output
    assert not coordinator.offer.allows_evidence_bundles
    run_command("snapshot", approved_site.path, tmp_path / "export.csv")
    run_command("approve", approved_site.path, "--yes")
    assert "their evidence remain" in run_command("withdraw", approved_site.path).output
    assert coordinator.offer.allows_evidence_bundles


@pytest.mark.parametrize("loss", ["directory", "rollback"])
def test_cohorts_from_a_backup_undo_no_withdrawal_that_followed_a_loss(approved_site, tmp_path, loss):
    directory, old_content = approved_site.directory, approved_site.directory.read_config_content()
    for _ in range(4):
        approved_site.approve()
    shutil.move(directory.cohorts_directory, tmp_path / "backup")
    if loss == "directory":
        shutil.rmtree(approved_site.path)
        run_command("enrol", approved_site.path, tmp_path / "invitation.json")
    else:
        directory.config_path.write_bytes(old_content)
    run_command("withdraw", approved_site.path)
    expected = directory.read_config()
    shutil.move(tmp_path / "backup", directory.cohorts_directory)
    assert directory.read_config() == expected and expected.is_withdrawn


@pytest.mark.parametrize("may_shrink", [False, True])
def test_refresh_after_a_loss_of_the_approval_waits_for_its_period(network, coordinator, may_shrink):
    site = network.create_site()
    expected = pay_for_offer(site, coordinator)
    site.directory.config_path.unlink()
    enrol_site(site.path, coordinator.invitation)
    take_snapshot(site.path, generate_table(1, 21_000), DICTIONARY, may_shrink=may_shrink, is_trial=False)
    run_command("approve", site.path, "--yes")
    assert count_waiting_records(site) == [21_000]
    assert restart_site(site, coordinator).cohorts == expected.cohorts
    run_command("replace", site.path, "--yes")
    assert not coordinator.offer.has_waiting_refresh


@pytest.mark.parametrize("step", [1, -1], ids=["approved", "excluded"])
def test_change_of_a_variable_that_only_additions_have_keeps_them_offered(network, coordinator, step):
    columns = generate_columns()
    del columns["crp"]
    before, after = (tuple(sorted(columns)), DICTIONARY.names)[::step]
    site = network.create_site(MemoryTable(columns), variable_names=before)
    add_tables(site, generate_table(1, 5000), generate_table(2, 5000))
    pay_for_offer(site, coordinator)
    site.approve(variable_names=after)
    assert len(restart_site(site, coordinator).cohorts) == 3


def test_lost_configuration_undoes_no_withdrawal(approved_site, tmp_path):
    run_command("withdraw", approved_site.path)
    approved_site.directory.config_path.unlink()
    assert "approve" not in run_command("enrol", approved_site.path, tmp_path / "invitation.json").output
    assert approved_site.directory.read_config().is_withdrawn


def test_new_addition_after_the_restore_of_an_old_directory_costs_no_refresh(network, coordinator):
    site, tables = network.create_site(), [generate_table(seed, 5000) for seed in range(1, 4)]
    add_tables(site, tables[0])
    pay_for_offer(site, coordinator)
    backup = network.copy_site(site)
    add_tables(site, tables[1])
    expected = pay_for_offer(site, coordinator)
    spent_rho = coordinator.spent_rho
    check_site_waits_for_records(backup, coordinator, expected.cohorts[0].cohort_id)
    with pytest.raises(InputError, match="site recover"):
        add_tables(backup, tables[2])
    for table in tables[1:]:
        add_tables(backup, table)
        offer = pay_for_offer(backup, coordinator)
    assert coordinator.spent_rho == pytest.approx(spent_rho)
    assert offer.cohorts[:-1] == expected.cohorts


def test_site_that_lost_every_history_gets_no_fresh_noise_for_the_same_export(network, coordinator):
    expected = pay_for_offer(network.create_site(), coordinator)
    charges, site = coordinator.charges, create_site_without_history(network)
    assert pay_for_offer(site, coordinator).cohorts == expected.cohorts and coordinator.charges == charges
    run_command("replace", site.path, "--yes")
    assert pay_for_offer(site, coordinator).cohorts == expected.cohorts and coordinator.charges == charges
