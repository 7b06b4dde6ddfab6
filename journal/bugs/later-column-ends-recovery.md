# A nightly addition with a later column cost a refresh during a recovery

**Found by** an independent test of the steward's tools, by a model. It is the gap that [an earlier fix](addition-during-recovery.md) left.

**Symptom.** The additions had a column that the first export lacked. After a disk loss, one new addition before the last repeated `--add` cost a refresh, and the graph fell from 49,024 to 40,013 records.

**Cause.** Every uncharged addition with such a column counted as a charged one that an approval had given another id, which ended the wait for the absent ones.

**Fix.** An approval that changes the variables marks the additions that exist, and so does a recovery of `site.json`. Only marked ones can stand for absent ones.

**A regression,** found by an independent test of the fix. `approve` computed its cost before it marked the additions, and so omitted the refresh. It now plans with the marks
(`test_approval_states_the_cost_of_a_variable_that_only_additions_have`).

**Cost.** A new field in `site.json`. An addition from before a change of the variables during the recovery still ends the wait.

**Rejected, not built.** Computing the ids under earlier approvals: there is one for each subset of the later columns, and each takes a pass over the records.

**Test.** `test_new_addition_with_a_later_column_costs_no_refresh_during_a_recovery` in `tests/site/test_configuration_recovery.py`.
