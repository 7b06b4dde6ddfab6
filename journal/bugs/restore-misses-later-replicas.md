# A restore started a second cluster beside replicas that joined after the backup

Found by an independent test of the operator's tools, by a model.

**Symptom.** After a backup, two of three replicas were replaced, and the third crashed. `cluster status` reached no replica, so the operator restored. Both clusters then confirmed writes, and the restored one lacked a published search.

**Cause.** The restore probed only the backup's addresses and the new ones. A replacement rewrote the operator's credential without the new member's URL.

**Fix.** A removal adds every member's URL to that credential. The restore also probes the addresses in the cluster directory's replica settings and credentials, concurrently, so it takes no longer.
A replica that none of these files names is still not found.

**Test.** `test_restore_is_refused_while_a_replica_from_after_the_backup_runs` in `tests/coordinator/test_revoked_access.py`.

**Open.** For the replica that no file names, `test_restore_is_refused_while_a_replica_that_no_local_file_names_runs` in `tests/coordinator/test_open_bugs.py` is an expected failure.
