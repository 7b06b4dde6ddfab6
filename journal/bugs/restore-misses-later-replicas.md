# A restore started a second cluster beside replicas that joined after the backup

Found by an independent test of the operator's tools, by a model.

**Symptom.** After a backup, two of three replicas were replaced, and the third crashed. `cluster status` reached no replica, so the operator restored. Both clusters then confirmed writes, and the restored one lacked a published search.

**Cause.** The restore probed only the backup's addresses and the new ones. A replacement rewrote the operator's credential without the new member's URL.

**Fix.** A removal adds every member's URL to that credential. The restore also probes the addresses in the cluster directory's replica settings and credentials, concurrently, so it takes no longer.
A replica that none of these files names is still not found.

**Test.** `test_restore_is_refused_while_a_replica_from_after_the_backup_runs` in `tests/coordinator/test_revoked_access.py`.

**Open.** For the replica that no file names, `test_restore_is_refused_while_a_replica_that_no_local_file_names_runs` in `tests/coordinator/test_open_bugs.py` is an expected failure.

**Release 0.12.0.** An independent test, by a model, reached this by plain use: after a restore to other machines, a second restore from the same cluster directory exited with 0 beside the running first one
(`tests/cases/operator/second_restore_starts_second_cluster.py`). The same held for an added replica whose directory had been moved to its machine.
A replica can only be made with `authority.json`, so `create-replica` and `restore` now add its URL to `replica-urls.txt` beside that file, and a restored directory inherits the list.
The test is `test_restore_is_refused_while_the_replica_of_an_earlier_restore_runs`.

**Why the rest has no fix.** What remains is a replica made from another copy of the directory, or one that the operator's machine cannot reach. The backup, the directory and every answer to a probe are then
those of a cluster that is gone, where the restore must succeed. A list in the user's state directory would pass the expected failure, whose two copies are on one machine, and help with no second machine, so it was rejected.
