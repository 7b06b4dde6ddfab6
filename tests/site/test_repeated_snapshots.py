"""Repeating an export without --replace deletes no other records, and widens no approval."""

import pytest

from fedcausal.ingest.mapping.mapping_file import SiteMapping
from fedcausal.ingest.sources.source import open_source
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from tests.site import test_steward_commands
from tests.site.test_kept_additions import EXTENDED_DICTIONARY, generate_extended_table
from tests.site.test_repeated_additions import add_export, edit_export
from tests.site.test_steward_commands import run_command, write_export
from tests.support.site_harness import DICTIONARY, generate_columns, generate_table
from tests.support.site_steps import (
    add_tables,
    pay_for_offer,
    restart_site,
)

site = test_steward_commands.site
approved_site = test_steward_commands.approved_site


@pytest.mark.parametrize("has_identifiers", [True, False])
def test_first_export_with_other_values_needs_replace_to_delete_additions(site, tmp_path, has_identifiers):
    def freeze_export(*options):
        run_command("snapshot", site.path, export, "--one-row-per-patient", *options)
        return len(site.directory.read_newest_snapshot().cohorts)

    export = write_export(tmp_path / "export.csv", has_identifiers=has_identifiers)
    # Earlier releases accepted additions without identifiers.
    mapping = SiteMapping(patient_id="mrn") if has_identifiers else SiteMapping()
    addition = open_source(write_export(tmp_path / "night.csv", 6000, 1000), DICTIONARY, mapping)
    freeze_export()
    add_cohort(site.path, addition, is_known_disjoint=True)
    expected = site.directory.read_newest_snapshot()
    edit_export(export, lambda frame: frame.assign(age=frame.age.astype(float) * 10))
    with pytest.raises(InputError, match="1,000 added records"):
        freeze_export()
    assert site.directory.read_newest_snapshot() == expected
    assert freeze_export("--replace") == 1
    add_cohort(site.path, addition, is_known_disjoint=True)
    write_export(export, 0, 7000, has_identifiers)
    assert freeze_export() == 1


@pytest.mark.parametrize("is_approved", [True, False])
def test_first_export_that_gains_a_column_of_the_additions_keeps_them(site, tmp_path, is_approved):
    bmi = generate_columns(5, 6000)["bmi"]
    run_command("snapshot", site.path, write_export(tmp_path / "export.csv"))
    add_export(site, write_export(tmp_path / "night.csv", 6000, bmi=bmi))
    if is_approved:
        run_command("approve", site.path, "--yes", "--variables", "all")
    run_command("snapshot", site.path, write_export(tmp_path / "export.csv", bmi=bmi))
    tables = map(site.directory.open_cohort, site.directory.read_newest_snapshot().cohorts)
    assert ["bmi" in table.variable_names for table in tables] == [True, True]


def test_repeated_export_in_service_keeps_the_waiting_refresh(network, coordinator):
    site, options = network.create_site(), {"may_shrink": False, "is_trial": False}
    pay_for_offer(site, coordinator)
    take_snapshot(site.path, generate_table(1), DICTIONARY, **options)
    add_tables(site, generate_table(2, 1000))
    expected = site.directory.read_config().waiting_snapshot
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, **options)
    config = site.directory.read_config()
    assert config.waiting_snapshot == expected
    assert [site.directory.open_cohort(entry).row_count for entry in expected.cohorts] == [20_000, 1000]
    take_snapshot(site.path, generate_table(), DICTIONARY, may_shrink=True, is_trial=False)
    assert not restart_site(site, coordinator).has_waiting_refresh


def test_recovery_of_the_configuration_keeps_the_waiting_refresh(network, coordinator):
    site, options = network.create_site(), {"may_shrink": False, "is_trial": False}
    pay_for_offer(site, coordinator)
    site.stop()
    take_snapshot(site.path, generate_table(1), DICTIONARY, **options)
    add_tables(site, generate_table(2, 1000))
    expected = site.directory.read_config().waiting_snapshot
    site.directory.config_path.unlink()
    enrol_site(site.path, coordinator.invitation)
    take_snapshot(site.path, generate_table(), DICTIONARY, **options)
    assert site.directory.read_config().waiting_snapshot == expected
    assert [site.directory.open_cohort(entry).row_count for entry in expected.cohorts] == [20_000, 1000]


def test_default_approval_omits_a_column_that_only_an_addition_has(approved_site, tmp_path):
    expected = approved_site.directory.read_config().approval
    addition = write_export(tmp_path / "night.csv", 6000, bmi=generate_columns(5, 6000)["bmi"])
    add_export(approved_site, addition)
    approved_site.directory.config_path.unlink()
    run_command("enrol", approved_site.path, tmp_path / "invitation.json")
    run_command("snapshot", approved_site.path, tmp_path / "export.csv")
    add_export(approved_site, addition)
    run_command("approve", approved_site.path, "--yes")
    assert approved_site.directory.read_config().approval == expected
