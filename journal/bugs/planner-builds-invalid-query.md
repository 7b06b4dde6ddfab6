# The planner built a query that its own validation refused

Found by an independent test, by a model (`subgroup_selector_mask_fails_search.py`).

**Symptom.** Every search failed with "variable 'smoker' has a Missing feature, but is not in `optional`", after the sites had paid for their summaries.

**Cause.** `build_family` removes a binary selector from the family of its own subgroup, but chose the masks from the regression's members. A noisy pair count under 98% gave the selector a mask.

**Fix.** The masks and `optional` come from one set, and `optional` has every masked variable and none without a term. By reading, a count above a million and a negative pooled variance also gave invalid families, and both are now bounded.
The planner also validates each family by itself, and omits a regression that fails, so that no other such fault can stop all searches. Moment tests then decide that regression's pairs.

**Cost.** Each family is validated twice.

**Test.** `tests/discovery/test_plan_validity.py`.
