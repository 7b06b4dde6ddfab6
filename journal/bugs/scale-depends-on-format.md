# With `scale`, 32-bit floats and CSV gave different snapshots

Found by an independent test of the file readers, by a model.

**Symptom.** The same values had two digests.

**Cause.** The binary value had been rounded before the scaling, and the text after it.

**Fix.** A 32-bit float is scaled as its shortest decimal. Rounding the texts first would have changed the digest of every scaled export.
Cost: scaled 32-bit columns get a new digest.

**Test.** `test_scaled_values_are_equal_in_every_format` in `tests/ingest/test_misreads.py`.
