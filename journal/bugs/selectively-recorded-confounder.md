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

## A confounder that is missing by its own value

**Symptom.** With its high and low values missing, a log odds ratio of 0.1 was 0.36 (0.21 to 0.51). A sweep with a strong confounder missed in 36 of 96 studies (seed 7100), also for continuous pairs and a binary confounder.

**Cause.** The pair's covariance is from all records, and the confounder's variance from its own. No released sum has the pair and the mask together, so the estimate is not identified.

**Fix.** `missingness.py` bounds the error of that variance by how far the pair's features shift, relative to their slopes on the confounder's quadratic. The interval widens by that share of the path.
Now 1 of 288 misses on three tuning seeds, by 0.006, and none of 192 on two unused ones.

**Cost.** The estimate keeps its bias. A binary pair's means cannot tell this selection from a monotone one. With a strong confounder that is half missing, a margin of 0.22 became about 1, and over 3 with both prevalences at 50%.
Missing at random, it grew from 0.16 to 0.2, or to about 0.7 at 50%. In the independent registry of seed 7100, the median margin of 146 effects grew by 2%, and 4 grew by over a half.

**Failed attempt.** Each end's shift alone, without the joint fit of both, gave margins of 2.7 for an error of 0.17.

## Two covariates that are recorded by age

**Symptom.** Given age and both, 7 of 12 effects were refused, and the message blamed the exposure or outcome.

**Fix.** Only the shift that the complete covariates leave unexplained counts. All 12 are covered. Without age as a covariate, the refusal names the covariates and suggests such a variable.

**Tests.** In `tests/effects/test_validity.py`, from `test_confounder_that_is_recorded_by_the_exposure_or_outcome` to `test_two_covariates_that_are_recorded_by_age`.

**Replaced in 0.8.0.** Adjusted effects now come from [fitted models](../fitted-effects.md) on the complete cases, and the conversion is deleted. The tests remain.
