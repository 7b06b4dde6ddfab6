"""Scripted faults against the real core. The simulated cluster checks safety after every step."""

import copy

import pytest

from fedcausal.coordinator.state.log_history import build_position, needs_report, record_entry
from fedcausal.coordinator.state.records import State
from fedcausal.replication import core
from fedcausal.replication.core import Campaign
from fedcausal.replication.leader import Leader
from testbed.replication.planted_bugs import accept_all_but_one_member, count_replies_of_any_boot
from testbed.replication.simulated_cluster import SafetyViolation, SimulatedCluster


def elect_leader(cluster, candidate_id):
    """Let the candidate's timer expire first, and run until it has chosen an entry."""
    for replica_id in cluster.list_running():
        if (candidate_id, replica_id) not in cluster.blocked_links:
            cluster.get_core(replica_id).step_down()
    cluster.advance_time(candidate_id, 1.3)
    candidate = cluster.get_core(candidate_id)
    assert cluster.run_until(candidate.can_change_membership, timeout=0.9)


def wait_for_voters(cluster, replica_ids):
    assert cluster.run_until(lambda: all(cluster.get_core(replica_id).is_voter for replica_id in replica_ids))


def start_cluster(member_ids):
    """Return a cluster of voters that "a" leads."""
    cluster = SimulatedCluster(member_ids)
    elect_leader(cluster, "a")
    wait_for_voters(cluster, member_ids)
    run_for(cluster, 0.1)
    return cluster


def run_for(cluster, seconds):
    cluster.run_until(lambda: False, timeout=seconds)


def write_payload(cluster, payload, timeout=10.0):
    """Propose through each leader that appears, and return whether the payload was chosen in time."""
    ballots = set()

    def is_chosen():
        for leader_id in cluster.list_leaders():
            if (ballot := cluster.get_core(leader_id).role.ballot) not in ballots:
                ballots.add(ballot)
                cluster.propose_entry(leader_id, payload, has_segment=True)
        return payload in cluster.list_payloads()

    return cluster.run_until(is_chosen, timeout)


def restart_node(cluster, replica_id):
    cluster.crash_node(replica_id)
    cluster.start_node(replica_id)


def exchange_messages(cluster, first_id, second_id, round_count=4):
    """Let two nodes talk while no time passes."""
    for _ in range(round_count):
        for sender, recipient in ((first_id, second_id), (second_id, first_id)):
            cluster.complete_write(sender)
            cluster.deliver_link(sender, recipient)


@pytest.mark.parametrize(("member_ids", "crashed_ids"), [("abc", "a"), ("abcde", "ab")])
def test_majority_continues_after_the_leader_crashes(member_ids, crashed_ids):
    cluster = start_cluster(member_ids)
    for replica_id in crashed_ids:
        cluster.crash_node(replica_id)
    assert write_payload(cluster, b"next", timeout=1.5)


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_restart_while_another_replica_is_down_pauses_and_loses_nothing(disk):
    cluster = start_cluster("abc")
    old_disk = cluster.copy_disk("b")
    cluster.isolate_nodes("c")
    assert write_payload(cluster, b"first")
    cluster.crash_node("a")
    cluster.replace_disk("b", {"intact": cluster.copy_disk("b"), "old": old_disk, "empty": None}[disk])
    cluster.start_node("b")
    cluster.links.clear()
    cluster.blocked_links.clear()
    assert not write_payload(cluster, b"second")
    cluster.start_node("a")
    assert write_payload(cluster, b"second")
    assert cluster.list_payloads() == [b"first", b"second"]


def test_five_replicas_recover_from_two_empty_disks():
    cluster = start_cluster("abcde")
    cluster.isolate_nodes("de")
    assert write_payload(cluster, b"first")
    cluster.links.clear()
    cluster.blocked_links.clear()
    cluster.crash_node("c")
    for replica_id in "ab":
        cluster.replace_disk(replica_id)
        cluster.start_node(replica_id)
    assert not write_payload(cluster, b"second")
    cluster.start_node("c")
    assert write_payload(cluster, b"second")
    assert cluster.list_payloads() == [b"first", b"second"]


def restart_after_write_to_three(disks, returning_ids):
    """Only "a", "b" and "c" hold the last entry. `disks` maps a replica id to "old" or "empty"."""
    cluster = start_cluster("abcde")
    old_disks = {replica_id: cluster.copy_disk(replica_id) for replica_id in disks}
    cluster.isolate_nodes("de")
    assert write_payload(cluster, b"first")
    for replica_id in "abcde":
        cluster.crash_node(replica_id)
    for replica_id, disk in disks.items():
        cluster.replace_disk(replica_id, old_disks[replica_id] if disk == "old" else None)
    cluster.links.clear()
    cluster.blocked_links.clear()
    for replica_id in returning_ids:
        cluster.start_node(replica_id)
    return cluster


