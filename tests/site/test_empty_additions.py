"""A nightly job looks the same to the coordinator whether its export has one new patient or none."""

import os
import shutil
import time

import pytest

from fedcausal.api.site_messages import HISTORY_PATH
from testbed.calendar import add_days
from tests.site import test_steward_commands
from tests.site.test_lost_cohorts import replace_disk
from tests.site.test_steward_commands import run_command, write_export
from tests.support.site_steps import check_site_waits_for_records, pay_for_offer, restart_site

site, approved_site = test_steward_commands.site, test_steward_commands.approved_site


def add_export(site, path, first_id, row_count):
    return run_command("snapshot", site.path, write_export(path, first_id, row_count), "--add").output


@pytest.mark.parametrize("row_count", [0, 1])
def test_small_addition_sends_no_request_and_changes_no_offer(
    approved_site, coordinator, tmp_path, row_count
):
    expected, charges = pay_for_offer(approved_site, coordinator), coordinator.all_charges
    history, request_count = coordinator.history, len(coordinator.requests)
    for night in range(3):
        # The job writes its export and adds it twice.
        for _ in range(2):
            add_export(approved_site, tmp_path / "night.csv", 10_000 + night, row_count)
    assert len(coordinator.requests) == request_count
    assert pay_for_offer(approved_site, coordinator) == expected
    assert (coordinator.history, coordinator.all_charges) == (history, charges)


def test_nightly_upload_has_one_size_with_and_without_additions(
    network, approved_site, coordinator, tmp_path
):
    pay_for_offer(approved_site, coordinator)
    copy, history, uploads = network.copy_site(approved_site), coordinator.history, []
    for night in range(5):
        add_export(copy, tmp_path / f"night-{night}.csv", 10_000 + night, 1)
    add_days(1)
    for site in (approved_site, copy):
        coordinator.history, request_count = history, len(coordinator.requests)
        pay_for_offer(site, coordinator)
        requests = coordinator.requests[request_count:]
        uploads.append(
            [len(content) for method, path, content in requests if (method, path) == ("PUT", HISTORY_PATH)]
        )
    assert uploads[0] == uploads[1] and len(uploads[0]) == 1
    assert len(restart_site(approved_site, coordinator).cohorts) == 1
    assert len(approved_site.directory.read_newest_snapshot().cohorts) == 6


@pytest.mark.parametrize("kept_nights", [(), (2,)], ids=["none_kept", "one_kept"])
def test_recovery_needs_no_empty_export(approved_site, coordinator, tmp_path, kept_nights):
    site, checkpoint_options = approved_site, ("--checkpoint", tmp_path / "checkpoint")
    run_command("enrol", site.path, tmp_path / "invitation.json", *checkpoint_options)
    pay_for_offer(site, coordinator)
    for night, row_count in enumerate((400, 0, 400, 0, 400), 1):
        add_export(site, tmp_path / f"night-{night}.csv", 10_000 * night, row_count)
    add_days(10)
    expected, charges = pay_for_offer(site, coordinator), coordinator.all_charges
    for night in {2, 4}.difference(kept_nights):
        (tmp_path / f"night-{night}.csv").unlink()
    replace_disk(site, tmp_path, *checkpoint_options)
    run_command("recover", site.path)
    assert pay_for_offer(site, coordinator) == expected and coordinator.all_charges == charges
    add_export(site, tmp_path / "night-6.csv", 60_000, 3000)
    assert len(pay_for_offer(site, coordinator).cohorts) == 3
    assert coordinator.spent_rho < 0.125


@pytest.mark.parametrize("row_counts", [(0, 0), (0, 1), (1, 0), (1, 1)])
def test_service_that_runs_during_a_recovery_does_not_show_the_empty_additions(
    approved_site, coordinator, tmp_path, row_counts
):
    site, paths = approved_site, [tmp_path / f"night-{night}.csv" for night in range(2)]
    expected, charges = pay_for_offer(site, coordinator), coordinator.all_charges
    for night, (path, row_count) in enumerate(zip(paths, row_counts, strict=True)):
        add_export(site, path, 10_000 + night, row_count)
        path.rename(path.with_suffix(".txt"))
    shutil.rmtree(site.directory.cohorts_directory)
    history = coordinator.history
    assert restart_site(site, coordinator) == expected
    run_command("recover", site.path, *(path.with_suffix(".txt") for path in paths))
    assert pay_for_offer(site, coordinator) == expected
    assert (coordinator.history, coordinator.all_charges) == (history, charges)


@pytest.mark.parametrize("row_count", [0, 1])
def test_sealed_group_waits_for_the_steward_whether_or_not_its_lost_addition_is_empty(
    approved_site, coordinator, tmp_path, row_count
):
    site, export = approved_site, tmp_path / "night.csv"
    pay_for_offer(site, coordinator)
    add_export(site, export, 10_000, row_count)
    for night in (2, 3, 4):
        add_export(site, tmp_path / f"night-{night}.csv", 10_000 * night, 400)
    add_days(10)
    expected = pay_for_offer(site, coordinator)
    os.utime(write_export(export, 10_000, row_count), (time.time() + 100,) * 2)
    shutil.rmtree(site.directory.cohorts_directory)
    check_site_waits_for_records(site, coordinator, expected.cohorts[0].cohort_id)
    run_command("recover", site.path)
    assert restart_site(site, coordinator) == expected


@pytest.mark.parametrize("row_count", [0, 1])
def test_empty_export_that_is_written_again_during_a_recovery_counts_once(
    approved_site, coordinator, tmp_path, row_count
):
    site, export = approved_site, tmp_path / "night.csv"
    add_export(site, export, 10_000, row_count)
    expected, charges = pay_for_offer(site, coordinator), coordinator.all_charges
    replace_disk(site, tmp_path)
    os.utime(export, (time.time() + 100,) * 2)
    run_command("confirm-spending", site.path, "--yes")
    run_command("recover", site.path, export)
    run_command("snapshot", site.path, export, "--add")
    assert pay_for_offer(site, coordinator) == expected and coordinator.all_charges == charges
