# A killed and repeated archive failed `verify`

**Found by** an independent test, by a model.

**Symptom.** The repeated command deleted the search, and left a temporary file in `verifier/`.

**Cause.** Only complete files of another verifier were removed.

**Fix.** The temporary files of the verifier's own names are removed too.

**Test.** `test_repeated_archive_removes_the_temporary_file_of_a_killed_one` in `tests/coordinator/test_archive.py`.
