"""The steward's commands neither add a patient twice, nor drop a column or a paid cohort silently."""

import shutil
import time

import pandas as pd
import pytest

from fedcausal.ingest.validation import identifiers
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.service.replicated_ledger import ReplicatedLedger
from tests.site import test_steward_commands
from tests.site.test_kept_additions import EXTENDED_DICTIONARY, generate_extended_table
from tests.site.test_steward_commands import run_command, write_export
from tests.support.site_harness import generate_table
from tests.support.site_steps import add_tables, pay_for_offer, restart_site

site = test_steward_commands.site
approved_site = test_steward_commands.approved_site


@pytest.fixture
def unidentified_site(site, tmp_path):
    export = write_export(tmp_path / "export.csv", has_identifiers=False)
    run_command("snapshot", site.path, export, "--one-row-per-patient")
    run_command("approve", site.path, "--yes")
    return site


def add_export(site, path, *options):
    return run_command("snapshot", site.path, path, "--add", *options).output


def edit_export(path, edit_frame):
    edit_frame(pd.read_csv(path, dtype=str)).to_csv(path, index=False)
    return path


@pytest.mark.parametrize(
    ("row_count", "dropped_names"), [(15, ["crp"]), (1000, ["age", "crp"])], ids=["small", "discrete"]
)
def test_repeated_addition_with_fewer_columns_changes_nothing(
    approved_site, tmp_path, row_count, dropped_names
):
    export = write_export(tmp_path / "night.csv", 10_000, row_count)
    add_export(approved_site, export)
    expected = approved_site.directory.read_newest_snapshot()
    edit_export(export, lambda frame: frame.drop(columns=dropped_names))
    assert "not added twice" in add_export(approved_site, export)
    assert approved_site.directory.read_newest_snapshot() == expected


@pytest.mark.parametrize("row_count", [1000, 999, 1])
@pytest.mark.parametrize("has_identifiers", [True, False])
def test_repeated_addition_with_another_row_count_and_a_changed_column_is_refused(
    approved_site, tmp_path, row_count, has_identifiers
):
    add_export(approved_site, write_export(tmp_path / "night.csv", 10_000, 1000))
    expected = approved_site.directory.read_newest_snapshot()
    export = write_export(tmp_path / "night.csv", 10_000, 1000, has_identifiers)
    edit_export(export, lambda frame: frame.assign(age=frame.age.astype(float) * 1.01)[:row_count])
    with pytest.raises(
        InputError, match="already in the snapshot" if has_identifiers else "needs identifiers"
    ):
        add_export(approved_site, export, "--assume-disjoint", "--one-row-per-patient")
    assert approved_site.directory.read_newest_snapshot() == expected


@pytest.mark.parametrize("row_count", [0, 1000])
@pytest.mark.parametrize("has_identifiers", [True, False])
def test_snapshot_without_identifiers_takes_no_addition(
    unidentified_site, tmp_path, row_count, has_identifiers
):
    export = write_export(tmp_path / "night.csv", 10_000, row_count, has_identifiers)
    with pytest.raises(InputError, match=r"no patient_id was declared for .*export\.csv"):
        add_export(unidentified_site, export, "--assume-disjoint")
    assert len(unidentified_site.directory.read_newest_snapshot().cohorts) == 1


