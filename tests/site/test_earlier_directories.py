"""A site directory of an earlier release migrates without a charge, and undoes no decision."""

import shutil

import pytest
from msgspec.structs import replace

from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from tests.site import test_steward_commands
from tests.site.test_steward_commands import run_command, write_export
from tests.support.earlier_sites import convert_to_earlier_format, encode_earlier_config
from tests.support.site_harness import generate_table
from tests.support.site_steps import pay_for_offer, restart_site

site, approved_site = test_steward_commands.site, test_steward_commands.approved_site
RESTRICTIONS = [
    "withdraw",
    "approve --yes --exclude crp",
    "approve --yes --no-evidence",
    "approve --yes --lifetime-rho 0.3 --search-rho 0.05 --min-record-count 50",
]


def write_earlier_files(site, coordinator, config_content, copy_content):
    """Leave site.json and its copy in cohorts/ as the only records of the steward's commands."""
    directory = site.directory
    first_path = directory.get_cohort_path(directory.read_newest_snapshot().cohorts[0])
    convert_to_earlier_format(site)
    directory.config_path.write_bytes(config_content)
    (first_path / "configuration.json").write_bytes(copy_content)
    coordinator.history = coordinator.offer = None


def run_and_get_configs(site, command):
    earlier, (name, *options) = site.directory.read_config(), command.split()
    run_command(name, site.path, *options)
    return earlier, site.directory.read_config()


def test_backup_from_before_the_upgrade_catches_up(network, coordinator):
    site = network.create_site()
    convert_to_earlier_format(site, write_count=3)
    backup = network.copy_site(site)
    run_command("approve", site.path, "--yes", "--exclude", "crp")
    expected = pay_for_offer(site, coordinator)
    assert restart_site(backup, coordinator) == expected


@pytest.mark.parametrize("command", RESTRICTIONS)
def test_newer_copy_in_the_cohorts_takes_precedence(approved_site, coordinator, command):
    earlier, expected = run_and_get_configs(approved_site, command)
    contents = encode_earlier_config(earlier, write_count=3), encode_earlier_config(expected, write_count=4)
    write_earlier_files(approved_site, coordinator, *contents)
    config = approved_site.directory.read_config()
    assert (config.approval, config.is_withdrawn) == (expected.approval, expected.is_withdrawn)
    assert not config.has_conflict


@pytest.mark.parametrize("step", [1, -1], ids=["old_file", "downgrade"])
@pytest.mark.parametrize("command", RESTRICTIONS)
def test_files_of_unknown_order_release_nothing_and_default_to_the_stricter(
    approved_site, coordinator, command, step
):
    configs = run_and_get_configs(approved_site, command)
    unordered, copied = configs[::step]
    contents = encode_earlier_config(unordered), encode_earlier_config(copied, write_count=3)
    write_earlier_files(approved_site, coordinator, *contents)
    approved_site.start()
    offer = coordinator.wait_for_offer(lambda offer: True)
    assert not offer.cohorts and offer.allows_evidence_bundles == (command == "withdraw")
    run_command("approve", approved_site.path, "--yes")
    assert approved_site.directory.read_config().approval == configs[1].approval
    coordinator.wait_for_offer()


@pytest.mark.parametrize("step", [1, -1], ids=["old_file", "downgrade"])
def test_files_of_unknown_order_drop_no_addition_silently(approved_site, coordinator, tmp_path, step):
    configs = run_and_get_configs(
        approved_site, f"snapshot {write_export(tmp_path / 'new.csv', 10_000)} --add"
    )
    unordered, copied = configs[::step]
    contents = encode_earlier_config(unordered), encode_earlier_config(copied, write_count=3)
    write_earlier_files(approved_site, coordinator, *contents)
    config = approved_site.directory.read_config()
    assert config.list_directory_names() == configs[1].list_directory_names()
    assert config.has_conflict


def test_approvals_without_a_shared_variable_approve_none_by_default(network, coordinator):
    site = network.create_site(variable_names=("age", "crp"))
    earlier, later = run_and_get_configs(site, "approve --yes --variables event,female")
    write_earlier_files(site, coordinator, encode_earlier_config(earlier), encode_earlier_config(later, 2, 3))
    with pytest.raises(InputError, match="--variables"):
        run_command("approve", site.path, "--yes")
    run_command("approve", site.path, "--yes", "--variables", "event")
    run_command("approve", site.path, "--yes")
    assert site.directory.read_config().approval.variable_names == ("event",)


def test_lost_configuration_is_restored_from_its_copy_and_needs_an_approval(network, coordinator):
    site = network.create_site()
    write_earlier_files(site, coordinator, b"", encode_earlier_config(site.directory.read_config(), 2, 3))
    enrol_site(site.path, coordinator.invitation)
    site.start()
    assert not coordinator.wait_for_offer(lambda offer: not offer.cohorts).allows_evidence_bundles
    run_command("approve", site.path, "--yes")
    assert coordinator.wait_for_offer().allows_evidence_bundles


def test_ledger_marker_still_exposes_hidden_entries(network, coordinator):
    site = network.create_site()
    pay_for_offer(site, coordinator)
    convert_to_earlier_format(site, write_count=3)
    shutil.rmtree(site.directory.state_directory)
    hidden_entry = coordinator.entries.pop()
    marker = f'{{"sequence_number": 3, "digest": "{hidden_entry.digest}", "checkpoint_identity": "1 2"}}'
    (site.path / "ledger-marker.json").write_text(marker)
    for _ in range(2):
        assert "names ledger entry 3" in str(site.start().wait_for_exit())
    with pytest.raises(InputError, match="--missing-rho"):
        run_command("confirm-spending", site.path, "--yes")
    run_command("confirm-spending", site.path, "--yes", "--missing-rho", 0.25)
    assert restart_site(site, coordinator).lifetime_rho == 0.75


def test_snapshot_that_an_earlier_release_replaced_does_not_return_to_service(network, coordinator):
    replaced = (site := network.create_site()).directory.read_config()
    take_snapshot(site.path, generate_table(1), coordinator.dictionary, is_trial=False)
    installed = site.directory.read_config()
    contents = encode_earlier_config(installed), encode_earlier_config(replaced, write_count=3)
    write_earlier_files(site, coordinator, *contents)
    site.start()
    assert coordinator.wait_for_offer(lambda offer: True).recovery_reason == "conflict"
    assert (
        site.directory.read_config().conflicting_snapshot.cohorts[0].directory_name
        in installed.list_directory_names()
    )


def test_old_configuration_undoes_no_withdrawal_from_before_the_upgrade(approved_site, coordinator):
    earlier, _ = run_and_get_configs(approved_site, "withdraw")
    convert_to_earlier_format(approved_site)
    coordinator.history = None
    for _ in range(2):
        coordinator.offer = None
        approved_site.start()
        assert coordinator.wait_for_offer(lambda offer: True).status == "withdrawn"
        approved_site.stop()
        approved_site.directory.config_path.write_bytes(encode_earlier_config(earlier))


@pytest.mark.parametrize("step", [1, -1], ids=["old_file", "downgrade"])
def test_evidence_stays_withheld_if_only_one_file_has_an_approval(approved_site, coordinator, step):
    approved = approved_site.directory.read_config()
    unordered, copied = (approved, replace(approved, approval=None, approved_variables=()))[::step]
    contents = encode_earlier_config(unordered), encode_earlier_config(copied, write_count=3)
    write_earlier_files(approved_site, coordinator, *contents)
    approved_site.start()
    offer = coordinator.wait_for_offer(lambda offer: True)
    assert not (offer.cohorts or offer.allows_evidence_bundles)
