# A correction was read without its mapping file

**Found by** an independent test, by a model (`correction_is_read_without_mapping.py`).

**Symptom.** After a retraction, an export without a mapping file was accepted, and an odds ratio went from 2.2 to 0.44.

**Cause.** The checks of the mapping, the size and the columns compared with the newest snapshot, which the retraction had removed.

**Fix.** They compare with the retracted export's stored entry.

**Cost.** A correction of under half the wrong export's size needs `--replace`.

**Test.** `tests/site/test_retractions.py`.
