# Level effects that differ between sites gave false edges

**Found by** an independent test, by a model.

**Symptom.** With its own ward effects at each site, the measurements were `adjacent` given the ward (`site_slopes_false_edges.py`, checker seed 1137).

**Cause.** A site's refit is damped towards the pooled slopes, which leaves confounding. The lack of fit was measured only in the pool, where that bias cancels.

**Fix.** Each cohort's own damping bias, beyond two standard errors, joins its variance and the lack of fit. Beyond one error, noise alone widened the bounds of separations in homogeneous studies.

**Cost.** One more pass over the terms for each site of a family test.

**Test.** `test_level_effects_that_differ_between_sites_give_no_edge`.
