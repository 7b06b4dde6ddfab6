"""The documented recovery restores the paid records, whatever else the site had frozen."""

import shutil
from contextlib import nullcontext

import msgspec
import pytest

from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from testbed.calendar import add_days
from tests.site import test_steward_commands
from tests.site.test_kept_additions import EXTENDED_DICTIONARY, generate_extended_table
from tests.site.test_steward_commands import run_command, write_export
from tests.support.site_harness import DICTIONARY, generate_columns, generate_table
from tests.support.site_steps import add_tables, pay_for_offer

site = test_steward_commands.site


@pytest.fixture
def paid_offer(site, coordinator, tmp_path):
    """The site has lost a paid snapshot and a waiting refresh. One addition is in both."""
    run_command("snapshot", site.path, write_export(tmp_path / "first.csv"))
    run_command("approve", site.path, "--yes")
    run_command("snapshot", site.path, write_export(tmp_path / "added.csv", 6000, 3000), "--add")
    pay_for_offer(site, coordinator)
    refresh = write_export(tmp_path / "refresh.csv", 0, 9000)
    assert "NOT IN SERVICE" in run_command("snapshot", site.path, refresh).output
    run_command("snapshot", site.path, write_export(tmp_path / "shared.csv", 9000, 3000), "--add")
    offer = pay_for_offer(site, coordinator)
    shutil.rmtree(site.directory.cohorts_directory)
    return offer


@pytest.mark.parametrize("order", ["first added shared", "refresh first shared added"])
def test_waiting_refresh_does_not_prevent_a_recovery(site, coordinator, tmp_path, paid_offer, order):
    charges = coordinator.charges
    for path in tmp_path.glob("*.csv"):
        path.rename(path.with_suffix(".txt"))
    with nullcontext() if "refresh" in order else pytest.raises(InputError, match=r"refresh\.csv"):
        run_command("recover", site.path, *(tmp_path / f"{name}.txt" for name in order.split()))
    assert pay_for_offer(site, coordinator) == paid_offer and coordinator.charges == charges
    add_days(365)
    pay_for_offer(site, coordinator)
    entries = site.directory.read_config().export.snapshot.cohorts
    row_counts = [site.directory.open_cohort(item).row_count for item in entries]
    assert row_counts == ([9000, 3000] if "refresh" in order else [6000, 3000, 3000])


def test_waiting_refresh_can_replace_a_lost_snapshot(site, coordinator, tmp_path, paid_offer):
    (tmp_path / "first.csv").unlink()
    run_command("replace", site.path, "--yes")
    offer = pay_for_offer(site, coordinator)
    assert len(offer.cohorts) == 2 and not set(offer.cohorts) & set(paid_offer.cohorts)


@pytest.mark.parametrize(
    ("new_variable_count", "is_approved_last"),
    [(1, False), (2, True), (8, True)],
)
def test_addition_from_before_a_new_variable_is_recovered_on_a_new_disk(
    site, coordinator, tmp_path, new_variable_count, is_approved_last
):
    names = [f"lab_{index}" for index in range(new_variable_count)]
    dictionary = build_dictionary([*DICTIONARY.variables, *(Variable(name, "continuous") for name in names)])

    def generate_wide_table(seed=0, row_count=20_000):
        values = generate_columns(seed + 100, row_count)["age"]
        return MemoryTable(generate_columns(seed, row_count) | dict.fromkeys(names, values))

    take_snapshot(site.path, generate_table(), DICTIONARY)
    add_tables(site, generate_table(1, 5000), generate_table(2, 0))
    take_snapshot(site.path, generate_wide_table(), dictionary, may_shrink=False)
    add_tables(site, generate_wide_table(3, 5000))
    run_command("approve", site.path, "--yes")
    expected, charges = pay_for_offer(site, coordinator), coordinator.charges
    shutil.copy(site.directory.secret_path, tmp_path / "secret")
    shutil.rmtree(site.path)
    run_command("enrol", site.path, tmp_path / "invitation.json", "--secret", tmp_path / "secret")
    with pytest.raises(InputError, match="exports are needed"):
        run_command("recover", site.path)
    take_snapshot(site.path, generate_wide_table(), dictionary, may_shrink=False)
    if not is_approved_last:
        run_command("approve", site.path, "--yes")
    add_tables(site, generate_wide_table(1, 5000), generate_wide_table(3, 5000))
    if is_approved_last:
        run_command("approve", site.path, "--yes")
    assert pay_for_offer(site, coordinator) == expected and coordinator.charges == charges


