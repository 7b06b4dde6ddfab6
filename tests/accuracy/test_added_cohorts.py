"""A dependence that only a group of additions shows."""

import numpy as np
import pytest

from fedcausal.ingest.table import MemoryTable
from fedcausal.simulation.reference import PooledSites, run_reference
from testbed.accuracy_cases import add_noise
from testbed.accuracy_harness import Case, build_study, find_errors


def search_with_additions(case, row_counts, added_counts, generate_added_columns):
    sites = PooledSites(*build_study(case, row_counts, 1), 1, thread_count=1)
    for site_index, row_count in enumerate(added_counts):
        columns = generate_added_columns(np.random.default_rng([2, site_index]), row_count, site_index)
        table = MemoryTable({name: values.astype(np.float32) for name, values in columns.items()})
        sites.add_cohort(f"site{site_index:02}", table)
    return run_reference(sites).graph


@pytest.mark.parametrize("shift", [0.6, 2.0])
@pytest.mark.parametrize(
    ("row_counts", "added_counts"),
    [((400_000,) * 4, (50_000,) * 4), ((1_000_000, 8_000, 8_000), (125_000,))],
    ids=["all_sites", "dominant_site"],
)
def test_change_of_equipment_within_a_group_of_additions_gives_no_false_edge(row_counts, added_counts, shift):
    def generate_added_columns(rng, row_count, site_index):
        return {name: add_noise(rng, shift * (np.arange(row_count) > row_count / 2)) for name in "xy"}

    case = Case(lambda rng, row_count, _: {name: rng.normal(size=row_count) for name in "xy"}, "")
    graph = search_with_additions(case, row_counts, added_counts, generate_added_columns)
    assert "false" not in find_errors(case, graph)


def test_weak_edge_that_the_exports_alone_cannot_show_is_adjacent():
    def generate_columns(rng, row_count, site_index):
        x = rng.normal(size=row_count)
        return {"x": x, "y": add_noise(rng, 0.02 * x)}

    case = Case(generate_columns, "x>y")
    graph = search_with_additions(case, (5_000,) * 3, (150_000,) * 3, generate_columns)
    assert find_errors(case, graph) == {}