@pytest.mark.parametrize("disks", [{}, {"a": "old"}, {"d": "old"}])
@pytest.mark.parametrize(("returning_ids", "gone_id"), [("abde", "c"), ("abcd", "e")])
def test_four_of_five_resume_after_a_full_restart_only_by_an_override(disks, returning_ids, gone_id):
    cluster = restart_after_write_to_three(disks, returning_ids)
    assert not write_payload(cluster, b"second", timeout=30)
    cluster.get_core("b").abandon_members(gone_id)
    assert write_payload(cluster, b"second")
    assert cluster.list_payloads() == [b"first", b"second"]
    wait_for_voters(cluster, returning_ids)


@pytest.mark.parametrize(
    ("disks", "returning_ids"),
    [
        ({}, "abd"),
        ({"a": "empty"}, "abde"),
        ({"a": "empty", "b": "old"}, "abde"),
        ({"a": "old", "b": "old"}, "abde"),
    ],
)
def test_restarted_replicas_wait_for_the_others_and_lose_nothing(disks, returning_ids):
    cluster = restart_after_write_to_three(disks, returning_ids)
    assert not write_payload(cluster, b"second", timeout=30)
    for replica_id in sorted(set("abcde") - set(returning_ids)):
        cluster.start_node(replica_id)
    assert write_payload(cluster, b"second")
    assert cluster.list_payloads() == [b"first", b"second"]


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_script_detects_a_quorum_of_four_restarted_replicas(disk):
    with accept_all_but_one_member(), pytest.raises(SafetyViolation):
        test_restarted_replicas_wait_for_the_others_and_lose_nothing({"a": disk, "b": "old"}, "abde")


@pytest.mark.parametrize("member_ids", ["abc", "abcde"])
def test_leader_with_a_hung_disk_confirms_entries_and_hands_over(member_ids, monkeypatch):
    cluster = start_cluster(member_ids)
    complete_write = cluster.complete_write
    monkeypatch.setattr(cluster, "complete_write", lambda key: key == "a" or complete_write(key))
    assert write_payload(cluster, b"first", timeout=0.2)
    assert cluster.run_until(lambda: cluster.list_leaders() == [], timeout=core.MAX_LEADER_LAG_SECONDS + 0.1)
    assert write_payload(cluster, b"second", timeout=1.5)


def test_leader_with_a_hung_disk_stays_if_the_others_are_no_quorum(monkeypatch):
    cluster = start_cluster("abc")
    complete_write = cluster.complete_write
    monkeypatch.setattr(cluster, "complete_write", lambda key: key == "a" or complete_write(key))
    assert write_payload(cluster, b"first")
    cluster.crash_node("c")
    run_for(cluster, 10)
    assert cluster.list_leaders() == ["a"]


def test_candidates_that_draw_the_same_random_digits_elect_a_leader_at_once(monkeypatch):
    cluster = start_cluster("abc")
    cluster.crash_node("a")
    for replica_id in "bc":
        monkeypatch.setattr(cluster.get_core(replica_id)._rng, "randrange", lambda _: 7)
        cluster.get_core(replica_id)._start_campaign(is_pre_vote=False)
    assert write_payload(cluster, b"next", timeout=0.5)


def test_majority_of_empty_disks_pauses_even_with_every_member_running():
    cluster = start_cluster("abc")
    for replica_id in "ab":
        cluster.replace_disk(replica_id)
        cluster.start_node(replica_id)
    assert not write_payload(cluster, b"next")


def test_acknowledgement_from_before_a_wipe_cannot_lose_an_entry():
    cluster = start_cluster("abc")
    cluster.block_links("a", "c")
    cluster.propose_entry("a", b"first")
    cluster.complete_write("a")
    cluster.deliver_link("a", "b")
    cluster.complete_write("b")
    delayed_replies = cluster.links.pop(("b", "a"))
    cluster.replace_disk("b")
    cluster.start_node("b")
    for reply in delayed_replies:
        cluster.deliver_message("b", "a", reply)
    assert cluster.list_payloads() == [b"first"]
    cluster.crash_node("a")
    assert not write_payload(cluster, b"second")


