# The odds of one contrast left a categorical cause unresolved

**Found by** `site_slopes_false_edges.py` with seed 13, a script of an independent test, by a model.

**Symptom.** Each of six sites has its own ward effects, with a correlation of 0.44. Two of the four edges were `unresolved`, because "the sites disagree".

**Cause.** A family tests one contrast at a time, and two sites happened to have no effect in it.

**Fix.** That objection lapses if the moment test of all contrasts is dependent and replicated.

**Cost.** None measured.

**Test.** `test_contrast_without_an_effect_at_some_sites_leaves_the_edge`.
