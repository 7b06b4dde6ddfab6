# `last_value` ignored a `measurement_time` of 6:00 PM or 1800

**Found by** an independent test, by a model.

**Symptom.** Of two measurements on one day, the larger one of 8:00 AM was taken, for all 3,000 patients.

**Cause.** The query sorted only times of the form 18:00, and took any other for absent.

**Fix.** It converts 12-hour times and times without a colon to the same sortable digits. `EXTRACTION_VERSION` is unchanged: a new one would change every study's digest and need a new export at every site, although only such ties get other values.
A second independent test found that this missed a time that was stored as a number: `930` had no time, and `130.0` was read as 13:00. The query now restores the leading zero, and drops `.0`.

**Cost.** With a time on every measurement and 200,000 patients, DuckDB needs 5.8 to 8.5 s of CPU, against 4.7 to 6.9 s. A site with such ties cannot extract an earlier release's export again after a lost disk, and needs its `--save-export` file.

**Test.** `test_last_value_reads_each_notation_of_measurement_time` in `tests/ingest/test_omop_extraction.py`.
