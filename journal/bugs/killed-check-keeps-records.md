# A killed `site check` kept a copy of the records

**Found by** an independent test of the site and the steward's tools, by a model, and an independent test of the file readers, by a model.

**Symptom.** The copy outlasted a refresh.

**Cause.** It was in a temporary directory that only the command deleted.

**Fix.** The copy is a file without a name. `check`, `snapshot` and `serve` delete the directories of earlier releases.

**Test.** `tests/site/test_steward_decisions.py`.
