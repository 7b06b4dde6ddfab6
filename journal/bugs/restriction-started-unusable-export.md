# A restriction started an export that no search could use

**Found by** an independent test, by a model (`restriction_starts_unusable_export.py`).

**Symptom.** During a change of dictionary, `approve --exclude` spent the correction on the waiting export, and searches paused until January.

**Cause.** The correction always went to a waiting export.

**Fix.** It goes to the export in service if searches could not use the waiting one. The coordinator says whether the official graph still has an earlier dictionary, and `site status` exits with 1 if no offered export fits the one in use.

**Test.** `tests/site/test_waiting_exports.py`.
