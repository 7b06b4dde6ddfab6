# Rollbacks that lose confirmed entries undetected

A known bug. An independent test of the operator's tools, by a model, reproduced the first two cases below on real processes. It stays open in part.

**Now detected.** A forced removal of replicas that still run: the command asks them from the operator's machine, survivors that hear them ignore or withdraw the
override, and a completed one makes the cluster degraded once they reach it. See [that fix](revoked-admin-forces-removal.md). Replicas from before a restore are
[refused](restore-revives-access.md).

**A replica that resumes with its memory.** It skipped the boot gate, and with a lagging peer it elected a leader that lacked a confirmed entry.
Now each replica sends its peers a receipt for their reports four times a second, and every handshake returns the last receipts before any other message.
A replica that does not remember one, or is shown a later run of itself, stops voting and passes the boot gate again. A peer that has restarted since
holds no receipt, but is no voter either, or has passed the gate and holds the entry.

| Option | Verdict |
|---|---|
| Compare the counts of sent messages | The resumed replica's count rises again while it writes to its dead connections. Only the peer can advance a receipt |
| Compare the wall clock with the monotonic one | Both stop in a snapshot, and the correction can come after the election |

The cost is 40 bytes in each report. It was tested with real replicas in one process, by restoring a copy of the consensus state and the disk, and not with a hypervisor.
Without the check, all three cases of `tests/replication/test_memory_rollback.py` lose the entry.

**Still open.** In each case below, every running replica and every disk is in the same state as in a history that lost nothing and must continue.
So any rule either loses the entry, or stops that history too. Let A and B confirm an entry while C is cut off.

| Case | Why no rule can detect it |
|---|---|
| A and B are both rolled back | All three disks equal those of a history without the entry, in which they must resume. If any replica kept the entry, the rule "every member" already elects it |
| A and B are removed by force, and are stopped | C holds no trace of the entry. The override exists to accept that loss, and the log records it |
| B resumes from a snapshot with its memory, while A is down, and C has had no report of B since the snapshot | B and C are in the state of a history in which A crashed before the entry, where they must continue |
| Removed replicas start from old disks, and reach no replica that knows of their removal | They are in the state of the history before the removal |

**Test.** `test_confirmed_entry_survives_the_loss_of_every_reachable_copy` is expected to fail for the first three cases.

**Release 0.7.0** takes up what this note leaves open: see [Sites and clients witness the log](../witnessed-log-positions.md).

**Open in 0.11.0.** The expected failure above became a test of the witnesses. The losses themselves remain. `test_no_entry_replaces_a_confirmed_one_whose_holders_are_lost` and `test_forced_removal_of_running_replicas_does_not_split_the_cluster` in `tests/replication/test_open_bugs.py` are expected failures.
Until a witness connects, a rolled-back cluster accepts a second search under a lost id: `test_rolled_back_cluster_refuses_the_id_of_a_lost_search` in `tests/coordinator/test_open_bugs.py` is an expected failure. The removed replicas with old disks have no test.

**Release 0.12.0.** One more rule was considered for the time before the first witness: after a start of all replicas, publish nothing until a witness has connected or a delay has passed.
It could help only where a witness is about to connect, so that race was measured first (`tests/cases/operator/rollback_races_with_sites.py`): 3 replicas start from old disks beside 3 running sites,
while a script without a position submits the lost id in a loop. The sites stopped the cluster first in 5 of 5 trials, and none of 18,725 submissions was accepted. So a delay gains nothing there, and it was not built.
Without a running witness, the disks and the requests equal those of a cluster that lost nothing, and a rule that waits for one would stop every `--stored-only` search while the sites are down.
The cases in the table stay impossible for the reason given there. A forced removal of running replicas that reach neither the operator nor a survivor is the same: they cannot learn of it, and must keep serving as a majority.
