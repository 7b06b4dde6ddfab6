# NUL fields were refused with an old pyarrow

Found by an independent test of the file readers, by a model, from Apache Arrow's issue 50481.

**Symptom and cause.** A `bcp` export with empty strings beside long texts was refused as ragged. Arrow's CSV parser fails on such rows
in 22.0.0, 23.0.0, 24.0.0 and 25.0.0, and reads them in 26.0.0.

**Fix.** The lower bound is 26. **Test.** `test_nul_fields_beside_long_texts_are_read`, which CI also runs on the oldest dependencies.
