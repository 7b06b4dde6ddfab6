# A valid dictionary asked for 80 GB

**Found by** an independent stress test, by a model.

**Symptom.** With 293 unused variables of 200 levels, even a search of two variables paused for lack of memory, after the sites had paid.

**Cause.** The pooled correlations had a row for every level of every variable in the dictionary.

**Fix.** Above 4,096 rows, levels that no cohort holds are left out, and then the rarest levels of the variables with the most. Below, nothing changes.

**Cost.** Those levels propose no conditioning sets. Every test still uses them.

**Test.** `tests/independence/test_pooling_size.py`.
