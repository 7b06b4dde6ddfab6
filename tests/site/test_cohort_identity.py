"""A cohort's id shows nothing about its records, and changes only with an input of its answers."""

import os

import numpy as np
import pytest

from fedcausal.api.site_messages import encode_message
from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle import additions
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.storage.cohort_files import open_sealed_cohort
from testbed.calendar import add_days
from tests.site import test_steward_commands
from tests.site.test_steward_commands import run_command
from tests.support.site_harness import DICTIONARY, SCREENING_QUERIES, generate_columns, generate_table
from tests.support.site_steps import BINARY_NAMES, add_tables, create_patient, pay_for_offer, restart_site

site = test_steward_commands.site


def test_additions_that_are_equal_in_the_approved_variables_have_their_own_ids(network, coordinator):
    site, columns = network.create_site(variable_names=BINARY_NAMES), generate_columns(1, 5000)
    add_tables(site, MemoryTable(columns), MemoryTable(columns | {"age": columns["age"] + 1}))
    assert len({cohort.cohort_id for cohort in pay_for_offer(site, coordinator).cohorts}) == 3
    assert len({bodies.pop() for bodies in map(set, coordinator.released_bodies.values())}) >= 9


def test_id_of_an_addition_does_not_recur_after_a_refresh(network, coordinator):
    site, ids = network.create_site(), set()
    for seed in range(2):
        take_snapshot(site.path, generate_table(seed), DICTIONARY)
        add_tables(site, generate_table(5, 5000))
        ids.add(pay_for_offer(site, coordinator).cohorts[1].cohort_id)
        add_days(365)
    assert len(ids) == 2


def test_offer_names_no_column_of_an_addition(network, coordinator):
    columns = generate_columns()
    del columns["bmi"]
    site = network.create_site(MemoryTable(columns))
    expected = restart_site(site, coordinator)
    add_tables(site, *(MemoryTable({name: np.ones(1, np.float32)}) for name in ("bmi", "crp")))
    assert restart_site(site, coordinator) == expected and b"\xa3bmi" not in encode_message(expected)
    add_tables(site, MemoryTable({name: generate_columns(1)[name] for name in ("age", "bmi")}))
    first, large = restart_site(site, coordinator).cohorts
    assert large.variable_names == first.variable_names
    assert len(coordinator.request_answers(SCREENING_QUERIES, large.cohort_id)) == len(SCREENING_QUERIES)


def write_binary_export(path, rows, first_id):
    lines = [f"{first_id + index},{','.join(map(str, row))}\n" for index, row in enumerate(rows)]
    path.write_text(f"mrn,{','.join(BINARY_NAMES)}\n{''.join(lines)}")
    path.with_suffix(".mapping.toml").write_text('patient_id = "mrn"')
    return path


def test_new_patient_with_the_values_of_an_earlier_addition_is_added(site, tmp_path):
    rows = np.random.default_rng(0).integers(2, size=(3000, 3))
    run_command("snapshot", site.path, write_binary_export(tmp_path / "export.csv", rows, 1))
    paths = [write_binary_export(tmp_path / f"{index}.csv", rows[:1], 10_000 + index) for index in range(2)]
    for is_repeated in (False, True):
        for path in paths:
            assert (
                "not added twice" in run_command("snapshot", site.path, path, "--add").output
            ) == is_repeated
        assert len(site.directory.read_newest_snapshot().cohorts) == 3


@pytest.mark.parametrize("has_new_column", [False, True])
def test_unrelated_variable_keeps_the_additions_at_no_charge(network, coordinator, has_new_column):
    site = network.create_site()
    add_tables(site, generate_table(1, 1500), generate_table(2, 1500))
    expected, charges = pay_for_offer(site, coordinator), coordinator.all_charges
    dictionary = build_dictionary([*DICTIONARY.variables, Variable("urea", "continuous")])
    columns = generate_columns() | ({"urea": generate_columns(3)["age"]} if has_new_column else {})
    take_snapshot(site.path, MemoryTable(columns), dictionary, may_shrink=False)
    offer = pay_for_offer(site, coordinator)
    assert offer.cohorts == expected.cohorts and len(offer.cohorts) == len(offer.dictionary_digests) == 2
    take_snapshot(site.path, MemoryTable(columns), dictionary, may_shrink=True)
    assert pay_for_offer(site, coordinator).cohorts == expected.cohorts[:1]
    assert coordinator.all_charges == charges


def test_sealed_group_holds_no_descriptor_for_its_entries(network, coordinator, monkeypatch):
    monkeypatch.setattr(additions, "MAX_ADDITION_COUNT", 40)
    site = network.create_site()
    add_tables(site, *(generate_table(seed, 50) for seed in range(1, 41)))
    with pytest.raises(InputError, match="at most 40 additions"):
        add_tables(site, create_patient(50))
    pay_for_offer(site, coordinator)
    export, descriptor_count = site.directory.read_config().export, len(os.listdir("/proc/self/fd"))
    table = open_sealed_cohort(site.directory, export, export.cohorts[1])
    assert table.row_count == 2000 and len(os.listdir("/proc/self/fd")) < descriptor_count + 10
