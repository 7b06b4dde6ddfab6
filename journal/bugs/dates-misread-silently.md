# Four kinds of date were misread

**Found by** an independent test, by a model.

**Symptom.** An INT96 date of 9999 became 1816. A placeholder with a time of day was not missing. Two-digit years of 1940 to 1968 became 2040 to 2068. A format with a week, or with `%M` for the month, gave January.

**Cause.** Nanoseconds overflowed; only the export's texts lost their time; `strptime` has a fixed century, and ignores fields without their partner.

**Fix.** INT96 is read in milliseconds, and `missing` loses its time too. A two-digit year in the future and such a format are refused. A study file's cut points can be dates.

**Test.** `tests/ingest/test_date_misreads.py`.
