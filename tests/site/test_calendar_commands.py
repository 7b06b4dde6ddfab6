"""The steward's commands under a simulated calendar. The service runs against the fake coordinator."""

import json
import re
import shutil

import numpy as np
import pytest

from fedcausal.api.site_messages import compute_dictionary_digest, verify_ledger_entry
from fedcausal.protocol.dictionary import FollowUp, build_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.runtime.calendar_clock import DATE_FILE_VARIABLE, get_today
from testbed.calendar import set_date
from tests.site import test_steward_commands
from tests.site.test_kept_additions import EXTENDED_DICTIONARY
from tests.site.test_steward_commands import write_export
from tests.support.fake_coordinator import get_refusal_reason
from tests.support.site_harness import DICTIONARY, SCREENING_QUERIES, SEARCH_QUERIES, generate_columns
from tests.support.site_steps import pay_for_offer, restart_site

site, approved_site = test_steward_commands.site, test_steward_commands.approved_site


def run_command(*arguments, **options):
    """Return the output, with single spaces."""
    return " ".join(test_steward_commands.run_command(*arguments, **options).output.split())


@pytest.fixture
def paid_site(approved_site, coordinator):
    """Its 6,000 records have answered every round in January 2030."""
    pay_for_offer(approved_site, coordinator, SEARCH_QUERIES)
    return approved_site


def list_row_counts(site):
    export = site.directory.read_config().export
    return [[entry.row_count for entry in export.list_entries(item)] for item in export.list_valid_cohorts()]


def test_check_and_approve_print_the_calendar(site, tmp_path):
    export = write_export(tmp_path / "export.csv")
    run_command("snapshot", site.path, export)
    for output in (run_command("check", site.path, export), run_command("approve", site.path, "--yes")):
        assert "Full exports: 5 at rho 0.125 0.6250 Corrections within a period 0.1250" in output
        assert "Fitted effects, rho 0.02 a year 0.1000" in output and "further studies 0.1500" in output
        assert (
            "2030-01-01 2031-01-01 2032-01-01 2033-01-01 2034-01-01 The budget ends on 2034-12-31" in output
        )
        assert "Noise on a correlation: about 0.00" in output and "4.5 in an average" in output
    calendar = json.loads(test_steward_commands.run_command("check", site.path, "--json").stdout)["calendar"]
    assert (calendar["end_date"], calendar["yearly_fit_allowance"]["floor_share"]) == (
        "2034-12-31",
        pytest.approx(0.1, 1e-5),
    )


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (("--refresh-interval", 1), "20 at rho 0.03125 .* ends on 2034-12-31"),
        (("--planned-refreshes", 9, "--exploratory-fraction", 0.5), "10 at rho 0.0625 .* ends on 2034-12-31"),
        (("--years", 2), "2 at rho 0.3125 .* ends on 2031-12-31"),
        (("--search-rho", 0.2), "3 at rho 0.2 .* ends on 2032-12-31"),
    ],
)
def test_options_set_the_calendar(approved_site, options, expected):
    assert re.search(expected, run_command("approve", approved_site.path, "--yes", *options))


def test_later_approval_keeps_the_end_of_the_calendar(paid_site):
    set_date("2032-06-05")
    output = run_command("approve", paid_site.path, "--yes", "--lifetime-rho", 2)
    assert "Spent or reserved 0.1250 Full exports: 3 at" in output and "ends on 2034-12-31" in output


def test_running_site_starts_a_waiting_refresh_with_its_additions_in_the_next_period(
    paid_site, coordinator, tmp_path
):
    first = restart_site(paid_site, coordinator)
    output = run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", 1))
    assert "NOT IN SERVICE: it waits until 2031-01-01" in output and "for rho 0.125" in output
    assert "next search" in run_command(
        "snapshot", paid_site.path, write_export(tmp_path / "night.csv", 10_000), "--add"
    )
    set_date("2030-12-31")
    offer = restart_site(paid_site, coordinator)
    assert offer.has_waiting_refresh and offer.cohorts[0] == first.cohorts[0] and len(offer.cohorts) == 2
    set_date("2031-01-01")
    refreshed = coordinator.wait_for_offer(lambda offer: not offer.has_waiting_refresh)
    assert len(refreshed.cohorts) == 2 and refreshed.previous_export.cohorts == first.cohorts
    assert not set(refreshed.cohorts) & set(offer.cohorts)
    assert len(list(paid_site.directory.cohorts_directory.iterdir())) == 2


