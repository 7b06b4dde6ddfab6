# Rollbacks that lose confirmed entries undetected

Known bug K2. An independent test of the operator's tools, by a model, reproduced the first two cases below on real processes. It stays open in part.

**Now detected.** A forced removal of replicas that still run: the command asks them from the operator's machine, survivors that hear them ignore or withdraw the
override, and a completed one makes the cluster degraded once they reach it. See [that fix](bug-revoked-admin-forces-removal.md). Replicas from before a restore are
[refused](bug-restore-revives-access.md).

**Still open.** Let A and B confirm an entry while C is cut off.

| Case | Why no rule can detect it |
|---|---|
| A and B are both rolled back | All three disks equal those of a history without the entry, in which they must resume. If any replica kept the entry, the rule "every member" already elects it |
| A and B are removed by force, and are stopped | C holds no trace of the entry. The override exists to accept that loss, and the log records it |
| B resumes from a snapshot with its memory, while A is down | B and C are in the state of a history in which A crashed before the entry, where they must continue |
| Removed replicas start from old disks, and reach no replica that knows of their removal | They are in the state of the history before the removal |

The third case has a detectable variant, in which a reachable peer received messages that B sent after its snapshot. Comparing message counts in the handshake
would find that, but not the case above. It was not built.

**Test.** `test_confirmed_entry_survives_the_loss_of_every_reachable_copy` is expected to fail for the first three cases.
