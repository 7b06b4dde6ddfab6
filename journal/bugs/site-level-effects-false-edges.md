# Level effects that differ between sites gave false edges

**Found by** an independent test, by a model.

**Symptom.** With its own ward effects at each site, the measurements were `adjacent` given the ward (`site_slopes_false_edges.py`, checker seed 1137).

**Cause.** A site's refit is damped towards the pooled slopes, which leaves confounding. The lack of fit was measured only in the pool, where that bias cancels.

**Fix.** Each cohort's own damping bias, beyond two standard errors, joins its variance and the lack of fit. Beyond one error, noise alone widened the bounds of separations in homogeneous studies.

**Cost.** One more pass over the terms for each site of a family test.

**At noisy sites.** `--three-sites` still failed on 11 of 100 seeds. A site's damping bias is estimated from its noisy scores, and where that estimate is 0 by chance, the site gets a small error and decides.
The moment test fits each site's own slopes, and was independent in all 11. So where slopes differ, a family's effect needs a significant moment test, unless the moments allow it and several sites show it.
None of 100 unused seeds then fails. That cost 3 of 21,978 true edges in 290 studies of `check_site_differences.py`. In studies with equal slopes it would cost 22 of 5,261, and there the damping has no bias.

**Test.** `test_level_effects_that_differ_between_sites_give_no_edge` and `test_level_effects_that_differ_between_noisy_sites_give_no_edge`.
