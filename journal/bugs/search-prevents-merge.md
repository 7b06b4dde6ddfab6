# One search prevented the merge

**Found by** an independent test of recorded releases, by a model.

**Symptom.** A site that had grown by half never merged.

**Cause.** A merge had to divide the noise's variance by 1.5, with what a search had left of the budget: 9/16 of `search_rho`. That needs a growth of
65%.

**Fix.** Once a site has grown by a third, the variance only must not rise, since the added records then get their full weight. With 9/16 that takes a
growth of 35%. The case is still open after exploratory searches have used their quota: 3/16 remain, and a merge at a third would triple the variance.

**Cost.** Such a merge uses up the snapshot's budget, so no later one follows.

**Failed or rejected.** Taking the rho from later snapshots would break the promise that no query uses their part.
Reserving it within the snapshot does not fit: one official search (0.125), the exploratory quota (0.05) and a merge at 9/16 (0.070) need 0.245 of 0.2.

**A regression.** Without baselines (`history-changes-graph.md`), nightly searches use the whole official quota, and 9 of 10 doubling sites never merged. Now a site whose pools would
reach a third within 98 nights at their present rate lowers its quotas by the merge's 0.070. That also covers exploratory searches from then on. Cost: until its merge, such a site has a
quota for little more than one search's row-level queries, and a tenth of the exploratory one. Reserving at every site was rejected, since most never grow by a third. With seed 6002 all 10 sites now merge. The first test is skipped on night 8 instead of 22, 6.1 instead of 1.4 of 310 pairs differ from a search without
quotas, and the mean recall of `adjacent` edges over 120 nights is unchanged (0.38).

**Since [epochs](../epochs.md),** there are no merges or quotas. No search takes budget from an addition or from the next full export.

**Tests.** `test_additions_after_a_full_search_stay_separate_cohorts_at_the_full_price` and `test_corrections_take_no_budget_of_a_later_period` in `tests/site/test_calendar_commands.py`.
