# The size of the history showed whether two waiting exports were equal

**Found by** an independent test, by a model (`history_size_shows_equal_exports.py`).

**Symptom.** After a change of dictionary, one patient's value changed the size of the upload by 6 bytes, before any approval.

**Cause.** A snapshot kept the earlier dictionaries only if its records were unchanged, and the table of definitions is not padded.

**Fix.** It keeps them in either case.

**Cost.** Until a `--replace`, the history holds each earlier definition once, and a failed recovery tries each dictionary.

**Test.** `tests/site/test_kept_additions.py`.
