# Clients sent their tokens to a removed replica's key

Found by an independent test of untried leads, by a model.

**Symptom.** After `replace-replica`, a server with the removed key at a member's address received a token that was issued after the removal.

**Cause.** Clients checked only the authority's signature. A follower that forwards a write did the same.

**Fix.** A new credential lists the removed replicas and the generation, and the TLS handshake fails before any request is sent. A forwarding replica
checks the log's removed ids in the same way. A list of the current members instead would lock out every credential at each replacement.

`remove-replica` and `replace-replica` write the removal into the credential file that they run with, so the admin's token is protected at once.
An independent test of that, by a model, found that a refused second id left the first removal unreported and unrecorded (`test_removal_before_a_refused_one_is_recorded`).

**Still open.** Any other credential from before the removal trusts that key until `cluster rotate` replaces it. Its token has to be rotated anyway, since the key's holder may
already have received it. Learning removals from responses was rejected: the leaked key could then declare the real members removed.
No client-side rule closes the case: a client whose first connection after the removal reaches that key is in the same state as without a removal, when it must send its token
even to a replica without a quorum. An expiring proof of membership would end the last graph's availability in a long outage.

**Tests.** `test_new_credential_sends_no_token_to_a_removed_key` and `test_operator_sends_no_token_to_the_key_that_it_has_removed`; the open case is `test_earlier_credential_sends_no_token_to_a_removed_key`.

**Release 0.7.0** takes up what this note leaves open: see [What a cut-off or removed replica can still do](../keys-of-former-replicas.md).

**Open in 0.11.0.** Browsers, HTTP scripts and credentials from before state format 7 still send the token itself. `test_unrotated_token_is_not_sent_to_a_removed_key` in `tests/coordinator/test_open_bugs.py` is an expected failure.
