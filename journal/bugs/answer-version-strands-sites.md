# A new answer version would have taken every site out of service

**Found by** a reading of the life cycle before the release of answer version 5, by a model.

**Symptom.** An upgraded site's export waited for the next period, or for a correction that it might be unable to buy.

**Cause.** Every cohort id covered the answer version.

**Fix.** Paid answers stay in use, and the ids no longer change. [The journal](../answer-versions.md) has the options and the cost.

**Test.** `tests/site/test_answer_versions.py`.
