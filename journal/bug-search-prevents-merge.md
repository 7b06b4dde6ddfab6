# One search prevented the merge

**Found by** an independent test of recorded releases, by a model (records 4).

**Symptom.** A site that had grown by half never merged.

**Cause.** A merge had to divide the noise's variance by 1.5, with what a search had left of the budget: 9/16 of `search_rho`. That needs a growth of
65%.

**Fix.** Once a site has grown by a third, the variance only must not rise, since the added records then get their full weight. With 9/16 that takes a
growth of 35%. The case is still open after exploratory searches have used their quota: 3/16 remain, and a merge at a third would triple the variance.

**Cost.** Such a merge uses up the snapshot's budget, so no later one follows.

**Failed or rejected.** Taking the rho from later snapshots would break the promise that no query uses their part.
Reserving it within the snapshot does not fit: one official search (0.125), the exploratory quota (0.05) and a merge at 9/16 (0.070) need 0.245 of 0.2.

**Test.** `tests/site/test_release_schedule.py`, with the open case as an expected failure.
