# Two binary effects of a strong continuous cause were adjacent

**Found by** an independent test, by a model.

**Symptom.** In an additive logistic network of 8 variables and 1.2 million records, two binary effects of one continuous cause are `adjacent` with an effect of 0.08 in 5 of 7 draws. Release 0.11.0 has 4 of 7. With 450,000 records, none of 5 draws has that edge.
Of 70 random networks of that size, one has it.

**Cause.** The order puts the common cause after both effects, so the deciding set lacks it. The moment test of the right set was independent, but a family test replaced it.
That family had the added cause and lacked another parent, whose path it then showed as a dependence. The match compared only the members in which the challenge differs from the parents.

**Fix.** A family test replaces a challenge only if the members that it lacks could give at most half of its effect.

**Cost.** No `adjacent` edge of 85 stored studies changed.

**Test.** `test_binary_effects_of_a_strong_cause_get_no_edge` in `tests/accuracy/test_binary_siblings.py`.
