# Two effects of a count with follow-up were adjacent

Found by an independent test, by a model (`count_cause_false_edge.py`).

**Symptom.** Dose and cost, which depend only on the number of scans, had an edge with an effect of 0.44.

**Cause.** The moments hold the count's residual, so a moment test given it left 0.17 and counted as a dependence. No family was then planned with the raw count.

**Fix.** `Summary.unadjusted_shares` has an outcome's mean, up to 1. The moment test is then inconclusive, and the plan repeats it in a family.

**Cost.** Moment tests given a count confirm only effects well above the path through it.

**Test.** `test_effects_of_a_count_with_unequal_follow_up_get_no_edge`.
