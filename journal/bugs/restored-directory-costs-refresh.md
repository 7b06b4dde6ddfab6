# A nightly addition after the restore of a site's directory cost a refresh

**Found by** an independent test of the steward's tools, by a model.

**Symptom.** The backup lacked three charged additions, and its newest was over 14 days old. One new addition before their repeat started another snapshot, and the graph fell from 39,002 to 30,014 records.

**Cause.** The [wait for absent additions](addition-during-recovery.md) began at the last freeze of a charged one, so it had ended before the restore.

**Fix.** It also lasts 14 nights from the first new addition.

**Cost.** After `--replace` has dropped an addition for good, the first new one waits 14 nights whenever it comes. It then still costs a refresh, even if only the dropped one's count was released, since the site cannot tell that their patients differ.

**Test.** `test_new_addition_after_the_restore_of_an_old_directory_costs_no_refresh` in `tests/site/test_configuration_recovery.py`.
