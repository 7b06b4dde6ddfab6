# An old or lost `site.json` ended a withdrawal

**Found by** an independent test of the steward's tools, by a model.

**Symptom.** A site withdrew under 0.4.0 and was upgraded. An older `site.json` then made it release answers. And a withdrawn site that lost the file counted in the quorum again, so searches paused.

**Cause.** Only a steward's command wrote [the copy](old-configuration-undoes-commands.md), and `enrol` took only the snapshots from it.

**Fix.** The service writes a missing copy when it starts, and `enrol` keeps a withdrawal, also one that a full disk recorded as a link.

**Cost.** After a rollback to 0.4.0 and a change of the approval, the next upgrade [needs an `approve`](rollback-revives-configuration.md), even if only the service ran under the first.

**Tests.** `test_old_configuration_undoes_no_withdrawal_from_before_an_upgrade` and the next in `tests/site/test_configuration_recovery.py`, and `test_lost_configuration_undoes_no_withdrawal_on_a_full_disk`.
