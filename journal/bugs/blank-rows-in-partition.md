# Blank lines under a `name=value` directory were patients

Found by an independent test of the clients and connectors, by a model.

**Symptom.** Each blank line was frozen with the partition's value.

**Cause.** Emptiness was judged after the partition's column was added.

**Fix.** A line without any field is marked in the text reader, and stays empty.

**Test.** `test_export_is_read_exactly` in `tests/ingest/test_misreads.py`.
