# An effect had the wrong sign if a subgroup's variable was exported as 0 outside it

Found by an independent test of the clients, by a model.

**Symptom.** A dose with `applies_if` was 0 for untreated patients. Its slope of 0.2 was reported as -0.37 (-0.42 to -0.31), and a slope of 5 on it as 1.25.

**Cause.** Only missing values restricted the exposure and the outcome to their subgroups, so the zeros counted as measurements.

**Fix.** The selector's mean among the variable's records shows which cohorts have values outside. There the selector becomes a covariate, which gives 0.198 for 0.2.
That does not repair a numeric outcome, whose slope is still divided by the exposure's variance over all records. Those cohorts are left out, with the reason, and the effect is refused if none remains.

**Cost.** No estimate for a numeric outcome that every site fills with zeros. A zero-filled exposure has a wide interval, because the adjustment is large. A site that lacks the selector is not checked.

**Three further faults,** found by an independent test of this fix, by a model:

- A regression: the outcome was refused even if the exposure has the same subgroup, and so no variance outside it. Those cohorts are now kept.
- A regression: the outcome's selector was added silently, although it can be a mediator and a collider. A randomized drug's odds ratio of 0.56 became an "unadjusted" 1.33.
  If every site fills the outcome, the selector is now added only on request, and a title names any subgroup (`test_effect_on_a_zero_filled_outcome_includes_the_path_through_its_selector`).
- Gestational weeks of 38 ± 2, filled with zeros, got a third of their slope, and the interval missed. The selector leaves 0.4% of the variance, and the estimate of that share was about 1% too large.
  Such an exposure is now refused below 5%. In a sweep, 12 of 41 intervals missed before, and 1 of 199 does in a larger one. **Cost:** some right estimates between 2% and 5% are refused too.
  **Failed attempt:** fitting the value on more points within the subgroup narrowed some intervals, but left 9 of the misses.

**Tests.** `test_exposure_whose_zeros_lie_far_from_its_values_is_refused`, the one before it, and the two `test_zeros_outside_a_subgroup_` tests in `tests/effects/test_validity.py`.

**Replaced in 0.8.0.** Sites now apply `applies_if` to each record, so the detection and the tests named above are deleted. `tests/effects/test_subgroups.py` checks that values outside a subgroup change nothing.
