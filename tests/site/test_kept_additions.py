"""Additions that outlive a change of dictionary are recognized, recovered and charged as before."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from fedcausal.ingest.table import MemoryTable
from fedcausal.protocol.dictionary import Variable, build_dictionary
from fedcausal.protocol.errors import InputError
from fedcausal.site.lifecycle.snapshots import take_snapshot
from fedcausal.site.storage.sealed_history import seal_history
from tests.site import test_steward_commands
from tests.support.site_harness import DICTIONARY, generate_columns, generate_table
from tests.support.site_steps import BINARY_NAMES, add_tables, pay_for_offer

site = test_steward_commands.site
EXTENDED_DICTIONARY = build_dictionary([*DICTIONARY.variables, Variable("urea", "continuous")])


def generate_extended_table(seed=0, row_count=20_000):
    urea = generate_columns(seed + 100, row_count)["age"]
    return MemoryTable(generate_columns(seed, row_count) | {"urea": urea})


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("is_approved", [False, True])
def test_repeated_addition_with_a_new_column_changes_no_offer(network, coordinator, is_approved, is_lost):
    site = network.create_site()
    add_tables(site, generate_table(1, 3000))
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    if is_approved:
        site.approve(variable_names=EXTENDED_DICTIONARY.names)
    expected, charges = pay_for_offer(site, coordinator), coordinator.all_charges
    for _ in range(2):
        if is_lost:
            shutil.rmtree(site.directory.cohorts_directory)
            take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
        assert add_tables(site, generate_extended_table(1, 3000)) == [None]
    assert pay_for_offer(site, coordinator) == expected and len(expected.cohorts) == 2
    assert coordinator.all_charges == charges


def test_new_patient_who_is_equal_in_the_earlier_columns_is_added(site, tmp_path):
    def run_snapshot(name, header, rows, *options):
        export = tmp_path / name
        lines = (",".join([f"{name}-{index}", *map(str, row)]) for index, row in enumerate(rows))
        export.write_text("\n".join([",".join(["mrn", *header]), *lines]) + "\n")
        export.with_suffix(".mapping.toml").write_text('patient_id = "mrn"')
        test_steward_commands.run_command("snapshot", site.path, export, *options)

    rows = np.random.default_rng(0).integers(2, size=(3000, 3))
    run_snapshot("export.csv", BINARY_NAMES, rows)
    run_snapshot("first.csv", BINARY_NAMES, rows[:1], "--add")
    run_snapshot("second.csv", (*BINARY_NAMES, "age"), [[*rows[0], 51.5]], "--add")
    assert len(site.directory.read_newest_snapshot().cohorts) == 3


@pytest.mark.parametrize("is_approved", [False, True])
@pytest.mark.parametrize("change", ["corrected", "absent", "removed", "redefined"])
def test_additions_are_not_kept_beside_another_coding_of_their_column(
    network, coordinator, change, is_approved
):
    site, columns = network.create_site(), generate_columns()
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY)
    add_tables(site, generate_extended_table(1, 3000))
    if is_approved:
        site.approve(variable_names=EXTENDED_DICTIONARY.names)
    expected = pay_for_offer(site, coordinator)
    binary_dictionary = build_dictionary([*DICTIONARY.variables, Variable("urea", "binary", ("0", "1"))])
    dictionary, urea = {
        "corrected": (EXTENDED_DICTIONARY, {"urea": -columns["age"]}),
        "absent": (EXTENDED_DICTIONARY, {}),
        "removed": (DICTIONARY, {}),
        "redefined": (binary_dictionary, {"urea": columns["event"]}),
    }[change]
    with pytest.raises(InputError, match="3,000 added records, which cannot be kept"):
        take_snapshot(site.path, MemoryTable(columns | urea), dictionary, may_shrink=False)
    assert pay_for_offer(site, coordinator) == expected


def test_lost_addition_is_recovered_after_the_export_has_gained_a_declared_column(network):
    site = network.create_site()
    take_snapshot(site.path, generate_table(), EXTENDED_DICTIONARY)
    add_tables(site, generate_table(1, 3000))
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    shutil.rmtree(site.directory.cohorts_directory)
    take_snapshot(site.path, generate_extended_table(), EXTENDED_DICTIONARY, may_shrink=False)
    assert add_tables(site, generate_extended_table(1, 3000)) == [None]
    entries = site.directory.read_newest_snapshot().cohorts
    assert len(entries) == 2 and not site.directory.list_missing_cohorts(entries)


def test_sealed_size_does_not_show_whether_two_waiting_exports_are_equal(site):
    sizes = set()
    for seed in (0, 1):
        take_snapshot(site.path, generate_table(), DICTIONARY)
        take_snapshot(site.path, generate_extended_table(seed), EXTENDED_DICTIONARY, may_shrink=False)
        history = replace(site.directory.read_history(), entries=())
        sizes.add(len(seal_history(history, site.directory.read_keys()).content))
    assert len(sizes) == 1
