"""The quorum counts a missing site by what it has stored, also if its current cohorts have no answers."""

import re

import numpy as np
import pytest

from fedcausal.protocol.settings import Quorum
from fedcausal.site.table import MemoryTable
from tests.coordinator.scripted_site import DICTIONARY, create_table
from tests.coordinator.test_roster_life_cycle import start_sites


def replace_cohorts_and_fail(site, *tables):
    site.choose_action = lambda batch: "site_error"
    site.set_tables(*tables)
    site.send_offer()


@pytest.mark.parametrize("kept_count", [0, 1])
def test_site_that_fails_after_a_refresh_or_merge_counts_with_all_its_records(
    cluster, create_site, kept_count
):
    tables = [create_table(index) for index in range(3)]
    sites = [create_site(create_table(3, 20_000)), create_site(*tables)]
    start_sites(sites)
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    replace_cohorts_and_fail(
        sites[1], *tables[:kept_count], create_table(kept_count, 10_000 * (3 - kept_count))
    )
    status = cluster.wait_for_state(cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.6)), "paused")
    assert re.match(r"the available sites hold (39|40)\.\d% of the records", status.pause_reason)


@pytest.mark.parametrize("kept_count", [0, 1])
def test_constant_column_does_not_replace_a_lost_variable(cluster, create_site, kept_count):
    names, table = DICTIONARY.names, create_table(0, 8000)
    columns = dict(zip(names, table.read_block(0, names), strict=True))
    constant = MemoryTable(columns | {names[0]: np.zeros_like(columns[names[0]])})
    sites = [create_site(constant), create_site(create_table(1))]
    start_sites(sites)
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    replace_cohorts_and_fail(sites[1], *sites[1].tables[:kept_count], create_table(2))
    settings = {"max_depth": 0, "quorum": Quorum(0.5, 0.1)}
    status = cluster.wait_for_state(cluster.submit_search(**settings), "paused")
    assert status.pause_reason.startswith(f"no available site holds {names[0]}.")
    graph = cluster.wait_for_graph(cluster.submit_search(**settings, variables=names[1:]))
    assert graph.sites == (sites[0].name,)


def test_site_that_lost_its_approval_still_counts_with_its_variables(cluster, create_site):
    sites = [create_site(create_table(0, variable_names=DICTIONARY.names[1:])), create_site()]
    start_sites(sites)
    cluster.wait_for_graph(cluster.submit_search(max_depth=0))
    sites[1].send_offer("not_approved")
    search_id = cluster.submit_search(max_depth=0, quorum=Quorum(0.5, 0.1))
    reason = cluster.wait_for_state(search_id, "paused").pause_reason
    assert reason.startswith(f"no available site holds {DICTIONARY.names[0]}.")
    sites[1].send_offer()
    assert len(cluster.wait_for_graph(search_id).sites) == 2
