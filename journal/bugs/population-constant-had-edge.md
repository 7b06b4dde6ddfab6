# A variable that the population fixes had an edge

**Found by** an independent test, by a model.

**Symptom.** Among smokers, `smoker` was `adjacent` to a variable with `applies_if smoker=1` (`population_constant_has_edge.py`).

**Cause.** Every declaration was a required edge.

**Fix.** A declaration gives no edge at a variable that has one level in the population.

**Cost.** None.

**Test.** `test_variable_that_the_population_fixes_has_no_declared_edge`.
