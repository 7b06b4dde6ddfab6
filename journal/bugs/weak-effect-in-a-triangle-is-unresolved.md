# Weak effects, and effects with opposite signs, became `unresolved`

**Found by** a review of release 0.11.0, by a model.

**Symptom.** Beside one common cause, an effect of 0.02 in 600,000 records had 12 standard errors, and was `unresolved` because "other graphs explain the correlations". So were effects of 0.15 and -0.15 at two sites each. Release 0.10.0 confirmed both.

**Cause.** A small edge that the sampled graphs lack needs [8 times its lack of fit](derived-variables-give-false-claims.md), and the check read only the family test. That test's lack of fit is at least 2% of what its set explains, even in linear data. Its effect is the mean of the sites' signed effects.

**Fix.** A dependent moment test can also meet the condition, [except for an input of a derived variable](moments-of-an-input-overrule-the-graphs.md). Effects from 0.012 on are `adjacent` again in 12 of 12 such studies, against 2.

**Cost.** It confirmed no further pair in 97 studies of sites that differ strongly.

**Open.** Opposite effects stay `unresolved` if they cancel the pair's other path at some sites, since those sites then show no dependence without adjustment. That is also how a difference between sites looks.
The effect of 0.02 in `test_weak_effect_that_no_site_sees_alone_is_found` has only 3.5 standard errors at its 30 small sites. That is the limit for independence, so a threshold that confirms it would let another draw of the noise reverse the claim.

**Test.** `test_effect_that_the_pooled_matrix_misses_is_adjacent_if_the_moments_fit` in `tests/accuracy/test_low_power.py`.

**Expected failure.** `test_opposite_effects_that_cancel_another_path_are_adjacent` in `tests/accuracy/test_low_power.py`. The pair is `unresolved` in 6 of 6 draws.
