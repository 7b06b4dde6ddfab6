# Zeros outside a subgroup were adjusted by a selector that most of their records lack

Found by a rerun of an independent test's script with other parameters, by a model.

**Symptom.** Sites exported a steroid and death as 0 outside intensive care, and `icu` as 0 in only 15% to 60% of those records. An odds ratio of 1.36 was 2.9 to 7.6, and the intervals missed.

**Cause.** Without other covariates, the selector is [added as one](effect-of-zero-filled-subgroup.md). Its covariances come from the records that have it, where the subgroup is far more common.

**Fix.** A cohort with values outside the subgroup is left out if the variable's mean differs, by four standard errors, in the records with the selector. **Cost:** without another site, the effect is refused.

**Test.** `test_zeros_are_not_adjusted_by_a_selector_that_is_missing_by_its_value` in `tests/effects/test_validity.py`.

**Replaced in 0.8.0.** Sites now apply `applies_if` to each record, so the detection and the tests named above are deleted. `tests/effects/test_subgroups.py` checks that values outside a subgroup change nothing.
