# A deposed leader refused a valid request from its stale state

Found by an independent test of clients' histories under faults, by a model.

**Symptom.** For up to 2 s, a leader that had been paused gave a 400 for a search that named a variable of the new dictionary. Clients do not retry a 400.
By the code, it could also refuse a site's answer for lack of a charge, which the site reports as `site_error`.

**Cause.** A write is confirmed by its commit, but a refusal before the commit was confirmed by nothing.

**Fix.** The refusal of an analyst's or admin's write is [committed](refused-request-applied-later.md). For a site's request, and during an upgrade, the leader
confirms a quorum and that it still leads. Otherwise the response is a 503.

**Cost.** One round trip for each refusal.

**Test.** `test_leader_without_a_quorum_refuses_nothing_from_its_own_state`.
