# A search took its quorum from an unconfirmed offer

Found by an independent test of backups, by a model.

**Symptom.** A search that was submitted after a restore, before a site had reconnected, stayed paused for a variable that the site had excluded since the backup.

**Cause.** `SubmitSearch` recorded the backup's offer as the submitted one.

**Fix.** From state format 4 it records none, so the site's first confirmed offer counts. Until then the site counts as in its last roster. No cost.

**Test.** `tests/coordinator/test_unconfirmed_offers.py`.
