# A restore trusted the backup's withdrawal

Found by an independent test of the operator's tools, by a model.

**Symptom.** A site with 70% of the records was withdrawn during the backup, rejoined, and was down after the restore. The next official graph had 30% of the records, and said that the steward had withdrawn.

**Cause.** The backup lacks the later approval, and a withdrawn site does not count towards the quorum.

**First attempt.** The exclusion said that the withdrawal was the backup's. The graph was still published.

**Fix.** Nothing in the backup tells this site from one that left for good, so a restore marks every withdrawn site as `may_have_rejoined`. It is `unconfirmed`, and counts in the quorum
as in its last roster, until it sends any offer, or the operator runs `cluster confirm-consent` or `revoke`. Its evidence already needed the former.
Only a restore sets the mark, and it also raises the state's format, so an upgrade pauses no search of a cluster that was restored earlier.

**The same mistake.** A site without an approval in the backup counted in the quorum, but was excluded without the time to connect that the others get. It is `unconfirmed` too.

**Cost.** After a restore, searches can pause until the operator has confirmed each withdrawn site whose service is stopped.
A site that was invited or readmitted after the backup counts once the operator has repeated that command.

**Tests.** `test_search_pauses_for_a_site_that_may_have_approved_since_the_backup`, and the former expected failure `test_site_that_may_have_rejoined_after_the_backup_counts_towards_the_quorum`.
