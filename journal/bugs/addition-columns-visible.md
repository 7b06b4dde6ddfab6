# The offer showed the columns of a one-patient addition

**Found by** an independent test of recorded releases, by a model.

**Symptom.** Any analyst read that the night's only patient had a viral load and a pregnancy test.

**Cause.** The offer listed each frozen cohort's columns.

**Fix.** An addition lists no variables unless it is released on its own. A new addition has at least the first cohort's variables, as missing values,
so a release does not show which of those it lacks.

**Cost.** A release still shows that some member has an approved column that the first cohort lacks.

**Test.** `tests/site/test_cohort_identity.py`.
