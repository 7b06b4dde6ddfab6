# OMOP follow-up continued after death

**Found by** an independent test, by a model.

**Symptom.** With periods that end 60 days after death, a cause of death got a false edge to an unrelated outcome.

**Cause.** The query never read `death`.

**Fix.** Follow-up ends at death, and an index date after it leaves the patient out. With it, records before the first observation period are no longer read, `last_value` follows `measurement_time`, and its bounds are compared in float32 like a file's. The random tables of the test had overlapping periods, which are now refused, so they have separate ones.

**Cost.** `EXTRACTION_VERSION` is 2, so every study file has a new digest, and the operator sets the dictionary again. An export of release 0.10.0 can then be recovered only from its saved file, and no longer from the database. The table `death` and the column `measurement_time` must exist.

**Test.** `tests/ingest/test_omop_extraction.py`.
