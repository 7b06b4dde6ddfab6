# An effect had the wrong sign given a covariate with `applies_if`

Found by independent tests of the statistics, by models.

**Symptom.** Given `pack_years`, a slope of +0.30 was -0.57 (-0.89 to -0.25). Given `parity`, the odds ratio of sex was 9,179 for 0.64.

**Cause.** The estimator ignored the declaration. It used the smokers' covariances for all records, so it adjusted four times too much.
With the selector as the exposure, nothing varies within the subgroup, and the estimate was noise.

**Fix.** A subgroup covariate's covariances count for its share of the pair's records, and its selector becomes a covariate. An effect of
or on the selector is refused, with the cause.

**Cost.** Those refusals: 2% of the questions in the independent registry.

**Test.** `test_covariate_that_exists_only_in_a_subgroup` and the next test in `tests/effects/test_validity.py`.

**Nested subgroups,** found by an independent test of this fix, by a model. A share was that within the selector's own subgroup, also in the search: 0.222
for 0.30. It is now multiplied along the chain. A selector that is constant among the pair's records gave 0.69 for 0.30 as a covariate, and is left out.
Tests: `test_covariate_in_a_nested_subgroup` and the next.

A further test, by a model, found that this dropped a selector that varies, where an export has zeros outside the subgroup: 0.35 for 0. Comparing
the marginals' counts failed, since missing values hide the zeros. The selector's mean among the variable's records now decides. Test: `test_selector_stays_a_covariate_if_the_export_has_values_outside_the_subgroup`.

**Replaced in 0.8.0.** Adjusted effects now come from [fitted models](../fitted-effects.md), and no longer from the moments. The tests remain.
