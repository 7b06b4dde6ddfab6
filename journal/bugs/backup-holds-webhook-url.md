# A backup held the webhook's URL


**Found by** a review of the documents and the journal, by a model.

**Symptom.** Whoever reads a backup gets the URL, which can contain the receiver's token.

**Cause.** `encode_backup_state` encrypts the bundle key and drops the sign-in provider, but keeps the webhook as plain text.

**Fix.** From state format 12 the replica encrypts it for the authority, like the bundle key. Dropping it would end the notifications after a restore without notice. Earlier backups still hold it.

**Test.** `test_backup_holds_the_webhook_url_only_for_the_authority`.