def test_export_that_answered_nothing_is_replaced_at_once(approved_site, coordinator, tmp_path):
    first = restart_site(approved_site, coordinator)
    output = run_command("snapshot", approved_site.path, write_export(tmp_path / "new.csv", 1))
    assert "counts from the next search, for rho 0.125" in output and "has confirmed" in output
    assert coordinator.offer.cohorts != first.cohorts
    pay_for_offer(approved_site, coordinator, SEARCH_QUERIES)
    assert coordinator.spent_rho < 0.126


@pytest.mark.parametrize("is_serving", [False, True])
def test_wrong_export_is_retracted_at_once_and_replaced_at_the_displayed_price(
    paid_site, coordinator, tmp_path, is_serving
):
    (wrong,), spent_rho = coordinator.offer.cohorts, coordinator.spent_rho
    if is_serving:
        restart_site(paid_site, coordinator)
    assert test_steward_commands.run_command("retract", paid_site.path, user_input="n\n").exit_code == 1
    assert coordinator.offer.cohorts == (wrong,)
    assert "Retracted." in run_command("retract", paid_site.path, tmp_path / "export.csv", "--yes")
    assert not coordinator.offer.cohorts and not list(paid_site.directory.cohorts_directory.iterdir())
    restart_site(paid_site, coordinator, "no_export")
    assert get_refusal_reason(coordinator.request_answers(SCREENING_QUERIES, wrong.cohort_id)) == "no_export"
    assert "No graph uses this site" in run_command(
        "snapshot", paid_site.path, write_export(tmp_path / "new.csv", 1)
    )
    output = run_command("replace", paid_site.path, "--yes")
    assert (
        "Price: rho 0.125" in output and "up to 1.5 times the noise" in output and "has confirmed" in output
    )
    offer = pay_for_offer(paid_site, coordinator, SEARCH_QUERIES)
    assert offer.previous_export is None and offer.cohorts[0].noise_plan.floor_share == pytest.approx(
        0.275, 1e-4
    )
    assert coordinator.spent_rho == pytest.approx(spent_rho + 0.125, 1e-4)


def test_corrections_take_no_budget_of_a_later_period(paid_site, coordinator, tmp_path):
    assert "No export is waiting" in run_command("replace", paid_site.path)
    run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", 1))
    run_command("replace", paid_site.path, "--yes")
    pay_for_offer(paid_site, coordinator)
    set_date("2030-07-01")
    for year in range(2031, 2036):
        output = run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", year))
        assert ("for budget" if year == 2035 else f"until {year}-01-01") in output and "replace" not in output
        with pytest.raises(InputError, match="no room for another export"):
            run_command("replace", paid_site.path, "--yes")
        set_date(f"{year}-01-01")
        offer = pay_for_offer(paid_site, coordinator)
        assert offer.has_waiting_refresh == (year == 2035)
        assert offer.cohorts[0].noise_plan.search_rho == pytest.approx(0.125, 1e-4)
    assert "replace" not in run_command("approve", paid_site.path, "--yes", "--lifetime-rho", 2)
    assert not restart_site(paid_site, coordinator).has_waiting_refresh


def test_restriction_replaces_the_export_at_the_displayed_price(paid_site, coordinator):
    restart_site(paid_site, coordinator)
    output = run_command("approve", paid_site.path, "--yes", "--exclude", "crp")
    assert "as a correction, for rho 0.125" in output and "confirmed the restriction" in output
    offer = pay_for_offer(paid_site, coordinator)
    assert "crp" not in offer.cohorts[0].variable_names and offer.previous_export is None
    output = run_command("approve", paid_site.path, "--yes", "--min-record-count", 20)
    assert "waits until 2031-01-01" in output and "No graph uses this site" in output
    assert not coordinator.offer.cohorts


def test_site_without_a_new_variable_approves_the_dictionary_at_no_cost(paid_site, coordinator):
    expected, charges = coordinator.offer, coordinator.all_charges
    coordinator.dictionary = EXTENDED_DICTIONARY
    assert "not released: urea" in run_command("approve", paid_site.path, "--yes")
    offer = pay_for_offer(paid_site, coordinator)
    digests = {*expected.dictionary_digests, compute_dictionary_digest(EXTENDED_DICTIONARY)}
    assert (offer.cohorts, set(offer.dictionary_digests)) == (expected.cohorts, digests)
    assert coordinator.all_charges == charges


