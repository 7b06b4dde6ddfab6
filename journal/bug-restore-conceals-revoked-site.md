# A restore concealed the evidence of a revoked site for ever

Found by two independent tests, of clients' records and of the steward's tools, by a model.

**Symptom.** After a restore, every graph with a site that was revoked before the backup had concealed statistics, so `verify` exited with 7 and `cluster archive` with 2.

**Cause.** A restore distrusts each site's consent until its next offer, which a revoked site cannot send.

**Fix.** Such a site's consent stays confirmed. It could have changed only after a readmission. The operator repeats that after a restore, which marks it unconfirmed.

A site that had only withdrawn stays concealed until it connects, because its valid token let it withhold its evidence after the backup.
So does a revoked site in a cluster that 0.4.0 restored, whose state does not say when it was revoked.

**Test.** `test_offer_of_a_site_that_was_revoked_in_the_backup_stays_confirmed_until_its_readmission`.
