"""A nightly job looks the same to the coordinator whether its export has one new patient or none."""

import os
import shutil
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedcausal.api.site_messages import verify_ledger_entry
from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.table import MemoryTable, load_table
from fedcausal.site.lifecycle.cohort_recovery import recover_cohorts
from fedcausal.site.lifecycle.snapshots import take_snapshot
from tests.site import test_steward_commands
from tests.site.test_lost_cohorts import replace_disk
from tests.site.test_open_privacy_limits import PrivacyLimitError, mark_open_limit
from tests.site.test_steward_commands import run_command, write_export
from tests.support.earlier_sites import convert_to_earlier_format, create_site_without_history
from tests.support.site_harness import DICTIONARY, generate_columns, generate_table
from tests.support.site_steps import (
    add_tables,
    check_site_waits_for_records,
    pay_for_offer,
    restart_site,
    set_addition_ages,
)

site, approved_site = test_steward_commands.site, test_steward_commands.approved_site


@pytest.mark.parametrize("row_count", [0, 1])
def test_offer_and_ledger_show_only_that_the_job_ran(approved_site, coordinator, tmp_path, row_count):
    for night, file_name in enumerate(("first.csv", "second.csv", "second.csv")):
        export = write_export(tmp_path / file_name, 10_000 + night, row_count)
        with pytest.MonkeyPatch.context() as patch:
            now = time.time() - 100 * (3 - night)
            os.utime(export, (now, now))
            patch.setattr(time, "time", lambda now=now: now)
            # Repeating the command adds nothing.
            for _ in range(2):
                run_command("snapshot", approved_site.path, export, "--add")
    offer = restart_site(approved_site, coordinator)
    assert (offer.waiting.addition_count, offer.waiting.noisy_record_count) == (3, None)
    assert len(offer.frozen_cohorts) == len(coordinator.charges) == 4


@pytest.mark.parametrize("kept_nights", [(), (2,)], ids=["none_kept", "one_kept"])
def test_recovery_needs_no_empty_export(approved_site, coordinator, tmp_path, kept_nights):
    # The secret is random. Noise must neither make one night large (750) nor two too few for a pool (953).
    site, row_counts = approved_site, {1: 620, 2: 0, 3: 620, 4: 0, 5: 0, 6: 620}

    def add_exports(nights):
        for night in nights:
            export = write_export(tmp_path / f"night-{night}.csv", 10_000 * night, row_counts[night])
            run_command("snapshot", site.path, export, "--add")

    checkpoint_options = "--checkpoint", tmp_path / "checkpoint"
    run_command("enrol", site.path, tmp_path / "invitation.json", *checkpoint_options)
    add_exports(range(1, 6))
    set_addition_ages(site, [15] * 5)
    expected, charges = pay_for_offer(site, coordinator), coordinator.charges
    for night in {2, 4, 5}.difference(kept_nights):
        (tmp_path / f"night-{night}.csv").unlink()
    replace_disk(site, tmp_path, *checkpoint_options)
    run_command("recover", site.path)
    assert pay_for_offer(site, coordinator) == expected and coordinator.charges == charges
    add_exports([6])
    assert len(pay_for_offer(site, coordinator).frozen_cohorts) == 7
    assert {verify_ledger_entry(entry).snapshot_index for entry in coordinator.entries} == {0}


def test_offer_does_not_show_which_awaited_additions_were_empty(network, coordinator):
    site = network.create_site()
    add_tables(site, generate_table(1, 5000), generate_table(2, 0), generate_table(3, 1))
    pay_for_offer(site, coordinator)
    site = network.create_site()
    add_tables(site, generate_table(1, 5000))
    check_site_waits_for_records(site, coordinator, coordinator.offer.cohorts[0].cohort_id)


def recover_without_empty_export(network, coordinator):
    """Return an upgraded site that release 0.6.0 recovered. Only its additions have the unapproved `crp`."""
    columns = generate_columns()
    del columns["crp"]
    options = {"table": MemoryTable(columns), "variable_names": tuple(sorted(columns))}
    site = network.create_site(**options)
    add_tables(site, generate_table(1, 5000), generate_table(2, 0))
    pay_for_offer(site, coordinator)
    site = create_site_without_history(network, **options)
    add_tables(site, generate_table(1, 5000))
    convert_to_earlier_format(site, write_count=3)
    coordinator.history = None
    assert len(pay_for_offer(site, coordinator).frozen_cohorts) == 3
    return site


