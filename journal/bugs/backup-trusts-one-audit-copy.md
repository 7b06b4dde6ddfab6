# A backup took the audit trail from one replica, after its manifest

**Found by** an independent test, by a model, in the code. Two attempts on real processes did not show the first fault: with a locked database the command moved to another replica, and under a limit on file sizes the replica recovered by a checkpoint.

**Symptom.** A backup lacked the blocks that the replica had not copied from its peers yet, as while a new replica fetches a large trail. A first backup that failed in the trail could be restored, with a part of it.

**Fix.** The backup reads the new blocks of every replica that it reaches, each from its own cursor, and writes the manifest afterwards.

**Cost.** The trail is downloaded once from each replica. A replica that does not answer delays the backup by 5 s.

**Test.** `test_backup_has_the_blocks_that_only_another_replica_has` and `test_first_backup_that_fails_before_its_trail_has_no_manifest`.
