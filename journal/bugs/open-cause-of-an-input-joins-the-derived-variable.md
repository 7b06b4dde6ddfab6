# A cause of an input is `adjacent` to the derived variable (open)

**Found by** CI, in the plan oracle's history of a population, with seed 3 and 120,000 rows.

**Symptom.** Deprivation causes weight, and BMI is derived from weight and height. The last graph has the false edge of deprivation and BMI, with a support of 0.95 and the flag `borderline`, and it separates deprivation from weight. A new plan on the same records has no false edge.

**Cause.** It is not fully traced. The deciding test has one site, with 27,000 records, and its set lacks weight. At that size the tests cannot tell a cause of weight from an effect of BMI, and the pair should be `unresolved`, as BMI and age are in the same graph.

**Fix.** None was tried, since it was found after the last measurement of the method. The edge is there before and after 6673e4f6, so the rule of that commit is not the cause. It may come from another of this release's changes: the test passed when it was written.

**Test.** `test_history_of_two_years_ends_without_more_false_edges_than_a_new_plan[population]` is an expected failure, with its seed and limits unchanged.
