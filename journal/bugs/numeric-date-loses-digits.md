# A date that had been a number was read as another date

**Found by** an independent test, by a model.

**Symptom.** Under `%Y.%m`, the number 2024.10 became January. Under `%Y%m%d`, 20200115 in Stata's default float became the 16th.

**Cause.** The converter formatted any number as text, and `strptime` accepts a field without its padding.

**Fix.** The fields after the point of a format that resembles a number need their full width, and a float must be exact for its value, as for identifiers. Cost: the text `2024.1` for January is refused too.

**Test.** `test_date_that_lost_digits_as_a_number_is_refused` in `tests/ingest/test_date_misreads.py`, and `tests/cases/clients/numeric_date_loses_digits.py`.
