# A planned removal of a replica lost audit entries

**Found by** an independent test, by a model.

**Symptom.** After `cluster remove-replica` of a running follower, the trail lacked 30 of 291 and 6 of 263 of its served reads. If the command had connected to that follower, the trail had no record of the removal either.
After SIGTERM and `replace-replica`, it lacked 9 of 115 and 3 of 155 reads. No disk had failed, and `cluster audit` exited with 0.

**Cause.** Peers pull a replica's blocks twice a second, and stop at its removal. A removal was no command, so only the responding replica recorded it.

**Fix.** A handover: the replica seals its entries, and refuses audited requests with 503. The leader starts one before it proposes a removal, and copies the blocks. A replica that gets SIGTERM starts its own, and waits until a peer presents a cursor behind its last blocks.
A removal first commits a command with its audit entry, like an addition.

Two options were not built. Copying from a replica for some seconds after its removal would trust a key that may have leaked. Pushing the blocks at a stop needs a new endpoint, and does not cover a removal.

**Cost.** A stop waits for the peers' next two polls, which takes about a second and at most 5 s. The outcome of a removal is `applied`, not `served`. A replica that is removed while it is crashed or cut off still takes its uncopied entries with it.
So does one during the upgrade from 0.11.0, if it or the leader has no handover yet: the trail lacked 2 of 115 and 10 of 95 reads.

**Test.** `tests/coordinator/test_audit_handover.py`, and `test_stopped_replica_leaves_its_last_reads_to_its_peers` in `tests/system/test_audit_trail.py`.
