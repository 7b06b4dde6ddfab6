# Open: an OMOP export of 0.10.0 cannot be extracted again

**Found by** an independent test, by a model.

**Symptom.** After the upgrade and a lost disk, the same database and study file give another export, so the site cannot recover the one that it paid for.

**Cause.** The fixes of follow-up after death and of invalid tables changed the extraction, and with it the study file's digest.

**Fix.** None. Recovery would need the earlier extraction, with its wrong follow-up. The export's `--save-export` file recovers it.

**Test.** `tests/cases/fixes/omop_export_is_not_recovered_after_upgrade.py`, which needs release 0.10.0.
