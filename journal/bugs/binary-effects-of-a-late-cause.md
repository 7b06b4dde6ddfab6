# Two binary effects of a strong continuous cause are adjacent

**Found by** an independent test, by a model.

**Symptom.** In an additive logistic network of 8 variables and 1.2 million records, two binary effects of one continuous cause are `adjacent` with an effect of 0.08 in 5 of 7 draws. Release 0.11.0 has 4 of 7. With 450,000 records, none of 5 draws has that edge.
Of 70 random networks of that size, one has it.

**Cause.** The order puts the common cause after both effects, so the deciding set lacks it. Why the edge passes the challenge with that cause is not traced.

**Open.** No fix was tried.

**Test.** `test_binary_effects_of_a_strong_cause_get_no_edge` in `tests/accuracy/test_binary_siblings.py`, an expected failure.
