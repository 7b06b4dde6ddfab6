"""An export serves the earlier dictionary after the steward has moved to a proposed one."""

import pytest

from fedcausal.protocol.dictionary import Variable, build_dictionary
from testbed.calendar import set_date
from tests.site import test_calendar_commands
from tests.site.test_calendar_commands import run_command
from tests.site.test_steward_commands import write_export
from tests.support.site_harness import DICTIONARY, generate_columns
from tests.support.site_steps import restart_site

site, approved_site = test_calendar_commands.site, test_calendar_commands.approved_site
paid_site = test_calendar_commands.paid_site
RENAMED_DICTIONARY = build_dictionary(
    [*(item for item in DICTIONARY.variables if item.name != "crp"), Variable("urea", "continuous")]
)


def move_to_proposal(site, coordinator, path):
    """Return the output of the approval."""
    coordinator.dictionary = RENAMED_DICTIONARY
    run_command("snapshot", site.path, write_export(path, 1, urea=generate_columns(2, 6000)["age"]))
    return run_command("approve", site.path, "--yes", "--variables", "all")


@pytest.fixture
def moved_site(paid_site, coordinator, tmp_path):
    set_date("2031-01-20")
    move_to_proposal(paid_site, coordinator, tmp_path / "new.csv")
    return paid_site


def list_offered_names(site, coordinator):
    offer = restart_site(site, coordinator)
    return [{"crp", "urea"}.intersection(export.definitions.names) for export in offer.exports]


def test_approvals_keep_the_dropped_variable_of_the_previous_export(moved_site, coordinator):
    assert list_offered_names(moved_site, coordinator) == [{"urea"}, {"crp"}]
    for options in ((), ("--no-evidence",), ("--variables", "all")):
        run_command("approve", moved_site.path, "--yes", *options)
        assert list_offered_names(moved_site, coordinator) == [{"urea"}, {"crp"}]


def test_dropped_variable_of_the_previous_export_can_be_withheld(moved_site, coordinator):
    restart_site(moved_site, coordinator)
    run_command("approve", moved_site.path, "--yes", "--exclude", "crp")
    assert coordinator.offer.previous_export is None
    run_command("approve", moved_site.path, "--yes", "--variables", "all")
    assert list_offered_names(moved_site, coordinator) == [{"urea"}]


def test_approval_of_all_variables_buys_no_correction_while_the_new_export_waits(
    paid_site, coordinator, tmp_path
):
    cohorts, charges = coordinator.offer.cohorts, coordinator.all_charges
    assert "as a correction" not in move_to_proposal(paid_site, coordinator, tmp_path / "new.csv")
    assert (restart_site(paid_site, coordinator).cohorts, coordinator.all_charges) == (cohorts, charges)


@pytest.mark.parametrize("row_count", [100, 3000])
def test_retracted_addition_to_the_new_export_keeps_the_previous_one(
    paid_site, coordinator, tmp_path, row_count
):
    set_date("2031-01-20")
    run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", 1))
    expected = restart_site(paid_site, coordinator).exports
    run_command("snapshot", paid_site.path, write_export(tmp_path / "added.csv", 10_000, row_count), "--add")
    run_command("retract", paid_site.path, tmp_path / "added.csv", "--yes")
    assert len(expected) == 2 and restart_site(paid_site, coordinator).exports == expected
