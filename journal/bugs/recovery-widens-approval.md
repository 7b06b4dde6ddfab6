# The recovery of `site.json` approved a column of an addition

**Found by** an independent test of the steward's commands, by a model.

**Symptom.** After the documented recovery, `approve` released `hiv`, which only an addition had, and the spent rho rose from 0.099 to 0.204.

**Cause.** The default approval was the union of all cohorts' columns, and a recovery approves after the additions.

**Fix.** The default is the first cohort's columns. `--variables all` gives the union.

**Test.** `test_default_approval_omits_a_column_that_only_an_addition_has` in `tests/site/test_repeated_snapshots.py`.
