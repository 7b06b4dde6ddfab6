"""Each of the steward's commands is one atomic change, and no other command or fault undoes it."""

import shutil
from hashlib import blake2b

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import typer
from msgspec.structs import replace

from fedcausal.ingest.sources.source import open_source
from fedcausal.ingest.validation.identifiers import write_identifier_hashes
from fedcausal.privacy.ledger import read_entries
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle import snapshots
from fedcausal.site.lifecycle.enrolment import enrol_site, withdraw_site
from fedcausal.site.publication import preview
from fedcausal.site.storage.checkpoint import read_checkpoint
from fedcausal.site.storage.directory import SiteDirectory
from testbed.calendar import add_days
from tests.site import test_steward_commands
from tests.site.test_steward_commands import run_command, write_export
from tests.support.earlier_sites import convert_to_format_1
from tests.support.fake_coordinator import DroppedConnectionError
from tests.support.site_harness import DICTIONARY, SCREENING_QUERIES, generate_table
from tests.support.site_steps import add_tables, pay_for_offer

site, approved_site = test_steward_commands.site, test_steward_commands.approved_site


def change_variable(name, **fields):
    variables = (replace(item, **fields) if item.name == name else item for item in DICTIONARY.variables)
    return replace(DICTIONARY, variables=tuple(variables))


@pytest.mark.parametrize(
    "command", [("approve", "--yes", "--exclude", "crp", "--no-evidence"), ("withdraw",)]
)
def test_approval_at_its_prompt_does_not_revert_another_command(approved_site, monkeypatch, command):
    configs = []

    def run_other_command(*arguments, **options):
        run_command(command[0], approved_site.path, *command[1:])
        configs.append(approved_site.directory.read_config())

    monkeypatch.setattr(typer, "confirm", run_other_command)
    with pytest.raises(InputError, match="nothing was approved"):
        run_command("approve", approved_site.path, "--lifetime-rho", 2)
    assert [approved_site.directory.read_config()] == configs


def test_overlapping_approvals_keep_the_options_of_both(approved_site, monkeypatch):
    commit_command = SiteDirectory.commit_command

    def commit_after_other_command(*arguments, **options):
        monkeypatch.setattr(SiteDirectory, "commit_command", commit_command)
        run_command("approve", approved_site.path, "--yes", "--exclude", "crp")
        return commit_command(*arguments, **options)

    monkeypatch.setattr(SiteDirectory, "commit_command", commit_after_other_command)
    run_command("approve", approved_site.path, "--yes", "--lifetime-rho", 2)
    approval = approved_site.directory.read_config().approval
    assert approval.options.lifetime_rho == 2 and "crp" not in approval.variable_names


def test_each_repeat_of_a_variable_option_counts(approved_site):
    options = (
        "--variables",
        "age,crp",
        "--variables",
        "event,grade",
        "--exclude",
        "age",
        "--exclude",
        "grade",
    )
    run_command("approve", approved_site.path, "--yes", *options)
    assert approved_site.directory.read_config().approval.variable_names == ("crp", "event")


def test_addition_is_not_stored_with_the_codes_of_a_replaced_dictionary(approved_site, coordinator, tmp_path):
    source = open_source(write_export(tmp_path / "night.csv", 10_000), DICTIONARY)
    coordinator.dictionary = change_variable("grade", levels=("high", "middle", "low"))
    run_command("snapshot", approved_site.path, tmp_path / "export.csv")
    with pytest.raises(InputError, match="changed the dictionary"):
        snapshots.add_cohort(approved_site.path, source, is_known_disjoint=True)


@pytest.mark.parametrize("is_format_1", [False, True])
def test_changed_definition_needs_approval(approved_site, coordinator, tmp_path, is_format_1):
    if is_format_1:
        convert_to_format_1(approved_site)
        coordinator.history = None
    approved_site.start()
    expected = coordinator.wait_for_offer()
    coordinator.dictionary = change_variable("grade", levels=("high", "middle", "low"))
    assert (
        "definition of grade" in run_command("snapshot", approved_site.path, tmp_path / "export.csv").output
    )
    offer = coordinator.wait_for_offer(lambda offer: offer.has_waiting_refresh)
    assert (offer.cohorts, offer.dictionary_digests) == (expected.cohorts, expected.dictionary_digests)
    assert "last approval: grade" in run_command("approve", approved_site.path, "--yes").output
    assert coordinator.dictionary.get_variable("grade") in coordinator.offer.definitions.variables


