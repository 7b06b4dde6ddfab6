"""One seeded schedule of faults. It checks safety after every step, and progress once the faults end."""

import itertools
from collections import Counter
from unittest.mock import patch

from fedcausal.replication import core, leader
from fedcausal.replication.leader import Leader
from fedcausal.replication.log import Log
from testbed.replication.simulated_cluster import SimulatedCluster, require

STEP_COUNT = 2000


class ProgressViolation(AssertionError):
    pass


class RandomSchedule:
    """Each seed draws its own fault rates, so some schedules are calm and others lack a fault kind."""

    def __init__(self, seed):
        self.cluster = SimulatedCluster("abcde" if seed % 4 == 0 else "abc", seed)
        self.rng = self.cluster.rng
        self.counts = Counter()
        self._memberships = [self.cluster.membership]
        self._rolled_back_ids = set()
        self._delayed_messages = []
        self._retired_ids = set()
        self._new_ids = (f"n{index}" for index in itertools.count())
        self._message_fault_rate = self.rng.choice([0, 0.02, 0.2])
        self._acknowledgement_crash_rate = self.rng.choice([0, 0.01, 0.05])
        self._checks_restart_of_four = self.rng.choice([False, False, True, True])

    def run(self, checks_progress=True):
        """Small limits split messages and fill the window; a step of 1 makes candidates share ballots."""
        limits = {
            "MAX_MESSAGE_BYTES": self.rng.choice([1, 1, 200, leader.MAX_MESSAGE_BYTES]),
            "MAX_UNACKNOWLEDGED_BYTES": self.rng.choice([1, 500, leader.MAX_UNACKNOWLEDGED_BYTES]),
        }
        timing = {
            "BALLOT_ROUND_STEP": self.rng.choice([1, core.BALLOT_ROUND_STEP]),
            "MAX_LEADER_LAG_SECONDS": self.rng.choice([0.3, core.MAX_LEADER_LAG_SECONDS]),
        }
        with patch.multiple(leader, **limits), patch.multiple(core, **timing):
            self._run_steps()
            if checks_progress:
                self._check_progress()
        cluster = self.cluster
        self.counts.update(
            chosen_entries=len(cluster.chosen), leaders=len(cluster.leader_boots), reads=cluster.read_count
        )
        return self.counts

    def _run_steps(self):
        cluster, rng = self.cluster, self.rng
        weights = {
            self._deliver_messages: 100,
            self._complete_write: 40,
            self._advance_time: 20,
            self._heal: 2,
        }
        for action, weight in (
            (self._propose_entry, 4),
            (self._fetch_segments, 10),
            (self._request_read, 2),
            (self._start_node, 3),
            (self._compact_log, 0.5),
        ):
            weights[action] = weight * rng.choice([0.3, 1, 3])
        for action in (
            self._block_link,
            self._isolate_node,
            self._crash_node,
            self._restart_all_but_one,
            self._roll_back_disk,
            self._expire_timers,
            self._hasten_election,
            self._change_membership,
        ):
            weights[action] = rng.choice([0, 0.2, 0.6, 2])
        for action in rng.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            if running_ids := cluster.list_running():
                action(rng.choice(running_ids))
            else:
                self._start_node(None)

    def _prefer_leader(self, replica_id):
        leader_ids = self.cluster.list_leaders()
        return self.rng.choice(leader_ids) if leader_ids and self.rng.random() < 0.5 else replica_id

    def _deliver_messages(self, _):
        cluster, rng = self.cluster, self.rng
        links = [
            link for link, messages in cluster.links.items() if messages and link not in cluster.blocked_links
        ]
        if not links:
            return
        link = rng.choice(links)
        messages = cluster.links[link]
        for _ in range(rng.randint(1, len(messages))):
            if rng.random() >= self._message_fault_rate:
                cluster.deliver_message(*link, messages.pop(0))
                continue
            fault = rng.choice(["lost", "reordered", "duplicated"])
            self.counts[f"{fault}_messages"] += 1
            index = rng.randrange(len(messages))
            message = messages[index] if fault == "duplicated" else messages.pop(index)
            if fault != "lost":
                cluster.deliver_message(*link, message)

    def _fetch_segments(self, replica_id):
        self.cluster.fetch_segments(replica_id)

    def _complete_write(self, replica_id):
        cluster = self.cluster
        had_write = cluster.nodes[replica_id].write is not None
        cluster.complete_write(replica_id)
        if had_write and self.rng.random() < self._acknowledgement_crash_rate:
            # The replies of this boot arrive after those of the next one.
            delayed = {link: cluster.links.pop(link) for link in list(cluster.links) if link[0] == replica_id}
            self._roll_back_disk(replica_id)
            self._delayed_messages += [
                (*link, message) for link, messages in delayed.items() for message in messages
            ]

    def _advance_time(self, replica_id):
        self.cluster.advance_time(replica_id, 0.1)
        if self._delayed_messages and self.rng.random() < 0.1:
            self.cluster.deliver_message(
                *self._delayed_messages.pop(self.rng.randrange(len(self._delayed_messages)))
            )

    def _expire_timers(self, _):
        for replica_id in self.cluster.list_running():
            if not isinstance(self.cluster.get_core(replica_id).role, Leader):
                self.cluster.advance_time(replica_id, self.rng.choice([0.9, 1.3]))

    def _hasten_election(self, candidate_id):
        """Give a candidate and a random majority fast links and disks, and lose their other messages."""
        cluster = self.cluster
        running_ids = cluster.list_running()
        replica_ids = sorted({candidate_id, *self.rng.sample(running_ids, len(running_ids) // 2 + 1)})
        links = list(itertools.permutations(replica_ids, 2))
        for replica_id in replica_ids:
            cluster.get_core(replica_id).step_down()
        for link in links:
            cluster.links[link].clear()
        cluster.advance_time(candidate_id, 1.3)
        for link in links * 4:
            if isinstance(cluster.get_core(candidate_id).role, Leader):
                break
            cluster.complete_write(link[0])
            cluster.deliver_link(*link)
        if self.rng.random() < 0.5:
            cluster.block_links([candidate_id], running_ids)

    def _propose_entry(self, _):
        for leader_id in self.cluster.list_leaders():
            self.cluster.propose_entry(leader_id, has_segment=self.rng.random() < 0.3)

    def _request_read(self, replica_id):
        self.cluster.request_read(replica_id)

    def _compact_log(self, replica_id):
        self.cluster.archive_segments()
        self.cluster.collect_garbage(replica_id)
        self.cluster.compact_log(replica_id)

    def _block_link(self, replica_id):
        self.counts["partitions"] += 1
        self.cluster.block_links([replica_id], [self.rng.choice(list(self.cluster.nodes))])

    def _isolate_node(self, replica_id):
        self.counts["partitions"] += 1
        self.cluster.blocked_links.clear()
        self.cluster.isolate_nodes([self._prefer_leader(replica_id)])
        if self.rng.random() < 0.5:
            self._expire_timers(None)

    def _heal(self, _):
        if self.cluster.blocked_links:
            link = self.rng.choice(sorted(self.cluster.blocked_links))
            self.cluster.blocked_links.remove(link)
            if self.rng.random() < 0.5:
                self.cluster.links[link].clear()

    def _start_node(self, _):
        cluster = self.cluster
        removed_ids = self._rolled_back_ids & self._list_retired_ids()
        stopped_ids = [
            key for key, node in cluster.nodes.items() if node.core is None and key not in removed_ids
        ]
        if stopped_ids:
            cluster.start_node(self.rng.choice(stopped_ids))

    def _crash_node(self, replica_id, prefers_leader=True):
        self.counts["crashes"] += 1
        replica_id = self._prefer_leader(replica_id) if prefers_leader else replica_id
        self._update_rolled_back_ids()
        if self.cluster.nodes[replica_id].write is not None and self.rng.random() < 0.5:
            self.cluster.store_write(replica_id)
        self.cluster.crash_node(replica_id)

    def _restart_all_but_one(self, stopped_id):
        if self.rng.random() < 0.2:
            self.counts["full_restarts"] += 1
            for replica_id in self.cluster.list_running():
                self._crash_node(replica_id, prefers_leader=False)
                if (
                    replica_id != stopped_id
                    and replica_id not in self._rolled_back_ids & self._list_retired_ids()
                ):
                    self.cluster.start_node(replica_id)

    def _list_retired_ids(self):
        """A removal is confirmed to the operator once a majority has stored that it is chosen."""
        membership = self.cluster.membership
        if len(self._retired_ids) < len(membership.removed):
            logs = [Log(self.cluster.nodes[member].disk) for member in membership.addresses]
            if 2 * sum(log.get_membership(log.chosen_slot) == membership for log in logs) > len(logs):
                self._retired_ids = set(membership.removed)
        return self._retired_ids

    def _update_rolled_back_ids(self):
        for replica_id in sorted(self._rolled_back_ids):
            node = self.cluster.nodes[replica_id]
            if replica_id in self._list_retired_ids():
                self.cluster.crash_node(replica_id)
            elif node.core is not None and node.core.is_voter and not node.disk.has_lost_data:
                self._rolled_back_ids.remove(replica_id)

    def _is_within_fault_model(self, rolled_back_ids, memberships):
        """Fewer than a majority of any membership has lost data without having recovered."""
        self._update_rolled_back_ids()
        current_ids = (self._rolled_back_ids - self._list_retired_ids()) | rolled_back_ids
        return all(len(current_ids & m.addresses.keys()) <= len(m.addresses) // 2 for m in memberships)

    def _roll_back_disk(self, replica_id):
        cluster, rng = self.cluster, self.rng
        if replica_id in cluster.membership.removed or not self._is_within_fault_model(
            {replica_id}, self._memberships
        ):
            return
        self.counts["disk_rollbacks"] += 1
        copies = cluster.nodes[replica_id].disk_copies
        disk_copy = rng.choice([None, rng.choice(copies), rng.choice(copies[-3:])])
        cluster.replace_disk(replica_id, disk_copy)
        self._rolled_back_ids.add(replica_id)
        if rng.random() < 0.7:
            cluster.start_node(replica_id)

    def _change_membership(self, _):
        cluster, rng = self.cluster, self.rng
        leader_ids = [key for key in cluster.list_leaders() if cluster.get_core(key).can_change_membership()]
        if not leader_ids:
            return
        log = cluster.get_core(leader_ids[0]).log
        membership, added_ids = log.get_membership(log.last_slot), set()
        action = rng.choice(["add", "remove", "replace"])
        if action != "add":
            membership = membership.remove_members(frozenset([rng.choice(sorted(membership.addresses))]))
        if action != "remove":
            added_ids.add(next(self._new_ids))
            membership = membership.add_member(*added_ids, "")
        if not 2 <= len(membership.addresses) <= 5 or not self._is_within_fault_model(
            added_ids, [membership]
        ):
            return
        if cluster.get_core(leader_ids[0]) is not None:
            self.counts["membership_changes"] += 1
            self._memberships.append(membership)
            self._rolled_back_ids |= added_ids
            for replica_id in added_ids:
                cluster.start_node(replica_id)
            cluster.propose_membership(leader_ids[0], membership)

    def _has_converged(self):
        cluster = self.cluster
        members = [cluster.get_core(member) for member in cluster.membership.addresses]
        return all(
            member.is_voter and member.log.chosen_slot == member.log.last_slot == cluster.chosen_slot
            for member in members
        )

    def _check_restart_of_four(self):
        cluster = self.cluster
        stopped_id, *returning_ids = self.rng.sample(sorted(cluster.nodes), 5)
        for replica_id in cluster.nodes:
            cluster.crash_node(replica_id)
        for replica_id in returning_ids:
            cluster.start_node(replica_id)
        has_resumed = cluster.run_until(cluster.list_leaders, timeout=15)
        require(not has_resumed, f"4 of 5 restarted replicas elected a leader without {stopped_id}")
        self.counts["restarts_of_four"] += 1

    def _check_progress(self):
        cluster = self.cluster
        cluster.blocked_links.clear()
        has_five_founders = len(cluster.nodes) == 5 and len(self._memberships) == 1
        if has_five_founders and self._checks_restart_of_four:
            self._check_restart_of_four()
        for _ in cluster.nodes:
            self._start_node(None)
        proposed_ballots = set()

        def has_chosen_new_entry():
            for leader_id in cluster.list_leaders():
                if (ballot := cluster.get_core(leader_id).role.ballot) not in proposed_ballots:
                    proposed_ballots.add(ballot)
                    cluster.propose_entry(leader_id, b"final")
            return self._has_converged() and b"final" in cluster.list_payloads()

        if not cluster.run_until(has_chosen_new_entry):
            raise ProgressViolation("the cluster did not converge within 30 s of the last fault")
        for member in cluster.membership.addresses:
            missing = (
                set(cluster.list_hot_segments(cluster.chosen_slot)) - cluster.nodes[member].segments.durable
            )
            require(not missing, f"voter {member} lacks the hot segments {missing}")
