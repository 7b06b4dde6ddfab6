# Differences between the levels of a 200-level exposure are too large (open)

Found by an independent test of effects, by a model. Release 0.3.0 has it too.

**Symptom.** Every level differs from the reference by 0.5. The estimates are 0.69 to 0.82, and 10 of 24 intervals miss. With 30 levels they are right.

**Suspected cause.** `_isolate_level` inverts the noisy covariance of the exposure's own 199 features, whose eigenvalues are raised to the noise. The term is then not
orthogonal to the other levels, and no allowance covers that.

**Not attempted.** That block follows almost exactly from the marginal counts, which could replace it.

**Test.** `test_differences_between_200_levels_are_covered` in `tests/evidence/effects/test_validity.py`, an expected failure.
