# `set-dictionary` broke a population's schedule

**Found by** an independent test, by a model.

**Symptom.** Dropping the variable of a scheduled population was accepted, and every night's search then failed.

**Cause.** The check of the schedules did not apply the population.

**Fix.** It uses the same restriction as a submission.

**Test.** `test_dictionary_that_would_fail_a_populations_schedule_is_refused` in `tests/coordinator/test_search_requests.py`.
