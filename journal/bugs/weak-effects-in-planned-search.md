# The planned search misses some weak effects that release 0.7.0 found

**Found by** porting the tests of the earlier search.

**Symptoms and causes.** Each is an expected failure.

- `test_weak_effect_that_no_site_sees_alone_is_found`: a dependence needs 5 standard errors, whatever the number of pairs.
- `test_direct_effect_beside_collinear_conditioners_is_found`: the family's lack of fit covers the effect.
- `test_weak_edges_decide_between_orders_that_are_several_moves_apart` with seed 291: paths that nearly cancel mislead the sampled orders.

**Fixed with them.** Beside near copies, a challenge separated a true edge with the bound 1. Such a pair is now unresolved (`test_collinear_causes_are_not_separated_from_their_effect`).

**Fixed later.** An edge of 0.0025 was `separated` given a common effect of its ends, since no sampled order has so weak an edge, and a cancellation would hide no notable effect. That excuse no longer applies to a dependent pair and a set that only adds members.
It costs 0.3 points of false `unresolved` pairs at 120 variables (`test_weak_edge_that_persists_given_the_parents_is_kept[0.05]`).
