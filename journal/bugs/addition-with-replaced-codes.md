# An addition was stored with a replaced dictionary's codes

**Found by** an independent test of the site and the steward's tools, by a model.

**Symptom.** An `--add` that overlapped a refresh had its levels reversed, and an effect of 1.4 was shown as 0.01.

**Cause.** It read the dictionary before taking the lock.

**Fix.** Under the lock, an export that was opened with another dictionary is refused.

**Test.** `tests/site/test_steward_decisions.py`.
