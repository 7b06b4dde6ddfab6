# Open: an export is refused if two study names have the same CRC-32

**Found by** a review of the documents and the journal, by a model.

**Symptom.** With the studies `plumless` and `buckeroo`, the second export that is charged fails with `site_error`.

**Cause.** The CRC-32 of a study's name selects its range of snapshot indices, so both exports reserve the same index.

**Fix.** None yet.

**Test.** `test_studies_whose_names_have_equal_checksums_both_release_their_exports` in `tests/site/lifecycle/test_study_name_collision.py` is an expected failure.
