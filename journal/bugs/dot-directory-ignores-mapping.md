# An export given as `.` was read without its mapping file and row count

**Found by** an independent test, by a model.

**Symptom.** A scale was not applied, and a wrong row count passed.

**Cause.** The name and the siblings of `.` were taken literally.

**Fix.** Such a path is made absolute first.

**Test.** `tests/ingest/test_dot_directory.py`.
