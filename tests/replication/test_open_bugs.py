"""Open bugs of the consensus core. Each has a file in journal/bugs/."""

import copy

import pytest

from testbed.replication.simulated_cluster import SafetyViolation
from tests.replication.test_fault_scripts import restart_node, run_for, start_cluster, write_payload
from tests.support.open_bugs import OpenBugError, check_promise, mark_open_bug


def write_without_violation(cluster, payload):
    try:
        write_payload(cluster, payload)
        run_for(cluster, 1)
    except SafetyViolation as error:
        raise OpenBugError(str(error)) from error


@mark_open_bug("the running replicas are in the state of a history without the entry")
@pytest.mark.parametrize("fault", ["old_memory", "forced_removal"])
def test_no_entry_replaces_a_confirmed_one_whose_holders_are_lost(fault):
    cluster = start_cluster("abc")
    old_node = copy.deepcopy(cluster.nodes["b"])
    cluster.isolate_nodes("c")
    assert write_payload(cluster, b"first")
    cluster.crash_node("a")
    cluster.crash_node("b")
    cluster.links.clear()
    cluster.blocked_links.clear()
    if fault == "old_memory":
        cluster.nodes["b"] = old_node
    else:
        cluster.get_core("c").abandon_members("ab")
    write_without_violation(cluster, b"second")


@mark_open_bug("a partitioned majority cannot learn of its forced removal")
def test_forced_removal_of_running_replicas_does_not_split_the_cluster():
    cluster = start_cluster("abc")
    cluster.isolate_nodes("c")
    assert write_payload(cluster, b"first")
    run_for(cluster, 3)
    cluster.get_core("c").abandon_members("ab")
    write_without_violation(cluster, b"second")


@mark_open_bug("a restarted replica cannot tell its intact disk from an old one")
def test_two_of_three_replicas_resume_writes_after_one_of_them_restarts():
    cluster = start_cluster("abc")
    cluster.crash_node("c")
    assert write_payload(cluster, b"first")
    restart_node(cluster, "b")
    check_promise(write_payload(cluster, b"second"), "a and b confirm no write while c is down")
