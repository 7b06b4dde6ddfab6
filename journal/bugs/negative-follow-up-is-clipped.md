# A negative follow-up time became 0

**Found by** an independent test, by a model.

**Symptom.** With `out_of_bounds = "clip"` at the top of the mapping file, 200 events from before the index date counted as events at time 0. The manual promises a refusal.

**Cause.** The policy for all variables also applied to the lower bound of a time column.

**Fix.** That column refuses the value. A top-level `"missing"` still removes the outcome, which is the usual treatment. Cost: recovering such an export needs `"clip"` under the time column's own name.

**Test.** `test_negative_follow_up_time_is_clipped_only_by_its_own_policy` in `tests/ingest/test_date_misreads.py`, and `tests/cases/clients/negative_follow_up_is_clipped.py`.
