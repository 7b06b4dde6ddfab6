# An old `site.json` charged a pool again, deleted a waiting refresh and undid decisions

**Found by** an independent test of the [first fix](lost-configuration-deletes-cohorts.md), by a model, and by a review of the second.

**Symptom.** A search under a restored `site.json` charged a pool of 3 paid additions again (rho 0.0141). The next `--add` deleted a waiting refresh that the old file lacked, and
a withdrawal, an exclusion or `--no-evidence` was undone. After a loss of the file, repeating either export could delete the other snapshot.

**Cause.** Only `snapshot` and `--add` read the copies, which held only cohorts, and nothing said which file was newer.

**Fix.** Each write appends a random id to the `history` of `site.json`, and also puts a copy, `configuration.json`, into each snapshot's first cohort. Every reader takes a copy whose history continues the file's. After a loss,
`enrol` takes both snapshots from the copy. It takes no approval, since `cohorts/` may be from a backup. Until the next approval, a refresh of a charged site waits.

**Failed attempts.** Taking the copy with the newest `frozen_at` as the waiting refresh deleted it if the export in service had been repeated later. Restoring the additions when the service starts,
with a marker file for the waiting refresh, missed a running service, an old file that predates the refresh, and every decision.
A counter of writes caused a regression, which an independent test found: after a disk loss it began again, so `cohorts/` from a backup overrode a new withdrawal.

**Cost.** One or two more synced files for each command. Release 0.4.0 cannot read a `site.json` with `history`, which grows by 12 bytes a command.

**Not covered.** A directory of an earlier release has no copy until its next command or start. If `cohorts/` is restored too, or lost, nothing newer exists.

**Tests.** `tests/site/test_configuration_recovery.py`.

**Since 0.7.0,** [the site's history](../site-history.md) replaces this mechanism. The cases above are fixed, apart from the limits that it lists.
