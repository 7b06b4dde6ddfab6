# A search without sites published the first one that returned

Found by an independent test of the coordinator, by a model.

**Symptom.** A search was submitted while all 5 sites were revoked. It paused, and then replaced the official graph with that of the first readmitted site.

**Cause.** The roster as submitted was empty, so one site was a quorum.

**Fix.** If no site counts, the quorum is measured against the official graph's roster.

**Cost.** If most of those sites never return, the search stays paused. A new one counts only the present sites.

**Test.** `test_search_without_a_submitted_site_needs_a_quorum_of_the_official_graph`.

**Open,** found by a second independent test, by a model. If every site is revoked while a search from just after a restore waits, the first readmitted site is a quorum. No fix was tried:
after a restore, `revoke` is also how an operator removes a departed site from the quorum. `test_first_readmitted_site_is_no_quorum_after_a_restore` is an expected failure.

**Release 0.7.0** takes up what this note leaves open: see [Sites and clients witness the log](../witnessed-log-positions.md).