def test_acknowledgements_of_boots_that_never_overlapped_are_no_quorum():
    """Each follower in turn is rolled back and hears from a paused, deposed leader."""
    cluster = start_cluster("abcde")
    old_disks = {replica_id: cluster.copy_disk(replica_id) for replica_id in "bcde"}
    cluster.isolate_nodes("a")
    cluster.propose_entry("a", b"stale")
    cluster.complete_write("a")
    paused_core, cluster.nodes["a"].core = cluster.get_core("a"), None
    assert write_payload(cluster, b"current")
    for replica_id in "bcde":
        cluster.replace_disk(replica_id, old_disks[replica_id])
        cluster.start_node(replica_id)
        cluster.links[replica_id, "a"].clear()
        cluster.nodes["a"].core = paused_core
        exchange_messages(cluster, "a", replica_id)
        cluster.nodes["a"].core = None
        wait_for_voters(cluster, [replica_id])
    assert isinstance(paused_core.role, Leader)
    assert cluster.list_payloads() == [b"current"]


def test_promises_of_boots_that_never_overlapped_are_no_quorum():
    """Each other replica in turn is rolled back and hears from a paused candidate with an old log."""
    cluster = start_cluster("abcde")
    old_disks = {replica_id: cluster.copy_disk(replica_id) for replica_id in "abcd"}
    for replica_id in "abcde":
        cluster.get_core(replica_id).step_down()
    cluster.advance_time("e", 1.3)
    for replica_id in "ab":
        exchange_messages(cluster, "e", replica_id, round_count=1)
    assert not cluster.get_core("e").role.request.is_pre_vote
    cluster.complete_write("e")
    cluster.isolate_nodes("e")
    paused_core, cluster.nodes["e"].core = cluster.get_core("e"), None
    assert write_payload(cluster, b"current")
    for replica_id in "abcd":
        cluster.replace_disk(replica_id, old_disks[replica_id])
        cluster.start_node(replica_id)
        cluster.links[replica_id, "e"].clear()
        cluster.nodes["e"].core = paused_core
        exchange_messages(cluster, "e", replica_id)
        cluster.nodes["e"].core = None
        wait_for_voters(cluster, [replica_id])
    assert isinstance(paused_core.role, Campaign)


def test_scripts_detect_counting_the_replies_of_any_boot():
    with count_replies_of_any_boot():
        with pytest.raises(SafetyViolation, match="two entries were chosen"):
            test_acknowledgements_of_boots_that_never_overlapped_are_no_quorum()
        with pytest.raises(AssertionError, match=r"[Ll]eader"):
            test_promises_of_boots_that_never_overlapped_are_no_quorum()


def test_isolated_follower_does_not_unseat_the_leader():
    cluster = start_cluster("abc")
    ballot = cluster.get_core("a").role.ballot
    cluster.isolate_nodes("c")
    run_for(cluster, 10)
    cluster.blocked_links.clear()
    assert write_payload(cluster, b"next")
    run_for(cluster, 3)
    assert cluster.get_core("a").role.ballot == ballot


@pytest.mark.parametrize("member_ids", ["abc", "abcde"])
def test_late_candidate_with_a_shorter_log_costs_no_election_timeout(member_ids):
    cluster = start_cluster(member_ids)
    cluster.isolate_nodes("c")
    assert write_payload(cluster, b"missed")
    # As if "c" had won its pre-vote just before "a" was elected.
    cluster.get_core("c")._start_campaign(is_pre_vote=False)
    cluster.blocked_links.clear()
    assert cluster.run_until(lambda: "a" not in cluster.list_leaders())
    assert write_payload(cluster, b"next", timeout=0.6)


def test_leader_that_hears_no_replies_is_replaced():
    cluster = start_cluster("abc")
    cluster.block_links("bc", "a")
    assert write_payload(cluster, b"next", timeout=4)
    assert cluster.list_leaders() != ["a"]


def test_deposed_leader_answers_no_read():
    cluster = start_cluster("abc")
    cluster.isolate_nodes("a")
    elect_leader(cluster, "b")
    cluster.request_read("a")
    run_for(cluster, 0.5)
    assert "a" in cluster.list_leaders()
    assert cluster.read_count == 0


def test_follower_of_a_deposed_leader_gets_no_read():
    cluster = start_cluster("abcde")
    cluster.isolate_nodes("ab")
    elect_leader(cluster, "c")
    cluster.request_read("b")
    run_for(cluster, 0.5)
    assert cluster.get_core("b").get_leader_id() == "a"
    assert cluster.read_count == 0


def test_rolled_back_follower_does_not_confirm_a_deposed_leader():
    cluster = start_cluster("abc")
    old_disk = cluster.copy_disk("b")
    cluster.isolate_nodes("a")
    elect_leader(cluster, "c")
    cluster.replace_disk("b", old_disk)
    cluster.start_node("b")
    cluster.links.clear()
    cluster.blocked_links.clear()
    cluster.isolate_nodes("c")
    run_for(cluster, 0.2)
    cluster.request_read("b")
    run_for(cluster, 0.2)
    assert cluster.get_core("b").get_leader_id() == "a"
    assert cluster.read_count == 0


