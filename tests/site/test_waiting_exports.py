"""A waiting export delays no addition, shows none, and takes no correction that searches could not use."""

import shutil

import numpy as np
import pytest

from fedcausal.api.site_messages import Study
from fedcausal.ingest.table import find_missing, load_table
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.site.service.coordinator_link import CoordinatorLink
from fedcausal.site.storage.cohort_files import open_sealed_cohort
from tests.site import test_calendar_commands
from tests.site.test_calendar_commands import list_row_counts, run_command
from tests.site.test_retractions import drop_connection
from tests.site.test_status import list_steps, remove_variable
from tests.site.test_steward_commands import write_export
from tests.site.test_steward_decisions import change_variable
from tests.support.site_harness import DICTIONARY, SEARCH_QUERIES
from tests.support.site_steps import pay_for_offer, restart_site

site, approved_site = test_calendar_commands.site, test_calendar_commands.approved_site
paid_site = test_calendar_commands.paid_site
REDEFINED_DICTIONARY = change_variable("grade", levels=("none", "low", "middle", "high"))


def follow_dictionary(site, coordinator, path, dictionary):
    coordinator.dictionary = dictionary
    run_command("snapshot", site.path, path)
    run_command("approve", site.path, "--yes")
    pay_for_offer(site, coordinator, SEARCH_QUERIES)
    assert coordinator.offer.has_waiting_refresh


@pytest.mark.parametrize("dictionary", [remove_variable("grade"), REDEFINED_DICTIONARY])
def test_addition_joins_the_export_of_an_earlier_dictionary(paid_site, coordinator, tmp_path, dictionary):
    directory = paid_site.directory
    follow_dictionary(paid_site, coordinator, tmp_path / "export.csv", dictionary)
    path = write_export(tmp_path / "night.csv", 10_000, 2000)
    assert "count from the next search" in run_command("snapshot", paid_site.path, path, "--add")
    export = directory.read_config().export
    table = load_table(open_sealed_cohort(directory, export, export.cohorts[1]))
    grade, age = table.read_block(0, ["grade", "age"])
    assert find_missing(grade).all() and not np.isnan(age).any()
    offer = pay_for_offer(paid_site, coordinator, SEARCH_QUERIES)

    # The addition is recovered also once no export of its dictionary waits.
    coordinator.dictionary = DICTIONARY
    run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", 50_000), "--replace")
    shutil.rmtree(directory.cohorts_directory)
    assert "Still missing: 0" in run_command("recover", paid_site.path)
    assert restart_site(paid_site, coordinator).cohorts == offer.cohorts


def test_repeated_addition_has_a_redefined_variable_in_the_waiting_export(paid_site, coordinator, tmp_path):
    follow_dictionary(paid_site, coordinator, tmp_path / "export.csv", REDEFINED_DICTIONARY)
    path = write_export(tmp_path / "night.csv", 10_000, 2000)
    run_command("snapshot", paid_site.path, path, "--add")
    run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", 50_000), "--replace")
    run_command("snapshot", paid_site.path, path, "--add")
    run_command("replace", paid_site.path, "--yes")
    restart_site(paid_site, coordinator)
    export = paid_site.directory.read_config().export
    table = load_table(open_sealed_cohort(paid_site.directory, export, export.cohorts[1]))
    (grade,) = table.read_block(0, ["grade"])
    assert export.snapshot.dictionary == REDEFINED_DICTIONARY and not find_missing(grade).any()


@pytest.mark.parametrize(("row_count", "expected"), [(1, [[6000]]), (2000, [[6000], [2000]])])
def test_addition_after_a_repeat_that_declares_identifiers_needs_no_service(
    site, coordinator, tmp_path, row_count, expected
):
    path = write_export(tmp_path / "export.csv", has_identifiers=False, mrn=np.zeros(6000))
    path.write_text(path.read_text().replace('"mrn"', '"ward"'))
    run_command("snapshot", site.path, path, "--one-row-per-patient")
    run_command("approve", site.path, "--yes")
    offer = pay_for_offer(site, coordinator, SEARCH_QUERIES)
    run_command("snapshot", site.path, write_export(path))
    run_command("snapshot", site.path, write_export(tmp_path / "night.csv", 10_000, row_count), "--add")
    assert (restart_site(site, coordinator) == offer) == (row_count == 1)
    assert not coordinator.offer.has_waiting_refresh and list_row_counts(site) == expected


def test_addition_that_only_a_waiting_repeat_would_take_is_refused(paid_site, coordinator, tmp_path):
    run_command("approve", paid_site.path, "--yes", "--search-rho", 0.05)
    offer = pay_for_offer(paid_site, coordinator)
    run_command("snapshot", paid_site.path, tmp_path / "export.csv")
    with pytest.raises(InputError, match="freeze a full export"):
        run_command("snapshot", paid_site.path, write_export(tmp_path / "night.csv", 10_000, 1), "--add")
    assert restart_site(paid_site, coordinator) == offer


@pytest.mark.parametrize("has_earlier_dictionary", [True, False])
def test_restriction_releases_the_export_that_searches_use(
    paid_site, coordinator, tmp_path, monkeypatch, has_earlier_dictionary
):
    follow_dictionary(paid_site, coordinator, tmp_path / "export.csv", REDEFINED_DICTIONARY)
    study = Study(REDEFINED_DICTIONARY, has_earlier_dictionary=has_earlier_dictionary)
    monkeypatch.setattr(CoordinatorLink, "get_study", lambda link: study)
    restart_site(paid_site, coordinator)
    status = run_command("status", paid_site.path)
    assert (f"Next: fedcausal site replace {paid_site.path}" in status) != has_earlier_dictionary
    run_command("approve", paid_site.path, "--yes", "--exclude", "crp")
    (export,) = coordinator.offer.exports
    assert export.is_defined_by(DICTIONARY if has_earlier_dictionary else REDEFINED_DICTIONARY)
    assert coordinator.offer.has_waiting_refresh == has_earlier_dictionary
    assert "crp" not in export.definitions.names


@pytest.mark.parametrize("repeated_options", [("--min-record-count", 50), ()], ids=["same", "none"])
def test_undelivered_minimum_fails_and_the_next_approval_delivers_it(
    paid_site, coordinator, monkeypatch, repeated_options
):
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="Repeat this command"):
        patch.setattr(coordinator, "hook", drop_connection)
        patch.setattr("fedcausal.cli.site_approval._RESTRICTION_TIMEOUT", 0)
        for module in ("site_recovery", "site_approval"):
            patch.setattr(f"fedcausal.cli.{module}.OPTIONAL_STEP_TIMEOUT", 0)
        run_command("approve", paid_site.path, "--yes", "--min-record-count", 50)
    assert coordinator.offer.cohorts
    assert "No new graph uses this site" in run_command("approve", paid_site.path, "--yes", *repeated_options)
    assert not coordinator.offer.cohorts


def test_status_names_the_budget_that_cannot_finish_an_export(approved_site, coordinator):
    pay_for_offer(approved_site, coordinator)
    run_command("approve", approved_site.path, "--yes", "--lifetime-rho", 0.1)
    assert "export_refused" in list_steps(approved_site)
    run_command("approve", approved_site.path, "--yes", "--lifetime-rho", 1)
    assert "export_refused" not in list_steps(approved_site)
