# Administrative censoring was refused as a code for missing values

**Found by** an independent test, by a model.

**Symptom.** A site follows every patient for 90 days, events are early, and the horizon is 30 or 1,825 days. The export was refused for the heap at 90. In 248 generated studies that hit 162 of the 194 with such a time.
None of 30 other kinds of clinical column and 4 kinds of date was refused, nor any of the 19 sites of BRFSS and NHANES.

**Cause.** Only the horizon itself counted as a real heap.

**Fix.** A positive follow-up time that most records share is real, unless it is a conventional code such as 999. The same 248 studies now have no refusal; the rule was written after seeing them.
A second independent test found that a calendar period was still refused, because it gives 365 and 366 days, or 89 to 92. So the frequent times within 4% of the median count together.
Two distant censoring times, or one that under half of the records have, still need `valid`.

**Cost.** An unconventional code, such as 5000 or 32767, in most rows of a follow-up time is read as a time.

**Test.** `tests/ingest/test_censoring_time.py`.

**Expected failure.** `test_censoring_time_of_under_half_of_the_records_is_accepted` in `tests/ingest/test_censoring_time.py`.