def test_ledger_shows_the_charges_after_a_loss_of_the_state(network, coordinator):
    pay_for_offer(site := network.create_site(), coordinator)
    expected = run_command("ledger", site.path, "--json").stdout
    shutil.rmtree(site.directory.state_directory)
    with site.directory.hold_lock("serve"):
        assert run_command("ledger", site.path, "--json").stdout == expected


def replace_disk(site, tmp_path, *options):
    shutil.copy(site.directory.secret_path, tmp_path / "secret")
    shutil.rmtree(site.path)
    run_command("enrol", site.path, tmp_path / "invitation.json", "--secret", tmp_path / "secret", *options)


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_refresh_waits_on_a_new_disk_before_the_approval(
    site, coordinator, tmp_path, paid_offer, has_checkpoint
):
    options = ("--checkpoint", tmp_path / "checkpoint") if has_checkpoint else ()
    run_command("enrol", site.path, tmp_path / "invitation.json", *options)
    replace_disk(site, tmp_path, *options)
    run_command("confirm-spending", site.path, "--yes")
    run_command("snapshot", site.path, tmp_path / "refresh.csv")
    run_command("approve", site.path, "--yes")
    assert site.directory.read_config().waiting_snapshot
    assert pay_for_offer(site, coordinator) == paid_offer


def test_ledger_shows_the_charges_on_a_new_disk_without_a_checkpoint(site, tmp_path, paid_offer):
    expected_rho = site.get_spending().rho
    replace_disk(site, tmp_path)
    report = msgspec.json.decode(run_command("ledger", site.path, "--json").stdout)
    assert report["spent_rho"] == expected_rho > 0


@pytest.mark.parametrize(
    ("row_count", "is_repeated"),
    [(5000, True), (0, False)],
)
def test_addition_of_an_earlier_dictionary_is_recovered_under_the_current_one(
    site, coordinator, tmp_path, row_count, is_repeated
):
    options = "--checkpoint", tmp_path / "checkpoint"
    run_command("enrol", site.path, tmp_path / "invitation.json", *options)
    take_snapshot(site.path, generate_table(), DICTIONARY)
    add_tables(site, generate_table(1, row_count))
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    run_command("approve", site.path, "--yes")
    expected = pay_for_offer(site, coordinator)
    replace_disk(site, tmp_path, *options)
    with pytest.raises(InputError, match="exports are needed"):
        run_command("recover", site.path)
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    for _ in range(2 * is_repeated):
        assert not add_cohort(site.path, generate_extended_table(1, row_count), is_known_disjoint=True)
        _, addition = site.directory.read_newest_snapshot().cohorts
        assert site.directory.open_cohort(addition).variable_names == DICTIONARY.names
    run_command("approve", site.path, "--yes")
    assert pay_for_offer(site, coordinator) == expected


def test_wrong_first_export_can_be_replaced_on_a_new_disk(site, coordinator, tmp_path, paid_offer):
    options = "--checkpoint", tmp_path / "checkpoint"
    run_command("enrol", site.path, tmp_path / "invitation.json", *options)
    replace_disk(site, tmp_path, *options)
    run_command("snapshot", site.path, tmp_path / "refresh.csv")
    run_command("snapshot", site.path, tmp_path / "first.csv", "--replace")
    assert pay_for_offer(site, coordinator).cohorts == paid_offer.cohorts[:1]


def test_one_command_recovers_a_lost_disk(site, coordinator, tmp_path, paid_offer):
    checkpoint_options, charges = ("--checkpoint", tmp_path / "checkpoint"), coordinator.all_charges
    run_command("enrol", site.path, tmp_path / "invitation.json", *checkpoint_options)
    shutil.copy(site.directory.secret_path, tmp_path / "secret")
    shutil.rmtree(site.path)
    options = ("--invitation", tmp_path / "invitation.json", *checkpoint_options)
    with pytest.raises(InputError, match="pass --invitation and --secret"):
        run_command("recover", site.path, *options)
    assert not site.path.exists()
    assert "up to date" in run_command("recover", site.path, *options, "--secret", tmp_path / "secret").output
    assert pay_for_offer(site, coordinator) == paid_offer and coordinator.all_charges == charges
    add_days(365)
    assert not set(pay_for_offer(site, coordinator).cohorts) & set(paid_offer.cohorts)
