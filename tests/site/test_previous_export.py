"""An export serves the earlier dictionary after the steward has moved to a proposed one."""

import pytest

from fedcausal.api.site_messages import compute_dictionary_digest
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.site.lifecycle.retractions import adopt_retractions
from testbed.calendar import set_date
from tests.site import test_calendar_commands
from tests.site.test_calendar_commands import run_command
from tests.site.test_steward_commands import write_export
from tests.support.open_bugs import check_promise, mark_open_bug
from tests.support.site_harness import DICTIONARY, SEARCH_QUERIES, generate_columns
from tests.support.site_steps import pay_for_offer, restart_site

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


def add_paid_patients(site, coordinator, path):
    write_export(path, 10_000, 3000, urea=generate_columns(3, 3000)["age"])
    run_command("snapshot", site.path, path, "--add")
    assert len(restart_site(site, coordinator).cohorts) == 2
    pay_for_offer(site, coordinator, SEARCH_QUERIES)


def list_cohort_counts(site, coordinator):
    return [len(export.cohorts) for export in restart_site(site, coordinator).exports]


def test_retracted_addition_of_both_exports_keeps_the_previous_full_export(paid_site, coordinator, tmp_path):
    move_to_proposal(paid_site, coordinator, tmp_path / "new.csv")
    add_paid_patients(paid_site, coordinator, path := tmp_path / "added.csv")
    set_date("2031-01-20")
    assert list_cohort_counts(paid_site, coordinator) == [2, 2]
    run_command("retract", paid_site.path, path, "--yes")
    assert list_cohort_counts(paid_site, coordinator) == [1, 1]


@pytest.mark.parametrize("file_name", ["added.csv", "other.csv"])
@pytest.mark.parametrize(("first_id", "expected"), [(10_000, [1, 1]), (20_000, [1, 2])])
def test_retraction_covers_the_previous_addition_of_the_same_patients(
    paid_site, coordinator, tmp_path, file_name, first_id, expected
):
    add_paid_patients(paid_site, coordinator, tmp_path / "added.csv")
    set_date("2031-01-20")
    coordinator.dictionary = RENAMED_DICTIONARY
    path = write_export(tmp_path / "new.csv", 1, urea=generate_columns(2, 6000)["age"])
    run_command("snapshot", paid_site.path, path, "--replace")
    restart_site(paid_site, coordinator)
    restored_config = paid_site.directory.read_config()
    path = write_export(tmp_path / file_name, first_id, 3000, urea=generate_columns(3, 3000)["age"])
    run_command("snapshot", paid_site.path, path, "--add")
    assert list_cohort_counts(paid_site, coordinator) == [2, 2]
    run_command("retract", paid_site.path, path, "--yes")
    assert list_cohort_counts(paid_site, coordinator) == expected
    merged_config = adopt_retractions(restored_config, paid_site.directory.read_config())
    assert len(merged_config.previous_export.cohorts) == expected[1]


def test_dropped_variable_that_returns_with_another_type_needs_no_new_export(
    moved_site, coordinator, tmp_path
):
    restart_site(moved_site, coordinator)
    coordinator.dictionary = build_dictionary([*RENAMED_DICTIONARY.variables, Variable("crp", "binary")])
    run_command("approve", moved_site.path, "--yes")
    offer = restart_site(moved_site, coordinator)
    assert compute_dictionary_digest(coordinator.dictionary) in offer.dictionary_digests
    assert [export.is_defined_by(coordinator.dictionary) for export in offer.exports] == [True, False]
    path = write_export(tmp_path / "next.csv", 2, urea=generate_columns(3, 6000)["age"], crp=[0, 1] * 3000)
    assert "changed the definition of crp" in run_command("snapshot", moved_site.path, path)
    assert restart_site(moved_site, coordinator).exports == offer.exports


@mark_open_bug("the retraction of a full export also discards the previous one")
def test_correction_of_the_new_export_keeps_the_previous_one(moved_site, coordinator, tmp_path):
    expected = restart_site(moved_site, coordinator).previous_export
    run_command("retract", moved_site.path, tmp_path / "new.csv", "--yes")
    path = write_export(tmp_path / "corrected.csv", 2, urea=generate_columns(3, 6000)["age"])
    run_command("snapshot", moved_site.path, path)
    offer = restart_site(moved_site, coordinator)
    assert expected and offer.cohorts
    check_promise(offer.previous_export == expected, "no export serves the earlier dictionary")


@mark_open_bug("a retraction finds a copy under another dictionary only by its path")
def test_retraction_covers_patients_who_were_added_again(paid_site, coordinator, tmp_path):
    add_paid_patients(paid_site, coordinator, first_path := tmp_path / "added.csv")
    set_date("2031-01-20")
    coordinator.dictionary = RENAMED_DICTIONARY
    path = write_export(tmp_path / "new.csv", 1, urea=generate_columns(2, 6000)["age"])
    run_command("snapshot", paid_site.path, path, "--replace")
    path = write_export(tmp_path / "other.csv", 10_000, 3000, urea=generate_columns(3, 3000)["age"])
    run_command("snapshot", paid_site.path, path, "--add")
    assert list_cohort_counts(paid_site, coordinator) == [2, 2]
    run_command("retract", paid_site.path, first_path, "--yes")
    counts = list_cohort_counts(paid_site, coordinator)
    check_promise(counts == [1, 1], f"the two exports still have {counts} cohorts")
