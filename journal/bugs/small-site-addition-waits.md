# An addition of an eighth waited at a small site

**Found by** an independent test of untried leads, by a model.

**Symptom.** 3,000 records added to 20,000 waited for 6,267 more.

**Cause.** A release of its own also had to reach the size at which a pool is useful.

**Fix.** It must only pass the count gate safely. An addition that was paid on its own stays so.

**Cost.** A small site can have more strata.

**Test.** `tests/site/test_release_schedule.py`.
