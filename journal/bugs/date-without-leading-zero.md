# A date without its leading zero got another month

**Found by** an independent test, by a model.

**Symptom.** With `%m%d%Y`, 1152024 was read as 5 November.

**Cause.** `strptime` accepts unpadded fields, also without a separator.

**Fix.** Lost leading zeros are restored, and adjacent fields must then have their full width. A first version also padded a leading `%Y`, so 201205 became a day of the year 20; a later test, by a model, found that.

**Test.** `tests/ingest/test_column_types.py`.
