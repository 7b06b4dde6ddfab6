# A comparison across populations invented new snapshots

**Found by** an independent test, by a model.

**Symptom.** Every site "has a new snapshot or more additions", although none had exported.

**Cause.** Each population has its own cohort ids.

**Fix.** Cohorts are compared only within one population.

**Test.** `tests/system/test_populations.py`.
