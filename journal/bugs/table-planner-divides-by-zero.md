# The table planner divided 0 by 0

Found by an independent test of the method, by a model.

**Symptom.** In 11 of 716 random studies, a search and `verify` printed a `RuntimeWarning`, and the candidate tables were sorted with a NaN key.

**Cause.** A separation's urgency is its effect over its bound. Both are 0 if the set fixes a derived end.

**Fix.** Such a separation gets no table, which could show nothing. **Cost:** none.

**Test.** `test_table_planner_skips_a_separation_whose_set_fixes_an_end` in `tests/accuracy/test_withdrawal_rules.py`. Two of the independent test's studies were repeated, and no longer warn.
