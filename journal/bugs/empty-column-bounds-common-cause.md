# An empty column for a common cause gives a false edge

**Found by** an independent test, by a model (`common_cause_has_empty_columns.py`). No release had this rule.

**Symptom.** A condition causes two others. One site records it, with a prevalence of 2%. At the two sites that record its effects, the prevalence is 10% and its column is empty. The effects are `adjacent` with a support of 1.

**Cause.** The [bound on a rare cause](rare-variable-blocks-edges.md) takes a suppressed column as evidence that the condition is rare at that site. An empty or sparse column is suppressed too, and its answer is the same.

**Fix.** The bound is removed: an unmeasured correlation can be as large as 1, as in 0.10.0.

**Cost.** [The other bug](rare-variable-blocks-edges.md) is open again. The bound had raised the `adjacent` clear edges of 200 sites by at most 1.6 points.

**Test.** `test_effects_of_a_condition_whose_column_is_empty_at_their_sites_are_not_adjacent` in `tests/accuracy/test_low_power.py`.