def test_new_variable_waits_while_the_earlier_export_serves(paid_site, coordinator, tmp_path):
    expected, coordinator.dictionary = coordinator.offer, EXTENDED_DICTIONARY
    export = write_export(tmp_path / "export.csv", urea=generate_columns(7, 6000)["age"])
    output = run_command("snapshot", paid_site.path, export)
    assert "Not approved: urea" in output and "at no cost" in output
    assert "stays in service" in run_command("approve", paid_site.path, "--yes", "--variables", "all")
    assert restart_site(paid_site, coordinator).cohorts == expected.cohorts
    run_command("replace", paid_site.path, "--yes")
    assert "urea" in coordinator.offer.cohorts[0].variable_names
    assert coordinator.offer.previous_export.cohorts == expected.cohorts


def test_each_addition_counts_on_the_date_that_the_command_names(site, coordinator, tmp_path):
    def add_export(night, row_count):
        export = write_export(tmp_path / f"night-{night}.csv", 100_000 * night, row_count)
        return run_command("snapshot", site.path, export, "--add")

    def list_cohorts_on(day):
        set_date(day)
        pay_for_offer(site, coordinator)
        return list_row_counts(site)[1:]

    run_command("snapshot", site.path, write_export(tmp_path / "export.csv", row_count=40_000))
    run_command("approve", site.path, "--yes")
    pay_for_offer(site, coordinator, SEARCH_QUERIES)
    spent_rho = coordinator.spent_rho
    assert "too few for the privacy noise" in add_export(1, 5)
    assert "count from 2030-04-01, or from 2030-01-11 if about" in add_export(2, 1500)
    assert "They count from 2030-01-11." in add_export(3, 1500)
    assert "count from the next search" in add_export(4, 6000)
    assert list_cohorts_on("2030-01-10") == [[6000]]
    assert list_cohorts_on("2030-01-11") == [[6000], [5, 1500, 1500]]
    assert "count from 2030-04-01" in add_export(5, 1500)
    assert list_cohorts_on("2030-03-31") == [[6000], [5, 1500, 1500]]
    assert list_cohorts_on("2030-04-01") == [[6000], [5, 1500, 1500], [1500]]
    assert coordinator.spent_rho == spent_rho


def test_additions_after_a_full_search_stay_separate_cohorts_at_the_full_price(
    paid_site, coordinator, tmp_path
):
    """No cohort is merged or released again, so a change of equipment between two is a stratum."""
    offers = [coordinator.offer]
    for month in range(2, 8):
        for day in range(3):
            export = write_export(tmp_path / "night.csv", 10_000 * month + 1000 * day, 400)
            run_command("snapshot", paid_site.path, export, "--add")
        set_date(f"2030-{month:02}-01")
        offers.append(pay_for_offer(paid_site, coordinator, SEARCH_QUERIES))
        assert offers[-1].cohorts[:-1] == offers[-2].cohorts
    assert len({cohort.noise_plan for cohort in offers[-1].cohorts}) == 1
    assert coordinator.spent_rho == pytest.approx(0.125, 1e-4)


@pytest.mark.parametrize("row_count", [20, 3000])
@pytest.mark.parametrize("command", ["retract", "snapshot --replace"])
def test_new_addition_after_a_dropped_one_costs_no_refresh(
    paid_site, coordinator, tmp_path, command, row_count
):
    wrong = write_export(tmp_path / "wrong.csv", 10_000, row_count)
    entry_id = re.search(r"id (\w+)\.", run_command("snapshot", paid_site.path, wrong, "--add"))[1]
    first = pay_for_offer(paid_site, coordinator).cohorts[0]
    spent_rho = coordinator.spent_rho
    if command == "retract":
        run_command("retract", paid_site.path, entry_id, "--yes")
    else:
        run_command("snapshot", paid_site.path, tmp_path / "export.csv", "--replace")
    assert restart_site(paid_site, coordinator).cohorts == (first,)
    with pytest.raises(InputError, match="were retracted"):
        run_command("snapshot", paid_site.path, wrong, "--add")
    run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", 20_000, 3000), "--add")
    set_date("2030-04-01")
    assert len(pay_for_offer(paid_site, coordinator, SEARCH_QUERIES).cohorts) == 2
    assert coordinator.spent_rho == pytest.approx(spent_rho) and list_row_counts(paid_site) == [
        [6000],
        [3000],
    ]
    assert len({verify_ledger_entry(entry).reservation for entry in coordinator.entries} - {None}) == 1


