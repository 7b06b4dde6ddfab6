"""A cohort's id and charges depend neither on its equals, nor on the order of commands and searches."""

import shutil
import time

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.api.site_messages import encode_message
from fedcausal.ingest.digest import compute_content_digest
from fedcausal.ingest.table import MemoryTable
from fedcausal.privacy.accounting import Accountant
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.commands import ReplaceSnapshot
from fedcausal.site.lifecycle.enrolment import enrol_site
from fedcausal.site.lifecycle.frozen_cohorts import open_frozen_cohorts
from fedcausal.site.lifecycle.snapshots import add_cohort, take_snapshot
from fedcausal.site.publication.release_schedule import DAY
from tests.site import test_steward_commands
from tests.site.test_steward_commands import run_command
from tests.support.earlier_sites import convert_to_format_1
from tests.support.site_harness import (
    DICTIONARY,
    ROW_LEVEL_QUERIES,
    SCREENING_QUERIES,
    generate_columns,
    generate_table,
)

site = test_steward_commands.site
BINARY_NAMES = ("diabetes", "event", "female")


def add_tables(site, *tables):
    for table in tables:
        add_cohort(site.path, table, is_known_disjoint=True)


def set_addition_ages(site, ages):
    """`ages` are in days."""
    config = site.directory.read_config()
    first, *entries = config.snapshot.cohorts
    entries = [
        replace(entry, frozen_at=int(time.time() - age * DAY))
        for entry, age in zip(entries, ages, strict=True)
    ]
    snapshot = replace(config.snapshot, cohorts=(first, *entries))
    site.directory.commit_command(ReplaceSnapshot(snapshot, keeps_waiting_snapshot=True))


def restart_site(site, coordinator):
    site.stop()
    coordinator.offer = None
    site.start()
    return coordinator.wait_for_offer()


def check_site_waits_for_records(site, coordinator, cohort_id):
    """Restart the site, and return its offer, which must have no cohort. A request charges nothing."""
    site.stop()
    coordinator.offer, charges = None, coordinator.charges
    batch_id = coordinator.issue_batch(SCREENING_QUERIES, cohort_id)
    site.start()
    offer = coordinator.wait_for_offer(lambda offer: True)
    site.stop()
    assert (offer.recovery_reason, offer.cohorts, offer.frozen_cohorts) == ("missing_records", (), ())
    assert coordinator.batches.pop(batch_id) and coordinator.charges == charges
    return offer


def pay_for_offer(site, coordinator):
    offer = restart_site(site, coordinator)
    for cohort in offer.cohorts:
        assert len(coordinator.request_answers(SCREENING_QUERIES, cohort.cohort_id)) == 3
    site.stop()
    return offer


def create_patient(age):
    columns = {name: column[:1] for name, column in generate_columns(0, 10).items()}
    return MemoryTable(columns | {"age": np.array([age], np.float32)})


@pytest.mark.parametrize("is_format_1", [False, True])
def test_additions_that_are_equal_in_the_approved_variables_have_their_own_ids(
    network, coordinator, is_format_1
):
    site = network.create_site(variable_names=BINARY_NAMES)
    add_tables(site, create_patient(50), create_patient(70), generate_table(1, 2000))
    set_addition_ages(site, [15] * 3)
    if is_format_1:
        convert_to_format_1(site)
    offer = pay_for_offer(site, coordinator)
    assert len({cohort.cohort_id for cohort in offer.frozen_cohorts}) == 4
    add_tables(site, generate_table(2, 20))
    assert restart_site(site, coordinator).cohorts == offer.cohorts


def test_id_of_an_addition_does_not_recur_after_a_refresh(network, coordinator):
    site, ids = network.create_site(), set()
    for seed in range(2):
        take_snapshot(site.path, generate_table(seed), DICTIONARY)
        add_tables(site, create_patient(50))
        ids.add(pay_for_offer(site, coordinator).frozen_cohorts[1].cohort_id)
    assert len(ids) == 2


def test_offer_names_no_column_of_a_small_addition(network, coordinator):
    columns = generate_columns()
    del columns["bmi"]
    site = network.create_site(MemoryTable(columns))
    add_tables(site, *(MemoryTable({name: np.ones(1, np.float32)}) for name in ("bmi", "crp")))
    offer = restart_site(site, coordinator)
    assert len(offer.frozen_cohorts) == 3
    assert [encode_message(offer).count(name) for name in (b"\xa3bmi", b"\xa3crp")] == [0, 2]
    add_tables(site, MemoryTable({"age": generate_columns(1)["age"]}))
    first, large = restart_site(site, coordinator).cohorts
    assert large.variable_names == first.variable_names
    assert len(coordinator.request_answers(SCREENING_QUERIES, large.cohort_id)) == 3


def write_binary_export(path, rows, first_id):
    lines = [f"{first_id + index},{','.join(map(str, row))}\n" for index, row in enumerate(rows)]
    path.write_text(f"mrn,{','.join(BINARY_NAMES)}\n{''.join(lines)}")
    path.with_suffix(".mapping.toml").write_text('patient_id = "mrn"')
    return path


