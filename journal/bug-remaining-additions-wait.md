# Additions wait after one of their pool is removed (open)

Report: b2 4. Found by an independent test of the fixes to a site's cohorts, by a model.

**Symptom.** After `snapshot --replace` and three of four pooled additions, those three were still waiting 40 days later.

**Cause.** `_Planner.is_incomplete` takes every subset of a snapshot's charged cohorts for a recovery, without a time limit.

**Not fixed.** No fix was tried in code. A time limit alone would start a second pool for patients who paid for the first, beyond their quota. A new snapshot index would spend a refresh without a command from the steward. The warning and the manual now say that any new addition releases them.

**Test.** `test_additions_that_remain_after_a_replacement_are_released` in `tests/site/test_kept_additions.py`, expected to fail.
