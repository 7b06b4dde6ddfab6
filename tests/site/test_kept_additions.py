"""Additions that outlive a change of dictionary are recognized, recovered and charged as before."""

import shutil
import time

import numpy as np
import pytest
from fedcausal.site.publication.release_schedule import DAY

from fedcausal.api.site_messages import verify_ledger_entry
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from tests.site import test_steward_commands
from tests.site.test_open_privacy_limits import PrivacyLimitError, mark_open_limit
from tests.support.site_harness import DICTIONARY, generate_columns, generate_table
from tests.support.site_steps import (
    BINARY_NAMES,
    add_tables,
    pay_for_offer,
    restart_site,
    set_addition_ages,
)

site = test_steward_commands.site
EXTENDED_DICTIONARY = build_dictionary([*DICTIONARY.variables, Variable("urea", "continuous")])


def generate_extended_table(seed=0, row_count=20_000):
    urea = generate_columns(seed + 100, row_count)["age"]
    return MemoryTable(generate_columns(seed, row_count) | {"urea": urea})


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("is_approved", [False, True])
def test_repeated_addition_with_a_new_column_changes_no_offer(network, coordinator, is_approved, is_lost):
    site = network.create_site()
    add_tables(site, generate_table(1, 3000))
    set_addition_ages(site, [15])
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    if is_approved:
        site.approve(variable_names=EXTENDED_DICTIONARY.names)
    expected = pay_for_offer(site, coordinator)
    for _ in range(2):
        if is_lost:
            shutil.rmtree(site.directory.cohorts_directory)
            take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
        assert not add_cohort(site.path, generate_extended_table(1, 3000), is_known_disjoint=True)
    offer = restart_site(site, coordinator)
    assert (offer.cohorts, offer.quotas) == (expected.cohorts, expected.quotas) and len(offer.cohorts) == 2
    _, addition = site.directory.read_snapshot().cohorts
    assert ("urea" in site.directory.open_cohort(addition).variable_names) != is_approved


def test_new_patient_who_is_equal_in_the_earlier_columns_is_added(site, tmp_path):
    def run_snapshot(name, header, rows, *options):
        export = tmp_path / name
        lines = (",".join([f"{name}-{index}", *map(str, row)]) for index, row in enumerate(rows))
        export.write_text("\n".join([",".join(["mrn", *header]), *lines]) + "\n")
        export.with_suffix(".mapping.toml").write_text('patient_id = "mrn"')
        test_steward_commands.run_command("snapshot", site.path, export, *options)

    rows = np.random.default_rng(0).integers(2, size=(3000, 3))
    run_snapshot("export.csv", BINARY_NAMES, rows)
    run_snapshot("first.csv", BINARY_NAMES, rows[:1], "--add")
    run_snapshot("second.csv", (*BINARY_NAMES, "age"), [[*rows[0], 51.5]], "--add")
    assert len(site.directory.read_snapshot().cohorts) == 3


@pytest.mark.parametrize("is_redefined", [False, True], ids=["removed", "redefined"])
def test_change_of_an_unapproved_variable_keeps_the_additions(network, coordinator, is_redefined):
    def generate_changed_table(seed=0, row_count=20_000):
        ones = {"urea": np.ones(row_count, np.uint8)} if is_redefined else {}
        return MemoryTable(generate_columns(seed, row_count) | ones)

    site = network.create_site()
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY)
    add_tables(site, generate_extended_table(1, 3000))
    set_addition_ages(site, [15])
    expected = pay_for_offer(site, coordinator)
    redefined = [Variable("urea", "binary", DICTIONARY.get_variable("event").levels)] if is_redefined else []
    dictionary = build_dictionary([*DICTIONARY.variables, *redefined])
    take_snapshot(site.path, generate_changed_table(), dictionary, may_shrink=False)
    offer = restart_site(site, coordinator)
    assert (offer.cohorts, offer.quotas) == (expected.cohorts, expected.quotas) and len(offer.cohorts) == 2
    _, addition = site.directory.read_snapshot().cohorts
    assert "urea" not in site.directory.open_cohort(addition).variable_names
    shutil.rmtree(site.directory.get_cohort_path(addition))
    assert not add_cohort(site.path, generate_changed_table(1, 3000), is_known_disjoint=True)


def test_additions_that_remain_after_a_replacement_are_released(network, coordinator):
    site, tables = network.create_site(), [generate_table(seed, 2300) for seed in range(1, 5)]
    add_tables(site, *tables)
    set_addition_ages(site, [15] * 4)
    pay_for_offer(site, coordinator)
    take_snapshot(site.path, generate_table(), DICTIONARY)
    add_tables(site, *tables[:3])
    set_addition_ages(site, [40] * 3)
    assert restart_site(site, coordinator).waiting.addition_count == 0


