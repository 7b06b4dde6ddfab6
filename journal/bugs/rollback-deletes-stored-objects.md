# Old disks deleted the objects of the newer disks

**Found by** an independent test, by a model.

**Symptom.** All replicas started from old disks. Within 10 minutes they deleted the objects that only the newest disks referred to, so those graphs were lost for good.

**Cause.** A replica adopted every listed object, and collected those that its state lacked, even after the rollback was detected.

**Fix.** A replica deletes only objects that its disk has written, or that it has seen its state refer to. That also holds before any witness connects. It collects nothing at all while writes are known to be lost.

**Cost.** Objects of an abandoned history, and those that expire while a replica's disk is lost, stay in the bucket.

**Test.** `test_old_disks_delete_no_object_of_the_newer_disks` in `tests/replication/test_object_store.py`.