def test_running_site_advances_a_new_checkpoint(network, coordinator, tmp_path):
    site, path = network.create_site().start(), tmp_path / "checkpoint.json"
    coordinator.request_answers(SCREENING_QUERIES[:1])
    enrol_site(site.path, coordinator.invitation, checkpoint_path=path)
    assert read_checkpoint(path).digest == coordinator.entries[-1].digest
    coordinator.request_answers(SCREENING_QUERIES)
    assert (
        read_checkpoint(path).digest == coordinator.entries[-1].digest and read_checkpoint(path).is_confirmed
    )


def test_moved_checkpoint_keeps_the_evidence_of_a_lost_ledger(network, coordinator, tmp_path):
    site = network.create_site(checkpoint_path=tmp_path / "first.json").start()
    coordinator.request_answers(SCREENING_QUERIES)
    site.stop()
    shutil.rmtree(site.directory.state_directory)
    enrol_site(site.path, coordinator.invitation, checkpoint_path=tmp_path / "second.json")
    assert read_checkpoint(tmp_path / "second.json").digest == coordinator.entries[-1].digest


@pytest.mark.parametrize("is_format_1", [False, True])
def test_known_patients_are_not_added_under_a_new_secret(approved_site, coordinator, tmp_path, is_format_1):
    if is_format_1:
        convert_to_format_1(approved_site)
        coordinator.history = None
    approved_site.directory.secret_path.unlink()
    enrol_site(approved_site.path, coordinator.invitation, b"n" * 32)
    with pytest.raises(InputError, match="another secret"):
        run_command("snapshot", approved_site.path, write_export(tmp_path / "night.csv", 5000), "--add")
    run_command("snapshot", approved_site.path, tmp_path / "export.csv")
    with pytest.raises(InputError, match="1000 of the cohort's patients"):
        run_command("snapshot", approved_site.path, tmp_path / "night.csv", "--add")


@pytest.mark.parametrize("name", ["secret", "site.json"])
def test_enrolment_replaces_a_damaged_file(approved_site, tmp_path, name):
    backup, path = shutil.copy(approved_site.directory.secret_path, tmp_path), approved_site.path / name
    withdraw_site(approved_site.path)
    path.write_bytes(path.read_bytes()[:20])
    run_command("enrol", approved_site.path, tmp_path / "invitation.json", "--secret", backup)
    assert approved_site.directory.secret_path.read_bytes() == (tmp_path / "secret").read_bytes()
    config = approved_site.directory.read_config()
    assert config.is_withdrawn or config.approval is None


def test_check_gives_its_copy_of_the_records_no_name(site, tmp_path, monkeypatch):
    (site.path / ".check-earlier/cohort").mkdir(parents=True)
    preview_cohort, paths = preview.preview_cohort, []

    def list_files(*arguments):
        paths.extend(path.name for path in site.path.rglob("*") if path.suffix != ".lock")
        return preview_cohort(*arguments)

    monkeypatch.setattr(preview, "preview_cohort", list_files)
    run_command("check", site.path, write_export(tmp_path / "export.csv"))
    assert sorted(paths) == ["credential.json", "local-checkpoint.json", "secret", "site.json"]


def test_export_with_an_empty_mapping_does_not_end_the_need_for_one(approved_site, tmp_path):
    export = write_export(tmp_path / "first.csv", 10_000, has_identifiers=False)
    snapshots.add_cohort(approved_site.path, open_source(export, DICTIONARY), is_known_disjoint=True)
    export = write_export(tmp_path / "second.csv", 20_000, has_identifiers=False)
    export.with_suffix(".mapping.toml").unlink()
    with pytest.raises(InputError, match="read with the mapping file"):
        run_command("snapshot", approved_site.path, export, "--add")


def test_copy_of_the_ledger_file_of_a_running_site_has_every_entry(network, coordinator, tmp_path):
    site = network.create_site().start()
    coordinator.request_answers(SCREENING_QUERIES)
    shutil.copy(site.directory.ledger_path, tmp_path / "backup.sqlite")
    assert list(read_entries(tmp_path / "backup.sqlite")) == coordinator.entries != []