@pytest.mark.parametrize("row_count", [0, 1])
def test_ledger_shows_only_that_the_job_ran_after_a_recovery(network, coordinator, tmp_path, row_count):
    site, columns = recover_without_empty_export(network, coordinator), generate_columns(5, row_count)
    del columns["grade"]
    pq.write_table(pa.table(columns | {"grade": ["low"] * row_count}), tmp_path / "night.parquet")
    charge_count = len(coordinator.charges)
    add_tables(site, open_source(tmp_path / "night.parquet", DICTIONARY))
    assert len(restart_site(site, coordinator).frozen_cohorts) == 4
    assert len(coordinator.charges) == charge_count + 1


def test_approval_of_a_later_column_after_a_recovery_keeps_the_additions(network, coordinator):
    site = recover_without_empty_export(network, coordinator)
    run_command("approve", site.path, "--yes", "--variables", "all")
    assert len(restart_site(site, coordinator).cohorts) == 2


def test_restored_empty_addition_is_recovered_after_a_loss_of_the_cohorts(network, coordinator, tmp_path):
    site = recover_without_empty_export(network, coordinator)
    first_table = load_table(site.directory.open_cohort(site.directory.read_snapshot().cohorts[0]))
    # It lacks the unapproved column, and so matches the restored addition too.
    narrow_export = tmp_path / "narrow.csv"
    narrow_export.write_text(",".join(first_table.variable_names) + "\n")
    add_tables(site, open_source(narrow_export, DICTIONARY))
    expected, charges = pay_for_offer(site, coordinator), coordinator.charges
    site.stop()
    shutil.rmtree(site.directory.cohorts_directory)
    take_snapshot(site.path, first_table, DICTIONARY, may_shrink=False)
    add_tables(site, generate_table(1, 5000))
    add_tables(site, open_source(narrow_export, DICTIONARY))
    add_tables(site, generate_table(2, 0))
    assert pay_for_offer(site, coordinator) == expected and coordinator.charges == charges
    add_tables(site, generate_table(4, 5000))
    assert len(pay_for_offer(site, coordinator).frozen_cohorts) == 5


def test_empty_export_that_is_written_again_during_a_recovery_counts_once(
    approved_site, coordinator, tmp_path
):
    site, export = approved_site, write_export(tmp_path / "night.csv", 10_000, 0)
    run_command("snapshot", site.path, export, "--add")
    pay_for_offer(site, coordinator)
    charges = coordinator.charges
    shutil.copy(site.directory.secret_path, tmp_path / "secret")
    shutil.rmtree(site.path)
    run_command("enrol", site.path, tmp_path / "invitation.json", "--secret", tmp_path / "secret")
    os.utime(export, (time.time() + 100,) * 2)
    run_command("confirm-spending", site.path, "--yes")
    run_command("recover", site.path, export)
    restart_site(site, coordinator)
    if coordinator.charges != charges:
        raise PrivacyLimitError("the ledger shows that the repeated export was empty")


@pytest.mark.parametrize("row_count", [0, 1])
def test_directory_whose_part_is_overwritten_is_a_new_export(approved_site, tmp_path, row_count):
    (export := tmp_path / "night").mkdir()
    for night in range(3):
        part = write_export(tmp_path / "night.csv", 10_000 + night, row_count)
        now = time.time() - 100 * (3 - night)
        os.utime(shutil.copyfile(part, export / "part.csv"), (now, now))
        os.utime(export, (0, 0))
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(time, "time", lambda now=now: now)
            for _ in range(2):
                run_command("snapshot", approved_site.path, export, "--add")
    assert len(approved_site.directory.read_snapshot().cohorts) == 4


def test_service_that_runs_during_a_recovery_does_not_show_the_empty_additions(network, coordinator):
    site, tables = network.create_site(), [generate_table(seed, seed % 2) for seed in (1, 2, 3)]
    add_tables(site, *tables)
    pay_for_offer(site, coordinator)
    site, cohort_id, offers = network.create_site(), coordinator.offer.cohorts[0].cohort_id, []
    for table in tables[::2]:
        offers.append(check_site_waits_for_records(site, coordinator, cohort_id))
        recover_cohorts(site.directory, is_attended=True)
        add_tables(site, table)
    assert offers[0] == offers[1] and len(restart_site(site, coordinator).frozen_cohorts) == 4


@mark_open_limit("an empty export that was written again cannot be told from the next night's")
def test_repeated_export_and_addition_do_not_show_that_the_night_was_empty(
    approved_site, coordinator, tmp_path
):
    export = write_export(tmp_path / "night.csv", 10_000, 0)
    run_command("snapshot", approved_site.path, export, "--add")
    expected = pay_for_offer(approved_site, coordinator)
    os.utime(export, (time.time() + 100,) * 2)
    run_command("snapshot", approved_site.path, export, "--add")
    if restart_site(approved_site, coordinator) != expected:
        raise PrivacyLimitError(
            "the offer has a second addition, which an export with a patient would not give"
        )
