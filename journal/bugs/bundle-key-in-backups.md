# A backup, or an admin's token, gave the key that signs bundles

Noted as a cost of [signed bundles](forged-bundles.md), and reported in a review, by a model.

**Symptom.** The state that `cluster backup` downloads held the bundle key. A revoked admin, or whoever read a backup, could for ever sign other settings
or exclusions, and `verify --trusted-keys` gave 0.

**Cause.** The key is in the replicated state, so that every replica serves the same bytes.

**Fix.** A replica encrypts the key for the authority (ECDH, HKDF and AES-GCM) before it sends the state. A restore has `authority.json`, so bundles stay identical.
A new key at each restore would have changed their bytes.

**Not covered.** The key cannot be revoked: `verify` works offline, and any replica's certificate can endorse another key. A backup of state format 4 holds
the plain key, because release 0.4.0 must be able to restore it. Only a new cluster, with new lines from the stewards, ends the trust in a leaked key.

**Test.** `test_backup_holds_the_bundle_key_only_for_the_authority`. `test_bundle_signed_by_a_removed_replica_is_not_verified` is an expected failure.

**Release 0.7.0** takes up what this note leaves open: see [What a cut-off or removed replica can still do](../keys-of-former-replicas.md).

**Open in 0.11.0.** The upgrade from state format 4 keeps the key, until the first removal or restore. `test_key_in_a_backup_of_state_format_4_signs_no_bundle_after_the_upgrade` in `tests/coordinator/test_open_bugs.py` is an expected failure.
