# An upgrade ended an unfinished fit without a result

Found by an independent test, by a model (`upgrade_ends_unfinished_fit.py`).

**Symptom.** A fit waited for a site during a rolling upgrade. The sites then paid for its round, and it ended without effects. No repetition replaced it.

**Cause.** A round read its answers through a source that refuses the roster of an earlier `TEST_CODE_VERSION`, although a fit uses no test.

**Fix.** A round reads its answers whatever that version is. A fit that an earlier release ended like this counts as interrupted, so the same request plans it again. It has no cost.

**Test.** `test_fit_whose_answers_are_paid_and_stored_finishes_with_effects`.
