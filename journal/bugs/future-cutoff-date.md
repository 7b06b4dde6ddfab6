# A cut-off date in the future added follow-up without records

**Found by** an independent test, by a model.

**Symptom.** `--cutoff-date 2062-06-30` was accepted. With open-ended observation periods, that adds years without events.

**Cause.** Nothing compared the two with the present day.

**Fix.** The tables are refused if both the cut-off date and the end of a period are in the future. Refusing the date alone would break sites that use one to mean no cut-off. Cost: one more query, for such a date only.

**Test.** `test_follow_up_in_the_future_is_refused` in `tests/ingest/test_database_commands.py`.
