# An outcome with a nonzero detection limit had "too few records"

Found by an independent test of the analyst's tools, by a model.

**Cause.** The noise hid the outcome's variance, and the cohort was dropped, although a slope needs that variance only for its sampling error.

**Fix.** A slope uses an upper bound instead. For a true 0.60, noise draws gave 0.54 to 0.66 with margins of 0.29 to 0.51, or else a refusal for clipped values. The messages name the privacy noise.

**Test.** `test_outcome_whose_values_are_mostly_at_a_nonzero_detection_limit`.