def test_new_patient_with_the_values_of_an_earlier_addition_is_added(site, tmp_path):
    def add_export(name, rows, first_id):
        export = write_binary_export(tmp_path / name, rows, first_id)
        run_command("snapshot", site.path, export, "--add")
        return len(site.directory.read_snapshot().cohorts)

    rows = np.random.default_rng(0).integers(2, size=(3000, 3))
    export = write_binary_export(tmp_path / "export.csv", rows, 1)
    run_command("snapshot", site.path, export)
    assert add_export("first.csv", rows[:1], 10_000) == 2
    assert add_export("second.csv", rows[:1], 10_001) == 3
    for name in ("first.csv", "second.csv"):
        output = run_command("snapshot", site.path, tmp_path / name, "--add").output
        assert "not added twice" in output and "Cohorts in the snapshot: 3" in output


@pytest.mark.parametrize("has_new_column", [False, True])
def test_unrelated_variable_keeps_the_additions_at_no_charge(network, coordinator, has_new_column):
    site = network.create_site()
    add_tables(site, generate_table(1, 1500), generate_table(2, 1500))
    set_addition_ages(site, [15, 15])
    expected = pay_for_offer(site, coordinator)
    dictionary = build_dictionary([*DICTIONARY.variables, Variable("urea", "continuous")])
    columns = generate_columns() | ({"urea": generate_columns(3)["age"]} if has_new_column else {})
    take_snapshot(site.path, MemoryTable(columns), dictionary, may_shrink=False)
    offer = restart_site(site, coordinator)
    assert (offer.cohorts, offer.quotas) == (expected.cohorts, expected.quotas) and len(offer.cohorts) == 2
    take_snapshot(site.path, MemoryTable(columns), dictionary, may_shrink=True)
    assert len(site.directory.read_snapshot().cohorts) == 1


@pytest.mark.parametrize("loss", ["cohorts", "history", "history of format 1"])
@pytest.mark.parametrize("ages", [[15] * 4, [130, 100, 70, 30]], ids=["pool", "merge"])
def test_recovery_in_any_order_and_between_searches_restores_the_offer(network, coordinator, loss, ages):
    site, tables = network.create_site(), [generate_table(seed, 2300) for seed in range(1, 5)]
    add_tables(site, *tables)
    set_addition_ages(site, ages)
    if loss.endswith("format 1"):
        convert_to_format_1(site)
    expected = pay_for_offer(site, coordinator)
    assert len(expected.cohorts) == (2 if ages[0] == 15 else 1) and not expected.waiting.addition_count
    if loss == "cohorts":
        shutil.rmtree(site.directory.cohorts_directory)
    else:
        # Release 0.4.0 kept no copy of site.json, so the additions return one at a time.
        convert_to_format_1(site)
        site.directory.config_path.unlink()
        coordinator.history = None
        enrol_site(site.path, coordinator.invitation)
    take_snapshot(site.path, generate_table(), DICTIONARY, may_shrink=False)
    site.approve()
    if loss == "cohorts":
        with pytest.raises(InputError, match="4 earlier cohorts are lost"):
            add_tables(site, generate_table(9, 10))
    for index in (2, 0, 3, 1):
        if loss == "cohorts":
            check_site_waits_for_records(site, coordinator, expected.cohorts[0].cohort_id)
        else:
            restart_site(site, coordinator)
            if ages[0] == 15:
                assert len(coordinator.request_answers(ROW_LEVEL_QUERIES[index : index + 1])) == 1
        add_tables(site, tables[index])
    offer = restart_site(site, coordinator)
    assert (offer.cohorts, offer.quotas, offer.waiting) == (
        expected.cohorts,
        expected.quotas,
        expected.waiting,
    )


def test_addition_of_format_1_keeps_its_id(network):
    site, table = network.create_site(), generate_table(1, 500)
    add_tables(site, table)
    convert_to_format_1(site)
    config, keys = site.directory.read_config(), site.directory.read_keys()
    frozen, _ = open_frozen_cohorts(site.directory, keys, config.approval, config.snapshot, Accountant())
    digest, plan = compute_content_digest(table), config.approval.noise_plan
    assert frozen[1].cohort == keys.describe_cohort(digest, DICTIONARY, DICTIONARY.names, plan)


def test_snapshot_takes_400_additions_with_one_descriptor_for_each(network):
    site = network.create_site()
    add_tables(site, create_patient(0))
    config, keys = site.directory.read_config(), site.directory.read_keys()
    first, entry = config.snapshot.cohorts
    snapshot = replace(config.snapshot, cohorts=(first, *[entry] * 399))
    site.directory.commit_command(ReplaceSnapshot(snapshot))
    add_tables(site, create_patient(1))
    with pytest.raises(InputError, match="at most 400 additions"):
        add_tables(site, create_patient(2))
    plans = [
        open_frozen_cohorts(site.directory, keys, config.approval, snapshot, Accountant())[0]
        for _ in range(2)
    ]
    assert plans[0][0].table is plans[1][0].table
