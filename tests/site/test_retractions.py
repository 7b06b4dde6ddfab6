"""A retraction covers every copy of its records, and leaves the site able to continue."""

import shutil

import pyarrow.csv
import pytest
from msgspec.structs import replace

from fedcausal.cli import site_retraction
from fedcausal.protocol.errors import AuthorizationError, InputError, UnavailableError
from fedcausal.site.lifecycle import delivery
from fedcausal.site.storage.sealed_history import encode_history
from testbed.calendar import set_date
from tests.site import test_calendar_commands
from tests.site.test_calendar_commands import list_row_counts, run_command
from tests.site.test_kept_additions import EXTENDED_DICTIONARY
from tests.site.test_steward_commands import write_export
from tests.support.fake_coordinator import DroppedConnectionError
from tests.support.site_harness import generate_columns
from tests.support.site_steps import pay_for_offer, restart_site

site, approved_site = test_calendar_commands.site, test_calendar_commands.approved_site
paid_site = test_calendar_commands.paid_site


def drop_connection(*arguments):
    raise DroppedConnectionError


@pytest.mark.parametrize("change", ["none", "column", "mapping"])
def test_path_retracts_the_export_in_service_with_its_waiting_repeat(
    paid_site, coordinator, tmp_path, change
):
    path, coordinator.dictionary = tmp_path / "export.csv", EXTENDED_DICTIONARY
    if change == "column":
        write_export(path, urea=generate_columns(1, 6000)["age"])
    if change == "mapping":
        path.with_suffix(".mapping.toml").write_text(
            'patient_id = "mrn"\n[variables.age]\ncolumn = "crp"\n[variables.crp]\ncolumn = "age"\n'
        )
    run_command("snapshot", paid_site.path, path)
    assert "No new graph uses these records" in run_command("retract", paid_site.path, path, "--yes")
    assert not coordinator.offer.cohorts and not list(paid_site.directory.cohorts_directory.iterdir())
    assert restart_site(paid_site, coordinator, "no_export")


def test_id_keeps_the_correction_of_the_same_path(paid_site, coordinator, tmp_path):
    wrong_name = paid_site.directory.read_newest_snapshot().cohorts[0].directory_name
    run_command("snapshot", paid_site.path, write_export(tmp_path / "export.csv", age=range(6000)))
    for _ in range(2):
        assert "keeps another export of that path" in run_command(
            "retract", paid_site.path, wrong_name, "--yes"
        )
        assert paid_site.directory.read_config().waiting_snapshot and not coordinator.offer.cohorts


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_previous_export_is_retracted_and_the_new_one_stays(
    paid_site, coordinator, tmp_path, is_earlier_release
):
    set_date("2031-01-03")
    run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", 1))
    offer, name = restart_site(paid_site, coordinator), tmp_path / "export.csv"
    if is_earlier_release:
        history = paid_site.directory.read_history()
        previous = history.config.previous_export
        previous = replace(previous, snapshot=replace(previous.snapshot, cohorts=()))
        history = replace(history, config=replace(history.config, previous_export=previous))
        paid_site.directory.config_path.write_bytes(encode_history(history))
        with pytest.raises(InputError, match=f"whose id is {offer.previous_export.first_cohort_id}"):
            run_command("retract", paid_site.path, name, "--yes")
        name = offer.previous_export.first_cohort_id
    run_command("retract", paid_site.path, name, "--yes")
    assert offer.previous_export and coordinator.offer.exports == offer.exports[:1]


@pytest.mark.parametrize("is_earlier_coordinator", [False, True])
def test_repeated_retraction_is_delivered_and_takes_no_earlier_addition(
    paid_site, coordinator, tmp_path, monkeypatch, is_earlier_coordinator
):
    if is_earlier_coordinator:
        get_consent = coordinator._get_consent
        monkeypatch.setattr(coordinator, "_get_consent", lambda: replace(get_consent(), cohort_ids=None))
    for night in (1, 2):
        path = write_export(tmp_path / "night.csv", 10_000 * night, 2000 + night)
        run_command("snapshot", paid_site.path, path, "--add")
    pay_for_offer(paid_site, coordinator)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="repeat this command"):
        patch.setattr(coordinator, "hook", drop_connection)
        patch.setattr(site_retraction, "COORDINATOR_TIMEOUT", 0)
        patch.setattr("fedcausal.cli.site_recovery.OPTIONAL_STEP_TIMEOUT", 0)
        run_command("retract", paid_site.path, path, "--yes")
    assert len(coordinator.offer.cohorts) == 3
    assert "Already retracted" in run_command("retract", paid_site.path, path, "--yes")
    assert not coordinator.offer.cohorts and list_row_counts(paid_site) == [[6000], [2001]]


