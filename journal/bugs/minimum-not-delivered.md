# A higher minimum did not reach the coordinator

**Found by** an independent test, by a model (`raised_minimum_misses_further_study.py`, `repeated_minimum_is_not_delivered.py`).

**Symptom.** Without the service, further studies kept using answers under the earlier minimum. Repeating an undelivered approval did nothing.

**Cause.** The command inferred from its options whether the offer had to go, and looked at one study.

**Fix.** Each `approve` and `retract` compares the cohort ids of each study's stored offer with those that the site may release. The coordinator names the studies.

**Cost.** One request for each study. An undelivered restriction exits with 3 instead of 0.

**Test.** `tests/site/test_waiting_exports.py`, `tests/system/test_site_wide_commands.py`.
