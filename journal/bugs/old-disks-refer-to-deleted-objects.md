# Old disks referred to objects that an archive had deleted

**Found by** an independent test, by a model.

**Symptom.** The disks were copied, `cluster archive` moved two graphs, and the replicas deleted their 12 objects. After a return to the copies and `accept-rollback`, the cluster stayed degraded, and every backup and archive exited with 3.

**Cause.** A copy of a disk has its files, but not its objects, and both were deleted within 10 minutes.

**Fix.** An object stays for 30 days after it has become garbage. Its marker file has that time, so a restart does not extend it.

**Cost.** Archived and expired data stays in the bucket for 30 more days, and for ever if the replica loses its disk in that time. A copy that is older than 30 days can still lack segments, which needs a restore.

**Test.** `test_old_disks_find_the_objects_that_later_writes_dropped` and `test_retention_of_an_object_continues_after_a_restart` in `tests/replication/test_object_store.py`.

**Expected failure.** `test_old_disk_reads_an_object_that_has_become_garbage` in `tests/replication/test_object_retention.py`. It passes after 29 days, and fails after 31.
