# `site enrol` overwrote files that it had not written

**Found by** an independent test, by a model.

**Symptom.** `--checkpoint` with the path of any JSON file, such as a credential, replaced that file. Enrolment in a directory that held another identity's `credential.json` replaced that.

**Cause.** Every field of a checkpoint has a default, so any JSON object was a confirmed checkpoint without charges. The credential was written unchecked.

**Fix.** A checkpoint needs `sequence_number` and `digest`, which every release writes. A directory that is no site's yet may hold only that site's own credential.

**Cost.** None.

**Test.** `tests/site/test_enrolment_keeps_files.py`.
