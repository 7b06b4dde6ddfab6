# Equal additions shared one id

**Found by** an independent test of the site and the steward's tools, by a model, and an independent test of recorded releases, by a model.

**Symptom.** Two patients with equal approved values put one of them in a pool 7 times. The ids of one-patient additions showed analysts which
patients were equal.

**Cause.** An id was a keyed hash of the approved values alone.

**Fix.** An addition's id also covers the first cohort's id, and the number of earlier equal additions. An addition of an earlier release keeps its
id, which the ledger identifies if `site.json` is lost. A pool that the ledger lists with a repeated member is released with each member once.

**Cost.** An addition that is repeated after a refresh is charged again, in parallel with the new first cohort. What a repeated patient has already
paid beyond the ledger cannot be undone.

**Failed or rejected.** Deriving the id from the identifier hashes would fail at sites without identifiers.

**Test.** `tests/site/test_cohort_identity.py`.
