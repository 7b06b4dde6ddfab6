# Open: selection on both variables, or an interaction of three, gives a false edge

**Found by** a review of the documents and the journal, by a model.

**Symptom.** Independent `x` and `y` are `adjacent` if `y` is missing where `x + y` is large. So are two effects that share the product of three continuous causes.

**Cause.** Tests use the complete cases, and outside tables no term is a product of three conditioners.

**Fix.** None yet.

**Test.** `test_completeness_that_depends_on_both_variables_gives_no_false_edge` and `test_shared_interaction_of_three_variables_gives_no_false_edge` in `tests/accuracy/test_open_bugs.py` are expected failures.