def test_lost_addition_is_recovered_after_the_export_has_gained_a_declared_column(network):
    site = network.create_site()
    take_snapshot(site.path, generate_table(), EXTENDED_DICTIONARY)
    add_tables(site, generate_table(1, 3000))
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    shutil.rmtree(site.directory.cohorts_directory)
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    assert not add_cohort(site.path, generate_extended_table(1, 3000), is_known_disjoint=True)
    snapshot = site.directory.read_snapshot()
    assert len(snapshot.cohorts) == 2 and not site.directory.list_missing_cohorts(snapshot)


@mark_open_limit("the dropped addition's count is charged, and the new one may have its patients")
def test_new_addition_after_a_dropped_one_costs_no_refresh(network, coordinator, monkeypatch):
    site = network.create_site()
    add_tables(site, generate_table(1, 20))
    assert pay_for_offer(site, coordinator).waiting.addition_count == 1
    take_snapshot(site.path, generate_table(), DICTIONARY)
    add_tables(site, generate_table(2, 20))
    read_time = time.time
    monkeypatch.setattr(time, "time", lambda: read_time() + 15 * DAY)
    pay_for_offer(site, coordinator)
    if snapshot_index := verify_ledger_entry(coordinator.entries[-1]).snapshot_index:
        raise PrivacyLimitError(f"the new addition is charged under snapshot {snapshot_index}")


def test_correction_of_an_unapproved_variable_removes_it_from_the_kept_additions(network):
    def generate_corrected_table(seed=0, row_count=20_000):
        columns = generate_columns(seed, row_count)
        return MemoryTable(columns | {"female": 1 - columns["female"]})

    def open_addition():
        return site.directory.open_cohort(site.directory.read_snapshot().cohorts[1])

    approved_names = tuple(name for name in DICTIONARY.names if name not in ("crp", "female"))
    site = network.create_site(variable_names=approved_names)
    add_tables(site, generate_table(1, 3000))
    take_snapshot(site.path, generate_corrected_table(), DICTIONARY, may_shrink=False)
    assert set(open_addition().variable_names) == {*approved_names, "crp"}
    assert not add_cohort(site.path, generate_corrected_table(1, 3000), is_known_disjoint=True)
    assert open_addition().variable_names == DICTIONARY.names


def test_correction_after_an_export_without_the_variable_removes_it_from_the_additions(network):
    def generate_corrected_table(seed=0, row_count=20_000):
        return MemoryTable((columns := generate_columns(seed, row_count)) | {"urea": -columns["age"]})

    def list_addition_variables():
        return site.directory.open_cohort(site.directory.read_snapshot().cohorts[1]).variable_names

    site = network.create_site()
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY)
    add_tables(site, generate_extended_table(1, 3000))
    for table in (generate_table(), generate_corrected_table()):
        take_snapshot(site.path, table, EXTENDED_DICTIONARY, may_shrink=False)
    assert list_addition_variables() == DICTIONARY.names
    assert not add_cohort(site.path, generate_corrected_table(1, 3000), is_known_disjoint=True)
    assert list_addition_variables() == EXTENDED_DICTIONARY.names


def test_second_approval_of_a_variable_keeps_it_in_the_repeated_addition(network, coordinator):
    site = network.create_site()
    add_tables(site, generate_table(1))
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    for dictionary in (EXTENDED_DICTIONARY, DICTIONARY):
        site.approve(variable_names=dictionary.names)
        pay_for_offer(site, coordinator)
    assert not add_cohort(site.path, generate_extended_table(1), is_known_disjoint=True)
    test_steward_commands.run_command("approve", site.path, "--yes", "--variables", "all")
    assert "urea" in site.directory.open_cohort(site.directory.read_snapshot().cohorts[1]).variable_names


def test_correction_after_an_export_without_an_approved_variable_leaves_one_coding(network):
    site = network.create_site()
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY)
    add_tables(site, generate_extended_table(1, 3000))
    site.approve(variable_names=EXTENDED_DICTIONARY.names)
    for table in (generate_table(), MemoryTable((columns := generate_columns()) | {"urea": -columns["age"]})):
        take_snapshot(site.path, table, EXTENDED_DICTIONARY, may_shrink=False)
    assert "urea" not in site.directory.open_cohort(site.directory.read_snapshot().cohorts[1]).variable_names
