# An effect had the wrong sign if a confounder was recorded selectively

Found by an independent test of an analyst's work, by a model.

**Symptom.** Lactate was recorded for 95% of treated and 50% of untreated patients. An odds ratio of 1.105 was reported as 0.76 (0.59 to 0.97), and as 0.60 if the outcome decided.

**Cause.** The covariances with lactate were from its own records, but the variances of the drug and of death were pooled over both patterns of missing values.
A binary variable's variance follows its mean, so the regression adjusted too much. `restrict_to_pair` corrected only for a missing exposure or outcome.

**Fix.** If a covariate's records shift the exposure or outcome more than theirs shift anything, all moments are converted to that covariate's records. The two cases now give 1.10 and 1.08.
Only one set of records can be the target. A further selective covariate widens the interval, and from a shift of 0.2 deviations the effect is refused with its name.

With 16 mechanisms and 4 combinations of types, 40 of 64 intervals missed. On an unused seed 2 miss, and 14 are refused. Of 120 effects with a laboratory panel in the independent registry,
119 were covered and 1 had no estimate, before and after the first two steps below.

**Steps.** Converting alone gave log odds ratios of 0.32 and 0.87 for 0.1, because the outcome's changed variance was passed on to its covariance with the exposure, as if it had selected too.
Never passing it on gave -0.12 where the confounder's own value selects. It is now passed on only if the regression on the selecting end does not explain the shift.

**Open.** Both misses have a confounder whose high and low values are missing. That changes the covariance of a binary pair but hardly their means, and no released sum has the pair and the mask together.

**Tests.** The last three in `tests/evidence/effects/test_validity.py`. The open case is an expected failure.