def test_batches_with_the_same_design_columns_are_added(approved_site, tmp_path):
    design = {"age": [30 + index // 2 for index in range(80)], "female": [0, 1] * 40}
    for first_id in range(10_000, 11_000, 100):
        add_export(approved_site, write_export(tmp_path / "night.csv", first_id, 80, **design))
    assert len(approved_site.directory.read_newest_snapshot().cohorts) == 11


def test_addition_with_one_column_does_not_disable_the_check_for_copies(approved_site, tmp_path):
    export = write_export(tmp_path / "night.csv", 10_000, 100)
    add_export(approved_site, edit_export(export, lambda frame: frame[["mrn", "female"]]))
    export = edit_export(tmp_path / "export.csv", lambda frame: frame.assign(mrn="x" + frame.mrn)[:500])
    with pytest.raises(InputError, match="equal one of the snapshot"):
        add_export(approved_site, export)


@pytest.mark.parametrize("spelling", ["1234,0", "01234,00", "1,234E+03", "1.234E3"])
def test_known_identifier_in_another_spelling_is_refused(approved_site, tmp_path, spelling):
    with pytest.raises(InputError, match="1 of the cohort's patients are already in the snapshot"):
        add_export(approved_site, write_export(tmp_path / "night.csv", 10_000, 2, mrn=[spelling, "1234,5"]))


def test_identifiers_that_were_hashed_with_their_decimal_comma_stay_known(approved_site, tmp_path):
    spellings = [f"{number},0" for number in range(10_000, 10_200)]
    export = write_export(tmp_path / "night.csv", 10_000, 200, mrn=spellings)
    with pytest.MonkeyPatch.context() as patch:
        # Release 0.4.0 hashed these spellings unchanged.
        patch.setattr(identifiers, "_normalize_identifiers", identifiers._convert_to_text)
        add_export(approved_site, export)
    for spelling in ("10000,0", "10000"):
        with pytest.raises(InputError, match="already in the snapshot"):
            add_export(approved_site, write_export(tmp_path / "known.csv", 20_000, 1, mrn=[spelling]))
    assert "not added twice" in add_export(approved_site, export)


@pytest.mark.parametrize("options", [("--add",), ()], ids=["addition", "refresh"])
def test_renamed_column_is_refused(approved_site, tmp_path, options):
    def freeze_export(first_id, *more_options):
        export = write_export(tmp_path / "night.csv", first_id)
        edit_export(export, lambda frame: frame.rename(columns={"crp": "lab_17"}))
        run_command("snapshot", approved_site.path, export, *options, *more_options)
        return approved_site.directory.read_newest_snapshot()

    expected = approved_site.directory.read_newest_snapshot()
    with pytest.raises(InputError, match=r"no column for crp.*lab_17"):
        freeze_export(10_000)
    assert approved_site.directory.read_newest_snapshot() == expected
    assert expected != freeze_export(10_000, "--allow-absent-variables") != freeze_export(20_000)


def test_failed_snapshot_after_a_loss_of_the_configuration_deletes_no_cohort(approved_site, tmp_path):
    directory = approved_site.directory
    expected = set(directory.cohorts_directory.iterdir())
    directory.config_path.unlink()
    run_command("enrol", approved_site.path, tmp_path / "invitation.json")
    with pytest.raises(InputError, match="identify the same patient"):
        run_command("snapshot", approved_site.path, write_export(tmp_path / "bad.csv", mrn=[1] * 6000))
    assert set(directory.cohorts_directory.iterdir()) == expected


def test_additions_keep_their_ids_and_times_after_a_loss_of_the_configuration(network, coordinator):
    site = network.create_site()
    add_tables(site, generate_table(1, 3000))
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    site.approve(variable_names=EXTENDED_DICTIONARY.names)
    expected, frozen_at = (
        pay_for_offer(site, coordinator),
        site.directory.read_newest_snapshot().cohorts[1].frozen_at,
    )
    site.directory.config_path.unlink()
    enrol_site(site.path, coordinator.invitation)
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    add_tables(site, generate_extended_table(1, 3000))
    site.approve(variable_names=EXTENDED_DICTIONARY.names)
    offer = restart_site(site, coordinator)
    assert offer.cohorts == expected.cohorts
    assert site.directory.read_newest_snapshot().cohorts[1].frozen_at == frozen_at


def test_addition_under_an_old_configuration_deletes_no_paid_cohort(network, coordinator):
    site = network.create_site()
    old_content = site.directory.read_config_content()
    add_tables(site, generate_table(1, 5000))
    expected = pay_for_offer(site, coordinator)
    spent_rho = coordinator.spent_rho
    site.directory.config_path.write_bytes(old_content)
    add_tables(site, generate_table(2, 5000))
    assert pay_for_offer(site, coordinator).cohorts[:2] == expected.cohorts
    assert coordinator.spent_rho == spent_rho


def test_snapshot_understates_no_spending_after_a_loss_of_the_ledger(approved_site, coordinator, tmp_path):
    pay_for_offer(approved_site, coordinator)
    shutil.rmtree(approved_site.directory.state_directory)
    shutil.rmtree(approved_site.directory.cohorts_directory)
    assert "at no cost" in run_command("snapshot", approved_site.path, tmp_path / "export.csv").output
    shutil.rmtree(approved_site.directory.state_directory)
    assert (
        "NOT IN SERVICE"
        in run_command("snapshot", approved_site.path, write_export(tmp_path / "new.csv", 1)).output
    )


def test_service_starts_while_a_command_fetches_the_ledger(approved_site, coordinator, tmp_path, monkeypatch):
    def start_service_and_catch_up(ledger):
        monkeypatch.undo()
        approved_site.start()
        time.sleep(0.3)
        ledger.catch_up()

    shutil.rmtree(approved_site.directory.state_directory)
    monkeypatch.setattr(ReplicatedLedger, "catch_up", start_service_and_catch_up)
    run_command("snapshot", approved_site.path, write_export(tmp_path / "new.csv", 1))
    coordinator.wait_for_offer()
    assert approved_site.error is None


def test_export_without_identifiers_gains_them_at_no_charge(unidentified_site, coordinator, tmp_path):
    site = unidentified_site
    expected, charges = pay_for_offer(site, coordinator), coordinator.all_charges
    run_command("snapshot", site.path, write_export(tmp_path / "export.csv"))
    assert pay_for_offer(site, coordinator) == expected and coordinator.all_charges == charges
    with pytest.raises(InputError, match="1 of the cohort's patients"):
        add_export(site, write_export(tmp_path / "new.csv", 5999, 500))
    assert "next search" in add_export(site, write_export(tmp_path / "new.csv", 6000, 3000))


def test_addition_joins_only_the_waiting_export_if_the_other_has_no_identifiers(
    unidentified_site, coordinator, tmp_path
):
    expected = pay_for_offer(site := unidentified_site, coordinator)
    run_command("snapshot", site.path, write_export(tmp_path / "new.csv", 1))
    assert "with the waiting export" in add_export(site, write_export(tmp_path / "night.csv", 10_000))
    assert pay_for_offer(site, coordinator).cohorts == expected.cohorts
    run_command("replace", site.path, "--yes")
    assert len(pay_for_offer(site, coordinator).cohorts) == 2


@pytest.mark.parametrize("first_id", [0, 8999], ids=["in_service", "waiting"])
def test_patient_of_either_export_is_not_added(approved_site, coordinator, tmp_path, first_id):
    pay_for_offer(approved_site, coordinator)
    run_command("snapshot", approved_site.path, write_export(tmp_path / "new.csv", 3000))
    with pytest.raises(InputError, match="1 of the cohort's patients"):
        add_export(approved_site, write_export(tmp_path / "night.csv", first_id, 1))
