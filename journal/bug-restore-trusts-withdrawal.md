# A restore trusts the backup's withdrawal

Found by an independent test of the operator's tools, by a model.

**Symptom.** A site with 70% of the records was withdrawn during the backup, rejoined, and was down after the restore. The next official graph had 30% of the records, and said that the steward had withdrawn.

**Cause.** The backup lacks the later approval, and a withdrawn site does not count towards the quorum.

**Fixed in part.** The exclusion now says that the withdrawal is the backup's, and the restore steps say to let such a site connect first.

**Open.** Nothing in the backup tells this site from one that left for good. Counting every withdrawn site would pause searches after each restore until the operator revokes them all,
and would still miss a site that was invited after the backup. That was not tried.

**Tests.** In `tests/coordinator/test_revoked_access.py`: `test_exclusion_says_that_a_withdrawal_is_from_the_backup`, and the expected failure `test_site_that_may_have_rejoined_after_the_backup_counts_towards_the_quorum`.
