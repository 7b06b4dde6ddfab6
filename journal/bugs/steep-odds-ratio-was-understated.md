# A steep odds ratio was understated

**Found by** a model, while it measured the fits that do not converge.

**Symptom.** For a log odds ratio of 30 per deviation and an outcome of 4%, a fit gave 3.9 (3.5 to 4.3). From 5 per deviation, 16 of 36 intervals missed.

**Cause.** Near separation, a Newton step is at most half of the coefficient, and the shrunk information makes it smaller still. The fit took a small step for convergence.

**Fix.** `bound_coefficient_growth` [bounds the solution](../fitted-effects.md#nearly-separated-outcomes) from the scores alone.

**Cost.** The outer bound of a steep fit is further out, and often infinite.

**Test.** `test_fit_of_a_nearly_separated_outcome_has_an_interval_that_covers`.
