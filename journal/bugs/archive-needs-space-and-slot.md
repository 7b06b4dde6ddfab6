# The limits on downloads stopped `cluster archive`

Found by an independent test, by a model (`archive_fails_on_nearly_full_volume.py` and `slow_downloads_block_archive.py`), before a release.

**Symptom.** With 72 MiB free on a volume of 1 GiB, `cluster archive` of a 160 kB bundle exited with 3, so the operator could not free space.
It also exited with 3 while analysts downloaded three other bundles from the leader.

**Cause.** [Shared downloads](../shared-downloads.md) keep every bundle out of the log's reserve, and in three files. Both limits applied to the archive's download, and to the leader's check before the deletion.

**Fix.** The check computes the members' digests without a file. A file that an admin's request creates leaves only 1/32 of the reserve.

**Cost.** An admin's download can leave the log as little as 32 MiB until it ends, and less on a volume under 10 GiB. The archive still needs room for one bundle on one replica.

**Test.** `tests/coordinator/test_archive.py::test_search_is_archived_from_a_volume_that_refuses_analysts` and `::test_deletion_needs_no_slot_of_the_downloads`.
