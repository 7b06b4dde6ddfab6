# An outcome with a nonzero detection limit had "too few records"

Found by an independent test of the analyst's tools, by a model.

**Cause.** The noise hid the outcome's variance, and the cohort was dropped, although a slope needs that variance only for its sampling error.

**Fix.** A slope uses an upper bound instead. For a true 0.60, three noise draws gave 0.55 to 0.59 with margins near 0.33, and two a refusal for clipped values. The messages name the privacy noise.

**Test.** `test_outcome_whose_values_are_mostly_at_a_nonzero_detection_limit`.
