# Distinct patients were refused as copies

**Found by** an independent test, by a model.

**Symptom.** An OMOP extract with few binary variables and two outcomes was said to repeat about 158 of 5,000 records.

**Cause.** The check assumes that two halves of the columns agree independently, but outcomes share their censoring times.

**Fix.** Follow-up times are left out of the comparison.

**Test.** `test_patients_who_share_censoring_times_are_no_copies` in `tests/ingest/test_database_commands.py`.
