# Open: two effects of an irregular cause stay `unresolved`

Known from the cases of [the independent accuracy check](../independent-accuracy-check.md).

**Symptom.** Two effects are not `separated` by their shared cause if it acts through a step, 30 irregular levels or a strong product, or is very skewed in a small study. No claim is false.

**Cause.** The family's noise and lack of fit leave the test given that cause inconclusive.

**Fix.** None.

**Tests.** The cases with `MARK_IMPRECISE` in `tests/accuracy/test_generators.py` are expected failures.
