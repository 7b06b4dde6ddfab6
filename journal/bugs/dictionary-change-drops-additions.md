# A new dictionary removed paid additions from the graph

**Found by** an independent test of untried leads, by a model.

**Symptom.** After an unrelated variable was added, the official graph had 40,008 of a site's 48,999 records, and the site lost a refresh.

**Cause.** The only way to take a dictionary was a refresh, which deleted the additions.

**Fix.** A `snapshot` with the first cohort's approved values keeps the additions, unless one of their variables is redefined.

**Cost.** Deleting the additions with the same export now needs `--replace`.

**Test.** `tests/site/test_cohort_identity.py`.
