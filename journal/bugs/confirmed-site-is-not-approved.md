# A site was called not approved after its spending was confirmed

Found by the fault checker's profile `rollbacks`, on seed 1111.

**Symptom.** After an accepted rollback, a steward ran `site confirm-spending` and started the service. A search that was submitted about 8 s later published the official graph without that site, because "the steward has not approved the study".

**Cause.** The command confirms the ledger with an offer, and that offer has no approval. It ends the state `unconfirmed`, for which a search waits until a starting site has connected. For `not_approved`, a search does not wait.

**Fix.** The offer states `awaits_service`, and the site stays `unconfirmed` until its service replaces it.

**Test.** `test_confirmed_site_is_not_called_unapproved_before_its_service_starts`.
