"""Real consensus cores on a simulated network and simulated disks, with every safety property checked."""

import random
from collections import defaultdict

from fedcausal.replication.core import Core
from fedcausal.replication.leader import Leader
from fedcausal.replication.log import DiskState, SegmentIndex
from fedcausal.replication.records import Membership, Snapshot

HOT_SLOT_COUNT = 8


class SafetyViolation(AssertionError):
    pass


def require(condition, message):
    if not condition:
        raise SafetyViolation(message)


def apply_write(disk, write):
    snapshot = write.snapshot or disk.snapshot
    base = disk.snapshot.slot
    kept = disk.entries[snapshot.slot - base : write.first_slot - 1 - base]
    require(snapshot.slot + len(kept) + 1 == write.first_slot, "a write leaves a gap on the disk")
    return DiskState(
        snapshot, kept + write.entries, write.promised_ballot, write.chosen_slot, write.has_lost_data
    )


class Node:
    def __init__(self, disk):
        self.disk = disk
        self.segments = SegmentIndex(set())
        self.disk_copies = [(disk, frozenset())]
        self.core = None
        self.write = None
        self.checked_slot = 0
        self.was_voter = False
        self.pending_reads = []


class SimulatedCluster:
    """Messages wait on their link, and writes on their node, until a call delivers or completes them."""

    def __init__(self, member_ids, seed=0):
        self.rng = random.Random(seed)
        self.initial = Snapshot(1, 0, Membership(dict.fromkeys(member_ids, "")))
        disk = DiskState(self.initial, chosen_slot=1, has_lost_data=False)
        self.nodes = {replica_id: Node(disk) for replica_id in member_ids}
        self.links = defaultdict(list)
        self.blocked_links = set()
        self.chosen = {}
        self.chosen_ballots = {}
        self.archived_slots = {}
        self.chosen_slot = 1
        self.membership = self.initial.membership
        self.leader_boots = {}
        self.durable_holders = defaultdict(set)
        self.proposal_count = 0
        self.read_count = 0
        for replica_id in member_ids:
            self.start_node(replica_id)

    def get_core(self, replica_id):
        return self.nodes[replica_id].core

    def list_running(self):
        return [replica_id for replica_id, node in self.nodes.items() if node.core is not None]

    def list_leaders(self):
        return [
            replica_id
            for replica_id in self.list_running()
            if isinstance(self.get_core(replica_id).role, Leader)
        ]

    def list_payloads(self):
        return [entry.payload for _, entry in sorted(self.chosen.items()) if entry.payload is not None]

    def list_hot_segments(self, slot):
        slots = range(max(2, slot - HOT_SLOT_COUNT + 1), slot + 1)
        return tuple(digest for index in slots for digest in self.chosen[index].segments)

    def start_node(self, replica_id):
        node = self.nodes.setdefault(replica_id, Node(DiskState()))
        node.segments.lost.clear()
        node.core = Core(replica_id, node.disk, node.segments, random.Random(self.rng.getrandbits(64)))
        node.checked_slot, node.pending_reads = 0, []
        self.flush_node(replica_id)

    def crash_node(self, replica_id):
        node = self.nodes[replica_id]
        node.core = node.write = None

    def copy_disk(self, replica_id):
        node = self.nodes[replica_id]
        return node.disk, frozenset(node.segments.durable)

    def replace_disk(self, replica_id, disk_copy=None):
        """Crash the node and give it an old disk, or an empty one."""
        self.crash_node(replica_id)
        node = self.nodes[replica_id]
        node.disk, digests = disk_copy or (DiskState(), ())
        node.segments = SegmentIndex(set(digests))

    def block_links(self, senders, recipients):
        self.blocked_links.update((sender, recipient) for sender in senders for recipient in recipients)

    def isolate_nodes(self, replica_ids):
        others = [replica_id for replica_id in self.nodes if replica_id not in replica_ids]
        self.block_links(replica_ids, others)
        self.block_links(others, replica_ids)

    def deliver_message(self, sender, recipient, message):
        node = self.nodes.get(recipient)
        if node is not None and node.core is not None:
            node.core.receive(sender, message)
            self.flush_node(recipient)

    def deliver_link(self, sender, recipient):
        for message in self.links.pop((sender, recipient), []):
            self.deliver_message(sender, recipient, message)

    def store_write(self, replica_id):
        """Make the write in flight durable without telling the core."""
        node = self.nodes[replica_id]
        node.disk = apply_write(node.disk, node.write)
        node.disk_copies.append(self.copy_disk(replica_id))
        for slot, entry in enumerate(node.write.entries, node.write.first_slot):
            if node.segments.durable.issuperset(entry.segments):
                self.durable_holders[entry.ballot, slot].add(replica_id)

    def complete_write(self, replica_id):
        node = self.nodes[replica_id]
        if node.write is not None:
            self.store_write(replica_id)
            node.write = None
            node.core.log.complete_write()
            self.flush_node(replica_id)

    def archive_segments(self):
        """Keep for ever the hot segments that every replica holds."""
        disks = [
            node.segments.durable for key, node in self.nodes.items() if key not in self.membership.removed
        ]
        for digest in set(self.list_hot_segments(self.chosen_slot)).intersection(*disks):
            self.archived_slots.setdefault(digest, self.chosen_slot)

    def list_missing_archive(self, replica_id):
        node = self.nodes[replica_id]
        digests = [
            digest for digest, slot in self.archived_slots.items() if slot <= node.core.log.chosen_slot
        ]
        return [digest for digest in digests if digest not in node.segments.durable]

    def fetch_segments(self, replica_id):
        node = self.nodes[replica_id]
        missing_digests = node.core.list_missing_segments() + self.list_missing_archive(replica_id)
        if not missing_digests:
            node.segments.lost.clear()
            return
        peer_ids = [peer for peer in self.list_running() if (peer, replica_id) not in self.blocked_links]
        members = set(node.core.list_members())
        for digest in missing_digests:
            if any(digest in self.nodes[peer].segments.durable for peer in peer_ids):
                node.segments.durable.add(digest)
            elif members and members - node.core.abandoned <= {replica_id, *peer_ids}:
                node.segments.lost.add(digest)
        self.flush_node(replica_id)

    def advance_time(self, replica_id, seconds):
        self.get_core(replica_id).advance_time(seconds)
        self.flush_node(replica_id)

    def propose_entry(self, replica_id, payload=None, has_segment=False):
        self.proposal_count += 1
        segments = (f"segment-{self.proposal_count}",) if has_segment else ()
        self.nodes[replica_id].segments.durable.update(segments)
        slot = self.get_core(replica_id).propose(payload or b"%d" % self.proposal_count, segments)
        self.flush_node(replica_id)
        return slot

    def propose_membership(self, replica_id, membership):
        self.get_core(replica_id).propose_membership(membership)
        self.flush_node(replica_id)

    def request_read(self, replica_id):
        node = self.nodes[replica_id]
        node.pending_reads.append((node.core.request_read(), self.chosen_slot))
        self.flush_node(replica_id)

    def compact_log(self, replica_id):
        node = self.nodes[replica_id]
        log, slot = node.core.log, node.core.log.chosen_slot
        if slot > log.snapshot.slot:
            digest = f"state-{slot}"
            node.segments.durable.add(digest)
            ballot = log.get_position(slot)[0]
            log.install_snapshot(
                Snapshot(slot, ballot, log.get_membership(slot), digest, self.list_hot_segments(slot))
            )
            self.flush_node(replica_id)

    def collect_garbage(self, replica_id):
        node = self.nodes[replica_id]
        if node.core.is_voter and node.write is None and node.core.log.chosen_slot == self.chosen_slot:
            live = node.core.list_referenced_segments().union(self.list_hot_segments(self.chosen_slot))
            node.segments.durable &= live.union(self.archived_slots)

    def run_until(self, predicate, timeout=30.0):
        """Run without new faults, in rounds of 25 ms. Return whether `predicate` became true."""
        for _ in range(round(timeout / 0.025)):
            if predicate():
                return True
            for replica_id in self.list_running():
                self.advance_time(replica_id, 0.025)
                self.complete_write(replica_id)
                self.fetch_segments(replica_id)
            for link in [link for link in self.links if link not in self.blocked_links]:
                self.deliver_link(*link)
        return bool(predicate())

    def flush_node(self, replica_id):
        node = self.nodes[replica_id]
        messages = node.core.take_messages()
        if not node.core.is_voter and node.core.gate_slot and not self.list_missing_archive(replica_id):
            node.core.confirm_segments(node.core.log.chosen_slot)
            messages += node.core.take_messages()
        for recipient, message in messages:
            self.links[replica_id, recipient].append(message)
        node.write = node.write or node.core.log.take_write()
        previous_slot = self.chosen_slot
        self._check_chosen_entries(node)
        if self.chosen_slot > previous_slot or node.was_voter != node.core.is_voter:
            node.was_voter = node.core.is_voter
            self._check_possible_elections()
            require(
                not node.core.is_voter or not self.list_missing_archive(replica_id),
                f"voter {replica_id} lacks archived segments",
            )
        if isinstance(node.core.role, Leader):
            self._check_leader(node.core)
        while node.pending_reads and node.pending_reads[0][0] <= node.core.confirmed_read[0]:
            expected_slot = node.pending_reads.pop(0)[1]
            self.read_count += 1
            require(
                node.core.confirmed_read[1] >= expected_slot, f"a read missed chosen slot {expected_slot}"
            )

    def _check_chosen_entries(self, node):
        log = node.core.log
        if node.checked_slot < log.snapshot.slot:
            node.checked_slot = log.snapshot.slot
            expected_ballot = self.chosen.get(log.snapshot.slot, self.initial).ballot
            require(log.snapshot.ballot == expected_ballot, "a snapshot is not a prefix of the chosen log")
        for slot in range(node.checked_slot + 1, log.chosen_slot + 1):
            entry = log.get_entry(slot)
            if slot not in self.chosen:
                self._record_chosen_entry(slot, entry, log.promised_ballot)
            require(self.chosen[slot] == entry, f"two entries were chosen for slot {slot}")
            node.checked_slot = slot

    def _record_chosen_entry(self, slot, entry, ballot):
        members = self.membership.addresses.keys()
        holders = self.durable_holders[entry.ballot, slot] & members
        require(
            2 * len(holders) > len(members), f"slot {slot} was chosen before it was durable on a majority"
        )
        self.chosen[slot], self.chosen_ballots[slot], self.chosen_slot = entry, ballot, slot
        self.membership = entry.membership or self.membership

    def _holds_chosen_entries(self, log):
        slot = self.chosen_slot
        return slot <= log.snapshot.slot or log.has_position(
            (self.chosen.get(slot, self.initial).ballot, slot)
        )

    def _check_possible_elections(self):
        """Catch a violation without waiting for the election that would expose it."""
        cores = [node.core for node in self.nodes.values() if node.core is not None]
        positions = {core: core.log.get_position(core.log.last_slot) for core in cores}
        for candidate in cores:
            if not self._holds_chosen_entries(candidate.log):
                grants = {
                    c.replica_id: c.get_standing() for c in cores if positions[c] <= positions[candidate]
                }
                require(
                    not candidate.has_quorum(grants),
                    f"a replica without slot {self.chosen_slot} can be elected",
                )

    def _check_leader(self, core):
        ballot = core.role.ballot
        require(
            self.leader_boots.setdefault(ballot, core.boot_id) == core.boot_id,
            f"ballot {ballot} has two leaders",
        )
        if ballot > self.chosen_ballots.get(self.chosen_slot, 0):
            require(self._holds_chosen_entries(core.log), f"a leader lacks chosen slot {self.chosen_slot}")
