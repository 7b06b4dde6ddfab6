# Distinct patients with an index date were refused as copies

**Found by** an independent test, by a model.

**Symptom.** An OMOP study with `index_date`, three binary variables and an outcome was refused: about 168 of 3,000 records "repeat another record", and 465 of 10,000. No option overrides that.

**Cause.** The [check](../repeated-patients.md) needs independent halves. Censoring at the cut-off date makes a follow-up time a function of the index date, and a discharge date nearly is one.

**Fix.** If the export has a date, all dates and follow-up times are in one half. Leaving them out would lose the columns that tell patients apart best. A [second criterion](copies-pass-beside-dates.md) finds most copies where the other half is too coarse.

**Test.** `test_columns_that_follow_from_a_date_make_no_copies` in `tests/ingest/test_database_commands.py`, and `tests/cases/clients/index_date_makes_patients_copies.py`.