def test_repeated_addition_replaces_its_damaged_copy(approved_site, coordinator, tmp_path):
    export = write_export(tmp_path / "night.csv", 10_000)
    run_command("snapshot", approved_site.path, export, "--add")
    directory = approved_site.directory
    path = directory.get_cohort_path(directory.read_newest_snapshot().cohorts[1]) / "records.bin"
    content = bytearray(path.read_bytes())
    content[1000] ^= 1
    path.unlink()
    path.write_bytes(content)
    run_command("snapshot", approved_site.path, export, "--add")
    approved_site.start()
    _, addition = coordinator.wait_for_offer().cohorts
    assert len(coordinator.request_answers(SCREENING_QUERIES, addition.cohort_id)) == len(SCREENING_QUERIES)


@pytest.mark.parametrize(
    ("identifier", "earlier_spelling"), [(b"1e+05", "1e+05"), (b"\xffA\xfe7", "\ufffda\ufffd7")]
)
def test_patient_is_known_by_the_hash_of_an_earlier_release(
    approved_site, coordinator, tmp_path, identifier, earlier_spelling
):
    convert_to_format_1(approved_site)
    coordinator.history = None
    directory = approved_site.directory
    digest = blake2b(earlier_spelling.encode(), key=directory.read_keys().identifier_key, digest_size=8)
    path = directory.get_cohort_path(directory.read_newest_snapshot().cohorts[0]) / "identifiers.bin"
    write_identifier_hashes(path, np.frombuffer(digest.digest(), "<u8"))
    pq.write_table(pa.table({"mrn": [identifier], "age": [50.5]}), tmp_path / "export.parquet")
    with pytest.raises(InputError, match="1 of the cohort's patients"):
        run_command("snapshot", approved_site.path, tmp_path / "export.parquet", "--add")


def test_addition_of_one_row_is_checked_for_codes_against_the_snapshot(approved_site, tmp_path):
    export = write_export(tmp_path / "night.csv", 10_000, row_count=1, age=[999])
    with pytest.raises(InputError, match="'age' has 999"):
        run_command("snapshot", approved_site.path, export, "--add")


def test_row_of_totals_is_not_frozen(site, tmp_path):
    ages = np.arange(6000) % 70 + 20
    export = write_export(tmp_path / "export.csv", age=np.append(ages[1:], ages[1:].sum()))
    with pytest.raises(InputError, match="sum"):
        run_command("snapshot", site.path, export)


def test_new_day_at_the_prompt_does_not_fail_an_approval(approved_site, coordinator, monkeypatch):
    def pass_midnight(*arguments, **options):
        add_days(1)
        pay_for_offer(approved_site, coordinator)

    monkeypatch.setattr(typer, "confirm", pass_midnight)
    run_command("approve", approved_site.path, "--lifetime-rho", 2)
    assert approved_site.directory.read_config().approval.options.lifetime_rho == 2


def test_budget_below_the_spent_rho_keeps_the_paid_cohorts_and_charges_no_more(network, coordinator):
    site = network.create_site()
    add_tables(site, generate_table(1))
    paid, spent_rho = pay_for_offer(site, coordinator).cohorts, coordinator.spent_rho
    assert "budget is spent" in run_command("approve", site.path, "--yes", "--lifetime-rho", 0.05).output
    add_tables(site, generate_table(2, 100))
    snapshots.take_snapshot(site.path, generate_table(3), DICTIONARY)
    add_days(365)
    assert pay_for_offer(site, coordinator).cohorts == paid and coordinator.spent_rho == spent_rho


def test_refresh_without_the_ledger_keeps_the_paid_export(approved_site, coordinator, tmp_path, monkeypatch):
    def drop_connection(*arguments):
        raise DroppedConnectionError

    expected = pay_for_offer(approved_site, coordinator)
    shutil.rmtree(approved_site.directory.state_directory)
    with monkeypatch.context() as patch:
        patch.setattr(coordinator, "hook", drop_connection)
        snapshots.take_snapshot(approved_site.path, generate_table(1), DICTIONARY, is_trial=False)
    offer = pay_for_offer(approved_site, coordinator)
    assert offer.cohorts == expected.cohorts and offer.has_waiting_refresh
