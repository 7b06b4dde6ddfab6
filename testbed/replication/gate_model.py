"""An abstract model of the boot gate, explored exhaustively with the real quorum rule.

Messages are not modelled one by one. Any request can be delivered at any later time, any number of
times or never. A reply enters its tally at once, and the tally can be acted on at any later time, so it
includes the delayed replies of earlier boots. A rolled-back disk holds any log that ever existed, with
the lowest promise that fits it. Two candidates can pick the same ballot.

With `Bounds.has_full_restart`, all replicas can restart together once, besides the reboots. A minority of
the disks can be old copies or known to be empty, in any combination.

Entries are numbered in order of creation, with 0 for the empty log, and a log is named by its last entry.
"""

import functools
from dataclasses import dataclass
from typing import NamedTuple

from fedcausal.replication.quorum import is_quorum
from fedcausal.replication.records import Standing

REBOOTED, NO_REPLY, EMPTY_DISK_REPLY, NON_VOTER_REPLY, VOTER_REPLY = range(-1, 4)


@dataclass(frozen=True)
class Bounds:
    replica_count: int
    ballot_count: int
    entry_count: int
    reboot_count: int
    has_full_restart: bool = False
    campaign_count: int = 9
    """Campaigns that run at the same time."""


class Entry(NamedTuple):
    ballot: int
    parent: int


class Replica(NamedTuple):
    promised_ballot: int = 0
    last_entry: int = 0
    is_voter: bool = True
    is_rolled_back: bool = False
    has_lost_data: bool = False
    first_new_entry: int = 0
    """Entries from this one on were created after the boot began."""
    is_leader: bool = False
    acknowledgements: tuple = ()
    """For each entry, this replica's best reply to the leader that created it, over all its boots."""
    grants: tuple = ()
    """For each campaign, this replica's best reply, over all its boots."""
    campaign: int = -1
    """Index of the campaign that this replica runs, or -1."""


class State(NamedTuple):
    replicas: tuple
    entries: tuple = (Entry(0, 0),)
    campaigns: tuple = ()
    """Ballot and last entry of each running campaign."""
    reboot_count: int = 0
    has_restarted: bool = False


class ModelViolation(AssertionError):
    pass


def replace_item(items, index, item):
    return (*items[:index], item, *items[index + 1 :])


@functools.cache
def list_prefixes(entries, entry):
    return (0,) if entry == 0 else (entry, *list_prefixes(entries, entries[entry].parent))


def get_position(entries, entry):
    return entries[entry].ballot, len(list_prefixes(entries, entry))


