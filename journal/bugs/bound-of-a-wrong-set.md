# A separation's bound missed the effect that several wrong members hide

**Found by** the clinical benchmark, which a model wrote.

**Symptom.** `effect_upper` was below the true effect for 19 of 167 separated true edges, and for 17 of 425 in further development studies.

**Cause.** The bound covered one wrong member of the set. Most of those sets had several common effects, or lacked several causes.

**Fix.** A [factor of 1.5](../false-separations.md#the-bound), which left 3 of the 425.

**Cost.** Every bound is half as wide again.

**Open.** A hidden cause or a wrong order can cancel an edge of any size. The distribution is then that of a graph without the edge. `test_bound_covers_an_effect_that_a_wrong_order_cancels` is an expected failure.

**Test.** `test_separation_has_the_bound_of_its_test` in `tests/independence/test_pair_flags.py`.
