# A timestamp after 2037 ignored summer time

**Found by** an independent test, by a model.

**Symptom.** 1 July 2038 at 00:30 in Europe/Berlin was read as 30 June.

**Cause.** Arrow reads the listed transitions of a time zone, which end in 2037, and not the rule for later years.

**Fix.** `zoneinfo` converts the distinct timestamps from 2037 on. Earlier ones stay with Arrow, so they cost nothing more.

**Test.** `test_summer_time_applies_after_2037` in `tests/ingest/test_date_misreads.py`.