class GateModel:
    def __init__(self, bounds):
        self.bounds = bounds
        self._quorum_cache = {}

    def is_quorum(self, members, standings):
        return is_quorum(members, standings, frozenset())

    def can_pass_gate(self, replica, chosen_entries):
        return any(entry >= replica.first_new_entry for entry in chosen_entries)

    def can_count_non_voter(self, was_running):
        """`was_running`: the boot that replies had begun when the request was created."""
        return was_running

    def _has_quorum(self, replies):
        if replies not in self._quorum_cache:
            standings = {
                i: Standing(0, reply == VOTER_REPLY, reply == EMPTY_DISK_REPLY)
                for i, reply in enumerate(replies)
                if reply > NO_REPLY
            }
            self._quorum_cache[replies] = self.is_quorum(range(len(replies)), standings)
        return self._quorum_cache[replies]

    def explore(self):
        """Visit every reachable state, up to renaming replicas, and return the number of states."""
        initial = State((Replica(acknowledgements=(VOTER_REPLY,)),) * self.bounds.replica_count)
        visited, stack = {initial}, [initial]
        while stack:
            for successor in self._list_successors(stack.pop()):
                successor = self._normalize(successor)
                if successor not in visited:
                    visited.add(successor)
                    stack.append(successor)
        return len(visited)

    def _normalize(self, state):
        """Drop what cannot affect a later check: a chosen entry's tally, and roles that can add no entry."""
        chosen, replicas = self._list_chosen(state), []
        is_full = len(state.entries) > self.bounds.entry_count
        for replica in state.replicas:
            replies = tuple(
                VOTER_REPLY if entry in chosen else reply
                for entry, reply in enumerate(replica.acknowledgements)
            )
            if is_full:
                replica = replica._replace(is_leader=False, grants=(), campaign=-1)
            replicas.append(
                replica if replies == replica.acknowledgements else replica._replace(acknowledgements=replies)
            )
        return state._replace(replicas=tuple(sorted(replicas)), campaigns=() if is_full else state.campaigns)

    def _list_chosen(self, state):
        tallies = zip(*(replica.acknowledgements for replica in state.replicas), strict=True)
        return [entry for entry, replies in enumerate(tallies) if self._has_quorum(replies)]

    def _list_successors(self, state):
        chosen = self._list_chosen(state)
        if (entry := self._find_conflict(state, chosen)) is not None:
            raise ModelViolation(f"the leader of a later ballot lacks chosen entry {entry}: {state}")
        is_full = len(state.entries) > self.bounds.entry_count
        if is_full and self._find_conflict(state, range(len(state.entries))) is None:
            return
        if self.bounds.has_full_restart and not state.has_restarted:
            restarted = functools.reduce(self._start_boot, range(len(state.replicas)), state)
            yield restarted._replace(has_restarted=True)
        for index, replica in enumerate(state.replicas):
            yield from self._campaign(state, index)
            yield from self._promise(state, index)
            yield from self._create_entry(state, index)
            yield from self._accept(state, index)
            yield from self._reboot(state, index)
            if not replica.is_voter and self.can_pass_gate(replica, self._list_held(state, replica, chosen)):
                yield self._update(
                    state, index, is_voter=True, is_rolled_back=False, has_lost_data=False, first_new_entry=0
                )

    def _list_held(self, state, replica, chosen):
        """A replica learns that an entry is chosen only together with the ballot that chose it."""
        known = [entry for entry in chosen if state.entries[entry].ballot <= replica.promised_ballot]
        prefixes = {prefix for entry in known for prefix in list_prefixes(state.entries, entry)}
        return prefixes.intersection(list_prefixes(state.entries, replica.last_entry))

    def _find_conflict(self, state, candidates):
        """Return one of `candidates` that an entry of a later ballot does not extend, or None."""
        for entry in candidates:
            for other, (ballot, _) in enumerate(state.entries):
                if ballot > state.entries[entry].ballot and entry not in list_prefixes(state.entries, other):
                    return entry
        return None

    def _update(self, state, index, **changes):
        return state._replace(
            replicas=replace_item(state.replicas, index, state.replicas[index]._replace(**changes))
        )

    def _end_role(self, state, index, **changes):
        """End the replica's leadership or campaign, and forget the campaign's tally."""
        ended = state.replicas[index].campaign
        state = self._update(state, index, is_leader=False, campaign=-1, **changes)
        if ended < 0:
            return state
        replicas = tuple(
            replica._replace(
                grants=replica.grants[:ended] + replica.grants[ended + 1 :],
                campaign=replica.campaign - (replica.campaign > ended),
            )
            for replica in state.replicas
        )
        return state._replace(
            replicas=replicas, campaigns=state.campaigns[:ended] + state.campaigns[ended + 1 :]
        )

    def _get_reply(self, replica, was_running=True):
        if replica.is_voter:
            return VOTER_REPLY
        if not self.can_count_non_voter(was_running):
            return REBOOTED
        return EMPTY_DISK_REPLY if replica.has_lost_data else NON_VOTER_REPLY

    def _campaign(self, state, index):
        candidate = state.replicas[index]
        if len(state.entries) > self.bounds.entry_count:
            return
        for ballot in range(candidate.promised_ballot + 1, self.bounds.ballot_count + 1):
            ended = self._end_role(state, index, promised_ballot=ballot)
            if len(ended.campaigns) >= self.bounds.campaign_count:
                return
            replicas = tuple(
                replica._replace(
                    grants=(*replica.grants, self._get_reply(replica) if i == index else NO_REPLY)
                )
                for i, replica in enumerate(ended.replicas)
            )
            started = ended._replace(
                replicas=replicas, campaigns=(*ended.campaigns, (ballot, candidate.last_entry))
            )
            yield self._update(started, index, campaign=len(ended.campaigns))

    def _promise(self, state, index):
        replica = state.replicas[index]
        own_position = get_position(state.entries, replica.last_entry)
        for campaign, (ballot, last_entry) in enumerate(state.campaigns):
            if ballot > replica.promised_ballot and get_position(state.entries, last_entry) >= own_position:
                reply = max(
                    replica.grants[campaign], self._get_reply(replica, replica.grants[campaign] != REBOOTED)
                )
                granted = self._update(state, index, grants=replace_item(replica.grants, campaign, reply))
                yield self._end_role(granted, index, promised_ballot=ballot)

    def _create_entry(self, state, index):
        """A leader appends an entry to its own log. A candidate with a quorum appends its first."""
        replica = state.replicas[index]
        if len(state.entries) > self.bounds.entry_count:
            return
        if not replica.is_leader:
            if replica.campaign < 0 or not self._has_quorum(
                tuple(r.grants[replica.campaign] for r in state.replicas)
            ):
                return
            if any(entry.ballot == replica.promised_ballot for entry in state.entries):
                raise ModelViolation(f"ballot {replica.promised_ballot} has two leaders: {state}")
            state = self._end_role(state, index)
        replicas = tuple(
            other._replace(
                acknowledgements=(*other.acknowledgements, self._get_reply(other) if i == index else NO_REPLY)
            )
            for i, other in enumerate(state.replicas)
        )
        entries = (*state.entries, Entry(replica.promised_ballot, replica.last_entry))
        state = state._replace(replicas=replicas, entries=entries)
        yield self._update(state, index, is_leader=True, last_entry=len(entries) - 1)

    def _accept(self, state, index):
        """Accept any prefix of the log of any leader, past or present, that no promise rules out."""
        replica, entries = state.replicas[index], state.entries
        own_prefixes = list_prefixes(entries, replica.last_entry)
        for ballot, last_entry in {
            entry.ballot: number for number, entry in enumerate(entries) if number
        }.items():
            if ballot < replica.promised_ballot:
                continue
            for sent in list_prefixes(entries, last_entry):
                acknowledged = [
                    entry for entry in list_prefixes(entries, sent) if entries[entry].ballot == ballot
                ]
                replies = tuple(
                    max(reply, self._get_reply(replica, entry >= replica.first_new_entry))
                    if entry in acknowledged
                    else reply
                    for entry, reply in enumerate(replica.acknowledgements)
                )
                if replica.is_leader and ballot == replica.promised_ballot:
                    yield self._update(state, index, acknowledgements=replies)
                    continue
                new_last_entry = replica.last_entry if sent in own_prefixes else sent
                yield self._end_role(
                    state, index, promised_ballot=ballot, last_entry=new_last_entry, acknowledgements=replies
                )

    def _start_boot(self, state, index):
        grants = tuple(reply or REBOOTED for reply in state.replicas[index].grants)
        state = self._update(state, index, grants=grants)
        return self._end_role(state, index, is_voter=False, first_new_entry=len(state.entries))

    def _reboot(self, state, index):
        if state.reboot_count == self.bounds.reboot_count:
            return
        state = self._start_boot(state, index)._replace(reboot_count=state.reboot_count + 1)
        yield state
        damaged = [
            replica for i, replica in enumerate(state.replicas) if i != index and replica.is_rolled_back
        ]
        if len(damaged) >= self.bounds.replica_count // 2:
            return
        if self.bounds.has_full_restart:
            yield self._update(
                state, index, is_rolled_back=True, has_lost_data=True, last_entry=0, promised_ballot=0
            )
        for number, entry in enumerate(state.entries):
            if entry.ballot <= state.replicas[index].promised_ballot:
                yield self._update(
                    state,
                    index,
                    is_rolled_back=True,
                    has_lost_data=False,
                    last_entry=number,
                    promised_ballot=entry.ballot,
                )
