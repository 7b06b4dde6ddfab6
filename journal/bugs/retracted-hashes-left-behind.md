# The hashes of retracted patients outlived their use

**Found by** an independent test, by a model.

**Symptom.** By reading: they stayed beside a replaced checkpoint indefinitely, and after a retraction of their export until the next one. After a lost disk, a new checkpoint did not get them.

**Cause.** Only the current checkpoint's copies were maintained, and only with an export in service.

**Fix.** They move with the checkpoint, and are deleted with their export.

**Cost.** None.

**Test.** `tests/site/test_retractions.py`.
