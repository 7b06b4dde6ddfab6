# Open: a cycle of over 39 periods gives a false edge

**Found by** the project's own tests of dates.

**Symptom.** Two effects of a cycle with 60 periods, in a variable that is not declared a `date`, are `adjacent`.

**Cause.** A site releases 80 cosine coefficients of each profile, and 8 polynomials. Together they have 73% of the variance of a wave with 38 periods, 1% to 2% with 45, and under 1% with 60.

**Why no fix is possible at the coordinator.** The answers then barely differ from those of two effects of a hidden cause, for which the edge is right. Withdrawing it would withdraw every edge of any study with a flat variable.
A family can test one known period, as it does for a `date`, but no answer suggests which. More coefficients change the sites' answers and only move the limit: any finite release is orthogonal to some cycle.

**Test.** `test_cycle_with_60_periods_of_a_variable_that_is_no_date_gives_no_false_edge` in `tests/accuracy/test_person_time.py` is an expected failure.
