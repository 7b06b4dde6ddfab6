"""Missing cohorts return from their exports, and only with the recorded patients and values."""

import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle import cohort_recovery
from tests.site import test_steward_commands
from tests.site.test_kept_additions import EXTENDED_DICTIONARY
from tests.site.test_steward_commands import run_command, write_export
from tests.support.fake_coordinator import WAIT_TIMEOUT
from tests.support.site_harness import generate_columns
from tests.support.site_steps import pay_for_offer, restart_site

site, approved_site = test_steward_commands.site, test_steward_commands.approved_site


def test_service_recovers_once_the_export_is_mounted(approved_site, coordinator, tmp_path):
    expected = pay_for_offer(approved_site, coordinator)
    shutil.rmtree(approved_site.directory.cohorts_directory)
    unmounted_path = (tmp_path / "export.csv").rename(tmp_path / "unmounted")
    approved_site.start()
    coordinator.wait_for_offer(lambda offer: offer.recovery_reason == "missing_records")
    unmounted_path.rename(tmp_path / "export.csv")
    assert coordinator.wait_for_offer() == expected


def test_addition_waits_for_the_recovery_of_the_service(approved_site, tmp_path, monkeypatch):
    is_recovering, open_source = threading.Event(), cohort_recovery.open_source

    def add_during_recovery():
        assert is_recovering.wait(WAIT_TIMEOUT)
        run_command("snapshot", approved_site.path, write_export(tmp_path / "night.csv", 10_000), "--add")

    def open_slowly(*arguments):
        is_recovering.set()
        wait([addition], timeout=1)
        return open_source(*arguments)

    shutil.rmtree(approved_site.directory.cohorts_directory)
    monkeypatch.setattr(cohort_recovery, "open_source", open_slowly)
    with ThreadPoolExecutor(1) as executor:
        addition = executor.submit(add_during_recovery)
        approved_site.start()
        addition.result()
    assert len(approved_site.directory.read_newest_snapshot().cohorts) == 2


def test_backup_needs_no_export_for_records_that_were_only_frozen_again(
    network, approved_site, coordinator, tmp_path
):
    backup = network.copy_site(approved_site)
    run_command("snapshot", approved_site.path, tmp_path / "export.csv")
    expected = pay_for_offer(approved_site, coordinator)
    (tmp_path / "export.csv").unlink()
    assert restart_site(backup, coordinator) == expected


def test_export_with_equal_values_of_other_patients_recovers_nothing(approved_site, tmp_path):
    shutil.rmtree(approved_site.directory.cohorts_directory)
    write_export(tmp_path / "export.csv", mrn=range(50_000, 56_000))
    with pytest.raises(InputError, match=r"exports are needed: .*export\.csv"):
        run_command("recover", approved_site.path)


def test_addition_returns_without_the_columns_that_it_was_frozen_without(
    approved_site, coordinator, tmp_path
):
    values = generate_columns(7, 6000)["age"]
    run_command(
        "snapshot", approved_site.path, write_export(tmp_path / "night.csv", 10_000, urea=values), "--add"
    )
    coordinator.dictionary = EXTENDED_DICTIONARY
    run_command("snapshot", approved_site.path, write_export(tmp_path / "export.csv", urea=values))
    run_command("approve", approved_site.path, "--yes", "--variables", "all")
    expected, history = pay_for_offer(approved_site, coordinator), coordinator.history
    shutil.rmtree(approved_site.directory.cohorts_directory)
    assert restart_site(approved_site, coordinator) == expected and coordinator.history == history


@pytest.mark.parametrize("row_counts", [(0, 0), (0, 1), (1, 0)])
def test_overwritten_export_does_not_show_whether_a_night_was_empty(
    approved_site, coordinator, tmp_path, row_counts
):
    site, export = approved_site, tmp_path / "night.csv"
    expected, history = pay_for_offer(site, coordinator), coordinator.history
    run_command("snapshot", site.path, write_export(export, 10_000, row_counts[0]), "--add")
    shutil.rmtree(site.directory.cohorts_directory)
    os.utime(write_export(export, 10_001, row_counts[1]), (time.time() + 100,) * 2)
    with pytest.raises(InputError, match="site recover"):
        run_command("snapshot", site.path, export, "--add")
    assert restart_site(site, coordinator) == expected and coordinator.history == history


def test_recovery_finds_a_damaged_chunk(approved_site, coordinator):
    directory = approved_site.directory
    path = directory.get_cohort_path(directory.read_newest_snapshot().cohorts[0]) / "records.bin"
    content = path.read_bytes()
    path.unlink()
    path.write_bytes(content[:1000] + bytes([content[1000] ^ 1]) + content[1001:])
    assert "Cohorts recovered: 1" in run_command("recover", approved_site.path).output
    pay_for_offer(approved_site, coordinator)
