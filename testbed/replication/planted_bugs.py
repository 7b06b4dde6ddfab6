"""Deliberate faults in the consensus core. Each function returns a context manager that plants one."""

import contextlib
from unittest.mock import patch

from fedcausal.replication import core, quorum
from fedcausal.replication.core import Core
from fedcausal.replication.follower import Follower
from fedcausal.replication.leader import Leader, Progress
from fedcausal.replication.log import Log, SegmentIndex
from fedcausal.replication.records import ReadReply


def skip_boot_gate():
    """A restarted replica trusts its disk, as in plain Paxos or Raft."""
    initialize = Core.__init__

    def initialize_as_voter(self, *arguments):
        initialize(self, *arguments)
        self.is_voter, self.log.has_lost_data = True, False

    return patch.object(Core, "__init__", initialize_as_voter)


def pass_gate_after_copying_state():
    """A restarted replica votes once it has the chosen entries, without waiting for a new one."""
    try_gate = Core._try_gate

    def try_gate_early(self, gate_slot, durable_slot):
        is_follower = gate_slot is not None and isinstance(self.role, Follower)
        try_gate(self, self.role._leader_chosen_slot if is_follower else gate_slot, durable_slot)

    return patch.object(Core, "_try_gate", try_gate_early)


def accept_all_but_one_member():
    """A full restart does not wait for the last member."""

    def is_quorum(members, replies, *arguments):
        reply_count = sum(member in replies for member in members)
        return quorum.is_quorum(members, replies, *arguments) or reply_count >= max(2, len(members) - 1)

    return patch.object(core, "is_quorum", is_quorum)


def vote_without_archived_segments():
    try_gate = Core._try_gate

    def try_gate_and_vote(self, gate_slot, durable_slot):
        try_gate(self, gate_slot, durable_slot)
        self.confirm_segments(self.log.chosen_slot)

    return patch.object(Core, "_try_gate", try_gate_and_vote)


def switch_membership_without_joint_quorum():
    return patch.object(Log, "get_active_memberships", lambda self: [self.get_membership(self.last_slot)])


def choose_entries_of_earlier_ballots():
    def advance_chosen_slot(self):
        slot = self._find_quorum_value(Progress.get_acknowledged_slots, self._log.chosen_slot + 1)
        self._log.chosen_slot = slot or self._log.chosen_slot

    return patch.object(Leader, "advance_chosen_slot", advance_chosen_slot)


def acknowledge_before_fsync():
    return patch.object(Follower, "get_durable_slot", lambda self: self._matched_slot)


def accept_without_segments():
    return patch.object(SegmentIndex, "is_settled", lambda self, digest, is_chosen: True)


def read_without_confirming_leadership():
    def take_read_replies(self):
        if self._log.chosen_slot < self.first_slot:
            return []
        pending, self._pending_reads = self._pending_reads, {}
        return [
            (key[0], ReadReply(requests[-1][1], self._log.chosen_slot)) for key, requests in pending.items()
        ]

    return patch.object(Leader, "take_read_replies", take_read_replies)


@contextlib.contextmanager
def count_replies_of_any_boot():
    """Needs a longer chain of faults than random schedules reach. Scripts and the model check find it."""
    receive_promise = Core._receive_promise

    def receive_any_promise(self, sender, message):
        if isinstance(self.role, core.Campaign):
            self.role.known_boot_ids |= {message.standing.boot_id}
        receive_promise(self, sender, message)

    with (
        patch.object(Core, "_receive_promise", receive_any_promise),
        patch.object(Progress, "get_acknowledged_slots", lambda self: range(self.durable_slot + 1)),
    ):
        yield


PLANTED_BUGS = {
    plant.__name__: plant
    for plant in (
        skip_boot_gate,
        pass_gate_after_copying_state,
        accept_all_but_one_member,
        vote_without_archived_segments,
        switch_membership_without_joint_quorum,
        choose_entries_of_earlier_ballots,
        acknowledge_before_fsync,
        accept_without_segments,
        read_without_confirming_leadership,
    )
}
