# After a recovery, a deleted retracted file blocked all additions

**Found by** an independent test, by a model (`recovery_blocks_additions.py`).

**Symptom.** `--add` asked for `site recover`, which reported nothing missing.

**Cause.** New patients are checked against the identifiers of retracted additions, which only the lost directory held.

**Fix.** Their keyed hashes are copied beside the checkpoint. If those are lost too, `site recover` and `site status` name the file.

**Cost.** 8 bytes for each retracted patient on the checkpoint's disk, until the next full export.

**Test.** `tests/site/test_retractions.py`.
