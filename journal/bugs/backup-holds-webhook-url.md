# Open: a backup holds the webhook's URL

**Found by** a review of the documents and the journal, by a model.

**Symptom.** Whoever reads a backup gets the URL, which can contain the receiver's token.

**Cause.** `encode_backup_state` encrypts the bundle key and drops the sign-in provider, but keeps the webhook as plain text.

**Fix.** None yet.

**Test.** `test_backup_does_not_hold_the_webhook_url` in `tests/coordinator/test_open_bugs.py` is an expected failure.