@pytest.mark.parametrize(
    ("mistake", "expected"), [("mapping", "mapping file"), ("size", "--replace"), ("column", "was renamed")]
)
def test_correction_is_checked_against_the_retracted_export(approved_site, tmp_path, mistake, expected):
    run_command("retract", approved_site.path, "--yes")
    path = write_export(tmp_path / "corrected.csv", row_count=2000 if mistake == "size" else 6000)
    if mistake == "mapping":
        path.with_suffix(".mapping.toml").unlink()
    if mistake == "column":
        table = pyarrow.csv.read_csv(path)
        pyarrow.csv.write_csv(
            table.rename_columns([name.replace("crp", "protein") for name in table.column_names]), path
        )
    with pytest.raises(InputError, match=expected):
        run_command("snapshot", approved_site.path, path, "--one-row-per-patient")


def test_additions_continue_after_a_lost_disk_without_the_retracted_file(paid_site, coordinator, tmp_path):
    invitation, checkpoint = tmp_path / "invitation.json", tmp_path / "checkpoint.json"
    run_command("enrol", paid_site.path, invitation, "--checkpoint", checkpoint)
    secret = shutil.copy(paid_site.directory.secret_path, tmp_path / "secret")
    run_command(
        "snapshot", paid_site.path, wrong := write_export(tmp_path / "wrong.csv", 10_000, 300), "--add"
    )
    run_command("retract", paid_site.path, wrong, "--yes")
    wrong.unlink()
    shutil.rmtree(paid_site.path)
    options = "--invitation", invitation, "--secret", secret, "--checkpoint", checkpoint
    assert "up to date" in run_command("recover", paid_site.path, *options)
    with pytest.raises(InputError, match=r"100 of the cohort's patients .* were retracted"):
        run_command("snapshot", paid_site.path, write_export(tmp_path / "some.csv", 10_200, 2000), "--add")
    run_command("snapshot", paid_site.path, write_export(tmp_path / "new.csv", 20_000, 2000), "--add")
    assert list_row_counts(paid_site) == [[6000], [2000]]

    shutil.rmtree(f"{checkpoint}+retracted")
    with pytest.raises(InputError, match=r"needs the identifiers .*wrong\.csv"):
        run_command("recover", paid_site.path)
    assert "without the retracted addition" in run_command("status", paid_site.path)


def test_identifier_hashes_follow_the_checkpoint_and_end_with_their_export(paid_site, tmp_path):
    invitation, wrong = tmp_path / "invitation.json", write_export(tmp_path / "wrong.csv", 10_000, 300)
    run_command("enrol", paid_site.path, invitation, "--checkpoint", tmp_path / "first.json")
    run_command("snapshot", paid_site.path, wrong, "--add")
    run_command("retract", paid_site.path, wrong, "--yes")
    shutil.rmtree(paid_site.directory.cohorts_directory)
    run_command("enrol", paid_site.path, invitation, "--checkpoint", tmp_path / "second.json")
    assert [path.parent.name for path in tmp_path.glob("*+retracted/*")] == ["second.json+retracted"]
    run_command("retract", paid_site.path, "--yes")
    assert not list(tmp_path.glob("*+retracted/*"))


def test_study_that_refuses_the_site_does_not_stop_the_delivery_to_another(
    paid_site, coordinator, monkeypatch
):
    removed, open_link = paid_site.directory.select_study("cardiac"), delivery.open_link

    def open_member_link(directory, timeout):
        if directory == removed:
            raise AuthorizationError("the caller belongs to no study 'cardiac'")
        return open_link(directory, timeout)

    monkeypatch.setattr(delivery, "open_link", open_member_link)
    with pytest.raises(AuthorizationError, match="cardiac"):
        delivery.deliver_restrictions({removed: True, paid_site.directory: True}, 10.0)
    assert not coordinator.offer.cohorts
