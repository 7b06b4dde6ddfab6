# Distinct patients were refused as copies

**Found by** an independent test, by a model.

**Symptom.** An OMOP extract with few binary variables and two outcomes was said to repeat about 158 of 5,000 records.

**Cause.** The check assumes that two halves of the columns agree independently, but outcomes share their censoring times.

**Fix.** A follow-up time that repeats an earlier one of its record counts as missing. Leaving all times out failed: a later test, by a model, then got an export with every patient twice accepted.

**Test.** `test_patients_who_share_censoring_times_are_no_copies` in `tests/ingest/test_database_commands.py`.