def test_follower_accepts_an_entry_only_after_its_segments():
    cluster = start_cluster("abc")
    slot = cluster.propose_entry("a", b"tests", has_segment=True)
    exchange_messages(cluster, "a", "b")
    assert cluster.get_core("b").log.last_slot < slot
    cluster.fetch_segments("b")
    exchange_messages(cluster, "a", "b")
    assert cluster.list_payloads() == [b"tests"]


def test_follower_asks_again_for_a_lost_snapshot_that_replaced_the_one_it_awaits():
    cluster = start_cluster("abc")
    cluster.compact_log("a")
    cluster.replace_disk("c")
    cluster.start_node("c")
    cluster.advance_time("a", 0.1)
    cluster.propose_entry("a", b"first")
    for follower_id in "cbc":
        exchange_messages(cluster, "a", follower_id)
    (awaited_digest,) = cluster.get_core("c").list_missing_segments()
    cluster.compact_log("a")
    cluster.nodes["a"].segments.durable.remove(awaited_digest)
    cluster.advance_time("a", 0.1)
    cluster.links["a", "c"].clear()
    wait_for_voters(cluster, "c")


def test_segment_that_every_member_lost_does_not_block_a_restart():
    cluster = start_cluster("abc")
    assert write_payload(cluster, b"first")
    run_for(cluster, 0.2)
    for node in cluster.nodes.values():
        node.segments.durable.clear()
    restart_node(cluster, "b")
    wait_for_voters(cluster, "b")


def test_override_removes_a_replica_that_is_gone_and_records_it():
    cluster = start_cluster("abc")
    assert write_payload(cluster, b"first")
    cluster.crash_node("c")
    restart_node(cluster, "a")
    assert not write_payload(cluster, b"second")
    cluster.get_core("b").abandon_members("c")
    assert write_payload(cluster, b"second")
    assert cluster.run_until(lambda: cluster.membership.forced == ("c",))
    assert sorted(cluster.membership.addresses) == ["a", "b"]


def test_replicas_with_a_leader_do_not_adopt_the_override_of_a_minority():
    cluster = start_cluster("abcde")
    cluster.isolate_nodes("de")
    cluster.get_core("d").abandon_members("ab")
    run_for(cluster, 3)
    cluster.blocked_links.clear()
    run_for(cluster, 5)
    assert write_payload(cluster, b"next")
    assert (cluster.list_leaders(), cluster.membership.removed) == (["a"], ())


def apply_chosen_entries(cluster, replica_id):
    state, log = State("", {}, {}, {}), cluster.get_core(replica_id).log
    payloads = [entry.payload for entry in log.get_entries(2, log.chosen_slot) if entry.payload]
    for payload in payloads:
        record_entry(state.log, payload)
    return state, payloads


@pytest.mark.parametrize("fault", ["old_majority", "old_memory", "forced_removal"])
def test_witness_detects_the_loss_of_every_reachable_copy(fault, monkeypatch):
    cluster = start_cluster("abc")
    old_disks = {replica_id: cluster.copy_disk(replica_id) for replica_id in "ab"}
    old_node = copy.deepcopy(cluster.nodes["b"])
    cluster.isolate_nodes("c")
    assert write_payload(cluster, b"first")
    confirmed_state, _ = apply_chosen_entries(cluster, "a")
    position = build_position(confirmed_state)
    assert not needs_report(confirmed_state.log, position)
    cluster.crash_node("a")
    cluster.crash_node("b")
    cluster.links.clear()
    cluster.blocked_links.clear()
    # The fault leaves no copy of the entry. Once the simulator forgets it too, all its other checks apply.
    cluster.chosen_slot = cluster.get_core("c").log.chosen_slot
    cluster.chosen = {slot: entry for slot, entry in cluster.chosen.items() if slot <= cluster.chosen_slot}
    if fault == "old_majority":
        for replica_id, disk in old_disks.items():
            cluster.replace_disk(replica_id, disk)
            cluster.start_node(replica_id)
    elif fault == "old_memory":
        cluster.nodes["b"] = old_node
    else:
        cluster.membership = cluster.membership.remove_members(frozenset("ab"), is_forced=True)
        cluster.get_core("c").abandon_members("ab")
    for replica_id in cluster.list_running():
        assert b"first" not in [entry.payload for entry in cluster.nodes[replica_id].disk.entries]
    assert needs_report(apply_chosen_entries(cluster, "c")[0].log, position)
    write_payload(cluster, b"second")
    run_for(cluster, 1)
    state, payloads = apply_chosen_entries(cluster, "c")
    assert set(payloads) == {b"second"} and needs_report(state.log, position)
