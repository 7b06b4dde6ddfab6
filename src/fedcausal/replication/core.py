"""Multi-Paxos with a boot gate, free of I/O and clocks.

Slots are accepted in order and a promise goes only to a candidate whose log is at least as recent, so a
new leader already holds every chosen entry. The caller feeds messages and elapsed time, then collects
`take_messages()` and `log.take_write()`, and calls `log.complete_write()` after the fsync.

The boot gate: any disk may be an old copy, so every boot starts as a non-voter (see `is_quorum`). It
becomes a voter once it durably holds a chosen entry that was created after the boot began. Everything
that earlier boots acknowledged is then either in its log or can no longer complete a quorum. It also
needs every segment that the state at that entry refers to, which the caller reports to `confirm_segments`.
"""

import random
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from fedcausal.replication.follower import Follower
from fedcausal.replication.leader import Leader
from fedcausal.replication.log import DiskState, Log, SegmentIndex
from fedcausal.replication.quorum import is_quorum
from fedcausal.replication.records import (
    Accept,
    Accepted,
    CoreMessage,
    Entry,
    Membership,
    Prepare,
    Promise,
    ReadReply,
    ReadRequest,
    Standing,
)

HEARTBEAT_SECONDS = 0.1
ELECTION_TIMEOUT_SECONDS = 1.0
ELECTION_JITTER_SECONDS = 0.2
LEADER_STICKINESS_SECONDS = 0.8
QUORUM_TIMEOUT_SECONDS = 2.0
CAMPAIGN_TIMEOUT_SECONDS = 4.0
# A leader that is this far behind a quorum of its followers steps down.
MAX_LEADER_LAG_SECONDS = 2.5
# Added to the election timeout of a replica that should lead only if no other can.
ELECTION_PENALTY_SECONDS = 1.5
HANDOVER_PENALTY_SECONDS = 30.0
# The low digits of a ballot keep two candidates from refusing each other; safety does not need them.
BALLOT_ROUND_STEP = 1000


@dataclass
class Campaign:
    request: Prepare
    known_boot_ids: frozenset[int]
    """The boots that answered the pre-vote. A non-voter's promise counts only if it is one of them."""
    grants: dict[str, Standing] = field(default_factory=dict)


