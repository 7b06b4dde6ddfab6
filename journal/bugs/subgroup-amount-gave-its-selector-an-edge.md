# An amount that exists only in a subgroup gave its selector an edge

**Found by** an independent test, by a model.

**Symptom.** A log-normal variable exists only in men, and raises y in proportion to its value. Sex and y were `adjacent` in 16 of 16 studies with a log deviation of 0.3, and in none from 0.6 on.

**Cause.** A test counts the variable as its mean outside the subgroup, and the selector's margin allowed for any other value within 2 deviations. Here it acts as 0, which is 3.3 deviations away.

**Fix.** The margin of a continuous variable also covers the value 0, as that of a binary one does, if 0 is within 8 deviations of its median.

**Cost.** A real effect of the selector is `unresolved` unless it exceeds that margin, which even 3 deviations did not in that study. No edge of 29 clinical studies changed.

**Test.** `test_selector_gets_no_edge_from_an_amount_that_is_far_from_zero` in `tests/accuracy/test_subgroup_amounts.py`.
