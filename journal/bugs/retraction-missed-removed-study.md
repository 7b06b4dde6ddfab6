# A retraction missed a study that had removed the site

**Found by** an independent test, by a model (`retraction_misses_removed_study.py`).

**Symptom.** After a lost disk, `site retract` reported success. Once the operator added the site to the study again, its graph had the retracted file.

**Cause.** The command knew a further study only by its directory or by the site's membership.

**Fix.** It also finds the studies by their checkpoints.

**Cost.** If the checkpoint is lost too, or the site has none, the steward must repeat the retraction after `study add`.

**Test.** `tests/system/test_site_wide_commands.py`.
