# Merged levels of a common cause gave false edges

**Found by** an independent test, by a model.

**Symptom.** Small sites merged a strong level of 2% (`gated_level_false_edges.py`), or the noise hid the contrasts of 200 levels (`many_levels_false_edges.py`). The cause's effects were `adjacent`.

**Cause.** An ordinal's merged levels had no bound. A categorical's bound assumed that merged levels act like released ones, and applied only if the cause was in the set.

**Fix.** Cohorts that release more levels can contradict the others. If none does, a pair with such a common neighbour is `unresolved` while its effect is under what the merged share could give at 3 deviations.

**Cost.** Effects up to 0.26 between two neighbours of a variable with 4% or more merged records are `unresolved`. No clear edge of 9 clinical studies was lost.

**Test.** `test_sites_that_merge_a_rare_level_give_no_edge`, `test_levels_within_the_noise_give_no_edge`.
