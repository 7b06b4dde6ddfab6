# Open: valid exports that resemble faulty ones are refused

**Found by** a review of the documents and the journal, by a model.

**Symptom.** `1.234` beside `1234` as two patients, a real 9 beside 1 to 5, the output of `sum` as a sidecar, and that of `wc -l` in `NAME.rowcount`.

**Cause.** The period is read as a thousands separator, and the 9 as a missing code. The checksum of `sum` is an unknown form, and a row count may not include the header.

**Fix.** None yet.

**Test.** The last three tests of `tests/ingest/test_open_bugs.py` are expected failures.
