# The replication check missed the sets that refute an edge

**Found by** tracing the false edges of `check_site_differences.py` on its tuning seeds, by a model.

**Symptom.** 30 false `adjacent` edges in 140 studies whose sites differ strongly, or 0.28%.

**Cause.** A test without power has the typical effect 0, so it ended the stepwise search. A pair at few sites has no measurable heterogeneity, so it skipped the rules for differing slopes. A weak effect needed only one site.
In a study with equal slopes, small sites that contradict an effect only together did not count.

**Fix.** See the [second round](../site-replication.md#second-round).

**Cost.** A weak edge that one or two of many sites show is `unresolved` where slopes differ.

**Test.** `test_weak_effect_needs_several_sites_where_slopes_differ`, `test_small_sites_together_refute_the_error_of_two_large_ones` and `test_parents_that_no_site_holds_together_give_no_false_edge`.
