# An interval missed under confounding by a threshold of age

Found by an independent test of the analyst's tools, by a model.

**Symptom.** 0.188 (0.171 to 0.204) for 0.10. **Cause.** A quartic leaves part of a step.

**Fix.** `effects/shapes.py` extrapolates from the higher polynomials, and the interval widens: 0.043 to 0.332. Six step or periodic shapes, which all missed, are covered; two linear ones keep their intervals.

**Cost.** A second read of the moments. The estimate keeps its bias. Sites with 2 polynomials get no allowance, and only sites with 8 were measured.

**Test.** `test_confounding_by_a_threshold_of_age_is_covered`.
