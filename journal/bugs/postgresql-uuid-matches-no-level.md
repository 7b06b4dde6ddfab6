# A UUID from PostgreSQL matched no level

**Found by** an independent test, by a model.

**Symptom.** A categorical variable whose levels are UUIDs was refused, with its raw bytes in the message. DuckDB's was read.

**Cause.** The column kept its 16 bytes.

**Fix.** It becomes the text that the database shows. An identifier keeps its hash, unless its bytes happen to be printable UTF-8, as under 1 in 100,000 random ones are. That one now hashes as it does from DuckDB or a file.

**Test.** The type UUID of `test_extreme_values_of_each_type_equal_those_of_a_file` in `tests/ingest/test_column_types.py`.