class Core:
    """One boot of one replica."""

    def __init__(self, replica_id: str, disk: DiskState, segments: SegmentIndex, rng: random.Random) -> None:
        self.replica_id = replica_id
        self.boot_id = rng.getrandbits(62)
        self.log = Log(disk)
        self.is_voter = False
        self.gate_slot: int | None = None
        """Set once the log has passed the boot gate."""
        self.is_reluctant = False
        """Set by the caller while another member would be a better leader."""
        self.step_down_cause = ""
        """Why the latest term ended. The caller logs and clears it."""
        self.role: Follower | Campaign | Leader | None = None
        self.abandoned: frozenset[str] = frozenset()
        self.confirmed_read = (0, 0)
        """Reads up to this id are linearizable once this slot is applied."""
        self._segments = segments
        self._boot_segments = sorted(self.log.list_segments() - segments.durable)
        self._rng = rng
        self._now = 0.0
        self._heartbeat_time = 0.0
        self._election_time = rng.uniform(0, ELECTION_JITTER_SECONDS)
        self._sticky_until = 0.0
        self._reluctant_until = 0.0
        self._granted_request: Prepare | None = None
        self._undurable_promise: tuple[str, Promise] | None = None
        self._read_id = 0
        self._sent_read_id = 0
        self._outbox: list[tuple[str, CoreMessage]] = []

    def get_standing(self) -> Standing:
        return Standing(self.boot_id, self.is_voter, self.log.has_lost_data)

    def get_leader_id(self) -> str | None:
        if isinstance(self.role, Leader):
            return self.replica_id
        return self.role.leader_id if isinstance(self.role, Follower) else None

    def list_members(self) -> list[str]:
        return sorted({member for active in self.log.get_active_memberships() for member in active.addresses})

    def is_refused(self, replica_id: str) -> bool:
        return replica_id in self.abandoned or replica_id in self.log.get_active_memberships()[0].removed

    def has_quorum(self, replies: Mapping[str, Standing]) -> bool:
        memberships = self.log.get_active_memberships()
        return all(is_quorum(active.addresses, replies, self.abandoned) for active in memberships)

    def get_lag(self, member: str) -> float:
        """See `Leader.get_lag`. Only a leader knows the lag."""
        return self.role.get_lag(member, self._now) if isinstance(self.role, Leader) else 0.0

    def confirm_segments(self, applied_slot: int) -> None:
        """Record that each segment of the state at `applied_slot` is durable here or lost on every member."""
        if self.gate_slot is not None and applied_slot >= self.gate_slot:
            self.is_voter = True

    def list_missing_segments(self) -> list[str]:
        """Return the segments to fetch before the gate can pass or staged entries can be accepted."""
        digests = (*self._boot_segments, *self._list_staged_segments())
        return [digest for digest in digests if digest not in self._segments.durable]

    def list_referenced_segments(self) -> set[str]:
        return self.log.list_segments().union(self._list_staged_segments())

    def _list_staged_segments(self) -> list[str]:
        return self.role.list_staged_segments() if isinstance(self.role, Follower) else []

    def propose(self, payload: bytes | None, segments: tuple[str, ...] = ()) -> int:
        """Append an entry, and return its slot. Its segments must be durable before its `DiskWrite` is."""
        assert isinstance(self.role, Leader)
        return self.log.append(Entry(self.role.ballot, payload, segments))

    def can_change_membership(self) -> bool:
        is_established = isinstance(self.role, Leader) and self.log.chosen_slot >= self.role.first_slot
        return is_established and len(self.log.get_active_memberships()) == 1

    def propose_membership(self, membership: Membership) -> int:
        assert isinstance(self.role, Leader) and self.can_change_membership()
        return self.log.append(Entry(self.role.ballot, membership=membership))

    def abandon_members(self, replica_ids: Iterable[str]) -> None:
        """Operator override: stop requiring replies from `replica_ids`. The next leader removes them."""
        self.abandoned = self.abandoned.union(replica_ids)

    def is_override_pending(self) -> bool:
        """Return whether members are abandoned, and no leader has acted on that yet."""
        members = self.log.get_membership(self.log.last_slot).addresses
        return self.get_leader_id() is None and not self.abandoned.isdisjoint(members)

    def withdraw_override(self) -> None:
        self.abandoned = self.abandoned.difference(self.log.get_membership(self.log.last_slot).addresses)
        self.step_down()

    def request_read(self) -> int:
        """Return a read id to compare with `confirmed_read`."""
        self._read_id += 1
        return self._read_id

    def step_down(self, cause: str = "") -> None:
        if isinstance(self.role, Leader):
            self.step_down_cause = cause
        self.role = None
        self._sticky_until = 0.0
        self._delay_election(ELECTION_TIMEOUT_SECONDS)

    def hand_over(self, cause: str) -> None:
        """Step down, and let the other members campaign first."""
        self._reluctant_until = self._now + HANDOVER_PENALTY_SECONDS
        self.step_down(cause)

    def suspect_peer(self, peer_id: str) -> None:
        """Skip the election timeout if `peer_id`, whose connection closed, is the leader."""
        if isinstance(self.role, Follower) and self.role.leader_id == peer_id:
            self._sticky_until = 0.0
            self._delay_election(0.0)

    def receive_keepalive(self, sender: str, leader_ballot: int | None) -> None:
        """Keep waiting for a peer that is running but busy."""
        if isinstance(self.role, Leader):
            self.role.extend_reply_time(sender, self._now)
        elif isinstance(self.role, Follower) and leader_ballot == self.log.promised_ballot:
            self._defer_to_peer()

    def advance_time(self, seconds: float) -> None:
        self._now += seconds
        role = self.role
        if isinstance(role, Leader):
            self._check_leadership(role)
        elif self._now >= self._election_time + self._get_election_penalty():
            self._start_campaign(is_pre_vote=True)
        if self._now >= self._heartbeat_time:
            self._heartbeat_time = self._now + HEARTBEAT_SECONDS
            self._sent_read_id = 0
            if isinstance(self.role, Leader):
                self.role.is_heartbeat_due = True
            elif isinstance(self.role, Campaign) and self.role is role:
                self._send_prepares(self.role)

    def _get_election_penalty(self) -> float:
        return ELECTION_PENALTY_SECONDS if self.is_reluctant or self._now < self._reluctant_until else 0.0

    def _check_leadership(self, leader: Leader) -> None:
        leader.record_chosen_time(self._now)
        since = self._now - QUORUM_TIMEOUT_SECONDS
        standings = leader.get_standings_since(since)
        if (since > leader.start_time and not self.has_quorum(standings)) or self.is_refused(self.replica_id):
            self.step_down("no quorum replies")
            return
        lag = self.get_lag(self.replica_id) if self.is_voter else self._now - leader.start_time
        standings.pop(self.replica_id, None)
        if lag > MAX_LEADER_LAG_SECONDS and self.has_quorum(standings):
            self.hand_over(f"it is {lag:.1f} s behind a quorum of followers")

    def receive(self, sender: str, message: CoreMessage) -> None:
        if self.is_refused(sender):
            return
        match message:
            case Prepare():
                self._receive_prepare(sender, message)
            case Promise():
                self._receive_promise(sender, message)
            case Accept():
                self._receive_accept(sender, message)
            case Accepted():
                self._observe_ballot(message.promised_ballot)
                if isinstance(self.role, Leader) and message.promised_ballot == self.role.ballot:
                    self.role.receive_accepted(sender, message, self._now)
            case ReadRequest() if isinstance(self.role, Leader):
                self._receive_read_request(self.role, sender, message)
            case ReadReply() if message.request.boot_id == self.boot_id:
                self.confirmed_read = max(self.confirmed_read, (message.request.read_id, message.slot))

    def take_messages(self) -> list[tuple[str, CoreMessage]]:
        """Act on all input so far and return (recipient, message) pairs. Any of them may be lost."""
        messages = []
        while True:
            self._run_role()
            outbox, self._outbox = self._outbox, []
            # An abandoned member that still runs may belong to a majority, whose log must not be replaced.
            messages += [
                item for item in outbox if item[0] != self.replica_id and item[0] not in self.abandoned
            ]
            local_messages = [message for recipient, message in outbox if recipient == self.replica_id]
            if not local_messages:
                return messages
            for message in local_messages:
                self.receive(self.replica_id, message)

    def _run_role(self) -> None:
        held = self._undurable_promise
        if held is not None and held[1].promised_ballot <= self.log.durable_ballot:
            self._outbox.append(held)
            self._undurable_promise = None
        leader_id = self.get_leader_id()
        if leader_id is not None and self._read_id > max(self._sent_read_id, self.confirmed_read[0]):
            self._sent_read_id = self._read_id
            voter_ballot = self.log.promised_ballot if self.is_voter else None
            self._outbox.append((leader_id, ReadRequest(self.boot_id, self._read_id, voter_ballot)))
        if isinstance(self.role, Leader):
            self._run_leader(self.role)
        elif isinstance(self.role, Follower):
            self._run_follower(self.role)

    def _run_leader(self, leader: Leader) -> None:
        leader.update_progress(self.list_members(), self.get_standing(), self._now)
        leader.advance_chosen_slot()
        self._try_gate(leader.first_slot, self.log.durable_slot)
        membership = self.log.get_membership(self.log.last_slot)
        if not self.abandoned.isdisjoint(membership.addresses) and self.can_change_membership():
            self.propose_membership(membership.remove_members(self.abandoned, is_forced=True))
        self._outbox += leader.take_read_replies()
        self._outbox += leader.take_accepts()

    def _run_follower(self, follower: Follower) -> None:
        follower.accept_staged()
        self._try_gate(follower.gate_slot, follower.get_durable_slot())
        if (reply := follower.take_reply(self.get_standing())) is not None:
            self._outbox.append((follower.leader_id, reply))

    def _try_gate(self, gate_slot: int | None, durable_slot: int) -> None:
        if (
            self.gate_slot is not None
            or gate_slot is None
            or gate_slot > min(durable_slot, self.log.chosen_slot)
        ):
            return
        if all(self._segments.is_settled(digest, is_chosen=True) for digest in self._boot_segments):
            self._boot_segments = []
            self.gate_slot = gate_slot
            self.log.has_lost_data = False

    def _delay_election(self, seconds: float) -> None:
        self._election_time = self._now + seconds + self._rng.uniform(0, ELECTION_JITTER_SECONDS)

    def _defer_to_peer(self) -> None:
        self._sticky_until = self._now + LEADER_STICKINESS_SECONDS
        self._delay_election(ELECTION_TIMEOUT_SECONDS)

    def _observe_ballot(self, ballot: int) -> None:
        if ballot > self.log.promised_ballot:
            self.log.promised_ballot = ballot
            if isinstance(self.role, Campaign) and self.role.request.is_pre_vote:
                return
            if self.role is not None:
                self.step_down(f"a peer promised ballot {ballot}")

    def _start_campaign(self, *, is_pre_vote: bool) -> None:
        self._delay_election(ELECTION_TIMEOUT_SECONDS if is_pre_vote else CAMPAIGN_TIMEOUT_SECONDS)
        if self.replica_id not in (members := self.list_members()):
            self.role = None
            return
        next_round = self.log.promised_ballot // BALLOT_ROUND_STEP + 1
        low_digits = 10 * self._rng.randrange(100) + members.index(self.replica_id)
        ballot = next_round * BALLOT_ROUND_STEP + low_digits % BALLOT_ROUND_STEP
        position = self.log.get_position(self.log.last_slot)
        request = Prepare(ballot, is_pre_vote, self.boot_id, position, self.abandoned)
        if not is_pre_vote:
            self.log.promised_ballot = ballot
            self._granted_request = request
        pre_votes = self.role.grants.values() if isinstance(self.role, Campaign) else ()
        self.role = Campaign(request, frozenset(standing.boot_id for standing in pre_votes))
        self._sticky_until = 0.0
        self._send_prepares(self.role)

    def _send_prepares(self, campaign: Campaign) -> None:
        members = [member for member in self.list_members() if member not in campaign.grants]
        self._outbox += [(member, campaign.request) for member in members]

    def _receive_prepare(self, sender: str, request: Prepare) -> None:
        log = self.log
        has_leader = self._now < self._sticky_until or isinstance(self.role, Leader)
        # A replica that is cut off must not impose its override on replicas that need none.
        if not request.abandoned <= self.abandoned:
            is_chosen = request.abandoned <= set(log.get_membership(log.chosen_slot).removed)
            if self.replica_id in request.abandoned or (has_leader and not is_chosen):
                return
            self.abandon_members(request.abandoned)
        is_granted = request.last_position >= log.get_position(log.last_slot)
        if request.is_pre_vote:
            is_granted &= not has_leader
        else:
            is_repeated = request == self._granted_request and request.ballot == log.promised_ballot
            is_granted &= request.ballot > log.promised_ballot or is_repeated
            had_leader = self.get_leader_id() is not None
            self._observe_ballot(request.ballot)
            if not is_granted and had_leader and self.role is None:
                # The candidate ended the leader's term, but its log may be too short to succeed it.
                election_time = self._now + self._rng.uniform(0, ELECTION_JITTER_SECONDS)
                self._election_time = min(self._election_time, election_time)
        position = log.get_position(log.chosen_slot)
        reply = Promise(request, is_granted, self.get_standing(), log.promised_ballot, position)
        if request.is_pre_vote or not is_granted:
            self._outbox.append((sender, reply))
            return
        self._granted_request = request
        self._undurable_promise = (sender, reply)
        if sender != self.replica_id:
            self._defer_to_peer()
            if isinstance(self.role, Campaign):
                self.role = None

    def _receive_promise(self, sender: str, message: Promise) -> None:
        self._observe_ballot(message.promised_ballot)
        campaign = self.role
        if not isinstance(campaign, Campaign) or message.request != campaign.request:
            return
        if self.log.has_position(message.chosen_position):
            self.log.chosen_slot = max(self.log.chosen_slot, message.chosen_position[1])
        standing = message.standing
        is_counted = (
            campaign.request.is_pre_vote or standing.is_voter or standing.boot_id in campaign.known_boot_ids
        )
        if message.is_granted and is_counted:
            campaign.grants[sender] = standing
        if self.replica_id not in campaign.grants or not self.has_quorum(campaign.grants):
            return
        if campaign.request.is_pre_vote:
            self._start_campaign(is_pre_vote=False)
        else:
            self.role = Leader(self.replica_id, self.log, self.has_quorum, self._now)

    def _receive_read_request(self, leader: Leader, sender: str, request: ReadRequest) -> None:
        """With three members, the sender and the leader are a quorum, which saves a round trip."""
        voters = {self.replica_id: self.get_standing(), sender: Standing(request.boot_id, True, False)}
        is_confirmed = self.is_voter and request.voter_ballot == leader.ballot and self.has_quorum(voters)
        if is_confirmed and self.log.chosen_slot >= leader.first_slot:
            self._outbox.append((sender, ReadReply(request, self.log.chosen_slot)))
        else:
            leader.receive_read_request(sender, request)

    def _receive_accept(self, sender: str, message: Accept) -> None:
        self._observe_ballot(message.ballot)
        if message.ballot < self.log.promised_ballot:
            self._outbox.append((sender, Accepted(self.log.promised_ballot, 0, self.get_standing(), 0, None)))
            return
        if not isinstance(self.role, Follower):
            self.role = Follower(sender, self.log, self._segments)
        self._defer_to_peer()
        self.role.receive_accept(message, self.boot_id)
