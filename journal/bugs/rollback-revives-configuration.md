# A second upgrade undid the commands of release 0.4.0

**Found by** an independent test of the steward's tools, by a model. It is a regression of [an earlier fix](old-configuration-undoes-commands.md), and was never released.

**Symptom.** A site was upgraded, ran a command, and was rolled back by extracting a backup over its directory. Under 0.4.0 it added patients, excluded a variable and withdrew.
After the next upgrade it was approved again, and the addition was deleted.

**Cause.** A `site.json` of 0.4.0 has an empty history, so the copy from the first upgrade counted as its descendant.

**Fix.** Such a file and a copy have no known order. The cohorts on the disk decide whose snapshots apply. A withdrawal in either stands. If their approvals differ, the stricter value of each field is kept,
and the site counts as withdrawn until the next `approve`.

**A gap,** found by an independent test of the fix. It compared only the variables and the evidence, so the next `approve` restored the copy's budget and `min_record_count`.
Of two checkpoints, the one that was written last is now kept too.

**Cost.** Restoring a `site.json` from before the upgrade needs an `approve` if the approval has changed since.

**Rejected, not built.** Starting the history with a digest of the earlier file: any older file would then win, and 0.4.0 can write the same bytes again. Modification times: a restore may or may not keep them.

**Tests.** `test_no_command_is_undone_between_a_file_of_an_earlier_release_and_a_copy` and `test_stricter_limits_and_the_current_checkpoint_outlast_a_rollback` in `tests/site/test_configuration_recovery.py`.