def test_unchanged_export_gets_no_fresh_noise_in_a_later_period(paid_site, coordinator, tmp_path):
    expected, charges = coordinator.offer.cohorts, coordinator.all_charges
    set_date("2031-01-01")
    assert "at no cost" in run_command("snapshot", paid_site.path, write_export(tmp_path / "again.csv"))
    assert pay_for_offer(paid_site, coordinator, SEARCH_QUERIES).cohorts == expected
    assert coordinator.all_charges == charges


def test_retraction_of_a_waiting_export_keeps_the_one_in_service(paid_site, coordinator, tmp_path):
    expected = coordinator.offer
    run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", 1))
    with pytest.raises(InputError, match=r"has the path or id 'other\.csv'"):
        run_command("retract", paid_site.path, "other.csv", "--yes")
    assert "new.csv" in run_command("retract", paid_site.path, "--yes")
    assert coordinator.offer == expected == restart_site(paid_site, coordinator)


def test_running_site_replaces_an_export_that_is_lost_for_good(paid_site, coordinator, tmp_path):
    shutil.rmtree(paid_site.directory.cohorts_directory)
    (tmp_path / "export.csv").unlink()
    paid_site.start()
    coordinator.wait_for_offer(lambda offer: offer.recovery_reason == "missing_records")
    run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", 1))
    run_command("replace", paid_site.path, "--yes")
    assert len(coordinator.request_answers(SCREENING_QUERIES)) == len(SCREENING_QUERIES)


def test_date_file_without_a_date_is_refused(tmp_path, monkeypatch):
    (path := tmp_path / "date").write_text("tomorrow")
    monkeypatch.setenv(DATE_FILE_VARIABLE, str(path))
    with pytest.raises(InputError, match=f"{DATE_FILE_VARIABLE} names .* no ISO date"):
        get_today()


def test_addition_that_is_repeated_after_a_replacement_stays_in_service(paid_site, coordinator, tmp_path):
    paths = [write_export(tmp_path / f"night-{night}.csv", 10_000 * night, 3000) for night in (1, 2)]
    for path in paths:
        run_command("snapshot", paid_site.path, path, "--add")
    first, _, kept = pay_for_offer(paid_site, coordinator).cohorts
    run_command("snapshot", paid_site.path, tmp_path / "export.csv", "--replace")
    run_command("snapshot", paid_site.path, paths[1], "--add")
    assert restart_site(paid_site, coordinator).cohorts == (first, kept)


def test_follow_up_time_is_released_only_after_its_approval(paid_site, coordinator, tmp_path):
    def write_timed_export(name, first_id):
        return write_export(tmp_path / name, first_id, days=np.arange(6000) % 700 + 1)

    expected, follow_ups = coordinator.offer, [FollowUp("event", "days", 365.0)]
    coordinator.dictionary = build_dictionary(DICTIONARY.variables, follow_ups=follow_ups)
    assert "defines event otherwise" in run_command("approve", paid_site.path, "--yes")
    assert "definition of event" in run_command("snapshot", paid_site.path, write_timed_export("new.csv", 0))
    assert "6,000 records" in run_command("check", paid_site.path)
    run_command("snapshot", paid_site.path, write_timed_export("night.csv", 10_000), "--add")
    with pytest.raises(InputError, match="not approved"):
        run_command("replace", paid_site.path, "--yes")
    assert restart_site(paid_site, coordinator).dictionary_digests == expected.dictionary_digests
    assert "last approval: event" in run_command("approve", paid_site.path, "--yes", "--variables", "all")
    run_command("replace", paid_site.path, "--yes")
    offer = pay_for_offer(paid_site, coordinator)
    assert offer.definitions.follow_ups == tuple(follow_ups) and len(offer.cohorts) == 2
    shutil.rmtree(paid_site.directory.cohorts_directory)
    assert pay_for_offer(paid_site, coordinator) == offer
