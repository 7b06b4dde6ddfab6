# Effects given an ordinal confounder were wrong, and an allowance cancelled

Found by an independent test of the effects' fixes, by a model. The first cause was a regression from [the fix for steps](effect-given-step-confounder.md).

**Symptom.** Given a cancer stage of 4 levels, a difference of -7 was -8.9 (-9.4 to -8.5), and one of +2 was -1.8.

**Causes.** The remainder of a step was extrapolated and subtracted even where the polynomials span all levels, so that none remains.
And the allowance used the omitted covariance of the exposure with the outcome. The bias is its covariance with the outcome's error.
The former is 0 where a treatment cancels the effect of its indication. The allowance for a confounder that is missing by its own value had the same mistake:
a sweep gave -0.35 (-0.38 to -0.32) for -0.5.

**Fix.** With k distinct values and degree d, the remainder is scaled by 1 - d / (k - 1). Both allowances use the outcome's error.
In sweeps of 160 and 100 effects, 16 and 15 intervals missed before. On unused seeds, 1 and none do.

**Cost.** Wider intervals for such treatments. Where the covariate affects only the exposure, they became narrower.

**Failed attempts.** The error alone left 2 of the 15 misses, and the error of the slope's denominator 1. The allowance for a changed variance is also a seventh larger.

**Tests.** `test_ordinal_confounder_whose_polynomials_span_its_levels_is_subtracted_once` and the next.

**Replaced in 0.8.0.** Adjusted effects now come from [fitted models](../fitted-effects.md), and no longer from the moments. The tests remain.
