# An export with only a header became the snapshot

**Found by** an independent test of the file readers, by a model.

**Symptom.** `site snapshot` froze it as the first snapshot, with only a warning.

**Cause.** Only a refresh without `--replace` compared the record counts.

**Fix.** It is refused without `--replace`. An addition may still be empty, so that a nightly job hides whether it had patients.

**Test.** `test_export_without_records_is_no_snapshot`.
