# A recovery lost paid pools and merges

**Found by** an independent test of the site and the steward's tools, by a model, an independent test of untried leads, by a model, and an independent test of the operator's tools, by a model (a damaged addition was not repaired).

**Symptom.** A search between the repeated additions opened a second account for good. Another order of additions lost a merge. Repeating a damaged
addition kept the damaged copy.

**Cause.** A subset of a snapshot's cohorts counted as a new snapshot, a merge was recognized only in the order of `site.json`, and a repeat was
discarded.

**Fix.** Cohorts that add nothing to an index are charged under it, so its cohorts stay disjoint. While some are missing, the site offers only paid
releases, within each patient's part of the budget. The order comes from the ledger. `site.json` keeps lost additions, which graphs list as waiting,
and a repeat replaces the frozen copy.

**Cost.** No new addition is accepted while one is lost.

**Test.** `tests/site/test_cohort_identity.py`, `tests/site/test_steward_decisions.py`.
